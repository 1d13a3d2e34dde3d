package tessel

import (
	"errors"
	"testing"
)

func panicOf(run func()) (failure error) {
	defer func() { failure, _ = recover().(error) }()
	run()
	return nil
}

func TestAUseOfTxPanicsOnceItsBodyHasReturned(t *testing.T) {
	c := connect(t)
	counter := newCounter(t, c)
	var kept []*Tx
	keep := func(tx *Tx) error { kept = append(kept, tx, tx.On(c.Home())); return nil }
	expectError(t, c.Atomically(t.Context(), func(tx *Tx) error { return tx.OrElse(keep, keep) }), nil)
	expectError(t, c.Snapshot(t.Context(), keep), nil)
	_ = c.Atomically(t.Context(), func(tx *Tx) error { keep(tx); return errors.New("failed") })
	for _, tx := range kept {
		expectError(t, panicOf(func() { counter.Add(tx, 1) }), ErrMisuse)
		expectError(t, panicOf(func() { tx.AfterCommit(func() {}) }), ErrMisuse)
	}
}

func TestAnOperationThatRacesWithTheReturnIsAppliedOrPanics(t *testing.T) {
	c := connect(t)
	for range 200 {
		counter, added := newCounter(t, c), int64(0)
		before := must(Atomically(t.Context(), c, counter.Get))
		started, late := make(chan struct{}), make(chan error)
		expectError(t, c.Atomically(t.Context(), func(tx *Tx) error {
			go func() {
				close(started)
				late <- panicOf(func() {
					for counter.Add(tx, 1) == nil {
						added++
					}
				})
			}()
			<-started
			return nil
		}), nil)
		expectError(t, <-late, ErrMisuse)
		if after := must(Atomically(t.Context(), c, counter.Get)); after != before+added {
			t.Fatalf("%d additions succeeded, and %d were applied", added, after-before)
		}
	}
}
