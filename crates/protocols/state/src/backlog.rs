//! What a host keeps for the [feed](tessel_wire::feed): its consumers, and the changes that they may
//! still need.
//!
//! The log has only markers around each part. Every replica works the entries out from the mutations
//! between them, so any kind of write is covered, and an entry shares its values with the variables.

use std::collections::BTreeMap;

use imbl::{OrdSet, Vector};
use rustc_hash::FxHashMap;
use tessel_wire::feed::{Acceptance, Change, Consumer, Edit, Entry, Form, Header};
use tessel_wire::log::Mutation;
use tessel_wire::reclaim::Residence;
use tessel_wire::{Cell, Content, Key, Timestamp, Value, VarId, frame};

use super::{State, Undo, whole};

/// A snapshot starts another mutation once one has entries of this weight.
const SLICE_BYTES: usize = 256 << 10;
/// Only this many of the latest cuts' positions are remembered.
const CUTS_KEPT: usize = 1 << 16;

/// See the [module](self).
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Backlog {
    consumers: BTreeMap<String, Consumer>,
    /// The highest stamp that each consumer may have been given.
    given: BTreeMap<String, Timestamp>,
    /// The stamps of the cuts whose positions have been given out, and that some consumer has yet to pass.
    cuts: OrdSet<Timestamp>,
    /// Whether some consumer has not lapsed.
    is_recording: bool,
    /// Whether a part has begun and not ended. That is never so between two entries of the log.
    is_in_part: bool,
    /// See [`Edit::DormantForms`]. It too is never so between two entries.
    has_dormant_forms: bool,
    /// The dead letters that the part has taken, for the changes to their [bare](whole) records.
    taken_letters: BTreeMap<Key, Value>,
    accepted: FxHashMap<u64, Acceptance>,
    entries: Vector<Entry>,
    /// The number of the first entry.
    first: u64,
    bytes: u64,
}

impl Backlog {
    /// The consumers by name, with those that have lapsed.
    pub fn consumers(&self) -> &BTreeMap<String, Consumer> {
        &self.consumers
    }

    /// The highest stamp that each consumer may have been given. Format 0.3 did not record that.
    pub fn given(&self) -> &BTreeMap<String, Timestamp> {
        &self.given
    }

    /// Whether the position of a cut with this stamp has been given out.
    pub fn has_cut(&self, stamp: Timestamp) -> bool {
        self.cuts.contains(&stamp)
    }

    /// Whether any consumer wants the host's changes.
    pub fn is_recording(&self) -> bool {
        self.is_recording
    }

    /// When the prepared part with this tie was accepted, if the host was recording then.
    pub fn accepted(&self, tie: u64) -> Option<Acceptance> {
        self.accepted.get(&tie).copied()
    }

    /// The number of the first entry.
    pub fn first(&self) -> u64 {
        self.first
    }

    /// The number that the next entry will have.
    pub fn end(&self) -> u64 {
        self.first + self.entries.len() as u64
    }

    /// The weight of all the entries.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The entries from the one with this number on, which must not have been trimmed.
    pub fn entries_from(&self, number: u64) -> impl Iterator<Item = &Entry> {
        let rest = (number - self.first) as usize..self.entries.len();
        (!rest.is_empty()).then(|| self.entries.focus().narrow(rest)).into_iter().flatten()
    }

    /// The number of the first part that may have a stamp above `done`, or else the end.
    pub fn seek(&self, done: Timestamp) -> u64 {
        let (mut low, mut high, mut entries) = (0, self.entries.len(), self.entries.focus());
        while low < high {
            let middle = low + (high - low) / 2;
            let header = (low..=middle).rev().find_map(|at| match entries.index(at) {
                Entry::Part(Header { applied, .. }) => Some((at, *applied)),
                _ => None,
            });
            match header {
                Some((at, applied)) if applied > done => high = at,
                _ => low = middle + 1,
            }
        }
        self.first + low as u64
    }

    /// The first entry that a reader may yet ask for, if it has told this host that it is `done`.
    ///
    /// The reader is past every part that was applied below that. But a part that was applied at `done` itself
    /// may have been added since its last page, and so may the closed marks before that part.
    pub fn first_needed(&self, done: Timestamp) -> u64 {
        let part = self.seek(Timestamp(done.0.saturating_sub(1)));
        let earlier = (0..(part - self.first) as usize).rev();
        part - earlier.take_while(|&at| matches!(self.entries[at], Entry::Closed(_))).count() as u64
    }

    pub(super) fn is_in_part(&self) -> bool {
        self.is_in_part
    }

    /// The mutations that build it from the default one, which are the same for equal backlogs.
    pub(super) fn into_mutations(self) -> impl Iterator<Item = Mutation> + Send {
        let accepted = BTreeMap::from_iter(self.accepted).into_iter();
        let mut entries = self.entries.into_iter();
        let slices = std::iter::from_fn(move || {
            let (mut slice, mut bytes) = (Vec::new(), 0);
            while bytes < SLICE_BYTES
                && let Some(entry) = entries.next()
            {
                bytes += entry.weight();
                slice.push(entry);
            }
            (!slice.is_empty()).then_some(Edit::Entries(slice))
        });
        (self.consumers.into_iter().map(|(name, it)| Edit::Consumer((name, Some(it)).into())))
            .chain(self.given.into_iter().map(|it| Edit::Given(it.into())))
            .chain(self.cuts.into_iter().map(Edit::Cut))
            .chain(accepted.map(|(tie, it)| Edit::Accepted(tie, Some(it))))
            .chain((self.first > 0).then_some(Edit::Trim(self.first)))
            .chain(slices)
            .map(Mutation::Feed)
    }

    pub(super) fn record_as_logged(&mut self, var: VarId, mutation: &Mutation) {
        self.push(Entry::Change(Change::Other(var, frame::encode(mutation).into())));
    }

    fn push(&mut self, entry: Entry) {
        self.bytes += entry.weight() as u64;
        self.entries.push_back(entry);
    }

    /// Drops the entries from the one with this number on.
    pub(super) fn truncate(&mut self, end: u64) {
        while self.end() > end
            && let Some(entry) = self.entries.pop_back()
        {
            self.bytes -= entry.weight() as u64;
        }
    }

    fn trim(&mut self, first: u64) {
        for _ in self.first..first.min(self.end()) {
            self.bytes -= self.entries.pop_front().map_or(0, |entry| entry.weight() as u64);
        }
        self.first = self.first.max(first);
    }

    fn set_consumer(&mut self, name: String, consumer: Option<Consumer>) {
        if consumer.is_none() {
            self.given.remove(&name);
        }
        match consumer {
            Some(consumer) => self.consumers.insert(name, consumer),
            None => self.consumers.remove(&name),
        };
        let last = self.consumers.values().filter(|it| it.lapse.is_none()).map(|it| it.done).min();
        self.is_recording = last.is_some();
        while self.cuts.get_min().is_some_and(|&cut| last.is_none_or(|done| cut <= done)) {
            self.cuts.remove_min();
        }
        if !self.is_recording {
            self.accepted = FxHashMap::default();
        }
    }
}

impl State {
    /// Taking back an `End` opens no part, so the inverses of the mutations add no entry. Taking back the
    /// `Begin` then drops all its entries.
    pub(super) fn edit_backlog(&mut self, edit: Edit) -> Undo {
        let end = self.backlog.end();
        match edit {
            Edit::Accepted(tie, new) => {
                let old = match new {
                    Some(new) => self.backlog.accepted.insert(tie, new),
                    None => self.backlog.accepted.remove(&tie),
                };
                return Undo::Mutation(Mutation::Feed(Edit::Accepted(tie, old)));
            }
            Edit::Begin(header) => {
                self.backlog.is_in_part = true;
                self.backlog.push(Entry::Part(header));
            }
            Edit::Member(place) => self.backlog.push(Entry::Member(place)),
            Edit::Context(key) => {
                if let Some(content) = self.cell(key).map(|cell| cell.content.clone()) {
                    self.backlog.push(Entry::Change(Change::Context(key, content)));
                }
            }
            Edit::DormantForms => self.backlog.has_dormant_forms = true,
            Edit::End => {
                (self.backlog.is_in_part, self.backlog.has_dormant_forms) = (false, false);
                self.backlog.taken_letters.clear();
            }
            Edit::Closed(mark) => self.backlog.push(Entry::Closed(mark)),
            Edit::Entries(entries) => entries.into_iter().for_each(|it| self.backlog.push(it)),
            Edit::Trim(first) => {
                let old = self.backlog.clone();
                self.backlog.trim(first);
                return Undo::Backlog(old.into());
            }
            Edit::Given(given) => {
                let old = self.backlog.clone();
                self.backlog.given.insert(given.0, given.1);
                return Undo::Backlog(old.into());
            }
            Edit::Cut(stamp) => {
                let old = self.backlog.clone();
                self.backlog.cuts.insert(stamp);
                if self.backlog.cuts.len() > CUTS_KEPT {
                    self.backlog.cuts.remove_min();
                }
                return Undo::Backlog(old.into());
            }
            Edit::Consumer(consumer) => {
                let old = self.backlog.clone();
                self.backlog.set_consumer(consumer.0, consumer.1);
                return Undo::Backlog(old.into());
            }
        }
        Undo::Entries(end)
    }

    /// Adds to the backlog what a mutation that is about to be applied will change.
    #[inline(never)]
    pub(super) fn record(&mut self, mutation: &Mutation) {
        if let Mutation::Free(vars) = mutation {
            for &var in vars {
                let form = self.variable(var).map(|it| it.outline().into());
                let dormant = self.variables.dormant_form(var);
                let dormant =
                    dormant.map(|it| if self.backlog.has_dormant_forms { it } else { Form::Var });
                if let Some(form) = form.or(dormant) {
                    self.backlog.push(Entry::Change(Change::Free(var, form)));
                }
            }
        } else if let Some(change) = self.change_by(mutation) {
            if let Change::Item { key, ref value, is_put: false, .. } = change
                && self.jobs_behind(key.var).is_some()
            {
                self.backlog.taken_letters.insert(key, value.clone());
            }
            self.backlog.push(Entry::Change(change));
        }
    }

    /// Whether the feed would miss a change if this mutation were applied now.
    pub(super) fn would_miss(&self, mutation: &Mutation) -> bool {
        self.backlog.is_recording
            && !self.backlog.is_in_part
            && match mutation {
                Mutation::Free(vars) => {
                    vars.iter().any(|&it| self.variables.residence(it) != Residence::Gone)
                }
                // The mark is the host's own record, and no program's data.
                Mutation::Cell(key, _) if *key == Key::override_mark(key.host()) => false,
                _ => self.change_by(mutation).is_some(),
            }
    }

    fn change_by(&self, mutation: &Mutation) -> Option<Change> {
        let var = mutation.variable()?;
        Some(match *mutation {
            Mutation::Cell(key, ref new) => {
                let variable = self.variable(var)?;
                let old = variable.cell(key.index).filter(|old| old.content != new.content)?;
                let letter =
                    |at| self.item(at).or_else(|| self.backlog.taken_letters.get(&at).cloned());
                let [old, content] = [&old.content, &new.content].map(|content| match content {
                    Content::Value(value) if variable.jobs().is_some() => {
                        Content::Value(whole(key, value, letter))
                    }
                    other => other.clone(),
                });
                let new = Cell { version: new.version, content };
                Change::Cell { key, form: variable.outline().into(), old, new }
            }
            Mutation::Item(key, ref new) => {
                let variable = self.variable(var)?;
                let value = new.as_ref().or_else(|| variable.items()?.items.get(&key.index))?;
                let (form, value) = (variable.outline().into(), value.clone());
                Change::Item { key, form, value, is_put: new.is_some() }
            }
            _ => Change::Other(var, frame::encode(mutation).into()),
        })
    }
}

#[cfg(test)]
mod tests {
    use tessel_wire::feed::Terms;
    use tessel_wire::jobs::{Job, JobKey, Stage, TALLY};
    use tessel_wire::{HostId, Schedule, Shape, WallTime};

    use super::*;
    use crate::{Replayer, SpeculativeState};

    const VAR: VarId = VarId { host: HostId(1), maker: 1, serial: 1 };

    fn recording() -> SpeculativeState {
        let (mut state, terms) = (State::default(), Terms { keep_bytes: 1, is_temporary: false });
        let consumer = Consumer { done: Timestamp(0), terms, lapse: None };
        let shape = Shape::Array { len: 100, fill: Content::Count(0) };
        state.apply(Mutation::Create(VAR, shape, Timestamp(1)));
        state.apply(Mutation::Feed(Edit::Consumer(("a".into(), Some(consumer)).into())));
        SpeculativeState::new(state)
    }

    fn apply_part(state: &mut SpeculativeState, at: u64, cells: u64) {
        let (accepted, applied) = (Acceptance::default(), Timestamp(at));
        let header = Header { tie: at, participants: 1, accepted, applied };
        state.mutation(Mutation::Feed(Edit::Begin(header)));
        for index in 0..cells {
            let cell = Cell { version: applied, content: Content::Count(at as i64) };
            state.mutation(Mutation::Cell(VAR.at(index), cell));
        }
        state.mutation(Mutation::Feed(Edit::End));
    }

    #[test]
    fn a_backlog_survives_a_snapshot_and_a_rollback() {
        let mut leader = recording();
        (2..200).for_each(|at| apply_part(&mut leader, at, 50));
        leader.mutation(Mutation::Feed(Edit::Trim(7)));
        leader.mutation(Mutation::Feed(Edit::Accepted(1, Some(Acceptance::default()))));
        leader.settle(leader.head());
        let before = leader.state().clone();
        apply_part(&mut leader, 200, 3);
        leader.mutation(Mutation::Feed(Edit::Trim(500)));
        apply_part(&mut leader, 201, 3);
        leader.mutation(Mutation::Feed(Edit::Consumer(("a".into(), None).into())));
        assert_ne!(leader.state().clone().into_digest(), before.clone().into_digest());
        leader.roll_back();
        let mut rebuilt = State::default();
        before.clone().into_mutations().for_each(|mutation| rebuilt.apply(mutation));
        assert_eq!([leader.state().backlog(), rebuilt.backlog()], [before.backlog(); 2]);
    }

    #[test]
    fn a_dormant_variable_is_reclaimed_with_its_own_form() {
        let header = Header {
            tie: 1,
            participants: 1,
            accepted: Acceptance::default(),
            applied: Timestamp(2),
        };
        let mut leader = recording();
        leader.mutation(Mutation::Sleep(vec![VAR]));
        [Edit::DormantForms, Edit::Begin(header)]
            .into_iter()
            .for_each(|it| leader.mutation(Mutation::Feed(it)));
        leader.mutation(Mutation::Free(vec![VAR]));
        let freed = Entry::Change(Change::Free(VAR, Form::CounterArray { len: 100 }));
        assert_eq!(leader.state().backlog().entries_from(0).last(), Some(&freed));
    }

    fn until(end: u64) -> Stage {
        Stage::Leased {
            ends: Schedule::At(WallTime(end)),
            lease: JobKey::Lease.at(1),
            is_last_try: false,
        }
    }

    #[test]
    fn an_extension_of_a_large_job_adds_little_to_the_backlog_and_is_replayed() {
        step_a_large_job_to(until(2));
    }

    #[test]
    #[should_panic(expected = "the backlog has the payload")]
    fn known_issue_a_failure_of_a_large_job_adds_little_to_the_backlog() {
        step_a_large_job_to(Stage::Ready);
    }

    fn step_a_large_job_to(stage: Stage) {
        let (mut leader, bag, payload) =
            (recording(), VarId { serial: 2, ..VAR }, Value::from(&[7; 10_000][..]));
        let cell =
            |job: Job| Cell { version: Timestamp(2), content: Content::Value(job.to_value()) };
        let (key, accepted) = (bag.at(JobKey::Generated.at(2)), Acceptance::default());
        for mutation in [
            Mutation::Feed(Edit::Begin(Header {
                tie: 1,
                participants: 1,
                accepted,
                applied: Timestamp(2),
            })),
            Mutation::Create(bag, Shape::Bag, Timestamp(2)),
            Mutation::Cell(
                bag.at(TALLY),
                Cell { version: Timestamp(2), content: Content::Count(0) },
            ),
            Mutation::Cell(key, cell(Job { stage: until(1), ..Job::new(&payload) })),
        ] {
            leader.mutation(mutation);
        }
        let mut backup = leader.state().clone();
        leader.mutation(Mutation::JobStep(key, cell(Job { stage, ..Job::default() })));
        let backlog = leader.state().backlog();
        assert!(backlog.bytes() - backup.backlog().bytes() < 1000, "the backlog has the payload");
        let Some(Entry::Change(step)) = backlog.entries_from(backup.backlog().end()).next() else {
            panic!("the extension was not recorded")
        };
        Replayer::default().apply(&mut backup, step.clone()).unwrap();
        let extended = cell(Job { stage, ..Job::new(&payload) }).content;
        for state in [leader.state(), &backup] {
            assert_eq!(state.cell(key).unwrap().content, extended);
        }
    }

    #[test]
    fn what_may_have_followed_a_readers_last_page_is_needed() {
        let mut leader = recording();
        apply_part(&mut leader, 2, 3);
        let read = leader.state().backlog().end();
        leader.mutation(Mutation::Feed(Edit::Closed(Timestamp(3))));
        assert_eq!(leader.state().backlog().first_needed(Timestamp(3)), read);
        apply_part(&mut leader, 3, 3);
        let backlog = leader.state().backlog();
        assert_eq!([3, 4].map(|it| backlog.first_needed(Timestamp(it))), [read, backlog.end()]);
    }

    #[test]
    fn a_seek_finds_the_first_later_part_whatever_the_sizes_of_the_parts() {
        let (mut leader, mut starts) = (recording(), Vec::new());
        for at in 2..60 {
            starts.push(leader.state().backlog().end());
            apply_part(&mut leader, at, at * at % 23);
        }
        starts.push(leader.state().backlog().end());
        leader.mutation(Mutation::Feed(Edit::Trim(2)));
        let found = (2..60).map(|done| leader.state().backlog().seek(Timestamp(done)));
        assert_eq!(Vec::from_iter(found), starts[1..]);
    }
}
