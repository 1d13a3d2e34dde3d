//! The **view**: everything that an attempt has seen.
//!
//! - An answer enters the view only if its validity interval shares a timestamp with those of all
//!   the read conditions already there. So everything that the body has been shown was true at
//!   once.
//! - Everything from one host is from one term.
//! - A speculative value has no validity interval. So a view that has one contains only the answers
//!   that came with it from its batch.
//! - [Guesses](crate::guess) are alone in the view, until answers replace them.
//! - Nothing leaves the view, because what an abandoned branch saw still decided what the body did.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tessel_wire::jobs::{Question, Report};
use tessel_wire::worker::Parked;
use tessel_wire::{
    Answer, Bounds, Content, Found, HostId, Key, Listing, Query, ReadCondition, Seen, Term,
    Timestamp, Value, VarId, Want, expiry,
};

use super::Stop;
use super::aside::rarely;
use super::small_map::{SmallMap, clear};
use super::taken::TakenIndexes;
use crate::rules;

/// The most reads of one attempt that may be guessed.
const MAX_OPENING: usize = 8;

/// One answer from a host, not yet shown to the body.
pub struct Sighting {
    pub key: Key,
    pub want: Want,
    pub seen: Seen,
    /// The end of its validity interval.
    pub until: Timestamp,
    pub term: Term,
    /// Which of the attempt's rounds brought it.
    pub round: u32,
    /// Whether the host confirmed the answer before it sent it.
    pub is_confirmed: bool,
}

impl Sighting {
    /// Whether the answer is a possible one for the question.
    pub fn is_apt(&self) -> bool {
        if let (Want::Item { taken }, Found::Busy) = (&self.want, &self.seen.found) {
            return taken.window.is_some();
        }
        matches!(
            (&self.want, &self.seen.found),
            (_, Found::Count(_) | Found::Missing)
                | (Want::Exact, Found::Value(_) | Found::SpeculativeValue { .. })
                | (Want::Listing(_), Found::Listing(_))
                | (Want::Within(_), Found::Within)
                | (Want::Jobs(_), Found::Jobs(_))
                | (Want::Item { .. }, Found::Item { .. } | Found::SpeculativeItem { .. })
                | (_, Found::WrongKind)
        )
    }

    fn condition(&self) -> Option<ReadCondition> {
        self.seen.condition(self.key, &self.want)
    }
}

/// What is known of one key that the body asked about.
pub struct Known {
    /// The version to park on: that of the exact answer, or else of the first answer.
    pub version: Timestamp,
    /// Since when an exact answer was true. This is after its version only for a table's purged
    /// value, and for a missing element that may yet come to exist.
    since: Timestamp,
    durable: bool,
    /// Whether a take found it empty.
    pub had_no_item: bool,
    /// Whether the body has been told when the map's entry in it expires.
    has_shown_expiry: bool,
    /// Whether a change to it could make no difference to the body, so that no park watches it.
    is_unwatched: bool,
    /// The key's content, once that is known exactly. The inner `None` means that it does not
    /// exist.
    pub exact: Option<Option<Content>>,
    pub bounds: Bounds,
    /// If the key is a head, the stored items seen so far with their indexes, in the order of
    /// arrival.
    pub items: Vec<(u64, Value)>,
    pub taken: TakenIndexes,
    /// If it is a table's head, the listings seen so far, by where they start.
    pub listings: BTreeMap<u64, Listing>,
    /// If it belongs to a work queue, the questions that have been answered there.
    pub reports: Vec<(Box<Question>, Box<Report>)>,
}

struct HostView {
    term: Term,
    /// The read conditions, each with the end of its validity interval and its round. The list only grows.
    conditions: SmallVec<[(ReadCondition, Timestamp, u32); 2]>,
    /// The lowest of those ends.
    until: Timestamp,
}

/// A request that some hosts extend their validity intervals to `at`.
pub struct Extension {
    at: Timestamp,
    /// Each host, and how many conditions it had.
    hosts: Vec<(HostId, usize)>,
}

#[derive(Default)]
pub struct View {
    keys: FxHashMap<Key, Known>,
    hosts: SmallMap<HostId, HostView>,
    /// No interval starts after this.
    start: Timestamp,
    first_round: Option<u32>,
    many_rounds: bool,
    /// Each later round than this was asked for after all those before it had come.
    pub last_joined_round: u32,
    /// For each host, the lowest end from which a condition that [may recur](may_recur) was extended.
    extended_from: SmallMap<HostId, Timestamp>,
    has_speculative_value: bool,
    /// Whether some answer was not confirmed when it was sent.
    has_unconfirmed: bool,
    /// The plain variables that the body read, one by one, before anything else.
    pub opening: Vec<Key>,
    /// How many of those are only guessed, and the first and last timestamps at which all the guesses were true.
    guesses: usize,
    guessed_span: Option<(Timestamp, Timestamp)>,
}

impl View {
    /// Makes it as new, but for its buffers.
    #[inline(always)]
    pub fn clear(&mut self) {
        let Self {
            keys,
            hosts,
            start,
            first_round,
            many_rounds,
            last_joined_round,
            extended_from,
            has_speculative_value,
            has_unconfirmed,
            opening,
            guesses,
            guessed_span,
        } = self;
        // Only a table of the least size is kept, since the order of the keys depends on the size.
        if !keys.is_empty() | (keys.capacity() > 3) {
            rarely(
                || if keys.capacity() > 3 { *keys = FxHashMap::default() } else { keys.clear() },
            );
        }
        hosts.clear();
        extended_from.clear();
        clear(opening);
        (*start, *first_round, *many_rounds, *last_joined_round) = Default::default();
        (*has_speculative_value, *has_unconfirmed, *guesses, *guessed_span) = Default::default();
    }

    pub fn start(&self) -> Timestamp {
        self.start
    }

    pub fn known(&self, key: Key) -> Option<&Known> {
        self.keys.get(&key)
    }

    /// Whether the attempt has seen a value that may never come true, so that only a commit can
    /// confirm it.
    pub fn has_speculative_value(&self) -> bool {
        self.has_speculative_value
    }

    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// Notes that the body reads the plain variable `key` next. Returns whether that is part of its opening.
    pub fn open_with(&mut self, key: Key) -> bool {
        let is_opening = self.keys.len() == self.opening.len() && self.opening.len() < MAX_OPENING;
        self.opening.extend(is_opening.then_some(key));
        is_opening
    }

    /// Adds a guess that was true from its version to `until`, if the view has only guesses which were true
    /// at one of those times. Returns whether it has.
    pub fn guess(
        &mut self,
        key: Key,
        (version, until): (Timestamp, Timestamp),
        value: Value,
    ) -> bool {
        let (since, end) = self.guessed_span.unwrap_or((version, until));
        let shared = (since.max(version), end.min(until));
        let fits = self.keys.len() == self.guesses
            && (shared.0 <= shared.1 || !rules::GuessesOverlap.kept());
        if fits {
            let exact = Some(Some(Content::Value(value)));
            self.keys.insert(key, Known { exact, ..Known::blank(version, true) });
            (self.guesses, self.guessed_span) = (self.guesses + 1, Some(shared));
        }
        fits
    }

    /// The variables whose values are guesses.
    pub fn guessed(&self) -> &[Key] {
        &self.opening[..self.guesses]
    }

    pub fn has_guess(&self) -> bool {
        self.guesses > 0
    }

    /// Makes way for `new`, which must have the values that were guessed.
    pub fn replace_guesses(&mut self, new: &[Sighting]) -> Result<(), Stop> {
        let is_borne_out = |key: &Key| {
            let Some(Some(Content::Value(guess))) = &self.keys[key].exact else { return false };
            let has_guess = |found: &Found| matches!(found, Found::Value(it) if it == guess);
            new.iter().any(|new| new.key == *key && has_guess(&new.seen.found))
        };
        if !self.guessed().iter().all(is_borne_out) && rules::GuessesAreBorneOut.kept() {
            return Err(Stop::Conflict);
        }
        if std::mem::take(&mut self.guesses) > 0 {
            self.keys.clear();
        }
        Ok(())
    }

    /// Fails if the view can admit no further round of answers.
    pub fn is_open(&self) -> Result<(), Stop> {
        if self.has_speculative_value && rules::SpeculativeValuesComeAlone.kept() {
            Err(Stop::Conflict)
        } else {
            Ok(())
        }
    }

    /// What must be extended before `new` may be admitted, if anything.
    pub fn extension_for(&mut self, new: &[Sighting]) -> Option<(Extension, Vec<(HostId, Query)>)> {
        // A count may leave its bounds and come back, so an extended interval starts anew at `at`.
        // Raising `start` now keeps that true even if `new` is never admitted.
        self.start = new.iter().map(|new| new.seen.since).fold(self.start, Timestamp::max);
        let ends =
            self.hosts.values().map(|host| host.until).chain(new.iter().map(|new| new.until));
        if ends.min()? >= self.start { None } else { self.plan_extension(new) }
    }

    #[cold]
    fn plan_extension(&mut self, new: &[Sighting]) -> Option<(Extension, Vec<(HostId, Query)>)> {
        let at = self.start;
        let old = (self.hosts.values().filter(|host| host.until < at))
            .flat_map(|host| host.conditions.iter().map(|it| (it.0, it.1)));
        let new = new.iter().flat_map(|new| {
            let further = new.seen.further_conditions(new.key);
            new.condition().into_iter().chain(further).map(|it| (it, new.until))
        });
        let mut short = BTreeMap::<HostId, Vec<ReadCondition>>::new();
        for (condition, until) in old.chain(new).filter(|&(_, until)| until < at) {
            if may_recur(condition) && rules::EarlierAnswersNeverLapsed.kept() {
                let from = self.extended_from.entry(condition.key().host()).or_insert(until);
                *from = until.min(*from);
            }
            short.entry(condition.key().host()).or_default().push(self.weaken(condition));
        }
        if short.is_empty() || !rules::IntervalsOverlap.kept() {
            return None;
        }
        let count = |host| self.hosts.get(host).map_or(0, |host| host.conditions.len());
        let hosts = short.keys().map(|host| (*host, count(host))).collect();
        let queries =
            short.into_iter().map(|(host, conditions)| (host, Query::Extend { conditions, at }));
        Some((Extension { at, hosts }, queries.collect()))
    }

    /// Extends only the intervals that were asked about, since more may have been added meanwhile.
    pub fn extend(
        &mut self,
        Extension { at, hosts }: Extension,
        answers: Vec<Answer>,
        new: &mut [Sighting],
    ) -> Result<(), Stop> {
        for ((id, count), answer) in hosts.into_iter().zip(answers) {
            let Answer::Holds { clock, term } = answer else { return Err(Stop::Conflict) };
            let stretch = |until: &mut Timestamp| {
                if *until < at {
                    *until = clock.max(at);
                }
            };
            for new in new.iter_mut().filter(|new| new.key.host() == id) {
                same_term(new.term, term)?;
                stretch(&mut new.until);
            }
            if let Some(host) = self.hosts.get_mut(&id) {
                same_term(host.term, term)?;
                host.conditions[..count].iter_mut().for_each(|(_, until, _)| stretch(until));
                host.until = host
                    .conditions
                    .iter()
                    .map(|condition| condition.1)
                    .fold(Timestamp::LIMIT, Timestamp::min);
            }
        }
        Ok(())
    }

    /// Admits an answer that needs no extension.
    pub fn admit(&mut self, new: Sighting) -> Result<(), Stop> {
        self.has_speculative_value |= new.seen.found.left_by().is_some();
        self.has_unconfirmed |= !new.is_confirmed;
        self.many_rounds |= *self.first_round.get_or_insert(new.round) != new.round;
        if self.many_rounds {
            self.is_open()?;
        }
        let empty =
            || HostView { term: new.term, conditions: SmallVec::new(), until: Timestamp::LIMIT };
        let host = self.hosts.entry(new.key.host()).or_insert_with(empty);
        same_term(host.term, new.term)?;
        let (condition, version) = (new.condition(), new.seen.version);
        let durable = new.seen.durable;
        let known = self.keys.entry(new.key).or_insert_with(|| Known::blank(version, durable));
        if new.seen.found == Found::Missing && new.key != new.key.var.head() {
            known.since = new.seen.since;
        }
        for condition in new.seen.further_conditions(new.key) {
            host.conditions.push((condition, new.until, new.round));
            host.until = host.until.min(new.until);
        }
        let is_news = known.learn(new.want, new.seen)?;
        if let Some(condition) = condition.filter(|_| is_news) {
            host.conditions.push((condition, new.until, new.round));
            host.until = host.until.min(new.until);
        }
        Ok(())
    }

    pub fn condition_count(&self) -> usize {
        self.hosts.values().map(|host| host.conditions.len()).sum()
    }

    pub fn conditions(
        &self,
    ) -> impl Iterator<Item = (HostId, impl Iterator<Item = ReadCondition>)> {
        self.hosts
            .iter()
            .map(|(&id, host)| (id, host.conditions.iter().map(|condition| condition.0)))
    }

    /// The conditions that must still hold, if the whole view is to have been current at one moment.
    ///
    /// An answer that was asked for after all the others had come needs none, if those others have been
    /// true ever since. An extension does not show that, so they are confirmed from where it began.
    pub fn confirmations(&self) -> impl Iterator<Item = (HostId, Query)> {
        let latest = |host: &HostView| host.conditions.iter().map(|it| it.2).max();
        let last = self.hosts.values().filter_map(latest).max().filter(|&round| {
            let answers = self.hosts.values().filter(|host| latest(host) == Some(round));
            round > self.last_joined_round && answers.count() == 1
        });
        self.hosts.iter().map(move |(&id, host)| {
            let earlier = host.conditions.iter().filter(|it| Some(it.2) != last);
            let at = last.and(self.extended_from.get(&id).copied()).unwrap_or(self.start);
            (id, Query::Confirm { conditions: earlier.map(|it| it.0).collect(), at })
        })
    }

    /// Every reference that the attempt has read, with the host that stores it.
    pub fn refs(&self) -> impl Iterator<Item = (HostId, VarId)> {
        self.keys.iter().flat_map(|(key, known)| {
            let exact = known.exact.iter().flatten().flat_map(Content::refs);
            let items = known.items.iter().flat_map(|(_, value)| value.refs());
            let jobs = known.reports.iter().flat_map(|it| it.1.values()).flat_map(Value::refs);
            exact.chain(items).chain(jobs).map(|&var| (key.host(), var))
        })
    }

    /// The term in which `host` answered, if it has.
    pub fn term(&self, host: HostId) -> Option<Term> {
        self.hosts.get(&host).map(|host| host.term)
    }

    /// The term in which `key` was read, if it was not durable then.
    pub fn unsure_in(&self, key: Key) -> Option<Term> {
        self.known(key).filter(|it| !it.durable).and_then(|_| self.term(key.host()))
    }

    /// The variables that the attempt has asked about.
    pub fn vars(&self) -> impl Iterator<Item = VarId> {
        self.keys.keys().map(|key| key.var)
    }

    pub fn hosts(&self) -> impl Iterator<Item = HostId> {
        self.hosts.keys().copied()
    }

    /// What a commit or an extension needs of a condition. A bag or queue that was empty need only be
    /// empty again, however many items have passed through it meanwhile.
    pub fn weaken(&self, condition: ReadCondition) -> ReadCondition {
        let was_empty =
            |known: &Known| known.had_no_item && known.items.is_empty() && known.reports.is_empty();
        match condition {
            ReadCondition::Version(head, _) if self.known(head).is_some_and(was_empty) => {
                ReadCondition::Within(head, Bounds::exactly(0))
            }
            _ => condition,
        }
    }

    /// Whether the whole view came in one answer from one host, and so from one state.
    pub fn is_one_answer(&self) -> bool {
        self.hosts.len() == 1 && !self.many_rounds
    }

    pub fn is_one_round(&self) -> bool {
        !self.many_rounds
    }

    /// Whether each answer was confirmed when it was sent.
    pub fn came_confirmed(&self) -> bool {
        !self.has_unconfirmed
    }

    /// Whether these answers, one from each host that was read, all confirm the view.
    pub fn is_confirmed_by(&self, answers: &[Answer]) -> bool {
        self.hosts.values().zip(answers).all(|(host, answer)| {
            matches!(*answer, Answer::Holds { term, .. } if same_term(host.term, term).is_ok())
        })
    }

    pub fn leave_unwatched(&mut self, key: Key) {
        self.keys.entry(key).and_modify(|known| known.is_unwatched = true);
    }

    /// Notes that the length at `head` was read only to find an item.
    pub fn note_consumer(&mut self, head: Key) {
        let is_empty = |known: &Known| known.exact == Some(Some(Content::Count(0)));
        self.keys.entry(head).and_modify(|known| known.had_no_item = is_empty(known));
    }

    pub fn show_expiry(&mut self, key: Key) {
        self.keys.entry(key).and_modify(|known| known.has_shown_expiry = true);
    }

    pub fn has_unwatched(&self) -> bool {
        self.keys.values().any(|known| known.is_unwatched)
    }

    pub fn parked(&self) -> Vec<Parked> {
        let parked = |(&key, known): (&Key, &Known)| Parked {
            key,
            version: known.version.max(known.since),
            unsure_in: (!known.durable).then(|| self.hosts[&key.host()].term),
            digest: known.digest(),
            wants_item: known.had_no_item && known.reports.is_empty(),
            was_empty: matches!(&known.exact, Some(Some(content)) if content.is_blank_at(key.index)),
        };
        // A missing element comes to exist with its variable, whose creation changes only the head.
        // One that has always been missing is beyond its variable's end, and never will.
        let mut heads = BTreeSet::new();
        let watched = |(key, known): (&Key, &Known)| {
            let head = key.var.head();
            match known.exact {
                Some(None) if known.since != Timestamp::NEVER => (!self.keys.contains_key(&head)
                    && heads.insert(head))
                .then(|| parked((&head, known))),
                _ => Some(parked((key, known))),
            }
        };
        self.keys.iter().filter(|(_, known)| !known.is_unwatched).filter_map(watched).collect()
    }
}

impl Known {
    fn blank(version: Timestamp, durable: bool) -> Self {
        Self {
            version,
            since: Timestamp::NEVER,
            durable,
            had_no_item: false,
            has_shown_expiry: false,
            is_unwatched: false,
            exact: None,
            bounds: Bounds::ANY,
            items: Vec::new(),
            taken: TakenIndexes::default(),
            listings: BTreeMap::new(),
            reports: Vec::new(),
        }
    }

    /// See [`Parked::digest`].
    fn digest(&self) -> Option<u64> {
        match self.exact.as_ref()?.as_ref()? {
            Content::Value(cell)
                if !self.has_shown_expiry && expiry::split(cell.bytes()).is_some() =>
            {
                expiry::UNSEEN
            }
            content => (!self.durable).then(|| content.digest()),
        }
    }

    /// Returns whether the answer is new. Concurrent reads may bring the same answer twice.
    fn learn(&mut self, want: Want, seen: Seen) -> Result<bool, Stop> {
        self.had_no_item |= seen.found == Found::Count(0) && want.is_take();
        let content = match (seen.found, want) {
            (Found::Value(value) | Found::SpeculativeValue { value, .. }, _) => {
                Some(Content::Value(value))
            }
            // The host says that there is no other item, which must agree with the items already
            // seen.
            (Found::Count(len), Want::Item { .. }) if len != self.items.len() as i64 => {
                return Err(Stop::Conflict);
            }
            (Found::Count(count), _) => Some(Content::Count(count)),
            (Found::Missing, _) => None,
            (Found::Within, Want::Within(bounds)) => {
                let before = self.bounds;
                self.bounds = before.and(bounds);
                return Ok(self.bounds != before);
            }
            (Found::Item { index, value } | Found::SpeculativeItem { index, value, .. }, _) => {
                self.items.push((index, value));
                self.taken.insert(index);
                return Ok(true);
            }
            (Found::Busy, Want::Item { .. }) => {
                self.taken.on_empty_window();
                return Ok(false);
            }
            (Found::Listing(listing), Want::Listing(from)) => {
                return Ok(self.listings.insert(from, *listing).is_none());
            }
            (Found::Jobs(report), Want::Jobs(question)) => {
                if self.exact.is_none() && !matches!(*report, Report::Next(..)) {
                    (self.version, self.durable) = (seen.version, seen.durable);
                }
                let is_news = self.reports.iter().all(|(asked, _)| *asked != question);
                self.reports.extend(is_news.then_some((question, report)));
                return Ok(is_news);
            }
            _ => return Ok(false),
        };
        if self.exact.is_some() {
            return if seen.version == self.version { Ok(false) } else { Err(Stop::Conflict) };
        }
        if let Some(Content::Value(_)) = content {
            self.since = seen.since;
        }
        (self.version, self.durable, self.exact) = (seen.version, seen.durable, Some(content));
        Ok(true)
    }
}

/// Whether a condition can turn false, and then true again. A count can come back within its bounds, and a
/// purge gives an empty element its old version.
fn may_recur(condition: ReadCondition) -> bool {
    !matches!(condition, ReadCondition::Version(key, _) if key == key.var.head())
}

/// A leader shows mutations before they are durable, and the next leader may not have them.
fn same_term(earlier: Term, later: Term) -> Result<(), Stop> {
    if earlier != later && rules::OneTermPerHost.kept() { Err(Stop::Conflict) } else { Ok(()) }
}
