//! The C ABI: six functions that carry MessagePack requests and replies. `docs/abi.md` has their rules,
//! and the headers of `process`, `client` and `transaction` list them.
//!
//! - Only `tessel_next` can block, and only if it is asked to. A request that must wait is answered
//!   later, through that function, under a token that the caller chose.
//! - No pointer is kept or returned. Clients, calls, scopes and holds are numbers that are checked
//!   on every use, so a stale or invented number is an error.
//! - No panic crosses into the caller.

#![allow(unsafe_code, reason = "exported C functions read and write their callers' buffers")]

mod client;
mod completions;
mod engine;
mod inbox;
mod job;
mod process;
mod transaction;

use std::collections::BTreeMap;
use std::os::fd::IntoRawFd;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::slice;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Poll;

use parking_lot::RwLock;
use tessel::Dynamic;

use self::client::Client;
use crate::reply::{Reply, encode};
use crate::{Arguments, ErrorKind, Fault};

/// The version of the ABI. It changes only if an existing request or reply changes.
pub const TESSEL_ABI_VERSION: u32 = 2;
/// There is no such client: it has been closed, or never existed.
pub const TESSEL_NO_CLIENT: i64 = -1;
/// A buffer is null, or smaller than `TESSEL_MIN_BUFFER`.
pub const TESSEL_BAD_BUFFER: i64 = -2;
/// The operating system refused a thread or a descriptor, or Tessel has a bug.
pub const TESSEL_FAILED: i64 = -3;
/// The least room that a buffer for replies may have.
pub const TESSEL_MIN_BUFFER: usize = 512;

static CLIENTS: RwLock<BTreeMap<u64, Arc<Client>>> = RwLock::new(BTreeMap::new());
static NEXT_CLIENT: AtomicU64 = AtomicU64::new(1);

/// Returns the `TESSEL_ABI_VERSION` that the library was built with.
#[unsafe(no_mangle)]
pub extern "C" fn tessel_abi_version() -> u32 {
    TESSEL_ABI_VERSION
}

/// Makes a client, whose first request must be `connect`. Returns its number, or `TESSEL_FAILED`.
#[unsafe(no_mangle)]
pub extern "C" fn tessel_client() -> i64 {
    status(|| {
        let client = Client::start().map_err(|_| TESSEL_FAILED)?;
        let number = NEXT_CLIENT.fetch_add(1, Ordering::Relaxed);
        CLIENTS.write().insert(number, client);
        Ok(number.cast_signed())
    })
}

/// Makes a request, from any thread, without blocking. Client 0 takes the requests that need no
/// connection.
///
/// Returns the length of the reply that it wrote to `reply`, or 0 if `tessel_next` will deliver
/// the reply under `token`, or a negative status. No two unfinished requests or calls of one client
/// may have the same token.
///
/// # Safety
///
/// `request` must be null or point to `length` readable bytes, and `reply` must be null or point to
/// `capacity` writable bytes. The two may be the same buffer.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tessel_submit(
    client: u64,
    token: u64,
    request: *const u8,
    length: usize,
    reply: *mut u8,
    capacity: usize,
) -> i64 {
    status(|| {
        if request.is_null() || reply.is_null() || capacity < TESSEL_MIN_BUFFER {
            return Err(TESSEL_BAD_BUFFER);
        }
        let client = (client != 0).then(|| find(client)).transpose()?;
        // SAFETY: the caller vouches for the bytes, which are not used once a reply is written.
        let request = unsafe { slice::from_raw_parts(request, length) };
        let answer = match &client {
            Some(client) => client.submit(token, request),
            None => caught(|| {
                let (verb, arguments) = parse(request)?;
                Poll::Ready(process::submit(&verb, arguments))
            }),
        };
        let Poll::Ready(answer) = answer else { return Ok(0) };
        let bytes = encode(answer.map_err(shortened));
        if bytes.len() > capacity {
            let is_queued = client.is_some_and(|client| client.completions.push(token, &bytes));
            return if is_queued { Ok(0) } else { Err(TESSEL_NO_CLIENT) };
        }
        // SAFETY: the caller vouches for `capacity` bytes, and no more than that are written.
        unsafe { reply.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
        Ok(bytes.len() as i64)
    })
}

/// Takes as many of a client's completed replies as fit in `buffer`. Each is its token in 8 bytes,
/// its length in 4 bytes, both little-endian, and then the reply.
///
/// Returns how many bytes it wrote. If there is no reply it blocks, or returns 0 if `wait` is 0. If
/// the first reply does not fit, it writes nothing and returns the capacity that is needed. After
/// a closed client's last reply it frees the client and returns `TESSEL_NO_CLIENT`.
///
/// # Safety
///
/// `buffer` must be null or point to `capacity` writable bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tessel_next(
    client: u64,
    buffer: *mut u8,
    capacity: usize,
    wait: u32,
) -> i64 {
    status(|| {
        if buffer.is_null() || capacity < TESSEL_MIN_BUFFER {
            return Err(TESSEL_BAD_BUFFER);
        }
        // SAFETY: the caller vouches for `capacity` bytes, and `take` offers no more than that.
        let write = |bytes: &[u8]| unsafe {
            buffer.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len());
        };
        let found = find(client)?;
        let taken = loop {
            match found.completions.take(capacity, write) {
                Some(0) if wait != 0 => found.wait(),
                taken => break taken,
            }
        };
        taken.map(|length| length as i64).ok_or_else(|| {
            CLIENTS.write().remove(&client);
            TESSEL_NO_CLIENT
        })
    })
}

/// Returns a socket for an event loop to watch, in place of a thread that blocks in `tessel_next`,
/// or a negative status. The caller owns it.
///
/// A byte arrives whenever replies start to wait: read it, and then call `tessel_next` until that
/// has no more. The socket reaches its end after a closed client's last reply is queued.
#[unsafe(no_mangle)]
pub extern "C" fn tessel_descriptor(client: u64) -> i64 {
    status(|| {
        let socket = find(client)?.completions.watch().map_err(|_| TESSEL_FAILED)?;
        Ok(socket.into_raw_fd().into())
    })
}

/// Starts to close a client. Every request that is waiting gets its reply, and then the connection
/// ends. Keep calling `tessel_next` until it returns `TESSEL_NO_CLIENT`.
#[unsafe(no_mangle)]
pub extern "C" fn tessel_close(client: u64) -> i64 {
    status(|| {
        find(client)?.close();
        Ok(0)
    })
}

fn find(client: u64) -> Result<Arc<Client>, i64> {
    CLIENTS.read().get(&client).cloned().ok_or(TESSEL_NO_CLIENT)
}

/// Runs the body of an exported function.
fn status(work: impl FnOnce() -> Result<i64, i64>) -> i64 {
    let (Ok(status) | Err(status)) =
        catch_unwind(AssertUnwindSafe(work)).unwrap_or(Err(TESSEL_FAILED));
    status
}

/// Runs part of a request, and makes a panic in it the request's reply.
fn caught(work: impl FnOnce() -> Poll<Reply>) -> Poll<Reply> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("no message");
        Poll::Ready(Err(Fault::new(ErrorKind::Internal, format!("Tessel panicked: {text}"))))
    })
}

/// A request is an array of a verb and its arguments.
fn parse(mut bytes: &[u8]) -> Result<(String, Arguments), Fault> {
    match rmpv::decode::read_value(&mut bytes) {
        Ok(Dynamic::Array(items)) if bytes.is_empty() => {
            let mut arguments = Arguments::from(items);
            Ok((arguments.text()?, arguments))
        }
        Err(rmpv::decode::Error::DepthLimitExceeded) => {
            Err(Fault::new(ErrorKind::BadValue, "the value is nested too deeply"))
        }
        _ => Err(Fault::misuse("a request must be one MessagePack array")),
    }
}

/// Cuts a message that quotes a long argument, so that a request that never waits fails at once.
fn shortened(mut fault: Fault) -> Fault {
    const MESSAGE_BYTES: usize = TESSEL_MIN_BUFFER - 32;
    if fault.kind != ErrorKind::InDoubt && fault.in_doubt().is_empty() {
        fault.message.truncate(fault.message.floor_char_boundary(MESSAGE_BYTES));
    }
    fault
}

fn unknown(verb: &str) -> Fault {
    Fault::misuse(format!("there is no request `{verb}`"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_becomes_a_status_or_a_reply() {
        assert_eq!(status(|| panic!("planted")), TESSEL_FAILED);
        let expected = Fault::new(ErrorKind::Internal, "Tessel panicked: planted");
        assert_eq!(caught(|| panic!("planted")), Poll::Ready(Err(expected)));
    }
}
