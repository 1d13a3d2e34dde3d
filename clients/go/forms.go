package tessel

import (
	"reflect"
	"sync"
)

// Some Go values stand for two stored ones. A nil slice is usually stored as an empty list, but it is
// also what nil is read as. So the package remembers where it has read the unusual form, and writes
// that form there. A rewrite then leaves alone what the body did not change.

// An unusual form is one that a Go value is stored in only where it has been read from that.
type unusual int

const (
	asNil  unusual = iota // A nil slice or map.
	asList                // Bytes, as a list of numbers.
	asText                // A number that is a TextMarshaler.
)

// A place is a field of a type of struct. The zero place is outside any struct.
type place struct {
	owner reflect.Type
	name  string
}

// A sighting says that a value of one type has been read from an unusual form, within some place.
type sighting struct {
	within place
	of     reflect.Type
	form   unusual
}

// sightingsInFields last as long as the process. Those outside any struct last for an attempt.
var sightingsInFields sync.Map

func (e *exchange) sightings() *sync.Map {
	if e.place.owner != nil {
		return &sightingsInFields
	}
	return e.bareSightings
}

// noteForm records whether v has been read from the unusual form.
func (e *exchange) noteForm(v reflect.Value, form unusual, isSo bool) {
	if all, it := e.sightings(), (sighting{e.place, v.Type(), form}); all != nil && isSo {
		all.LoadOrStore(it, nil)
	} else if all != nil {
		all.Delete(it)
	}
}

// wasRead reports whether v is to be stored in the unusual form. A key always has one form.
func (e *exchange) wasRead(v reflect.Value, form unusual) (isSo bool) {
	if all := e.sightings(); all != nil && !e.isInKey {
		_, isSo = all.Load(sighting{e.place, v.Type(), form})
	}
	return isSo
}

// inField encodes or decodes one field of a struct.
func (e *exchange) inField(record reflect.Value, f field, code func(reflect.Value) error) error {
	outer := e.place
	defer func() { e.place = outer }()
	e.place = place{record.Type(), f.name}
	return code(record.FieldByIndex(f.index))
}

// isNumberWithText reports whether v is of a named type of number that is also a TextMarshaler.
func isNumberWithText(v reflect.Value) bool {
	return (v.CanInt() || v.CanUint() || v.CanFloat()) && v.Type().PkgPath() != "" && isMarshaler(v.Type())
}
