// Transfers is the Go part of the benchmark that clients/conformance/benchmark.py describes.
package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	tessel "tessel/clients/go"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

type bin struct {
	Sku    string  `tessel:"sku"`
	Aisle  int64   `tessel:"aisle"`
	Stock  int64   `tessel:"stock"`
	Weight float64 `tessel:"weight"`
	Open   bool    `tessel:"open"`
}

func move[T any](tx *tessel.Tx, from, to tessel.Var[T], added func(T, int64) T) error {
	held, err := tessel.ReadVars(tx, from, to)
	if err != nil {
		return err
	}
	if err := from.Write(tx, added(held[0], -1)); err != nil {
		return err
	}
	return to.Write(tx, added(held[1], 1))
}

// busyWork has the calls that all use one key.
func busyWork(ctx context.Context, client *tessel.Client) map[string]func() {
	number := lookup[tessel.Var[int64]](ctx, client, "transfers/number")
	queue := lookup[tessel.Queue[string]](ctx, client, "transfers/queue")
	jobs := lookup[tessel.WorkQueue[string]](ctx, client, "transfers/jobs")
	lots := lookup[tessel.OrderedMap[int64, bin]](ctx, client, "transfers/lots")
	job := must(tessel.Atomically(ctx, client, queue.Peek))
	claim := func(tx *tessel.Tx) (tessel.Later[tessel.Claim[string]], error) {
		return tessel.ClaimLater(tx, time.Minute, jobs)
	}
	readAll := func(tx *tessel.Tx) ([]tessel.Entry[int64, bin], error) { return lots.Range(tx, tessel.Range{}) }
	scan := func(s *tessel.Tx) error {
		for entry, err := range lots.Scan(s) {
			must(entry, err)
		}
		return nil
	}
	add := func(tx *tessel.Tx) error { return number.Modify(tx, func(it int64) int64 { return it + 1 }) }
	addLater := func(tx *tessel.Tx) (tessel.Later[int64], error) {
		return tessel.AddLater(tx, number, 1, tessel.Guard{})
	}
	turn := func(tx *tessel.Tx) error {
		item, err := queue.Pop(tx)
		if err != nil {
			return err
		}
		return queue.Push(tx, item)
	}
	turnLater := func(tx *tessel.Tx) (tessel.Later[string], error) {
		item, err := tessel.TakeLater(tx, queue)
		if err != nil {
			return item, err
		}
		return item, queue.PushResult(tx, item)
	}
	return map[string]func(){
		"number":       func() { must(0, client.Atomically(ctx, add)) },
		"number-later": func() { must(must(tessel.Atomically(ctx, client, addLater)).Get()) },
		"queue":        func() { must(0, client.Atomically(ctx, turn)) },
		"queue-later":  func() { must(must(tessel.Atomically(ctx, client, turnLater)).Get()) },
		"range":        func() { must(tessel.Atomically(ctx, client, readAll)) },
		"scan":         func() { must(0, client.Snapshot(ctx, scan)) },
		"jobs": func() {
			must(0, client.Atomically(ctx, func(tx *tessel.Tx) error { return jobs.Put(tx, job) }))
			must(0, client.Atomically(ctx, must(must(tessel.Atomically(ctx, client, claim)).Get()).Lease.Finish))
		},
	}
}

func lookup[V tessel.Variable](ctx context.Context, client *tessel.Client, name string) V {
	return must(tessel.Atomically(ctx, client, func(tx *tessel.Tx) (V, error) { return tessel.Lookup[V](tx, name) }))
}

// follow returns work that decodes the feed's next transaction.
func follow(ctx context.Context, client *tessel.Client) func() {
	feed := must(client.Feed(ctx, "", lookup[tessel.OrderedMap[int64, bin]](ctx, client, "transfers/lots")))
	var unread []tessel.Transaction
	return func() {
		if len(unread) == 0 {
			unread = must(feed.Next(ctx))
		}
		for _, change := range unread[0].Changes {
			must(tessel.ValueOf[bin](change))
		}
		unread = unread[1:]
	}
}

func main() {
	if os.Args[3] == "records" {
		run(func(held bin, amount int64) bin { held.Stock += amount; return held })
	} else {
		run(func(held, amount int64) int64 { return held + amount })
	}
}

func run[T any](added func(T, int64) T) {
	calls, span := must(strconv.Atoi(os.Args[1])), must(time.ParseDuration(os.Args[2]+"s"))
	ctx := context.Background()
	client := must(tessel.Connect(ctx))
	defer client.Close()
	bins := must(tessel.Atomically(ctx, client, func(tx *tessel.Tx) ([]tessel.Var[T], error) {
		return must(tessel.Lookup[tessel.Var[[]tessel.Var[T]]](tx, "transfers/"+os.Args[3])).Read(tx)
	}))

	work := busyWork(ctx, client)[os.Args[4]]
	if work == nil {
		work = func() {
			from := rand.IntN(len(bins))
			to := (from + 1 + rand.IntN(len(bins)-1)) % len(bins)
			must(0, client.Atomically(ctx, func(tx *tessel.Tx) error { return move(tx, bins[from], bins[to], added) }))
		}
	}

	var done atomic.Int64
	var stopping atomic.Bool
	var callers sync.WaitGroup
	callers.Add(calls)
	for range calls {
		go func() {
			defer callers.Done()
			work := work
			if os.Args[4] == "feed" {
				work = follow(ctx, client)
			}
			for !stopping.Load() {
				work()
				done.Add(1)
			}
		}()
	}
	for range 2 {
		time.Sleep(span)
		fmt.Println(done.Load())
	}
	stopping.Store(true)
	callers.Wait()
}
