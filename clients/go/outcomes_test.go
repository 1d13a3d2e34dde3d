package tessel

import (
	"context"
	"errors"
	"testing"
)

func TestAResolveWhoseContextHasEndedLeavesItsCommitInDoubt(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := connect(t).Resolve(ctx, "id"); !errors.As(err, new(*InDoubtError)) {
		t.Errorf("it gave %v", err)
	}
}

func TestAPositionDoesNotPassAReplyThatIsOnItsWay(t *testing.T) {
	c, ctx := connect(t), t.Context()
	v := must(Atomically(ctx, c, func(tx *Tx) (Var[int], error) { return NewVar(tx, 0) }))
	feed := must(c.Feed(ctx, "", v))
	defer feed.Close()
	expectError(t, c.Atomically(ctx, func(tx *Tx) error { return v.Write(tx, 1) }), nil)
	// This is as far as another goroutine's Next may have got.
	var fetched []Transaction
	expectError(t, c.ask(ctx, &fetched, "feed.next", feed.number), nil)
	if must(feed.Position(ctx)) >= fetched[0].Position {
		t.Error("the position covers a transaction that has not been returned")
	}
}

func TestASnapshotThatCannotEndCleanlyKeepsADoubt(t *testing.T) {
	c, doubt := connect(t), &InDoubtError{"id"}
	expectError(t, c.Snapshot(t.Context(), func(*Tx) error { c.Close(); return doubt }), doubt)
}
