//! What variables hold.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use triomphe::ThinArc;

use crate::{Timestamp, VarId};

/// Opaque bytes, and the variables they refer to. Cheap to clone.
#[derive(Clone, PartialEq, Eq)]
pub struct Value(Repr);

/// The most that keeps a [`Cell`] at 24 bytes.
const INLINE_BYTES: usize = 14;

#[derive(Clone, PartialEq, Eq)]
enum Repr {
    Inline {
        len: u8,
        bytes: [u8; INLINE_BYTES],
    },
    /// No reference, and the bytes in one allocation.
    Plain(ThinArc<(), u8>),
    /// One reference and little else, in an allocation of 64 bytes.
    Handle(triomphe::Arc<Handle>),
    /// One reference and the bytes, in one allocation. The links of lists and trees are like this.
    Link(ThinArc<VarId, u8>),
    Shared(Arc<Shared>),
}

/// The libraries encode a handle in 36 bytes, so this has room for a short list or an option around one.
const HANDLE_BYTES: usize = 39;

#[derive(PartialEq, Eq)]
struct Handle {
    var: VarId,
    len: u8,
    bytes: [u8; HANDLE_BYTES],
}

#[derive(PartialEq, Eq)]
struct Shared {
    bytes: Box<[u8]>,
    refs: Box<[VarId]>,
}

impl Value {
    pub fn new(bytes: &[u8], refs: Vec<VarId>) -> Self {
        if let [var] = refs[..] {
            if bytes.len() > HANDLE_BYTES {
                return Self(Repr::Link(ThinArc::from_header_and_slice(var, bytes)));
            }
            let mut handle = Handle { var, len: bytes.len() as u8, bytes: [0; HANDLE_BYTES] };
            handle.bytes[..bytes.len()].copy_from_slice(bytes);
            return Self(Repr::Handle(handle.into()));
        }
        if !refs.is_empty() {
            return Self(Repr::Shared(Arc::new(Shared { bytes: bytes.into(), refs: refs.into() })));
        }
        if bytes.len() > INLINE_BYTES {
            return Self(Repr::Plain(ThinArc::from_header_and_slice((), bytes)));
        }
        let mut inline = [0; INLINE_BYTES];
        inline[..bytes.len()].copy_from_slice(bytes);
        Self(Repr::Inline { len: bytes.len() as u8, bytes: inline })
    }

    pub fn bytes(&self) -> &[u8] {
        match &self.0 {
            Repr::Inline { len, bytes } => &bytes[..usize::from(*len)],
            Repr::Plain(plain) => &plain.slice,
            Repr::Handle(handle) => &handle.bytes[..usize::from(handle.len)],
            Repr::Link(link) => &link.slice,
            Repr::Shared(shared) => &shared.bytes,
        }
    }

    pub fn refs(&self) -> &[VarId] {
        match &self.0 {
            Repr::Inline { .. } | Repr::Plain(_) => &[],
            Repr::Handle(handle) => std::slice::from_ref(&handle.var),
            Repr::Link(link) => std::slice::from_ref(&link.header.header),
            Repr::Shared(shared) => &shared.refs,
        }
    }

    /// Where in memory its bytes are, if they have an allocation that no clone shares.
    pub fn sole_address(&self) -> Option<usize> {
        let owners = match &self.0 {
            Repr::Inline { .. } => 0,
            Repr::Plain(plain) => ThinArc::strong_count(plain),
            Repr::Handle(handle) => triomphe::Arc::strong_count(handle),
            Repr::Link(link) => ThinArc::strong_count(link),
            Repr::Shared(shared) => Arc::strong_count(shared),
        };
        (owners == 1).then(|| self.bytes().as_ptr().addr())
    }

    /// Moves it to a new allocation, and returns the original.
    pub fn relocate(&mut self) -> Self {
        std::mem::replace(self, Self::new(self.bytes(), self.refs().to_vec()))
    }

    /// About how many bytes it takes to store or send.
    pub fn weight(&self) -> usize {
        self.bytes().len() + size_of_val(self.refs())
    }
}

impl Default for Value {
    #[inline]
    fn default() -> Self {
        Self(Repr::Inline { len: 0, bytes: [0; INLINE_BYTES] })
    }
}

impl From<&[u8]> for Value {
    fn from(bytes: &[u8]) -> Self {
        Self::new(bytes, Vec::new())
    }
}

impl fmt::Debug for Value {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "\"{}\"", self.bytes().escape_ascii())?;
        self.refs().iter().try_for_each(|var| write!(f, "&{var}"))
    }
}

/// Makes serde copy a slice whole rather than byte by byte.
struct Run<'a>(&'a [u8]);

impl Serialize for Run<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

impl Serialize for Value {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (Run(self.bytes()), self.refs()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (bytes, refs) = Deserialize::deserialize(deserializer)?;
        Ok(Self::new(bytes, refs))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Value(Value),
    /// A counter, or the length of a bag or queue. Never negative.
    Count(i64),
}

impl Content {
    /// Whether a table in which this is the element at `index` may purge it.
    pub fn is_blank_at(&self, index: u64) -> bool {
        match self {
            Self::Value(value) => value.weight() == 0,
            Self::Count(count) => *count == 0 && Shape::FIELD_COUNTS.contains(&index),
        }
    }

    /// A digest by which a worker and a host can tell that they have the same content.
    pub fn digest(&self) -> u64 {
        twox_hash::XxHash64::oneshot(0, &crate::frame::encode(self))
    }
}

impl Content {
    /// About how many bytes it takes to store or send.
    pub fn weight(&self) -> usize {
        match self {
            Self::Value(value) => value.weight(),
            Self::Count(count) => size_of_val(count),
        }
    }

    pub fn refs(&self) -> &[VarId] {
        match self {
            Self::Value(value) => value.refs(),
            Self::Count(_) => &[],
        }
    }
}

/// What a [`Key`](crate::Key) holds, and since when.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cell {
    pub version: Timestamp,
    pub content: Content,
}

const _: () = assert!(size_of::<Cell>() == 24, "a host keeps millions of these");

/// What kind of thing to create, and what it holds at first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shape {
    /// A lone variable or counter.
    One(Content),
    Array {
        len: u64,
        fill: Content,
    },
    Bag,
    Queue {
        capacity: Option<i64>,
    },
    /// An array with an element at every index: first some counters at zero, then empty values.
    ///
    /// Whoever fills or empties a value also adds to the head. So a [`Listing`](crate::Listing) is
    /// true for as long as the head keeps its version.
    Table,
    BoundedBag {
        capacity: i64,
    },
    /// One cell, which holds a [`Delivery`](crate::Delivery) while the timer is armed. When that is
    /// due, the host empties the cell and puts the item in the target, in one transaction.
    Timer(Value),
    /// A [table](Self::Table) whose counters go on to the end of [`Self::FIELD_COUNTS`]. Since format 0.3.
    RecordTable,
}

impl Shape {
    /// How many of a [table](Self::Table)'s elements are counters.
    pub const TABLE_COUNTERS: u64 = 2;
    /// The index of a table's counter of keys that have been added or removed. It is the head.
    pub const TURNOVER: u64 = 0;
    /// The index of its counter of keys that have been removed. If that is above the turnover, the table
    /// is a new part that a spread is filling, and none of its entries expires.
    pub const REMOVALS: u64 = 1;
    /// Where a [record table](Self::RecordTable) has the counts of its records' fields. Such a count
    /// takes no room while it is zero, like a value that is empty.
    pub const FIELD_COUNTS: std::ops::Range<u64> = 1 << 62..1 << 63;
    /// The index of a record table's epoch. While that is not zero, a commit that changes a record or a count there
    /// must have the condition that it is what it is. Since format 0.5.
    pub const EPOCH: u64 = Self::FIELD_COUNTS.start - 1;
    /// The index of a record table's counter whose changes wait for the undecided commits that lack that condition.
    pub const DRAINS: u64 = Self::EPOCH - 1;

    /// The index of a table's first value. All the elements before it are counters.
    pub fn first_value(&self) -> u64 {
        if matches!(self, Self::RecordTable) {
            Self::FIELD_COUNTS.end
        } else {
            Self::TABLE_COUNTERS
        }
    }

    pub fn refs(&self) -> &[VarId] {
        match self {
            Self::One(content) | Self::Array { fill: content, .. } => content.refs(),
            Self::Timer(cell) => cell.refs(),
            Self::Bag
            | Self::BoundedBag { .. }
            | Self::Queue { .. }
            | Self::Table
            | Self::RecordTable => &[],
        }
    }

    /// About how many bytes its first content takes to store or send.
    pub fn weight(&self) -> usize {
        match self {
            Self::One(content) | Self::Array { fill: content, .. } => content.weight(),
            Self::Timer(cell) => cell.weight(),
            Self::Bag
            | Self::BoundedBag { .. }
            | Self::Queue { .. }
            | Self::Table
            | Self::RecordTable => 0,
        }
    }

    /// The most items that it holds, if it is a bounded bag or queue.
    pub fn capacity(&self) -> Option<i64> {
        match *self {
            Self::BoundedBag { capacity } => Some(capacity),
            Self::Queue { capacity } => capacity,
            _ => None,
        }
    }
}
