package tessel

import (
	"runtime"
	"sync"
)

// A writeLock orders one attempt's writes. It is never held during the change of a Modify.
type writeLock struct {
	sync.Mutex
	modifying map[packed]bool // The variables that have a running Modify.
	stalled   int             // How many of those have a change that is waiting for ended.
	ended     chan struct{}   // Closed when any Modify ends. It is nil if no one is waiting.
}

// lock waits until no Modify of v is running, and returns the attempt's lock, held.
func (tx *Tx) lock(v Handle) (*writeLock, error) {
	l := new(writeLock)
	// If there is no attempt, the operation itself reports the mistake.
	if tx != nil && tx.attempt != nil {
		l = &tx.writes
	}
	for l.Lock(); l.modifying[keyOf(v)]; l.Lock() {
		// If every running Modify is waiting for another, or for itself, none will ever end.
		if l.stalled += changesOnStack(); l.stalled >= len(l.modifying) {
			l.Unlock()
			return nil, tx.do(nil, "refuse", "the change of a Modify wrote its own variable, or two changes wrote each other's")
		}
		if l.ended == nil {
			l.ended = make(chan struct{})
		}
		ended := l.ended
		l.Unlock()
		select {
		case <-ended:
		case <-tx.ctx.Done():
			return nil, tx.ctx.Err() // No attempt commits once its context has ended.
		}
	}
	return l, nil
}

// beginModify releases the lock, but keeps other writers of v waiting until endModify.
func (l *writeLock) beginModify(v Handle) {
	defer l.Unlock()
	if l.modifying == nil {
		l.modifying = map[packed]bool{}
	}
	l.modifying[keyOf(v)] = true
}

// endModify wakes every waiting writer. One that must wait again counts its changes again.
func (l *writeLock) endModify(v Handle) {
	l.Lock()
	defer l.Unlock()
	delete(l.modifying, keyOf(v))
	if l.ended != nil {
		close(l.ended)
	}
	l.ended, l.stalled = nil, 0
}

// keyOf is the same for all handles on one variable, and is zero for a zero handle.
func keyOf(v Handle) packed {
	if v.ref == nil {
		return packed{}
	}
	return v.ref.packed
}

// runChange marks the stack of a goroutine that is in the change of a Modify.
func runChange(change func()) { change() }

// changesOnStack counts runChange on the stack, because a goroutine has no other identity.
func changesOnStack() (count int) {
	callers := make([]uintptr, 1024)
	frames := runtime.CallersFrames(callers[:runtime.Callers(0, callers)])
	marker := runtime.FuncForPC(codeOf(runChange)).Name()
	for more := true; more; {
		var frame runtime.Frame
		if frame, more = frames.Next(); frame.Function == marker {
			count++
		}
	}
	return count
}
