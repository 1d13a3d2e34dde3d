//! Has a node's connections close as soon as it dies, so that its peers fail over at once.
//!
//! Linux frees a dead process's memory before it closes its sockets, which takes about a quarter of a second for each
//! gigabyte. It frees nothing while another process shares that memory. So the node has an **executor**: a process that
//! shares its memory, has none of its files, and only waits for it to die.

use std::ffi::{c_int, c_void};
use std::os::fd::{AsRawFd, IntoRawFd};
use std::{io, ptr};

const STACK_BYTES: usize = 64 << 10;

/// Starts the executor. Call this before any signal handler is set. The node works without one.
pub fn appoint_executor() -> io::Result<()> {
    let (reader, writer) = io::pipe()?;
    let stack = Box::leak(vec![0_u128; STACK_BYTES / size_of::<u128>()].into_boxed_slice());
    let (top, pipe) = (stack.as_mut_ptr_range().end.cast(), reader.as_raw_fd() as usize);
    // SAFETY: the stack is never freed, and `await_death` touches no other memory.
    if unsafe { libc::clone(await_death, top, libc::CLONE_VM, ptr::without_provenance_mut(pipe)) }
        < 0
    {
        return Err(io::Error::last_os_error());
    }
    _ = writer.into_raw_fd();
    Ok(())
}

/// This shares its parent's thread-local variables, so it makes only bare system calls.
extern "C" fn await_death(pipe: *mut c_void) -> c_int {
    let mut byte = 0_u8;
    // SAFETY: the descriptors are this process's own copies, and both pointers outlive their calls.
    unsafe {
        libc::syscall(libc::SYS_prctl, libc::PR_SET_NAME, c"tessel-executor".as_ptr());
        // A signal to the node's group of processes must not stop this one.
        libc::syscall(libc::SYS_setsid);
        libc::syscall(libc::SYS_dup3, pipe.addr(), 0, 0);
        if libc::syscall(libc::SYS_close_range, 1, u32::MAX, 0) == 0 {
            libc::syscall(libc::SYS_read, 0, &raw mut byte, 1);
        }
    }
    0
}
