package tessel

import (
	"hash/maphash"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// Some Go values stand for several stored ones. A nil slice is usually stored as an empty list, but it is
// also what nil and a missing field are read as. So this package remembers the unusual forms that it has
// read, and a rewrite leaves alone what the body did not change. A value is written in the forms of:
//
//   - the variable or entry that it replaces, as this process last read it;
//   - failing that, for a struct, an equal one that the attempt has read;
//   - failing that, for the fields of a struct, what the attempt has taken from anywhere.
//
// If the parts of a value differ in their forms, one gets the unusual form only if it is at an index, key or
// field that had it, or is a struct that has moved unchanged.

// An unusual form is one that a Go value is stored in only where it has been read from that.
type unusual int

const (
	asNil      unusual = iota // A nil slice or map.
	asList                    // Bytes, as a list of numbers.
	asMissing                 // A nil field, which is left out.
	asPresent                 // A field that is not. This and the next two show that other items differ.
	besideNil                 // A slice or map that is not nil.
	besideList                // Bytes that are not a list.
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
	at     uint64 // One more than its trail, or the hash of its struct, or zero for anywhere.
}

// forms are the sightings in one stored value. They do not change once that has been read.
type forms map[sighting]bool

// A home is a variable, or one entry of a map.
type home struct {
	variable packed
	key      string
}

// A homed is a value to encode, or a pointer to decode into, with its variable and any key.
type homed struct {
	variable   packed
	key, value any
}

func (h homed) home() home { return home{h.variable, string(encodeNow(mapKey{h.key}).bytes)} }

// A likeness is a struct, as it would be stored in the usual forms.
type likeness struct {
	of    reflect.Type
	bytes string
}

func likenessOf(v reflect.Value) likeness {
	return likeness{v.Type(), string(encodeNow(reflected{v}).bytes)}
}

func (it likeness) hash() uint64 { return maphash.String(trailSeed, it.bytes) }

// A blank is a field of a struct that has been read as nil, and whether it was [asMissing] or [asPresent].
type blank struct {
	record reflect.Value
	sighting
}

// attemptForms are those that one attempt has read.
type attemptForms struct {
	sync.Mutex
	byHome   map[home]forms
	byRecord map[likeness]forms
	taken    forms
	// A snapshot writes nothing and has no limit of size, so it keeps no forms of its own.
	isSnapshot bool
}

// rememberedHomes is how many homes with unusual forms the process remembers, at least.
const rememberedHomes = 100_000

// processForms are those that any attempt has read.
var processForms struct {
	sync.Mutex
	hasAny       atomic.Bool
	newer, older map[home]forms
}

func (a *attemptForms) remember(at home, found forms) {
	if !a.isSnapshot {
		a.Lock()
		a.byHome = with(a.byHome, at, found)
		a.Unlock()
	}

	p := &processForms
	p.Lock()
	defer p.Unlock()
	delete(p.older, at)
	if delete(p.newer, at); found == nil {
		return
	}
	if len(p.newer) == rememberedHomes {
		p.older, p.newer = p.newer, nil
	}
	p.newer = with(p.newer, at, found)
}

func (a *attemptForms) recall(at home) (found forms, isKnown bool) {
	a.Lock()
	found, isKnown = a.byHome[at]
	a.Unlock()

	processForms.Lock()
	defer processForms.Unlock()
	for _, all := range []map[home]forms{processForms.newer, processForms.older} {
		if !isKnown {
			found, isKnown = all[at]
		}
	}
	return found, isKnown
}

func with[M ~map[K]V, K comparable, V any](all M, key K, value V) M {
	if all == nil {
		all = M{}
	}
	all[key] = value
	return all
}

// formCoder is the part of an exchange that finds and restores forms. It does nothing outside an attempt.
type formCoder struct {
	attempt *attemptForms
	place   place
	// The map that a request is about, and its keys if the reply has their positions.
	table packed
	keys  []any
	// What is being written uses these forms.
	wanted forms
	// Whether those are of what it replaces, and whether the attempt has read its innermost struct with unusual forms.
	isAtHome, isUnchanged bool
	// A hash of the indexes, keys and fields that lead to what is being read or written.
	trail uint64
	// What is being read has these forms so far, in these structs.
	found   forms
	count   int
	records []reflect.Value
	blanks  []blank
	// Those of the last value that has been read whole.
	latest forms
}

// withHomes prepares for a request of an attempt. It gives each value of the request and its reply a home.
func (c *formCoder) withHomes(a *attemptForms, verb string, result any, arguments []any) (any, []any) {
	c.attempt = a
	a.Lock()
	c.wanted = a.taken
	a.Unlock()
	if verb == "scan" {
		verb = "map.entries" // Only the items of a map are read as entries.
	}
	kind, action, _ := strings.Cut(verb, ".")
	if len(arguments) == 0 || !slices.Contains([]string{"var", "mvar", "copied", "map"}, kind) {
		return result, arguments
	}
	handle, _ := arguments[0].(Handle)
	variable, last := keyOf(handle), len(arguments)-1
	var key any
	if given, ok := arguments[min(1, last)].(mapKey); ok {
		key = given.key
	}
	switch action {
	case "write", "put", "insert":
		arguments[last] = homed{variable, key, arguments[last]}
	case "read", "take", "get", "wait_for", "remove":
		if result != nil {
			result = homed{variable, key, result}
		}
	case "insert_many":
		values := slices.Clone(arguments[last].([]any))
		for i, key := range key.([]any) {
			values[i] = homed{variable, key, values[i]}
		}
		arguments[last] = values
	case "get_many":
		c.table, c.keys = variable, key.([]any)
	case "entries", "page", "range", "range_page", "first", "last":
		c.table = variable
	}
	return result, arguments
}

// inEntry gives a home to the value of an entry that is being read, once its key has been.
func (c *formCoder) inEntry(key, value any) any {
	if c.table == (packed{}) {
		return value
	}
	if c.keys != nil {
		key = c.keys[*key.(*int)]
	}
	return homed{c.table, key, value}
}

// An entryValue is where the value of an [Entry] is decoded to. Both its parts are pointers.
type entryValue struct{ key, value any }

func (e *exchange) decodeHomed(it homed) error {
	table, trail := e.table, e.trail
	e.table, e.trail, e.found, e.count = packed{}, 0, nil, 0 // The value may have entries of its own.
	err := e.decode(it.value)
	e.endValue()
	if e.table, e.trail = table, trail; err == nil && processForms.hasAny.Load() {
		e.attempt.remember(it.home(), e.latest)
	}
	return err
}

// endValue notes the forms of the value that has just been read, for each of its structs. Other goroutines
// can then see them, so the rest of the reply must not add to them.
func (c *formCoder) endValue() {
	if c.count == 0 {
		c.found = nil
	}
	for _, it := range c.blanks {
		if c.found.hasBothFor(it.within, it.of) {
			it.at = likenessOf(it.record).hash()
			c.found[it.sighting] = true
		}
	}
	if maps.Equal(c.found, c.latest) {
		c.found = c.latest // The entries of a page are mostly alike, and the process may remember them all.
	}
	if c.attempt != nil && c.attempt.isSnapshot {
		c.records = nil
	}
	for _, v := range c.records {
		it := likenessOf(v)
		c.attempt.Lock()
		c.attempt.byRecord = with(c.attempt.byRecord, it, c.found)
		c.attempt.Unlock()
	}
	c.latest, c.found, c.count, c.records, c.blanks = c.found, nil, 0, nil, nil
}

// hasBothFor reports whether a field is missing from some structs of the value, and not from others.
func (f forms) hasBothFor(within place, of reflect.Type) bool {
	return f[sighting{within, of, asMissing, 0}] && f[sighting{within, of, asPresent, 0}]
}

// endReply follows a request that has succeeded. What it has taken is likely to be changed and stored elsewhere.
func (c *formCoder) endReply(verb string) {
	_, action, _ := strings.Cut(verb, ".")
	if c.count > 0 {
		c.endValue()
	}
	if c.latest == nil || verb != "chan.read" && !slices.Contains([]string{"take", "pop", "remove"}, action) {
		return
	}
	taken := maps.Clone(c.latest)
	maps.DeleteFunc(taken, func(it sighting, _ bool) bool { return it.within == place{} || it.form == asMissing })
	c.attempt.Lock()
	defer c.attempt.Unlock()
	maps.Copy(taken, c.attempt.taken)
	c.attempt.taken = taken
}

func (e *exchange) encodeHomed(it homed, depth int) error {
	outer, trail := e.wanted, e.trail
	defer func() { e.wanted, e.trail, e.isAtHome = outer, trail, false }()
	e.trail = 0
	if processForms.hasAny.Load() {
		attempt := e.attempt
		if attempt == nil {
			attempt = new(attemptForms) // A load has none.
		}
		if found, isKnown := attempt.recall(it.home()); isKnown {
			e.wanted, e.isAtHome = found, true
		}
	}
	return e.encodeValue(reflect.ValueOf(it.value), depth)
}

// enterStruct chooses the forms in which to write a struct.
func (c *formCoder) enterStruct(v reflect.Value) {
	if c.attempt == nil || !processForms.hasAny.Load() {
		return
	}
	c.attempt.Lock()
	isAnyKnown := c.attempt.byRecord != nil
	c.attempt.Unlock()
	if !isAnyKnown {
		return
	}
	it := likenessOf(v)
	c.attempt.Lock()
	defer c.attempt.Unlock()
	found, ok := c.attempt.byRecord[it]
	if c.isUnchanged = ok; ok && !c.isAtHome {
		c.wanted = found
	}
}

// inItem encodes or decodes an item. A trail ignores leading zeros, since a reply may wrap its value in a list.
func (c *formCoder) inItem(step uint64, code func() error) error {
	outer := c.trail
	c.trail = outer*1_000_003 + step
	err := code()
	c.trail = outer
	return err
}

var trailSeed = maphash.MakeSeed()

// stepTo returns what a map's key adds to a trail. Keys of the type any are not told apart.
func stepTo(key reflect.Value) uint64 {
	switch {
	case key.Kind() == reflect.String:
		return maphash.String(trailSeed, key.String())
	case key.CanInt():
		return uint64(key.Int())
	case key.CanUint():
		return key.Uint()
	case key.Kind() != reflect.Interface && key.CanInterface() && key.Comparable():
		return maphash.Comparable(trailSeed, key.Interface())
	}
	return 0
}

// noteForm records the form that v is being read from.
func (c *formCoder) noteForm(v reflect.Value, form unusual) {
	if c.attempt == nil {
		return
	}
	if c.found = with(c.found, sighting{c.place, v.Type(), form, 0}, true); form <= asMissing {
		c.found[sighting{c.place, v.Type(), form, c.trail + 1}] = true
		c.count++
		processForms.hasAny.Store(true)
	}
}

// noteField records whether a field that may be nil was stored, once its struct has been read.
func (c *formCoder) noteField(record reflect.Value, f field, form unusual) {
	if c.attempt == nil {
		return
	}
	_ = c.inField(record, f, func(v reflect.Value) error {
		if c.noteForm(v, form); v.IsZero() {
			c.blanks = append(c.blanks, blank{record, sighting{c.place, v.Type(), form, 0}})
		}
		return nil
	})
}

// wasRead reports whether v is to be stored in the unusual form. A key always has one form.
func (e *exchange) wasRead(v reflect.Value, form unusual) bool {
	has := func(form unusual, at uint64) bool { return e.wanted[sighting{e.place, v.Type(), form, at}] }
	if e.wanted == nil || e.isInKey || !has(form, 0) {
		return false
	}
	other := [...]unusual{asNil: besideNil, asList: besideList, asMissing: asPresent}[form]
	return !has(other, 0) || has(form, e.trail+1) || e.isUnchanged && form == asNil
}

// storedFields returns the fields of a struct, except those that were missing and are still nil.
func (e *exchange) storedFields(record reflect.Value, fields []field) []field {
	if e.wanted == nil || e.isInKey {
		return fields
	}
	return slices.DeleteFunc(slices.Clone(fields), func(f field) (isMissing bool) {
		_ = e.inField(record, f, func(v reflect.Value) error {
			isMissing = v.IsZero() && e.wasMissing(record, v)
			return nil
		})
		return isMissing
	})
}

// wasMissing reports whether to leave out v, a field of record. A struct that is unchanged keeps its own form.
func (e *exchange) wasMissing(record, v reflect.Value) bool {
	if e.wanted.hasBothFor(e.place, v.Type()) {
		hash := likenessOf(record).hash()
		has := func(form unusual) bool { return e.wanted[sighting{e.place, v.Type(), form, hash}] }
		if has(asMissing) != has(asPresent) {
			return has(asMissing)
		}
	}
	return e.wasRead(v, asMissing)
}

// inField encodes or decodes one field of a struct.
func (c *formCoder) inField(record reflect.Value, f field, code func(reflect.Value) error) error {
	outer := c.place
	defer func() { c.place = outer }()
	c.place = place{record.Type(), f.name}
	return c.inItem(maphash.String(trailSeed, f.name), func() error { return code(record.FieldByIndex(f.index)) })
}
