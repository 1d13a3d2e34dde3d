//! A dump: what a backup holds, as lines of JSON that people and other programs can read.
//!
//! ```text
//! {"tessel_dump":1,"cluster":"5c0e1f6a9b7d3e21","taken_at":1798761600}
//! {"name":"jobs","is":"queue:2.9f3a.1"}
//! {"create":"2.9f3a.1","kind":"queue"}
//! {"in":"2.9f3a.1","value":{"order":7}}
//! {"end":true}
//! ```
//!
//! A dump that is loaded gives back every value byte for byte. It leaves out versions, which mean
//! nothing in another cluster. `docs/backups.md` specifies the lines.

mod jobs;
mod lines;
mod maps;
mod old_orders;
mod outline;
mod queued;
mod read;
mod records;
mod references;
#[cfg(test)]
mod tests;
mod values;
mod write;

use anyhow::{Context, Result};
use serde_json::{Map, Value};
use tessel_wire::Timestamp;

pub use self::read::Reader;
pub use self::values::{handles_in, value_in};
pub use self::write::write;

/// The first key of the first line, and its value. Later releases may add kinds of line, and must
/// raise the number if they change the meaning of any.
const TITLE: &str = "tessel_dump";
const VERSION: u64 = 1;
/// The key of a line that names the format which the rest of the dump needs.
const NEEDS: &str = "needs";
/// The key for the number of hosts, if the last has no variable. It goes in the reason of a [`NEEDS`] line, since
/// releases 0.4 and 0.5 refuse a new key anywhere else, and a dump is the way back to them.
const HOSTS: &str = "hosts";

/// The version of everything that is read but timers, items, and the lengths that count items.
const FIRST: Timestamp = Timestamp(1);

type Line = Map<String, Value>;

/// Removes a field that a line must have.
fn field(line: &mut Line, key: &str) -> Result<Value> {
    line.remove(key).with_context(|| format!("it has no `{key}`"))
}
