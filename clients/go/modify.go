package tessel

import (
	"runtime"
	"sync"
)

// alone runs write while no other goroutine of the attempt writes v.
func (tx *Tx) alone(v Handle, write func() error) error {
	if tx == nil || tx.attempt == nil || v.ref == nil {
		return write() // It reports the mistake.
	}
	entry, _ := tx.locks.LoadOrStore(v.ref.packed, new(sync.Mutex))
	lock := entry.(*sync.Mutex)
	if !lock.TryLock() {
		// A goroutine that has a lock must not wait for one, which may be its own.
		if isInChange() {
			return tx.do(nil, "refuse", "the change of a Modify wrote a variable that was being modified")
		}
		lock.Lock()
	}
	defer lock.Unlock()
	return write()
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
