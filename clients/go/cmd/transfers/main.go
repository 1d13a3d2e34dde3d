// Transfers is the Go part of the benchmark that clients/conformance/transfers.py describes.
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

func move(tx *tessel.Tx, from, to tessel.Var[int64]) error {
	stock, err := tessel.ReadVars(tx, from, to)
	if err != nil {
		return err
	}
	if err := from.Write(tx, stock[0]-1); err != nil {
		return err
	}
	return to.Write(tx, stock[1]+1)
}

func main() {
	calls, span := must(strconv.Atoi(os.Args[1])), must(time.ParseDuration(os.Args[2]+"s"))
	ctx := context.Background()
	client := must(tessel.Connect(ctx))
	defer client.Close()
	bins := must(tessel.Atomically(ctx, client, func(tx *tessel.Tx) ([]tessel.Var[int64], error) {
		return must(tessel.Lookup[tessel.Var[[]tessel.Var[int64]]](tx, "transfers/bins")).Read(tx)
	}))

	var done atomic.Int64
	var stopping atomic.Bool
	var callers sync.WaitGroup
	callers.Add(calls)
	for range calls {
		go func() {
			defer callers.Done()
			for !stopping.Load() {
				from := rand.IntN(len(bins))
				to := (from + 1 + rand.IntN(len(bins)-1)) % len(bins)
				must(0, client.Atomically(ctx, func(tx *tessel.Tx) error { return move(tx, bins[from], bins[to]) }))
				done.Add(1)
			}
		}()
	}
	time.Sleep(span)
	before, began := done.Load(), time.Now()
	time.Sleep(span)
	fmt.Println(float64(done.Load()-before) / time.Since(began).Seconds())
	stopping.Store(true)
	callers.Wait()
}
