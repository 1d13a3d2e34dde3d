package main

import (
	"context"
	"fmt"
	"sync"

	tessel "tessel/clients/go"
)

// feeds has each open feed, under the slot that its case chose.
var feeds sync.Map

func feedIn(slot string) *tessel.Feed {
	feed, _ := feeds.Load(slot)
	return feed.(*tessel.Feed)
}

func position(text any) tessel.Position { return tessel.Position(fmt.Sprint(text)) }

func openFeed(ctx context.Context, slot string, name any, of []any) error {
	var handles []tessel.Variable
	for _, it := range of {
		handles = append(handles, untyped(it))
	}
	text, _ := name.(string)
	feed, err := client.Feed(ctx, text, handles...)
	feeds.Store(slot, feed)
	return err
}

func readFeed(ctx context.Context, feed *tessel.Feed, count int) (all []any, err error) {
	for len(all) < count {
		transactions, err := feed.Next(ctx)
		if err != nil {
			return nil, err
		}
		for _, transaction := range transactions {
			var changes []any
			for _, change := range transaction.Changes {
				key, _ := tessel.KeyOf[any](change)
				value, _ := tessel.ValueOf[any](change)
				old, _ := tessel.OldValueOf[any](change)
				var field any
				if change.Field != "" {
					field = change.Field
				}
				changes = append(changes, []any{change.Op, key, field, value, old})
			}
			all = append(all, changes)
		}
	}
	return all, nil
}
