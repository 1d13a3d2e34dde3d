//! The record by which a host freezes and then deletes the old parts of a collection that is being spread
//! anew. Since format 0.3.

use serde::{Deserialize, Serialize};

use crate::{HostId, Key, Value, VarId, frame};

/// No MessagePack value begins with this byte.
const MARK: &[u8] = b"\xc1freeze";

/// It is an ordinary cell of the host's root, so one transaction can change it on several hosts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Freeze {
    /// No commit may use these variables.
    pub frozen: Vec<VarId>,
    /// Drawn at random by whoever froze them.
    pub token: u64,
    /// It rises with each write. A freeze that is not written for a few seconds ends by itself.
    pub writes: u64,
    /// The latest variables to have been deleted. Moving a frozen one here deletes it.
    pub deleted: Vec<VarId>,
}

impl Freeze {
    pub const fn key(host: HostId) -> Key {
        VarId::root(host).at(VarId::ROOT_LEN / 2)
    }

    pub fn stored_in(value: &Value) -> Option<Self> {
        frame::decode(value.bytes().strip_prefix(MARK)?).ok()
    }

    pub fn to_value(&self) -> Value {
        Value::new(&[MARK, &frame::encode(self)].concat(), Vec::new())
    }
}
