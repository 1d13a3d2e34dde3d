package tessel

import (
	"math"
	"reflect"
)

// A RecordMap is a [Map] of structs in which some fields are counters. Those are plain integers in
// the struct, and many transactions can change one at once. Reading a whole record gives its exact
// counts, and so conflicts with those changes.
//
// A field is named as it is stored. A method that takes a field fails with [ErrMisuse] if there is no
// such record or field.
type RecordMap[K, V any] struct{ Map[K, V] }

func (RecordMap[K, V]) kind() string { return "record-map" }

// NewRecordMap makes an empty map of records in which the named fields are counters.
func NewRecordMap[K, V any](tx *Tx, counters []string) (RecordMap[K, V], error) {
	return create[RecordMap[K, V]](tx, "record_map", counters, namesOf[V]())
}

// NewSpreadRecordMap is like [NewRecordMap], but the records are spread evenly over hosts.
func NewSpreadRecordMap[K, V any](tx *Tx, hosts []Host, counters []string) (RecordMap[K, V], error) {
	return create[RecordMap[K, V]](tx, "spread_record_map", hostsOrAll(hosts), counters, namesOf[V]())
}

// namesOf returns the stored names of the fields of a V, or nil unless it is stored by its fields.
func namesOf[V any]() any {
	record := pointee(reflect.TypeFor[V]())
	if record.Kind() != reflect.Struct || layoutOf(record).isMarshaler {
		return nil
	}
	names := []string{}
	for _, f := range layoutOf(record).fields {
		if f.name != unknownTag {
			names = append(names, f.name)
		}
	}
	return names
}

// Add raises a counter field. A first attempt leaves it to the commit to find a missing record.
// It fails with [ErrOverflow] if the field's type could not hold the sum.
func (m RecordMap[K, V]) Add(tx *Tx, key K, field string, amount int64) error {
	return tx.do(nil, "map.add", m.Handle, mapKey{key}, field, amount, mostIn(typeAt[V](field)))
}

// typeAt returns the type of the field of a V that these stored names lead to. It is int64 if a V does
// not declare one.
func typeAt[V any](path ...string) reflect.Type {
	t := reflect.TypeFor[V]()
	for _, name := range path {
		t = typeOfField(t, name)
	}
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	return t
}

func typeOfField(record reflect.Type, name string) reflect.Type {
	switch record.Kind() {
	case reflect.Pointer:
		return typeOfField(record.Elem(), name)
	case reflect.Map:
		return record.Elem()
	case reflect.Struct:
		for _, f := range layoutOf(record).fields {
			if f.name == name {
				return record.FieldByIndex(f.index).Type
			}
		}
	}
	return reflect.TypeFor[int64]()
}

// mostIn returns the largest integer that can be stored and then read as a t.
func mostIn(t reflect.Type) int64 {
	switch t.Kind() {
	case reflect.Int8, reflect.Int16, reflect.Int32:
		return 1<<(t.Bits()-1) - 1
	case reflect.Uint8, reflect.Uint16, reflect.Uint32:
		return 1<<t.Bits() - 1
	}
	return math.MaxInt64
}

// leastIn returns the smallest such integer.
func leastIn(t reflect.Type) int64 {
	if reflect.Zero(t).CanUint() {
		return 0
	}
	return -mostIn(t) - 1
}

// Take lowers a counter field, or retries if it is less than amount.
func (m RecordMap[K, V]) Take(tx *Tx, key K, field string, amount int64) error {
	return tx.do(nil, "map.take", m.Handle, mapKey{key}, field, amount)
}

// Deduct is like Take, but saves a round trip as [Counter.Deduct] does.
func (m RecordMap[K, V]) Deduct(tx *Tx, key K, field string, amount int64) error {
	return tx.do(nil, "map.deduct", m.Handle, mapKey{key}, field, amount)
}

// CheckField retries unless a field holds an integer that guard allows. Like Deduct, a first attempt
// leaves that to the commit, and so saves a round trip.
func (m RecordMap[K, V]) CheckField(tx *Tx, key K, field string, guard Guard) error {
	return tx.do(nil, "map.check_field", m.Handle, mapKey{key}, field, guard.min, guard.max)
}

// Field returns one field of a record, as in Field[string](tx, bins, "A1", "sku"). It does not
// conflict with changes to the record's other counter fields.
func Field[T, K, V any](tx *Tx, m RecordMap[K, V], key K, field string) (T, error) {
	return get[T](tx, "map.field", m.Handle, mapKey{key}, field)
}

// FieldMany returns the same field of several records, in one request.
func FieldMany[T, K, V any](tx *Tx, m RecordMap[K, V], keys []K, field string) ([]T, error) {
	marked := make([]any, len(keys))
	for i, key := range keys {
		marked[i] = key
	}
	return get[[]T](tx, "map.field_many", m.Handle, mapKey{marked}, field)
}
