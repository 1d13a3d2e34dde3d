package tessel

import (
	"maps"
	"testing"
)

// Each test has types of its own, since the process remembers which have lost a field.

func newer() any { return map[string]any{"Count": 1, "Note": "new"} }

func TestALoadKeepsUnknownFields(t *testing.T) {
	type older struct{ Count int }
	c := connect(t)
	m := must(Atomically(t.Context(), c, NewMap[string, any]))
	must(m.Load(t.Context(), c, maps.All(map[string]any{"tea": newer()}), nil))
	load := func(key string) error {
		return errorOf(must(As[Map[string, older]](m)).Load(t.Context(), c, maps.All(map[string]older{key: {2}}), nil))
	}
	expectError(t, load("jam"), nil)
	expectError(t, load("jam"), nil)
	expectError(t, load("tea"), ErrMisuse)
}

func TestARecordFromTheFeedKeepsUnknownFields(t *testing.T) {
	type older struct{ Count int }
	c := connect(t)
	v := must(Atomically(t.Context(), c, func(tx *Tx) (Var[any], error) { return NewVar[any](tx, nil) }))
	feed := must(c.Feed(t.Context(), "", v))
	expectError(t, c.Atomically(t.Context(), func(tx *Tx) error { return v.Write(tx, newer()) }), nil)
	read := must(ValueOf[older](must(feed.Next(t.Context()))[0].Changes[0]))
	read.Count++
	expectError(t, c.Atomically(t.Context(), func(tx *Tx) error { return must(As[Var[older]](v)).Write(tx, read) }), ErrMisuse)
}

// move reads a newer record as a T, and stores what change makes of it in a new variable.
func move[T, U any](t *testing.T, c *Client, change func(T) U) error {
	return c.Atomically(t.Context(), func(tx *Tx) error {
		read := must(must(As[Var[T]](must(NewVar(tx, newer())))).Read(tx))
		return errorOf(NewVar(tx, change(read)))
	})
}

func TestAStructThatEntersOrLeavesAnEmbeddingKeepsUnknownFields(t *testing.T) {
	type pick struct{ Count int }
	type order struct{ pick }
	type invoice struct{ pick }
	c := connect(t)
	expectError(t, move(t, c, func(it order) invoice { return invoice(it) }), nil)
	expectError(t, move(t, c, func(it order) pick { return it.pick }), ErrMisuse)
	expectError(t, move(t, c, func(it pick) invoice { return invoice{it} }), ErrMisuse)
}

func TestARefilledRowOfALoadKeepsUnknownFields(t *testing.T) {
	type older struct{ Count int }
	c := connect(t)
	row, m := must(readAs[older](t, c, newer())), must(Atomically(t.Context(), c, NewMap[int, *older]))
	refilled := func(yield func(int, *older) bool) {
		for row.Count < 3 && yield(row.Count, &row) {
			row.Count++
		}
	}
	expectError(t, errorOf(m.Load(t.Context(), c, refilled, nil)), ErrMisuse)
}
