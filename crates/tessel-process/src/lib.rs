//! What workers and nodes both need of the operating system: which machine and process this is, and
//! proof that another process has gone. It also places a worker's code in memory.

mod alignment;
mod liveness;
mod machine;
mod peer;

use std::fs;
use std::io::{self, ErrorKind};

pub use self::alignment::align_code;
pub use self::liveness::{LivenessLock, at_exit};
pub use self::machine::{Machine, worker_process};
pub use self::peer::Peer;

/// A name for this machine that survives a reboot.
///
/// Cloned machines often share a machine id, and unconfigured ones often share a host name, so the
/// name includes both. The machine id is meant to stay private, so only a little of it is used.
///
/// A container has a host name of its own, so `$TESSEL_MACHINE_ID` can give the machine's instead.
pub fn machine_identity() -> String {
    if let Some(name) = given_machine_identity() {
        return name;
    }
    let id = fs::read_to_string("/etc/machine-id").unwrap_or_default();
    match id.get(..8) {
        Some(id) => format!("{}-{id}", host_name()),
        None => host_name(),
    }
}

/// The [`machine_identity`], if the environment sets it.
pub fn given_machine_identity() -> Option<String> {
    std::env::var("TESSEL_MACHINE_ID").ok().filter(|name| !name.trim().is_empty())
}

/// The machine's host name.
pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// Describes why a node could not be dialled, and adds advice where the system's message gives
/// none.
pub fn with_advice(error: &io::Error) -> String {
    match error.kind() {
        ErrorKind::ConnectionRefused => {
            "nothing listens there; check the address, and that the node is running".to_owned()
        }
        ErrorKind::InvalidInput => format!("{error}; write it as HOST:PORT"),
        _ => error.to_string(),
    }
}
