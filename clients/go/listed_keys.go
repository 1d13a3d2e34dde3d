package tessel

import (
	"errors"
	"fmt"
	"reflect"
)

// A key is read as leniently as a value, but is found by its stored form. So each listing has the
// native library check that its keys would find their own entries.

// A listedKey is a key as it is stored, and where it is decoded to.
type listedKey struct {
	stored  *encoded
	pointer any
}

func (it listedKey) String() string { return fmt.Sprintf("%#v", reflect.ValueOf(it.pointer).Elem()) }

func (e *exchange) decodeKey(it listedKey) error {
	before := e.reply
	err := e.decode(it.pointer)
	it.stored.bytes = make([]byte, before.Len()-e.reply.Len())
	_, _ = before.Read(it.stored.bytes)
	return err
}

// A listedEntry is an entry that keeps the stored form of its key until that has been checked.
type listedEntry[K, V any] struct {
	entry  Entry[K, V]
	stored encoded
}

func (it *listedEntry[K, V]) fields() tuple {
	return tuple{listedKey{&it.stored, &it.entry.Key}, &it.entry.Value}
}

// hasNoType reports whether keys of this type are listed as they are stored.
func hasNoType[K any]() bool { return reflect.TypeFor[K]().Kind() == reflect.Interface }

// list makes a request whose reply is a list of entries, or else that list and where the next begins.
func (m Map[K, V]) list(tx *Tx, next any, verb string, arguments ...any) ([]Entry[K, V], error) {
	var listed []listedEntry[K, V]
	var result any = &listed
	if next != nil {
		result = tuple{&listed, next}
	}
	if err := tx.do(result, verb, append([]any{m.Handle}, arguments...)...); err != nil {
		return nil, err
	}
	return m.checked(tx, listed, verb == "map.entries")
}

// checked returns the entries of a listing, unless one of its keys would not find its entry.
func (m Map[K, V]) checked(tx *Tx, listed []listedEntry[K, V], isWhole bool) ([]Entry[K, V], error) {
	entries := make([]Entry[K, V], len(listed))
	for i := range listed {
		entries[i] = listed[i].entry
	}
	if len(listed) == 0 || hasNoType[K]() {
		return entries, nil
	}
	if err := m.check(tx, listed, isWhole); err != nil {
		return nil, err
	}
	return entries, nil
}

// check halves a listing whose keys do not fit in one request.
func (m Map[K, V]) check(tx *Tx, listed []listedEntry[K, V], isWhole bool) error {
	stored, keys := make([]any, len(listed)), make([]any, len(listed))
	for i := range listed {
		stored[i], keys[i] = listed[i].stored, listed[i].entry.Key
	}
	err := tx.do(nil, "map.check_listed", m.Handle, stored, mapKey{keys}, isWhole)
	if half := len(listed) / 2; half > 0 && errors.Is(err, ErrTooLarge) {
		if err = m.check(tx, listed[:half], false); err == nil {
			err = m.check(tx, listed[half:], false)
		}
	}
	return err
}
