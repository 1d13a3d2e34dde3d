// Picker is a picker for examples/warehouse.py. It shares its bags and bins with those in other
// languages.
package main

import (
	"context"
	"log"

	tessel "tessel/clients/go"
)

// Job, Receipt and Dock are Python's dataclasses of the same names.
type Job struct {
	Number int            `tessel:"number"`
	Source tessel.Counter `tessel:"source"`
	Target tessel.Counter `tessel:"target"`
	Count  int64          `tessel:"count"`
}

type Receipt struct {
	Job    *Job   `tessel:"job"`
	Picker string `tessel:"picker"`
	Filled bool   `tessel:"filled"`
}

type Dock struct {
	Rush     tessel.Bag[*Job]    `tessel:"rush"`
	Routine  tessel.Bag[*Job]    `tessel:"routine"`
	Receipts tessel.Bag[Receipt] `tessel:"receipts"`
	Present  tessel.Counter      `tessel:"present"`
	Open     tessel.Var[bool]    `tessel:"open"`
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

// closed retries until the dock has closed.
func (d Dock) closed(tx *tessel.Tx) (*Job, error) {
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

// pick does a rush job or else a routine one, and reports whether there may be more to do.
func (d Dock) pick(tx *tessel.Tx) (bool, error) {
	job, err := tessel.OrElse(tx, d.Rush.Take, d.Routine.Take, d.closed)
	if err != nil || job == nil {
		return false, err
	}
	filled, err := tessel.OrElse(tx, job.fill, func(*tessel.Tx) (bool, error) { return false, nil })
	if err != nil {
		return false, err
	}
	return true, d.Receipts.Put(tx, Receipt{job, "Go", filled})
}

func main() {
	ctx := context.Background()
	client, err := tessel.Connect(ctx)
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()
	dock, err := tessel.Atomically(ctx, client, arrive)
	for more := true; more && err == nil; {
		more, err = tessel.Atomically(ctx, client, dock.pick)
	}
	if err != nil {
		log.Fatal(err)
	}
}
