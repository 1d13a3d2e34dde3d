//! Proof that a worker's process is gone.
//!
//! A wrong "gone" deletes what a live program holds, and a wrong "there" only costs disk. So
//! whatever cannot be seen from here (another container, another user's processes) is still there.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use tessel_core::node::Input;
use tessel_wire::reclaim::{Holder, Process};

use crate::machine_identity;
use crate::mailbox::{Mail, Mailbox};

/// This process, as a node on this machine would know it.
pub fn this_process() -> Process {
    let pid = std::process::id();
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    let boot = u128::from_str_radix(&boot.trim().replace('-', ""), 16).map_or(0, |id| id as u64);
    let started = Stat::of("self").filter(|stat| stat.pid == pid).map(|stat| stat.started);
    let inode = |kind| fs::metadata(format!("/proc/self/ns/{kind}")).map_or(0, |file| file.ino());
    // Start times are shifted within a time namespace.
    let namespace = match (started, inode("pid")) {
        (Some(_), pids @ 1..) => pids ^ inode("time").rotate_left(32),
        _ => 0,
    };
    Process { machine: machine_identity(), boot, namespace, pid, started: started.unwrap_or(0) }
}

/// Looks for processes on a thread of its own, since a read of `/proc` may wait for one of them.
pub struct Coroner {
    me: Process,
    mailbox: Arc<Mailbox>,
    busy: Option<JoinHandle<()>>,
}

impl Coroner {
    pub fn new(me: Process, mailbox: Arc<Mailbox>) -> Self {
        Self { me, mailbox, busy: None }
    }

    /// Reports those that are gone, unless it is still busy. The next trace suspects them again.
    pub fn examine(&mut self, suspects: Vec<Holder>) {
        if suspects.is_empty() || self.busy.as_ref().is_some_and(|it| !it.is_finished()) {
            return;
        }
        let (me, mailbox) = (self.me.clone(), self.mailbox.clone());
        let examine = move || {
            let gone = suspects.iter().filter(|suspect| is_gone(&suspect.process, &me));
            gone.for_each(|holder| mailbox.post(Mail::Input(Input::Dead(holder.session))));
        };
        self.busy = thread::Builder::new().name("tessel-coroner".into()).spawn(examine).ok();
    }
}

/// Whether `other` is certain not to exist, as seen from the process `me`.
fn is_gone(other: &Process, me: &Process) -> bool {
    if other.machine != me.machine || other.boot == 0 || me.boot == 0 {
        return false;
    }
    if other.boot != me.boot {
        return true;
    }
    let pid = i32::try_from(other.pid).ok().and_then(Pid::from_raw);
    let Some(pid) = pid.filter(|_| other.namespace == me.namespace && me.namespace != 0) else {
        return false;
    };
    test_kill_process(pid) == Err(Errno::SRCH)
        || Stat::of(other.pid).is_some_and(|stat| stat.has_exited || stat.started != other.started)
}

struct Stat {
    pid: u32,
    /// It only waits for its parent to notice.
    has_exited: bool,
    started: u64,
}

impl Stat {
    fn of(process: impl std::fmt::Display) -> Option<Self> {
        let line = fs::read(format!("/proc/{process}/stat")).ok()?;
        let line = String::from_utf8_lossy(&line);
        // The command's name comes between, and may have anything in it.
        let (pid, rest) = (line.split_once(' ')?.0, line.rsplit_once(") ")?.1);
        let fields: Vec<_> = rest.split(' ').collect();
        let (state, threads, started) = (fields.first()?, fields.get(17)?, fields.get(19)?);
        let has_exited = *state == "Z" && matches!(*threads, "0" | "1");
        Some(Self { pid: pid.parse().ok()?, has_exited, started: started.parse().ok()? })
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn only_an_exit_a_reused_pid_or_a_reboot_is_proof() {
        let me = this_process();
        let mut child = Command::new("sleep").arg("600").spawn().unwrap();
        let started = Stat::of(child.id()).unwrap().started;
        let other = Process { pid: child.id(), started, ..me.clone() };
        assert!(!is_gone(&me, &me) && !is_gone(&other, &me));
        assert!(is_gone(&Process { started: started + 1, ..other.clone() }, &me));
        assert!(is_gone(&Process { boot: !me.boot, ..other.clone() }, &me));

        child.kill().unwrap();
        child.wait().unwrap();
        assert!(is_gone(&other, &me));
        assert!(!is_gone(&Process { machine: "elsewhere".into(), ..other.clone() }, &me));
        assert!(!is_gone(&Process { namespace: !me.namespace, ..other.clone() }, &me));
        assert!(!is_gone(&Process { boot: 0, ..other }, &me));
    }
}
