//! Asking the other nodes that this one was told of for their map.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{io, thread};

use tessel_io::Input;
use tessel_wire::{ClusterId, ClusterMap};

use crate::call::in_parallel;
use crate::mailbox::{Mail, Mailbox};
use crate::{NodeError, fetch_map, system};

const SEEDS_PER_ROUND: usize = 5;
const TIMEOUT: Duration = Duration::from_secs(1);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// A thread that is asking the seeds. It stops when this is dropped.
pub struct Asking {
    _stop: mpsc::Sender<()>,
}

/// For a node in no cluster: posts each map that it is given.
pub fn find_map(seeds: &[String], mailbox: Arc<Mailbox>) -> io::Result<Asking> {
    ask(seeds, move |seeds| {
        in_parallel(seeds, |seed| {
            if let Ok(map) = fetch_map(seed, TIMEOUT) {
                mailbox.post(Mail::Seeded(map));
            }
        });
        ControlFlow::Continue(())
    })
}

/// For a member: stops the node if its folder is from another cluster.
///
/// One seed that disagrees may be the one with the wrong folder, so it takes most of them.
pub fn check_cluster(
    seeds: &[String],
    ours: ClusterId,
    mailbox: Arc<Mailbox>,
) -> io::Result<Asking> {
    ask(seeds, move |seeds| {
        let cluster = |map: Arc<ClusterMap>| map.cluster;
        let answers =
            in_parallel(seeds, |seed| Some((seed, cluster(fetch_map(seed, TIMEOUT).ok()?))));
        let answers: Vec<_> = answers.into_iter().flatten().collect();
        if answers.iter().any(|&(_, theirs)| theirs == ours) {
            return ControlFlow::Break(());
        }
        if answers.len() <= seeds.len() / 2 {
            return ControlFlow::Continue(());
        }
        let (seed, theirs) = answers[0];
        mailbox.post(Mail::Stop(NodeError::OtherCluster { ours, seed: seed.clone(), theirs }));
        ControlFlow::Break(())
    })
}

/// For a member: gives the core each seed's map. The nodes in the member's own map may not know that
/// its disk is old, or may all have been removed.
pub fn hear_all(seeds: &[String], ours: ClusterId, mailbox: Arc<Mailbox>) -> io::Result<Asking> {
    let mut unsettled = BTreeSet::from_iter(seeds.to_vec());
    ask(seeds, move |seeds| {
        hear_round(seeds, &mut unsettled, |seed| {
            let map = fetch_map(seed, TIMEOUT).ok().filter(|map| map.cluster == ours)?;
            mailbox.post(Mail::Input(Input::Seeded(seed.to_owned(), map.clone())));
            Some(map)
        })
    })
}

/// Hears those of `seeds` that are `unsettled`. A seed is settled once its map has no address that
/// the directory has yet to record. Until then the nodes that have moved may not all have met: a
/// port that several nodes share leads to only one of them each time.
fn hear_round(
    seeds: &[String],
    unsettled: &mut BTreeSet<String>,
    hear: impl Fn(&str) -> Option<Arc<ClusterMap>> + Sync,
) -> ControlFlow<()> {
    let settled = in_parallel(seeds.iter().filter(|&seed| unsettled.contains(seed)), |seed| {
        hear(seed)?.unrecorded.is_empty().then_some(seed)
    });
    unsettled.retain(|seed| !settled.contains(&Some(seed)));
    if unsettled.is_empty() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
}

/// Runs rounds on a thread of its own, each with a few of the seeds, ever less often.
fn ask(
    seeds: &[String],
    mut round: impl FnMut(&[String]) -> ControlFlow<()> + Send + 'static,
) -> io::Result<Asking> {
    let (stop, stopped) = mpsc::channel();
    if !seeds.is_empty() {
        let mut seeds = seeds.to_vec();
        thread::Builder::new().name("tessel-seeds".into()).spawn(move || {
            let mut pause = FIRST_PAUSE;
            loop {
                seeds.sort_by_cached_key(|_| system::random());
                if round(&seeds[..seeds.len().min(SEEDS_PER_ROUND)]).is_break()
                    || stopped.recv_timeout(pause) != Err(RecvTimeoutError::Timeout)
                {
                    return;
                }
                pause = LONGEST_PAUSE.min(pause * 2);
            }
        })?;
    }
    Ok(Asking { _stop: stop })
}

#[test]
fn a_seed_is_asked_again_until_the_directory_has_recorded_the_new_addresses() {
    let seeds = ["b:7400".to_owned()];
    let mut unsettled = BTreeSet::from(seeds.clone());
    let moved = ClusterMap { unrecorded: [tessel_wire::NodeId(2)].into(), ..ClusterMap::default() };
    assert!(hear_round(&seeds, &mut unsettled, |_| Some(moved.clone().into())).is_continue());
    assert!(hear_round(&seeds, &mut unsettled, |_| Some(Arc::default())).is_break());
}
