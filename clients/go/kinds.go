package tessel

import "time"

// The kinds of variable. What each operation does is decided in the native library. A variable is
// made on the client's home, or the host given to [Tx.On], and exists once the transaction commits.

func create[V Variable](tx *Tx, kind string, arguments ...any) (V, error) {
	var host *Host
	if tx != nil {
		host = tx.host
	}
	return get[V](tx, "new", append([]any{kind, host}, arguments...)...)
}

// A Var holds any value of up to 1 MiB. A write conflicts with a read.
type Var[T any] struct{ Handle }

func (Var[T]) kind() string { return "var" }

// NewVar makes a variable.
func NewVar[T any](tx *Tx, value T) (Var[T], error) {
	return create[Var[T]](tx, "var", declared[T]{value})
}

// Read returns a copy of its value.
func (v Var[T]) Read(tx *Tx) (T, error) {
	return get[T](tx, "var.read", v.Handle)
}

// Write sets it, if the transaction commits.
func (v Var[T]) Write(tx *Tx, value T) error {
	return tx.locked(v.Handle, func() error { return tx.do(nil, "var.write", v.Handle, declared[T]{value}) })
}

// Modify writes what change makes of its value. Other goroutines' writes to it come before or after,
// so change must not wait for one.
func (v Var[T]) Modify(tx *Tx, change func(T) T) error {
	return tx.locked(v.Handle, func() error {
		value, err := v.Read(tx)
		if err != nil {
			return err
		}
		runChange(func() { value = change(value) })
		return tx.do(nil, "var.write", v.Handle, declared[T]{value})
	})
}

// ReadVars reads variables in one round, whichever hosts they are on.
func ReadVars[T any](tx *Tx, vars ...Var[T]) ([]T, error) {
	handles, values, places := make([]any, len(vars)), make([]T, len(vars)), make(tuple, len(vars))
	for i, v := range vars {
		handles[i], places[i] = v.Handle, &values[i]
	}
	if err := tx.do(places, "read_many", handles...); err != nil {
		return nil, err
	}
	return values, nil
}

// A Counter is a count that is never negative, and that many transactions can change at once.
type Counter struct{ Handle }

func (Counter) kind() string { return "counter" }

// NewCounter makes a counter.
func NewCounter(tx *Tx, count int64) (Counter, error) {
	return create[Counter](tx, "counter", count)
}

// Add raises the count.
func (c Counter) Add(tx *Tx, amount int64) error {
	return tx.do(nil, "counter.add", c.Handle, amount)
}

// Take lowers the count, or retries if it is less than amount.
func (c Counter) Take(tx *Tx, amount int64) error {
	return tx.do(nil, "counter.take", c.Handle, amount)
}

// Deduct is like Take, but saves a round trip by leaving the check to the commit. If the count is
// short, the body runs again and retries here. The rest of the body must not depend on its success.
func (c Counter) Deduct(tx *Tx, amount int64) error {
	return tx.do(nil, "counter.deduct", c.Handle, amount)
}

// Get returns the exact count. This conflicts with every change to it.
func (c Counter) Get(tx *Tx) (int64, error) {
	return get[int64](tx, "counter.get", c.Handle)
}

// ReadCounters reads counters in one round, whichever hosts they are on.
func ReadCounters(tx *Tx, counters ...Counter) ([]int64, error) {
	return get[[]int64](tx, "read_many", spread(counters)...)
}

// A VarArray is millions of variables under one reference. Its elements conflict separately.
type VarArray[T any] struct{ Handle }

func (VarArray[T]) kind() string { return "var-array" }

// NewVarArray makes length variables that each hold fill, in the time that it takes to make one.
func NewVarArray[T any](tx *Tx, length int, fill T) (VarArray[T], error) {
	return create[VarArray[T]](tx, "array", length, declared[T]{fill})
}

// Len returns its length, which never changes.
func (a VarArray[T]) Len() int { return a.describe().size }

// At returns a handle on one element. It sends no message.
func (a VarArray[T]) At(index int) (element Var[T], err error) {
	err = askProcess(&element, "element", a.Handle, index)
	return element, err
}

// A CounterArray is millions of counters under one reference.
type CounterArray struct{ Handle }

func (CounterArray) kind() string { return "counter-array" }

// NewCounterArray makes length counters that each start at fill.
func NewCounterArray(tx *Tx, length int, fill int64) (CounterArray, error) {
	return create[CounterArray](tx, "counters", length, fill)
}

// Len returns its length, which never changes.
func (a CounterArray) Len() int { return a.describe().size }

// At returns a handle on one element. It sends no message.
func (a CounterArray) At(index int) (element Counter, err error) {
	err = askProcess(&element, "element", a.Handle, index)
	return element, err
}

// A SpreadVarArray is like a [VarArray], but its elements are spread round-robin over several
// hosts.
type SpreadVarArray[T any] struct{ Handle }

func (SpreadVarArray[T]) kind() string { return "spread-var-array" }

// NewSpreadVarArray makes length variables that each hold fill, spread over hosts.
func NewSpreadVarArray[T any](tx *Tx, hosts []Host, length int, fill T) (SpreadVarArray[T], error) {
	return create[SpreadVarArray[T]](tx, "spread_array", hostsOrAll(hosts), length, declared[T]{fill})
}

// Len returns its length, which never changes.
func (a SpreadVarArray[T]) Len() int { return a.describe().size }

// At returns a handle on one element. Only a client's first use of the array sends a message.
func (a SpreadVarArray[T]) At(tx *Tx, index int) (Var[T], error) {
	return get[Var[T]](tx, "spread-array.at", a.Handle, index)
}

// A SpreadCounterArray is like a [CounterArray], but its elements are spread round-robin over
// several hosts.
type SpreadCounterArray struct{ Handle }

func (SpreadCounterArray) kind() string { return "spread-counter-array" }

// NewSpreadCounterArray makes length counters that each start at fill, spread over hosts.
func NewSpreadCounterArray(tx *Tx, hosts []Host, length int, fill int64) (SpreadCounterArray, error) {
	return create[SpreadCounterArray](tx, "spread_counters", hostsOrAll(hosts), length, fill)
}

// Len returns its length, which never changes.
func (a SpreadCounterArray) Len() int { return a.describe().size }

// At returns a handle on one element. Only a client's first use of the array sends a message.
func (a SpreadCounterArray) At(tx *Tx, index int) (Counter, error) {
	return get[Counter](tx, "spread-array.at", a.Handle, index)
}

// A Bag holds items that many transactions can put and take at once.
type Bag[T any] struct{ Handle }

func (Bag[T]) kind() string { return "bag" }

// NewBag makes an empty bag.
func NewBag[T any](tx *Tx) (Bag[T], error) {
	return create[Bag[T]](tx, "bag")
}

// Put adds an item.
func (b Bag[T]) Put(tx *Tx, item T) error {
	return tx.do(nil, "bag.put", b.Handle, declared[T]{item})
}

// PutLater adds an item when it is due, by a new timer.
func (b Bag[T]) PutLater(tx *Tx, item T, due Due) (Timer, error) {
	return get[Timer](tx, "bag.put_later", b.Handle, declared[T]{item}, due.argument())
}

// Take removes the oldest free item, or retries if there is none.
func (b Bag[T]) Take(tx *Tx) (T, error) {
	return get[T](tx, "bag.take", b.Handle)
}

// Len returns how many items it holds. This conflicts with every put and take.
func (b Bag[T]) Len(tx *Tx) (int, error) {
	return get[int](tx, "bag.len", b.Handle)
}

// A BoundedBag is a [Bag] that makes producers wait while it is full.
type BoundedBag[T any] struct{ Handle }

func (BoundedBag[T]) kind() string { return "bounded-bag" }

// NewBoundedBag makes a bag with room for capacity items.
func NewBoundedBag[T any](tx *Tx, capacity int) (BoundedBag[T], error) {
	return create[BoundedBag[T]](tx, "bounded_bag", capacity)
}

// Put adds an item, or retries if the bag is full.
func (b BoundedBag[T]) Put(tx *Tx, item T) error {
	return tx.do(nil, "bounded-bag.put", b.Handle, declared[T]{item})
}

// PutLater adds an item when it is due and there is room, by a new timer.
func (b BoundedBag[T]) PutLater(tx *Tx, item T, due Due) (Timer, error) {
	return get[Timer](tx, "bounded-bag.put_later", b.Handle, declared[T]{item}, due.argument())
}

// Take removes the oldest free item, or retries if there is none.
func (b BoundedBag[T]) Take(tx *Tx) (T, error) {
	return get[T](tx, "bounded-bag.take", b.Handle)
}

// Len returns how many items it holds. This conflicts with every put and take.
func (b BoundedBag[T]) Len(tx *Tx) (int, error) {
	return get[int](tx, "bounded-bag.len", b.Handle)
}

// Capacity returns the most items that it can hold.
func (b BoundedBag[T]) Capacity() int { return b.describe().size }

// A Queue holds items in a strict order. Two transactions that both pop conflict.
type Queue[T any] struct{ Handle }

func (Queue[T]) kind() string { return "queue" }

// NewQueue makes an unbounded queue.
func NewQueue[T any](tx *Tx) (Queue[T], error) {
	return create[Queue[T]](tx, "queue")
}

// NewBoundedQueue makes a queue with room for capacity items.
func NewBoundedQueue[T any](tx *Tx, capacity int) (Queue[T], error) {
	return create[Queue[T]](tx, "bounded_queue", capacity)
}

// Push adds an item at the back, or retries if the queue is full.
func (q Queue[T]) Push(tx *Tx, item T) error {
	return tx.do(nil, "queue.push", q.Handle, declared[T]{item})
}

// PutLater adds an item at the back when it is due and there is room, by a new timer.
func (q Queue[T]) PutLater(tx *Tx, item T, due Due) (Timer, error) {
	return get[Timer](tx, "queue.put_later", q.Handle, declared[T]{item}, due.argument())
}

// Pop removes the item at the front, or retries if there is none.
func (q Queue[T]) Pop(tx *Tx) (T, error) {
	return get[T](tx, "queue.pop", q.Handle)
}

// Peek is like Pop, but leaves the item there.
func (q Queue[T]) Peek(tx *Tx) (T, error) {
	return get[T](tx, "queue.peek", q.Handle)
}

// Len returns how many items it holds. This conflicts with every push and pop.
func (q Queue[T]) Len(tx *Tx) (int, error) {
	return get[int](tx, "queue.len", q.Handle)
}

// Capacity returns the most items that it can hold, or 0 if it is unbounded.
func (q Queue[T]) Capacity() int { return q.describe().size }

// A Map holds millions of entries. Transactions conflict, and wake each other, only over one key.
type Map[K, V any] struct{ Handle }

func (Map[K, V]) kind() string { return "map" }

// NewMap makes an empty map.
func NewMap[K, V any](tx *Tx) (Map[K, V], error) {
	return create[Map[K, V]](tx, "map")
}

// NewSpreadMap makes an empty map whose entries are spread evenly over hosts. A transaction that
// uses one key involves one host. If hosts is nil, a spread collection of any kind lies on every
// host, and follows the cluster as that grows.
func NewSpreadMap[K, V any](tx *Tx, hosts []Host) (Map[K, V], error) {
	return create[Map[K, V]](tx, "spread_map", hostsOrAll(hosts))
}

func hostsOrAll(hosts []Host) any {
	if hosts == nil {
		return nil
	}
	return hosts
}

// Get returns the value for key, and whether there is one.
func (m Map[K, V]) Get(tx *Tx, key K) (V, bool, error) {
	return optional(get[[]V](tx, "map.get", m.Handle, mapKey{key}))
}

// WaitFor returns the value for key, or retries if there is none.
func (m Map[K, V]) WaitFor(tx *Tx, key K) (V, error) {
	return get[V](tx, "map.wait_for", m.Handle, mapKey{key})
}

// Insert sets the value for key, and returns the value that it replaces, if there was one.
func (m Map[K, V]) Insert(tx *Tx, key K, value V) (V, bool, error) {
	return optional(get[[]V](tx, "map.insert", m.Handle, mapKey{key}, declared[V]{value}))
}

// Remove removes key, and returns the value that it had, if there was one.
func (m Map[K, V]) Remove(tx *Tx, key K) (V, bool, error) {
	return optional(get[[]V](tx, "map.remove", m.Handle, mapKey{key}))
}

// Expire has the map's host remove key once it is due, and reports whether there is such a key. To
// insert the key again ends its expiry.
func (m Map[K, V]) Expire(tx *Tx, key K, due Due) (bool, error) {
	return get[bool](tx, "map.expire", m.Handle, mapKey{key}, due.argument())
}

// Expires returns when key is due to be removed, and whether it is there and has an expiry.
func (m Map[K, V]) Expires(tx *Tx, key K) (time.Time, bool, error) {
	return getTime(tx, "map.expires", m.Handle, mapKey{key})
}

// Len returns how many entries it has. This conflicts with the adding and removing of any key.
func (m Map[K, V]) Len(tx *Tx) (int, error) {
	return get[int](tx, "map.len", m.Handle)
}

// Entries returns every entry, in no order. One transaction can read about 200,000.
func (m Map[K, V]) Entries(tx *Tx) ([]Entry[K, V], error) {
	return m.list(tx, nil, "map.entries")
}

// Page returns up to about a thousand entries, and the cursor of the next page, which is nil after
// the last. Start from nil. Each page may be read in a transaction of its own. A page of a spread
// map may be empty though it is not the last.
func (m Map[K, V]) Page(tx *Tx, from *Cursor) (entries []Entry[K, V], next *Cursor, err error) {
	entries, err = m.list(tx, &next, "map.page", from)
	return entries, next, err
}

// An Entry is a key of a [Map] with its value.
type Entry[K, V any] struct {
	Key   K
	Value V
}

// A Cursor is where a page of a [Map] starts.
type Cursor uint64

func optional[V any](found []V, err error) (value V, ok bool, _ error) {
	if err != nil || len(found) == 0 {
		return value, false, err
	}
	return found[0], true, nil
}

// An MVar is a box that holds one value or none: a reply slot, a mailbox, or a token.
type MVar[T any] struct{ Handle }

func (MVar[T]) kind() string { return "mvar" }

// NewMVar makes a full box.
func NewMVar[T any](tx *Tx, value T) (MVar[T], error) {
	return create[MVar[T]](tx, "mvar", declared[T]{value})
}

// NewEmptyMVar makes an empty box.
func NewEmptyMVar[T any](tx *Tx) (MVar[T], error) {
	return create[MVar[T]](tx, "mvar")
}

// Put fills it, or retries if it is full.
func (m MVar[T]) Put(tx *Tx, value T) error {
	return tx.do(nil, "mvar.put", m.Handle, declared[T]{value})
}

// Take empties it and returns what it held, or retries if it is empty.
func (m MVar[T]) Take(tx *Tx) (T, error) {
	return get[T](tx, "mvar.take", m.Handle)
}

// Read is like Take, but leaves it full.
func (m MVar[T]) Read(tx *Tx) (T, error) {
	return get[T](tx, "mvar.read", m.Handle)
}

// Write fills it, in place of whatever it holds.
func (m MVar[T]) Write(tx *Tx, value T) error {
	return tx.do(nil, "mvar.write", m.Handle, declared[T]{value})
}

// IsEmpty reports whether it holds nothing.
func (m MVar[T]) IsEmpty(tx *Tx) (bool, error) {
	return get[bool](tx, "mvar.is_empty", m.Handle)
}

// A Chan is a stream of items in a strict order, of which each reader gets every one. Those who
// use the same handle are one reader, and share its items.
type Chan[T any] struct{ Handle }

func (Chan[T]) kind() string { return "chan" }

// NewChan makes a channel that is also its own first reader.
func NewChan[T any](tx *Tx) (Chan[T], error) {
	return create[Chan[T]](tx, "chan")
}

// NewBroadcastChan makes a channel that is only for writing and for making readers.
func NewBroadcastChan[T any](tx *Tx) (Chan[T], error) {
	return create[Chan[T]](tx, "broadcast_chan")
}

// Write adds an item for every reader.
func (c Chan[T]) Write(tx *Tx, item T) error {
	return tx.do(nil, "chan.write", c.Handle, declared[T]{item})
}

// Read returns this reader's next item, or retries if it has read them all.
func (c Chan[T]) Read(tx *Tx) (T, error) {
	return get[T](tx, "chan.read", c.Handle)
}

// Peek is like Read, but leaves the item to be read again.
func (c Chan[T]) Peek(tx *Tx) (T, error) {
	return get[T](tx, "chan.peek", c.Handle)
}

// IsEmpty reports whether this reader has nothing to read.
func (c Chan[T]) IsEmpty(tx *Tx) (bool, error) {
	return get[bool](tx, "chan.is_empty", c.Handle)
}

// Dup makes a reader that gets what is written from now on.
func (c Chan[T]) Dup(tx *Tx) (Chan[T], error) {
	return get[Chan[T]](tx, "chan.dup", c.Handle)
}

// Fork is like Dup, but the new reader also gets what this one has yet to read.
func (c Chan[T]) Fork(tx *Tx) (Chan[T], error) {
	return get[Chan[T]](tx, "chan.fork", c.Handle)
}

// A Sem is a semaphore: units that transactions wait for and give back. If a process takes a unit
// and then dies, the unit is lost.
type Sem struct{ Handle }

func (Sem) kind() string { return "sem" }

// NewSem makes a semaphore.
func NewSem(tx *Tx, units int64) (Sem, error) {
	return create[Sem](tx, "sem", units)
}

// Acquire takes units, or retries if fewer are free.
func (s Sem) Acquire(tx *Tx, units int64) error {
	return tx.do(nil, "sem.wait", s.Handle, units)
}

// Release frees units.
func (s Sem) Release(tx *Tx, units int64) error {
	return tx.do(nil, "sem.signal", s.Handle, units)
}

// Available returns how many units are free. This conflicts with every change.
func (s Sem) Available(tx *Tx) (int64, error) {
	return get[int64](tx, "sem.available", s.Handle)
}
