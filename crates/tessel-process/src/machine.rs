//! Proof that a worker's process is gone.
//!
//! A wrong "gone" deletes what a live program holds, but a wrong "still there" only costs disk
//! space. So a process that cannot be seen from here (on another machine, or in a container with
//! its own `/dev/zero`) counts as still there. A node accepts two proofs:
//!
//! - The worker ran under the node's own boot, and its session's [`LivenessLock`] is free. It may be
//!   in any process namespace, but it must have locked the very file that the node looks at.
//! - The worker ran under a boot that the node's data folder has run under too, on this hardware.
//!   Any other boot may be that of a cloned machine, which has the same name and is still running.

use std::fs;
use std::hash::Hasher;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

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

/// How the ids begin that machines have if nobody has given them their own: the network cards of
/// QEMU and of Firecracker's examples, and two placeholders in firmware.
const DEFAULT_IDS: [&str; 5] = [
    "52:54:00:12:34:5",
    "06:00:ac:10:00:02",
    "aa:fc:00:00:00:01",
    "03000200-0400-0500-0006-000700080009",
    "ffffffff-ffff-ffff-ffff-ffffffffffff",
];

/// Where the systemd unit copies the firmware's id, which only root can read under `/sys`.
const FIRMWARE_ID_COPY: &str = "/run/tessel-firmware-id";

fn firmware_id(sys: &Path, copy: &Path) -> Option<Vec<u8>> {
    fs::read(sys.join("class/dmi/id/product_uuid")).or_else(|_| fs::read(copy)).ok()
}

/// An id that is empty, all zeros or a default is the same on many machines.
fn is_an_id(id: &[u8]) -> bool {
    id.iter().any(|it| it.is_ascii_hexdigit() && *it != b'0')
        && !DEFAULT_IDS.iter().any(|default| id.starts_with(default.as_bytes()))
}

/// A digest of the `firmware`'s id and the network cards' addresses, as `sys` shows them. A reboot
/// keeps it, and a machine that is given another's disk has its own. An unprivileged container sees
/// neither, and then nothing tells a reboot from a move to another machine.
fn hardware(sys: &Path, firmware: Option<Vec<u8>>) -> Option<u64> {
    let cards = fs::read_dir(sys.join("class/net")).into_iter().flatten().flatten();
    let cards = cards.map(|it| it.path()).filter(|card| card.join("device").exists());
    let files = cards.map(|it| it.join("address"));
    let mut ids: Vec<_> = files.filter_map(|file| fs::read(file).ok()).chain(firmware).collect();
    ids.sort();
    let mut digest = FxHasher::default();
    digest.write(&ids.concat());
    ids.iter().any(|id| is_an_id(id)).then(|| digest.finish())
}

/// What a node knows of the machine that it runs on.
#[derive(Clone)]
pub struct Machine {
    me: Process,
    /// The boots of this machine that the node's folder has run under.
    boots: Vec<u64>,
    has_firmware_id: bool,
}

impl Machine {
    /// Looks at the machine. `record_boot` is given a digest of its hardware and its current boot. It
    /// saves those, and returns every boot that it has saved for that hardware.
    pub fn here<E>(record_boot: impl FnOnce(u64, u64) -> Result<Vec<u64>, E>) -> Result<Self, E> {
        let sys = Path::new("/sys");
        Self::on(sys, firmware_id(sys, FIRMWARE_ID_COPY.as_ref()), this_process(), record_boot)
    }

    fn on<E>(
        sys: &Path,
        firmware: Option<Vec<u8>>,
        me: Process,
        record_boot: impl FnOnce(u64, u64) -> Result<Vec<u64>, E>,
    ) -> Result<Self, E> {
        let has_firmware_id = firmware.as_deref().is_some_and(is_an_id);
        let hardware = hardware(sys, firmware);
        let boots = hardware.map(|hardware| record_boot(hardware, me.boot)).transpose()?;
        Ok(Self { boots: boots.unwrap_or_default(), has_firmware_id, me })
    }

    /// Its [name](machine_identity).
    pub fn name(&self) -> &str {
        &self.me.machine
    }

    /// A number that is different after each reboot.
    pub fn boot(&self) -> u64 {
        self.me.boot
    }

    /// Whether `boot` is this machine's, and not that of a machine which it was cloned from. A clone
    /// often keeps the network cards' addresses, so only the firmware's id shows that.
    pub fn has_had_boot(&self, boot: u64) -> bool {
        boot == self.me.boot || (self.has_firmware_id && self.boots.contains(&boot))
    }

    /// The boots of this hardware that the node's folder has run under, or none if it shows no id.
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
        let (machine, session) = (
            Machine { me: this_process(), boots: vec![], has_firmware_id: false },
            SessionId(fastrand::u64(..)),
        );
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

    #[test]
    fn another_boot_is_proof_only_if_the_folder_ran_under_it_on_this_hardware() {
        let (path, me) = (tempfile::tempdir().unwrap(), this_process());
        let [earlier, twin, original] = [1, 2, 3].map(|it| Process { boot: it, ..me.clone() });
        let folder = Folder::open(path.path()).unwrap();
        folder.record_boot(!7, original.boot).unwrap();
        let boot = |me| {
            Machine::on(path.path(), Some(b"7".into()), me, |id, boot| folder.record_boot(id, boot))
                .unwrap()
        };
        boot(earlier.clone());
        let machine = boot(me);
        assert!(is_gone(earlier, &machine));
        assert!(!is_gone(twin, &machine) && !is_gone(original, &machine));
    }

    #[test]
    fn a_folder_that_moves_between_containers_proves_no_worker_gone() {
        let [path, sys] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        // A container's only card is virtual, and it may not read the firmware's id.
        let card = sys.path().join("class/net/eth0");
        fs::create_dir_all(&card).unwrap();
        fs::write(card.join("address"), "02:42:ac:11:00:02\n").unwrap();
        let folder = Folder::open(path.path()).unwrap();
        let [here, there] = [1, 2].map(|boot| Process { boot, ..this_process() });
        let moves_and_finds_it_gone = || {
            Machine::on(sys.path(), None, here.clone(), |id, boot| folder.record_boot(id, boot))
                .unwrap();
            let moved = Machine::on(sys.path(), None, there.clone(), |id, boot| {
                folder.record_boot(id, boot)
            })
            .unwrap();
            is_gone(here.clone(), &moved)
        };
        assert!(!moves_and_finds_it_gone());
        // With the same real card, the second boot is a reboot.
        fs::create_dir(card.join("device")).unwrap();
        assert!(moves_and_finds_it_gone());
        // Every virtual machine that QEMU starts with its defaults has this one.
        fs::write(card.join("address"), "52:54:00:12:34:56\n").unwrap();
        assert!(!moves_and_finds_it_gone());
    }

    #[test]
    fn only_the_firmwares_id_tells_a_reboot_from_a_clone_with_the_same_network_card() {
        let passes_for_reboot = |ids: [Option<&str>; 2]| {
            let [path, sys] = [(); 2].map(|()| tempfile::tempdir().unwrap());
            let (folder, sys) = (Folder::open(path.path()).unwrap(), sys.path());
            fs::create_dir_all(sys.join("class/net/eth0/device")).unwrap();
            fs::write(sys.join("class/net/eth0/address"), "02:42:ac:11:00:02\n").unwrap();
            let [_, second] = [1, 2].map(|boot| {
                let copy = sys.join(boot.to_string());
                ids[boot as usize - 1].inspect(|id| fs::write(&copy, id).unwrap());
                let me = Process { boot, ..this_process() };
                Machine::on(sys, firmware_id(sys, &copy), me, |id, boot| {
                    folder.record_boot(id, boot)
                })
            });
            second.unwrap().has_had_boot(1)
        };
        assert!(passes_for_reboot([Some("1a"), Some("1a")]));
        for ids in [[Some("1a"), Some("2b")], [None, None], [Some("00"), Some("00")]] {
            assert!(!passes_for_reboot(ids), "{ids:?}");
        }
    }

    #[test]
    fn of_a_worker_with_no_lock_only_an_exit_or_a_reused_pid_is_proof() {
        let me = this_process();
        let machine = &Machine { me: me.clone(), boots: vec![], has_firmware_id: false };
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
