package tessel

import "reflect"

// Some Go values stand for two stored ones. A nil slice is usually stored as an empty list, but it is
// also what nil is read as. So an attempt remembers where it has read the unusual form, and writes
// that form there. A rewrite then leaves alone what the body did not change.

// An unusual form is one that a Go value is stored in only where it has been read from that.
type unusual int

const (
	asNil  unusual = iota // A nil slice or map.
	asList                // Bytes, as a list of numbers.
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

// noteForm records whether v has been read from the unusual form. The attempt's latest reply decides,
// and within that, any value in the unusual form.
func (e *exchange) noteForm(v reflect.Value, form unusual, isSo bool) {
	if e.sightings == nil {
		return
	}
	it := sighting{e.place, v.Type(), form}
	if isSo {
		e.sightings.Store(it, e.token)
	} else if token, ok := e.sightings.Load(it); ok && token != e.token {
		e.sightings.Delete(it)
	}
}

// wasRead reports whether v is to be stored in the unusual form. A key always has one form.
func (e *exchange) wasRead(v reflect.Value, form unusual) (isSo bool) {
	if all := e.sightings; all != nil && !e.isInKey {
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
