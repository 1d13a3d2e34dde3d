package main

import (
	"reflect"
	"slices"

	tessel "tessel/clients/go"
)

func makeSchema(indexes map[any]any, counters []string, numbers ...[]string) tessel.Schema {
	schema := tessel.Schema{Indexes: map[string][]string{}, Counters: counters, Numbers: slices.Concat(numbers...)}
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
