//! News that goes ahead of a slow log, so that large entries do not delay wakeups.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use tessel_base::Time;
use tessel_wire::host::Change;
use tessel_wire::{Key, NodeId, Timestamp};

use super::{Fired, Watches, unnamed};
use crate::participant::Participant;
use crate::request::Asker;
use crate::{Step, rules};

impl Watches {
    /// Sends a new watcher each of these versions as news, as soon as that version is durable. The
    /// reply to the watch would be too late: it waits for the whole log, including any large
    /// entries that were logged after the version.
    ///
    /// The version's own entry may be large too. So two earlier versions of the key are also sent,
    /// each as soon as it is durable: the version that is durable now, and the one that replaced
    /// it. A change that has been foretold to earlier watchers is sent at once.
    pub(super) fn announce_when_durable(
        &mut self,
        node: NodeId,
        versions: &[Change],
        step: &Step,
        participant: &Participant,
    ) {
        let foretold = versions.iter().filter_map(|it| Some((*self.foretold.get(&it.key)?, None)));
        let foretold: Vec<_> = foretold.collect();
        if !foretold.is_empty() && rules::NewWatchesHearOfDecisions.kept() {
            self.post(node, foretold, step.now);
        }
        for &change in versions.iter().filter(|_| rules::DurableVersionsGoAhead.kept()) {
            let Some(last) = participant.durable_at(change.version) else { continue };
            let mut announce = |position, change| {
                let place = self.for_disk.partition_point(|it| it.0 <= position);
                self.for_disk.insert(place, (position, node, step.now, (unnamed(change), None)));
            };
            let is_table = step.state().table(change.key.var).is_some();
            let (earlier, written_at) = self.recent.history(change.key, step.speculative);
            for (position, old) in earlier.take(2) {
                // The version of an empty value in a table may be only that of the last purge.
                let Some(old) = old.filter(|old| !(is_table && old.is_empty)) else { continue };
                let inherited = self.inheritance.of(change.key, old.timestamp, step.state());
                announce(
                    position,
                    Change { version: old.timestamp, is_purged: false, inherited, ..change },
                );
            }
            let was_written = !change.is_purged && change.version != Timestamp::NEVER;
            announce(if was_written { written_at } else { last }, change);
        }
    }

    /// What [`Self::foretell`] needs to know of a key before a decision is applied: its version, and
    /// its durable version.
    pub fn before_decision(
        &mut self,
        key: Key,
        step: &Step,
        participant: &Participant,
    ) -> Option<(Key, [Timestamp; 2])> {
        let current = step.state().version(key);
        if participant.is_durable(current) {
            return Some((key, [current; 2]));
        }
        let (mut earlier, written_at) = self.recent.history(key, step.speculative);
        let mut next = || match earlier.next() {
            Some((at, old)) => Some((at, old?.timestamp)),
            None => Some((written_at, current)),
        };
        let ((at, durable), (_, successor)) = (next()?, next()?);
        // The version that is foretold must be none that a call can have read.
        (at <= step.speculative.durable() && successor != durable.next())
            .then_some((key, [current, durable]))
    }

    /// Tells watchers that a commit has changed some keys, without waiting for its decision to be
    /// durable here.
    ///
    /// The commit will happen whatever becomes of this leader, since every vote for it is durable.
    /// But the next leader may give it another version. So the news carries the lowest version that
    /// the commit could have, which is one above the old version.
    pub fn foretell(
        &mut self,
        before: Vec<(Key, [Timestamp; 2])>,
        began: Option<Time>,
        step: &Step,
    ) {
        let mut news = BTreeMap::<NodeId, Vec<Fired>>::new();
        let mut changed_before = FxHashMap::default();
        for (key, [replaced, old]) in before {
            // To report the key's current version would tell gateways that it is durable.
            if step.state().version(key) > replaced.max(old.next()) {
                let unnamed = self.current(key, Asker::unprompted(NodeId::default()), step);
                let change = Change { version: old.next(), ..unnamed };
                for asker in self.watchers.get(&key).into_iter().flatten() {
                    news.entry(asker.node).or_default().push((change, began));
                }
                if self.foretold.insert(key, change).is_none() && replaced != old {
                    changed_before.insert(key, change);
                }
                self.foretold_until.push_back((step.speculative.head(), key, change.version));
            }
        }
        if !changed_before.is_empty() {
            // An earlier change has ended these watches, and its news still waits for the log.
            for (_, node, _, (fired, _)) in &self.for_disk {
                if let Some(&change) = changed_before.get(&fired.key) {
                    news.entry(*node).or_default().push((change, began));
                }
            }
        }
        news.into_iter().for_each(|(node, changes)| self.post(node, changes, step.now));
    }
}
