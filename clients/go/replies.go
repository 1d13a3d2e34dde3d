package tessel

import (
	"bytes"
	"encoding/binary"
	"sync"
	"unsafe"

	"github.com/ebitengine/purego"
)

// replies hands the replies that a client of the native library has completed to those who wait.
//
// One goroutine at a time is the pump, which blocks in the native library. To wake a goroutine on
// another thread is expensive, so a caller that finds no pump is its own. If others are waiting
// once it has its reply, it leaves a new goroutine to pump until none is.
type replies struct {
	client uint64
	buffer []byte // Only the pump uses it.

	mutex     sync.Mutex
	waiting   map[uint64]chan<- []byte // By token. There is a pump whenever this has any.
	early     map[uint64][]byte        // The replies that came before their callers waited.
	isPumping bool
}

func newReplies(client uint64) *replies {
	return &replies{
		client: client, buffer: make([]byte, 64<<10),
		waiting: map[uint64]chan<- []byte{}, early: map[uint64][]byte{},
	}
}

// await returns the reply under token, or nil if the client has been closed and has no such reply.
// The channel must be empty, and have room for one.
func (r *replies) await(token uint64, completed chan []byte) []byte {
	r.mutex.Lock()
	if reply, ok := r.early[token]; ok {
		delete(r.early, token)
		r.mutex.Unlock()
		return reply
	}
	mustPump := !r.isPumping
	r.waiting[token], r.isPumping = completed, true
	r.mutex.Unlock()

	for mustPump && len(completed) == 0 {
		mustPump = r.pump()
	}
	if mustPump {
		go func() {
			for r.pump() {
			}
		}()
	}
	return <-completed
}

// pump delivers one batch of replies. It returns false if no one is left waiting, and its caller is
// then no longer the pump.
func (r *replies) pump() bool {
	const headerBytes = 12
	frames, isOpen := r.next()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for len(frames) > 0 {
		end := headerBytes + int(binary.LittleEndian.Uint32(frames[8:]))
		r.deliver(binary.LittleEndian.Uint64(frames), frames[headerBytes:end])
		frames = frames[end:]
	}
	if !isOpen {
		for token := range r.waiting {
			r.deliver(token, nil)
		}
	}
	r.isPumping = len(r.waiting) > 0
	return r.isPumping
}

func (r *replies) deliver(token uint64, reply []byte) {
	if completed, ok := r.waiting[token]; ok {
		delete(r.waiting, token)
		completed <- reply
	} else {
		r.early[token] = reply
	}
}

// next blocks until there are replies, or the client has been closed and has no more.
func (r *replies) next() (frames []byte, isOpen bool) {
	for {
		result, _, _ := purego.SyscallN(abi.next, uintptr(r.client),
			uintptr(unsafe.Pointer(&r.buffer[0])), uintptr(len(r.buffer)), 1)
		length := int(result)
		if length <= len(r.buffer) {
			return bytes.Clone(r.buffer[:max(length, 0)]), length >= 0
		}
		r.buffer = make([]byte, length)
	}
}
