//! Proof that a worker's process is gone.
//!
//! A wrong "gone" deletes what a live program holds, but a wrong "still there" only costs disk
//! space. So a process that cannot be seen from here (on another machine, or in a container with
//! its own `/dev/zero`) counts as still there. A node accepts two proofs:
//!
//! - The worker ran under the node's own boot, and its session's [`LivenessLock`] is free. It may be
//!   in any process namespace, but it must have locked the very file that the node looks at.
//! - The worker ran under a boot that the node's data folder has run under too, on a machine with this
//!   firmware id. Any other boot may be that of a cloned machine, which has the same name and the same network
//!   cards, and is still running. Two running machines with one firmware id are outside the promises.

use std::fs;
use std::hash::Hasher;
use std::os::unix::fs::MetadataExt;

use rustc_hash::FxHasher;
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use tessel_wire::SessionId;
use tessel_wire::reclaim::{Holder, Process};

use crate::{LivenessLock, machine_identity};

/// Describes this process for a session, and takes the lock that the session must keep while it
/// lasts. If the lock cannot be taken, the description is such that no running machine can prove
/// the process gone.
pub fn worker_process(session: SessionId) -> (Process, Option<LivenessLock>) {
    let (process, lock) = (this_process(), LivenessLock::take(session.0));
    if let Err(error) = &lock {
        tracing::warn!(%error, "could not lock /dev/zero, so no node can tell if this process dies");
    }
    let namespace = if lock.is_ok() { lock_namespace() } else { 0 };
    (Process { namespace, ..process }, lock.ok())
}

fn this_process() -> Process {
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

/// A number that is the same only for processes that see each other's liveness locks, or zero. A
/// lock keeps its file in existence, so no other file can take the number while the session lasts.
fn lock_namespace() -> u64 {
    LivenessLock::file_identity().unwrap_or(0)
}

/// The placeholders that firmware shows if nobody has given the machine an id.
const DEFAULT_IDS: [&str; 2] =
    ["03000200-0400-0500-0006-000700080009", "ffffffff-ffff-ffff-ffff-ffffffffffff"];

/// Where the systemd unit copies the firmware's id, which only root can read under `/sys`.
const FIRMWARE_ID_COPY: &str = "/run/tessel-firmware-id";

/// The firmware's id. An unprivileged container has none, and then nothing tells a reboot from a clone.
fn firmware_id() -> Option<Vec<u8>> {
    fs::read("/sys/class/dmi/id/product_uuid").or_else(|_| fs::read(FIRMWARE_ID_COPY)).ok()
}

/// An id that is empty, all zeros or a default is the same on many machines.
fn is_an_id(id: &[u8]) -> bool {
    id.iter().any(|it| it.is_ascii_hexdigit() && *it != b'0')
        && !DEFAULT_IDS.iter().any(|default| id.starts_with(default.as_bytes()))
}

fn digest(id: Vec<u8>) -> u64 {
    let mut digest = FxHasher::default();
    digest.write(&id);
    digest.finish()
}

/// What a node knows of the machine that it runs on.
#[derive(Clone)]
pub struct Machine {
    me: Process,
    /// The boots of this machine that the node's folder has run under.
    boots: Vec<u64>,
}

impl Machine {
    /// Looks at the machine. `record_boot` is given a digest of its firmware's id and its current boot. It
    /// saves those, and returns every boot that it has saved for that id.
    pub fn here<E>(record_boot: impl FnOnce(u64, u64) -> Result<Vec<u64>, E>) -> Result<Self, E> {
        Self::on(firmware_id(), this_process(), record_boot)
    }

    fn on<E>(
        firmware: Option<Vec<u8>>,
        me: Process,
        record_boot: impl FnOnce(u64, u64) -> Result<Vec<u64>, E>,
    ) -> Result<Self, E> {
        let id = firmware.filter(|id| is_an_id(id)).map(digest);
        let boots = id.map(|id| record_boot(id, me.boot)).transpose()?;
        Ok(Self { boots: boots.unwrap_or_default(), me })
    }

    /// Its [name](machine_identity).
    pub fn name(&self) -> &str {
        &self.me.machine
    }

    /// A number that is different after each reboot.
    pub fn boot(&self) -> u64 {
        self.me.boot
    }

    /// The boots of this machine that the node's folder has run under, or none if it shows no firmware id.
    pub fn boots(&self) -> &[u64] {
        &self.boots
    }

    /// Whether it is certain that no process is left of `holder`'s session.
    pub fn has_lost(&self, holder: &Holder) -> bool {
        let (me, other) = (&self.me, &*holder.process);
        if other.machine != me.machine || other.boot == 0 || me.boot == 0 {
            return false;
        }
        let is_free = || LivenessLock::is_free(holder.session.0);
        match other.namespace {
            _ if other.boot != me.boot => self.boots.contains(&other.boot) && is_free(),
            0 => false,
            namespace if namespace == lock_namespace() => is_free(),
            // Hosts' logs may still name workers of earlier versions. Those mixed their process
            // namespace into the number, or took no lock.
            namespace if namespace == me.namespace ^ lock_namespace() && lock_namespace() != 0 => {
                is_free()
            }
            namespace => namespace == me.namespace && has_exited(other),
        }
    }
}

/// Whether a process of this boot and namespace is certain not to exist.
fn has_exited(process: &Process) -> bool {
    let Some(pid) = i32::try_from(process.pid).ok().and_then(Pid::from_raw) else { return false };
    test_kill_process(pid) == Err(Errno::SRCH)
        || Stat::of(process.pid).is_some_and(|it| it.has_exited || it.started != process.started)
}

struct Stat {
    pid: u32,
    /// Whether the process is a zombie, which only waits for its parent to reap it.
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
    use std::thread;
    use std::time::Duration;

    use tessel_store::Folder;

    use super::*;

    fn holder(session: SessionId, process: Process) -> Holder {
        Holder { session, connection: 1, node: Default::default(), process: process.into() }
    }

    fn is_gone(process: Process, machine: &Machine) -> bool {
        machine.has_lost(&holder(SessionId(fastrand::u64(..)), process))
    }

    #[test]
    fn a_session_is_gone_once_its_lock_is_seen_to_be_free() {
        let (machine, session) =
            (Machine { me: this_process(), boots: vec![] }, SessionId(fastrand::u64(..)));
        let (process, lock) = worker_process(session);
        assert!(!machine.has_lost(&holder(session, process.clone())));
        drop(lock);
        // A child that another test is starting has a share until it calls `exec`.
        let is_gone_soon = (0..10_000).any(|_| {
            thread::sleep(Duration::from_millis(1));
            machine.has_lost(&holder(session, process.clone()))
        });
        assert!(is_gone_soon);
        for namespace in [0, !process.namespace] {
            assert!(!is_gone(Process { namespace, ..process.clone() }, &machine));
        }
    }

    /// Whether a worker of the first boot counts as gone in the second, if the machines show these firmware ids.
    fn is_gone_after_boot(ids: [Option<&str>; 2]) -> bool {
        let path = tempfile::tempdir().unwrap();
        let folder = Folder::open(path.path()).unwrap();
        let [worker, stranger] = [1, 3].map(|boot| Process { boot, ..this_process() });
        let [_, second] = [1, 2].map(|boot| {
            let (id, me) = (ids[boot as usize - 1], Process { boot, ..this_process() });
            Machine::on(id.map(Vec::from), me, |id, boot| folder.record_boot(id, boot)).unwrap()
        });
        assert!(!is_gone(stranger, &second), "the folder never ran under that boot");
        is_gone(worker, &second)
    }

    #[test]
    fn another_boot_is_proof_only_if_the_folder_ran_under_it_with_the_same_firmware_id() {
        assert!(is_gone_after_boot([Some("1a"); 2]));
        assert!(!is_gone_after_boot([Some("1a"), Some("2b")]));
    }

    /// The clone's node sees just what the node of a rebooted machine does.
    #[test]
    #[should_panic(expected = "a clone took a live worker for dead")]
    fn known_issue_a_clone_with_the_same_firmware_id_spares_its_originals_workers() {
        assert!(!is_gone_after_boot([Some("1a"); 2]), "a clone took a live worker for dead");
    }

    /// The machine that runs this test has the same network cards in both boots.
    #[test]
    fn with_no_firmware_id_another_boot_may_be_a_clone() {
        for id in [None, Some("00"), Some(DEFAULT_IDS[0])] {
            assert!(!is_gone_after_boot([id; 2]), "{id:?}");
        }
    }

    #[test]
    fn of_a_worker_with_no_lock_only_an_exit_or_a_reused_pid_is_proof() {
        let me = this_process();
        let machine = &Machine { me: me.clone(), boots: vec![] };
        let mut child = Command::new("sleep").arg("600").spawn().unwrap();
        let started = Stat::of(child.id()).unwrap().started;
        let other = Process { pid: child.id(), started, ..me.clone() };
        assert!(!is_gone(me.clone(), machine) && !is_gone(other.clone(), machine));
        assert!(is_gone(Process { started: started + 1, ..other.clone() }, machine));

        child.kill().unwrap();
        child.wait().unwrap();
        assert!(is_gone(other.clone(), machine));
        assert!(!is_gone(Process { machine: "elsewhere".into(), ..other.clone() }, machine));
        assert!(!is_gone(Process { namespace: !me.namespace, ..other.clone() }, machine));
        assert!(!is_gone(Process { boot: 0, ..other }, machine));
    }
}
