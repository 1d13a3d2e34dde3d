//! How a work queue stores its jobs, and what can be asked of them.
//!
//! A work queue is a bag, with a queue of dead letters beside it. A job that has no options is a plain
//! item of the bag, which is all that format 0.2 knows. Since format 0.3, the bag also has cells:
//!
//! | [`JobKey`] | holds |
//! | --- | --- |
//! | the head | how many jobs can be claimed now |
//! | the [`TALLY`] | nothing, but its version changes with any job, so that counts can rely on it |
//! | `Generated`, `Named` | the [record](Job) of a job that has options or has been claimed |
//! | `Lease` | the index of its job while it is held, and otherwise zero |
//! | `Group` | how many of the group's jobs are out, for claims to use in escrow |

mod question;
mod record;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

pub use self::question::{About, Counts, Cursor, Listed, Offer, Question, Report, Run, State};
pub use self::record::{Ending, Job, Rank, Stage};
use crate::{Content, Value, VarId};

/// A plain item is followed by the number of times that it has been claimed.
pub const TRIES_BYTES: usize = size_of::<u32>();
/// Since format 0.4, this number of tries says that a timer's job is untried, and that a priority comes
/// before the number.
pub const HAS_PRIORITY: [u8; TRIES_BYTES] = [u8::MAX; TRIES_BYTES];
/// The longest id, and the longest name of a group.
pub const NAME_BYTES: usize = 256;
/// How much of a failure's reason is kept.
pub const REASON_BYTES: usize = 4096;
/// How much longer than the largest value a record may be.
pub const HEADER_BYTES: usize = 2 * REASON_BYTES;
/// The most jobs in one page.
pub const PAGE_JOBS: usize = 1000;
/// See the [module](self). No item has this index, since a bag's creation has a version already.
pub const TALLY: u64 = 1;
/// Why a cluster of format 0.2 has no records of jobs.
pub const NO_RECORDS: &str = "this use of a work queue needs format 0.3; upgrade every node, and \
                              run `tessel upgrade finalise`";

/// The ranges of a bag's indexes. See the [module](self).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobKey {
    /// The head, the tally, or a plain item, whose index is a timestamp.
    Item = 0,
    /// A job whose id is this index. Once the job has gone, the index is never used again.
    Generated = 4,
    /// A job whose id was given. It is at one of the [two indexes](Self::slots) for that id.
    Named = 5,
    /// It too is never used again.
    Lease = 6,
    Group = 7,
}

impl JobKey {
    /// How many bits a number within a range has.
    pub const BITS: u32 = 60;
    /// This bit is set in the numbers that workers draw. A plain item's number is its index.
    pub const DRAWN: u64 = 1 << (Self::BITS - 1);

    /// An empty write to an unused `Generated` index with these bits says that the rest of its commit's writes to
    /// ready jobs are claims. A claim that ends in its own commit would otherwise look like a cancellation, which
    /// does not use a group's turn. Release 0.3 ignores it.
    pub const CLAIMS_FOLLOW: u64 = Self::DRAWN | Self::DRAWN >> 1;

    pub fn of(index: u64) -> Self {
        match index >> Self::BITS {
            4 => Self::Generated,
            5 => Self::Named,
            6 => Self::Lease,
            7 => Self::Group,
            _ => Self::Item,
        }
    }

    /// The index in this range for a number.
    pub const fn at(self, number: u64) -> u64 {
        (self as u64) << Self::BITS | number & ((1 << Self::BITS) - 1)
    }

    pub fn has_records(self) -> bool {
        matches!(self, Self::Generated | Self::Named)
    }

    pub fn is_used_once(self) -> bool {
        matches!(self, Self::Generated | Self::Lease)
    }

    /// Where the job with this given id may be. The second place is for an id with the same hash.
    pub fn slots(id: &str) -> [u64; 2] {
        let first = Self::Named.at(SipHasher13::new().hash(id.as_bytes()));
        [first, first ^ 1]
    }

    pub fn of_group(name: &str) -> u64 {
        Self::Group.at(SipHasher13::new().hash(name.as_bytes()))
    }
}

/// The dead letters of the work queue whose bag this is.
pub fn dead_letters_of(bag: VarId) -> VarId {
    VarId { serial: bag.serial.wrapping_sub(1), ..bag }
}

/// The bag of the work queue that has these dead letters, if that is what they are.
pub fn bag_of(dead_letters: VarId) -> VarId {
    VarId { serial: dead_letters.serial.wrapping_add(1), ..dead_letters }
}

/// The variable that a work queue's handle refers to, and that keeps its bag and its dead letters.
pub fn root_of(bag: VarId) -> VarId {
    VarId { serial: bag.serial.wrapping_add(1), ..bag }
}

/// What that variable holds. No program's value is like it, since it has references and no bytes.
pub fn root_content(bag: VarId) -> Content {
    Content::Value(Value::new(&[], vec![dead_letters_of(bag), bag]))
}

/// What a claim asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseTerms {
    /// The index of the lease, which the worker has drawn.
    pub lease: u64,
    pub duration: Duration,
    /// After this many claims, a job that is not finished is dead.
    pub max_tries: u32,
}

/// What a claim has been given, besides the job itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Granted {
    /// The queue's [root](root_of), and the index of the lease. In format 0.2 it is a timer, and zero.
    pub lease: (VarId, u64),
    /// How many times the job has been claimed, this time included.
    pub tries: u32,
    /// The index of the job's record, and the id that it was given, if any.
    pub job: (u64, String),
}

/// A job as a plain item. The count goes last, so that the item begins with a value that any tool can
/// decode.
pub fn with_tries(job: &Value, tries: u32) -> Value {
    Value::new(&[job.bytes(), &tries.to_be_bytes()].concat(), job.refs().to_vec())
}
