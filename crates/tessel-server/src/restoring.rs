//! Founding a cluster whose hosts start with data.
//!
//! Each node is sent its replicas' mutations before any is sent a charter, and keeps them in memory until
//! then. So nothing is changed until the very end. The map does not carry the nodes' own tokens, so
//! a node that misses its charter and finds the map by its seeds starts blank, never founded empty.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tessel_placement::hosts::add_spares;
use tessel_wire::handshake::{Charter, Founding};
use tessel_wire::log::Mutation;
use tessel_wire::{ClusterMap, HostId, Member, NodeId, frame};

use crate::FoundError;
use crate::call::{Call, in_parallel};
use crate::founding::{Membership, check_distinct, common_format, draw_up, hold_all};

/// A node writes all its replicas to disk before it answers its charter.
const TIMEOUT: Duration = Duration::from_secs(3600);

/// The nodes that are held for the cluster that is being restored. Dropping this releases them
/// unchanged.
pub struct Restoring {
    map: Arc<ClusterMap>,
    calls: BTreeMap<NodeId, (String, Call)>,
}

impl Restoring {
    /// Holds the nodes at these addresses, numbered from 1 in the order given.
    pub fn begin(addresses: &[String], timeout: Duration) -> Result<Self, FoundError> {
        check_distinct(addresses)?;
        crate::system::raise_file_limit();
        let deadline = Instant::now() + timeout;
        let (mut calls, mut members) = (Vec::new(), Vec::new());
        for (address, membership) in hold_all(addresses, deadline) {
            match membership {
                Ok(Membership::Candidate(call, member)) => {
                    calls.push((address, call));
                    members.push(Member { token: crate::system::random(), ..member });
                }
                Ok(Membership::Member(map)) => {
                    return Err(FoundError::AlreadyFounded { address, cluster: map.cluster });
                }
                Err(error) => return Err(FoundError::Unavailable(address, error)),
            }
        }
        let format = common_format(calls.iter().map(|(_, call)| call));
        let map = draw_up(members, format, Default::default())?;
        Ok(Self { map, calls: (1..).map(NodeId).zip(calls).collect() })
    }

    /// The map that the cluster will have.
    pub fn map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    /// Gives the cluster `count` hosts, in place of one for each node. Call it before any is stocked.
    pub fn set_hosts(&mut self, count: usize) -> Result<(), FoundError> {
        add_spares(Arc::make_mut(&mut self.map), count).map_err(FoundError::Hosts)
    }

    /// Applies mutations to every replica of `host`, which starts as a new host does.
    pub fn stock(&mut self, host: HostId, mutations: Vec<Mutation>) -> Result<(), FoundError> {
        let mut bytes = Vec::new();
        frame::put(&Founding::Stock(host, mutations), &mut bytes);
        self.map.hosts[&host].iter().try_for_each(|node| {
            let (address, call) = self.calls.get_mut(node).expect("every member is held");
            call.stock(&bytes, TIMEOUT).map_err(|why| FoundError::Unavailable(address.clone(), why))
        })
    }

    /// Returns once every node has its replicas on its disk.
    pub fn finish(self) -> Result<Arc<ClusterMap>, FoundError> {
        let verdicts = in_parallel(self.calls, |(node, (address, call))| {
            call.grant(&Founding::Restore(Charter { node, map: self.map.clone() }), TIMEOUT)
                .map_err(|error| FoundError::HalfRestored(address, error))
        });
        verdicts.into_iter().collect::<Result<(), _>>().map(|()| self.map)
    }
}
