// Picker is a picker for examples/warehouse.py. It shares its jobs and bins with those in other
// languages.
package main

import (
	"context"
	"errors"
	"log"
	"time"

	tessel "tessel/clients/go"
)

// Job, Receipt and Dock are Python's dataclasses of the same names. Each Unknown keeps the fields that a
// newer program adds.
type Job struct {
	Number  int            `tessel:"number"`
	Source  tessel.Counter `tessel:"source"`
	Target  tessel.Counter `tessel:"target"`
	Count   int64          `tessel:"count"`
	Unknown map[string]any `tessel:"*"`
}

type Receipt struct {
	Job     *Job           `tessel:"job"`
	Picker  string         `tessel:"picker"`
	Filled  bool           `tessel:"filled"`
	Unknown map[string]any `tessel:"*"`
}

type Dock struct {
	Jobs     tessel.WorkQueue[*Job] `tessel:"jobs"`
	Receipts tessel.Bag[Receipt]    `tessel:"receipts"`
	Present  tessel.Counter         `tessel:"present"`
	Open     tessel.Var[bool]       `tessel:"open"`
	Unknown  map[string]any         `tessel:"*"`
}

// arrive waits for the dock, and reports for work.
func arrive(tx *tessel.Tx) (dock Dock, err error) {
	named, err := tessel.WaitFor[tessel.Var[Dock]](tx, "warehouse/dock")
	if err != nil {
		return dock, err
	}
	if dock, err = named.Read(tx); err != nil {
		return dock, err
	}
	return dock, dock.Present.Add(tx, 1)
}

type Claim = tessel.Claim[*Job]

func (d Dock) next(tx *tessel.Tx) (*Claim, error) {
	claim, err := d.Jobs.Claim(tx, 2*time.Second)
	return &claim, err
}

// closed retries until the dock has closed.
func (d Dock) closed(tx *tessel.Tx) (*Claim, error) {
	open, err := d.Open.Read(tx)
	if err != nil {
		return nil, err
	}
	return nil, tx.Check(!open)
}

// fill moves the stock, and retries if the bin is short.
func (j *Job) fill(tx *tessel.Tx) (bool, error) {
	if err := j.Source.Take(tx, j.Count); err != nil {
		return false, err
	}
	return true, j.Target.Add(tx, j.Count)
}

func (d Dock) pick(tx *tessel.Tx, claim *Claim) (bool, error) {
	job, err := claim.Job()
	if err == nil {
		err = claim.Lease.Finish(tx)
	}
	if err != nil {
		return false, err
	}
	filled, err := tessel.OrElse(tx, job.fill, func(*tessel.Tx) (bool, error) { return false, nil })
	if err != nil {
		return false, err
	}
	return filled, d.Receipts.Put(tx, Receipt{Job: job, Picker: "Go", Filled: filled})
}

// work does jobs until the dock has closed.
func (d Dock) work(ctx context.Context, client *tessel.Client) error {
	for {
		claim, err := tessel.Atomically(ctx, client, func(tx *tessel.Tx) (*Claim, error) { return tessel.OrElse(tx, d.next, d.closed) })
		if claim == nil || err != nil {
			return err
		}
		_, err = tessel.Atomically(ctx, client, func(tx *tessel.Tx) (bool, error) { return d.pick(tx, claim) })
		// If the lease is lost, the job is another picker's by now.
		if err != nil && !errors.Is(err, tessel.ErrLeaseLost) {
			return err
		}
	}
}

func main() {
	ctx := context.Background()
	client, err := tessel.Connect(ctx)
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()
	dock, err := tessel.Atomically(ctx, client, arrive)
	if err == nil {
		err = dock.work(ctx, client)
	}
	if err != nil {
		log.Fatal(err)
	}
}
