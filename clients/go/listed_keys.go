package tessel

import (
	"fmt"
	"slices"
	"strings"
)

// A key that has been listed may be encoded otherwise than it is stored, if its struct has more fields or fewer. So
// the process remembers how it is stored, and gives the map both spellings.

// listedKeys has those stored forms. One is empty if an attempt has read two keys as the same.
var listedKeys recent[string]

// An entryKey is where the key of an [Entry] is decoded to.
type entryKey struct{ pointer any }

func (e *exchange) decodeKey(it entryKey) error {
	start, flaws := e.reply, e.count+len(e.losses)
	err := e.decode(it.pointer)
	if err != nil || e.table == (packed{}) || e.count+len(e.losses) == flaws {
		return err
	}
	bytes := make([]byte, start.Len()-e.reply.Len())
	_, _ = start.Read(bytes)
	at, stored := homed{e.table, it.pointer, nil}.home(), string(bytes)
	e.attempt.Lock()
	defer e.attempt.Unlock()
	if other, isListed := e.attempt.keys[at]; isListed && other != stored {
		stored = ""
	}
	e.attempt.keys = with(e.attempt.keys, at, stored)
	listedKeys.put(at, stored)
	return nil
}

// spelled is key, or its spellings if it was listed from another form.
func spelled(table packed, key any) any {
	if !listedKeys.hasAny.Load() {
		return key
	}
	own := encodeNow(mapKey{key})
	stored, isListed := listedKeys.get(home{table, string(own.bytes)})
	if !isListed {
		return key
	}
	if stored == "" {
		own.err = fmt.Errorf("%w: the key %v stands for several entries, whose keys have fields that a %[2]T lacks", ErrMisuse, key)
	}
	const arrayOfFour, extensionOfOne = 0x94, 0xd4
	start := []byte{arrayOfFour, extensionOfOne, markExtension, 'o'}
	own.bytes, own.records = slices.Concat(start, own.bytes, []byte(stored), own.bytes), nil
	return own
}

// spellKeys gives the keys of a request their spellings.
func spellKeys(verb string, arguments []any) {
	if !listedKeys.hasAny.Load() || len(arguments) < 2 {
		return
	}
	table, _ := arguments[0].(Handle)
	given, hasKeys := arguments[1].(mapKey)
	if hasKeys && strings.HasSuffix(verb, "_many") {
		keys := slices.Clone(given.key.([]any))
		for i, key := range keys {
			keys[i] = spelled(keyOf(table), key)
		}
		arguments[1] = mapKey{keys}
	} else if hasKeys {
		arguments[1] = mapKey{spelled(keyOf(table), given.key)}
	}
}
