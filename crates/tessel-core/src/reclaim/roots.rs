//! The root set: what some enrolled connections hold, according to their gateways.
//!
//! - A connection whose gateway does not answer, or no longer knows it, is *silent*.
//! - A session ends only by its goodbye, by proof that its process is gone, or by an operator's word.
//!   So some nodes on the machine of each unheard connection are asked too, and they look for it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tessel_wire::reclaim::{Holder, Party, Reply, Request, Status};
use tessel_wire::{Block, ClusterMap, HostId, NodeId, SessionId, VarId};

use super::exchange::{Exchange, Response};
use crate::state::VarSet;

/// How many nodes are asked whether an unheard connection's process is gone.
const INSPECTORS: usize = 3;

/// Bitmaps that have come from several nodes.
#[derive(Default)]
pub struct Union(FxHashMap<Block, u64>);

impl Union {
    /// Returns the bits that are new.
    pub fn add(&mut self, (block, bits): (Block, u64)) -> u64 {
        let bitmap = self.0.entry(block).or_default();
        bits & !std::mem::replace(bitmap, *bitmap | bits)
    }

    pub fn contains(&self, var: VarId) -> bool {
        let (block, bit) = Block::of(var);
        self.bitmap(block) & bit != 0
    }

    pub fn bitmap(&self, block: Block) -> u64 {
        self.0.get(&block).copied().unwrap_or_default()
    }
}

/// Who asks, and when. Each host starts at its own home, so that no node is asked by every host.
#[derive(Clone, Copy, Default)]
pub struct Turn {
    pub host: HostId,
    pub period: usize,
}

#[derive(Default)]
pub struct RootSet {
    pub live: Union,
    pub possibly_live: Union,
    /// Gateways that between them hold all the suspects that are in `live`.
    pub witnesses: BTreeSet<NodeId>,
    /// How many gateways were asked.
    pub gateways: usize,
    statuses: BTreeMap<(SessionId, u32), Status>,
    ended: BTreeSet<SessionId>,
    pub suspects: VarSet,
    map: Arc<ClusterMap>,
    turn: Turn,
}

impl RootSet {
    /// Asks what `holders` hold of the variables of `hosts`.
    pub fn ask<'a>(
        holders: impl Iterator<Item = &'a Holder>,
        hosts: &[HostId],
        suspects: VarSet,
        (map, turn): (Arc<ClusterMap>, Turn),
        exchange: &mut Exchange,
    ) -> Self {
        let mut set = Self { suspects, map, turn, ..Self::default() };
        let mut gateways = BTreeMap::<_, Vec<_>>::new();
        for holder in holders {
            if set.statuses.insert((holder.session, holder.connection), Status::Unknown).is_none() {
                gateways.entry(holder.node).or_default().push(holder.clone());
            }
        }
        set.gateways = gateways.len();
        for (node, holders) in gateways.split_off(&NodeId(turn.host.0)).into_iter().chain(gateways)
        {
            exchange.ask(Party::Gateway(node), Request::Roots(holders, hosts.to_vec()));
        }
        set
    }

    pub fn handle(&mut self, response: Response, exchange: &mut Exchange) {
        let (Party::Gateway(node), Request::Roots(holders, _), reply) = response else { return };
        let roots = if let Some(Reply::Roots(roots)) = reply { roots } else { Default::default() };
        for (block, bits) in roots.live {
            if self.live.add((block, bits)) & self.suspects.bitmap(block) != 0 {
                self.witnesses.insert(node);
            }
        }
        roots.possibly_live.into_iter().for_each(|bitmap| _ = self.possibly_live.add(bitmap));
        let statuses = roots.statuses.into_iter().chain(std::iter::repeat(Status::Unknown));
        let mut unheard = BTreeMap::<_, Vec<_>>::new();
        for (holder, status) in holders.into_iter().zip(statuses) {
            if status == Status::Ended {
                self.ended.insert(holder.session);
            } else if holder.node == node {
                self.statuses.insert((holder.session, holder.connection), status);
                if status != Status::Heard {
                    unheard.entry(holder.process.machine.clone()).or_default().push(holder);
                }
            }
        }
        for (machine, holders) in unheard {
            for inspector in self.inspectors(&machine, node) {
                exchange
                    .ask(Party::Gateway(inspector), Request::Roots(holders.clone(), Vec::new()));
            }
        }
    }

    /// `None` if the holder was not asked about.
    pub fn status(&self, holder: &Holder) -> Option<Status> {
        let status = self.statuses.get(&(holder.session, holder.connection)).copied();
        if self.ended.contains(&holder.session) { Some(Status::Ended) } else { status }
    }

    /// An operator can give nodes other machine names. So if no node has this name, any node may be
    /// on that machine.
    fn inspectors(&self, machine: &str, gateway: NodeId) -> Vec<NodeId> {
        let is_named = self.map.members.values().any(|member| member.machine == machine);
        let nodes = self.map.members.iter().filter(|(_, it)| it.machine == machine || !is_named);
        let mut nodes: Vec<_> = nodes.map(|(&node, _)| node).filter(|&it| it != gateway).collect();
        // The proof comes with a node's next answer, so each node is asked twice in a row.
        let first =
            (self.turn.host.0 as usize + self.turn.period / 2) * INSPECTORS % nodes.len().max(1);
        nodes.rotate_left(first);
        nodes.truncate(INSPECTORS);
        nodes
    }
}
