package tessel

import (
	"context"
	"iter"
	"time"
)

// Snapshot runs read once, on one state of the whole cluster. That state has every commit that
// returned before this call.
//
// Any function that only reads can take s for its tx. A snapshot takes no locks and has no limit of
// size, and the Scan methods go through whole collections in it. Since read never runs again, it may
// have side effects. Reads fail with [ErrSnapshotLost] after five minutes, if a node that has part of
// the snapshot fails, or if the snapshot keeps too much memory that has since been overwritten.
func (c *Client) Snapshot(ctx context.Context, read func(s *Tx) error) error {
	return c.run(ctx, read, "snapshot")
}

// SnapshotFor is [Client.Snapshot] with a lifetime of up to an hour.
func (c *Client) SnapshotFor(ctx context.Context, lifetime time.Duration, read func(s *Tx) error) error {
	return c.run(ctx, read, "snapshot", lifetime.Seconds())
}

// Scan yields each entry that the map has in the snapshot s, in no order. An error ends it.
func (m Map[K, V]) Scan(s *Tx) iter.Seq2[Entry[K, V], error] {
	return scanPages(s, m.Handle, func(listed []listedEntry[K, V], _ pagePlace) ([]Entry[K, V], error) {
		return m.checked(s, listed, false)
	})
}

// Scan yields each index with its value in the snapshot s, in order. An error ends it.
func (a VarArray[T]) Scan(s *Tx) iter.Seq2[Entry[int, T], error] { return scanElements[T](s, a.Handle) }

// Scan yields each index with its count in the snapshot s, in order. An error ends it.
func (a CounterArray) Scan(s *Tx) iter.Seq2[Entry[int, int64], error] {
	return scanElements[int64](s, a.Handle)
}

// Scan yields each index with its value in the snapshot s, in no order. An error ends it.
func (a SpreadVarArray[T]) Scan(s *Tx) iter.Seq2[Entry[int, T], error] {
	return scanElements[T](s, a.Handle)
}

// Scan yields each index with its count in the snapshot s, in no order. An error ends it.
func (a SpreadCounterArray) Scan(s *Tx) iter.Seq2[Entry[int, int64], error] {
	return scanElements[int64](s, a.Handle)
}

// Scan yields each item that the bag has in the snapshot s. An error ends it.
func (b Bag[T]) Scan(s *Tx) iter.Seq2[T, error] { return scanItems[T](s, b.Handle) }

// Scan yields each item that the bag has in the snapshot s. An error ends it.
func (b BoundedBag[T]) Scan(s *Tx) iter.Seq2[T, error] { return scanItems[T](s, b.Handle) }

// Scan yields each item that the queue has in the snapshot s, in order. An error ends it.
func (q Queue[T]) Scan(s *Tx) iter.Seq2[T, error] { return scanItems[T](s, q.Handle) }

// A pagePlace gives the indexes of a page's elements, and the position of the next page.
type pagePlace struct {
	first, step int
	next        any
}

func (p *pagePlace) fields() tuple { return tuple{&p.first, &p.step, &p.next} }

func scanItems[T any](s *Tx, collection Handle) iter.Seq2[T, error] {
	return scanPages(s, collection, func(items []T, _ pagePlace) ([]T, error) { return items, nil })
}

func scanElements[T any](s *Tx, collection Handle) iter.Seq2[Entry[int, T], error] {
	return scanPages(s, collection, func(items []T, place pagePlace) ([]Entry[int, T], error) {
		elements := make([]Entry[int, T], len(items))
		for i, item := range items {
			elements[i] = Entry[int, T]{place.first + i*place.step, item}
		}
		return elements, nil
	})
}

// scanPages yields what convert makes of each page.
func scanPages[T, U any](s *Tx, collection Handle, convert func([]T, pagePlace) ([]U, error)) iter.Seq2[U, error] {
	return func(yield func(U, error) bool) {
		for position := any(nil); ; {
			var items []T
			var converted []U
			var place pagePlace
			err := s.do(tuple{&items, &place}, "scan", collection, position)
			if err == nil {
				converted, err = convert(items, place)
			}
			if err != nil {
				yield(*new(U), err)
				return
			}
			for _, it := range converted {
				if !yield(it, nil) {
					return
				}
			}
			if position = place.next; position == nil {
				return
			}
		}
	}
}
