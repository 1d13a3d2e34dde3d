package tessel

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"
)

// queueOf makes a queue of these items, which is read as one of T.
func queueOf[T any](t *testing.T, c *Client, items ...any) Queue[T] {
	return must(Atomically(t.Context(), c, func(tx *Tx) (Queue[T], error) {
		queue := must(NewQueue[any](tx))
		for _, it := range items {
			must(0, queue.Push(tx, it))
		}
		return Queue[T](queue), nil
	}))
}

func takeLater[T any](t *testing.T, c *Client, queue Queue[T]) Later[T] {
	return must(Atomically(t.Context(), c, func(tx *Tx) (Later[T], error) { return TakeLater[T](tx, queue) }))
}

// A bin panics at text that has no slash.
type bin struct{ Shelf string }

func (b *bin) UnmarshalText(text []byte) error {
	b.Shelf = strings.Split(string(text), "/")[1]
	return nil
}

func TestAPanicInADecoderLosesNoItem(t *testing.T) {
	c := connect(t)
	bins := queueOf[bin](t, c, "dock")
	expectError(t, c.Atomically(t.Context(), func(tx *Tx) error {
		expectWords(t, errorOf(bins.Pop(tx)), ErrWrongType, "index out of range")
		return nil
	}), nil)
	var taken *UndecodableError
	var item string
	if _, err := takeLater(t, c, bins).Get(); !errors.As(err, &taken) || taken.Item.Decode(&item) != nil || item != "dock" {
		t.Errorf("%v has the item %q", err, item)
	}
	claim := must(Atomically(t.Context(), c, func(tx *Tx) (Claim[bin], error) {
		jobs := must(NewWorkQueue[string](tx, 1))
		must(0, jobs.Put(tx, "dock"))
		return WorkQueue[bin](jobs).Claim(tx, time.Hour)
	}))
	expectError(t, errorOf(claim.Job()).(*UndecodableError).Cause, ErrWrongType)
}

func TestATakenItemIsNeverOutOfReach(t *testing.T) {
	type slot struct{ Aisle []int }
	c := connect(t)
	extension := []byte{0xd4, 7, 1}
	items := queueOf[any](t, c, map[*slot]int{{[]int{1}}: 3}, encoded{bytes: extension})
	want := map[any]any{[1]KeyEntry{{"Aisle", [1]any{int64(1)}}}: int64(3)}
	if got, err := takeLater(t, c, items).Get(); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v and %v, want %v", got, err, want)
	}
	if got := errorOf(takeLater(t, c, items).Get()).(*UndecodableError).Item.Bytes(); !bytes.Equal(got, extension) {
		t.Errorf("got the bytes %x", got)
	}
}

func TestDecodeLeavesNothingOfTheLastItem(t *testing.T) {
	type order struct {
		ID      int
		Coupon  *string
		Unknown map[string]any `tessel:"*"`
	}
	c := connect(t)
	orders := queueOf[order](t, c, map[string]any{"ID": 1, "Coupon": "half", "Gift": true}, map[string]any{"ID": 2})
	var it order
	for range 2 {
		expectError(t, must(takeLater(t, c, orders).Untyped()).Decode(&it), nil)
	}
	if !reflect.DeepEqual(it, order{ID: 2}) {
		t.Errorf("got %+v", it)
	}
}

func TestAReadThatFailsGivesNoPartOfTheValue(t *testing.T) {
	c := connect(t)
	lists := queueOf[[]counted](t, c, []any{map[string]any{"count": 1, "note": "new"}, "text"})
	popped, _ := Atomically(t.Context(), c, func(tx *Tx) ([]counted, error) { list, _ := lists.Pop(tx); return list, nil })
	if taken, _ := takeLater(t, c, lists).Get(); popped != nil || taken != nil {
		t.Errorf("got %v and %v", popped, taken)
	}
}

func TestAStructIsReadOnlyFromAMapWhoseKeysAreText(t *testing.T) {
	c := connect(t)
	expectError(t, errorOf(readAs[counted](t, c, map[[5]byte]int{[5]byte([]byte("count")): 1})), ErrWrongType)
	expectError(t, errorOf(readAs[Entry[int, int]](t, c, []int{1, 2})), ErrWrongType)
}

func TestAWriteThatItsHandleCouldNotReadBackIsRefused(t *testing.T) {
	type logged struct{ Last fmt.Stringer }
	c := connect(t)
	var event fmt.Stringer = time.Second
	expectWords(t, store(t, c, event), ErrBadValue, "fmt.Stringer")
	expectError(t, store(t, c, []logged{{event}}), ErrBadValue)
	expectWords(t, store(t, c, deweyDecimal{"5.1"}), ErrBadValue, "UnmarshalText")
	m := must(Atomically(t.Context(), c, NewMap[int, fmt.Stringer]))
	expectError(t, errorOf(m.Load(t.Context(), c, maps.All(map[int]fmt.Stringer{1: event}), nil)).(*PartlyLoadedError).Cause, ErrBadValue)

	expectError(t, store(t, c, logged{}), nil)
	expectError(t, store[any](t, c, []any{logged{event}, deweyDecimal{"5.1"}}), nil)
	must(readAs[Variable](t, c, newCounter(t, c)))
	expectError(t, store[Variable](t, c, newCounter(t, c)), nil)
}

func TestKeysMayBeBehindAnInterface(t *testing.T) {
	c := connect(t)
	m := must(Atomically(t.Context(), c, NewMap[fmt.Stringer, int]))
	for _, key := range []fmt.Stringer{time.Second, time.May} {
		insert := func(tx *Tx) (int, error) { old, _, err := m.Insert(tx, key, 2); return old, err }
		must(m.Load(t.Context(), c, maps.All(map[fmt.Stringer]int{key: 1}), nil))
		if old, err := Atomically(t.Context(), c, insert); old != 1 {
			t.Errorf("%v had %v: %v", key, old, err)
		}
	}
}

func TestKnownIssueKeysOfTwoTypesDoNotReplaceEachOther(t *testing.T) {
	expectError(t, connect(t).Atomically(t.Context(), func(tx *Tx) error {
		m := must(NewMap[fmt.Stringer, string](tx))
		_, _, err := m.Insert(tx, time.January, "month")
		must(0, err)
		old, _, err := m.Insert(tx, time.Monday, "day")
		expectKnownIssue(t, old == "month", "a key replaced the entry of another type's key")
		return err
	}), nil)
}

// A tag panics at being written if it is empty.
type tag struct{ text string }

func (it tag) MarshalText() ([]byte, error)     { return []byte(it.text[:1] + it.text[1:]), nil }
func (it *tag) UnmarshalText(text []byte) error { it.text = string(text); return nil }

func TestAMarshalerThatPanicsFailsNoReadButIsBarred(t *testing.T) {
	c := connect(t)
	expectError(t, errorOf(readAs[tag](t, c, "")), nil)
	expectError(t, store(t, c, tag{"tea"}), ErrMisuse)
}

func TestASumMustFitTheFieldThatItsRecordDeclares(t *testing.T) {
	type shelf struct{ Counts map[string]*int32 }
	most := int32(math.MaxInt32)
	expectError(t, connect(t).Atomically(t.Context(), func(tx *Tx) error {
		v := must(NewVar(tx, shelf{map[string]*int32{"tea": &most}}))
		return errorOf(AddToFieldLater[int64](tx, v, []string{"Counts", "tea"}, 1, Guard{}))
	}), ErrOverflow)
}

// A level can be read, but never written.
type level struct{ name string }

func (l *level) UnmarshalText(text []byte) error { l.name = string(text); return nil }

func TestALossIsNotBlamedOnTheStructsBesideIt(t *testing.T) {
	type older struct{ Count int }
	type sibling struct{ Size int }
	type settings struct {
		Level level
		Parts map[string]struct {
			Old *older
			New *sibling
		}
	}
	c := connect(t)
	parts := map[string]any{"old": map[string]any{"Old": newer()}}
	for i := range 20 {
		parts[fmt.Sprint(i)] = map[string]any{"New": sibling{i}}
	}
	must(readAs[settings](t, c, map[string]any{"Level": "debug", "Parts": parts}))
	expectError(t, store(t, c, sibling{1}), nil)
	expectError(t, store(t, c, older{1}), ErrMisuse)
}

// A secret's text starts with a nonce.
type secret struct{ plain string }

func (s secret) MarshalText() ([]byte, error) { return []byte(rand.Text() + " " + s.plain), nil }

func (s *secret) UnmarshalText(text []byte) error {
	_, s.plain, _ = strings.Cut(string(text), " ")
	return nil
}

func TestTextThatHasANonceIsNoLoss(t *testing.T) {
	type account struct{ Password secret }
	c := connect(t)
	expectError(t, store(t, c, must(readAs[account](t, c, account{secret{"tea"}}))), nil)
}
