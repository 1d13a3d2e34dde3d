//! Following an operator's override, which may have cost some host the end of its log.
//!
//! A host **follows** an override by voiding whatever it has that may rest on the lost entries.
//!
//! 1. **An override is in the log before its host serves.** A replica that obeys one skips [`TERM_GAP`] terms before it
//!    votes or acknowledges anything. So the gap is in the first entry that commits with its help, and no crash
//!    or lost message can hide it. A leader that finds a gap since the term in its [`OverrideRecord`] names a new
//!    override, and follows it before it takes any request.
//! 2. **Every other host follows it before it serves anyone who may have seen its effects.** Nodes pass the names on
//!    ahead of all their other messages (`node/src/override_news.rs`). No host waits for another, so a
//!    host that has heard from no such node goes on as if nothing had happened.
//! 3. **What is older than the mark counts as restored.** Following raises the version of the
//!    [override mark](Key::override_mark) above every birth at the host. Collections take any host for a possible referrer of
//!    such a variable, since the lost entries may have listed referrers, even for another host's variable.
//! 4. **A disposable copy that is older than the mark is void.** No new transaction may use it. It is dropped as soon as no undecided
//!    transaction does, so dropping it reorders no commits. A later leader finds the same copies void.
//! 5. **A call that is parked on a dropped copy is woken,** since no later write would reach that copy.
//! 6. **Every gateway enrols its workers again,** and the host logs when all have (`reclaim/src/reenrolling.rs`).
//!
//! The overridden host also voids its horizons and its dooms, and ends the feed's consumers.

use std::collections::BTreeSet;

use tessel_shapes::Variable;
use tessel_state::{Heap, State};
use tessel_wire::log::Mutation;
use tessel_wire::overrides::{OverrideRecord, Overrides, TERM_GAP};
use tessel_wire::reclaim::{Counts, Residence};
use tessel_wire::{Cell, Content, HostId, Key, Timestamp, VarId};

use crate::participant::Participant;
use crate::{Leader, Output, Step, rules};

/// How many copies with ordinary ids a host remembers having dropped. A call is woken within a second of that.
const MAX_REPLACED: usize = 1024;

/// What a leader has yet to do about overrides.
#[derive(Clone, Debug, Default)]
pub struct Voiding {
    /// The stamps of the copies that are void, and not yet dropped.
    copies: BTreeSet<VarId>,
    /// An [`Output::Followed`].
    pub(crate) news: Option<Output>,
}

impl Voiding {
    /// Whether any of `vars` is a part of a void copy.
    #[inline]
    pub(crate) fn meets<I: Iterator<Item = VarId>>(&self, vars: impl FnOnce() -> I) -> bool {
        let stamps = |var: VarId| [var, VarId { serial: var.serial.wrapping_sub(1), ..var }];
        !self.copies.is_empty() && vars().flat_map(stamps).any(|it| self.copies.contains(&it))
    }
}

impl Leader {
    /// Follows any override that the start of this term shows. `name` must be random. Call it before any request.
    pub fn open_term(&mut self, name: u64, step: &mut Step) {
        let (term, record) = (self.term(), record_of(self.participant.host, step.state()));
        let gap = term.0.saturating_sub(record.term.0);
        if gap >= TERM_GAP {
            return self.follow_own_override(name, step);
        }
        if !record.followed.is_empty() {
            let followed = record.followed.clone();
            self.participant.voiding.news = Some(Output::Followed { followed, is_new: false });
        }
        // Ordinary elections must never add up to a gap.
        if gap >= TERM_GAP / 4 {
            self.participant.save(&OverrideRecord { term, ..record }, None, step);
        }
        self.void_old_copies(step);
    }

    /// Follows a new override of this very host.
    pub fn follow_own_override(&mut self, name: u64, step: &mut Step) {
        self.participant.void_horizons(step);
        self.participant.void_cover_horizons(step);
        self.participant.reprieve_all(step);
        self.lapse_consumers(step);
        let mut record = record_of(self.participant.host, step.state());
        record.term = self.term();
        record.followed.insert(name);
        let news = Output::Followed { followed: record.followed.clone(), is_new: true };
        self.raise_mark(record, step);
        self.participant.voiding.news = Some(news);
    }

    /// Follows those of these overrides that the host has not followed yet.
    pub fn follow_overrides(&mut self, known: &Overrides, step: &mut Step) {
        let mut record = record_of(self.participant.host, step.state());
        if !known.is_subset(&record.followed) {
            record.followed.extend(known);
            self.raise_mark(record, step);
        }
    }

    /// Logs that every gateway has enrolled its workers again since these overrides, unless there has been another.
    pub fn note_reenrolled(&mut self, overrides: &Overrides, step: &mut Step) {
        let record = record_of(self.participant.host, step.state());
        if record.followed == *overrides {
            self.participant.save(&OverrideRecord { is_reenrolled: true, ..record }, None, step);
        }
    }

    fn raise_mark(&mut self, record: OverrideRecord, step: &mut Step) {
        let version = self.participant.tick(step);
        let record = OverrideRecord { is_reenrolled: false, ..record };
        self.participant.save(&record, Some(version), step);
        // A collection may have been validated by the lost log.
        self.participant.forbid_all_dooms();
        self.void_old_copies(step);
    }

    fn void_old_copies(&mut self, step: &mut Step) {
        let Participant { host, intents, voiding, .. } = &mut self.participant;
        let (heap, mark) = (step.state().heap(), step.state().version(Key::override_mark(*host)));
        if mark <= Timestamp(1) || !rules::OverridesVoidCopies.kept() {
            return;
        }
        let stored = heap.lone_vars(VarId::disposables(*host)).map(|it| (it, heap.birth(it).1));
        let undecided = intents.transactions().flat_map(|it| {
            it.proposal.part.creates.iter().map(|(var, _)| (*var, it.proposal.id.born))
        });
        let old = stored.chain(undecided).filter(|(var, born)| var.is_disposable() && *born < mark);
        voiding.copies.extend(old.map(|(var, _)| VarId { serial: var.serial & !1, ..var }));
        self.drop_void_copies(step);
    }

    /// Drops the void copies that no undecided transaction uses.
    pub(crate) fn drop_void_copies(&mut self, step: &mut Step) {
        if self.participant.voiding.copies.is_empty() {
            return;
        }
        let in_doubt = self.participant.in_doubt();
        let is_idle = |stamp: &VarId| !stamp.copy().iter().any(|it| in_doubt.contains(it));
        let stamps = Vec::from_iter(self.participant.voiding.copies.extract_if(.., is_idle));
        if stamps.is_empty() {
            return;
        }
        if stamps.iter().any(|it| !it.is_disposable()) {
            let mut record = record_of(self.participant.host, step.state());
            record.replaced.extend(stamps.iter().filter(|it| !it.is_disposable()));
            record.replaced.drain(..record.replaced.len().saturating_sub(MAX_REPLACED));
            self.participant.save(&record, None, step);
        }
        let vars = Vec::from_iter(stamps.into_iter().flat_map(VarId::copy));
        let version = self.participant.tick(step);
        self.free(vars.clone(), version, step);
        self.participant.clock.note_unflushed(version, step);
        self.watches.dropped_by = version;
        vars.into_iter().for_each(|var| self.on_changed(var.head(), step));
    }
}

impl Participant {
    /// Voids the copy with this stamp, if there is one. Returns whether nothing is left to drop.
    pub(crate) fn void_copy(&mut self, stamp: VarId, state: &State) -> bool {
        let is_copy = is_spare_copy(stamp, state.heap());
        if is_copy {
            self.voiding.copies.insert(stamp);
        }
        !is_copy
    }

    /// Advances the clock, and returns it.
    fn tick(&mut self, step: &mut Step) -> Timestamp {
        let version = self.clock.next(Timestamp::NEVER, step.now);
        self.clock.raise(version, step);
        version
    }

    /// Logs the record, and any new version of the mark.
    fn save(&mut self, record: &OverrideRecord, new: Option<Timestamp>, step: &mut Step) {
        let mark = Key::override_mark(self.host);
        let version = new.unwrap_or(step.state().version(mark));
        step.speculative
            .mutation(Mutation::Cell(mark, Cell { version, content: record.to_content() }));
        new.inspect(|&version| self.clock.note_unflushed(version, step));
    }
}

/// Whether `stamp` is a counter that is followed by a value, and nothing on this host refers to either. The copy
/// beside a root fails that. An id does not tell, since earlier releases gave their copies ordinary ones.
fn is_spare_copy(stamp: VarId, heap: &Heap) -> bool {
    let parts = stamp.copy().map(|var| {
        let is_unused = heap.references().counts(var) == Counts::default();
        match heap.live(var).cloned().or_else(|| heap.dormant(var)) {
            Some(Variable::One(cell)) if is_unused => Some(cell.content),
            _ => None,
        }
    });
    matches!(parts, [Some(Content::Count(_)), Some(Content::Value(_))]) && !heap.is_recounting()
}

fn record_of(host: HostId, state: &State) -> OverrideRecord {
    state.cell(Key::override_mark(host)).map(OverrideRecord::stored_in).unwrap_or_default()
}

/// Whether `var` is missing, and may be a part of a copy that has been dropped.
pub(crate) fn was_dropped(var: VarId, state: &State) -> bool {
    let was_replaced =
        || record_of(var.host, state).replaced.iter().any(|it| it.copy().contains(&var));
    state.heap().residence(var) == Residence::Gone
        && (var.is_disposable() || was_replaced())
        && rules::DroppedCopiesWake.kept()
}
