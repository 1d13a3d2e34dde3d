//! What a handle points at, and how that is written as text.

use std::fmt;
use std::str::FromStr;

use tessel_wire::{HostId, Key, VarId};

use crate::{Error, Result};

/// The kinds of variable that a handle can point at. The numbers are stored inside values, so they
/// never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[non_exhaustive]
pub enum Kind {
    /// A [`TVar`](crate::TVar), alone or in an array.
    Var = 0,
    /// A [`TCounter`](crate::TCounter), alone or in an array.
    Counter = 1,
    /// A [`TBag`](crate::TBag).
    Bag = 2,
    /// A [`TQueue`](crate::TQueue).
    Queue = 3,
    /// A [`TArray`](crate::TArray) of variables.
    VarArray = 4,
    /// A [`TArray`](crate::TArray) of counters.
    CounterArray = 5,
    /// A [`TMap`](crate::TMap).
    Map = 6,
    /// A [`TMVar`](crate::TMVar).
    MVar = 7,
    /// A [`TChan`](crate::TChan).
    Chan = 8,
    /// A [`TSem`](crate::TSem).
    Sem = 9,
    /// A [`TBoundedBag`](crate::TBoundedBag).
    BoundedBag = 10,
    /// A [`TTimer`](crate::TTimer).
    Timer = 11,
    /// A [`TWorkQueue`](crate::TWorkQueue).
    WorkQueue = 12,
    /// A [`Lease`](crate::Lease).
    Lease = 13,
    /// A [`TSpreadMap`](crate::TSpreadMap).
    SpreadMap = 14,
    /// A [`TSpreadArray`](crate::TSpreadArray) of variables.
    SpreadVarArray = 15,
    /// A [`TSpreadArray`](crate::TSpreadArray) of counters.
    SpreadCounterArray = 16,
    /// A [`TCopied`](crate::TCopied).
    Copied = 17,
    /// A [`TRecordMap`](crate::TRecordMap).
    RecordMap = 18,
    /// A [`TOrderedMap`](crate::TOrderedMap).
    OrderedMap = 19,
}

impl Kind {
    pub(crate) const ALL: [Self; 20] = [
        Self::Var,
        Self::Counter,
        Self::Bag,
        Self::Queue,
        Self::VarArray,
        Self::CounterArray,
        Self::Map,
        Self::MVar,
        Self::Chan,
        Self::Sem,
        Self::BoundedBag,
        Self::Timer,
        Self::WorkQueue,
        Self::Lease,
        Self::SpreadMap,
        Self::SpreadVarArray,
        Self::SpreadCounterArray,
        Self::Copied,
        Self::RecordMap,
        Self::OrderedMap,
    ];

    /// Its name in ids, such as `var` or `counter-array`.
    pub fn word(self) -> &'static str {
        match self {
            Self::Var => "var",
            Self::Counter => "counter",
            Self::Bag => "bag",
            Self::Queue => "queue",
            Self::VarArray => "var-array",
            Self::CounterArray => "counter-array",
            Self::Map => "map",
            Self::MVar => "mvar",
            Self::Chan => "chan",
            Self::Sem => "sem",
            Self::BoundedBag => "bounded-bag",
            Self::Timer => "timer",
            Self::WorkQueue => "work-queue",
            Self::Lease => "lease",
            Self::SpreadMap => "spread-map",
            Self::SpreadVarArray => "spread-var-array",
            Self::SpreadCounterArray => "spread-counter-array",
            Self::Copied => "copied",
            Self::RecordMap => "record-map",
            Self::OrderedMap => "ordered-map",
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(self.word())
    }
}

/// Names a variable in logs and commands. [`Tessel::handle`](crate::Tessel::handle) turns it back
/// into a handle.
///
/// It is written `kind:host.maker.serial`, followed, unless that is zero, by a colon and an
/// element's index, an array's length, a capacity, or a work queue's number of tries.
///
/// ```
/// let id: tessel::Id = "counter:2.9f3a61c07b5e44d1.7:1500".parse()?;
/// assert_eq!((id.kind(), id.host()), (tessel::Kind::Counter, tessel::HostId(2)));
/// assert_eq!(id.to_string(), "counter:2.9f3a61c07b5e44d1.7:1500");
/// # Ok::<(), tessel::Error>(())
/// ```
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id {
    pub(crate) kind: Kind,
    pub(crate) var: VarId,
    /// An element's index, an array's length, a capacity, or a work queue's number of tries. Otherwise zero.
    pub(crate) extent: u64,
}

impl Id {
    /// The kind of the variable.
    pub fn kind(self) -> Kind {
        self.kind
    }

    /// The host that owns it.
    pub fn host(self) -> HostId {
        self.var.host
    }

    /// The variable as its host knows it. For an element, that is its array.
    pub fn variable(self) -> VarId {
        self.var
    }

    /// The cell of a variable or counter.
    pub fn key(self) -> Key {
        self.var.at(self.extent)
    }

    /// The id of the cell that `locate` gives, if this may be an element of an array that has been spread anew.
    #[inline]
    pub(crate) fn located(self, locate: impl FnOnce(Key) -> Key) -> Self {
        let (Kind::Var | Kind::Counter) = self.kind else { return self };
        let Key { var, index } = locate(self.key());
        Self { var, extent: index, ..self }
    }

    fn parse(text: &str) -> Option<Self> {
        let (word, rest) = text.split_once(':')?;
        let (var, extent) = rest.split_once(':').unwrap_or((rest, "0"));
        let (host, rest) = var.split_once('.')?;
        let (maker, serial) = rest.split_once('.')?;
        let var = VarId {
            host: HostId(host.parse().ok()?),
            maker: u64::from_str_radix(maker, 16).ok()?,
            serial: serial.parse().ok()?,
        };
        let kind = Kind::ALL.into_iter().find(|kind| kind.word() == word)?;
        Some(Self { kind, var, extent: extent.parse().ok()? })
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}:{}", self.kind, self.var)?;
        if self.extent > 0 {
            write!(f, ":{}", self.extent)?;
        }
        Ok(())
    }
}

impl fmt::Debug for Id {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for Id {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        Self::parse(text).ok_or_else(|| {
            Error::Invalid(format!("{text:?} is not an id, which looks like var:1.9f3a61c0.7"))
        })
    }
}
