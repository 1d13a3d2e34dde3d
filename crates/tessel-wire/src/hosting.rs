//! The part of the map that says which node each host belongs on.
//!
//! A cluster begins with one host for each node, under the same number. That is the node's **own
//! host**, where its workers create variables. A cluster of format 0.3 may have more hosts than nodes.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{ClusterMap, HostId, NodeId};

/// All but `heirs` are since format 0.3.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hosting {
    /// The homes of the hosts that have been given to some node other than their owner.
    #[serde(skip)]
    pub heirs: BTreeMap<HostId, NodeId>,
    /// `None` for as long as every host has been made for the node with its number.
    pub numbers: Option<Numbers>,
    /// The own hosts of the members that have joined since then.
    pub owners: BTreeMap<HostId, NodeId>,
    /// The members that took over a host which existed already, and so must never found it.
    pub adopters: BTreeSet<NodeId>,
    /// The hosts that programs have asked for, each with the random token of its request.
    pub requested: BTreeMap<HostId, u64>,
    /// The replicas of the hosts that are still being founded. Nothing is routed to them.
    pub unborn: BTreeMap<HostId, Vec<NodeId>>,
    /// The hosts whose homes only an operator may change.
    pub pinned: BTreeSet<HostId>,
    /// The members that have too little memory left to be given a replica, except by a repair.
    pub full: BTreeSet<NodeId>,
    /// The hosts that would move, each with the members that have no room for it. Since format 0.4.
    #[serde(skip)]
    pub no_room: BTreeSet<(HostId, NodeId)>,
}

/// The numbers that have been given out. None is ever given out again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbers {
    /// Each host up to this one was made for the node with its number.
    pub last_paired: HostId,
    pub last_node: NodeId,
    pub last_host: HostId,
}

impl Hosting {
    /// Forgets a node that is no longer a member.
    pub fn forget(&mut self, node: NodeId) {
        self.heirs.retain(|_, heir| *heir != node);
        self.owners.retain(|_, owner| *owner != node);
        self.adopters.remove(&node);
        self.full.remove(&node);
    }
}

impl ClusterMap {
    pub fn numbers(&self) -> Numbers {
        let last_host = self.hosts.last_key_value().map_or(HostId::DIRECTORY, |(&host, _)| host);
        let paired = Numbers { last_paired: last_host, last_node: NodeId(last_host.0), last_host };
        self.hosting.numbers.unwrap_or(paired)
    }

    /// The member whose own host this is.
    pub fn owner(&self, host: HostId) -> Option<NodeId> {
        let paired = Some(NodeId(host.0)).filter(|_| host <= self.numbers().last_paired);
        let owner = self.hosting.owners.get(&host).copied().or(paired);
        owner.filter(|owner| self.members.contains_key(owner))
    }

    /// The host where the workers of the member `node` create variables.
    pub fn own_host(&self, node: NodeId) -> HostId {
        let owned = self.hosting.owners.iter().find(|(_, owner)| **owner == node);
        owned.map_or(HostId(node.0), |(&host, _)| host)
    }

    /// The member that `host` belongs on whenever it is active, if there is one.
    pub fn home(&self, host: HostId) -> Option<NodeId> {
        let heir = self.hosting.heirs.get(&host).filter(|heir| self.members.contains_key(heir));
        heir.copied().or_else(|| self.owner(host))
    }

    /// Whether `node` may be given a replica of `host`, as far as its disk and memory go.
    pub fn has_room(&self, host: HostId, node: NodeId) -> bool {
        !self.hosting.no_room.contains(&(host, node))
    }

    /// Where the replicas of `host` last stopped moving, or where they are being founded.
    pub fn settled(&self, host: HostId) -> Option<&[NodeId]> {
        self.hosts.get(&host).or_else(|| self.hosting.unborn.get(&host)).map(Vec::as_slice)
    }
}

/// Encodes a [`Hosting`] as format 0.2 does its `heirs`, since clients of 0.2 must still read the map.
/// The other fields follow as further entries, four bytes in each, under numbers that no host has.
/// `no_room` comes last, unless it is empty, where a client of 0.3 ignores it.
pub(crate) mod as_heirs {
    use serde::de::Error;
    use serde::{Deserializer, Serializer};

    use super::*;

    const FIRST_WORD: HostId = HostId(1 << 27);

    pub fn serialize<S: Serializer>(hosting: &Hosting, to: S) -> Result<S::Ok, S::Error> {
        let (mut entries, mut bytes) = (hosting.heirs.clone(), crate::frame::encode(hosting));
        if !hosting.no_room.is_empty() {
            crate::frame::encode_into(&hosting.no_room, &mut bytes);
        }
        let is_used = bytes != crate::frame::encode(&Hosting::default());
        bytes.resize(if is_used { bytes.len().next_multiple_of(4) } else { 0 }, 0);
        let words = bytes.as_chunks().0.iter().map(|&word| NodeId(u32::from_le_bytes(word)));
        entries.extend((FIRST_WORD.0..).map(HostId).zip(words));
        entries.serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Hosting, D::Error> {
        let mut heirs = BTreeMap::<HostId, NodeId>::deserialize(from)?;
        let words = heirs.split_off(&FIRST_WORD).into_values();
        let bytes = Vec::from_iter(words.flat_map(|word| word.0.to_le_bytes()));
        let (rest, tail): (Hosting, &[u8]) = match &bytes[..] {
            [] => Default::default(),
            bytes => postcard::take_from_bytes(bytes).map_err(D::Error::custom)?,
        };
        let no_room = match tail {
            [] => BTreeSet::new(),
            bytes => postcard::from_bytes(bytes).map_err(D::Error::custom)?,
        };
        Ok(Hosting { heirs, no_room, ..rest })
    }
}

#[test]
fn a_client_of_0_2_reads_the_heirs_and_keeps_the_rest() {
    use crate::frame::{decode, encode};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Field(#[serde(with = "as_heirs")] Hosting);

    let heirs = BTreeMap::from([(HostId(4), NodeId(2))]);
    let mut field = Field(Hosting { heirs: heirs.clone(), ..Hosting::default() });
    assert_eq!(encode(&field), encode(&heirs));
    field.0.requested.insert(HostId(4), u64::MAX);
    assert_eq!(decode::<Field>(&encode(&field)).unwrap(), field);
    field.0.no_room.insert((HostId(4), NodeId(3)));
    let old: BTreeMap<HostId, NodeId> = decode(&encode(&field)).unwrap();
    assert_eq!(old[&HostId(4)], NodeId(2));
    assert_eq!(decode::<Field>(&encode(&old)).unwrap(), field);
}
