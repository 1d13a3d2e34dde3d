package tessel

import (
	"fmt"
	"math"
	"time"
)

// A Due says when a [Timer] fires. A delay is measured in elapsed time. A time goes by the wall
// clock of the host's leader.
type Due struct {
	base    string
	seconds float64
}

// After returns the time that is delay after the transaction commits.
func After(delay time.Duration) Due { return Due{"after", delay.Seconds()} }

// At returns the given time.
func At(t time.Time) Due { return Due{"at", float64(t.Unix()) + float64(t.Nanosecond())/1e9} }

func (d Due) argument() any { return []any{d.base, d.seconds} }

// A Timer puts an item in a bag or queue at a later time, whatever has been restarted by then.
//
// Arming, moving and cancelling a timer are writes like any others. A timer whose target is full
// waits for room. An armed timer is kept even if no one refers to it.
type Timer struct{ Handle }

func (Timer) kind() string { return "timer" }

// NewTimer makes a timer that is not armed. PutLater, as on [Bag], makes one that is.
func NewTimer(tx *Tx) (Timer, error) {
	return create[Timer](tx, "timer")
}

// A Target is a [Bag], a [BoundedBag] or a [Queue] of T: what a [Timer] can put an item in, and
// what [TakeLater] can take one from.
type Target[T any] interface {
	Variable
	accepts(T)
}

func (Bag[T]) accepts(T)        {}
func (BoundedBag[T]) accepts(T) {}
func (Queue[T]) accepts(T)      {}

// Arm has timer put item in target when it is due, in place of whatever it was armed to do. The
// two must be on one host.
func Arm[T any](tx *Tx, timer Timer, target Target[T], item T, due Due) error {
	return tx.do(nil, "timer.arm", timer.Handle, target, declared[T]{item}, due.argument())
}

// Cancel disarms it, and reports whether it was still armed. If so, its item is never delivered.
func (t Timer) Cancel(tx *Tx) (bool, error) {
	return get[bool](tx, "timer.cancel", t.Handle)
}

// Reschedule changes when it is due, if it is still armed, and reports whether it was.
func (t Timer) Reschedule(tx *Tx, due Due) (bool, error) {
	return get[bool](tx, "timer.reschedule", t.Handle, due.argument())
}

// Due returns when it is due, and whether it is still armed.
func (t Timer) Due(tx *Tx) (time.Time, bool, error) {
	return getTime(tx, "timer.due", t.Handle)
}

// A WorkQueue holds jobs that outlive their workers.
//
// A worker claims a job in one transaction, works on it outside any, and finishes it in another,
// together with the job's effects. If the claim's [Lease] runs out first, the job comes again and
// the late worker's Finish fails, so the effects apply once.
type WorkQueue[T any] struct{ Handle }

func (WorkQueue[T]) kind() string { return "work-queue" }

// NewWorkQueue makes an empty work queue. A job that has been claimed maxTries times without being
// finished goes to its dead letters.
func NewWorkQueue[T any](tx *Tx, maxTries int) (WorkQueue[T], error) {
	return create[WorkQueue[T]](tx, "work_queue", maxTries)
}

// Put adds a job that has no options. See [WorkQueue.Submit].
func (q WorkQueue[T]) Put(tx *Tx, job T) error {
	return tx.do(nil, "work-queue.put", q.Handle, declared[T]{job})
}

// PutLater adds a job when it is due, by a new timer.
func (q WorkQueue[T]) PutLater(tx *Tx, job T, due Due) (Timer, error) {
	return get[Timer](tx, "work-queue.put_later", q.Handle, declared[T]{job}, due.argument())
}

// Claim claims the next job until duration after the commit, or retries if there is none.
func (q WorkQueue[T]) Claim(tx *Tx, duration time.Duration) (claim Claim[T], err error) {
	var job []byte
	err = tx.do(tuple{&claim.Lease, &claim.Tries, &job, &claim.ID}, "work-queue.claim", q.Handle, duration.Seconds())
	if err == nil {
		claim.err = undecodableJob(readReply(job, &claim.job))
	}
	return claim, err
}

// Len returns how many jobs can be claimed now. This conflicts with every put and claim.
func (q WorkQueue[T]) Len(tx *Tx) (int, error) {
	return get[int](tx, "work-queue.len", q.Handle)
}

// MaxTries returns how many times a job may be claimed.
func (q WorkQueue[T]) MaxTries() int { return q.describe().size }

// DeadLetters returns the jobs that have had all their tries, oldest first. Some may be there
// because they are not a T. It sends no message.
func (q WorkQueue[T]) DeadLetters() (dead Queue[any], err error) {
	err = askProcess(&dead, "dead_letters", q.Handle)
	return dead, err
}

// A Claim is a job that has been claimed.
type Claim[T any] struct {
	Lease Lease
	// Tries is how many times the job has been claimed, this time included.
	Tries int
	// ID is the job's id.
	ID string

	job T
	err error
}

// Job returns the job, or an [*UndecodableError] if it is not a T. Such a job is claimed all the same:
// leave its lease to run out, and it goes to another worker or the dead letters.
//
// Do not return this error from the claiming body. That would undo the claim, and leave the job at
// the front for every worker to fail on.
func (c Claim[T]) Job() (T, error) { return c.job, c.err }

// A Lease is the right to finish one claim of a job. Like any handle, it can be stored and passed
// on. Each operation that changes it fails with [ErrLeaseLost] once it has run out or been ended.
// Closing it does not end it.
type Lease struct{ Handle }

func (Lease) kind() string { return "lease" }

// Finish ends the job. Make its effects in the same transaction, and they apply exactly once.
func (l Lease) Finish(tx *Tx) error {
	return tx.do(nil, "lease.finish", l.Handle)
}

// Extend has the lease run out duration after the commit.
func (l Lease) Extend(tx *Tx, duration time.Duration) error {
	return tx.do(nil, "lease.extend", l.Handle, duration.Seconds())
}

// PutBack ends the lease, and has the job come again after delay. The claim still counts as a try.
func (l Lease) PutBack(tx *Tx, delay time.Duration) error {
	return tx.do(nil, "lease.put_back", l.Handle, delay.Seconds())
}

// Fail is like [Lease.PutBack], but the job keeps the reason. Its delay is backoff after its first
// try, and doubles after each further one, up to an hour.
func (l Lease) Fail(tx *Tx, reason string, backoff time.Duration) error {
	// The native library keeps 4,096 bytes, and far more would not fit in a request.
	return tx.do(nil, "lease.fail", l.Handle, fmt.Sprintf("%.4096s", reason), backoff.Seconds())
}

// PutOff ends the lease without using a try, and has the job come again when it is due.
func (l Lease) PutOff(tx *Tx, due Due) error {
	return tx.do(nil, "lease.put_off", l.Handle, due.argument())
}

// Expires returns when it runs out, and whether it is still held.
func (l Lease) Expires(tx *Tx) (time.Time, bool, error) {
	return getTime(tx, "lease.expires", l.Handle)
}

func getTime(tx *Tx, verb string, arguments ...any) (time.Time, bool, error) {
	found, err := get[[]float64](tx, verb, arguments...)
	at, ok := timeIn(found)
	return at, ok, err
}

func timeIn(seconds []float64) (time.Time, bool) {
	if len(seconds) == 0 {
		return time.Time{}, false
	}
	whole, fraction := math.Modf(seconds[0])
	return time.Unix(int64(whole), int64(fraction*1e9)).Round(time.Microsecond), true
}
