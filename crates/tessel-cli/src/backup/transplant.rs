//! Fitting a backup's mutations to a new cluster.
//!
//! The new cluster has its own identity, so that no node or worker of the old cluster can mistake
//! it for theirs. Every stored handle is rewritten to match. The new cluster may be of any size. A
//! variable stays on its host if there is a host with that number, and the other variables are
//! spread over the hosts that exist. The ids that workers make cannot collide, because a variable's
//! maker and serial number are unique whatever its host. Ids that were written by hand can, so
//! [`Ids`] checks them.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::slice;
use std::sync::Arc;

use anyhow::{Result, ensure};
use tessel::binding::may_lose_key;
use tessel_wire::jobs::{Job, Stage};
use tessel_wire::log::Mutation;
use tessel_wire::{
    Cell, ClusterId, ClusterMap, Content, Delivery, HostId, Key, Shape, Timestamp, Value, VarId,
};

/// The old host of each variable that has been seen, by the variable's new id.
#[derive(Default)]
pub struct Ids(HashMap<VarId, HostId>);

impl Ids {
    /// Fails if two variables that are created or referred to would get one id, when each moves to
    /// the host that `host` gives for its own.
    pub fn check(&mut self, mutations: &[Mutation], host: impl Fn(HostId) -> HostId) -> Result<()> {
        for old in mutations.iter().flat_map(variables_in).filter(|var| !var.is_inborn()) {
            let first = *self.0.entry(VarId { host: host(old.host), ..old }).or_insert(old.host);
            ensure!(
                first == old.host,
                "the ids {} and {old} differ only in their hosts, so they become one variable in \
                 a cluster that merges those hosts; edit a dump to give one another serial number",
                VarId { host: first, ..old }
            );
        }
        Ok(())
    }
}

fn variables_in(mutation: &Mutation) -> Vec<VarId> {
    match mutation {
        Mutation::Create(var, shape, _) => [&[*var], shape.refs()].concat(),
        Mutation::Cell(_, cell) => cell.content.refs().into(),
        Mutation::Cells(_, cells) => {
            cells.iter().flat_map(|it| it.content.refs()).copied().collect()
        }
        Mutation::Item(_, Some(item)) => item.refs().into(),
        _ => Vec::new(),
    }
}

pub struct Transplant {
    map: Arc<ClusterMap>,
    timestamp_bound: Timestamp,
    /// The bags that have been seen. Their cells are the records of jobs.
    bags: HashSet<VarId>,
}

impl Transplant {
    pub fn new(map: Arc<ClusterMap>) -> Self {
        Self { map, timestamp_bound: Timestamp(1), bags: HashSet::new() }
    }

    /// Fails if a map of the cluster `old` has an entry that might not be found in the new one.
    pub fn check_keys(&self, old: ClusterId, mutations: &[Mutation]) -> Result<()> {
        for mutation in mutations {
            let (first, cells) = match mutation {
                Mutation::Cell(key, cell) => (key, slice::from_ref(cell)),
                Mutation::Cells(first, cells) => (first, &cells[..]),
                _ => continue,
            };
            let is_lost = |(index, cell): (u64, &Cell)| {
                matches!(&cell.content, Content::Value(entry)
                    if may_lose_key(old, index, entry, |host| self.host(host)))
            };
            ensure!(
                !(first.index..=u64::MAX).zip(cells).any(is_lost),
                "a key of the map {} may be a set of handles that an earlier version sorted by \
                 their hosts, and merging those hosts would hide its entry; leave out \
                 --hosts, and restore into a node for every 64 hosts of the old cluster",
                first.var
            );
        }
        Ok(())
    }

    /// What each of the new hosts is to apply.
    pub fn mutations(&mut self, old: Vec<Mutation>) -> BTreeMap<HostId, Vec<Mutation>> {
        let mut new = BTreeMap::<_, Vec<_>>::new();
        let mut add = |host, mutation| new.entry(host).or_default().push(mutation);
        for mutation in old {
            match self.without_dead_payload(mutation) {
                Mutation::TimestampBound(timestamp_bound) => {
                    self.timestamp_bound = self.timestamp_bound.max(timestamp_bound)
                }
                Mutation::Cell(key, cell) if key.var == VarId::names(key.host()) => {
                    self.name(key.index, cell, &mut add)
                }
                Mutation::Create(var, ..)
                | Mutation::Cell(Key { var, .. }, _)
                | Mutation::Cells(Key { var, .. }, _)
                    if var.is_inborn() => {}
                Mutation::Create(var, shape, timestamp) => add(
                    self.host(var.host),
                    Mutation::Create(self.var(var), self.shape(shape), timestamp),
                ),
                Mutation::Cell(key, cell) => {
                    add(self.host(key.host()), Mutation::Cell(self.key(key), self.cell(cell)))
                }
                Mutation::Cells(first, cells) => {
                    let cells = cells.into_iter().map(|cell| self.cell(cell)).collect();
                    add(self.host(first.host()), Mutation::Cells(self.key(first), cells))
                }
                Mutation::Item(key, item) => {
                    let item = item.map(|value| self.value(value));
                    add(self.host(key.host()), Mutation::Item(self.key(key), item))
                }
                // A backup contains no other mutations.
                _ => {}
            }
        }
        new
    }

    /// A backup has a dead job's payload in its letter and in its record. A host needs only the letter's.
    fn without_dead_payload(&mut self, mut mutation: Mutation) -> Mutation {
        match &mut mutation {
            Mutation::Create(var, Shape::Bag, _) => _ = self.bags.insert(*var),
            Mutation::Cell(key, Cell { content: Content::Value(record), .. })
                if self.bags.contains(&key.var) =>
            {
                if let Some(job @ Job { stage: Stage::Dead { letter: 1.. }, .. }) = Job::of(record)
                {
                    *record = job.without_payload().to_value();
                }
            }
            _ => {}
        }
        mutation
    }

    /// Starts each host's clock above every version that it was given.
    pub fn timestamp_bounds(&self) -> impl Iterator<Item = (HostId, Mutation)> {
        (self.map.hosts.keys().filter(|&&host| host != HostId::DIRECTORY))
            .map(|&host| (host, Mutation::TimestampBound(self.timestamp_bound)))
    }

    /// Moves a name to the host that its index belongs to. The tables' counts are not kept, since
    /// nothing reads them.
    fn name(&self, index: u64, cell: Cell, add: &mut impl FnMut(HostId, Mutation)) {
        if matches!(&cell.content, Content::Value(entry) if !entry.bytes().is_empty()) {
            let host = HostId::of_name(index, &self.map.name_hosts);
            add(host, Mutation::Cell(VarId::names(host).at(index), self.cell(cell)));
        }
    }

    /// A new cluster's hosts are numbered from 1, after the directory.
    pub fn host(&self, old: HostId) -> HostId {
        HostId(old.0.saturating_sub(1) % (self.map.hosts.len() as u32 - 1) + 1)
    }

    fn var(&self, old: VarId) -> VarId {
        VarId { host: self.host(old.host), ..old }
    }

    fn key(&self, old: Key) -> Key {
        self.var(old.var).at(old.index)
    }

    fn shape(&self, old: Shape) -> Shape {
        match old {
            Shape::One(content) => Shape::One(self.content(content)),
            Shape::Array { len, fill } => Shape::Array { len, fill: self.content(fill) },
            // A snapshot has a timer's content here, and never in a mutation of its cell.
            Shape::Timer(ref cell)
                if let Some(Delivery { schedule, target, item }) = Delivery::of(cell) =>
            {
                let (target, item) = (self.var(target), self.value(item));
                Shape::Timer(Delivery { schedule, target, item }.to_cell())
            }
            empty => empty,
        }
    }

    fn cell(&self, old: Cell) -> Cell {
        Cell { version: old.version, content: self.content(old.content) }
    }

    fn content(&self, old: Content) -> Content {
        match old {
            Content::Value(value) => Content::Value(self.value(value)),
            count => count,
        }
    }

    fn value(&self, old: Value) -> Value {
        tessel::readdress(old, self.map.cluster, |host| self.host(host))
    }
}

#[cfg(test)]
fn onto_one_host() -> Transplant {
    let hosts = [HostId::DIRECTORY, HostId(1)].map(|host| (host, Vec::new())).into();
    Transplant::new(
        ClusterMap { hosts, name_hosts: vec![HostId(1)], ..ClusterMap::default() }.into(),
    )
}

#[test]
fn a_new_hosts_clock_starts_above_that_of_every_old_host() {
    let mut transplant = onto_one_host();
    let bound = |at| Mutation::TimestampBound(Timestamp(at));
    transplant.mutations(vec![bound(5), bound(9), bound(7)]);
    assert!(transplant.timestamp_bounds().eq([(HostId(1), bound(9))]));
}

#[test]
fn a_dead_jobs_record_is_restored_without_its_payload() {
    let (bag, payload) = (VarId { host: HostId(1), maker: 1, serial: 2 }, Value::from(&[7][..]));
    let record = |job: Job| {
        let cell = Cell { version: Timestamp(5), content: Content::Value(job.to_value()) };
        Mutation::Cell(bag.at(tessel_wire::jobs::JobKey::Generated.at(3)), cell)
    };
    let dead = Job::of_letter(5, &payload);
    let old = vec![Mutation::Create(bag, Shape::Bag, Timestamp(2)), record(dead)];
    let new = onto_one_host().mutations(old);
    assert_eq!(new[&HostId(1)][1], record(dead.without_payload()));
}
