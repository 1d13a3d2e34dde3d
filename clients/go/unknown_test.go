package tessel

import (
	"maps"
	"math"
	"strings"
	"testing"
)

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
	expectError(t, load("tea").(*PartlyLoadedError).Cause, ErrMisuse)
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

// move reads a newer record as a T, and a later transaction stores what change makes of it in a new variable.
func move[T, U any](t *testing.T, c *Client, change func(T) U) error {
	return store(t, c, change(must(readAs[T](t, c, newer()))))
}

func store[T any](t *testing.T, c *Client, value T) error {
	return c.Atomically(t.Context(), func(tx *Tx) error { return errorOf(NewVar(tx, value)) })
}

func expectWords(t *testing.T, err, kind error, words ...string) {
	t.Helper()
	expectError(t, err, kind)
	for _, it := range words {
		if err != nil && !strings.Contains(err.Error(), it) {
			t.Errorf("%q lacks %q", err, it)
		}
	}
}

func TestATypeThatHasLostAFieldIsNotWrittenAnywhere(t *testing.T) {
	type older struct{ Count int }
	type keeping struct {
		Count   int
		Unknown map[string]any `tessel:"*"`
	}
	c := connect(t)
	expectError(t, store(t, c, older{1}), nil)
	err := move(t, c, func(it older) []*older { return []*older{{it.Count + 1}} })
	expectWords(t, err, ErrMisuse, "older", `"Note"`, "Unknown map[string]any `tessel:\"*\"`", "DropUnknownFields")
	expectError(t, move(t, c, func(it keeping) keeping { return it }), nil)
	expectError(t, c.Atomically(t.Context(), func(tx *Tx) error {
		tx.DropUnknownFields()
		return errorOf(NewVar(tx, older{2}))
	}), nil)
	expectError(t, store(t, c, older{2}), ErrMisuse)
}

func TestAReadThatFailsLosesNothing(t *testing.T) {
	type older struct{ Count int }
	c := connect(t)
	expectError(t, errorOf(readAs[[]older](t, c, []any{newer(), "text"})), ErrWrongType)
	expectError(t, store(t, c, older{1}), nil)
}

func TestATypeThatHasRoundedAFloatIsNotWritten(t *testing.T) {
	type label struct{ Size float32 }
	type parcel struct {
		Label   label
		Weights []float32
	}
	c := connect(t)
	read := func(weight any) parcel {
		return must(readAs[parcel](t, c, map[string]any{"Label": label{0.1}, "Weights": []any{weight}}))
	}
	for _, exact := range []any{0.5, float32(0.1), math.NaN(), 7} {
		expectError(t, store(t, c, read(exact)), nil)
	}
	expectWords(t, store(t, c, read(0.1)), ErrMisuse, "0.1", `"Weights"`, "float64")
	expectError(t, store(t, c, []any{label{0.1}, float32(0.1)}), nil)

	expectWords(t, store(t, c, must(readAs[[]float32](t, c, []any{0.1}))), ErrMisuse, "outside any struct")
	expectError(t, store(t, c, []any{label{0.1}, 0.1}), nil)
}

func TestAStructThatEntersOrLeavesAnEmbeddingKeepsUnknownFields(t *testing.T) {
	t.Run("from one struct to another", func(t *testing.T) {
		type pick struct{ Count int }
		type order struct{ pick }
		type invoice struct{ pick }
		expectError(t, move(t, connect(t), func(it order) invoice { return invoice(it) }), ErrMisuse)
	})
	t.Run("to a struct with a place of its own", func(t *testing.T) {
		type pick struct{ Count int }
		type order struct{ pick }
		type invoice struct {
			pick
			Unknown map[string]any `tessel:"*"`
		}
		expectError(t, move(t, connect(t), func(it order) invoice { return invoice{pick: it.pick} }), ErrMisuse)
	})
	t.Run("out", func(t *testing.T) {
		type pick struct{ Count int }
		type order struct{ pick }
		expectError(t, move(t, connect(t), func(it order) pick { return it.pick }), ErrMisuse)
	})
	t.Run("in", func(t *testing.T) {
		type pick struct{ Count int }
		type invoice struct{ pick }
		expectError(t, move(t, connect(t), func(it pick) invoice { return invoice{it} }), ErrMisuse)
	})
}

// keepsNote reports whether a value is stored with the field that a newer record has.
func keepsNote(t *testing.T, c *Client, value any) bool {
	return must(readAs[map[string]any](t, c, value))["Note"] == "new"
}

func TestAnEmbeddedStructTakesItsUnknownFieldsAlong(t *testing.T) {
	type pick struct {
		Count   int
		Unknown map[string]any `tessel:"*"`
	}
	type order struct{ pick }
	type invoice struct{ pick }
	type doubled struct {
		pick
		Others map[string]any `tessel:"*"`
	}
	c := connect(t)
	if !keepsNote(t, c, invoice{must(readAs[order](t, c, newer())).pick}) {
		t.Error("the note was dropped")
	}
	expectWords(t, store(t, c, doubled{}), ErrBadValue, "two places for unknown fields")
}

// expectKnownIssue fails once the issue no longer shows.
func expectKnownIssue(t *testing.T, shows bool, issue string) {
	t.Helper()
	if !shows {
		t.Errorf("this known issue no longer shows: %s", issue)
	}
}

func TestAConversionKeepsUnknownFields(t *testing.T) {
	type job struct{ Count int }
	type done job
	type tagged struct {
		Count int `tessel:"count"`
	}
	type other struct{ Count int64 }
	type embedding struct{ done }
	type keeping struct {
		done
		Unknown map[string]any `tessel:"*"`
	}
	type ignored struct{}
	c := connect(t)
	expectError(t, store(t, c, done{1}), nil)
	expectWords(t, move(t, c, func(it job) done { return done(it) }), ErrMisuse, "job", `"Note"`)
	expectError(t, move(t, c, func(it job) tagged { return tagged(it) }), ErrMisuse)
	expectError(t, store(t, c, embedding{}), ErrMisuse)
	expectError(t, store(t, c, keeping{}), nil)
	expectError(t, store(t, c, other{1}), nil)
	expectError(t, move(t, c, func(ignored) struct{} { return struct{}{} }), nil)
}

func TestAStructThatLeavesItsOuterPlaceKeepsUnknownFields(t *testing.T) {
	type pick struct{ Count int }
	type order struct {
		pick
		Unknown map[string]any `tessel:"*"`
	}
	type invoice struct{ pick }
	c := connect(t)
	expectError(t, store(t, c, must(readAs[order](t, c, pick{1})).pick), nil)
	read := must(readAs[order](t, c, newer()))
	expectWords(t, store(t, c, read.pick), ErrMisuse, "pick", "order", `"Note"`, "move the place")
	expectError(t, store(t, c, invoice{read.pick}), ErrMisuse)
	if !keepsNote(t, c, read) {
		t.Error("the note was dropped")
	}
	expectError(t, store(t, c, order{pick: pick{2}}), nil)
}

func TestKnownIssueAStructThatGoesToAnotherPlaceKeepsUnknownFields(t *testing.T) {
	type pick struct{ Count int }
	type order struct {
		pick
		Unknown map[string]any `tessel:"*"`
	}
	type invoice order
	c := connect(t)
	moved := invoice{pick: must(readAs[order](t, c, newer())).pick}
	expectKnownIssue(t, !keepsNote(t, c, moved), "a move dropped a field")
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
	expectError(t, errorOf(m.Load(t.Context(), c, refilled, nil)).(*PartlyLoadedError).Cause, ErrMisuse)
}
