package tessel

import (
	"maps"
	"testing"
)

func TestACounterFieldStaysWithinItsType(t *testing.T) {
	type bin struct{ Count uint8 }
	c := connect(t)
	bins := must(Atomically(t.Context(), c, func(tx *Tx) (RecordMap[int, bin], error) {
		return NewRecordMap[int, bin](tx, []string{"Count"})
	}))
	must(bins.Load(t.Context(), c, maps.All(map[int]bin{0: {254}}), nil))
	for _, expected := range []error{nil, ErrOverflow} {
		expectError(t, c.Atomically(t.Context(), func(tx *Tx) error { return bins.Add(tx, 0, "Count", 1) }), expected)
	}
}
