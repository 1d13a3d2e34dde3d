package tessel

import (
	"fmt"
	"reflect"
	"slices"
	"sync"
)

// unknown records the stored fields that an attempt has read a struct without.
type unknown struct {
	sync.Mutex
	mayDrop bool
	skipped map[reflect.Type]string // The name of one such field, for each type of struct.
}

// DropUnknownFields lets the rest of this attempt drop the stored fields that its structs do not have.
//
// A newer program may have added fields to a record. An attempt can read it without them, but if it
// then writes a struct of that type, here or elsewhere, the call fails with [ErrMisuse]. Call this
// first to remove a field on purpose. To keep such fields, give the struct a map[string]any with the
// tag `tessel:"*"`.
func (tx *Tx) DropUnknownFields() {
	tx.unknown.Lock()
	defer tx.unknown.Unlock()
	tx.unknown.mayDrop = true
}

func (u *unknown) note(t reflect.Type, name string) {
	if u == nil {
		return
	}
	u.Lock()
	defer u.Unlock()
	if u.skipped == nil {
		u.skipped = map[reflect.Type]string{}
	}
	u.skipped[t] = name
}

// objection says why structs of these types must not be stored, or is empty.
func (u *unknown) objection(written []reflect.Type) string {
	if u == nil || len(written) == 0 {
		return ""
	}
	u.Lock()
	defer u.Unlock()
	for _, t := range written {
		if name, ok := u.skipped[t]; ok && !u.mayDrop {
			return fmt.Sprintf("this would drop the stored field %q, which a %v does not have; keep it in a "+
				"map[string]any with the tag `tessel:\"*\"`, or call tx.DropUnknownFields() first", name, t)
		}
	}
	return ""
}

// noteWritten notes that the request stores a struct of this type.
func (e *exchange) noteWritten(t reflect.Type) {
	if !e.isInKey && !slices.Contains(e.written, t) {
		e.written = append(e.written, t)
	}
}
