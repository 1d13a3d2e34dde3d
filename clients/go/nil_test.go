package tessel

import (
	"reflect"
	"testing"
)

// Go writes a nil slice or map as an empty one, and a []byte as bytes. So it reads them from no other form.

type shelf struct {
	Allowed []string
	Limits  map[string]int
	Seal    []byte
	Digest  *[2]byte
}

func TestAFormThatWouldBeWrittenBackAsAnotherIsNotRead(t *testing.T) {
	c := connect(t)
	for _, it := range []struct {
		field  string
		stored any
		remedy string
	}{
		{"Allowed", nil, "*[]string"},
		{"Limits", nil, "*map[string]int"},
		{"Seal", nil, "*[]uint8"},
		{"Seal", []int{1}, "[]uint16"},
		{"Digest", []int{1, 2}, "[]uint16"},
	} {
		expectWords(t, errorOf(readAs[shelf](t, c, map[string]any{it.field: it.stored})), ErrWrongType, it.field, it.remedy)
	}
}

func TestTheTypesThatARefusalNamesKeepThoseForms(t *testing.T) {
	type exact struct {
		Allowed, Empty *[]string
		Limits         *map[string]int
		Seal           []uint16
	}
	c := connect(t)
	stored := map[string]any{"Allowed": nil, "Empty": []any{}, "Limits": nil, "Seal": []any{int64(1)}}
	if again := must(readAs[any](t, c, must(readAs[exact](t, c, stored)))); !reflect.DeepEqual(again, stored) {
		t.Errorf("stored %#v", again)
	}
}

func TestGoReadsWhatItWritesForNilAndForAMissingField(t *testing.T) {
	type octet byte
	c := connect(t)
	empty := map[string]any{"Allowed": []any{}, "Limits": map[string]any{}, "Seal": []byte{}, "Digest": nil}
	for _, it := range []shelf{{}, must(readAs[shelf](t, c, map[string]any{}))} {
		if stored := must(readAs[any](t, c, it)); !reflect.DeepEqual(stored, empty) {
			t.Errorf("stored %#v", stored)
		}
		must(readAs[shelf](t, c, it))
	}
	must(readAs[[2]octet](t, c, [2]octet{1, 2}))
	must(readAs[[]octet](t, c, []octet{1, 2}))
}
