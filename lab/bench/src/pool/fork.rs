//! Worker processes that are forked from one parent, as a server's usually are.
//!
//! Forked workers have their code at the same addresses, and share its page tables. So a worker
//! that has just been woken finds the processor's caches and branch predictors still warm from the
//! last one.
//!
//! The parent forks once for each link that it is sent. When it exits, the controller adopts its
//! children.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::Child;

use std::ffi::CStr;

use anyhow::{Context, Result, ensure};
use rustix::io::retry_on_intr;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use rustix::process::{
    Pid, Signal, WaitOptions, getpid, kill_process_group, set_child_subreaper, waitpgid,
};

use super::child;

/// Dropping it kills and reaps the processes.
pub struct ForkGroup {
    /// The parent's id is also that of the workers' process group.
    parent: Child,
    orders: Option<UnixStream>,
}

impl ForkGroup {
    pub fn new() -> Result<Self> {
        set_child_subreaper(Some(getpid()))?;
        let (parent, orders) = child::start("worker", &[(WORKER_VARIABLE.to_str()?, "1")])?;
        Ok(Self { parent, orders: Some(orders) })
    }

    /// Has one more process forked, and returns the link to it.
    pub fn add(&mut self) -> Result<UnixStream> {
        let orders = self.orders.as_ref().context("the fork group is complete")?;
        let (ours, theirs) = UnixStream::pair()?;
        let link = [theirs.as_fd()];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut enclosed = SendAncillaryBuffer::new(&mut space);
        enclosed.push(SendAncillaryMessage::ScmRights(&link));
        sendmsg(orders, &[IoSlice::new(&[0])], &mut enclosed, SendFlags::NOSIGNAL)?;
        Ok(ours)
    }

    /// Waits until all workers have been forked, and lets their parent exit.
    pub fn complete(&mut self) -> Result<()> {
        self.orders = None;
        ensure!(self.parent.wait()?.success(), "not all could be forked");
        Ok(())
    }
}

impl Drop for ForkGroup {
    fn drop(&mut self) {
        let group = Pid::from_child(&self.parent);
        // These fail once there is no process left.
        _ = kill_process_group(group, Signal::KILL);
        while retry_on_intr(|| waitpgid(group, WaitOptions::empty())).is_ok() {}
    }
}

/// Runs in the parent, before it starts any thread. It returns in each child with that child's
/// link, and finally in the parent with `None`.
#[allow(unsafe_code)]
pub fn fork_each() -> Result<Option<UnixStream>> {
    while let Some(link) = next_link().context("only `tessel bench` itself starts workers")? {
        // SAFETY: there is no other thread, so the child is a whole copy.
        match unsafe { libc::fork() } {
            -1 => return Err(io::Error::last_os_error().into()),
            0 => {
                // Otherwise the controller would not notice if the parent gave up.
                rustix::stdio::dup2_stdin(&link)?;
                return Ok(Some(link.into()));
            }
            _ => {}
        }
    }
    Ok(None)
}

fn next_link() -> io::Result<Option<OwnedFd>> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut enclosed = RecvAncillaryBuffer::new(&mut space);
    recvmsg(io::stdin(), &mut [IoSliceMut::new(&mut [0])], &mut enclosed, RecvFlags::empty())?;
    Ok(match enclosed.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(mut links)) => links.next(),
        _ => None,
    })
}

/// This variable is set for worker processes. They use the system's allocator, as most of the
/// library's users do.
pub const WORKER_VARIABLE: &CStr = c"TESSEL_BENCH_WORKER";
