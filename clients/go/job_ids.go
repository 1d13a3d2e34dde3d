package tessel

import "time"

// JobOptions say how a job is to be queued. The zero value is a job with no options.
type JobOptions struct {
	// While a job with this ID is in the queue, submitting another does nothing. If it is empty, an
	// id is generated. It has at most 256 bytes, and may not begin with "#".
	ID string
	// Remember is for how long the ID stays taken once its job has been finished or cancelled.
	Remember time.Duration
	// Jobs with a higher Priority are claimed first. It must fit in 32 bits.
	Priority int
	// Group is the job's group, such as a customer or an aisle.
	Group string
	// The job is claimed only while fewer than Limit of its group are out. Zero stands for one.
	Limit int
	// The job is not claimed before it is Due.
	Due Due
}

func (o JobOptions) argument() map[string]any {
	options := map[string]any{"priority": o.Priority, "remember": o.Remember.Seconds()}
	if o.ID != "" {
		options["id"] = o.ID
	}
	if o.Group != "" {
		options["group"] = o.Group
	}
	if o.Limit != 0 {
		options["limit"] = o.Limit
	}
	if o.Due != (Due{}) {
		options["due"] = o.Due.argument()
	}
	return options
}

// A JobState is where a job is in its life.
type JobState string

const (
	// JobReady is the state of a job that waits for a worker, or for room in its group.
	JobReady JobState = "ready"
	// JobDelayed is that of a job that is not yet due, has been put off, or is backing off.
	JobDelayed JobState = "delayed"
	// JobLeased is that of a job that a worker has claimed.
	JobLeased JobState = "leased"
	// JobDead is that of a job that has had all its tries.
	JobDead JobState = "dead"
	// JobEnded is that of a finished or cancelled job whose id is still remembered.
	JobEnded JobState = "ended"
)

// A JobInfo is all that a [WorkQueue] knows of one job.
type JobInfo[T any] struct {
	ID       string
	State    JobState
	Priority int
	Group    string
	// Tries is how many tries it has used, including one that is under way.
	Tries int
	// Due is when its delay or its lease ends. It is zero if the job has neither.
	Due time.Time
	// Reason is why its last try failed.
	Reason string

	job T
	err error
}

// Job returns the job, or an [*UndecodableError] if it has ended or is not a T.
func (j JobInfo[T]) Job() (T, error) { return j.job, j.err }

// JobCounts are how many jobs a [WorkQueue] has in each state.
type JobCounts struct {
	Ready, Delayed, Leased, Dead int
	// Oldest is for how long the oldest ready job has been ready, to within a second.
	Oldest time.Duration
}

// A JobCursor is where a page of jobs starts. The first page's is empty.
type JobCursor string

// Submit adds a job, and returns its id. If options gives an id that is taken, it does nothing and
// returns false.
func (q WorkQueue[T]) Submit(tx *Tx, job T, options JobOptions) (id string, isNew bool, err error) {
	found, err := get[*string](tx, "work-queue.submit", q.Handle, declared[T]{job}, options.argument())
	return orEmpty(found), found != nil, err
}

// Job returns the job with this id, and whether the queue has it or still remembers it.
func (q WorkQueue[T]) Job(tx *Tx, id string) (JobInfo[T], bool, error) {
	found, err := get[[]listedJob](tx, "work-queue.job", q.Handle, id)
	return optional(describeJobs[T](tx, found), err)
}

// Cancel ends a job, whatever its state, and returns whether there was one.
func (q WorkQueue[T]) Cancel(tx *Tx, id string) (bool, error) {
	return get[bool](tx, "work-queue.cancel", q.Handle, id)
}

// SetPriority gives a job another priority, and returns whether there was one.
func (q WorkQueue[T]) SetPriority(tx *Tx, id string, priority int) (bool, error) {
	return get[bool](tx, "work-queue.set_priority", q.Handle, id, priority)
}

// Reschedule gives a ready or delayed job another due time, and returns whether there was one.
func (q WorkQueue[T]) Reschedule(tx *Tx, id string, due Due) (bool, error) {
	return get[bool](tx, "work-queue.reschedule", q.Handle, id, due.argument())
}

// Revive queues a dead job again with all its tries, and returns whether it was dead.
func (q WorkQueue[T]) Revive(tx *Tx, id string) (bool, error) {
	return get[bool](tx, "work-queue.revive", q.Handle, id)
}

// Counts returns how many jobs are in each state. It holds up no claim if it is a whole body, or is
// read in a snapshot. A transaction that does more conflicts with every change to the queue.
func (q WorkQueue[T]) Counts(tx *Tx) (c JobCounts, err error) {
	var oldest float64
	err = tx.do(tuple{&c.Ready, &c.Delayed, &c.Leased, &c.Dead, &oldest}, "work-queue.counts", q.Handle)
	c.Oldest = time.Duration(oldest * float64(time.Second))
	return c, err
}

// Page returns up to limit of the jobs in a state, which may be 1,000 at most. The cursor of the next
// page is empty if this is the last. It conflicts as [WorkQueue.Counts] does.
func (q WorkQueue[T]) Page(tx *Tx, state JobState, from JobCursor, limit int) ([]JobInfo[T], JobCursor, error) {
	var start any
	if from != "" {
		start = string(from)
	}
	var found []listedJob
	var next *string
	err := tx.do(tuple{&found, &next}, "work-queue.page", q.Handle, string(state), start, limit)
	return describeJobs[T](tx, found), JobCursor(orEmpty(next)), err
}

// A listedJob is a job as the native library describes it.
type listedJob struct {
	id, state       string
	job             []byte
	priority, tries int
	group, reason   *string
	due             []float64
}

func (j *listedJob) fields() tuple {
	return tuple{&j.id, &j.state, &j.job, &j.priority, &j.group, &j.tries, &j.due, &j.reason}
}

func describeJobs[T any](tx *Tx, found []listedJob) []JobInfo[T] {
	jobs := make([]JobInfo[T], len(found))
	for i, it := range found {
		job := &jobs[i]
		job.ID, job.State, job.Priority, job.Tries = it.id, JobState(it.state), it.priority, it.tries
		job.Group, job.Reason = orEmpty(it.group), orEmpty(it.reason)
		job.Due, _ = timeIn(it.due)
		job.err = undecodableJob(readReply(it.job, &job.job))
	}
	return jobs
}

func orEmpty(text *string) string {
	if text == nil {
		return ""
	}
	return *text
}
