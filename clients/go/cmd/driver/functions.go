package main

import (
	"cmp"
	"context"
	"encoding/hex"
	"math"
	"reflect"
	"runtime"
	"strconv"
	"time"

	tessel "tessel/clients/go"
)

// functions has those that evaluate all their arguments first, by name.
func (p place) functions() map[string]any {
	return map[string]any{
		"do":   func(values ...any) any { return values[len(values)-1] },
		"list": func(items ...any) []any { return items },
		"map":  makeMap,
		"int": func(text string) (any, error) {
			if number, err := strconv.ParseInt(text, 10, 64); err == nil {
				return number, nil
			}
			return strconv.ParseUint(text, 10, 64)
		},
		"bytes":      hex.DecodeString,
		"float":      func(text string) (float64, error) { return strconv.ParseFloat(text, 64) },
		"instant":    func(text string) (time.Time, error) { return time.Parse(time.RFC3339, text) },
		"decimal":    func(text string) Decimal { return Decimal{text} },
		"cyclic":     func() any { value := []any{nil}; value[0] = value; return value },
		"unstorable": func() any { return main },
		"get":        func(name string) any { value, _ := variables.Load(name); return value },
		"let":        func(name string, value any) any { variables.Store(name, value); return value },
		"forget":     func(name string) { variables.Delete(name); runtime.GC() },
		"release":    func(name string) error { value, _ := variables.Load(name); return untyped(value).Close() },
		"plus":       func(a, b int64) int64 { return a + b },
		"equal":      func(a, b any) bool { return reflect.DeepEqual(render(a), render(b)) },
		"item": func(items any, index int) any {
			if entry, ok := items.(tessel.Entry[any, any]); ok {
				items = []any{entry.Key, entry.Value}
			}
			return reflect.ValueOf(items).Index(index).Interface()
		},
		"count": func(items any) int { return reflect.ValueOf(items).Len() },
		"await_notes": func(count int) {
			for len(readNotes()) < count {
				time.Sleep(5 * time.Millisecond)
			}
		},
		"note":   note,
		"notes":  readNotes,
		"reset":  func() { notesLock.Lock(); defer notesLock.Unlock(); notes = nil; variables.Clear() },
		"cancel": func(id float64) { cancel, _ := commands.Load(id); cancel.(context.CancelFunc)() },

		"use_identity": tessel.UseIdentity,
		"connect": func(addresses ...string) (err error) {
			client, err = tessel.Connect(p.ctx, addresses...)
			return err
		},
		"close":    func() error { return client.Close() },
		"hosts":    func() ([]tessel.Host, error) { return client.Hosts(p.ctx) },
		"new_host": func() (tessel.Host, error) { return client.NewHost(p.ctx) },
		"resolve":  func(id string) (bool, error) { return client.Resolve(p.ctx, id) },
		"export":   func(v tessel.Variable, life any) (string, error) { return client.Export(p.ctx, v, seconds(life)) },
		"import":   func(text string) (any, error) { return tessel.Import[tessel.Handle](p.ctx, client, text) },
		"host_of":  func(v any) tessel.Host { return untyped(v).Host() },
		"at":       func(array any, index int) (any, error) { return property(array, "At", index) },
		"length":   func(array any) (any, error) { return property(array, "Len") },
		"capacity": func(queue any) (any, error) { return property(queue, "Capacity") },
		"delay":    func(span any) tessel.Delay { return tessel.NewDelay(seconds(span)) },

		"position":      p.tx.Position,
		"feed.open":     func(slot string, name any, of []any) error { return openFeed(p.ctx, slot, name, of) },
		"feed.read":     func(slot string, count int) ([]any, error) { return readFeed(p.ctx, feedIn(slot), count) },
		"feed.position": func(slot string) (tessel.Position, error) { return feedIn(slot).Position(p.ctx) },
		"feed.save":     func(slot string, at any) error { return feedIn(slot).Save(p.ctx, position(at)) },
		"feed.save_in":  func(slot string, at any) error { return feedIn(slot).SaveIn(p.tx, position(at)) },
		"feed.seek":     func(slot string, at any) error { return feedIn(slot).Seek(p.ctx, position(at)) },
		"feed.close":    func(slot string) error { return feedIn(slot).Close() },
		"feed.drop":     func(name string) error { return client.DropFeed(p.ctx, name) },

		"schema":          makeSchema,
		"range":           makeRange,
		"only":            only,
		"seconds":         seconds,
		"after":           func(span any) tessel.Due { return tessel.After(seconds(span)) },
		"at_time":         func(since any) tessel.Due { return tessel.At(time.Unix(0, 0).Add(seconds(since))) },
		"max_tries":       func(queue any) (any, error) { return property(queue, "MaxTries") },
		"dead_letters":    func(queue any) (any, error) { return property(queue, "DeadLetters") },
		"spread-array.at": func(array any, index int) (any, error) { return property(array, "At", p.tx, index) },
		"relist": func(m any, keys, route string) ([]any, error) {
			return relist(p.tx, untyped(m), keys, route)
		},
		"scan": func(collection any) (items []any, err error) {
			scan, _ := property(collection, "Scan", p.tx)
			for item, failure := range reflect.ValueOf(scan).Seq2() {
				items = append(items, item.Interface())
				err, _ = failure.Interface().(error)
			}
			return items, err
		},
		"get_many": func(m any, keys ...any) (any, error) {
			values, found, err := tessel.Map[any, any]{Handle: untyped(m)}.GetMany(p.tx, keys)
			for i, value := range values {
				if values[i] = []any{}; found[i] {
					values[i] = []any{value}
				}
			}
			return values, err
		},
		"insert_many": func(m any, pairs [][]any) (int, error) {
			entries := make([]tessel.Entry[any, any], len(pairs))
			for i, pair := range pairs {
				entries[i].Key, entries[i].Value = pair[0], pair[1]
			}
			return tessel.Map[any, any]{Handle: untyped(m)}.InsertMany(p.tx, entries)
		},
		"load": func(m any, count, keys int, values ...any) error {
			entries := func(yield func(int, any) bool) {
				for i := 0; i < count && yield(i%keys, values[i*len(values)/count]); i++ {
				}
			}
			_, err := tessel.Map[int, any]{Handle: untyped(m)}.Load(p.ctx, client, entries, func(loaded int) { note(loaded) })
			return err
		},
		"alter": func(v any, options map[any]any) (bool, error) {
			m, err := tessel.As[tessel.OrderedMap[any, any]](untyped(v))
			if err != nil {
				return false, err
			}
			return m.Alter(p.ctx, client, makeAlteration(options))
		},
		"timer.arm": func(timer tessel.Timer, target, item any, due tessel.Due) error {
			target, _ = typed(untyped(target).Kind(), target)
			return tessel.Arm(p.tx, timer, target.(tessel.Target[any]), item, due)
		},
		"work-queue.claim": func(queue tessel.WorkQueue[any], duration time.Duration) (any, error) {
			return plain(queue.Claim(p.tx, duration))
		},
		"claim_id": func(queue workQueue, duration time.Duration) (any, error) {
			claim, err := queue.Claim(p.tx, duration)
			return claim.ID, err
		},
		"result_id": func(later tessel.Later[tessel.Claim[any]]) (any, error) {
			claim, err := later.Get()
			return claim.ID, err
		},
		"work-queue.submit": func(queue workQueue, job, options any) (any, error) { return submit(p.tx, queue, job, options) },
		"work-queue.job":    func(queue workQueue, id string) (any, error) { return jobByID(p.tx, queue, id) },
		"work-queue.counts": func(queue workQueue) (any, error) {
			counts, err := queue.Counts(p.tx)
			return []any{counts.Ready, counts.Delayed, counts.Leased, counts.Dead}, err
		},
		"work-queue.page": func(queue workQueue, state string, from any, limit int64) (any, error) {
			return pageOfJobs(p.tx, queue, state, from, limit)
		},
		"only_claim": func(queue tessel.WorkQueue[any], duration, timeout time.Duration) (any, error) {
			ctx, cancel := context.WithTimeout(p.ctx, timeout)
			defer cancel()
			return plain(tessel.Atomically(ctx, client, func(tx *tessel.Tx) (tessel.Claim[any], error) { return queue.Claim(tx, duration) }))
		},
		"take_later": func(handles ...any) (any, error) {
			var sources []tessel.Target[any]
			for _, it := range handles {
				if sources = append(sources, tessel.Bag[any]{Handle: untyped(it)}); untyped(it).Kind() == "queue" {
					sources[len(sources)-1] = tessel.Queue[any]{Handle: untyped(it)}
				}
			}
			return tessel.TakeLater(p.tx, sources...)
		},
		"take_stock_later": func(bag any) (any, error) { return tessel.TakeLater(p.tx, tessel.Bag[stock]{Handle: untyped(bag)}) },
		"add_later": func(v tessel.Var[any], amount int64, path []string, least, most any) (any, error) {
			guard := tessel.Between(cmp.Or(least, any(int64(math.MinInt64))).(int64), cmp.Or(most, any(int64(math.MaxInt64))).(int64))
			return tessel.AddToFieldLater[int64](p.tx, v, path, amount, guard)
		},
		"record-map.check_field": func(m tessel.RecordMap[any, any], key any, field string, least, most int64) error {
			return m.CheckField(p.tx, key, field, tessel.Between(least, most))
		},
		"var.write_result": func(v tessel.Var[any], result any) error {
			if sum, ok := result.(tessel.Later[int64]); ok {
				return tessel.Var[int64]{Handle: v.Handle}.WriteResult(p.tx, sum)
			}
			return v.WriteResult(p.tx, result.(tessel.Later[any]))
		},
		"job_of": tessel.JobOf[any],
		"result": func(later any) (any, error) {
			if claim, ok := later.(tessel.Later[tessel.Claim[any]]); ok {
				return plain(claim.Get())
			}
			return call(reflect.ValueOf(later).MethodByName("Get"), nil)
		},
		"keep_result": func(later tessel.Later[stock]) (err error) {
			keptStock, err = later.Get()
			return err
		},
		"untyped": func(later tessel.Later[stock]) (any, error) {
			result, _ := later.Untyped()
			return decoded(result)
		},
		"resolved": func(id string) (any, error) {
			results, committed, err := client.ResolveWithResults(p.ctx, id)
			if !committed {
				return nil, err
			}
			values := make([]any, len(results))
			for i := 0; i < len(results) && err == nil; i++ {
				values[i], err = decoded(results[i])
			}
			return values, err
		},

		"fail":           func() error { return thrown{} },
		"retry":          p.tx.Retry,
		"check":          p.tx.Check,
		"attempt":        p.tx.Attempt,
		"reason":         p.tx.Reason,
		"keep_tx":        func() { keptTx = p.tx },
		"after_commit":   func(value any) { p.tx.AfterCommit(func() { note(value) }) },
		"wait_out":       func(delay tessel.Delay) error { return delay.Wait(p.tx) },
		"failing_action": func() { p.tx.AfterCommit(func() { panic(thrown{}) }) },
		"increase": func(v tessel.Var[any], amount int64) error {
			return v.Modify(p.tx, func(value any) any { return value.(int64) + amount })
		},
		"wrap": func(v tessel.Var[any]) error {
			return v.Modify(p.tx, func(value any) any { return []any{value} })
		},
		"drop_unknown_fields": func() { p.tx.DropUnknownFields() },
		"older": func(from, to any) error {
			s, err := readStock(p.tx, untyped(from))
			if err != nil {
				return err
			}
			return storeStock(p.tx, untyped(to), s, 1)
		},
		"take_parcel": func(bag any, hasPlace bool) error {
			if hasPlace {
				return takeParcel(p.tx, untyped(bag), func(it *roomyParcel) { it.Count++ })
			}
			return takeParcel(p.tx, untyped(bag), func(it *parcel) { it.Count++ })
		},
		"put_parcel": func(bag any) error { return putParcel(p.tx, untyped(bag)) },
		"keep_older": func(from any) (err error) {
			keptStock, err = readStock(p.tx, untyped(from))
			return err
		},
		"store_kept":    func(to any, more int64) error { return storeStock(p.tx, untyped(to), keptStock, more) },
		"name.register": p.tx.Register,
		"name.replace": func(name string, v tessel.Variable) (any, error) {
			previous, _, err := p.tx.Replace(name, v)
			return previous, err
		},
		"name.unregister": p.tx.Unregister,
		"name.names":      p.tx.Names,
	}
}

func plain(claim tessel.Claim[any], err error) (any, error) {
	job, _ := claim.Job()
	return []any{claim.Lease, claim.Tries, job}, err
}

func decoded(result tessel.Result) (item any, err error) {
	if err = result.Decode(&item); result.Tries > 0 {
		item = []any{result.Lease, result.Tries, item}
	}
	return item, err
}

// A parcel is the record that take_parcel reads.
type parcel struct {
	contents
	Parts []parcel `tessel:"parts"`
}

type roomyParcel struct {
	roomyContents
	Parts   []roomyParcel  `tessel:"parts"`
	Unknown map[string]any `tessel:"*"`
}

type contents struct {
	Count  int64    `tessel:"count"`
	Weight float32  `tessel:"weight"`
	Tags   []string `tessel:"tags"`
	Seal   []byte   `tessel:"seal"`
}

// A roomyContents is a type of its own, since a loss in a parcel bars every struct that embeds contents.
type roomyContents contents

// putParcel puts the parcel that was taken last.
var putParcel func(tx *tessel.Tx, to tessel.Handle) error

func takeParcel[T any](tx *tessel.Tx, from tessel.Handle, change func(*T)) error {
	it, err := tessel.Bag[T]{Handle: from}.Take(tx)
	change(&it)
	putParcel = func(tx *tessel.Tx, to tessel.Handle) error { return tessel.Bag[T]{Handle: to}.Put(tx, it) }
	return err
}

// A stock is the record that older reads.
type stock struct {
	Count int64   `tessel:"count"`
	Parts []stock `tessel:"parts"`
}

var keptStock stock

func readStock(tx *tessel.Tx, from tessel.Handle) (stock, error) {
	switch from.Kind() {
	case "var":
		return tessel.Var[stock]{Handle: from}.Read(tx)
	case "map":
		return tessel.Map[int, stock]{Handle: from}.WaitFor(tx, 0)
	}
	return tessel.Bag[stock]{Handle: from}.Take(tx)
}

func storeStock(tx *tessel.Tx, to tessel.Handle, s stock, more int64) (err error) {
	switch s.Count += more; to.Kind() {
	case "mvar":
		return tessel.MVar[stock]{Handle: to}.Write(tx, s)
	case "var":
		return tessel.Var[stock]{Handle: to}.Write(tx, s)
	case "map":
		_, _, err = tessel.Map[int, stock]{Handle: to}.Insert(tx, 0, s)
		return err
	case "bag":
		return tessel.Bag[stock]{Handle: to}.Put(tx, s)
	}
	return tessel.Counter{Handle: to}.Add(tx, s.Count)
}

// makers are the functions that take a tx and no target.
var makers = map[string]any{
	"new.var": tessel.NewVar[any], "new.counter": tessel.NewCounter, "new.bag": tessel.NewBag[any],
	"new.queue": tessel.NewQueue[any], "new.bounded_queue": tessel.NewBoundedQueue[any],
	"new.array": tessel.NewVarArray[any], "new.counters": tessel.NewCounterArray,
	"new.map": tessel.NewMap[any, any], "new.mvar": tessel.NewMVar[any], "new.sem": tessel.NewSem,
	"new.chan": tessel.NewChan[any], "new.broadcast_chan": tessel.NewBroadcastChan[any],
	"new.bounded_bag": tessel.NewBoundedBag[any], "new.timer": tessel.NewTimer,
	"new.work_queue": tessel.NewWorkQueue[any], "new.spread_map": tessel.NewSpreadMap[any, any],
	"new.spread_array": tessel.NewSpreadVarArray[any], "new.spread_counters": tessel.NewSpreadCounterArray,
	"new.copied": tessel.NewCopied[any], "new.record_map": tessel.NewRecordMap[any, any],
	"new.spread_record_map": tessel.NewSpreadRecordMap[any, any], "record-map.field": tessel.Field[any, any, any],
	"record-map.field_many": tessel.FieldMany[any, any, any],
	"name.lookup":           tessel.Lookup[tessel.Handle], "name.wait_for": tessel.WaitFor[tessel.Handle],
	"new.ordered_map": tessel.NewOrderedMap[any, any], "new.spread_ordered_map": tessel.NewSpreadOrderedMap[any, any],
	"claim_later": tessel.ClaimLater[any],
	"lookup_bag":  tessel.Lookup[tessel.Bag[any]],
	"read_vars":   tessel.ReadVars[any], "read_counters": tessel.ReadCounters,
}

var casts = map[string]any{
	"var": tessel.As[tessel.Var[any]], "counter": tessel.As[tessel.Counter],
	"bag": tessel.As[tessel.Bag[any]], "queue": tessel.As[tessel.Queue[any]],
	"var-array": tessel.As[tessel.VarArray[any]], "counter-array": tessel.As[tessel.CounterArray],
	"map": tessel.As[tessel.Map[any, any]], "mvar": tessel.As[tessel.MVar[any]],
	"copied": tessel.As[tessel.Copied[any]], "record-map": tessel.As[tessel.RecordMap[any, any]],
	"ordered-map": tessel.As[tessel.OrderedMap[any, any]],
	"chan":        tessel.As[tessel.Chan[any]], "sem": tessel.As[tessel.Sem],
	"bounded-bag": tessel.As[tessel.BoundedBag[any]], "timer": tessel.As[tessel.Timer],
	"work-queue": tessel.As[tessel.WorkQueue[any]], "lease": tessel.As[tessel.Lease],
	"spread-var-array":     tessel.As[tessel.SpreadVarArray[any]],
	"spread-counter-array": tessel.As[tessel.SpreadCounterArray],
}
