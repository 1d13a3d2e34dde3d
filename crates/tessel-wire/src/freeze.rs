//! The record by which a host freezes and then deletes the old parts of a collection that is being spread
//! anew. Since format 0.3.

use serde::{Deserialize, Serialize};

use crate::{HostId, Key, Value, VarId, frame};

/// No MessagePack value begins with this byte.
const MARK: &[u8] = b"\xc1freeze";
/// This begins the record of a freeze that is in force. Since format 0.4.
const FORWARDING_MARK: &[u8] = b"\xc1forward";

/// It is an ordinary cell of the host's root, so one transaction can change it on several hosts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Freeze {
    /// No commit may use these variables.
    pub frozen: Vec<VarId>,
    /// Drawn at random by whoever froze them.
    pub token: u64,
    /// It rises with each write. A freeze that is not written for a few seconds ends by itself. A leader sets
    /// this to zero once the calls that waited for the last freeze have had time to commit.
    pub writes: u64,
    /// The latest variables to have been deleted. Moving a frozen one here deletes it.
    pub deleted: Vec<VarId>,
    /// If this has a handle, each frozen variable leaves a [forward](crate::forward) with this fill when it is
    /// deleted. Only a mover of release 0.3 freezes variables and leaves it unset.
    #[serde(skip)]
    pub forward: Option<Value>,
}

impl Freeze {
    /// How many deleted parts a host remembers, so that it can wake the calls that were parked on them.
    pub const DELETIONS_KEPT: usize = 256;

    pub const fn key(host: HostId) -> Key {
        VarId::root(host).at(VarId::ROOT_LEN / 2)
    }

    pub fn stored_in(value: &Value) -> Option<Self> {
        let Some(bytes) = value.bytes().strip_prefix(FORWARDING_MARK) else {
            return frame::decode(value.bytes().strip_prefix(MARK)?).ok();
        };
        let (record, forward): (Self, Value) = frame::decode(bytes).ok()?;
        Some(Self { forward: Some(Value::new(forward.bytes(), value.refs().into())), ..record })
    }

    /// Whether this value of `key` is a freeze that a mover of release 0.3 has put in force.
    pub fn is_of_0_3(key: Key, value: &Value) -> bool {
        key == Self::key(key.host())
            && Self::stored_in(value)
                .is_some_and(|it| !it.frozen.is_empty() && it.forward.is_none())
    }

    pub fn to_value(&self) -> Value {
        match &self.forward {
            None => Value::new(&[MARK, &frame::encode(self)].concat(), Vec::new()),
            Some(forward) => {
                let bytes = [FORWARDING_MARK, &frame::encode(&(self, forward))].concat();
                Value::new(&bytes, forward.refs().into())
            }
        }
    }
}
