//! How a folder has come to be where a node starts on it.
//!
//! A clean stop or a dead process does not prove that no other process runs as the node. If the folder is a copy,
//! the original may have been started again since. The only proof is that this is the *same* folder in the *same*
//! boot, since this process then holds the lock that every earlier one held. A folder is **in place** if its lock
//! is the file that it was at the last start, and one of these holds:
//!
//! - It is on the same device, in the same boot.
//! - The last start was under an earlier boot of a machine with this firmware id. The folder then keeps its
//!   claim. But a clone can have that id too, so the last process still counts as a predecessor.
//! - The disk has been attached again in the same boot, as another device. The last process is gone, and
//!   no process here holds the folder's [`presence`], as the original of a mounted snapshot would.
//!
//! A snapshot that is mounted on its own machine can pass the last, but only while its original is not
//! running. It is then an old disk, which no override promises to survive.
//!
//! A machine that shows no firmware id, such as an unprivileged container, cannot tell its own reboot
//! from a clone of its disk. So its folder counts as moved after every reboot.
//!
//! A copy may take over from a replacement, so that needs proof too: its lock was born at another time.
//! Another inode is none, since some file systems number their files afresh at each mount. A folder
//! that is proven neither way counts as **moved**, which grants it neither privilege.
//!
//! An unchanged address proves nothing, since a replacement takes that over.

use std::path::Path;

use serde::{Deserialize, Serialize};
use tessel_node::Origin;
use tessel_process::LivenessLock;
use tessel_store::{Folder, LockIdentity, Mark, StoreError};
use tessel_wire::reclaim::Holder;

use crate::process::Machine;

/// The number of the [`LivenessLock`] that a process holds while it uses the folder with this lock. Every
/// snapshot of the folder has the same.
pub fn presence(lock: LockIdentity) -> u64 {
    lock.file.0.rotate_left(32) ^ lock.file.1
}

/// The process that is using a folder. It is in the file `running`, which a clean stop deletes.
#[derive(Serialize, Deserialize)]
pub struct Occupant {
    /// It can be proven gone in the same ways as a worker.
    pub holder: Holder,
    pub address: String,
    pub lock: LockIdentity,
}

/// Where a folder was at a start. The latest is in the file `site`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Site {
    pub machine: String,
    pub boot: u64,
    lock: LockIdentity,
}

impl Site {
    fn here(folder: &Folder, machine: &Machine) -> Result<Self, StoreError> {
        let lock = folder.lock_identity()?;
        Ok(Self { machine: machine.name().into(), boot: machine.boot(), lock })
    }

    /// Records that the folder has been started here.
    pub fn record(folder: &Folder, machine: &Machine) -> Result<(), StoreError> {
        let here = Self::here(folder, machine)?;
        let is_recorded = Mark::Site.read(folder.path())?.as_ref() == Some(&here);
        if is_recorded { Ok(()) } else { Mark::Site.write(folder.path(), &here) }
    }
}

/// What a folder says of its last start.
pub struct LastStart {
    pub site: Site,
    /// The process, unless it had stopped cleanly.
    pub occupant: Option<Occupant>,
}

impl LastStart {
    /// It is `None` for a new folder, and for one that only release 0.2 has used and stopped cleanly.
    pub fn read(folder: &Path) -> Result<Option<Self>, StoreError> {
        // Release 0.2 keeps only `running` up to date, and may have used the folder last.
        let Some(occupant) = Mark::Running.read::<Occupant>(folder)? else {
            return Ok(Mark::Site.read(folder)?.map(|site| Self { site, occupant: None }));
        };
        let process = &occupant.holder.process;
        let site =
            Site { machine: process.machine.clone(), boot: process.boot, lock: occupant.lock };
        Ok(Some(Self { site, occupant: Some(occupant) }))
    }

    /// How the folder has come from there to this machine.
    pub fn origin(&self, folder: &Folder, machine: &Machine) -> Result<Origin, StoreError> {
        let here = Site::here(folder, machine)?;
        let is_gone = match &self.occupant {
            Some(occupant) => machine.has_lost(&occupant.holder),
            None => self.site.machine == here.machine,
        };
        let is_vacant = is_gone && LivenessLock::is_free(presence(here.lock));
        Ok(self.origin_at(&here, machine.boots(), is_vacant))
    }

    /// `boots` are those of this machine that the folder has run under, or none if it has no firmware id.
    fn origin_at(&self, here: &Site, boots: &[u64], is_vacant: bool) -> Origin {
        let last = &self.site;
        let is_in_place = match last.boot == here.boot {
            true => last.lock.device == here.lock.device || is_vacant,
            false => boots.contains(&last.boot),
        };
        let births = [last.lock.file.1, here.lock.file.1];
        if last.lock.file == here.lock.file && is_in_place {
            Origin::InPlace
        } else if births[0] != births[1] && !births.contains(&0) {
            Origin::Copied
        } else {
            Origin::Moved
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn site(machine: &str, boot: u64, file: u64, device: u64) -> Site {
        Site { machine: machine.into(), boot, lock: LockIdentity { file: (file, file), device } }
    }

    /// The last start was on machine `a`, under boot 1, with file 1 on device 1.
    fn origin(is_clean: bool, here: &Site, boots: &[u64]) -> Origin {
        let (site, session) = (site("a", 1, 1, 1), tessel_wire::SessionId(1));
        let process = tessel_process::worker_process(session).0.into();
        let holder = Holder { session, connection: 0, node: Default::default(), process };
        let occupant = Occupant { holder, address: "a:1".into(), lock: site.lock };
        LastStart { site, occupant: (!is_clean).then_some(occupant) }.origin_at(here, boots, false)
    }

    #[test]
    fn a_restart_or_a_reboot_is_in_place_however_the_last_process_ended() {
        for is_clean in [false, true] {
            assert_eq!(origin(is_clean, &site("new container", 1, 1, 1), &[]), Origin::InPlace);
            assert_eq!(origin(is_clean, &site("a", 2, 1, 9), &[2, 1]), Origin::InPlace);
        }
    }

    #[test]
    fn a_copy_a_snapshot_or_a_clone_is_not_even_after_a_clean_stop() {
        for is_clean in [false, true] {
            assert_eq!(origin(is_clean, &site("a", 1, 2, 1), &[1]), Origin::Copied);
            assert_eq!(origin(is_clean, &site("a", 1, 1, 2), &[1]), Origin::Moved);
            assert_eq!(origin(is_clean, &site("a", 2, 1, 1), &[2]), Origin::Moved);
            assert_eq!(origin(is_clean, &site("b", 2, 1, 1), &[]), Origin::Moved);
        }
    }

    #[test]
    fn another_device_in_the_same_boot_is_in_place_only_while_no_original_runs() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::open(dir.path()).unwrap();
        let machine = crate::process::machine_of(&folder).unwrap();
        let mut site = Site::here(&folder, &machine).unwrap();
        site.lock.device += 1;
        let last = LastStart { site, occupant: None };
        assert_eq!(last.origin(&folder, &machine).unwrap(), Origin::InPlace);
        let _original = crate::succession::Tenure::begin(&folder, "a:1").unwrap();
        assert_eq!(last.origin(&folder, &machine).unwrap(), Origin::Moved);
    }

    /// The file system has numbered its files afresh. As a copy, the folder would retire its replacement.
    #[test]
    fn a_reboot_or_a_remount_is_no_copy_where_inodes_do_not_last() {
        for (boot, born) in [(1, 0), (1, 7), (2, 0), (2, 7)] {
            let (mut last, mut here) = (site("a", 1, 1, 1), site("a", boot, 2, 1));
            (last.lock.file.1, here.lock.file.1) = (born, born);
            let last = LastStart { site: last, occupant: None };
            assert_eq!(last.origin_at(&here, &[2, 1], true), Origin::Moved);
        }
    }

    /// It may be a clone, on a second machine with the same name.
    #[test]
    fn with_no_firmware_id_another_boot_is_never_in_place() {
        for is_clean in [false, true] {
            assert_eq!(origin(is_clean, &site("a", 2, 1, 1), &[]), Origin::Moved);
        }
    }
}
