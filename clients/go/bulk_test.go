package tessel

import "testing"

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
