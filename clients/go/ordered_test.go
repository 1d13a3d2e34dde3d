package tessel

import (
	"fmt"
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

func TestANamedIntegerIsStoredAsANumberThoughItHasAText(t *testing.T) {
	if stored := must(readAs[any](t, connect(t), cents(1990))); stored != int64(1990) {
		t.Errorf("stored %#v", stored)
	}
}
