package tessel

import (
	"bytes"
	"cmp"
	"encoding"
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/vmihailenco/msgpack/v5/msgpcode"
)

// The msgpack package reads and writes the format, but this package walks Go's values itself. That
// package's own walk overflows the stack on a cycle, which no program can recover from, and
// silently truncates a number that does not fit.

const (
	handleExtension = 84
	markExtension   = 85
	// A map[string]any with this tag keeps the stored fields that its struct does not have.
	unknownTag = "*"
	// These two limits are above the native library's exact ones. They only stop a value that contains
	// itself.
	maxDepth        = 300
	maxRequestBytes = 16 << 20
)

// A field is an exported field of a struct, under the name that it is stored by.
type field struct {
	name  string
	index []int
}

// A mapKey is encoded with marks on its times and decimals. See docs/abi.md.
type mapKey struct{ key any }

// A declared is a value that its handle would read back as a T. It is refused if that could not work.
type declared[T any] struct{ Value T }

func (declared[T]) isDeclared() {}

// An encoded is a value as it was at one moment. Later changes to the value do not reach it.
type encoded struct {
	bytes   []byte
	records []record
	handles []Handle
	err     error
}

func encodeNow(value any) encoded {
	e := exchanges.Get().(*exchange)
	defer e.release()
	e.request.Reset()
	err := e.encode(value)
	return encoded{bytes.Clone(e.request.Bytes()), slices.Clone(e.written), slices.Clone(e.handles), err}
}

// held gives it handles of its own, which keep their variables even if the program closes the originals.
func (it encoded) held() encoded {
	for i := 0; i < len(it.handles) && it.err == nil; i++ {
		original := it.handles[i]
		it.handles[i], it.err = hold(original.ref.packed)
		runtime.KeepAlive(original)
	}
	return it
}

// A span is a [time.Duration] as every language stores it. Nanos is never negative.
type span struct {
	Secs  int64 `tessel:"secs"`
	Nanos int64 `tessel:"nanos"`
}

func spanOf(d time.Duration) span {
	secs, nanos := int64(d/time.Second), int64(d%time.Second)
	if nanos < 0 {
		return span{secs - 1, nanos + 1e9}
	}
	return span{secs, nanos}
}

// A layout is what there is to know of one type of struct. It is worked out once.
type layout struct {
	of          reflect.Type
	fields      []field
	embedded    []*layout
	flaw        error   // Why it cannot be stored by its fields.
	unknown     []int   // The index of the field that has the unknownTag, if there is one.
	sorted      []field // If there is, the other fields, in the order in which they are stored.
	isOpaque    bool
	isMarshaler bool
	isDeclared  bool
	readsText   bool
	objection   atomic.Pointer[string] // Why it may not be written. It is nil until there is a loss.
	kin         *kin
}

var layouts sync.Map

func layoutOf(t reflect.Type) *layout {
	if known, ok := layouts.Load(t); ok {
		return known.(*layout)
	}
	l := &layout{of: t, fields: fieldsOf(t), embedded: embeddedLayouts(t), flaw: checkFields(t), isOpaque: isOpaque(t), isMarshaler: isMarshaler(t), kin: kinOf(t)}
	for _, f := range l.fields {
		if f.name == unknownTag && t.FieldByIndex(f.index).Type == reflect.TypeFor[map[string]any]() {
			l.unknown = f.index
		}
	}
	if l.unknown != nil {
		l.sorted = slices.DeleteFunc(slices.Clone(l.fields), func(f field) bool { return f.name == unknownTag })
		slices.SortFunc(l.sorted, func(a, b field) int { return compareNames(a.name, b.name) })
	}
	l.isDeclared = t.Implements(reflect.TypeFor[interface{ isDeclared() }]())
	l.readsText = reflect.PointerTo(t).Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
	known, _ := layouts.LoadOrStore(t, l)
	return known.(*layout)
}

// compareNames orders names as their stored forms sort.
func compareNames(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }

// fieldsOf lists a struct's fields. Those of an embedded struct count as its own.
func fieldsOf(t reflect.Type) []field {
	var fields []field
	for i := range t.NumField() {
		f := t.Field(i)
		switch name := f.Tag.Get("tessel"); {
		case name == "-":
		case name == "" && f.Anonymous && f.Type.Kind() == reflect.Struct && !isHandle(f.Type):
			for _, inner := range fieldsOf(f.Type) {
				fields = append(fields, field{inner.name, append([]int{i}, inner.index...)})
			}
		case !f.IsExported():
		case name == "":
			fields = append(fields, field{f.Name, f.Index})
		default:
			fields = append(fields, field{name, f.Index})
		}
	}
	return fields
}

// checkFields fails if storing a struct would lose one of its fields without a word.
func checkFields(t reflect.Type) error {
	flaw := checkEmbedded(t)
	seen := map[string]bool{}
	for _, f := range fieldsOf(t) {
		if seen[f.name] && f.name == unknownTag {
			flaw = fmt.Errorf("a %v has two places for unknown fields; keep only that of the embedded struct that is moved", t)
		} else if seen[f.name] {
			flaw = fmt.Errorf("a %v has two fields named %s; give one a `tessel` tag", t, f.name)
		}
		seen[f.name] = true
	}
	return flaw
}

// checkEmbedded fails if a struct embeds one whose content is not in the fields that would be stored.
func checkEmbedded(t reflect.Type) error {
	for _, f := range embeddedIn(t) {
		isStruct := f.Type.Kind() == reflect.Struct && !isHandle(f.Type)
		switch {
		case f.Tag.Get("tessel") != "" && f.IsExported():
		case isStruct && f.Tag.Get("tessel") == "" && !isMarshaler(f.Type) && !isOpaque(f.Type):
			if err := checkEmbedded(f.Type); err != nil {
				return err
			}
		case isStruct || !f.IsExported():
			return fmt.Errorf("a %v would lose the %v that it embeds; give that field an exported name", t, f.Type)
		}
	}
	return nil
}

// embeddedIn lists the embedded fields of a struct, except those that are not meant to be stored.
func embeddedIn(t reflect.Type) (embedded []reflect.StructField) {
	for i := range t.NumField() {
		f := t.Field(i)
		if f.Anonymous && f.Tag.Get("tessel") != "-" && f.Type.PkgPath() != "sync" && f.Type.Size() > 0 {
			embedded = append(embedded, f)
		}
	}
	return embedded
}

func isMarshaler(t reflect.Type) bool {
	marshaler := reflect.TypeFor[encoding.TextMarshaler]()
	return t.Implements(marshaler) || reflect.PointerTo(t).Implements(marshaler)
}

// isOpaque reports whether a struct has fields, and exports none of them.
func isOpaque(t reflect.Type) bool {
	return t.NumField() > 0 && len(fieldsOf(t)) == 0
}

// checkText fails if a struct's text is only that of a field which it embeds, as when the method is
// promoted from a time.Time, and so would leave out the struct's other fields.
func checkText(v reflect.Value, text []byte) error {
	embedded := embeddedIn(v.Type())
	for _, f := range embedded {
		// This gives access to the field even if its type is not exported.
		inner := reflect.NewAt(f.Type, v.Field(f.Index[0]).Addr().UnsafePointer())
		if kind := f.Type.Kind(); kind == reflect.Pointer || kind == reflect.Interface {
			inner = inner.Elem()
		}
		marshaler, ok := inner.Interface().(encoding.TextMarshaler)
		if !ok || inner.IsNil() {
			continue
		}
		if own, _ := marshaler.MarshalText(); !bytes.Equal(own, text) {
			continue
		}
		isOther := func(other field) bool { return other.index[0] != f.Index[0] }
		if len(embedded) > 1 || slices.ContainsFunc(layoutOf(v.Type()).fields, isOther) {
			return fmt.Errorf("a %v would be stored as its %s alone; give that field a name", v.Type(), f.Name)
		}
		if inner.Kind() == reflect.Pointer && inner.Elem().Kind() == reflect.Struct {
			return checkText(inner.Elem(), text)
		}
	}
	return nil
}

// exactText returns a struct's text, or moves it to UTC if it is that of a time whose offset has
// seconds. RFC 3339 leaves those seconds out, which would change the instant.
func exactText(v reflect.Value, text []byte) []byte {
	if f, ok := v.Type().FieldByName("Time"); ok && f.Anonymous {
		v, _ = v.FieldByIndexErr(f.Index)
	}
	if v = reflect.Indirect(v); !v.IsValid() || v.Type() != reflect.TypeFor[time.Time]() {
		return text
	}
	instant := v.Interface().(time.Time)
	if _, offset := instant.Zone(); offset%60 == 0 || instant.Format(time.RFC3339Nano) != string(text) {
		return text
	}
	return instant.UTC().AppendFormat(nil, time.RFC3339Nano)
}

// isHandle reports whether t is Handle, or a struct that embeds a handle and has nothing else.
func isHandle(t reflect.Type) bool {
	return t == reflect.TypeFor[Handle]() ||
		t.Kind() == reflect.Struct && t.NumField() == 1 && t.Field(0).Anonymous && isHandle(t.Field(0).Type)
}

// encode appends one argument to the request. Writes to its buffer cannot fail.
func (e *exchange) encode(value any) error {
	switch value := value.(type) {
	case Handle:
		return e.encodeHandle(value)
	case packed:
		return e.encodePacked(&value)
	case mapKey:
		e.isInKey = true
		defer func() { e.isInKey = false }()
		return e.encodeValue(reflect.ValueOf(value.key), 0)
	}
	return e.encodeValue(reflect.ValueOf(value), 0)
}

func (e *exchange) encodeValue(v reflect.Value, depth int) error {
	if depth > maxDepth {
		return fmt.Errorf("%w: the value holds itself, or is nested too deeply", ErrBadValue)
	}
	if e.request.Len() > maxRequestBytes {
		return fmt.Errorf("%w: this is too much for one operation: a value may have 1 MiB, and a transaction 8 MiB", ErrTooLarge)
	}
	switch kind := v.Kind(); {
	case kind == reflect.Invalid:
		return e.encoder.EncodeNil()
	case kind == reflect.Pointer && !v.IsNil():
		start := e.request.Len()
		err := e.encodeValue(v.Elem(), depth+1)
		if err == nil && e.request.Bytes()[start] == msgpcode.Nil {
			return fmt.Errorf("%w: a %v that points to nil would be read back as nil", ErrBadValue, v.Type())
		}
		return err
	case kind == reflect.Interface && e.isDeclared && !v.IsNil():
		return e.encodeUntyped(v, depth+1)
	case kind == reflect.Pointer || kind == reflect.Interface:
		return e.encodeValue(v.Elem(), depth+1)
	case kind == reflect.Bool:
		return e.encoder.EncodeBool(v.Bool())
	case v.Type() == reflect.TypeFor[time.Duration]():
		return e.encodeStruct(reflect.ValueOf(spanOf(time.Duration(v.Int()))), depth+1)
	case v.CanInt():
		return e.encoder.EncodeInt(v.Int())
	case v.CanUint():
		return e.encoder.EncodeUint(v.Uint())
	case v.CanFloat():
		if kind == reflect.Float32 && !e.isInRecord {
			e.noteWritten(looseFloats)
		}
		return e.encoder.EncodeFloat64(v.Float())
	case kind == reflect.String:
		return e.encodeText(v.String())
	case kind == reflect.Slice && isBytes(v.Type()):
		e.encoder.EncodeBytesLen(v.Len())
		e.request.Write(v.Bytes())
		return nil
	case kind == reflect.Array && isBytes(v.Type()):
		content := make([]byte, v.Len())
		reflect.Copy(reflect.ValueOf(content), v)
		return e.encodeValue(reflect.ValueOf(content), depth)
	case kind == reflect.Array && v.Type().Elem() == reflect.TypeFor[KeyEntry]():
		err := e.encoder.EncodeMapLen(v.Len())
		for i := 0; i < 2*v.Len() && err == nil; i++ {
			err = e.encodeValue(v.Index(i/2).Field(i%2), depth+1)
		}
		return err
	case kind == reflect.Slice || kind == reflect.Array:
		err := e.encoder.EncodeArrayLen(v.Len())
		for i := 0; i < v.Len() && err == nil; i++ {
			err = e.encodeValue(v.Index(i), depth+1)
		}
		return err
	case kind == reflect.Map:
		return e.encodeMap(v, depth+1)
	case kind == reflect.Struct:
		return e.encodeStruct(v, depth+1)
	}
	return fmt.Errorf("%w: a %v cannot be stored", ErrBadValue, v.Type())
}

// encodeUntyped encodes what an interface holds. Nothing of its type is stored, so it is read with none.
func (e *exchange) encodeUntyped(v reflect.Value, depth int) error {
	if v.NumMethod() > 0 && !(isHandle(v.Elem().Type()) && reflect.TypeFor[Handle]().Implements(v.Type())) {
		return fmt.Errorf("%w: a %v could not be read back as a %v, since its type is not stored; "+
			"declare a struct with a pointer for each case", ErrBadValue, v.Elem().Type(), v.Type())
	}
	e.isDeclared = false
	err := e.encodeValue(v.Elem(), depth)
	e.isDeclared = true
	return err
}

// isBytes reports whether t is stored as bytes, and not as a list.
func isBytes(t reflect.Type) bool {
	return t.Kind() == reflect.Slice && t.Elem().Kind() == reflect.Uint8 ||
		t.Kind() == reflect.Array && t.Elem() == reflect.TypeFor[byte]()
}

func (e *exchange) encodeText(text string) error {
	if !e.isComparing && !utf8.ValidString(text) {
		return fmt.Errorf("%w: a string must be UTF-8; store other bytes as a []byte", ErrBadValue)
	}
	return e.encoder.EncodeString(text)
}

// encodeMap sorts the entries, so that the same map is always the same bytes and wakes no one.
func (e *exchange) encodeMap(v reflect.Value, depth int) error {
	e.encoder.EncodeMapLen(v.Len())
	type entry struct {
		from, to int    // Its place in the request.
		records  [2]int // The same in e.written.
	}
	start, entries := e.request.Len(), make([]entry, 0, v.Len())
	for key, value := range v.Seq2() {
		from, first := e.request.Len(), len(e.written)
		for _, part := range []reflect.Value{key, value} {
			if err := e.encodeValue(part, depth); err != nil {
				return err
			}
		}
		entries = append(entries, entry{from, e.request.Len(), [2]int{first, len(e.written)}})
	}
	unsorted := bytes.Clone(e.request.Bytes()[start:])
	bytesOf := func(it entry) []byte { return unsorted[it.from-start : it.to-start] }
	slices.SortFunc(entries, func(a, b entry) int { return bytes.Compare(bytesOf(a), bytesOf(b)) })
	e.request.Truncate(start)
	for _, it := range entries {
		for i := it.records[0]; i < it.records[1]; i++ {
			e.written[i].start += e.request.Len() - it.from
		}
		e.request.Write(bytesOf(it))
	}
	return nil
}

func (e *exchange) encodeStruct(v reflect.Value, depth int) (err error) {
	if v.Type() == reflect.TypeFor[encoded]() {
		it := v.Interface().(encoded)
		e.request.Write(it.bytes)
		e.written = append(e.written, it.records...)
		return nil
	}
	if isHandle(v.Type()) {
		return e.encodeHandle(v.Interface().(Variable).Untyped())
	}
	layout := layoutOf(v.Type())
	if layout.isDeclared {
		e.isDeclared = true
		err = e.encodeValue(v.Field(0), depth)
		e.isDeclared = false
		return err
	}
	start, first := e.request.Len(), len(e.written)
	if !e.isInRecord || layout.of != reflect.TypeFor[time.Time]() { // A time's loss is its record's.
		e.noteWritten(layout)
	}
	switch {
	case layout.isMarshaler && e.isDeclared && !layout.readsText:
		err = fmt.Errorf("%w: a %v is stored as its text, and needs UnmarshalText to be read back", ErrBadValue, v.Type())
	case layout.isMarshaler:
		if e.isComparing && layout.readsText && len(e.written) > first {
			e.written[first].text = v
		}
		err = e.encodeMarshaled(v)
	case layout.flaw != nil:
		err = fmt.Errorf("%w: %w", ErrBadValue, layout.flaw)
	case layout.isOpaque:
		err = fmt.Errorf("%w: a %v has no exported field", ErrBadValue, v.Type())
	default:
		wasInRecord := e.isInRecord
		e.isInRecord = true
		err = e.encodeFields(v, layout, depth)
		e.isInRecord = wasInRecord
	}
	if err != nil && e.isComparing {
		return e.encodeAsLost(start, e.written[first:])
	}
	return err
}

func (e *exchange) encodeFields(v reflect.Value, layout *layout, depth int) error {
	fields, unknown := layout.fields, map[string]any(nil)
	if layout.unknown != nil {
		fields, unknown = layout.sorted, v.FieldByIndex(layout.unknown).Interface().(map[string]any)
	}
	var others []string
	for name := range unknown {
		if !slices.ContainsFunc(fields, func(f field) bool { return f.name == name }) {
			others = append(others, name)
		}
	}
	slices.SortFunc(others, compareNames)
	err := e.encoder.EncodeMapLen(len(fields) + len(others))
	for err == nil && len(fields)+len(others) > 0 {
		if len(others) == 0 || len(fields) > 0 && compareNames(fields[0].name, others[0]) < 0 {
			e.encoder.EncodeString(fields[0].name)
			err, fields = e.encodeValue(v.FieldByIndex(fields[0].index), depth), fields[1:]
		} else if err = e.encodeText(others[0]); err == nil {
			value := unknown[others[0]]
			err, others = e.encodeValue(reflect.ValueOf(&value).Elem(), depth), others[1:]
		}
	}
	return err
}

// encodeMarshaled stores a TextMarshaler as its text.
func (e *exchange) encodeMarshaled(v reflect.Value) (err error) {
	if e.isComparing {
		defer func() {
			if recover() != nil { // The program is only reading, so this must not fail its call.
				err = ErrBadValue
			}
		}()
	}
	pointer := reflect.New(v.Type())
	pointer.Elem().Set(v)
	text, err := pointer.Interface().(encoding.TextMarshaler).MarshalText()
	if err == nil {
		text, err = exactText(v, text), checkText(pointer.Elem(), text)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBadValue, err)
	}
	if e.isInKey {
		e.encodeMark(v)
	}
	return e.encodeText(string(text))
}

func isDecimal(t reflect.Type) bool {
	return t.Name() == "Decimal" && t.Kind() == reflect.Struct && isMarshaler(t)
}

// encodeMark starts a marked array, if the value whose text will follow is a time or a decimal.
func (e *exchange) encodeMark(v reflect.Value) {
	mark := byte('t')
	if isDecimal(v.Type()) {
		mark = 'd'
	} else if _, isTime := v.Interface().(interface{ UTC() time.Time }); !isTime {
		return
	}
	e.encoder.EncodeArrayLen(2)
	e.encoder.EncodeExtHeader(markExtension, 1)
	e.request.WriteByte(mark)
}

// encodeHandle stores the zero handle as nil.
func (e *exchange) encodeHandle(h Handle) error {
	if h.ref == nil {
		return e.encoder.EncodeNil()
	}
	if h.ref.closed.Load() {
		return fmt.Errorf("%w: the handle %v has been closed", ErrMisuse, h)
	}
	e.handles = append(e.handles, h)
	return e.encodePacked(&h.ref.packed)
}

func (e *exchange) encodePacked(p *packed) error {
	e.encoder.EncodeExtHeader(handleExtension, len(p))
	e.request.Write(p[:])
	return nil
}
