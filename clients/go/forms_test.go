package tessel

import (
	"fmt"
	"reflect"
	"testing"
)

type cents int64

func (c cents) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%d.%02d", c/100, c%100), nil }

func (c *cents) UnmarshalText(text []byte) error {
	var whole, part int64
	_, err := fmt.Sscanf(string(text), "%d.%d", &whole, &part)
	*c = cents(100*whole + part)
	return err
}

func TestARewriteKeepsTheFormsOfUnchangedFields(t *testing.T) {
	type bin struct {
		Count          int
		Allowed, Empty []string
		Limits         map[string]int
		Seal, Levels   []byte
	}
	c := connect(t)
	stored := map[string]any{
		"Count": int64(0), "Allowed": nil, "Empty": []any{}, "Limits": nil, "Seal": nil,
		"Levels": []any{int64(1)},
	}
	v := must(Atomically(t.Context(), c, func(tx *Tx) (Var[any], error) { return NewVar[any](tx, stored) }))
	typed := must(As[Var[bin]](v))
	rewrite := func(change func(bin) bin) {
		expectError(t, c.Atomically(t.Context(), func(tx *Tx) error { return typed.Modify(tx, change) }), nil)
		if after := must(Atomically(t.Context(), c, v.Read)); !reflect.DeepEqual(after, stored) {
			t.Errorf("%#v became %#v", stored, after)
		}
	}
	stored["Count"] = int64(1)
	rewrite(func(it bin) bin { it.Count++; return it })

	// A list that the body empties stays a list, whatever the process has read before.
	stored["Allowed"] = []any{"tea"}
	expectError(t, c.Atomically(t.Context(), func(tx *Tx) error { return v.Write(tx, stored) }), nil)
	stored["Allowed"] = []any{}
	rewrite(func(it bin) bin { it.Allowed = nil; return it })
}

func TestAnIndexSortsADecimalByValue(t *testing.T) {
	type Decimal struct{ cents }
	type offer struct{ Price Decimal }
	found := must(Atomically(t.Context(), connect(t), func(tx *Tx) ([]Entry[int, offer], error) {
		m := must(NewOrderedMap[int, offer](tx, Schema{Indexes: map[string][]string{"price": {"Price"}}}))
		must(m.InsertMany(tx, []Entry[int, offer]{{0, offer{Decimal{1000}}}, {1, offer{Decimal{950}}}}))
		return m.Range(tx, Range{Index: "price", Before: Decimal{975}})
	}))
	if len(found) != 1 || found[0].Key != 1 {
		t.Errorf("found %v", found)
	}
}

// Go has no expected failures. This test fails once the known issue is fixed, or shows in another way.
func TestKnownIssueALaterTransactionKeepsNil(t *testing.T) {
	type bin struct{ Allowed []string }
	c := connect(t)
	read := must(readAs[bin](t, c, map[string]any{"Allowed": nil}))
	switch stored := must(readAs[map[string]any](t, c, read))["Allowed"]; {
	case stored == nil:
		t.Error("nil was kept, so remove the known issue")
	case !reflect.DeepEqual(stored, []any{}):
		t.Errorf("nil became %#v", stored)
	}
}
