package tessel

import (
	"bytes"
	"context"
	"fmt"
	"reflect"
	"runtime"
	"sync"
	"sync/atomic"
)

// A Result is what one operation of a committed transaction gave, of whatever type. See [Later].
type Result struct {
	// Lease, Tries and ID are as in a [Claim]. Tries is zero unless it is a claimed job.
	Lease Lease
	Tries int
	ID    string

	number  uint64
	item    []byte
	handles []Handle // They keep the item's variables until it is decoded.
}

// Decode replaces what pointer points to with the item, job or sum, or returns an [*UndecodableError].
func (r Result) Decode(pointer any) error {
	if v := reflect.ValueOf(pointer); r.item == nil || v.Kind() != reflect.Pointer || v.IsNil() {
		return fmt.Errorf("%w: Decode needs a transaction's result, and a pointer", ErrMisuse)
	}
	if err := r.decodeInto(pointer); err != nil {
		return &UndecodableError{&r, err}
	}
	return nil
}

// Bytes returns the item, job or sum as MessagePack, for a value that Go cannot hold.
func (r Result) Bytes() []byte { return bytes.Clone(r.item[min(replyHeader, len(r.item)):]) }

func (r Result) decodeInto(pointer any) error {
	defer runtime.KeepAlive(r.handles)
	return readReply(r.item, pointer)
}

// ResolveWithResults is like [Client.Resolve]. If the commit was applied, it also returns the results
// of its [Later] operations, in the order in which the body made them.
func (c *Client) ResolveWithResults(ctx context.Context, id string) (_ []Result, committed bool, err error) {
	var found results
	err = c.ask(ctx, &found, "resolve_with_results", id)
	return found, found != nil, stillInDoubt(id, err)
}

// results are those of one commit. They are nil if the reply was.
type results []Result

func (r *results) decode(e *exchange) error {
	if parts, err := e.decoder.DecodeArrayLen(); parts < 0 || err != nil {
		return err
	}
	count, err := e.decoder.DecodeArrayLen()
	*r = make(results, count)
	for i := 0; i < count && err == nil; i++ {
		it := &(*r)[i]
		if err = e.decode(tuple{&it.number, &it.item, &it.Tries, &it.handles, &it.ID}); err == nil && it.Tries > 0 {
			it.Lease = Lease{it.handles[0]}
		}
	}
	if err != nil {
		return err
	}
	_ = e.decoder.Skip() // The cluster.
	hold, err := e.decoder.DecodeUint64()
	if hold != 0 {
		release(hold)
	}
	return err
}

// A slot is where the commit puts the result of one operation.
type slot struct {
	number uint64
	result atomic.Pointer[Result]
}

// slots are those of one attempt.
type slots struct {
	sync.Mutex
	byNumber map[uint64]*slot
}

func (s *slots) add(it *slot) {
	s.Lock()
	defer s.Unlock()
	if s.byNumber == nil {
		s.byNumber = map[uint64]*slot{}
	}
	s.byNumber[it.number] = it
}

func (s *slots) fill(found results) {
	s.Lock()
	defer s.Unlock()
	for i := range found {
		if it := s.byNumber[found[i].number]; it != nil {
			it.result.Store(&found[i])
		}
	}
}
