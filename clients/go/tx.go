package tessel

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
)

// A Tx is one attempt at a transaction, or one branch of an attempt.
//
// All that is read through it comes from one state of the whole cluster. Writes are kept until the
// commit. Any function that takes a Tx composes with any other. Goroutines may share a Tx, so that
// their reads share a round trip, but they must finish before its body returns or starts a branch.
//
// The transaction is the operations that its body has made when it returns. A later one panics.
type Tx struct {
	*attempt
	scope   uint64
	host    *Host
	actions *actions
}

// An attempt is one run of a body.
type attempt struct {
	client *Client
	call   uint64
	ctx    context.Context
	scope  uint64
	number int
	reason string
	ended  atomic.Bool
	writes writeLocks
	// mayRerun is false for a snapshot, whose function may therefore run transactions.
	mayRerun bool
	slots    slots
	// The reply that ends a call has no attempt, but may have the results of the last.
	results results
}

// fields are what a reply fills in, unless it is nil because no further attempt is needed.
func (a *attempt) fields() tuple { return tuple{&a.scope, &a.number, &a.reason, &a.results} }

// bodyKey marks the context of a running body.
type bodyKey struct{}

// The actions of one body or branch, which run after the commit.
type actions struct {
	sync.Mutex
	list []func()
}

func (a *actions) add(more ...func()) {
	a.Lock()
	defer a.Unlock()
	a.list = append(a.list, more...)
}

func (a *actions) run() {
	for _, action := range a.list {
		runAction(action)
	}
}

// runAction only logs a panic, which would otherwise tell the caller that nothing was applied.
func runAction(action func()) {
	defer func() {
		if failure := recover(); failure != nil {
			slog.Error("tessel: an action panicked after its transaction committed",
				"panic", failure, "stack", string(debug.Stack()))
		}
	}()
	action()
}

// Attempt returns how many times the body has been run in this call, this time included.
func (tx *Tx) Attempt() int { return tx.number }

// Reason says why this attempt runs: "first", "conflict" or "woken".
func (tx *Tx) Reason() string { return tx.reason }

// Context returns the transaction's context. Pass it to whatever the body calls: a transaction that
// is started with it fails with [ErrMisuse], where it would otherwise commit on every rerun.
func (tx *Tx) Context() context.Context {
	return context.WithValue(tx.ctx, bodyKey{}, tx.attempt)
}

// On returns the same attempt, but making its variables on host.
func (tx *Tx) On(host Host) *Tx {
	return &Tx{tx.attempt, tx.scope, &host, tx.actions}
}

// Retry abandons this attempt, and parks the transaction until a commit changes something that it
// read. Inside [Tx.OrElse] it abandons only the branch. Return its result.
func (tx *Tx) Retry() error { return tx.do(nil, "retry") }

// Check retries unless the condition holds.
func (tx *Tx) Check(condition bool) error {
	if condition {
		return nil
	}
	return tx.Retry()
}

// AfterCommit has action run once, after the commit and before Atomically returns. Like a write, it
// is dropped with an attempt or branch that is abandoned. It does not run if the call ends in doubt.
// If it panics, that is only logged.
func (tx *Tx) AfterCommit(action func()) {
	_ = tx.do(nil, "admit") // If this is the wrong branch's tx, the attempt fails.
	tx.actions.add(action)
}

// OrElse runs first, and if that retries, undoes its writes and runs the next, and so on. If all
// retry, a change to what any of them read wakes the transaction. A branch must use its own tx.
func (tx *Tx) OrElse(first func(*Tx) error, others ...func(*Tx) error) error {
	for _, next := range others {
		if undone, err := tx.branch(first, func(error) string { return "if_retried" }); !undone {
			return err
		}
		first = next
	}
	return first(tx)
}

// OrElse is [Tx.OrElse] for branches that have a result.
func OrElse[T any](tx *Tx, first func(*Tx) (T, error), others ...func(*Tx) (T, error)) (T, error) {
	var result T
	branches := make([]func(*Tx) error, len(others))
	for i, other := range others {
		branches[i] = into(&result, other)
	}
	err := tx.OrElse(into(&result, first), branches...)
	return result, err
}

// Catch runs body, and if that fails with an error that [errors.As] finds to be an E, undoes its
// writes and runs handler. Testing the error by hand would keep those writes. Retries pass through.
func Catch[E error](tx *Tx, body func(*Tx) error, handler func(*Tx, E) error) error {
	var caught E
	undone, err := tx.branch(body, func(err error) string {
		if errors.As(err, &caught) {
			return "if_failed"
		}
		return "never"
	})
	if undone {
		return handler(tx, caught)
	}
	return err
}

// A Delay is a span of time that a branch of OrElse can wait for. Make it outside the body, or each
// rerun would start it afresh. It is kept by this process, and cannot be stored.
type Delay struct {
	end uint64
	err error
}

// NewDelay returns a delay that starts now.
func NewDelay(length time.Duration) (d Delay) {
	d.err = askProcess(&d.end, "delay", length.Seconds())
	return d
}

// IsOver reports whether it has ended. If not, and the attempt retries, its end wakes the transaction.
func (d Delay) IsOver(tx *Tx) (bool, error) {
	if d.err != nil {
		return false, d.err
	}
	return get[bool](tx, "is_over", d.end)
}

// Wait retries until it has ended.
func (d Delay) Wait(tx *Tx) error {
	over, err := d.IsOver(tx)
	if err != nil {
		return err
	}
	return tx.Check(over)
}

// run runs the body of a transaction, and has end report its outcome and say whether it is to rerun.
//
// A panic is an outcome like an error, since it may have come of a read that was out of date.
func (tx *Tx) run(body func(*Tx) error, end func(outcome string) (reruns bool)) (err error) {
	outcome := "failed" // This stands if the body panics.
	defer func() {
		if tx.ended.Store(true); end(outcome) {
			_ = recover()
		}
	}()
	err = body(tx)
	outcome = outcomeOf(err)
	return err
}

// branch runs body as a branch, which is undone by the rule that undo gives for its error.
func (tx *Tx) branch(body func(*Tx) error, undo func(error) string) (undone bool, err error) {
	scope, err := get[uint64](tx, "branch")
	if err != nil {
		return false, err
	}
	inner := &Tx{tx.attempt, scope, tx.host, &actions{}}
	outcome, rule := "failed", "never" // These stand if the body panics.
	defer func() {
		if failure := inner.do(&undone, "leave", outcome, rule); failure != nil {
			err = failure
		} else if !undone {
			tx.actions.add(inner.actions.list...)
		}
	}()
	err = body(inner)
	outcome, rule = outcomeOf(err), undo(err)
	return false, err
}

func outcomeOf(err error) string {
	if err != nil {
		return "failed"
	}
	return "returned"
}

// do makes a request in this scope, and decodes its reply into result unless that is nil.
func (tx *Tx) do(result any, verb string, arguments ...any) error {
	if tx == nil || tx.attempt == nil {
		return fmt.Errorf("%w: an operation needs the tx of a transaction", ErrMisuse)
	}
	if tx.ended.Load() {
		panic(errLate)
	}
	err := tx.send(result, verb, arguments...)
	if errors.Is(err, ErrMisuse) && tx.ended.Load() {
		panic(errLate) // The body has returned while this was on its way.
	}
	return err
}

// errLate is raised as a panic, because a goroutine that no one waits for has no one to return it to.
var errLate = fmt.Errorf("%w: a tx was used after its body had returned, so this operation is no part of the "+
	"transaction; wait for every goroutine that has the tx, even if the body fails", ErrMisuse)

// send is do, but also serves once the body has returned.
func (tx *Tx) send(result any, verb string, arguments ...any) error {
	c := tx.client
	e := exchanges.Get().(*exchange)
	defer e.release()
	token := c.tokens.Add(1)
	err := c.exchange(e, token, nil, result, verb, []uint64{tx.call, tx.scope}, arguments)
	if errors.Is(err, ErrWrongType) {
		_ = tx.send(nil, "give_back", token) // If this fails, the attempt cannot commit.
	}
	// This follows the request because an insert reads the value that it replaces.
	if why := objectionTo(e.written); why != nil && err == nil {
		return tx.send(nil, "would_drop", *why)
	}
	return err
}

func get[T any](tx *Tx, verb string, arguments ...any) (result T, err error) {
	if err = tx.do(&result, verb, arguments...); err != nil {
		return *new(T), err // No one has noted what a partly decoded value has lost.
	}
	return result, nil
}

func into[T any](result *T, body func(*Tx) (T, error)) func(*Tx) error {
	return func(tx *Tx) (err error) {
		*result, err = body(tx)
		return err
	}
}
