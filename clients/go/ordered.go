package tessel

import "reflect"

// An OrderedMap can be read in the order of its keys, or of an index on its records' fields. It may
// have counter fields, as a [RecordMap] does.
//
// A key is a string, bytes, a number, a time, or an array or slice of those, such as [2]int or
// []any. Reading a [Range] conflicts with a key that is added to it, and a transaction can retry until
// one is.
type OrderedMap[K, V any] struct{ RecordMap[K, V] }

func (OrderedMap[K, V]) kind() string { return "ordered-map" }

// A Schema has the indexes and the counter fields of a new [OrderedMap]. A field is named as
// it is stored.
type Schema struct {
	// Indexes has the fields that each index sorts by, under its name.
	Indexes map[string][]string
	// Counters has the fields that are counters. No index may have one.
	Counters []string
	// Numbers has the fields that hold decimals, for later indexes too. A struct's field of a type that is named
	// Decimal need not be listed.
	Numbers []string
	// PartitionBy is how many of a key's first items choose its host in a spread map. A range of keys
	// that share those items involves only that host. If it is zero, the whole key chooses.
	PartitionBy int
}

func decimalsOf[V any]() []string {
	var names []string
	if record := pointee(reflect.TypeFor[V]()); record.Kind() == reflect.Struct {
		for _, f := range layoutOf(record).fields {
			if isDecimal(pointee(record.FieldByIndex(f.index).Type)) {
				names = append(names, f.name)
			}
		}
	}
	return names
}

// defaultedOf lists the fields that are slices. A missing one is read as a nil slice, which is stored
// as an empty one, and so is a bound.
func defaultedOf[V any]() []string {
	var names []string
	if record := pointee(reflect.TypeFor[V]()); record.Kind() == reflect.Struct && !layoutOf(record).isMarshaler {
		for _, f := range layoutOf(record).fields {
			if record.FieldByIndex(f.index).Type.Kind() == reflect.Slice {
				names = append(names, f.name)
			}
		}
	}
	return names
}

func pointee(t reflect.Type) reflect.Type {
	if t.Kind() == reflect.Pointer {
		return t.Elem()
	}
	return t
}

// NewOrderedMap makes an empty ordered map.
func NewOrderedMap[K, V any](tx *Tx, schema Schema) (OrderedMap[K, V], error) {
	return create[OrderedMap[K, V]](tx, "ordered_map", schema.Indexes, schema.Counters, schema.Numbers, namesOf[V](), schema.PartitionBy, defaultedOf[V](), decimalsOf[V]())
}

// NewSpreadOrderedMap is like [NewOrderedMap], but the entries are spread evenly over hosts.
func NewSpreadOrderedMap[K, V any](tx *Tx, hosts []Host, schema Schema) (OrderedMap[K, V], error) {
	return create[OrderedMap[K, V]](tx, "spread_ordered_map", hostsOrAll(hosts), schema.Indexes, schema.Counters, schema.Numbers, namesOf[V](), schema.PartitionBy, defaultedOf[V](), decimalsOf[V]())
}

// A Range is some of an [OrderedMap]'s entries, in some order. The zero Range is all of them, in the
// order of their keys. Each bound that is not nil narrows it.
type Range struct {
	// Index names the index to sort by. A bound is then a value of its first field, or a slice of
	// the first few, and not a key. A nil pointer stands for a field that a record lacks.
	Index string
	// Start and Through are in the range. After and Before are not.
	Start, Through, After, Before any
	// Equal is both Start and Through.
	Equal any
	// Prefix keeps the strings or bytes that begin with it, or the arrays that begin with its items.
	Prefix any
	// Reverse goes through the same entries from the other end.
	Reverse bool
	// Limit is the most entries to read, unless it is zero.
	Limit int
	// Resume goes on from where a page of this range ended.
	Resume Bookmark

	// only has the fields to give, and all of the record's.
	only []any
}

// A Bookmark is where a page of a [Range] has ended.
type Bookmark []byte

func (r Range) options() mapKey {
	options := map[string]any{"reverse": r.Reverse}
	for name, bound := range map[string]any{
		"start": r.Start, "through": r.Through, "after": r.After, "before": r.Before,
		"equal": r.Equal, "prefix": r.Prefix,
	} {
		if bound != nil {
			options[name] = bound
		}
	}
	if r.Limit != 0 {
		options["limit"] = r.Limit
	}
	if len(r.Resume) > 0 {
		options["resume"] = []byte(r.Resume)
	}
	if r.only != nil {
		options["only"] = r.only
	}
	if r.Index != "" {
		options["index"] = r.Index
	}
	return mapKey{options}
}

// Range returns the entries in r, in its order.
func (m OrderedMap[K, V]) Range(tx *Tx, r Range) ([]Entry[K, V], error) {
	return m.list(tx, nil, "map.range", r.options())
}

// First returns the entry at which r begins, and whether there is one.
func (m OrderedMap[K, V]) First(tx *Tx, r Range) (Entry[K, V], bool, error) {
	return optional(m.list(tx, nil, "map.first", r.options()))
}

// Last returns the entry at which r ends, and whether there is one.
func (m OrderedMap[K, V]) Last(tx *Tx, r Range) (Entry[K, V], bool, error) {
	return optional(m.list(tx, nil, "map.last", r.options()))
}

// RangePage returns the entries in r up to its limit, or else a thousand. Unless next is nil, set
// r.Resume to it to go on. Each page may be read in a transaction of its own, or all in one snapshot.
func (m OrderedMap[K, V]) RangePage(tx *Tx, r Range) (entries []Entry[K, V], next Bookmark, err error) {
	var end *Bookmark
	if entries, err = m.list(tx, &end, "map.range_page", r.options()); end != nil {
		next = *end
	}
	return entries, next, err
}

// Fields are some fields of an [OrderedMap]'s records. They come from [Only].
type Fields[K, T any] struct {
	m     OrderedMap[K, T]
	names []any
}

// Only is for ranges that give only the named fields of each record, as a T. Such a range does not
// conflict with changes to any other counter field. A field that a record lacks is left out.
func Only[T, K, V any](m OrderedMap[K, V], names ...string) Fields[K, T] {
	var as OrderedMap[K, T]
	as.Handle = m.Handle
	return Fields[K, T]{as, []any{append([]string{}, names...), namesOf[V]()}}
}

func (f Fields[K, T]) of(r Range) Range {
	r.only = f.names
	return r
}

// Range is like [OrderedMap.Range].
func (f Fields[K, T]) Range(tx *Tx, r Range) ([]Entry[K, T], error) { return f.m.Range(tx, f.of(r)) }

// First is like [OrderedMap.First].
func (f Fields[K, T]) First(tx *Tx, r Range) (Entry[K, T], bool, error) {
	return f.m.First(tx, f.of(r))
}

// Last is like [OrderedMap.Last].
func (f Fields[K, T]) Last(tx *Tx, r Range) (Entry[K, T], bool, error) {
	return f.m.Last(tx, f.of(r))
}

// RangePage is like [OrderedMap.RangePage].
func (f Fields[K, T]) RangePage(tx *Tx, r Range) (entries []Entry[K, T], next Bookmark, err error) {
	return f.m.RangePage(tx, f.of(r))
}
