package tessel

import (
	"cmp"
	"errors"
	"slices"
	"testing"
)

func TestAnIndexAgreesWithTheTypedRecords(t *testing.T) {
	type Decimal struct{ cents }
	type shop struct {
		Name  string
		Floor *int
		Price *Decimal
		Code  *string
		Tag   []byte
	}
	stored := map[string][]any{
		"Floor": {2, nil, 0}, "Price": {"10.00", nil, "9.50"}, "Code": {"9.5", nil, "10"}, "Tag": {[]byte("a"), []byte{}},
	}
	orders := map[string]func(a, b shop) int{
		"Floor": func(a, b shop) int { return nilFirst(a.Floor, b.Floor, cmp.Compare) },
		"Code":  func(a, b shop) int { return nilFirst(a.Code, b.Code, cmp.Compare) },
		"Price": func(a, b shop) int {
			return nilFirst(a.Price, b.Price, func(a, b Decimal) int { return cmp.Compare(a.cents, b.cents) })
		},
		"Tag": func(a, b shop) int {
			return slices.Compare(a.Tag, b.Tag)
		},
	}
	c := connect(t)
	for name, values := range stored {
		for _, isAdded := range []bool{false, true} {
			indexes := map[string][]string{"it": {name}}
			shops := must(Atomically(t.Context(), c, func(tx *Tx) (OrderedMap[int, shop], error) {
				schema := Schema{Indexes: indexes}
				if isAdded {
					schema = Schema{}
				}
				shops := must(NewOrderedMap[int, shop](tx, schema))
				var plain OrderedMap[int, map[string]any]
				plain.Handle = shops.Handle
				records := []Entry[int, map[string]any]{}
				for key, value := range values {
					records = append(records, Entry[int, map[string]any]{key, map[string]any{"Name": "a", name: value}})
				}
				_, err := plain.InsertMany(tx, records)
				return shops, err
			}))
			var plain OrderedMap[int, map[string]any]
			plain.Handle = shops.Handle
			putLacking := func(key int) error {
				_, err := Atomically(t.Context(), c, func(tx *Tx) (int, error) {
					return plain.InsertMany(tx, []Entry[int, map[string]any]{{key, map[string]any{"Name": "b"}}})
				})
				return err
			}
			if isAdded {
				must(0, putLacking(8))
				if name == "Tag" {
					if _, err := shops.Alter(t.Context(), c, Alteration{AddIndexes: indexes}); !errors.Is(err, ErrMisuse) {
						t.Errorf("a record without its slice was indexed: %v", err)
					}
					must(Atomically(t.Context(), c, func(tx *Tx) (int, error) {
						return shops.InsertMany(tx, []Entry[int, shop]{{8, shop{Name: "b"}}})
					}))
				}
			}
			if must(shops.Alter(t.Context(), c, Alteration{AddIndexes: indexes})) != isAdded {
				t.Errorf("%s: the alteration had the wrong result", name)
			}
			if err := putLacking(9); errors.Is(err, ErrMisuse) != (name == "Tag") {
				t.Errorf("%s: a record without the field gave %v", name, err)
			}
			read := func(r Range) []Entry[int, shop] {
				return must(Atomically(t.Context(), c, func(tx *Tx) ([]Entry[int, shop], error) { return shops.Range(tx, r) }))
			}
			all, sameKey := read(Range{}), func(a, b Entry[int, shop]) bool { return a.Key == b.Key }
			slices.SortStableFunc(all, func(a, b Entry[int, shop]) int { return orders[name](a.Value, b.Value) })
			if found := read(Range{Index: "it"}); !slices.EqualFunc(found, all, sameKey) {
				t.Errorf("%s: found %v in place of %v", name, found, all)
			}
			for _, one := range all {
				bound := map[string]any{"Floor": one.Value.Floor, "Price": one.Value.Price, "Code": one.Value.Code, "Tag": one.Value.Tag}[name]
				equal := slices.DeleteFunc(slices.Clone(all), func(it Entry[int, shop]) bool { return orders[name](it.Value, one.Value) != 0 })
				if found := read(Range{Index: "it", Equal: bound}); !slices.EqualFunc(found, equal, sameKey) {
					t.Errorf("%s: found %v in place of %v", name, found, equal)
				}
			}
		}
	}
}

func TestAFormerDecimalIsIndexedAsTextUnlessItWasDeclaredANumber(t *testing.T) {
	type Decimal struct{ cents }
	type shop struct{ Price Decimal }
	type offer struct{ Price string }
	c := connect(t)
	for least, numbers := range map[string][]string{"10": nil, "9.5": {"Price"}} {
		offers := must(Atomically(t.Context(), c, func(tx *Tx) (offers OrderedMap[int, offer], err error) {
			offers.Handle = must(NewOrderedMap[int, shop](tx, Schema{Numbers: numbers})).Handle
			_, err = offers.InsertMany(tx, []Entry[int, offer]{{1, offer{"9.5"}}, {2, offer{"10"}}})
			return offers, err
		}))
		must(offers.Alter(t.Context(), c, Alteration{AddIndexes: map[string][]string{"it": {"Price"}}}))
		found := must(Atomically(t.Context(), c, func(tx *Tx) ([]Entry[int, offer], error) { return offers.Range(tx, Range{Index: "it"}) }))
		if found[0].Value.Price != least {
			t.Errorf("with the numbers %v, the index gives %v", numbers, found)
		}
	}
}

func oneIf(it bool) int {
	if it {
		return 1
	}
	return 0
}

func nilFirst[T any](a, b *T, compare func(a, b T) int) int {
	if a == nil || b == nil {
		return oneIf(a != nil) - oneIf(b != nil)
	}
	return compare(*a, *b)
}
