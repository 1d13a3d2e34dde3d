package tessel

import (
	"maps"
	"testing"
)

func TestASequenceMayRefillOneRow(t *testing.T) {
	c, row := connect(t), []int{0}
	m := must(Atomically(t.Context(), c, NewMap[int, []int]))
	refilled := func(yield func(int, []int) bool) {
		for row[0] < 100 && yield(row[0], row) {
			row[0]++
		}
	}
	if loaded := must(m.Load(t.Context(), c, refilled, nil)); loaded != 100 {
		t.Errorf("loaded %d", loaded)
	}
	for _, entry := range must(Atomically(t.Context(), c, m.Entries)) {
		if entry.Value[0] != entry.Key {
			t.Fatalf("stored %v", entry)
		}
	}
}

func TestALoadReplacesAnEntryOfAnotherType(t *testing.T) {
	type item struct{ Count, Price int }
	c := connect(t)
	m := must(Atomically(t.Context(), c, NewMap[int, any]))
	must(m.Load(t.Context(), c, maps.All(map[int]any{0: map[string]int{"Count": 1}, 1: "text"}), nil))
	typed := must(As[Map[int, item]](m))
	expectError(t, errorOf(typed.Load(t.Context(), c, maps.All(map[int]item{0: {1, 2}, 1: {3, 4}}), nil)), nil)
	expectError(t, errorOf(Atomically(t.Context(), c, typed.Entries)), nil)
}

func TestAnEntryOfALoadKeepsAVariableWhoseHandleIsThenClosed(t *testing.T) {
	counter := newCounter(t, connect(t))
	entry := encodeNow(counter).held()
	counter.Close()
	if _, isHeld := holds.Load(entry.handles[0].ref.hold); !isHeld {
		t.Error("the entry has no hold")
	}
}
