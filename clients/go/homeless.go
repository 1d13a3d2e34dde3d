package tessel

import (
	"reflect"
	"sync"
)

// A value from the feed, or from the scan of an array, is decoded without its [home], so its forms cannot be
// remembered. Once such a value has had an unusual form, each write of its type first reads what it replaces.

// homelessTypes has those types.
var homelessTypes sync.Map

// A homeless has a pointer to decode into, and the type of the values there.
type homeless struct {
	pointer any
	of      reflect.Type
}

func (e *exchange) decodeHomeless(it homeless) error {
	if e.attempt == nil {
		e.attempt = new(attemptForms)
	}
	err := e.decode(it.pointer)
	if e.count > 0 {
		homelessTypes.Store(it.of, true)
	}
	return err
}

// mayBeHomeless reports whether a T may have been read, in unusual forms, from a home that is not known.
func mayBeHomeless[T any]() bool {
	_, isSo := homelessTypes.Load(reflect.TypeFor[T]())
	return isSo
}

// readForms learns the forms of the entries that these are about to replace, if it has to.
func (m Map[K, V]) readForms(tx *Tx, entries ...Entry[K, V]) error {
	if !mayBeHomeless[V]() {
		return nil
	}
	keys, _ := keysAndValues(entries)
	return tx.do(new([]Entry[int, V]), "map.get_many", m.Handle, keys)
}
