package tessel

import (
	"bytes"
	"embed"
	"fmt"
	"os"
	"reflect"
	"runtime"
	"sync"
	"unsafe"

	"github.com/ebitengine/purego"
	"github.com/vmihailenco/msgpack/v5"
	"github.com/vmihailenco/msgpack/v5/msgpcode"
)

// This file calls the C ABI, which docs/abi.md in Tessel's repository specifies.

const (
	abiVersion = 2
	noClient   = -1
	replyRoom  = 1024
	// A reply starts with a byte for its array, and one for nil if it has a value.
	replyHeader = 2
)

//go:embed native
var embedded embed.FS

// The addresses of the library's functions.
var abi struct{ version, client, submit, next, close uintptr }

// load opens the native library, once.
var load = sync.OnceValue(func() error {
	library, err := openLibrary()
	for name, function := range map[string]*uintptr{
		"abi_version": &abi.version, "client": &abi.client, "submit": &abi.submit,
		"next": &abi.next, "close": &abi.close,
	} {
		if err == nil {
			*function, err = purego.Dlsym(library, "tessel_"+name)
		}
	}
	if err != nil {
		return fmt.Errorf("tessel: loading the native library: %w", err)
	}
	if version, _, _ := purego.SyscallN(abi.version); uint32(version) != abiVersion {
		return fmt.Errorf("tessel: the native library has ABI %d, not %d", version, abiVersion)
	}
	return nil
})

func openLibrary() (uintptr, error) {
	if path := os.Getenv("TESSEL_LIBRARY"); path != "" {
		return purego.Dlopen(path, purego.RTLD_NOW)
	}
	content, err := embedded.ReadFile("native/libtessel-" + runtime.GOOS + "-" + runtime.GOARCH + ".so")
	if err != nil {
		return 0, err
	}
	file, err := os.CreateTemp("", "libtessel-*.so")
	if err != nil {
		return 0, err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(content)
	if file.Close(); err != nil {
		return 0, err
	}
	return purego.Dlopen(file.Name(), purego.RTLD_NOW)
}

// An exchange has the buffers for one request and its reply.
type exchange struct {
	request  bytes.Buffer
	encoder  *msgpack.Encoder
	room     [replyRoom]byte
	wideRoom []byte // For a reply that must come at once, and may be longer.
	replied  []byte // The bytes that reply reads.
	reply    bytes.Reader
	decoder  *msgpack.Decoder
	walk
	written []record // The structs that the request stores.
	losses  []loss   // Those of the reply.
	handles []Handle // Those of the request.
	// The pump sends the reply here if the request has to wait.
	completed chan []byte
}

// A walk says where the encoder or the decoder is.
type walk struct {
	isInKey, isInRecord bool
	isDeclared          bool // It is in a [declared], and in no interface.
	isComparing         bool // It is encoding what has just been decoded.
}

var exchanges = sync.Pool{New: func() any {
	e := &exchange{completed: make(chan []byte, 1)}
	e.encoder, e.decoder = msgpack.NewEncoder(&e.request), msgpack.NewDecoder(&e.reply)
	return e
}}

func (e *exchange) release() {
	clear(e.handles)
	clear(e.written)
	e.handles, e.written, e.losses, e.replied, e.walk = e.handles[:0], e.written[:0], nil, nil, walk{}
	exchanges.Put(e)
}

// write encodes a request, whose first arguments are the ids.
func (e *exchange) write(verb string, ids []uint64, arguments []any) error {
	e.request.Reset()
	e.encoder.EncodeArrayLen(1 + len(ids) + len(arguments))
	e.encoder.EncodeString(verb)
	for _, id := range ids {
		e.encoder.EncodeUint(id)
	}
	for _, argument := range arguments {
		if err := e.encode(argument); err != nil {
			return err
		}
	}
	return nil
}

// submit returns the reply, which is in room, or nil if the pump will deliver it.
func (e *exchange) submit(client, token uint64, room []byte) ([]byte, error) {
	request := e.request.Bytes()
	result, _, _ := purego.SyscallN(abi.submit, uintptr(client), uintptr(token),
		uintptr(unsafe.Pointer(&request[0])), uintptr(len(request)),
		uintptr(unsafe.Pointer(&room[0])), uintptr(len(room)))
	if length := int(result); length < 0 {
		return nil, statusError(length)
	} else if length > 0 {
		return room[:length], nil
	}
	return nil, nil
}

// read decodes a reply into the value that result points to, unless result is nil.
//
// A type's own code may panic. That is [ErrWrongType] too, so that a take is undone, or keeps its item.
func (e *exchange) read(reply []byte, result any) (err error) {
	e.replied = reply
	e.reply.Reset(reply[1:])
	if code, _ := e.decoder.PeekCode(); code != msgpcode.Nil {
		kind, _ := e.decoder.DecodeString()
		message, _ := e.decoder.DecodeString()
		return replyError(kind, message)
	}
	if e.decoder.DecodeNil(); result == nil {
		return nil
	}
	defer func() {
		if failure := recover(); failure != nil {
			err = fmt.Errorf("%w: the code of the value's type panicked: %v", ErrWrongType, failure)
		}
	}()
	if err = e.decode(result); err == nil { // Otherwise the program gets no struct that it could write back.
		remember(e.losses)
	}
	return err
}

// readReply decodes a reply that came inside another. Nothing is left of what pointer pointed to,
// and a failure leaves a zero there.
func readReply(reply []byte, pointer any) error {
	e := exchanges.Get().(*exchange)
	defer e.release()
	target := reflect.ValueOf(pointer).Elem()
	target.SetZero()
	err := e.read(reply, pointer)
	if err != nil {
		target.SetZero()
	}
	return err
}

// askProcess makes a request that needs no connection.
func askProcess(result any, verb string, arguments ...any) error {
	if err := load(); err != nil {
		return err
	}
	e := exchanges.Get().(*exchange)
	defer e.release()
	if err := e.write(verb, nil, arguments); err != nil {
		return err
	}
	defer runtime.KeepAlive(arguments) // An array keeps its variable until its element is held.
	reply, err := e.submit(0, 0, e.room[:])
	if err != nil {
		return err
	}
	return e.read(reply, result)
}
