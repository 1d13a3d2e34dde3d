//! Changing the cluster's map, by ordinary transactions on the directory.
//!
//! A host must never be founded again once it has run, or it would forget its commits. But a folder
//! with a token and no data may have crashed while joining, or be a backup from that moment. So
//! joining takes three steps, each safe to repeat, and the map tells the two apart:
//!
//! 1. [`apply`] adds the member as an *applicant*, under the complement of its token. Its new
//!    host's [followers](super::followers) are then founded.
//! 2. The folder is enrolled, with its home host founded if the member is still an applicant.
//! 3. [`record`] puts the true token in the map. Only then does the node start.

use std::time::{Duration, Instant};

use tessel_placement as placement;
use tessel_placement::enrolment::{self, Enrolment, Refusal};
use tessel_server::{Probe, fetch_map};
use tessel_wire::{ClusterMap, Member, NodeId, Standing, Value, frame};
use tokio::task::spawn_blocking;

use crate::{Abort, Attempt, Result, Tessel};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a join waits for a third machine. A node that is restarting, or is itself still
/// joining, answers within this time.
const MACHINE_PATIENCE: Duration = Duration::from_secs(20);
const ASK_EVERY: Duration = Duration::from_millis(250);

/// Recognises a member that has lost its folder by the seed's own map, if the directory does not
/// answer. The directory's restarted replicas may be waiting for this very member, so it must not
/// wait for them. It founds nothing, so an old map can do no harm.
pub(super) async fn return_unaided(
    tessel: &Tessel,
    me: &Member,
    fixed_address: bool,
) -> Result<Option<(Enrolment, ClusterMap)>> {
    let mut map = ClusterMap::clone(&*tessel.map().await?);
    let enrolment = enrolment::apply(&mut map, me, fixed_address, &[]);
    let is_returning = |it: &Enrolment| !enrolment::is_applicant(&map, it.node, me.token);
    let Some(enrolment) = enrolment.ok().filter(is_returning) else {
        return Ok(None);
    };
    // The directory is asked first, because it would know if the member had just been removed.
    let answer = tokio::time::timeout(CALL_TIMEOUT, change(tessel, |_| Ok(()))).await;
    Ok((!matches!(answer, Ok(Ok(_)))).then_some((enrolment, map)))
}

/// Finds a place in the map for a folder with no data, and the hosts that it founds.
pub(super) async fn apply(
    tessel: &Tessel,
    me: &Member,
    fixed_address: bool,
) -> Result<(Enrolment, ClusterMap)> {
    let deadline = Instant::now() + MACHINE_PATIENCE;
    loop {
        let (known, applicant) = (tessel.map().await?, me.clone());
        let silent =
            spawn_blocking(move || silent_followers(&known, &applicant)).await.unwrap_or_default();
        let place = |map: &mut ClusterMap| {
            enrolment::apply(map, me, fixed_address, &silent).map_err(Abort::new)
        };
        let placed = change(tessel, place).await;
        let refusal = placed.as_ref().err().and_then(|error| error.downcast_ref());
        if refusal != Some(&Refusal::TooFewMachines) || Instant::now() >= deadline {
            return placed;
        }
        tokio::time::sleep(ASK_EVERY).await;
    }
}

/// Returns the silent nodes among those that would hold a new host's followers, and calls others in
/// their place. A node often joins because another has just died, which the map does not show yet.
///
/// The drained nodes are called too, since the host would spread to one if it lacked a machine.
fn silent_followers(map: &ClusterMap, me: &Member) -> Vec<NodeId> {
    let is_silent = |it: &&NodeId| fetch_map(&map.members[it].address, CALL_TIMEOUT).is_err();
    let is_spare = |it: &&NodeId| {
        map.standings.get(it) == Some(&Standing::Drained) && !map.absent.contains(it)
    };
    let mut silent = Vec::from_iter(map.members.keys().filter(is_spare).filter(is_silent).copied());
    loop {
        let mut trial = map.clone();
        let node = placement::join_avoiding(&mut trial, me.clone(), &silent);
        // Only one stuck node is passed over, so that a cluster whose disks are all full can be joined.
        let has_choice = silent.is_empty() && map.staying().count() > 2;
        let is_unfit = |it: &&NodeId| is_silent(it) || (has_choice && is_stuck(map, **it));
        match trial.hosts[&trial.own_host(node)][1..].iter().find(is_unfit) {
            Some(&follower) => silent.push(follower),
            None => return silent,
        }
    }
}

/// Whether all the replicas of `node` have stalled, as they do when its disk is full or hung.
fn is_stuck(map: &ClusterMap, node: NodeId) -> bool {
    let address = &map.members[&node].address;
    let report = Probe { address, cluster: map.cluster, node, timeout: CALL_TIMEOUT }.status();
    report.is_ok_and(|it| !it.copies.is_empty() && it.copies.iter().all(|it| it.replica.stalled))
}

/// Sets the map's entry for `node` to `member` if it is an applicant, and returns the map.
/// The address stays as it is, because only the node itself claims a new one.
pub(super) async fn record(tessel: &Tessel, node: NodeId, member: &Member) -> Result<ClusterMap> {
    let update = |map: &mut ClusterMap| {
        if map.has_dismissed(node) {
            return Err(Abort::new(tessel_server::NodeError::Dismissed(node).to_string()));
        }
        let is_applicant = enrolment::is_applicant(map, node, member.token);
        let entry = (map.members.get_mut(&node))
            .filter(|entry| entry.token == member.token || is_applicant)
            .ok_or_else(|| Abort::new(format!("it is not this cluster's node {node}")))?;
        if is_applicant {
            *entry = Member { address: entry.address.clone(), ..member.clone() };
            map.epoch += 1;
        }
        Ok(())
    };
    Ok(change(tessel, update).await?.1)
}

impl Tessel {
    /// For operators: changes the map, and returns it. The cluster then moves replicas to suit.
    /// `edit` may run more than once, and gives up with a sentence that says why.
    pub async fn amend_map(
        &self,
        edit: impl Fn(&mut ClusterMap) -> Result<(), String>,
    ) -> Result<ClusterMap> {
        let amend = |map: &mut ClusterMap| {
            let before = map.clone();
            edit(map).map_err(Abort::new)?;
            map.epoch += u64::from(*map != before);
            Ok(())
        };
        Ok(change(self, amend).await?.1)
    }
}

async fn change<T>(
    tessel: &Tessel,
    edit: impl Fn(&mut ClusterMap) -> Attempt<T>,
) -> Result<(T, ClusterMap)> {
    // This map is current if the directory is empty, or has lost its last changes with a machine.
    let first = tessel.map().await?;
    let body = async |tx: &crate::Tx| {
        let stored = match tx.core.read(ClusterMap::KEY).await?.bytes() {
            [] => None,
            stored => Some(frame::decode::<ClusterMap>(stored)?),
        };
        let stored = stored.filter(|stored| stored.epoch >= first.epoch);
        let mut map = stored.unwrap_or_else(|| ClusterMap::clone(&first));
        map.formats.check().map_err(|why| Abort::new(format!("the cluster is in {why}")))?;
        let epoch = map.epoch;
        let result = edit(&mut map)?;
        if map.epoch != epoch {
            tx.core.write(ClusterMap::KEY, Value::from(&frame::encode(&map)[..]))?;
        }
        Ok((result, map))
    };
    tessel.atomically(body).await
}
