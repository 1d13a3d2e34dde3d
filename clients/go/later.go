package tessel

import (
	"fmt"
	"reflect"
	"time"
)

// A Later is the result of an operation that a host runs at the commit, such as [TakeLater] or
// [AddLater]. The body can store it or return it, but cannot look at it. So no key is held while the
// body runs, and any number of transactions can share one queue or number.
//
// Such an operation means just what reading and then writing would. It is fastest if the body does
// its other reads first, and if its operations are all on one host.
type Later[T any] struct {
	slot   *slot
	decode func(Result) (T, error)
}

// Get returns the result. It fails with [ErrMisuse] unless its transaction has committed.
//
// An item of another type gives an [*UndecodableError], which has it. It has been taken all the same.
func (l Later[T]) Get() (value T, err error) {
	result, err := l.Untyped()
	if err != nil {
		return value, err
	}
	return l.decode(result)
}

// Untyped returns the result as [Client.ResolveWithResults] would.
func (l Later[T]) Untyped() (Result, error) {
	if l.slot != nil && l.slot.result.Load() != nil {
		return *l.slot.result.Load(), nil
	}
	return Result{}, fmt.Errorf("%w: a Later has no result until its transaction has committed; return it from the body", ErrMisuse)
}

// number is zero for a Later that no operation has made.
func (l Later[T]) number() uint64 {
	if l.slot == nil {
		return 0
	}
	return l.slot.number
}

// TakeLater takes from the first of the sources that has an item, or retries if none has.
//
// Their host chooses the item as it commits, so takers never conflict. The first few sources may be on
// another host than the rest, as a rush queue for all workers is.
func TakeLater[T any](tx *Tx, sources ...Target[T]) (Later[T], error) {
	return later(tx, itemOf[T], "take_later", spread(sources)...)
}

// ClaimLater is like [TakeLater], but claims a job as [WorkQueue.Claim] does.
func ClaimLater[T any](tx *Tx, duration time.Duration, queues ...WorkQueue[T]) (Later[Claim[T]], error) {
	claimOf := func(result Result) (Claim[T], error) {
		var job T
		err := undecodableJob(result.decodeInto(&job))
		return Claim[T]{result.Lease, result.Tries, result.ID, job, err}, nil
	}
	return later(tx, claimOf, "claim_later", append([]any{duration.Seconds()}, spread(queues)...)...)
}

// JobOf returns a claim's job alone, which can be stored.
func JobOf[T any](claim Later[Claim[T]]) Later[T] { return Later[T]{claim.slot, itemOf[T]} }

// An Integer is a type of number that a host can add to. No sum may be over [math.MaxInt64].
type Integer interface {
	~int | ~int8 | ~int16 | ~int32 | ~int64 | ~uint | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

// A Guard has an addition retry while its sum would be outside a range. The zero Guard allows any sum.
type Guard struct{ min, max *int64 }

// AtLeast allows any sum from least up.
func AtLeast(least int64) Guard { return Guard{min: &least} }

// AtMost allows any sum up to most.
func AtMost(most int64) Guard { return Guard{max: &most} }

// Between allows any sum from least to most.
func Between(least, most int64) Guard { return Guard{&least, &most} }

// AddLater adds amount to v and gives the sum, or retries if guard does not allow that.
//
// Its host adds as it commits, so such transactions never conflict. A sum that an N cannot hold fails
// the transaction with [ErrOverflow].
func AddLater[N Integer](tx *Tx, v Var[N], amount int64, guard Guard) (Later[N], error) {
	return AddToFieldLater[N](tx, v, nil, amount, guard)
}

// AddToFieldLater is like [AddLater], for a field of type N in the record that v holds. The path has
// the field's stored name, after those of any fields that lead to it. The sum must also fit the type
// that a T declares for that field.
func AddToFieldLater[N Integer, T any](tx *Tx, v Var[T], path []string, amount int64, guard Guard) (sum Later[N], err error) {
	given, field := reflect.TypeFor[N](), typeAt[T](path...)
	least, most := max(leastIn(given), leastIn(field)), min(mostIn(given), mostIn(field))
	err = tx.locked(v.Handle, func() (err error) {
		sum, err = later(tx, itemOf[N], "var.add_later", v.Handle, amount, spread(path), guard.min, guard.max, least, most)
		return err
	})
	return sum, err
}

// WriteResult sets it to the result of one of this attempt's operations.
func (v Var[T]) WriteResult(tx *Tx, result Later[T]) error {
	return tx.locked(v.Handle, func() error { return tx.do(nil, "var.write_result", v.Handle, result.number()) })
}

// WriteResultPointer is like [Var.WriteResult], for a variable that may also be nil.
func WriteResultPointer[T any](tx *Tx, v Var[*T], result Later[T]) error {
	return Var[T]{v.Handle}.WriteResult(tx, result)
}

// PushResult pushes the result of one of this attempt's operations.
func (q Queue[T]) PushResult(tx *Tx, item Later[T]) error {
	return tx.do(nil, "queue.push_result", q.Handle, item.number())
}

// PutResult puts the result of one of this attempt's operations.
func (b Bag[T]) PutResult(tx *Tx, item Later[T]) error {
	return tx.do(nil, "bag.put_result", b.Handle, item.number())
}

// PutResult puts the result of one of this attempt's operations.
func (b BoundedBag[T]) PutResult(tx *Tx, item Later[T]) error {
	return tx.do(nil, "bounded-bag.put_result", b.Handle, item.number())
}

func later[T any](tx *Tx, decode func(Result) (T, error), verb string, arguments ...any) (Later[T], error) {
	s := &slot{}
	if err := tx.do(&s.number, verb, arguments...); err != nil {
		return Later[T]{}, err
	}
	tx.slots.add(s)
	return Later[T]{s, decode}, nil
}

func itemOf[T any](result Result) (item T, err error) {
	err = result.Decode(&item)
	return item, err
}
