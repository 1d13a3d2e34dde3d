package tessel

import (
	"cmp"
	"fmt"
	"maps"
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

type shelf struct {
	Count           int
	Allowed, Absent []string
	Note            *string
}

func storedShelf(count int64) map[string]any { return map[string]any{"Count": count, "Allowed": nil} }

func TestALaterRewriteKeepsNilAndMissingFields(t *testing.T) {
	c, ctx := connect(t), t.Context()
	var m Map[string, shelf]
	reads := map[string]func(*Tx) (shelf, error){
		"WaitFor": func(tx *Tx) (shelf, error) { return m.WaitFor(tx, "key") },
		"Entries": func(tx *Tx) (shelf, error) {
			entry, _, err := optional(m.Entries(tx))
			return entry.Value, err
		},
		"Scan": func(*Tx) (value shelf, err error) {
			err = c.Snapshot(ctx, func(s *Tx) error {
				for entry, err := range m.Scan(s) {
					value = must(entry, err).Value
				}
				return nil
			})
			return value, err
		},
		"GetMany": func(tx *Tx) (shelf, error) {
			values, _, err := m.GetMany(tx, []string{"key"})
			value, _, err := optional(values, err)
			return value, err
		},
	}
	writes := map[string]func(shelf) error{
		"Insert": func(it shelf) error {
			return c.Atomically(ctx, func(tx *Tx) error { _, _, err := m.Insert(tx, "key", it); return err })
		},
		"InsertMany": func(it shelf) error {
			return c.Atomically(ctx, func(tx *Tx) error { return errorOf(m.InsertMany(tx, []Entry[string, shelf]{{"key", it}})) })
		},
		"Load": func(it shelf) error { return errorOf(m.Load(ctx, c, maps.All(map[string]shelf{"key": it}), nil)) },
	}
	for reading, read := range reads {
		for writing, write := range writes {
			untyped := must(Atomically(ctx, c, NewMap[string, any]))
			m = must(As[Map[string, shelf]](untyped))
			must(untyped.Load(ctx, c, maps.All(map[string]any{"key": storedShelf(0)}), nil))
			it := must(Atomically(ctx, c, read))
			it.Count++
			expectError(t, write(it), nil)
			after := must(Atomically(ctx, c, func(tx *Tx) (any, error) { return untyped.WaitFor(tx, "key") }))
			if !reflect.DeepEqual(after, storedShelf(1)) {
				t.Errorf("%s and %s stored %#v", reading, writing, after)
			}
		}
	}
}

func TestARewriteOfARecordFromTheFeedKeepsItsForms(t *testing.T) {
	type followed shelf
	c, ctx := connect(t), t.Context()
	untyped := must(Atomically(ctx, c, NewMap[int, any]))
	m, feed := must(As[Map[int, followed]](untyped)), must(c.Feed(ctx, "", untyped))
	defer feed.Close()
	must(untyped.Load(ctx, c, maps.All(map[int]any{0: storedShelf(0), 1: storedShelf(0)}), nil))
	it := must(ValueOf[followed](must(feed.Next(ctx))[0].Changes[0]))
	it.Count++
	after := must(Atomically(ctx, c, func(tx *Tx) ([]any, error) {
		_, _, err := m.Insert(tx, 0, it)
		err = cmp.Or(err, errorOf(m.InsertMany(tx, []Entry[int, followed]{{1, it}})))
		values, _, readErr := untyped.GetMany(tx, []int{0, 1})
		return values, cmp.Or(err, readErr)
	}))
	if !reflect.DeepEqual(after, []any{storedShelf(1), storedShelf(1)}) {
		t.Errorf("stored %#v", after)
	}
}

func TestARewriteOfARecordFromTheScanOfAnArrayKeepsItsForms(t *testing.T) {
	type scanned shelf
	c, ctx := connect(t), t.Context()
	untyped := must(Atomically(ctx, c, func(tx *Tx) (VarArray[any], error) { return NewVarArray[any](tx, 1, storedShelf(0)) }))
	array := must(As[VarArray[scanned]](untyped))
	var it scanned
	expectError(t, c.Snapshot(ctx, func(s *Tx) error {
		for entry, err := range array.Scan(s) {
			it = must(entry, err).Value
		}
		return nil
	}), nil)
	it.Count++
	expectError(t, c.Atomically(ctx, func(tx *Tx) error { return must(array.At(0)).Write(tx, it) }), nil)
	if after := must(Atomically(ctx, c, must(untyped.At(0)).Read)); !reflect.DeepEqual(after, storedShelf(1)) {
		t.Errorf("stored %#v", after)
	}
}

func TestTheEndOfAPageAddsNothingToTheFormsOfItsLastEntry(t *testing.T) {
	found := must(Atomically(t.Context(), connect(t), func(tx *Tx) (forms, error) {
		m := must(NewMap[int, any](tx))
		must(m.InsertMany(tx, []Entry[int, any]{{0, storedShelf(0)}}))
		_, _, err := must(As[Map[int, shelf]](m)).Page(tx, nil)
		found, _ := tx.forms.recall(homed{variable: keyOf(m.Handle), key: 0}.home())
		return found, err
	}))
	for it := range found {
		if it.within.owner == nil {
			t.Errorf("forms that other goroutines may be reading got a %v", it.of)
		}
	}
}

func TestARecordThatIsTakenAndChangedKeepsNil(t *testing.T) {
	stored := must(Atomically(t.Context(), connect(t), func(tx *Tx) (map[string]any, error) {
		untyped := must(NewQueue[map[string]any](tx))
		expectError(t, untyped.Push(tx, storedShelf(0)), nil)
		q := must(As[Queue[shelf]](untyped))
		it := must(q.Pop(tx))
		it.Count++
		expectError(t, q.Push(tx, it), nil)
		return untyped.Pop(tx)
	}))
	if stored["Allowed"] != nil {
		t.Errorf("stored %#v", stored)
	}
}

func TestAnEmptiedListStaysAListBesideOneThatIsNil(t *testing.T) {
	type door struct {
		Count   int
		Allowed []string
	}
	stored := func(count int64, allowed any) any { return map[string]any{"Count": count, "Allowed": allowed} }
	found := must(Atomically(t.Context(), connect(t), func(tx *Tx) ([]any, error) {
		open, shut := must(NewVar(tx, stored(0, nil))), must(NewVar(tx, stored(0, []any{"ann"})))
		must(must(As[Var[door]](open)).Read(tx))
		expectError(t, must(As[Var[door]](shut)).Modify(tx, func(door) door { return door{} }), nil)

		all := must(NewVar[any](tx, []any{stored(1, nil), stored(2, []any{"ann"}), stored(3, []any{}), stored(4, nil)}))
		expectError(t, must(As[Var[[]door]](all)).Modify(tx, func(it []door) []door {
			return []door{{Count: 9}, {Count: 2}, it[3]}
		}), nil)
		return ReadVars(tx, shut, all)
	}))
	if !reflect.DeepEqual(found, []any{stored(0, []any{}), []any{stored(9, nil), stored(2, []any{}), stored(4, nil)}}) {
		t.Errorf("stored %#v", found)
	}
}

// rewritten returns what is stored once change has been applied to it as a T, in the second entry of a listing.
func rewritten[T any](t *testing.T, stored any, change func(*T)) any {
	return must(Atomically(t.Context(), connect(t), func(tx *Tx) (any, error) {
		untyped := must(NewOrderedMap[int, any](tx, Schema{}))
		must(untyped.InsertMany(tx, []Entry[int, any]{{0, stored}, {1, stored}}))
		typed := must(As[OrderedMap[int, T]](untyped))
		entries := must(typed.Entries(tx))
		change(&entries[1].Value)
		must(typed.InsertMany(tx, []Entry[int, T]{entries[1]}))
		return untyped.WaitFor(tx, 1)
	}))
}

func TestAFieldIsLeftOutOnlyOfAStructThatLackedIt(t *testing.T) {
	type line struct {
		Sku      string
		Discount *int64
	}
	type addresses struct{ Ship, Bill line }
	type fields = map[string]any
	old := fields{"Sku": "old"}
	sale, blank := fields{"Sku": "new", "Discount": int64(25)}, fields{"Sku": "new", "Discount": nil}
	dropFirst := func(it *[]line) { *it = (*it)[1:] }
	renamed := []any{fields{"Sku": "other"}, blank}
	for _, it := range [][2]any{
		{rewritten(t, []any{old, sale}, func(it *[]line) { (*it)[1].Discount = nil }), []any{old, blank}},
		{rewritten(t, []any{old, blank}, func(it *[]line) { (*it)[0].Sku = "other" }), renamed},
		{rewritten(t, []any{sale, old}, dropFirst), []any{old}},
		{rewritten(t, []any{old, blank}, dropFirst), []any{blank}},
		{rewritten(t, fields{"Ship": old, "Bill": blank}, func(*addresses) {}), fields{"Ship": old, "Bill": blank}},
		{rewritten(t, fields{"Ship": old, "Bill": sale}, func(it *addresses) { it.Bill.Discount = nil }), fields{"Ship": old, "Bill": blank}},
		{rewritten(t, map[bool]any{false: old, true: sale}, func(it *map[bool]line) { (*it)[true] = line{Sku: "new"} }), map[any]any{false: old, true: blank}},
	} {
		if !reflect.DeepEqual(it[0], it[1]) {
			t.Errorf("stored %#v, not %#v", it[0], it[1])
		}
	}
}

func TestASnapshotKeepsNothingForTheRecordsThatItHasScanned(t *testing.T) {
	c, ctx := connect(t), t.Context()
	untyped := must(Atomically(ctx, c, NewMap[int, any]))
	must(untyped.Load(ctx, c, maps.All(map[int]any{0: storedShelf(0), 1: storedShelf(1)}), nil))
	expectError(t, c.Snapshot(ctx, func(s *Tx) error {
		for entry, err := range must(As[Map[int, shelf]](untyped)).Scan(s) {
			must(entry, err)
		}
		if kept := len(s.forms.byHome) + len(s.forms.byRecord); kept > 0 {
			t.Errorf("it has kept %d notes", kept)
		}
		return nil
	}), nil)
}

// storedAfterReading returns how an attempt that has read stored as a T stores what change makes of it elsewhere.
func storedAfterReading[T any](t *testing.T, stored any, change func(T) T) any {
	return must(Atomically(t.Context(), connect(t), func(tx *Tx) (any, error) {
		read := must(must(As[Var[T]](must(NewVar(tx, stored)))).Read(tx))
		return must(As[Var[any]](must(NewVar(tx, change(read))))).Read(tx)
	}))
}

func TestOnlyACopyTakesItsFormsToAnotherVariable(t *testing.T) {
	fresh := map[string]any{"Count": int64(5), "Allowed": []any{}, "Absent": []any{}, "Note": nil}
	for _, it := range [][2]any{
		{storedAfterReading(t, nil, func([]string) []string { return nil }), []any{}},
		{storedAfterReading(t, []int{1}, func([]byte) []byte { return []byte("PDF") }), []byte("PDF")},
		{storedAfterReading(t, storedShelf(0), func(shelf) shelf { return shelf{Count: 5} }), fresh},
		{storedAfterReading(t, storedShelf(0), func(it shelf) shelf { return it }), storedShelf(0)},
	} {
		if !reflect.DeepEqual(it[0], it[1]) {
			t.Errorf("stored %#v, not %#v", it[0], it[1])
		}
	}
}

// Go has no expected failures. These tests fail once their known issues are fixed, or show in other ways.
func TestKnownIssueALaterTransactionKeepsNilInAnotherVariable(t *testing.T) {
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

func TestKnownIssueANamedIntegerIsStoredAsItsText(t *testing.T) {
	if stored := must(readAs[any](t, connect(t), cents(1990))); stored != int64(1990) {
		t.Errorf("stored %#v, so change the known issue", stored)
	}
}
