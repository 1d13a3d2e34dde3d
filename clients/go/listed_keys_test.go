package tessel

import "testing"

type placedBin struct {
	Aisle int
	Site  *string `tessel:"place"`
}

func TestAKeyThatWouldMissItsEntryIsListedOnceItIsConverted(t *testing.T) {
	type fields = map[string]any
	c := connect(t)
	for _, key := range []fields{{"Aisle": 1}, {"Aisle": 1, "place": nil, "Shelf": 2}} {
		expectError(t, c.Atomically(t.Context(), func(tx *Tx) error {
			untyped := must(NewMap[any, int](tx))
			must(untyped.InsertMany(tx, []Entry[any, int]{{key, 10}, {placedBin{Aisle: 2}, 20}}))
			stock := must(As[Map[placedBin, int]](untyped))
			expectError(t, errorOf(stock.Entries(tx)), ErrWrongType)
			if _, _, err := untyped.Remove(tx, key); err != nil {
				return err
			}
			must(stock.InsertMany(tx, []Entry[placedBin, int]{{placedBin{Aisle: 1}, 10}}))
			return errorOf(stock.Entries(tx))
		}), nil)
	}
}

func TestAnIndexOrACounterOnAFieldThatTheTypeLacksIsRefused(t *testing.T) {
	expectError(t, connect(t).Atomically(t.Context(), func(tx *Tx) error {
		for _, schema := range []Schema{{Indexes: map[string][]string{"by": {"Site"}}}, {Counters: []string{"Site"}}} {
			expectError(t, errorOf(NewOrderedMap[int, placedBin](tx, schema)), ErrMisuse)
			must(NewOrderedMap[int, any](tx, schema))
		}
		expectError(t, errorOf(NewRecordMap[int, *placedBin](tx, []string{"aisle"})), ErrMisuse)
		return errorOf(NewOrderedMap[int, placedBin](tx, Schema{Indexes: map[string][]string{"by": {"place"}}}))
	}), nil)
}

func TestTheFeedRefusesAKeyThatWouldMissItsEntry(t *testing.T) {
	c := connect(t)
	m := must(Atomically(t.Context(), c, NewMap[any, int]))
	feed := must(c.Feed(t.Context(), "", m))
	defer feed.Close()
	expectError(t, c.Atomically(t.Context(), func(tx *Tx) error {
		return errorOf(m.InsertMany(tx, []Entry[any, int]{{map[string]any{"Aisle": 1}, 1}}))
	}), nil)
	change := must(feed.Next(t.Context()))[0].Changes[0]
	expectError(t, errorOf(KeyOf[placedBin](change)), ErrWrongType)
	must(KeyOf[struct{ Aisle int }](change))
}
