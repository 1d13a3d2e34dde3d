//! Handles: references to variables, which can be cloned, sent, and stored inside values.
//!
//! Every typed handle wraps an [`AnyHandle`] of its own kind, which shares a hold on its variable
//! with its clones.
//!
//! A handle is stored as a MessagePack extension of 33 bytes. They are its [`Kind`] in 1, its cluster in 8, and its
//! variable's host in 4, maker in 8 and serial in 4. The last 8 are its *extent*: an element's or a lease's index, an
//! array's length, a capacity, or a work queue's number of tries. Numbers are big-endian.

mod escort;
pub(crate) mod holding;
mod id;

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use holding::{Keeper, Opaque};
pub use id::{Id, Kind};
use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::ByteArray;
use tessel_wire::forward::variable_in_handle;
use tessel_wire::{ClusterId, HostId, VarId};
use tessel_worker::Worker;

use crate::{Dynamic, Error, Result};

/// The MessagePack extension type of a handle: `T`.
pub(crate) const EXTENSION: i8 = 84;
const PACKED_BYTES: usize = 33;

/// A reference to a variable of one [`Kind`], such as a [`TVar`](crate::TVar), or an [`AnyHandle`].
pub trait Handle:
    Clone + Send + Sync + Eq + Hash + fmt::Debug + Serialize + DeserializeOwned + sealed::Wrap
{
}

pub(crate) mod sealed {
    use super::{AnyHandle, Kind};

    pub trait Wrap {
        /// The one kind that this type stands for, if there is one.
        const KIND: Option<Kind>;

        /// `any` must be of that kind.
        fn wrap(any: AnyHandle) -> Self;

        fn any(&self) -> &AnyHandle;
    }
}

/// A handle of any kind, for tools that learn the kind only when they run.
#[derive(Clone)]
pub struct AnyHandle {
    cluster: ClusterId,
    id: Id,
    _hold: Option<Keeper>,
}

impl AnyHandle {
    pub(crate) fn new(cluster: ClusterId, id: Id, worker: &Worker) -> Self {
        Self { cluster, id, _hold: Some(Keeper::Now(worker.hold(id.var))) }
    }

    /// As [`Self::new`], for a handle that comes from outside any attempt. It blocks until the
    /// variable is sure to be kept.
    pub(crate) fn received(cluster: ClusterId, id: Id, worker: &Worker) -> Result<Self> {
        Ok(Self { cluster, id, _hold: Some(holding::hold_surely(cluster, id.var, Some(worker))?) })
    }

    /// As [`Self::received`], but the variable's host is told in the background.
    pub(crate) fn adopted(cluster: ClusterId, id: Id, worker: &Worker) -> Self {
        Self { cluster, id, _hold: Some(Keeper::Now(worker.adopt(id.var))) }
    }

    /// The same handle, with `keeper` in place of whatever kept its variable.
    pub(crate) fn kept_by(&self, keeper: Arc<dyn Opaque>) -> Self {
        Self { cluster: self.cluster, id: self.id, _hold: Some(Keeper::Other(keeper)) }
    }

    pub(crate) fn variable(&self) -> (ClusterId, VarId) {
        (self.cluster, self.id.var)
    }

    /// A handle that does not keep its variable from being reclaimed.
    pub(crate) fn unheld(cluster: ClusterId, id: Id) -> Self {
        Self { cluster, id, _hold: None }
    }

    fn held(self) -> Result<Self> {
        Ok(Self { _hold: Some(holding::hold_decoded(self.cluster, self.id.var)?), ..self })
    }

    /// The kind of the variable that the handle points at.
    pub fn kind(&self) -> Kind {
        self.id.kind
    }

    /// Its name in logs and commands.
    pub fn id(&self) -> Id {
        self.id
    }

    /// The host that owns it. For an element of a spread array, that is where this process last found it.
    pub fn host(&self) -> HostId {
        self.id.located(|key| holding::locate(self.cluster, key)).host()
    }

    /// The typed handle, or [`Error::WrongKind`]. A value's type is checked when it is read.
    pub fn cast<H: Handle>(&self) -> Result<H> {
        match H::KIND {
            Some(expected) if expected != self.kind() => {
                Err(Error::WrongKind { id: self.id, expected })
            }
            _ => Ok(H::wrap(self.clone())),
        }
    }

    /// The handle that `value` is, or [`Error::Invalid`] if it is not one.
    ///
    /// A [`Dynamic`] does not keep the variable alive and the returned handle does, so call this in the
    /// body that read the value. Anywhere else it blocks and can fail, as [`Tessel::handle`] does. It
    /// also fails if the process has no connection to the handle's cluster.
    ///
    /// [`Tessel::handle`]: crate::Tessel::handle
    pub fn from_dynamic(value: &Dynamic) -> Result<Self> {
        let not_one = || Error::Invalid("the value is not a handle".into());
        crate::binding::unheld(value).ok_or_else(not_one)?.held()
    }

    /// This handle, as part of a dynamic value. That does not keep the variable, so keep the handle until the
    /// value has been committed. A commit that comes too late fails with [`Error::Missing`].
    pub fn to_dynamic(&self) -> Dynamic {
        Dynamic::Ext(EXTENSION, self.pack().to_vec())
    }

    /// Its id, if it may be used in `cluster`.
    pub(crate) fn id_in(&self, cluster: ClusterId) -> Result<Id> {
        if self.cluster != cluster {
            return Err(Error::WrongCluster { expected: cluster, found: self.cluster });
        }
        Ok(self.id)
    }

    /// A handle on an element of this array, or on a variable that this one will always refer to. It
    /// shares this handle's hold.
    pub(crate) fn part(&self, id: Id) -> Self {
        Self { id, ..self.clone() }
    }

    pub(crate) fn pack(&self) -> [u8; PACKED_BYTES] {
        let Id { kind, var, extent } = self.id;
        let mut packed = [0; PACKED_BYTES];
        packed[0] = kind as u8;
        packed[1..9].copy_from_slice(&self.cluster.0.to_be_bytes());
        packed[9..13].copy_from_slice(&var.host.0.to_be_bytes());
        packed[13..21].copy_from_slice(&var.maker.to_be_bytes());
        packed[21..25].copy_from_slice(&var.serial.to_be_bytes());
        packed[25..].copy_from_slice(&extent.to_be_bytes());
        packed
    }

    pub(crate) fn unpack(packed: &[u8]) -> Option<Self> {
        let (&kind, rest) = packed.split_first()?;
        let &cluster = rest.first_chunk()?;
        let (var, extent) = (variable_in_handle(packed)?, packed.get(25..)?);
        let kind = Kind::ALL.into_iter().find(|&known| known as u8 == kind)?;
        let id = Id { kind, var, extent: u64::from_be_bytes(extent.try_into().ok()?) };
        Some(Self::unheld(ClusterId(u64::from_be_bytes(cluster)), id))
    }
}

impl PartialEq for AnyHandle {
    fn eq(&self, other: &Self) -> bool {
        (self.cluster, self.id) == (other.cluster, other.id)
    }
}

impl Eq for AnyHandle {}

impl Hash for AnyHandle {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.id.hash(state);
    }
}

impl Handle for AnyHandle {}

impl sealed::Wrap for AnyHandle {
    const KIND: Option<Kind> = None;

    fn wrap(any: AnyHandle) -> Self {
        any
    }

    fn any(&self) -> &AnyHandle {
        self
    }
}

impl fmt::Debug for AnyHandle {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.id.fmt(f)
    }
}

/// `rmp-serde` writes a struct of this name and shape as an extension type.
#[derive(Serialize, Deserialize)]
#[serde(rename = "_ExtStruct", expecting = "a handle")]
struct Extension((i8, ByteArray<PACKED_BYTES>));

impl Serialize for AnyHandle {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self._hold.iter().for_each(holding::keep_for_attempt);
        Extension((EXTENSION, ByteArray::new(self.pack()))).serialize(serializer)
    }
}

/// Outside a transaction's own reads, this blocks until the variable's host has heard of the handle,
/// so that the sender may drop its own. It fails if the process has no connection to the handle's
/// cluster, or if the host has not answered in ten seconds.
impl<'de> Deserialize<'de> for AnyHandle {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Extension((tag, packed)) = Extension::deserialize(deserializer)?;
        let handle = Self::unpack(&*packed).filter(|_| tag == EXTENSION);
        let handle = handle.ok_or_else(|| D::Error::custom("expected a handle"))?;
        let id = handle.id;
        (handle.held())
            .map_err(|why| D::Error::custom(format!("the handle {id} cannot be held: {why}")))
    }
}

/// Implements what all handles have in common, for a struct with the fields `any: AnyHandle` and
/// `holds: PhantomData`. Deriving the traits would put needless bounds on the type of the content.
macro_rules! typed_handle {
    ([$($generics:tt)*] $type:ty, $kind:expr $(, $field:ident)*) => {
        const _: () = {
            use std::{fmt, hash};

            use $crate::handle::sealed::Wrap;
            use $crate::{AnyHandle, Handle, HostId, Id, Kind};

            impl<$($generics)*> $type {
                /// Its name in logs and commands.
                pub fn id(&self) -> Id {
                    self.any.id()
                }

                /// The host that owns it.
                pub fn host(&self) -> HostId {
                    self.any.host()
                }

                /// The same handle without its type.
                pub fn erase(&self) -> AnyHandle {
                    self.any.clone()
                }
            }

            impl<$($generics)*> Handle for $type {}

            impl<$($generics)*> Wrap for $type {
                const KIND: Option<Kind> = Some($kind);

                fn wrap(any: AnyHandle) -> Self {
                    Self { any, holds: Default::default(), $($field: Default::default()),* }
                }

                fn any(&self) -> &AnyHandle {
                    &self.any
                }
            }

            impl<$($generics)*> Clone for $type {
                fn clone(&self) -> Self {
                    Self::wrap(self.erase())
                }
            }

            impl<$($generics)*> PartialEq for $type {
                fn eq(&self, other: &Self) -> bool {
                    self.any == other.any
                }
            }

            impl<$($generics)*> Eq for $type {}

            impl<$($generics)*> hash::Hash for $type {
                fn hash<H: hash::Hasher>(&self, state: &mut H) {
                    self.any.hash(state);
                }
            }

            impl<$($generics)*> fmt::Debug for $type {
                fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                    self.any.fmt(f)
                }
            }

            impl<$($generics)*> serde::Serialize for $type {
                fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                    self.any.serialize(to)
                }
            }

            impl<'de, $($generics)*> serde::Deserialize<'de> for $type {
                fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                    AnyHandle::deserialize(from)?.cast().map_err(serde::de::Error::custom)
                }
            }
        };
    };
}

pub(crate) use typed_handle;
