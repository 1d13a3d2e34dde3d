package main

import (
	"time"

	tessel "tessel/clients/go"
)

type workQueue = tessel.WorkQueue[any]

func submit(tx *tessel.Tx, queue workQueue, job, given any) (any, error) {
	var options tessel.JobOptions
	entries, _ := given.(map[any]any)
	for name, value := range entries {
		number, _ := value.(int64)
		switch name {
		case "id":
			options.ID = value.(string)
		case "group":
			options.Group = value.(string)
		case "priority":
			options.Priority = int(number)
		case "limit":
			options.Limit = int(number)
		case "remember":
			options.Remember = time.Duration(number) * time.Second
		case "due":
			options.Due = tessel.After(time.Duration(number) * time.Second)
		}
	}
	id, _, err := queue.Submit(tx, job, options)
	return orNil(id), err
}

func jobByID(tx *tessel.Tx, queue workQueue, id string) (any, error) {
	job, ok, err := queue.Job(tx, id)
	if !ok {
		return nil, err
	}
	return plainJob(job), err
}

func pageOfJobs(tx *tessel.Tx, queue workQueue, state string, from any, limit int64) (any, error) {
	cursor, _ := from.(string)
	jobs, next, err := queue.Page(tx, tessel.JobState(state), tessel.JobCursor(cursor), int(limit))
	listed := []any{}
	for _, job := range jobs {
		listed = append(listed, plainJob(job))
	}
	return []any{listed, orNil(string(next))}, err
}

func plainJob(it tessel.JobInfo[any]) any {
	job, _ := it.Job()
	return []any{it.ID, string(it.State), job, it.Priority, orNil(it.Group), it.Tries, !it.Due.IsZero(), orNil(it.Reason)}
}

func orNil(text string) any {
	if text == "" {
		return nil
	}
	return text
}
