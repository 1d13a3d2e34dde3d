package tessel

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
)

const (
	firstChunk   = 64
	checkedChunk = 1000
)

// A foundValue is the value of one of several keys, with the position of that key.
type foundValue[V any] struct {
	at    int
	value V
}

func (it *foundValue[V]) fields() tuple { return tuple{&it.at, &it.value} }

// GetMany returns the value for each of keys, and whether there is one, in one round trip.
func (m Map[K, V]) GetMany(tx *Tx, keys []K) (values []V, found []bool, err error) {
	present, err := get[[]foundValue[V]](tx, "map.get_many", m.Handle, mapKey{spread(keys)})
	if err != nil {
		return nil, nil, err
	}
	values, found = make([]V, len(keys)), make([]bool, len(keys))
	for _, it := range present {
		values[it.at], found[it.at] = it.value, true
	}
	return values, found, nil
}

// InsertMany inserts entries in order, in one round trip, and returns how many of their keys are new.
// For more than fit in a transaction, use [Map.Load].
func (m Map[K, V]) InsertMany(tx *Tx, entries []Entry[K, V]) (int, error) {
	keys, values := keysAndValues(entries)
	replaced, err := get[[]foundValue[V]](tx, "map.insert_many", m.Handle, keys, values)
	if err != nil {
		return 0, err
	}
	return len(entries) - len(replaced), nil
}

// Load inserts any number of entries, in many transactions.
//
// It returns how many of the first entries are on disk, and meanwhile tells that to progress, which may
// be nil. A load is not atomic. If it fails, those entries stay, and so may some later ones. It is safe
// to go on from that count. If a key comes twice, its last value wins.
//
// Its error is a [*PartlyLoadedError], unless it is an [*InDoubtError].
func (m Map[K, V]) Load(ctx context.Context, c *Client, entries iter.Seq2[K, V], progress func(loaded int)) (loaded int, err error) {
	defer func() {
		if chunk, ok := err.(*PartlyLoadedError); ok {
			err = &PartlyLoadedError{loaded, contextError(ctx, chunk.Cause), chunk.InDoubt}
		} else if err != nil && !errors.As(err, new(*InDoubtError)) {
			err = &PartlyLoadedError{Loaded: loaded, Cause: err}
		}
	}()
	if err := refuseNesting(ctx); err != nil {
		return 0, err
	}
	var chunk []Entry[encoded, encoded]
	length := firstChunk
	defer func() { closeHandles(chunk) }()
	flush := func() {
		if length, err = m.store(ctx, c, chunk); err == nil {
			closeHandles(chunk)
			if loaded, chunk = loaded+len(chunk), chunk[:0]; progress != nil {
				progress(loaded)
			}
		}
	}
	for key, value := range entries {
		entry := Entry[encoded, encoded]{encodeNow(mapKey{key}).held(), encodeNow(declared[V]{value}).held()}
		if err := cmp.Or(entry.Key.err, entry.Value.err); err != nil {
			return loaded, err
		}
		if chunk = append(chunk, entry); len(chunk) == length {
			if flush(); err != nil {
				return loaded, err
			}
		}
	}
	if len(chunk) > 0 {
		flush()
	}
	return loaded, err
}

// closeHandles closes the handles that a chunk has [encoded.held].
func closeHandles(chunk []Entry[encoded, encoded]) {
	for _, entry := range chunk {
		for _, h := range slices.Concat(entry.Key.handles, entry.Value.handles) {
			h.Close()
		}
	}
}

// store stores one chunk of a load, and returns how many entries the next should have.
func (m Map[K, V]) store(ctx context.Context, c *Client, chunk []Entry[encoded, encoded]) (next int, err error) {
	var asked *int
	var records []record
	for _, entry := range chunk {
		records = append(records, entry.Value.records...)
	}
	keys, values := keysAndValues(chunk)
	if len(records) == 0 {
		err = c.ask(ctx, &asked, "load", m.Handle, keys, values)
	} else if objectionTo(records) == nil {
		err = c.ask(ctx, &asked, "load_new", m.Handle, keys, values)
	}
	if asked != nil {
		next = *asked
	} else if err == nil {
		// Only this package can see that a struct would replace one that has more fields.
		next = checkedChunk
		err = c.Atomically(ctx, func(tx *Tx) error {
			return tx.do(new([]overwritten[V]), "map.insert_many", m.Handle, keys, values)
		})
	}
	if half := len(chunk) / 2; half > 0 && errors.Is(err, ErrTooLarge) {
		if _, err = m.store(ctx, c, chunk[:half]); err == nil {
			return m.store(ctx, c, chunk[half:])
		}
	}
	return next, err
}

// An overwritten is an entry that a load has replaced. It is read only to find its unknown fields, and
// so may be of another type.
type overwritten[V any] struct{}

func (*overwritten[V]) fields() tuple { return tuple{new(int), ifItFits{new(V)}} }

func keysAndValues[K, V any](entries []Entry[K, V]) (mapKey, []any) {
	keys, values := make([]any, len(entries)), make([]any, len(entries))
	for i, entry := range entries {
		keys[i], values[i] = entry.Key, declared[V]{entry.Value}
	}
	return mapKey{keys}, values
}
