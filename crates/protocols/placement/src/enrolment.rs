//! Decides which member a data folder with no data belongs to, and which hosts it may found.
//!
//! To **found** a replica is to give it the first state of its host. Every other replica starts
//! blank, and is rebuilt by its leader. A folder with no data may be new, emptied, or a copy from
//! before its node first ran, so the decision rests on the folder's random **token** and the map:
//!
//! | the map lists the member under | because | the folder founds |
//! | --- | --- | --- |
//! | the token, as a founder | the cluster was founded with this folder | all its replicas |
//! | the token's complement, as a joiner | it has applied to join, and has never run | its own host, unless it took that over |
//! | anything else | the member has run, or was restored from a backup | nothing |
//!
//! A restore lists its members under tokens that no folder has drawn, so only the restore itself
//! can found their replicas.

use tessel_wire::{ClusterMap, HostId, Member, NodeId};

use super::{REPLICAS, join_avoiding};

/// What a folder with no data becomes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Enrolment {
    /// The member that the folder belongs to.
    pub node: NodeId,
    /// The token that the folder keeps from now on.
    pub token: u64,
    /// The hosts whose replicas the folder founds.
    pub founded: Vec<HostId>,
}

/// Why a folder with no data is not enrolled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// An emptied folder cannot take a member's place, because no other replica could rebuild it.
    #[error(
        "it should hold node {node}'s data, and host {host} has no other replica; restore it from a \
         backup, or join as a new node with an empty folder and another address"
    )]
    OnlyReplica {
        /// The member whose place the folder would take.
        node: NodeId,
        /// A host that has its only replica on that member.
        host: HostId,
    },
    /// The joiner's host would have only one replica, in a cluster whose hosts have more.
    #[error(
        "fewer than three of the cluster's machines are running, or of its nodes if it is on one \
         machine, so a new host could not have three replicas; bring one back, or in a cluster of \
         several machines join from a further one"
    )]
    TooFewMachines,
    /// The cluster is on one machine, and the joiner is not.
    #[error(
        "the cluster is on one machine, and takes no node from another; programs there can \
         `connect`. To move to three machines, take a `tessel backup` and restore it there. If this \
         is the same machine, give it the name that `tessel status` shows, with --machine"
    )]
    OtherMachine,
}

/// Enrols a folder that has `token` as the existing member `node`, without changing the map.
pub fn recognise(map: &ClusterMap, node: NodeId, token: u64) -> Enrolment {
    let listed = map.members[&node].token;
    let founds = listed == token && is_founder(map, node);
    Enrolment { node, token: listed, founded: map.replicas_on(node).filter(|_| founds).collect() }
}

/// Enrols a folder that asks to join. It is added to the map as an applicant, unless the map knows
/// it by its token or by its `fixed_address`. A new host gets no follower on the `silent` nodes.
pub fn apply(
    map: &mut ClusterMap,
    me: &Member,
    fixed_address: bool,
    silent: &[NodeId],
) -> Result<Enrolment, Refusal> {
    let find = |test: &dyn Fn(NodeId, &Member) -> bool| {
        let mut members = map.members.iter().filter(|(node, _)| !map.has_dismissed(**node));
        members.rfind(|(node, member)| test(**node, member)).map(|(&node, _)| node)
    };
    let applicant = find(&|node, _| is_applicant(map, node, me.token));
    let returning = find(&|_, member| member.token == me.token)
        .or_else(|| map.member_at(&me.address).filter(|_| fixed_address));
    let node = match (applicant, returning) {
        (Some(node), _) => node,
        (None, Some(node)) => return return_blank(map, node),
        (None, None) => admit(map, Member { token: !me.token, ..me.clone() }, silent)?,
    };
    let new_host = Some(map.own_host(node)).filter(|_| !map.hosting.adopters.contains(&node));
    Ok(Enrolment { node, token: me.token, founded: Vec::from_iter(new_host) })
}

/// Adds a new member, unless that would change the cluster's kind, or give its host too few replicas.
pub fn admit(map: &mut ClusterMap, joiner: Member, silent: &[NodeId]) -> Result<NodeId, Refusal> {
    let is_beside = map.machines(map.members.keys().copied()).contains(&*joiner.machine);
    if map.is_on_one_machine() && !is_beside {
        return Err(Refusal::OtherMachine);
    }
    let mut next = map.clone();
    let node = join_avoiding(&mut next, joiner, silent);
    if next.hosts[&next.own_host(node)].len() < map.wanted_count(HostId::DIRECTORY).min(REPLICAS) {
        return Err(Refusal::TooFewMachines);
    }
    *map = next;
    Ok(node)
}

/// Whether the folder that has `token` has applied to join as `node`, and has not finished.
///
/// A founder is never an applicant. The maps of clusters that earlier builds restored list their
/// founders under the complements of their tokens.
pub fn is_applicant(map: &ClusterMap, node: NodeId, token: u64) -> bool {
    map.members.get(&node).is_some_and(|member| member.token == !token) && !is_founder(map, node)
}

/// Whether the map allows that `host` has never had data: it was made for a joiner, and has never
/// moved. Only an operator can say that it has had none.
pub fn may_be_unborn(map: &ClusterMap, host: HostId) -> bool {
    let is_new = |node| !is_founder(map, node) && !map.hosting.adopters.contains(&node);
    map.owner(host).is_some_and(is_new) && !map.arrivals.contains_key(&host)
}

/// Whether `node` has been a member since the cluster was founded or restored.
fn is_founder(map: &ClusterMap, node: NodeId) -> bool {
    map.name_hosts.contains(&HostId(node.0))
}

fn return_blank(map: &ClusterMap, node: NodeId) -> Result<Enrolment, Refusal> {
    match map.hosts.iter().find(|(_, replicas)| **replicas == [node]) {
        Some((&host, _)) => Err(Refusal::OnlyReplica { node, host }),
        None => Ok(Enrolment { node, token: map.members[&node].token, founded: Vec::new() }),
    }
}

#[cfg(test)]
mod tests {
    use tessel_wire::ClusterId;

    use super::*;
    use crate::found;

    fn member(number: u32, token: u64) -> Member {
        Member { address: format!("node{number}"), permanent: true, token, ..Member::default() }
    }

    fn cluster(token: impl Fn(u64) -> u64) -> ClusterMap {
        found(ClusterId(1), (1..=3).map(|number| member(number, token(number.into()))).collect())
    }

    #[test]
    fn a_founder_listed_under_the_complement_of_its_token_founds_nothing() {
        let mut map = cluster(|token| !token);
        let blank = Enrolment { node: NodeId(2), token: !2, founded: Vec::new() };
        assert_eq!(recognise(&map, NodeId(2), 2), blank);
        assert_eq!(apply(&mut map, &member(2, 2), true, &[]), Ok(blank));
    }

    #[test]
    fn a_founder_that_missed_its_charter_founds_all_its_replicas() {
        assert_eq!(recognise(&cluster(|token| token), NodeId(2), 2).founded.len(), 4);
    }

    #[test]
    fn a_joiner_founds_its_home_host_only_until_it_has_finished_joining() {
        let (mut map, joiner) = (cluster(|token| token), member(4, 4));
        for _attempt in 0..2 {
            assert_eq!(apply(&mut map, &joiner, true, &[]).unwrap().founded, [HostId(4)]);
        }
        map.members.insert(NodeId(4), joiner.clone());
        assert_eq!(apply(&mut map, &joiner, true, &[]).unwrap().founded, []);
        assert_eq!(recognise(&map, NodeId(4), 4).founded, []);
    }
}
