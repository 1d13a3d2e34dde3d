package tessel

import (
	"errors"
	"fmt"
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

// report tells the native library what a request has read, and then what it has stored.
// It follows the request because an insert reads the value that it replaces.
func report(e *exchange, tell teller) error {
	if len(e.losses) == 0 && lossy.count.Load() == 0 {
		return nil
	}
	for _, record := range e.whole {
		if name, ok := lossy.names.Load(record.Type()); ok {
			if err := tell.ofRead(name, record, nil); err != nil {
				return err
			}
		}
	}
	for _, it := range e.losses {
		t := it.record.Type()
		name, ok := lossy.names.Load(t)
		if !ok {
			name, _ = lossy.names.LoadOrStore(t, strconv.FormatInt(lossy.count.Add(1), 10))
		}
		why := fmt.Sprintf("this would drop the stored field %q, which a %v does not have; keep it in a "+
			"map[string]any with the tag `tessel:\"*\"`, or call tx.DropUnknownFields() first", it.field, t)
		if err := tell.ofRead(name, it.record, why); err != nil {
			return err
		}
	}
	for _, record := range e.written {
		if name, ok := lossy.names.Load(record.Type()); ok {
			if err := tell("stores", name, reflected{record}); err != nil {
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
	if lossy.count.Load() == 0 {
		return false
	}
	e := exchanges.Get().(*exchange)
	defer e.release()
	return e.write("", nil, []any{value}) == nil && slices.ContainsFunc(e.written, func(it reflect.Value) bool {
		_, ok := lossy.names.Load(it.Type())
		return ok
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
