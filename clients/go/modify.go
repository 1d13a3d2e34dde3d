package tessel

import (
	"runtime"
	"sync"
)

// writeLocks order one attempt's writes to each variable. A Modify keeps its lock during its change.
type writeLocks struct {
	sync.Mutex
	lines      map[packed][]writer // For each locked variable, those who are waiting for it.
	stalled    int                 // How many of the locks are held by waiting goroutines.
	deadlocked chan struct{}       // Made for the first who waits, and closed once all of them are.
}

// A writer is a goroutine that is waiting for a lock.
type writer struct {
	holds int           // How many locks it has already.
	turn  chan struct{} // Closed when the lock is handed to it.
}

// locked runs write while no other goroutine is writing v.
func (tx *Tx) locked(v Handle, write func() error) error {
	if tx == nil || tx.attempt == nil {
		return write() // It reports the mistake.
	}
	if turn := tx.writes.join(keyOf(v)); turn != nil {
		// A writer that gives up stays in its line, but then all the later ones give up too.
		select {
		case <-turn:
		case <-tx.writes.deadlocked:
			return tx.do(nil, "refuse", "the change of a Modify wrote its own variable, or two changes wrote each other's")
		case <-tx.ctx.Done():
			return tx.ctx.Err() // No attempt commits once its context has ended.
		}
	}
	defer tx.writes.leave(keyOf(v))
	return write()
}

// join takes a lock and returns nil, or else returns the turn to wait for.
func (l *writeLocks) join(key packed) <-chan struct{} {
	l.Lock()
	defer l.Unlock()
	if l.lines == nil {
		l.lines = map[packed][]writer{}
	}
	line, isLocked := l.lines[key]
	if !isLocked {
		l.lines[key] = nil
		return nil
	}
	if l.deadlocked == nil {
		l.deadlocked = make(chan struct{})
	}
	w := writer{changesOnStack(), make(chan struct{})}
	l.lines[key], l.stalled = append(line, w), l.stalled+w.holds
	l.noteDeadlock()
	return w.turn
}

// leave hands a lock to the first in its line, and wakes no one else.
func (l *writeLocks) leave(key packed) {
	l.Lock()
	defer l.Unlock()
	if line := l.lines[key]; len(line) == 0 {
		delete(l.lines, key)
	} else {
		l.lines[key], l.stalled = line[1:], l.stalled-line[0].holds
		close(line[0].turn)
	}
	l.noteDeadlock()
}

// noteDeadlock ends every wait if each lock's holder is waiting for another, or for itself.
func (l *writeLocks) noteDeadlock() {
	select {
	case <-l.deadlocked:
	default:
		if l.stalled > 0 && l.stalled >= len(l.lines) {
			close(l.deadlocked)
		}
	}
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
