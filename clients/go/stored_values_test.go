package tessel

// Each value of the table that all languages share is read, changed and written by each type that can
// read it. The result must keep all that was stored, or else the write must be refused.

import (
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

func storedValues() map[string][]byte {
	values := map[string][]byte{}
	for line := range strings.Lines(string(must(os.ReadFile("../conformance/stored_values.tsv")))) {
		if columns := strings.Split(line, "\t"); line[0] != '#' {
			values[columns[0]] = must(hex.DecodeString(columns[1]))
		}
	}
	return values
}

// forgetLosses makes the process as it was when it started.
func forgetLosses() {
	looseFloats.objection.Store(nil)
	looseFloats.kin.objection.Store(nil)
	for _, it := range layouts.Range {
		it.(*layout).objection.Store(nil)
		it.(*layout).kin.objection.Store(nil)
		it.(*layout).kin.withoutPlace.Store(nil)
	}
}

func decodeBytes[T any](stored []byte) (value T, err error) {
	err = readReply(append([]byte{0x92, 0xc0}, stored...), &value)
	return value, err
}

// keeps compares two values that were read with no type. It shares no code with the library's comparison.
func keeps(stored, now any) bool {
	old, again := reflect.ValueOf(stored), reflect.ValueOf(now)
	switch {
	case old.CanInt() && again.CanFloat():
		return strconv.FormatFloat(again.Float(), 'f', 0, 64) == strconv.FormatInt(old.Int(), 10)
	case old.CanFloat() && again.CanFloat():
		return math.Float64bits(old.Float()) == math.Float64bits(again.Float())
	case old.Kind() == reflect.Slice && again.IsValid() && again.Type() == reflect.TypeFor[[]any]():
		items, ok := stored.([]any)
		return ok && slices.EqualFunc(items, now.([]any), keeps)
	case old.Kind() == reflect.Map && again.Kind() == reflect.Map:
		found := 0
		for key, value := range old.Seq2() {
			for newKey, newValue := range again.Seq2() {
				if keeps(key.Interface(), newKey.Interface()) && keeps(value.Interface(), newValue.Interface()) {
					found++
					break
				}
			}
		}
		return found == old.Len()
	}
	return reflect.DeepEqual(stored, now)
}

// places has a variable of each kind.
type places[T any] struct {
	Var   Var[T]
	Queue Queue[T]
	Map   Map[int, T]
	Jobs  WorkQueue[T]
}

func newPlaces[T any](t *testing.T, c *Client, stored []byte) places[T] {
	return must(Atomically(t.Context(), c, func(tx *Tx) (places[T], error) {
		it := encoded{bytes: stored}
		p := places[encoded]{must(NewVar(tx, it)), must(NewQueue[encoded](tx)), must(NewMap[int, encoded](tx)), must(NewWorkQueue[encoded](tx, 1))}
		err := errors.Join(p.Queue.Push(tx, it), p.Jobs.Put(tx, it), errorOf(p.Map.InsertMany(tx, []Entry[int, encoded]{{0, it}})))
		return retyped[T](p), err
	}))
}

func retyped[T, U any](p places[U]) places[T] {
	return places[T]{Var[T](p.Var), Queue[T](p.Queue), Map[int, T](p.Map), WorkQueue[T](p.Jobs)}
}

// readers has the ways to read a value.
func readers[T any](t *testing.T, c *Client, p places[T]) []func() T {
	in := func(read func(*Tx) (T, error)) func() T {
		return func() T { return must(Atomically(t.Context(), c, read)) }
	}
	return []func() T{
		in(p.Var.Read),
		in(p.Queue.Peek),
		in(func(tx *Tx) (T, error) { return must(p.Map.Entries(tx))[0].Value, nil }),
		in(func(tx *Tx) (T, error) { return must(p.Jobs.Claim(tx, time.Hour)).Job() }),
		func() T {
			return must(must(Atomically(t.Context(), c, func(tx *Tx) (Later[T], error) { return TakeLater[T](tx, p.Queue) })).Get())
		},
	}
}

// write stores a value in the nth way, and returns it as it is then read with no type.
func write[T any](t *testing.T, c *Client, p places[T], nth int, value T) (any, error) {
	untyped := retyped[any](p)
	if nth == 0 {
		if _, err := p.Map.Load(t.Context(), c, maps.All(map[int]T{1: value}), nil); err != nil {
			return nil, err.(*PartlyLoadedError).Cause
		}
	}
	return Atomically(t.Context(), c, func(tx *Tx) (any, error) {
		switch nth {
		case 1:
			_, _ = p.Map.InsertMany(tx, []Entry[int, T]{{1, value}})
		case 2:
			_, _, _ = p.Jobs.Submit(tx, value, JobOptions{ID: "new"})
			job, _, _ := untyped.Jobs.Job(tx, "new")
			return job.Job()
		case 3:
			_ = p.Var.Write(tx, value)
			return untyped.Var.Read(tx)
		case 4:
			_, _ = untyped.Queue.Pop(tx)
			_ = p.Queue.Push(tx, value)
			return untyped.Queue.Pop(tx)
		}
		return untyped.Map.WaitFor(tx, 1)
	})
}

type outcomes struct{ kept, refused int }

// rewrite reads a value as a T in each way, and writes what change makes of it, which should be expected.
func rewrite[T, U any](t *testing.T, c *Client, name string, stored, expected []byte, change func(T) U) (o outcomes) {
	if _, err := decodeBytes[T](stored); err != nil {
		expectError(t, err, ErrWrongType)
		return o
	}
	to := newPlaces[U](t, c, []byte{0xc0})
	for nth, read := range readers(t, c, newPlaces[T](t, c, stored)) {
		forgetLosses()
		now, err := write(t, c, to, nth, change(read()))
		if errors.Is(err, ErrMisuse) {
			o.refused++
		} else if want := must(decodeBytes[any](expected)); err != nil || !keeps(want, now) {
			t.Errorf("%s, from a %v to a %v by way %d: got %#v and %v, want %#v", name, reflect.TypeFor[T](), reflect.TypeFor[U](), nth, now, err, want)
		} else {
			o.kept++
		}
	}
	return o
}

func inRecord(count byte, part []byte) []byte {
	return slices.Concat([]byte("\x82\xa5count"), []byte{count}, []byte("\xa4part"), part)
}

type holder[T any] struct {
	Count int `tessel:"count"`
	Part  T   `tessel:"part"`
}

// rewriteTable rewrites each value as a bare T and as a field, and moves it out of that field if it may.
func rewriteTable[T any](t *testing.T, c *Client, mayMove bool) (kept int) {
	for name, stored := range storedValues() {
		kept += rewrite(t, c, name, stored, stored, func(it T) T { return it }).kept
		rewrite(t, c, name, inRecord(1, stored), inRecord(2, stored), func(it holder[T]) holder[T] { it.Count++; return it })
		if mayMove {
			rewrite(t, c, name, inRecord(1, stored), stored, func(it holder[T]) T { return it.Part })
		}
	}
	return kept
}

type counted struct {
	Count int `tessel:"count"`
}

type keepingCount struct {
	Count   int            `tessel:"count"`
	Unknown map[string]any `tessel:"*"`
}

type pendingJob struct{ counted }

type doneJob struct {
	counted
	By string
}

// A status reads every newer name as one.
type status struct{ name string }

func (s status) MarshalText() ([]byte, error) { return []byte(s.name), nil }

func (s *status) UnmarshalText(text []byte) error {
	if s.name = "Unknown"; string(text) == "Paid" {
		s.name = "Paid"
	}
	return nil
}

// A spelledCount reads a record by its fields, but is stored as text.
type spelledCount keepingCount

func (s spelledCount) MarshalText() ([]byte, error) { return fmt.Append(nil, s.Count), nil }

func (s *spelledCount) UnmarshalText(text []byte) (err error) {
	s.Count, err = strconv.Atoi(string(text))
	return err
}

// A parsedName reads text, but is stored by its fields.
type parsedName counted

func (p *parsedName) UnmarshalText(text []byte) error { p.Count = len(text); return nil }

func TestARewriteKeepsAllThatWasStoredOrIsRefused(t *testing.T) {
	type tagged struct {
		Kind  status `tessel:"kind"`
		Count int    `tessel:"count"`
	}
	c := connect(t)
	t.Cleanup(forgetLosses)
	for _, rewriteAll := range []func(*testing.T, *Client, bool) int{
		rewriteTable[counted], rewriteTable[*counted], rewriteTable[keepingCount], rewriteTable[pendingJob],
		rewriteTable[tagged], rewriteTable[[]counted], rewriteTable[map[string]counted], rewriteTable[map[counted]int],
		rewriteTable[status], rewriteTable[parsedName], rewriteTable[time.Duration], rewriteTable[float64],
		rewriteTable[uint64], rewriteTable[string], rewriteTable[[]byte], rewriteTable[[16]byte], rewriteTable[[]*int],
		rewriteTable[map[float64]int], rewriteTable[map[any]int],
	} {
		if rewriteAll(t, c, true) == 0 {
			t.Error("a type has kept no value")
		}
	}
	// A float32 or a time that leaves its struct is a new value.
	for _, rewriteAll := range []func(*testing.T, *Client, bool) int{
		rewriteTable[float32], rewriteTable[[]float32], rewriteTable[time.Time],
	} {
		if rewriteAll(t, c, false) == 0 {
			t.Error("a type has kept no value")
		}
	}
	rewriteTable[spelledCount](t, c, true)
	rewriteTable[map[string]float32](t, c, false)
	for name, stored := range storedValues() {
		rewrite(t, c, name, stored, stored, func(it pendingJob) doneJob { return doneJob{it.counted, "Ann"} })
	}
}

func TestEveryValueIsKeptWithNoTypeAndInAPlaceForUnknownFields(t *testing.T) {
	c := connect(t)
	for name, stored := range storedValues() {
		untyped := rewrite(t, c, name, stored, stored, func(it any) any { return it })
		unknown := rewrite(t, c, name, inRecord(1, stored), inRecord(2, stored), func(it keepingCount) keepingCount { it.Count++; return it })
		if untyped.kept == 0 || unknown.kept == 0 || untyped.refused+unknown.refused > 0 {
			t.Errorf("%s: %+v with no type, and %+v as an unknown field", name, untyped, unknown)
		}
		// The other checks trust this read. Only the order of a map's entries may change.
		again := encodeNow(must(decodeBytes[any](stored))).bytes
		if slices.Sort(again); name != "a float of 32 bits" && !slices.Equal(again, slices.Sorted(slices.Values(stored))) {
			t.Errorf("%s has other bytes once it has been read with no type", name)
		}
	}
}
