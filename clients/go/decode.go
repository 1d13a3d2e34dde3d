package tessel

import (
	"encoding"
	"errors"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"slices"
	"time"

	"github.com/vmihailenco/msgpack/v5/msgpcode"
)

// A tuple has a pointer for each item of an array. Decoding nil into a tuple changes nothing.
type tuple []any

// An ifItFits has a pointer to decode into. A value of another type is skipped.
type ifItFits struct{ pointer any }

// decode reads the reply's next value into what result points to.
func (e *exchange) decode(result any) error {
	if found, ok := result.(*results); ok {
		return found.decode(e)
	}
	if it, ok := result.(listedKey); ok {
		return e.decodeKey(it)
	}
	if maybe, ok := result.(ifItFits); ok {
		reply, losses := e.reply, e.losses
		if e.decode(maybe.pointer) == nil {
			return nil
		}
		e.reply, e.losses = reply, losses
		return e.decoder.Skip()
	}
	if parts, ok := result.(tuple); ok {
		count, err := e.decoder.DecodeArrayLen()
		if count >= 0 && count != len(parts) {
			err = fmt.Errorf("%w: found %d items, not %d", ErrWrongType, count, len(parts))
		}
		for i := 0; i < count && err == nil; i++ {
			err = e.decode(parts[i])
			if key, ok := parts[0].(listedKey); ok && err != nil && i > 0 {
				err = fmt.Errorf("%w (in the entry with the key %.200s)", err, key)
			}
		}
		return err
	}
	v := reflect.ValueOf(result).Elem()
	err := e.decodeValue(v)
	if err != nil && !errors.Is(err, ErrWrongType) {
		return fmt.Errorf("%w: the value is not a %v: %w", ErrWrongType, v.Type(), err)
	}
	return err
}

func (e *exchange) decodeValue(v reflect.Value) error {
	code, err := e.decoder.PeekCode()
	if err != nil {
		return err
	}
	// Of the structs, only this package's own are read from an array.
	if kind := v.Kind(); !e.isInRecord && (kind == reflect.Float32 || kind == reflect.Struct && !isArray(code) && !isHandle(v.Type())) {
		return e.decodeAndCompare(v)
	}
	switch kind := v.Kind(); {
	case code == msgpcode.Nil:
		if kind == reflect.Slice || kind == reflect.Map {
			// It would be written back as an empty one.
			return fmt.Errorf("found nil in place of a %v; declare it as a *%[1]v", v.Type())
		}
		if !isNilable(v.Type()) {
			return fmt.Errorf("found nil in place of a %v", v.Type())
		}
		v.SetZero()
		return e.decoder.DecodeNil()
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		return e.decodeValue(v.Elem())
	case kind == reflect.Interface:
		return e.decodeAny(v, code)
	case v.Type() == reflect.TypeFor[time.Duration]():
		stored, err := decodeAs[span](e)
		v.SetInt(stored.Secs*1e9 + stored.Nanos)
		if err == nil && spanOf(time.Duration(v.Int())) != stored {
			return errors.New("found a span that a time.Duration cannot hold")
		}
		return err
	case msgpcode.IsExt(code) && isHandle(v.Type()):
		return e.decodeHandle(v)
	case isArray(code) && isBytes(v.Type()):
		// It would be written back as bytes.
		return fmt.Errorf("found a list in place of a %v; declare it as a slice of a wider type, such as []uint16", v.Type())
	case isArray(code) && (kind == reflect.Slice || kind == reflect.Array || kind == reflect.Struct):
		return e.decodeItems(v)
	case isMap(code) && kind == reflect.Map:
		return e.decodeMap(v)
	case isMap(code) && kind == reflect.Struct && !isHandle(v.Type()):
		return e.decodeStruct(v)
	case isArray(code) || isMap(code) || msgpcode.IsExt(code):
		return fmt.Errorf("found an array, a map or a handle in place of a %v", v.Type())
	case kind == reflect.String && msgpcode.IsString(code):
		text, err := e.decoder.DecodeString()
		v.SetString(text)
		return err
	}
	scalar, err := e.decodeScalar(code)
	if err != nil {
		return err
	}
	return assign(v, scalar)
}

// decodeScalar gives an integer as an int64, or as a uint64 if it is too large for that.
func (e *exchange) decodeScalar(code byte) (any, error) {
	if msgpcode.IsBin(code) {
		return e.decoder.DecodeBytes()
	}
	scalar, err := e.decoder.DecodeInterfaceLoose()
	if number, ok := scalar.(uint64); ok && number <= math.MaxInt64 {
		return int64(number), err
	}
	return scalar, err
}

func assign(v reflect.Value, scalar any) error {
	from := reflect.ValueOf(scalar)
	switch text, isText := scalar.(string); {
	case from.Type() == v.Type():
		v.Set(from)
		return nil
	case from.CanInt() && v.CanInt() && !v.OverflowInt(from.Int()),
		from.CanInt() && v.CanUint() && from.Int() >= 0 && !v.OverflowUint(uint64(from.Int())),
		from.CanUint() && v.CanUint() && !v.OverflowUint(from.Uint()),
		from.CanFloat() && v.CanFloat() && !v.OverflowFloat(from.Float()),
		from.CanInt() && v.CanFloat() && holdsExactly(v, new(big.Float).SetInt64(from.Int())),
		from.CanUint() && v.CanFloat() && holdsExactly(v, new(big.Float).SetUint64(from.Uint())),
		from.Kind() == v.Kind() && !from.CanFloat() && from.CanConvert(v.Type()):
		v.Set(from.Convert(v.Type()))
		return nil
	case from.Kind() == reflect.Slice && v.Kind() == reflect.Array && from.Len() == v.Len() && from.CanConvert(v.Type()):
		v.Set(from.Convert(v.Type()))
		return nil
	case from.Kind() == reflect.Slice && v.Kind() == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		v.SetBytes(from.Bytes())
		return nil
	case isText && v.Kind() == reflect.Struct:
		if unmarshaler, ok := v.Addr().Interface().(encoding.TextUnmarshaler); ok {
			return unmarshaler.UnmarshalText([]byte(text))
		}
	}
	return fmt.Errorf("found %.40v in place of a %v", fmt.Sprint(scalar), v.Type())
}

// holdsExactly reports whether the float v has enough bits of precision for an integer.
func holdsExactly(v reflect.Value, integer *big.Float) bool {
	if v.Kind() == reflect.Float32 {
		return integer.MinPrec() <= 24
	}
	return integer.MinPrec() <= 53
}

// decodeAny gives a map as a map[string]any if all its keys are strings, and else as a map[any]any.
func (e *exchange) decodeAny(v reflect.Value, code byte) (err error) {
	var value any
	switch {
	case msgpcode.IsExt(code):
		value, err = decodeAs[Handle](e)
	case isArray(code):
		value, err = decodeAs[[]any](e)
	case isMap(code):
		var entries map[any]any
		entries, err = decodeAs[map[any]any](e)
		value = withStringKeys(entries)
	default:
		value, err = e.decodeScalar(code)
	}
	if err != nil {
		return err
	}
	if !reflect.TypeOf(value).AssignableTo(v.Type()) {
		return fmt.Errorf("found a %T in place of a %v", value, v.Type())
	}
	v.Set(reflect.ValueOf(value))
	return nil
}

func decodeAs[T any](e *exchange) (value T, err error) {
	err = e.decodeValue(reflect.ValueOf(&value).Elem())
	return value, err
}

func withStringKeys(entries map[any]any) any {
	record := make(map[string]any, len(entries))
	for key, value := range entries {
		name, ok := key.(string)
		if !ok {
			return entries
		}
		record[name] = value
	}
	return record
}

func (e *exchange) decodeHandle(v reflect.Value) error {
	var p packed
	if extension, length, _ := e.decoder.DecodeExtHeader(); extension != handleExtension || length != len(p) {
		return errors.New("found an unknown MessagePack extension")
	}
	e.reply.Read(p[:])
	h, err := hold(p)
	v.Addr().Interface().(interface{ set(Handle) }).set(h)
	return err
}

func (e *exchange) decodeItems(v reflect.Value) error {
	if entry, ok := v.Addr().Interface().(interface{ fields() tuple }); ok {
		return e.decode(entry.fields())
	}
	count, err := e.decoder.DecodeArrayLen()
	if v.Kind() == reflect.Slice {
		v.Set(reflect.MakeSlice(v.Type(), count, count))
	} else if v.Kind() == reflect.Struct || v.Len() != count {
		return fmt.Errorf("found an array of %d in place of a %v", count, v.Type())
	}
	for i := 0; i < count && err == nil; i++ {
		err = e.decodeValue(v.Index(i))
	}
	return err
}

func (e *exchange) decodeMap(v reflect.Value) error {
	count, err := e.decoder.DecodeMapLen()
	v.Set(reflect.MakeMapWithSize(v.Type(), count))
	for range count {
		key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		if key.Type() == reflect.TypeFor[any]() {
			err = e.decodeUntypedKey(key)
		} else {
			err = e.decodeValue(key)
		}
		if err == nil {
			err = e.decodeValue(value)
		}
		if err != nil {
			return err
		}
		if !key.Comparable() {
			return errors.New("found a key that Go cannot hash; give the map a type of key")
		}
		v.SetMapIndex(key, value)
	}
	if v.Len() < count {
		return fmt.Errorf("found keys that are equal in a %v", v.Type())
	}
	return err
}

// A KeyEntry is an entry of a map or struct that is the key of a map[any]any. Go cannot hash a map, so
// such a key is read as an array of these. An array of them is stored as a map.
type KeyEntry struct{ Key, Value any }

// decodeUntypedKey is decodeAny, but it gives arrays, which Go can hash, in place of slices and maps.
func (e *exchange) decodeUntypedKey(v reflect.Value) error {
	newArray := func(length int, of reflect.Type) reflect.Value {
		return reflect.New(reflect.ArrayOf(length, of)).Elem()
	}
	var key reflect.Value
	code, err := e.decoder.PeekCode()
	switch {
	case msgpcode.IsBin(code):
		var content []byte
		content, err = e.decoder.DecodeBytes()
		key = newArray(len(content), reflect.TypeFor[byte]())
		copy(key.Bytes(), content)
	case isArray(code):
		count, _ := e.decoder.DecodeArrayLen()
		key = newArray(count, reflect.TypeFor[any]())
		for i := 0; i < count && err == nil; i++ {
			err = e.decodeUntypedKey(key.Index(i))
		}
	case isMap(code):
		count, _ := e.decoder.DecodeMapLen()
		key = newArray(count, reflect.TypeFor[KeyEntry]())
		for i := 0; i < 2*count && err == nil; i++ {
			err = e.decodeUntypedKey(key.Index(i / 2).Field(i % 2))
		}
	default:
		return e.decodeValue(v)
	}
	v.Set(key)
	return err
}

// isNilable reports whether a field of this type may be missing from a stored record.
func isNilable(t reflect.Type) bool {
	kind := t.Kind()
	return kind == reflect.Pointer || kind == reflect.Interface || kind == reflect.Slice || kind == reflect.Map || isHandle(t)
}

// decodeStruct skips the stored fields that the struct lacks, unless it has a place for them.
func (e *exchange) decodeStruct(v reflect.Value) error {
	layout := layoutOf(v.Type())
	if layout.flaw != nil {
		return layout.flaw
	}
	count, err := e.decoder.DecodeMapLen()
	fields := layout.fields
	found := make([]bool, len(fields))
	for left := count; left > 0 && err == nil; left-- {
		if code, _ := e.decoder.PeekCode(); !msgpcode.IsString(code) {
			return fmt.Errorf("found a map with a key that is not text in place of a %v", v.Type())
		}
		var name string
		if name, err = e.decoder.DecodeString(); err != nil {
			break
		}
		if i := slices.IndexFunc(fields, func(f field) bool { return f.name == name }); i >= 0 && name != unknownTag {
			found[i] = true
			if err = e.decodeValue(v.FieldByIndex(fields[i].index)); err != nil {
				err = fmt.Errorf("in the field %q: %w", name, err)
			}
		} else if layout.unknown != nil {
			unknown := v.FieldByIndex(layout.unknown)
			if unknown.IsNil() {
				unknown.Set(reflect.ValueOf(map[string]any{}))
			}
			unknown.Interface().(map[string]any)[name], err = decodeAs[any](e)
			e.noteKept(layout, name)
		} else {
			err = e.decoder.Skip()
		}
	}
	if err != nil {
		return err
	}
	if layout.isOpaque || count > 0 && len(fields) > 0 && layout.unknown == nil && !slices.Contains(found, true) {
		return fmt.Errorf("found a map with no field of a %v; give each its stored name in a `tessel` tag", v.Type())
	}
	// A zero in place of a field that is not stored would pass for one that was.
	for i, f := range fields {
		if found[i] || f.name == unknownTag && layout.unknown != nil {
			continue
		}
		if !isNilable(v.FieldByIndex(f.index).Type()) {
			return fmt.Errorf("found no field %s of a %v; give it its stored name in a `tessel` tag, or make it a pointer if it may be absent", f.name, v.Type())
		}
	}
	return nil
}

func isArray(code byte) bool {
	return msgpcode.IsFixedArray(code) || code == msgpcode.Array16 || code == msgpcode.Array32
}

func isMap(code byte) bool {
	return msgpcode.IsFixedMap(code) || code == msgpcode.Map16 || code == msgpcode.Map32
}
