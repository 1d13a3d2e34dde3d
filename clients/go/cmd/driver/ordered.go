package main

import (
	"reflect"

	tessel "tessel/clients/go"
)

func makeSchema(indexes map[any]any, counters []string, more ...any) tessel.Schema {
	schema := tessel.Schema{Indexes: map[string][]string{}, Counters: counters}
	for nth, given := range more {
		field := reflect.ValueOf([]any{&schema.Numbers, &schema.PartitionBy}[nth]).Elem()
		field.Set(convert(given, field.Type()))
	}
	for name, fields := range indexes {
		schema.Indexes[name.(string)] = convert(fields, reflect.TypeOf(counters)).Interface().([]string)
	}
	return schema
}

func makeRange(options map[any]any) (r tessel.Range) {
	for name, given := range options {
		field := reflect.ValueOf(&r).Elem().FieldByName(methodName(name.(string)))
		field.Set(convert(given, field.Type()))
	}
	return r
}

func makeAlteration(options map[any]any) (a tessel.Alteration) {
	for name, given := range options {
		if indexes, ok := given.(map[any]any); ok {
			a.AddIndexes = makeSchema(indexes, nil).Indexes
		} else {
			field := reflect.ValueOf(&a).Elem().FieldByName(methodName(name.(string)))
			field.Set(convert(given, field.Type()))
		}
	}
	return a
}

func only(v any, fields []string) (any, error) {
	m, err := tessel.As[tessel.OrderedMap[any, any]](untyped(v))
	return tessel.Only[any](m, fields...), err
}
