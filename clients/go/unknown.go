package tessel

import (
	"errors"
	"fmt"
	"iter"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
)

// Only this package knows a struct's fields. So it reports each struct that it has read without a
// stored field, and each struct of such a type that it reads or stores later. The native library
// decides what to refuse. See docs/abi.md.

// lossy has the types of struct that this process has read without a stored field.
var lossy struct {
	count atomic.Int64
	names sync.Map // From each type to what the native library knows it by.
}

// A loss is a struct that was read without a stored field.
type loss struct {
	record reflect.Value
	field  string
}

// DropUnknownFields lets the rest of this attempt drop the stored fields that its structs do not have.
//
// A newer program may have added fields to a record. A program can read it without them, but a write
// that would drop them fails the call with [ErrMisuse]. In the same attempt, that is any write of the
// struct's type. In a later one, it is a write of an equal struct, or one of that type over a value
// that has such fields.
//
// Call this first to remove a field on purpose. To keep such fields, give the struct a map[string]any
// with the tag `tessel:"*"`.
func (tx *Tx) DropUnknownFields() {
	_ = tx.do(nil, "drop_unknown_fields") // If this fails, so does any write through tx.
}

// A teller makes a request whose own structs are not reported.
type teller func(verb string, arguments ...any) error

// tellerFor is the teller for what is read from a cluster outside any attempt.
func tellerFor(cluster int64) teller {
	return func(verb string, arguments ...any) error {
		return askProcess(nil, verb, append([]any{cluster}, arguments...)...)
	}
}

// embeddedKind stands in lossy for a type of struct that was read as a part of one which embeds it.
// Such a struct cannot then be stored by itself. Many types may embed it, and those are not refused.
type embeddedKind struct{ reflect.Type }

// embeddedStructs lists the structs, at any depth, whose fields are stored as those of record.
func embeddedStructs(record reflect.Value) (found []reflect.Value) {
	for _, f := range embeddedIn(record.Type()) {
		if f.Tag.Get("tessel") == "" && f.Type.Kind() == reflect.Struct && !isHandle(f.Type) {
			// A copy gives access to the field even if its type is not exported.
			whole := reflect.New(record.Type()).Elem()
			whole.Set(record)
			inner := reflect.NewAt(f.Type, whole.Field(f.Index[0]).Addr().UnsafePointer()).Elem()
			found = append(append(found, inner), embeddedStructs(inner)...)
		}
	}
	return found
}

// A suspect is a struct of a lossy kind, as it was when it was encoded.
type suspect struct {
	name   any
	record encoded
}

// suspects yields each lossy kind that record may be of, by name, with the part that is of that kind.
func suspects(record reflect.Value) iter.Seq2[any, reflect.Value] {
	return func(yield func(any, reflect.Value) bool) {
		goesOn := func(kind any, part reflect.Value) bool {
			name, ok := lossy.names.Load(kind)
			return !ok || yield(name, part)
		}
		more := goesOn(record.Type(), record) && goesOn(embeddedKind{record.Type()}, record)
		for _, inner := range embeddedStructs(record) {
			more = more && goesOn(inner.Type(), inner)
		}
	}
}

// nameOf gives a type or an embeddedKind a place in lossy.
func nameOf(kind any) any {
	name, ok := lossy.names.Load(kind)
	if !ok {
		name, _ = lossy.names.LoadOrStore(kind, strconv.FormatInt(lossy.count.Add(1), 10))
	}
	return name
}

// report tells the native library what a request has read, and then what it has stored.
// It follows the request because an insert reads the value that it replaces.
func report(e *exchange, tell teller) error {
	if len(e.losses) == 0 && lossy.count.Load() == 0 {
		return nil
	}
	for _, record := range e.whole {
		for name, part := range suspects(record) {
			if err := tell.ofRead(name, part, nil); err != nil {
				return err
			}
		}
	}
	for _, it := range e.losses {
		t := it.record.Type()
		why := fmt.Sprintf("this would drop the stored field %q, which a %v does not have; keep it in a "+
			"map[string]any with the tag `tessel:\"*\"`, or call tx.DropUnknownFields() first", it.field, t)
		if err := tell.ofRead(nameOf(t), it.record, why); err != nil {
			return err
		}
		for _, inner := range embeddedStructs(it.record) {
			if err := tell.ofRead(nameOf(embeddedKind{inner.Type()}), inner, why); err != nil {
				return err
			}
		}
	}
	for _, it := range e.suspects {
		if err := tell("stores", it.name, it.record); err != nil {
			return err
		}
	}
	for _, record := range e.written {
		for name, part := range suspects(record) {
			if err := tell("stores", name, reflected{part}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (tell teller) ofRead(name any, record reflect.Value, objection any) error {
	err := tell("has_read", name, reflected{record}, objection)
	if errors.Is(err, ErrBadValue) || errors.Is(err, ErrTooLarge) {
		return tell("has_read", name, nil, objection) // It can be stored only once it has been changed.
	}
	return err
}

// tell is the teller for this scope.
func (tx *Tx) tell(verb string, arguments ...any) error {
	c := tx.client
	return c.request(c.tokens.Add(1), nil, nil, verb, []uint64{tx.call, tx.scope}, arguments)
}

// mayHaveLost reports whether value has a struct of a type that has been read with a loss.
func mayHaveLost[T any](value T) bool {
	return lossy.count.Load() > 0 && hasSuspect(encodeNow(value).records)
}

func hasSuspect(records []reflect.Value) bool {
	return lossy.count.Load() > 0 && slices.ContainsFunc(records, func(record reflect.Value) bool {
		for range suspects(record) {
			return true
		}
		return false
	})
}

// readTarget reads what value is about to replace, as a value of the same type. If that loses a
// field, the write is then refused.
func (tx *Tx) readTarget(verb string, target Handle, value any) error {
	err := tx.do(reflect.New(reflect.TypeOf(value)).Interface(), verb, target)
	if errors.Is(err, ErrWrongType) {
		return nil // It is not a value that the program has read and changed.
	}
	return err
}
