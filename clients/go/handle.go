package tessel

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"weak"
)

// A Handle refers to a variable of any kind. Each typed handle, such as [Var], embeds one.
//
// Handles can be copied, and stored inside values. The variable is kept until the garbage collector
// finds no copy left, or until any copy is closed. Compare handles by [Handle.ID], not by ==.
type Handle struct{ ref *reference }

// A Variable is a [Handle] or any typed handle.
type Variable interface {
	Untyped() Handle
	// kind is the native library's word for the kind, or "" if any will do.
	kind() string
}

// packed is a handle as values store it. It does not keep the variable alive.
type packed [33]byte

type reference struct {
	packed  packed
	hold    *held
	cleanup runtime.Cleanup
	closed  atomic.Bool
}

type description struct {
	kind, id string
	host     Host
	size     int
}

// A held is the native library's hold on the variable of one reference.
type held struct {
	number uint64
	by     weak.Pointer[reference]
	once   sync.Once
}

// holds has each *held that has not been released, as a key.
var holds sync.Map

func hold(p packed) (Handle, error) {
	ref := &reference{packed: p, hold: &held{}}
	if err := askProcess(&ref.hold.number, "hold", p); err != nil {
		return Handle{}, err
	}
	ref.hold.by = weak.Make(ref)
	holds.Store(ref.hold, nil)
	ref.cleanup = runtime.AddCleanup(ref, (*held).release, ref.hold)
	return Handle{ref}, nil
}

func (h *held) release() {
	h.once.Do(func() { release(h.number) })
	holds.Delete(h)
}

// collecting has the time before which releaseUnreachable does nothing.
var collecting struct {
	sync.Mutex
	notBefore time.Time
}

// releaseUnreachable collects garbage, and releases the handles in it. Go runs no code at exit, so
// a session can say goodbye only if it has no handles left when its client is closed. A program
// that closes clients often spends at most a second here, and then a hundredth of its time.
func releaseUnreachable() {
	collecting.Lock()
	defer collecting.Unlock()
	began, hasHolds := time.Now(), false
	for range holds.Range {
		hasHolds = true
		break
	}
	if !hasHolds || began.Before(collecting.notBefore) {
		return
	}
	runtime.GC()
	for key := range holds.Range {
		if h := key.(*held); h.by.Value() == nil {
			h.release()
		}
	}
	if saved := began.Add(-100 * time.Second); collecting.notBefore.Before(saved) {
		collecting.notBefore = saved
	}
	collecting.notBefore = collecting.notBefore.Add(100 * time.Since(began))
}

func release(hold uint64) {
	// This fails only for a hold that was released already.
	_ = askProcess(nil, "release", hold)
}

// As gives a handle a type, or fails with [ErrWrongType] if its variable is of another kind. The
// type of the values is checked when they are read.
func As[V Variable](variable Variable) (typed V, err error) {
	setter, ok := any(&typed).(interface{ set(Handle) })
	if !ok || variable == nil {
		return typed, fmt.Errorf("%w: %T is not a type of handle, or the handle is nil", ErrMisuse, typed)
	}
	h := variable.Untyped()
	if want := typed.kind(); want != "" && want != h.describe().kind {
		return typed, fmt.Errorf("%w: %v is not a handle of the kind %s", ErrWrongType, h, want)
	}
	setter.set(h)
	return typed, nil
}

// Untyped returns the same handle without its type.
func (h Handle) Untyped() Handle { return h }

// ID returns its name in logs and commands, or "" for the zero handle.
func (h Handle) ID() string { return h.describe().id }

// Kind returns the kind of its variable, such as "var", "bag" or "counter-array".
func (h Handle) Kind() string { return h.describe().kind }

// Host returns the host that owns its variable.
func (h Handle) Host() Host { return h.describe().host }

func (h Handle) String() string { return h.ID() }

// MarshalJSON fails, because a value that was copied through JSON would have lost its reference.
// Use [Handle.ID] for logs, or [Client.Export].
func (h Handle) MarshalJSON() ([]byte, error) {
	if h.ref == nil {
		return []byte("null"), nil
	}
	return nil, fmt.Errorf("%w: the handle %v cannot be written as JSON", ErrBadValue, h)
}

// Close lets go of the variable now. This handle and its copies must not be used afterwards.
func (h Handle) Close() error {
	if h.ref != nil && !h.ref.closed.Swap(true) {
		h.ref.cleanup.Stop()
		h.ref.hold.release()
	}
	return nil
}

func (Handle) kind() string { return "" }

func (h *Handle) set(to Handle) { *h = to }

func (h Handle) describe() (d description) {
	if h.ref != nil {
		// Every handle that could be held can be described.
		_ = askProcess(tuple{&d.kind, &d.id, &d.host, &d.size}, "describe", h.ref.packed)
	}
	return d
}

// Register gives a variable a name, which keeps it. It fails with [ErrNameTaken] if another has it.
func (tx *Tx) Register(name string, v Variable) error {
	return tx.do(nil, "name.register", name, v)
}

// Replace gives a variable a name, and returns whatever had that name before, if anything did.
func (tx *Tx) Replace(name string, v Variable) (previous Handle, found bool, err error) {
	previous, err = get[Handle](tx, "name.replace", name, v)
	return previous, previous.ref != nil, err
}

// Unregister frees a name and returns what had it, or fails with [ErrNotFound].
func (tx *Tx) Unregister(name string) (Handle, error) {
	return get[Handle](tx, "name.unregister", name)
}

// Names returns the names that start with prefix. This conflicts with every change to any name.
func (tx *Tx) Names(prefix string) (map[string]Handle, error) {
	return get[map[string]Handle](tx, "name.names", prefix)
}

// Lookup returns the variable that has this name, or fails with [ErrNotFound] or [ErrWrongType].
func Lookup[V Variable](tx *Tx, name string) (V, error) {
	return named[V](tx, "name.lookup", name)
}

// WaitFor is like [Lookup], but retries while nothing has the name.
func WaitFor[V Variable](tx *Tx, name string) (V, error) {
	return named[V](tx, "name.wait_for", name)
}

func named[V Variable](tx *Tx, verb, name string) (v V, err error) {
	h, err := get[Handle](tx, verb, name)
	if err != nil {
		return v, err
	}
	return As[V](h)
}
