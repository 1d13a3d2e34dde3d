//! A range's **sequel** is what the body then asks about its entries, such as their records and a bound on a count.
//!
//! Each of those would be a round of its own. So a worker remembers the sequels of the ranges that it has lately read,
//! and a first attempt prefetches one along with the range's leaves. A wrong prediction costs only time.

use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};
use tessel_wire::{Ask, HostId, Key, Lock, VarId, Want};

use super::page::Span;
use crate::snapshot::Source;
use crate::tx::State;
use crate::{Stop, Tx, Worker};

/// A worker that has remembered more sequels than this forgets them all.
const MAX_SEQUELS: usize = 8192;
const MAX_ASKS: usize = 24;

/// The sequel of each range, by the range's hash.
#[derive(Default)]
pub(crate) struct Sequels(FxHashMap<u64, Vec<(Key, Want)>>);

/// An attempt's latest range.
#[derive(Default)]
pub(super) struct Latest {
    /// Its last sequel, until that has been asked for.
    expected: Vec<(Key, Want)>,
    /// Its hash and its hosts, once it has been read.
    ended: Option<(u64, Vec<HostId>)>,
}

impl Tx {
    /// Notes that the body is about to read a range. Returns its hash, unless the attempt prefetches nothing.
    pub(super) fn expect_sequel(&self, trees: &[VarId], span: &Span) -> Result<Option<u64>, Stop> {
        self.with(|state| {
            if state.locks.attempt > 1 || !matches!(state.source, Source::Leaders) {
                return Ok(None);
            }
            let hash = FxBuildHasher.hash_one((trees.first(), &span.start, &span.end));
            let expected =
                self.worker().0.pages.write().sequels.0.remove(&hash).unwrap_or_default();
            state.attempt.trees.get_or_insert_default().latest = Latest { expected, ended: None };
            Ok(Some(hash))
        })
    }
}

impl State {
    /// The asks of the expected sequel that add no host to a round which fetches these `pages`.
    pub(super) fn sequel_beside(&mut self, pages: &[Ask]) -> Vec<Ask> {
        let expected =
            std::mem::take(&mut self.attempt.trees.get_or_insert_default().latest.expected);
        let is_wanted = |&(key, _): &(Key, Want)| {
            self.attempt.view.known(key).is_none()
                && pages.iter().any(|page| page.key.host() == key.host())
                && pages.iter().all(|page| page.key != key)
        };
        let ask = |(key, want)| Ask { key, want, lock: Lock::None };
        expected.into_iter().filter(is_wanted).map(ask).collect()
    }

    /// Notes that the body has been given the range with this `hash`.
    pub(super) fn begin_sequel(&mut self, hash: u64, trees: &[VarId]) {
        let ended = Some((hash, trees.iter().map(|it| it.host).collect()));
        self.attempt.trees.get_or_insert_default().latest = Latest { expected: Vec::new(), ended };
    }

    /// Adds what the body is about to ask to its latest range's sequel.
    #[cold]
    pub(crate) fn note_sequel(&self, wants: &[(Key, Want)], worker: &Worker) {
        let Some((hash, hosts)) =
            self.attempt.trees.as_ref().and_then(|it| it.latest.ended.as_ref())
        else {
            return;
        };
        let Sequels(sequels) = &mut worker.0.pages.write().sequels;
        if sequels.len() >= MAX_SEQUELS {
            sequels.clear();
        }
        let sequel = sequels.entry(*hash).or_default();
        for (key, want) in wants.iter().filter(|it| hosts.contains(&it.0.host())) {
            let is_new = sequel.len() < MAX_ASKS && sequel.iter().all(|it| it.0 != *key);
            if is_new && matches!(want, Want::Exact | Want::Within(_)) {
                // The narrowest bounds that have held will suit the most bodies.
                let held = self.prefetched.get(key).filter(|it| it.answers(want));
                sequel.push((*key, held.map_or(want, |it| &it.want).clone()));
            }
        }
    }
}
