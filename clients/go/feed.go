package tessel

import (
	"context"
	"math"
	"sync/atomic"
	"time"
)

// A Feed gives every committed change to some variables, as whole transactions, in an order that
// replays to the true state. See [Client.Feed].
type Feed struct {
	client *Client
	number uint64
	// How many times Next has returned transactions. Another goroutine's reply may be on its way.
	returned atomic.Uint64
}

// A Position is a place in the feed. Positions sort as text.
type Position string

// A Transaction is what one committed transaction did to the variables that a feed follows.
type Transaction struct {
	// Position is to be saved once the transaction has been dealt with.
	Position Position
	// Time is when it committed, by its hosts' clocks.
	Time    time.Time
	Changes []Change

	seconds float64
}

func (t *Transaction) fields() tuple { return tuple{&t.Position, &t.seconds, &t.Changes} }

// A Change is one change to one variable.
type Change struct {
	// Variable is the [Handle.ID] of the handle that is followed.
	Variable string
	// Op is "create", "set", "remove", "put", "take" or "reclaim".
	Op string
	// Field is the counter field of a record, if nothing else in that record has changed.
	Field string

	field           *string
	key, value, old []byte
}

func (c *Change) fields() tuple {
	return tuple{&c.Variable, &c.Op, &c.key, &c.field, &c.value, &c.old}
}

// KeyOf returns a map's key, an array's index, or a number for an item of a bag or queue. It fails
// with [ErrWrongType] if the key would miss its entry.
func KeyOf[K any](c Change) (K, error) {
	key, err := decodeChanged[K](c.key)
	if err == nil && !hasNoType[K]() {
		err = askProcess(nil, "check_listed", c.Variable, encoded{bytes: c.key[replyHeader:]}, mapKey{key})
	}
	if err != nil {
		return *new(K), err
	}
	return key, nil
}

// ValueOf returns the new value or count, or the item that was put or taken. A handle inside it may
// already have been reclaimed. Use a pointer for T if there may be none.
func ValueOf[T any](c Change) (T, error) { return decodeChanged[T](c.value) }

// OldValueOf returns what was set over or removed. Use a pointer for T if there may have been nothing.
func OldValueOf[T any](c Change) (T, error) { return decodeChanged[T](c.old) }

func decodeChanged[T any](reply []byte) (value T, err error) {
	if len(reply) == 0 {
		return value, ErrMisuse
	}
	err = readReply(reply, &value)
	return value, err
}

// Feed opens the consumer with this name, to follow the changes of some variables, or else of
// everything. A new consumer starts now, and any other at its saved position. With an empty name it
// saves nothing.
//
// Each host keeps up to 256 MiB of changes for a consumer. It gets [ErrFeedLost] if it falls further
// behind, or is opened again elsewhere.
func (c *Client) Feed(ctx context.Context, name string, of ...Variable) (*Feed, error) {
	return c.openFeed(ctx, name, of, nil)
}

// FeedKeeping is [Client.Feed], with another limit on what each host keeps for a new consumer.
func (c *Client) FeedKeeping(ctx context.Context, name string, keepBytes int64, of ...Variable) (*Feed, error) {
	return c.openFeed(ctx, name, of, keepBytes)
}

func (c *Client) openFeed(ctx context.Context, name string, of []Variable, keepBytes any) (*Feed, error) {
	var named any
	if name != "" {
		named = name
	}
	f := &Feed{client: c}
	if err := c.askOutside(ctx, &f.number, "feed.open", named, spread(of), keepBytes); err != nil {
		return nil, err
	}
	return f, nil
}

// DropFeed ends the consumer with this name, if there is one, so that nothing is kept for it.
func (c *Client) DropFeed(ctx context.Context, name string) error {
	return c.askOutside(ctx, nil, "feed.drop", name)
}

// Next waits for the next transactions, through outages too. Nothing is lost if ctx ends first.
func (f *Feed) Next(ctx context.Context) (transactions []Transaction, err error) {
	if err := f.client.askOutside(ctx, &transactions, "feed.next", f.number); err != nil {
		return nil, err
	}
	for i, t := range transactions {
		transactions[i].Time = time.UnixMicro(int64(math.Round(t.seconds * 1e6)))
		for j, change := range t.Changes {
			if change.field != nil {
				t.Changes[j].Field = *change.field
			}
		}
	}
	f.returned.Add(1)
	return transactions, nil
}

// Position returns the place up to which every transaction has been returned.
func (f *Feed) Position(ctx context.Context) (position Position, err error) {
	err = f.client.ask(ctx, &position, "feed.position", f.number, f.returned.Load())
	return position, err
}

// Save records that the consumer is done up to position, and is to resume there.
func (f *Feed) Save(ctx context.Context, position Position) error {
	return f.client.askOutside(ctx, nil, "feed.save", f.number, string(position))
}

// SaveIn is [Feed.Save], as part of a transaction.
func (f *Feed) SaveIn(tx *Tx, position Position) error {
	return tx.do(nil, "save_feed", f.number, string(position))
}

// Seek saves position and goes on from there. It may be a snapshot's, or be kept in another database.
func (f *Feed) Seek(ctx context.Context, position Position) error {
	return f.client.askOutside(ctx, nil, "feed.seek", f.number, string(position))
}

// Close stops reading. A consumer that has a name stays, until [Client.DropFeed].
func (f *Feed) Close() error { return f.client.ask(context.Background(), nil, "feed.close", f.number) }

// Position returns a snapshot's place in the feed. It has exactly the transactions up to there.
func (tx *Tx) Position() (Position, error) { return get[Position](tx, "position") }
