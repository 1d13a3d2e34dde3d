package tessel

// These test what is particular to Go. clients/conformance tests what every language shares.
// They need a node at $TESSEL_ADDRESS.

import (
	"context"
	"errors"
	"math"
	"net/netip"
	"reflect"
	"runtime"
	"sync"
	"testing"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func connect(t *testing.T) *Client {
	client := must(Connect(t.Context()))
	t.Cleanup(func() { client.Close() })
	t.Cleanup(forgetLosses)
	return client
}

func newCounter(t *testing.T, c *Client) Counter {
	return must(Atomically(t.Context(), c, func(tx *Tx) (Counter, error) { return NewCounter(tx, 0) }))
}

func expectError(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Errorf("got %v, want %v", err, want)
	}
}

func expectUnchanged(t *testing.T, c *Client, counter Counter) {
	t.Helper()
	if count := must(Atomically(t.Context(), c, counter.Get)); count != 0 {
		t.Errorf("a failed transaction added %d", count)
	}
}

// readAs stores a value, and reads it as a T.
func readAs[T any](t *testing.T, c *Client, value any) (T, error) {
	return Atomically(t.Context(), c, func(tx *Tx) (zero T, _ error) {
		v, err := NewVar(tx, value)
		if err != nil {
			return zero, err
		}
		return must(As[Var[T]](v)).Read(tx)
	})
}

func errorOf[T any](_ T, err error) error { return err }

func TestStructsRoundTrip(t *testing.T) {
	type Base struct{ Serial uint16 }
	type Order struct {
		Base
		Name    string `tessel:"name"`
		Ignored func() `tessel:"-"`
		Placed  time.Time
		Lines   map[[2]int]float32
		Next    *Order
		Unset   Bag[int]
	}
	c, placed := connect(t), time.Date(2020, 1, 2, 3, 4, 5, 6, time.UTC)
	inner := &Order{Lines: map[[2]int]float32{}}
	order := Order{Base: Base{7}, Name: "a", Placed: placed, Lines: map[[2]int]float32{{1, 2}: 0.1}, Next: inner}
	if read := must(readAs[Order](t, c, order)); !reflect.DeepEqual(read, order) {
		t.Errorf("got %+v, want %+v", read, order)
	}
	stored := must(readAs[map[string]any](t, c, order))
	if stored["Serial"] != int64(7) || stored["name"] != "a" || len(stored) != 6 {
		t.Errorf("other languages would see %v", stored)
	}
}

func TestTimesAndUUIDsHaveTheFormsThatEveryLanguageUses(t *testing.T) {
	type UUID [2]byte
	c, instant := connect(t), time.Date(2031, 2, 3, 12, 4, 5, 60000, time.FixedZone("", 3600))
	type Values struct {
		Time time.Time
		Span time.Duration
		ID   UUID
	}
	values := Values{instant, -1500 * time.Millisecond, UUID{1, 2}}
	stored := map[string]any{
		"Time": "2031-02-03T12:04:05.00006+01:00", "ID": []byte{1, 2},
		"Span": map[string]any{"secs": int64(-2), "nanos": int64(5e8)},
	}
	if got := must(readAs[any](t, c, values)); !reflect.DeepEqual(got, stored) {
		t.Errorf("other languages would see %v", got)
	}
	if got := must(readAs[Values](t, c, stored)); !got.Time.Equal(instant) || got.Span != values.Span || got.ID != values.ID {
		t.Errorf("got %v, want %v", got, values)
	}
	expectError(t, errorOf(readAs[time.Duration](t, c, span{Secs: 1e10})), ErrWrongType)
}

func TestAStructCanKeepTheFieldsThatItDoesNotKnow(t *testing.T) {
	type Old struct {
		Count   int            `tessel:"count"`
		Unknown map[string]any `tessel:"*"`
	}
	c := connect(t)
	old := must(readAs[Old](t, c, map[string]any{"count": 1, "added": []any{"later"}}))
	old.Count++
	want := map[string]any{"count": int64(2), "added": []any{"later"}}
	if stored := must(readAs[any](t, c, old)); !reflect.DeepEqual(stored, want) {
		t.Errorf("got %v, want %v", stored, want)
	}
}

func TestAValueThatDoesNotFitIsAnError(t *testing.T) {
	c := connect(t)
	for _, err := range []error{
		errorOf(readAs[int8](t, c, 300)),
		errorOf(readAs[uint](t, c, -1)),
		errorOf(readAs[int64](t, c, uint64(math.MaxUint64))),
		errorOf(readAs[int](t, c, 1.5)),
		errorOf(readAs[int](t, c, nil)),
		errorOf(readAs[float32](t, c, 1e300)),
		errorOf(readAs[string](t, c, 65)),
		errorOf(readAs[[]int](t, c, []byte{1})),
		errorOf(readAs[[2]int](t, c, []int{1})),
		errorOf(readAs[map[float64]int](t, c, map[any]int{1: 1, 1.0: 2})),
		errorOf(readAs[error](t, c, "text")),
		errorOf(readAs[Counter](t, c, map[string]int{})),
		errorOf(readAs[struct{ A int }](t, c, []int{1})),
		errorOf(readAs[map[struct{ A any }]int](t, c, map[struct{ A [1]int }]int{{[1]int{1}}: 1})),
	} {
		expectError(t, err, ErrWrongType)
	}
}

func TestAnIntegerIsReadAsAFloatOnlyIfThatIsExact(t *testing.T) {
	c := connect(t)
	for _, number := range []any{1<<53 + 1, -1<<53 - 1, 1<<63 - 1, uint64(1<<64 - 1)} {
		expectError(t, errorOf(readAs[float64](t, c, number)), ErrWrongType)
	}
	expectError(t, errorOf(readAs[float32](t, c, 1<<24+1)), ErrWrongType)
	read := must(readAs[[3]float64](t, c, []any{1<<53 + 2, -1 << 63, uint64(1 << 63)}))
	if read != [3]float64{1<<53 + 2, -1 << 63, 1 << 63} {
		t.Errorf("got %v", read)
	}
}

func TestAValueThatCannotBeStoredIsAnError(t *testing.T) {
	c := connect(t)
	var loop any
	loop = &loop
	for _, value := range []any{loop, "\xff", make(chan int), struct{ hidden int }{}} {
		expectError(t, errorOf(readAs[any](t, c, value)), ErrBadValue)
	}
}

func TestARecordOfAnotherTypeIsNotReadAsZeros(t *testing.T) {
	type Job struct {
		Bin   string
		Count int
		Note  *string
	}
	c := connect(t)
	for _, err := range []error{
		errorOf(readAs[Job](t, c, map[string]any{"bin": "A1", "count": 5})),
		errorOf(readAs[Job](t, c, map[string]any{"Bin": "A1"})),
		errorOf(readAs[struct{ Bins []string }](t, c, map[string]any{"bins": []string{"A1"}})),
		errorOf(readAs[time.Time](t, c, map[string]any{})),
	} {
		expectError(t, err, ErrWrongType)
	}
	if job := must(readAs[Job](t, c, map[string]any{"Bin": "A1", "Count": 5, "New": 1})); job != (Job{"A1", 5, nil}) {
		t.Errorf("got %+v", job)
	}
}

func TestAPointerToANilPointerIsNotStoredAsNil(t *testing.T) {
	c := connect(t)
	expectError(t, errorOf(readAs[**int](t, c, new(*int))), ErrBadValue)
	expectError(t, errorOf(readAs[*any](t, c, new(any))), ErrBadValue)
	expectError(t, errorOf(readAs[*Counter](t, c, new(Counter))), ErrBadValue)
}

func TestATimeKeepsItsInstantThoughItsOffsetHasSeconds(t *testing.T) {
	type Stamp struct{ time.Time }
	// This was Liberia's offset until 1972. Most zones have such an offset for the zero time.
	c, born := connect(t), time.Date(1970, 2, 3, 12, 0, 0, 0, time.FixedZone("MMT", -2670))
	for _, value := range []any{born, &born, Stamp{born}} {
		if read := must(readAs[time.Time](t, c, value)); !read.Equal(born) {
			t.Errorf("a %T was written as %v and read as %v", value, born.UTC(), read.UTC())
		}
	}
}

func TestASliceOfAProgramsOwnByteTypeIsReadBack(t *testing.T) {
	type Colour uint8
	if read := must(readAs[[]Colour](t, connect(t), []Colour{1, 2})); !reflect.DeepEqual(read, []Colour{1, 2}) {
		t.Errorf("got %v", read)
	}
}

type deweyDecimal struct{ text string }

func (d deweyDecimal) MarshalText() ([]byte, error) { return []byte(d.text), nil }

func TestAKeyIsNotRespelledBecauseItsTypeHasANameLikeADecimals(t *testing.T) {
	found := must(Atomically(t.Context(), connect(t), func(tx *Tx) (bool, error) {
		shelves := must(NewMap[deweyDecimal, int](tx))
		shelves.Insert(tx, deweyDecimal{"005.10"}, 1)
		_, found, err := shelves.Get(tx, deweyDecimal{"5.1"})
		return found, err
	}))
	if found {
		t.Error("two keys were taken for one")
	}
}

func TestAnEmbeddedFieldIsNeverDropped(t *testing.T) {
	type Stamp time.Time
	type Peer struct{ netip.Addr }
	type placed struct{ time.Time }
	type base struct{ ID int }
	type Both struct {
		time.Time
		netip.Addr
	}
	type Deeper struct {
		time.Time
		Peer
	}
	type Pointed struct {
		*time.Time
		Count int
	}
	type Hidden struct {
		placed
		Count int
	}
	type Opaque struct {
		Stamp
		Count int
	}
	type Based struct {
		*base
		Count int
	}
	type Wrapped struct{ Hidden }
	c, now := connect(t), time.Unix(2e9, 0)
	for _, value := range []any{Both{}, Deeper{}, Pointed{Time: &now}, Hidden{}, Opaque{}, Based{}, Wrapped{}} {
		expectError(t, errorOf(readAs[any](t, c, value)), ErrBadValue)
	}
	if read := must(readAs[placed](t, c, placed{now})); !read.Equal(now) {
		t.Errorf("got %v, want %v", read, now)
	}
}

func TestZeroValuesAndWrongKindsAreErrors(t *testing.T) {
	c := connect(t)
	expectError(t, newCounter(t, c).Add(nil, 1), ErrMisuse)
	expectError(t, errorOf(Atomically(t.Context(), c, Counter{}.Get)), ErrMisuse)
	expectError(t, errorOf(Atomically(t.Context(), c, Bag[int]{newCounter(t, c).Handle}.Take)), ErrWrongType)
	expectError(t, errorOf(As[Variable](Handle{})), ErrMisuse)
}

func TestAPanicOrAnExitAppliesNothing(t *testing.T) {
	c := connect(t)
	counter := newCounter(t, c)
	for want, leave := range map[any]func(){"planted": func() { panic("planted") }, nil: runtime.Goexit} {
		recovered := make(chan any)
		go func() {
			defer func() { recovered <- recover() }()
			c.Atomically(t.Context(), func(tx *Tx) error {
				counter.Add(tx, 1)
				return tx.OrElse(func(*Tx) error { leave(); return nil }, (*Tx).Retry)
			})
		}()
		if got := <-recovered; got != want {
			t.Errorf("recovered %v, want %v", got, want)
		}
	}
	expectUnchanged(t, c, counter)
}

func TestAContextThatEndsInTheBodyAppliesNothing(t *testing.T) {
	c := connect(t)
	counter := newCounter(t, c)
	ctx, cancel := context.WithCancel(t.Context())
	expectError(t, c.Atomically(ctx, func(tx *Tx) error {
		defer cancel()
		return counter.Add(tx, 1)
	}), context.Canceled)
	expectUnchanged(t, c, counter)
}

func TestABranchThatUsesTheOuterTxCannotCommit(t *testing.T) {
	c := connect(t)
	counter := newCounter(t, c)
	expectError(t, c.Atomically(t.Context(), func(outer *Tx) error {
		outer.OrElse(func(*Tx) error { return counter.Add(outer, 1) }, (*Tx).Retry)
		return counter.Add(outer, 1)
	}), ErrMisuse)
	expectUnchanged(t, c, counter)
}

func TestAJobOfAnotherTypeIsClaimedAndBlocksNoOther(t *testing.T) {
	c := connect(t)
	jobs := must(Atomically(t.Context(), c, func(tx *Tx) (WorkQueue[int], error) {
		jobs := must(NewWorkQueue[any](tx, 1))
		must(0, errors.Join(jobs.Put(tx, []any{"bad"}), jobs.Put(tx, 7)))
		return As[WorkQueue[int]](jobs)
	}))
	claim := func(duration time.Duration) Claim[int] {
		return must(Atomically(t.Context(), c, func(tx *Tx) (Claim[int], error) { return jobs.Claim(tx, duration) }))
	}
	expectError(t, errorOf(claim(0).Job()).(*UndecodableError).Cause, ErrWrongType)
	job, dead := must(claim(time.Hour).Job()), must(Atomically(t.Context(), c, must(jobs.DeadLetters()).Pop))
	if job != 7 || !reflect.DeepEqual(dead, []any{"bad"}) {
		t.Errorf("claimed %v, and the dead letter was %v", job, dead)
	}
}

func TestAStructThatWouldLoseAFieldIsRefused(t *testing.T) {
	type Base struct{ ID int }
	type Shadowing struct {
		Base
		ID int
	}
	type Event struct {
		time.Time
		Name string
	}
	type Stamp struct{ time.Time }
	c, now := connect(t), time.Date(2020, 1, 2, 3, 4, 5, 6, time.UTC)
	expectError(t, errorOf(readAs[Shadowing](t, c, Shadowing{Base{1}, 2})), ErrBadValue)
	expectError(t, errorOf(readAs[Shadowing](t, c, Base{1})), ErrWrongType)
	expectError(t, errorOf(readAs[Event](t, c, Event{now, "launch"})), ErrBadValue)
	if read := must(readAs[Stamp](t, c, Stamp{now})); !read.Equal(now) {
		t.Errorf("got %v, want %v", read, now)
	}
}

// afterModifyBeside adds 1 to a variable of 0, starts change meanwhile, and returns the value after both.
func afterModifyBeside(t *testing.T, change func(*Tx, Var[int]) error) int {
	return must(Atomically(t.Context(), connect(t), func(tx *Tx) (int, error) {
		v, written := must(NewVar(tx, 0)), make(chan error, 1)
		err := v.Modify(tx, func(n int) int {
			go func() { written <- change(tx, v) }()
			time.Sleep(50 * time.Millisecond)
			return n + 1
		})
		if err := errors.Join(err, <-written); err != nil {
			return 0, err
		}
		return v.Read(tx)
	}))
}

func TestAWriteWaitsForAModifyOfItsVariable(t *testing.T) {
	got := afterModifyBeside(t, func(tx *Tx, v Var[int]) error { return v.Write(tx, 10) })
	if got != 10 {
		t.Errorf("the write was lost: the variable holds %d", got)
	}
}

func TestAChangeThatWritesItsOwnVariableCannotCommit(t *testing.T) {
	c := connect(t)
	expectError(t, c.Atomically(t.Context(), func(tx *Tx) error {
		v := must(NewVar(tx, 0))
		return v.Modify(tx, func(n int) int { _ = v.Write(tx, 10); return n + 1 })
	}), ErrMisuse)
}

func TestAChangeMayWriteAVariableThatAnotherGoroutineIsModifying(t *testing.T) {
	got := must(Atomically(t.Context(), connect(t), func(tx *Tx) (int, error) {
		own, shared, written := must(NewVar(tx, 0)), must(NewVar(tx, 0)), make(chan error, 1)
		isWriting := make(chan struct{})
		write := func(n int) int { close(isWriting); _ = shared.Write(tx, 10); return n }
		err := shared.Modify(tx, func(n int) int {
			go func() { written <- own.Modify(tx, write) }()
			<-isWriting
			time.Sleep(50 * time.Millisecond)
			return n + 1
		})
		if err := errors.Join(err, <-written); err != nil {
			return 0, err
		}
		return shared.Read(tx)
	}))
	if got != 10 {
		t.Errorf("the write was lost: the variable holds %d", got)
	}
}

func TestChangesMayAllModifyOneTotal(t *testing.T) {
	got := must(Atomically(t.Context(), connect(t), func(tx *Tx) (int, error) {
		total, increase := must(NewVar(tx, 0)), func(n int) int { return n + 1 }
		var group sync.WaitGroup
		for range 20 {
			own := must(NewVar(tx, 0))
			group.Go(func() {
				for range 50 {
					_ = own.Modify(tx, func(n int) int { _ = total.Modify(tx, increase); return n })
				}
			})
		}
		group.Wait()
		return total.Read(tx)
	}))
	if got != 1000 {
		t.Errorf("the total is %d", got)
	}
}

// A writer allocates each time that it begins to wait, so this counts the waits with no clock.
func TestEachOfManyWritersWaitsOnlyOnce(t *testing.T) {
	const writers = 1000
	c := connect(t)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	got := must(Atomically(t.Context(), c, func(tx *Tx) (int, error) {
		total := must(NewVar(tx, 0))
		slowly := func(n int) int { time.Sleep(20 * time.Microsecond); return n + 1 }
		var group sync.WaitGroup
		for range writers {
			group.Go(func() { _ = total.Modify(tx, slowly) })
		}
		group.Wait()
		return total.Read(tx)
	}))
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / writers; got != writers || each > 200_000 {
		t.Errorf("the total is %d, and each writer allocated %d bytes", got, each)
	}
}

func TestAChangeThatWritesItsOwnVariableIsRefusedOnceTheOthersHaveEnded(t *testing.T) {
	expectError(t, connect(t).Atomically(t.Context(), func(tx *Tx) error {
		own, other, ended := must(NewVar(tx, 0)), must(NewVar(tx, 0)), make(chan error, 1)
		isWriting := make(chan struct{})
		write := func(n int) int { close(isWriting); _ = own.Write(tx, 10); return n }
		_ = other.Modify(tx, func(n int) int {
			go func() { ended <- own.Modify(tx, write) }()
			<-isWriting
			time.Sleep(50 * time.Millisecond)
			return n
		})
		<-ended
		return nil
	}), ErrMisuse)
}

func TestChangesThatWaitForEachOtherCannotCommit(t *testing.T) {
	expectError(t, connect(t).Atomically(t.Context(), func(tx *Tx) error {
		vars, outer := []Var[int]{must(NewVar(tx, 0)), must(NewVar(tx, 0))}, must(NewVar(tx, 0))
		var group, begun sync.WaitGroup
		begun.Add(2)
		modify := func(i int) error {
			return vars[i].Modify(tx, func(n int) int {
				begun.Done()
				begun.Wait()
				_ = vars[1-i].Write(tx, 10)
				return n
			})
		}
		group.Go(func() { _ = modify(0) })
		group.Go(func() { _ = outer.Modify(tx, func(n int) int { _ = modify(1); return n }) })
		group.Wait()
		return nil
	}), ErrMisuse)
}

func TestAnOperationThatIsRefusedAfterItsBranchFailedCannotCommit(t *testing.T) {
	c := connect(t)
	counter := newCounter(t, c)
	expectError(t, c.Atomically(t.Context(), func(tx *Tx) error {
		var branch *Tx
		fails := func(tx *Tx) error { branch = tx; return errors.Join(counter.Add(tx, 1), ErrNotFound) }
		_ = tx.OrElse(fails, fails) // This keeps the branch's writes.
		_ = counter.Add(branch, 1)
		return nil
	}), ErrMisuse)
	expectUnchanged(t, c, counter)
}

func TestAChangeThatWaitsForAWriteOfItsVariableEndsWithItsContext(t *testing.T) {
	c := connect(t)
	counter := newCounter(t, c)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	expectError(t, c.Atomically(ctx, func(tx *Tx) error {
		v, written := must(NewVar(tx, 0)), make(chan error)
		_ = counter.Add(tx, 1)
		_ = v.Modify(tx, func(n int) int {
			go func() { written <- v.Write(tx, 10) }()
			cancel()
			<-written
			return n + 1
		})
		return nil
	}), context.Canceled)
	expectUnchanged(t, c, counter)
}

func TestChangesMayWriteAVariableThatNoOneModifies(t *testing.T) {
	c := connect(t)
	err := c.Atomically(t.Context(), func(tx *Tx) error {
		shared := must(NewVar(tx, 0))
		var group sync.WaitGroup
		for range 20 {
			own := must(NewVar(tx, 0))
			group.Go(func() {
				for range 100 {
					_ = own.Modify(tx, func(n int) int { _ = shared.Write(tx, n); return n + 1 })
				}
			})
		}
		group.Wait()
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAnActionThatIsLeftWithTheWrongBranchsTxCannotCommit(t *testing.T) {
	c := connect(t)
	succeed := func(*Tx) error { return nil }
	expectError(t, c.Atomically(t.Context(), func(outer *Tx) error {
		return outer.OrElse(func(tx *Tx) error { outer.AfterCommit(func() {}); return tx.Retry() }, succeed)
	}), ErrMisuse)
	expectError(t, c.Atomically(t.Context(), func(outer *Tx) error {
		var ended *Tx
		err := outer.OrElse(func(tx *Tx) error { ended = tx; return nil }, succeed)
		ended.AfterCommit(func() {})
		return err
	}), ErrMisuse)
}

func TestAStructThatDidNotFitMayBeWritten(t *testing.T) {
	type Old struct{ Began int }
	type New struct{ Since int }
	must(Atomically(t.Context(), connect(t), func(tx *Tx) (Old, error) {
		v := must(NewVar(tx, Old{1}))
		migrated := must(As[Var[New]](v))
		expectError(t, errorOf(migrated.Read(tx)), ErrWrongType)
		old := must(v.Read(tx))
		return old, migrated.Write(tx, New{old.Began})
	}))
}
