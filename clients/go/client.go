// Package tessel is the Go client of Tessel: distributed, durable software transactional memory.
//
// Programs on many machines share variables, and change them in transactions that are atomic,
// strictly serializable, and on disk when they return. A transaction that cannot go on retries,
// which parks it until something that it read has changed. See [Client.Atomically].
//
// The package loads Tessel's native library, which it embeds, and does not need cgo.
package tessel

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/ebitengine/purego"
)

// A Client is a connection to a cluster, which any number of goroutines may use at once. If its
// node goes away it connects to another, and its transactions carry on.
type Client struct {
	number  uint64
	home    Host
	tokens  atomic.Uint64
	replies *replies
	closing atomic.Bool
}

// openClients counts the clients that have not been closed.
var openClients atomic.Int64

// A Host owns variables.
type Host uint32

// UseIdentity has this process use TLS, with a folder from `tessel certs`, in place of $TESSEL_TLS.
// Call it before the first connection.
func UseIdentity(folder string) error {
	return askProcess(nil, "use_identity", folder)
}

// Connect connects to one of the addresses that answers, or with none to $TESSEL_ADDRESS.
// The context limits only the connecting. The caller must close the client.
func Connect(ctx context.Context, addresses ...string) (*Client, error) {
	if err := load(); err != nil {
		return nil, err
	}
	number, _, _ := purego.SyscallN(abi.client)
	if int(number) < 0 {
		return nil, statusError(int(number))
	}
	c := &Client{number: uint64(number), replies: newReplies(uint64(number))}
	openClients.Add(1)
	if err := c.ask(ctx, &c.home, "connect", spread(addresses)...); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Close ends the connection. Calls that are waiting fail with [ErrClosed] or an [InDoubtError].
//
// Closing the last client runs the garbage collector, to let go of the handles that are out of use.
func (c *Client) Close() error {
	if !c.closing.Swap(true) && openClients.Add(-1) == 0 {
		releaseUnreachable()
	}
	purego.SyscallN(abi.close, uintptr(c.number))
	c.replies.await(c.tokens.Add(1), make(chan []byte, 1)) // Only the end answers this token.
	return nil
}

// Home returns the host on which variables are made, unless [Tx.On] names another.
func (c *Client) Home() Host { return c.home }

// Hosts returns the hosts that variables can be made on.
func (c *Client) Hosts(ctx context.Context) (hosts []Host, err error) {
	err = c.ask(ctx, &hosts, "hosts")
	return hosts, err
}

// NewHost makes a new, empty host, for variables that are used together. It is never deleted.
func (c *Client) NewHost(ctx context.Context) (host Host, err error) {
	err = c.ask(ctx, &host, "new_host")
	return host, err
}

// Resolve reports whether the commit of an [InDoubtError] was applied. Any process may ask, and
// gets [ErrForgotten] if the process that made the commit has been gone for some minutes.
func (c *Client) Resolve(ctx context.Context, id string) (committed bool, err error) {
	err = c.ask(ctx, &committed, "resolve", id)
	return committed, stillInDoubt(id, err)
}

// Export writes a reference as text, and keeps its variable for life whoever else holds it.
func (c *Client) Export(ctx context.Context, v Variable, life time.Duration) (text string, err error) {
	err = c.ask(ctx, &text, "export", v, life.Seconds())
	return text, err
}

// Import returns the variable that was exported as text, or [ErrNotFound] once that has expired.
func Import[V Variable](ctx context.Context, c *Client, text string) (v V, err error) {
	var imported Handle
	var hold uint64
	if err := c.ask(ctx, tuple{&imported, &hold}, "import", text); err != nil {
		return v, err
	}
	release(hold)
	return As[V](imported)
}

// Atomically runs body as one transaction, and returns once that is on disk.
//
// The body may run many times, so it should do nothing but use tx, and should return any error that
// an operation gives it. If it returns an error or panics, nothing is applied. It must first wait for
// any goroutine that has its tx, since an operation panics once the body has returned.
//
// Every error means that nothing was applied, except an [InDoubtError]. That comes only if ctx
// ends, or the client is closed, while a commit is on its way, or if an operator has declared this
// process gone.
func (c *Client) Atomically(ctx context.Context, body func(tx *Tx) error) error {
	return c.run(ctx, body, "begin", codeOf(body), nameOf(ctx, body))
}

// codeOf identifies a body's code. Under overload, the calls of different bodies take turns.
func codeOf(body any) uintptr { return reflect.ValueOf(body).Pointer() }

// run runs body for each attempt of the transaction or snapshot that verb starts.
func (c *Client) run(ctx context.Context, body func(tx *Tx) error, verb string, arguments ...any) error {
	if err := refuseNesting(ctx); err != nil {
		return err
	}
	next := &attempt{}
	call, stop, err := c.start(ctx, next.fields(), verb, arguments...)
	defer stop()
	defer func() {
		if err == nil && next.number != 0 { // The body has ended its goroutine.
			next.client, next.call = c, call
			_ = (&Tx{attempt: next, scope: next.scope}).send(nil, "end", "abandoned")
		}
	}()
	for err == nil {
		next.client, next.call, next.ctx, next.mayRerun = c, call, ctx, verb == "begin"
		tx := &Tx{attempt: next, scope: next.scope, actions: &actions{}}
		failure := tx.run(body, func(outcome string) bool {
			if ctx.Err() != nil {
				c.cancel(call) // The watcher that start set up may not have run yet.
			}
			next = &attempt{}
			err = tx.send(next.fields(), "end", outcome)
			return err == nil && next.number != 0
		})
		// A snapshot's function may have made calls, so its error may be a doubt.
		if err != nil && !tx.mayRerun && failure != nil && !errors.Is(failure, ErrRetry) {
			return contextError(ctx, failure)
		}
		if err == nil && next.number == 0 {
			if failure == nil {
				tx.slots.fill(next.results)
				tx.actions.run()
			}
			return failure
		}
	}
	return contextError(ctx, err)
}

func refuseNesting(ctx context.Context) error {
	if outer, ok := ctx.Value(bodyKey{}).(*attempt); ok && outer.mayRerun && !outer.ended.Load() {
		return fmt.Errorf("%w: a transaction was started inside another; use its tx", ErrMisuse)
	}
	return nil
}

// Atomically is [Client.Atomically] for a body that has a result.
func Atomically[T any](ctx context.Context, c *Client, body func(tx *Tx) (T, error)) (T, error) {
	var result, zero T
	if err := c.run(ctx, into(&result, body), "begin", codeOf(body), nameOf(ctx, body)); err != nil {
		return zero, err
	}
	return result, nil
}

// ask makes a request that is not part of a transaction.
func (c *Client) ask(ctx context.Context, result any, verb string, arguments ...any) error {
	_, stop, err := c.start(ctx, result, verb, arguments...)
	stop()
	return contextError(ctx, err)
}

// askOutside is ask, for a request that a body must not make, since no rerun could undo it.
func (c *Client) askOutside(ctx context.Context, result any, verb string, arguments ...any) error {
	if err := refuseNesting(ctx); err != nil {
		return err
	}
	return c.ask(ctx, result, verb, arguments...)
}

// start makes a request that has a deadline, and has ctx cancel it until stop is called.
func (c *Client) start(ctx context.Context, result any, verb string, arguments ...any) (token uint64, stop func() bool, err error) {
	token, stop = c.tokens.Add(1), func() bool { return false }
	if err := ctx.Err(); err != nil {
		return token, stop, err
	}
	var timeout any
	if deadline, ok := ctx.Deadline(); ok {
		timeout = time.Until(deadline).Seconds()
	}
	watch := func() {
		if ctx.Done() != nil {
			stop = context.AfterFunc(ctx, func() { c.cancel(token) })
		}
	}
	err = c.request(token, watch, result, verb, nil, append([]any{timeout}, arguments...))
	return token, stop, err
}

func (c *Client) cancel(token uint64) {
	// This fails only if the client is closed, which ends every wait too.
	_ = c.request(c.tokens.Add(1), nil, nil, "cancel", []uint64{token}, nil)
}

// request submits a request, calls submitted if it is not nil, and waits for the reply.
func (c *Client) request(token uint64, submitted func(), result any, verb string, ids []uint64, arguments []any) error {
	e := exchanges.Get().(*exchange)
	defer e.release()
	return c.exchange(e, token, submitted, result, verb, ids, arguments)
}

// exchange is request, with the buffers of e.
func (c *Client) exchange(e *exchange, token uint64, submitted func(), result any, verb string, ids []uint64, arguments []any) error {
	if err := e.write(verb, ids, arguments); err != nil {
		return err
	}
	reply, err := e.submit(c.number, token, e.room[:])
	if err != nil {
		return err
	}
	if submitted != nil {
		submitted()
	}
	if reply == nil {
		if reply = c.replies.await(token, e.completed); reply == nil {
			return statusError(noClient)
		}
	}
	runtime.KeepAlive(arguments) // Their handles keep their variables until the attempt holds them.
	return e.read(reply, result)
}

// contextError corrects a cancellation that was caused by the context's deadline.
func contextError(ctx context.Context, err error) error {
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		return ctx.Err()
	}
	return err
}

func spread[T any](items []T) []any {
	arguments := make([]any, len(items))
	for i, item := range items {
		arguments[i] = item
	}
	return arguments
}
