package tessel

import (
	"runtime"
	"sync"
)

// A variableLock orders one attempt's writes to one variable. It is never held during a change.
type variableLock struct {
	sync.Mutex
	modifying chan struct{} // Closed when the running Modify ends. It is nil if none is running.
}

// lock waits until no Modify of v is running, and returns v's lock, held.
func (tx *Tx) lock(v Handle) (*variableLock, error) {
	lock := new(variableLock)
	// If either is missing, the operation itself reports the mistake.
	if tx != nil && tx.attempt != nil && v.ref != nil {
		entry, _ := tx.locks.LoadOrStore(v.ref.packed, lock)
		lock = entry.(*variableLock)
	}
	for {
		lock.Lock()
		modifying := lock.modifying
		if modifying == nil {
			return lock, nil
		}
		lock.Unlock()
		// A change must not wait for a Modify, which may be its own.
		if isInChange() {
			return nil, tx.do(nil, "refuse", "the change of a Modify wrote a variable that was being modified")
		}
		select {
		case <-modifying:
		case <-tx.ctx.Done():
			return nil, tx.ctx.Err() // No attempt commits once its context has ended.
		}
	}
}

// beginModify releases the lock, but keeps other writers waiting until endModify.
func (l *variableLock) beginModify() {
	defer l.Unlock()
	l.modifying = make(chan struct{})
}

func (l *variableLock) endModify() {
	l.Lock()
	defer l.Unlock()
	close(l.modifying)
	l.modifying = nil
}

// runChange marks the stack of a goroutine that is in the change of a Modify.
func runChange(change func()) { change() }

// isInChange looks for runChange on the stack, because a goroutine has no other identity.
func isInChange() bool {
	callers := make([]uintptr, 1024)
	frames := runtime.CallersFrames(callers[:runtime.Callers(0, callers)])
	marker := runtime.FuncForPC(codeOf(runChange)).Name()
	for {
		if frame, more := frames.Next(); frame.Function == marker || !more {
			return frame.Function == marker
		}
	}
}
