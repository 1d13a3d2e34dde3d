package tessel

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/vmihailenco/msgpack/v5"
	"github.com/vmihailenco/msgpack/v5/msgpcode"
)

// A key is read as leniently as a value, but is found by its bytes. So a key whose struct has more fields or fewer is
// read as a key that is stored elsewhere. To use that would miss the entry, make a second one, or change another's. Nor
// can it be sent to the listed entry, since nothing tells it from an equal key that the program has made. So the attempt
// that has listed it refuses it.

// mostMisread is more keys than a transaction can list. A snapshot has no such limit.
const mostMisread = 1 << 18

// misreadKeys are such keys of one map, as they would be stored.
type misreadKeys struct {
	of      reflect.Type
	encoded map[string]bool
}

// An entryKey is where the key of an [Entry] is decoded to.
type entryKey struct{ pointer any }

func (e *exchange) decodeKey(it entryKey) error {
	start, flaws := e.reply, e.count+len(e.losses)
	err := e.decode(it.pointer)
	if err != nil || e.table == (packed{}) || e.count+len(e.losses) == flaws {
		return err
	}
	own := encodeNow(it.pointer)
	if own.err != nil || outline(msgpack.NewDecoder(&start)) == outline(msgpack.NewDecoder(bytes.NewReader(own.bytes))) {
		return nil
	}
	at := homed{e.table, it.pointer, nil}.home()
	e.attempt.Lock()
	defer e.attempt.Unlock()
	if len(e.attempt.misread[e.table].encoded) == mostMisread {
		return nil
	}
	encoded := with(e.attempt.misread[e.table].encoded, at.key, true)
	e.attempt.misread = with(e.attempt.misread, e.table, misreadKeys{reflect.TypeOf(it.pointer).Elem(), encoded})
	return nil
}

// outline describes the fields, lists and nils of the next value. Keys whose outlines differ are never equal.
func outline(d *msgpack.Decoder) string {
	var parts []string
	switch code, _ := d.PeekCode(); {
	case msgpcode.IsFixedMap(code) || code == msgpcode.Map16 || code == msgpcode.Map32:
		count, _ := d.DecodeMapLen()
		for range count {
			var name string
			if code, _ := d.PeekCode(); msgpcode.IsString(code) {
				name, _ = d.DecodeString()
			} else {
				name = outline(d)
			}
			parts = append(parts, name+":"+outline(d))
		}
		slices.Sort(parts)
		return "{" + strings.Join(parts, ",") + "}"
	case msgpcode.IsFixedArray(code) || code == msgpcode.Array16 || code == msgpcode.Array32:
		count, _ := d.DecodeArrayLen()
		for range count {
			parts = append(parts, outline(d))
		}
		return "[" + strings.Join(parts, ",") + "]"
	default:
		_ = d.Skip()
		return fmt.Sprint(code == msgpcode.Nil)
	}
}

// checkKeys refuses a request that has such a key.
func (a *attemptForms) checkKeys(verb string, arguments []any) error {
	if len(arguments) < 2 {
		return nil
	}
	table, _ := arguments[0].(Handle)
	given, hasKeys := arguments[1].(mapKey)
	a.Lock()
	defer a.Unlock()
	misread, hasAny := a.misread[keyOf(table)]
	if !hasKeys || !hasAny {
		return nil
	}
	keys := []any{given.key}
	if strings.HasSuffix(verb, "_many") {
		keys, _ = given.key.([]any)
	}
	for _, key := range keys {
		if reflect.TypeOf(key) != misread.of {
			// A program that removes an entry through another type knows how its keys are stored.
			if verb == "map.remove" {
				delete(a.misread, keyOf(table))
			}
		} else if misread.encoded[string(encodeNow(mapKey{key}).bytes)] {
			return fmt.Errorf("%w: the key %v was listed from a key that a %[2]T would store otherwise, so it would "+
				"miss that entry; use the entry through a handle with no type", ErrMisuse, key)
		}
	}
	return nil
}
