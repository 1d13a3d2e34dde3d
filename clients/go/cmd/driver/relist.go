package main

import (
	"time"

	tessel "tessel/clients/go"
)

type bin struct {
	Site  *string `tessel:"site"`
	Aisle int64   `tessel:"aisle"`
}

// relist lists a map by a type of key, and looks each key up.
func relist(tx *tessel.Tx, m tessel.Handle, keys, route string) ([]any, error) {
	return map[string]func(*tessel.Tx, tessel.Handle, string) ([]any, error){
		"text": relistBy[string], "float": relistBy[float32], "instant": relistBy[time.Time],
		"uuid": relistBy[[16]byte], "bin": relistBy[bin],
	}[keys](tx, m, route)
}

func relistBy[K any](tx *tessel.Tx, handle tessel.Handle, route string) ([]any, error) {
	m, pairs := tessel.Map[K, int64]{Handle: handle}, []any{}
	var entries []tessel.Entry[K, int64]
	var err error
	switch route {
	case "entries":
		entries, err = m.Entries(tx)
	case "page":
		entries, _, err = m.Page(tx, nil)
	default:
		for entry, failure := range m.Scan(tx) {
			entries, err = append(entries, entry), failure
		}
	}
	for i := 0; i < len(entries) && err == nil; i++ {
		found, isThere, failure := m.Get(tx, entries[i].Key)
		if err = failure; !isThere {
			found = -1
		}
		pairs = append(pairs, []any{entries[i].Value, found})
	}
	return pairs, err
}
