/* Tessel's C ABI. docs/abi.md lists the requests and replies.
 * This file is generated from src/abi/mod.rs: UPDATE_HEADER=1 cargo test -p tessel-ffi */

#ifndef TESSEL_H
#define TESSEL_H

#include <stddef.h>
#include <stdint.h>

// The version of the ABI. It changes only if an existing request or reply changes.
#define TESSEL_ABI_VERSION 2

// There is no such client: it has been closed, or never existed.
#define TESSEL_NO_CLIENT -1

// A buffer is null, or smaller than `TESSEL_MIN_BUFFER`.
#define TESSEL_BAD_BUFFER -2

// The operating system refused a thread or a descriptor, or Tessel has a bug.
#define TESSEL_FAILED -3

// The least room that a buffer for replies may have.
#define TESSEL_MIN_BUFFER 512

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Returns the `TESSEL_ABI_VERSION` that the library was built with.
uint32_t tessel_abi_version(void);

// Makes a client, whose first request must be `connect`. Returns its number, or `TESSEL_FAILED`.
int64_t tessel_client(void);

// Makes a request, from any thread, without blocking. Client 0 takes the requests that need no
// connection.
//
// Returns the length of the reply that it wrote to `reply`, or 0 if `tessel_next` will deliver
// the reply under `token`, or a negative status. No two unfinished requests or calls of one client
// may have the same token.
//
// # Safety
//
// `request` must be null or point to `length` readable bytes, and `reply` must be null or point to
// `capacity` writable bytes. The two may be the same buffer.
int64_t tessel_submit(uint64_t client,
                      uint64_t token,
                      const uint8_t *request,
                      size_t length,
                      uint8_t *reply,
                      size_t capacity);

// Takes as many of a client's completed replies as fit in `buffer`. Each is its token in 8 bytes,
// its length in 4 bytes, both little-endian, and then the reply.
//
// Returns how many bytes it wrote. If there is no reply it blocks, or returns 0 if `wait` is 0. If
// the first reply does not fit, it writes nothing and returns the capacity that is needed. After
// a closed client's last reply it frees the client and returns `TESSEL_NO_CLIENT`.
//
// # Safety
//
// `buffer` must be null or point to `capacity` writable bytes.
int64_t tessel_next(uint64_t client, uint8_t *buffer, size_t capacity, uint32_t wait);

// Returns a socket for an event loop to watch, in place of a thread that blocks in `tessel_next`,
// or a negative status. The caller owns it.
//
// A byte arrives whenever replies start to wait: read it, and then call `tessel_next` until that
// has no more. The socket reaches its end after a closed client's last reply is queued.
int64_t tessel_descriptor(uint64_t client);

// Starts to close a client. Every request that is waiting gets its reply, and then the connection
// ends. Keep calling `tessel_next` until it returns `TESSEL_NO_CLIENT`.
int64_t tessel_close(uint64_t client);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* TESSEL_H */
