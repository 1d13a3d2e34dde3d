package tessel

import (
	"bytes"
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// Once this process has read a type of struct with a loss, it writes no struct of that type. A loss is
// whatever was stored and does not survive decoding and encoding again. See docs/values.md.
//
// Only a struct or a float32 can lose anything. Every other type reads a value exactly, or not at all.

// DropUnknownFields lets the rest of this attempt write the types that this process has read with a loss.
//
// A newer program may have added fields to a record. A program can read it without them, but any later
// write of that type by the process fails its call with [ErrMisuse]. So it does once the type has
// changed anything else that was stored, as by rounding a float to 32 bits.
//
// Call this first to remove a field on purpose. To keep such fields, give the struct a map[string]any
// with the tag `tessel:"*"`.
func (tx *Tx) DropUnknownFields() {
	_ = tx.do(nil, "drop_unknown_fields") // If this fails, so does any write through tx.
}

// looseFloats stands in for the struct of a float32 that is in none.
var looseFloats = &layout{of: reflect.TypeFor[float32](), kin: new(kin)}

// A kin is the types of struct that can be converted to each other. A conversion leaves no trace, so
// they share their reasons not to be written. Each reason is nil until there is a loss.
type kin struct {
	// One of them has been read with a loss.
	objection atomic.Pointer[string]
	// One of them has been read inside a struct whose place for unknown fields has kept some.
	withoutPlace atomic.Pointer[string]
}

var (
	kinsLock sync.Mutex
	kins     = map[reflect.Type]*kin{}
)

// kinOf puts an empty struct in a kin of its own, since it has nothing to convert.
func kinOf(t reflect.Type) *kin {
	kinsLock.Lock()
	defer kinsLock.Unlock()
	for other, shared := range kins {
		if t == other || t.NumField() > 0 && t.ConvertibleTo(other) {
			return shared
		}
	}
	kins[t] = new(kin)
	return kins[t]
}

// A record is a struct in a request, and the offset at which it starts.
type record struct {
	*layout
	start int
	text  reflect.Value // The struct itself, if it is a TextMarshaler that is being compared.
}

// A loss is what a write of a type could do to a value that it has read, such as to drop a field.
type loss struct {
	owner  *layout
	change string
	keeper *layout // The struct that embeds the owner and has kept the field, if one has.
}

// noteKept notes that a struct has put a field in its place for unknown ones. The field may belong to
// any struct that it embeds.
func (e *exchange) noteKept(keeper *layout, name string) {
	for _, inner := range keeper.embedded {
		isNoted := func(it loss) bool { return it.owner == inner && it.keeper != nil }
		if inner.unknown == nil && inner.kin.withoutPlace.Load() == nil && !slices.ContainsFunc(e.losses, isNoted) {
			e.losses = append(e.losses, loss{inner, fmt.Sprintf("drop the stored field %.40q", name), keeper})
		}
	}
}

// decodeAndCompare decodes a struct or a float32 that is in no struct, and notes what it has lost.
func (e *exchange) decodeAndCompare(v reflect.Value) error {
	rest := e.replied[len(e.replied)-e.reply.Len():]
	e.isInRecord = true
	err := e.decodeValue(v)
	if e.isInRecord = false; err != nil {
		return err
	}
	again := exchanges.Get().(*exchange)
	defer again.release()
	again.request.Reset()
	again.isComparing = true
	if err := again.encodeValue(v, 0); err != nil {
		return err
	}
	stored := rest[:len(rest)-e.reply.Len()]
	if bytes.Equal(stored, again.request.Bytes()) {
		return nil
	}
	losses, err := lossesOf(stored, again.request.Bytes(), again.written)
	for _, it := range losses {
		if !slices.ContainsFunc(again.written, func(r record) bool { return r.layout == it.owner && r.isUnsteady() }) {
			e.losses = append(e.losses, it)
		}
	}
	return err
}

// isUnsteady reports whether it never gives the same text twice, as if that had a nonce. No comparison
// can judge such a type.
func (r record) isUnsteady() bool {
	return r.text.IsValid() && !bytes.Equal(encodeNow(r.text.Interface()).bytes, encodeNow(r.text.Interface()).bytes)
}

// encodeAsLost stands in for a struct that was decoded, but cannot be encoded. The records are that
// struct and those inside it. No struct is read from a boolean, so the comparison blames them all.
func (e *exchange) encodeAsLost(start int, records []record) error {
	for i := range records {
		records[i].start, records[i].text = start, reflect.Value{}
	}
	e.request.Truncate(start)
	return e.encoder.EncodeBool(false)
}

// A foundLoss is the first loss of one type. Its owner is the type's number.
type foundLoss struct {
	owner  int
	change string
}

func (it *foundLoss) fields() tuple { return tuple{&it.owner, new(bool), &it.change} }

// lossesOf has the native library compare a value with its rewrite, which is itself one of records.
func lossesOf(stored, again []byte, records []record) (losses []loss, err error) {
	var types []*layout
	numbered, isNews := make([]int, 0, 2*len(records)), false
	for _, it := range records {
		number := slices.Index(types, it.layout)
		if number < 0 {
			number, types = len(types), append(types, it.layout)
			isNews = isNews || it.objection.Load() == nil
		}
		numbered = append(numbered, it.start, number)
	}
	if !isNews {
		return nil, nil
	}
	e := exchanges.Get().(*exchange)
	defer e.release()
	if err := e.write("losses", nil, []any{stored, again, numbered}); err != nil {
		return nil, err
	}
	e.wideRoom = slices.Grow(e.wideRoom, (2+len(types))*replyRoom)
	reply, err := e.submit(0, 0, e.wideRoom[:cap(e.wideRoom)])
	var found []foundLoss
	if err == nil {
		err = e.read(reply, &found)
	}
	for _, it := range found {
		losses = append(losses, loss{owner: types[it.owner], change: it.change})
	}
	return losses, err
}

func (it loss) objection() string {
	if it.keeper != nil {
		return fmt.Sprintf("this process has read a %v inside a %v that has unknown fields, so to write one without them could %s; "+
			"move the place for unknown fields to the embedded struct, or call tx.DropUnknownFields() first", it.owner.of, it.keeper.of, it.change)
	}
	what, remedy := it.owner.of.String(), "use a type that keeps the value, such as a float64 for a float32"
	if it.owner == looseFloats {
		what += " outside any struct"
	} else if it.owner.unknown == nil && !it.owner.isMarshaler && strings.HasPrefix(it.change, "drop the stored field") {
		remedy = "add the field Unknown map[string]any `tessel:\"*\"` to it"
		if len(it.owner.embedded) > 0 {
			remedy += ", in the embedded struct if that is ever moved"
		}
	}
	return fmt.Sprintf("this process has read a %s with a loss, so a write of that type could %s; %s, "+
		"or call tx.DropUnknownFields() first", what, it.change, remedy)
}

// remember notes the losses of a value that the program gets. A stored field does not say whether it
// belongs to a struct or to one that it embeds, so a loss counts for them all.
func remember(losses []loss) {
	for _, it := range losses {
		if it.keeper != nil {
			why := it.objection()
			it.owner.kin.withoutPlace.CompareAndSwap(nil, &why)
		} else if it.owner.objection.Load() == nil {
			why := it.objection()
			for _, inner := range it.owner.embedded {
				inner.kin.objection.CompareAndSwap(nil, &why)
				inner.objection.CompareAndSwap(nil, &why)
			}
			it.owner.kin.objection.CompareAndSwap(nil, &why)
			it.owner.objection.Store(&why) // This is last, since later reads of the type stop at it.
		}
	}
}

// objectionTo says why these structs may not be written. It is nil if they may.
func objectionTo(written []record) *string {
	for _, it := range written {
		if why := cmp.Or(it.objectionIn(it.layout), it.kin.objection.Load()); why != nil {
			return why
		}
		for _, inner := range it.embedded {
			if why := inner.objectionIn(it.layout); why != nil {
				return why
			}
		}
	}
	return nil
}

// objectionIn says why its struct may not be written as this record, or embedded in it. A record with a
// place for unknown fields is not refused for the kin of what it embeds.
func (it *layout) objectionIn(record *layout) *string {
	if why := it.objection.Load(); why != nil || record.unknown != nil {
		return why
	}
	return cmp.Or(it.kin.objection.Load(), it.kin.withoutPlace.Load())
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

// noteWritten lists a struct that starts here. Only the comparison needs every one of a type.
func (e *exchange) noteWritten(it *layout) {
	if last := len(e.written) - 1; !e.isInKey && (e.isComparing || last < 0 || e.written[last].layout != it) {
		e.written = append(e.written, record{layout: it, start: e.request.Len()})
	}
}
