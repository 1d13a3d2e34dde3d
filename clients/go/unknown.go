package tessel

import (
	"fmt"
	"reflect"
	"sync/atomic"
)

// Once this process has read a type of struct with a loss, it writes no struct of that type. A loss is
// a stored field that the struct lacks, or a float that it rounds. See docs/values.md.

// DropUnknownFields lets the rest of this attempt write the types that this process has read with a loss.
//
// A newer program may have added fields to a record. A program can read it without them, but any later
// write of that type by the process fails its call with [ErrMisuse]. So it does once the type has
// rounded a stored float to 32 bits.
//
// Call this first to remove a field on purpose. To keep such fields, give the struct a map[string]any
// with the tag `tessel:"*"`.
func (tx *Tx) DropUnknownFields() {
	_ = tx.do(nil, "drop_unknown_fields") // If this fails, so does any write through tx.
}

// objections say why a type of struct may not be written. Each is nil until there is a loss.
type objections struct {
	// The type itself has been read with a loss, so no struct that embeds it may be written either.
	itself atomic.Pointer[string]
	// A struct that embeds it has been. Many types may embed it, and the others are not refused.
	asPart atomic.Pointer[string]
}

// looseFloats stands in for the struct of a float32 that is in none.
var looseFloats = new(layout)

// A place is the innermost struct that is being read or written, if there is one, and its field.
type place struct {
	owner *layout
	field string
}

// A loss is a stored field that was skipped, or else a stored float that was rounded.
type loss struct {
	place
	rounded float64 // Zero is never rounded.
}

func (it loss) objection() string {
	const orDrop = ", or call tx.DropUnknownFields() first"
	if it.rounded == 0 {
		return fmt.Sprintf("this process has read a %v without its stored field %q, so a write of that type could "+
			"drop it; add the field Unknown map[string]any `tessel:\"*\"` to it"+orDrop, it.owner.of, it.field)
	}
	what := "a float32 outside any struct"
	if it.owner != nil {
		what = fmt.Sprintf("the field %q of a %v", it.field, it.owner.of)
	}
	return fmt.Sprintf("this process has rounded the stored %v to read it as %s, so a write of that type could "+
		"change it; declare it as a float64"+orDrop, it.rounded, what)
}

// remember notes the losses of a value that the program gets.
func remember(losses []loss) {
	for _, it := range losses {
		owner := it.owner
		if owner == nil {
			owner = looseFloats
		}
		if owner.lost.itself.Load() == nil {
			why := it.objection()
			for _, inner := range owner.embedded {
				inner.lost.asPart.Store(&why)
			}
			owner.lost.itself.Store(&why)
		}
	}
}

// objectionTo says why structs of these types may not be written. It is nil if they may.
func objectionTo(written []*layout) *string {
	for _, it := range written {
		if why := it.lost.itself.Load(); why != nil {
			return why
		}
		if why := it.lost.asPart.Load(); why != nil {
			return why
		}
		for _, inner := range it.embedded {
			if why := inner.lost.itself.Load(); why != nil {
				return why
			}
		}
	}
	return nil
}

// embeddedLayouts lists the structs, at any depth, whose fields are stored as those of t.
func embeddedLayouts(t reflect.Type) (found []*layout) {
	for _, f := range embeddedIn(t) {
		if f.Tag.Get("tessel") == "" && f.Type.Kind() == reflect.Struct && !isHandle(f.Type) {
			inner := layoutOf(f.Type)
			found = append(append(found, inner), inner.embedded...)
		}
	}
	return found
}

// noteWritten lists a type of struct that the request stores.
func (e *exchange) noteWritten(it *layout) {
	if last := len(e.written) - 1; !e.isInKey && (last < 0 || e.written[last] != it) {
		e.written = append(e.written, it)
	}
}
