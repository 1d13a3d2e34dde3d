//! Founds a cluster out of running nodes that are in no cluster yet.
//!
//! The founder first **holds** every node: it keeps a connection open, during which the node
//! listens to no other founder. So two founders cannot split the nodes between them. It then sends
//! each node a **charter**, which has the new cluster's map.
//!
//! If the founder is interrupted between charters, some nodes have a map that carries the other
//! nodes' tokens. A second founder, or those nodes' own seeds, can then finish founding the same
//! cluster. A member that has lost its disk has a new token, so it is never founded again.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use tessel_placement as placement;
use tessel_wire::handshake::{Charter, Founding, Greeting, Hello};
use tessel_wire::{ClusterId, ClusterMap, Format, Member, Replication};

use crate::call::{Call, in_parallel};
use crate::{CallError, system};

const RETRY_AFTER: Duration = Duration::from_millis(20);
const HELLO_TIMEOUT: Duration = Duration::from_secs(2);
/// Enrolling takes several flushes.
const CHARTER_TIMEOUT: Duration = Duration::from_secs(60);

/// Why a cluster was not founded.
#[derive(Debug, thiserror::Error)]
pub enum FoundError {
    /// No address was given.
    #[error("a cluster needs at least one node")]
    NoNodes,
    /// An address was given twice, or two nodes advertise the same one.
    #[error("two of the nodes have the address {0}; give each one that the others can reach")]
    SameAddress(String),
    /// The nodes are on these two machines. Nothing was changed.
    #[error(
        "nothing was founded, since the nodes are on two machines, {0} and {1}; a cluster is on one \
         machine or on at least three, so add a node on a third, or leave one machine's nodes out"
    )]
    TwoMachines(String, String),
    /// The nodes cannot give each host five replicas, for this reason. Nothing was changed.
    #[error("nothing was founded: {0}")]
    NoRoomForFive(String),
    /// The cluster cannot have that number of hosts, for this reason. Nothing was changed.
    #[error("nothing was founded: {0}")]
    Hosts(String),
    /// A node is already in a cluster. Nothing was changed.
    #[error(
        "the node at {address} is already in cluster {cluster}; a cluster is founded only once"
    )]
    AlreadyFounded {
        /// One node that is a member.
        address: String,
        /// Its cluster.
        cluster: ClusterId,
    },
    /// The node at this address could not be held. Nothing was changed.
    #[error("nothing was founded, because of the node at {0}: {1}")]
    Unavailable(String, CallError),
    /// The node at this address may have missed its charter.
    #[error("the node at {0} may not have enrolled ({1}); found the cluster again to finish")]
    Interrupted(String, CallError),
    /// A node may have missed its charter during a restore, which cannot be resumed.
    #[error("the node at {0} may lack its data ({1}); empty every node's folder and restore again")]
    HalfRestored(String, CallError),
}

pub(crate) enum Membership {
    Candidate(Call, Member),
    Member(Arc<ClusterMap>),
}

impl Membership {
    fn of((call, greeting): (Call, Greeting)) -> Result<Self, CallError> {
        match greeting {
            Greeting::Candidate(member) => Ok(Self::Candidate(call, member)),
            Greeting::Map(map) => Ok(Self::Member(map)),
            _ => Err(CallError::Unexpected),
        }
    }
}

/// Makes the nodes at these addresses a cluster, numbered from 1 in the order given, or finishes
/// doing so. A port that several nodes share stands for them all. It waits up to `timeout` for nodes that are still starting.
pub fn found_cluster(
    addresses: &[String],
    timeout: Duration,
) -> Result<Arc<ClusterMap>, FoundError> {
    found_cluster_with(addresses, Replication::default(), None, timeout)
}

/// As [`found_cluster`], with this many replicas of each host, and perhaps more `hosts` than nodes.
pub fn found_cluster_with(
    addresses: &[String],
    replication: Replication,
    hosts: Option<usize>,
    timeout: Duration,
) -> Result<Arc<ClusterMap>, FoundError> {
    check_distinct(addresses)?;
    system::raise_file_limit();
    let deadline = Instant::now() + timeout;
    let (mut candidates, mut founded, mut failure) = (Vec::new(), Vec::new(), None);
    for (address, membership) in hold_all(addresses, deadline) {
        match membership {
            Ok(Membership::Candidate(call, member)) => candidates.push((address, call, member)),
            Ok(Membership::Member(map)) => founded.push((address, map)),
            Err(error) => _ = failure.get_or_insert(FoundError::Unavailable(address, error)),
        }
    }
    let members: Vec<_> = candidates.iter().map(|(.., member)| member.clone()).collect();
    let unfinished = unfinished(&founded, &members)?;
    failure.map_or(Ok(()), Err)?;
    let format = common_format(candidates.iter().map(|(_, call, _)| call));
    let with_spares = |mut map: Arc<ClusterMap>| {
        let count = hosts.unwrap_or(map.members.len());
        placement::hosts::add_spares(Arc::make_mut(&mut map), count).map_err(FoundError::Hosts)?;
        Ok(map)
    };
    let map = unfinished
        .map_or_else(|| with_roles(members, format, replication).and_then(with_spares), Ok)?;

    let verdicts = in_parallel(candidates, |(address, call, member)| {
        let (&node, _) = (map.members.iter())
            .find(|(_, listed)| **listed == member)
            .expect("every candidate is in the map");
        call.grant(&Founding::Charter(Charter { node, map: map.clone() }), CHARTER_TIMEOUT)
            .map_err(|error| FoundError::Interrupted(address, error))
    });
    verdicts.into_iter().collect::<Result<(), _>>().map(|()| map)
}

/// Calls each node, and holds those that are in no cluster yet.
pub(crate) fn hold_all(
    addresses: &[String],
    deadline: Instant,
) -> Vec<(String, Result<Membership, CallError>)> {
    let hold = |address: &String| match call_when_up(address, deadline) {
        Ok((_, Greeting::Siblings(siblings))) => in_parallel(siblings, |sibling| {
            let membership = call_when_up(&sibling, deadline).and_then(Membership::of);
            (sibling, membership)
        }),
        answer => vec![(address.clone(), answer.and_then(Membership::of))],
    };
    in_parallel(addresses, hold).into_iter().flatten().collect()
}

fn call_when_up(address: &str, deadline: Instant) -> Result<(Call, Greeting), CallError> {
    loop {
        match Call::open(address, Hello::Founder, HELLO_TIMEOUT) {
            Err(error) if may_pass(&error) && Instant::now() < deadline => {
                thread::sleep(RETRY_AFTER)
            }
            answer => return answer,
        }
    }
}

fn may_pass(error: &CallError) -> bool {
    match error {
        CallError::Unreachable(error) => {
            !matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Other)
        }
        other => matches!(other, CallError::Timeout),
    }
}

/// The map that an interrupted founder meant these candidates to have, if any node is a member.
fn unfinished(
    founded: &[(String, Arc<ClusterMap>)],
    candidates: &[Member],
) -> Result<Option<Arc<ClusterMap>>, FoundError> {
    let Some((address, map)) = founded.first() else { return Ok(None) };
    let awaited = |candidate| map.members.values().any(|member| member == candidate);
    let agreed = founded.iter().all(|(_, other)| other.cluster == map.cluster);
    if agreed && !candidates.is_empty() && candidates.iter().all(awaited) {
        return Ok(Some(map.clone()));
    }
    Err(FoundError::AlreadyFounded { address: address.clone(), cluster: map.cluster })
}

/// The newest format that this build and all these nodes know.
pub(crate) fn common_format<'a>(calls: impl Iterator<Item = &'a Call>) -> Format {
    calls.map(|call| call.format).fold(Format::NEWEST, Format::min)
}

pub(crate) fn draw_up(
    members: Vec<Member>,
    format: Format,
    replication: Replication,
) -> Result<Arc<ClusterMap>, FoundError> {
    if members.is_empty() {
        return Err(FoundError::NoNodes);
    }
    check_distinct(members.iter().map(|member| &member.address))?;
    if let [one, other] =
        Vec::from_iter(BTreeSet::from_iter(members.iter().map(|it| &it.machine)))[..]
    {
        return Err(FoundError::TwoMachines(one.clone(), other.clone()));
    }
    let cluster = ClusterId(system::random());
    let mut blank = ClusterMap { cluster, formats: format.into(), ..ClusterMap::default() };
    blank.set_replication(replication);
    let map = placement::found_as(blank, members);
    if replication == Replication::Five {
        map.check_room_for_five().map_err(FoundError::NoRoomForFive)?;
    }
    Ok(Arc::new(map))
}

pub(crate) fn check_distinct<'a>(
    addresses: impl IntoIterator<Item = &'a String>,
) -> Result<(), FoundError> {
    let mut seen = BTreeSet::new();
    match addresses.into_iter().find(|&address| !seen.insert(address)) {
        Some(address) => Err(FoundError::SameAddress(address.clone())),
        None => Ok(()),
    }
}

/// With two roles, the second half of the nodes are only gateways. With three, the middle third have all the followers.
fn with_roles(mut members: Vec<Member>, format: Format, replication: Replication) -> Result<Arc<ClusterMap>, FoundError> {
    let roles = crate::x("ROLES", 1) as usize;
    let rest = members.split_off(members.len() / roles);
    let count = members.len() as u32;
    let mut map = draw_up(members, format, replication)?;
    let own = Arc::make_mut(&mut map);
    own.members.extend((count + 1..).map(tessel_wire::NodeId).zip(rest));
    for nodes in own.hosts.values_mut().filter(|_| roles == 3) {
        nodes[1..].iter_mut().for_each(|it| it.0 += count);
    }
    Ok(map)
}
