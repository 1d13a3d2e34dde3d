//! Finding the elements of arrays that have been spread anew, by their [forwards](tessel_wire::forward).
//!
//! - An attempt uses one key for each element, and so sees its own writes. It starts with what its session
//!   knows. If it learns more of an array that it has used already, it runs again, which counts as no conflict.
//! - What a session knows may be out of date. That leads only to a part which has been deleted, and the session
//!   then reads the array's own variable again.
//! - An attempt on a cut starts with no knowledge, and learns from its cut.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use rustc_hash::FxHashMap;
use tessel_wire::forward::{FORWARD, Moved};
use tessel_wire::{Answer, Ask, Found, Key, Lock, Query, Seen, Value, VarId, Want};

use super::attempt::Attempt;
use super::reader::Reader;
use super::snapshot::Source;
use super::{Error, Stop, Tx, Worker, lock};

/// The arrays that are known to have been spread anew, by each of their first and present parts.
#[derive(Clone, Debug, Default)]
pub struct Forwards(Option<Arc<FxHashMap<VarId, PartOf>>>);

#[derive(Clone, Debug)]
struct PartOf {
    whole: VarId,
    moved: Arc<Moved>,
    /// Its place among the first parts, unless it is a present one.
    place: Option<usize>,
}

/// What a session knows.
#[derive(Default)]
pub struct Known {
    /// It stays false, and saves the locks, until some attempt meets such an array.
    is_needed: AtomicBool,
    forwards: Mutex<Forwards>,
}

impl Forwards {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    fn get(&self, part: VarId) -> Option<&PartOf> {
        self.0.as_ref()?.get(&part)
    }

    fn locate(&self, key: Key) -> Option<Key> {
        let PartOf { moved, place, .. } = self.get(key.var)?;
        Some(moved.locate((*place)?, key.index))
    }

    fn add(&mut self, whole: VarId, moved: &Arc<Moved>) {
        let all = Arc::make_mut(self.0.get_or_insert_default());
        let part_of = |place| PartOf { whole, moved: moved.clone(), place };
        all.retain(|_, it| it.whole != whole);
        all.extend(moved.present.iter().map(|&var| (var, part_of(None))));
        all.extend(moved.first.iter().enumerate().map(|(place, &var)| (var, part_of(Some(place)))));
    }

    /// The array that the missing `part` belonged to, if `read` shows parts for it that are not known here.
    async fn news<F: Future<Output = Result<Option<Seen>, Error>>>(
        &self,
        part: VarId,
        read: impl Fn(Key) -> F,
    ) -> Result<Option<(VarId, Arc<Moved>)>, Error> {
        let whole = match self.get(part) {
            Some(known) => Some(known.whole),
            None => target_of(read(part.at(FORWARD)).await?),
        };
        let Some(whole) = whole else { return Ok(None) };
        let moved = value_in(read(whole.head()).await?).as_ref().and_then(Moved::stored_in);
        let is_news = |moved: &Moved| match self.get(part) {
            Some(known) => *known.moved != *moved,
            None => moved.first.contains(&part),
        };
        Ok(moved.filter(is_news).map(|moved| (whole, moved.into())))
    }
}

impl Worker {
    /// Where the element is that a handle names by `key`, as far as the session knows.
    pub fn locate(&self, key: Key) -> Key {
        self.forwards().locate(key).unwrap_or(key)
    }

    #[inline(always)]
    pub(super) fn forwards(&self) -> Forwards {
        match self.0.forwards.is_needed.load(Ordering::Acquire) {
            true => crate::rarely(|| lock(&self.0.forwards.forwards).clone()),
            false => Forwards::default(),
        }
    }

    /// The array that `var` is a forward to, if it is one.
    pub async fn forward_of(&self, var: VarId) -> Result<Option<VarId>, Error> {
        Ok(target_of(self.look_at(var.at(FORWARD)).await?))
    }

    /// Reads one cell, outside any transaction. A scheduler may turn any read away, and it then asks again.
    pub(super) async fn look_at(&self, key: Key) -> Result<Option<Seen>, Error> {
        let query = Query::ConfirmedRead(vec![Ask { key, want: Want::Exact, lock: Lock::None }]);
        loop {
            if let Answer::Read { mut seen, .. } = self.ask(key.host(), query.clone()).await? {
                return Ok(seen.pop());
            }
        }
    }

    /// Whether the session has learnt of a spread since an attempt that `used` these forwards began.
    pub(super) fn has_learnt_since(&self, used: &Forwards) -> bool {
        self.forwards().0.as_ref().map(Arc::as_ptr) != used.0.as_ref().map(Arc::as_ptr)
    }

    /// Whether an attempt that `used` these forwards, and found `var` missing, would now find its elements.
    pub(super) async fn is_forwarded(&self, used: &Forwards, var: VarId) -> Result<bool, Error> {
        let read = |key| self.look_at(key);
        let Some((whole, moved)) = used.news(var, read).await? else {
            return Ok(self.has_learnt_since(used));
        };
        lock(&self.0.forwards.forwards).add(whole, &moved);
        self.0.forwards.is_needed.store(true, Ordering::Release);
        Ok(true)
    }
}

impl Attempt {
    fn may_have_used(&self, parts: &[VarId]) -> bool {
        let changed =
            self.changes.accesses().map(|(key, _)| key).chain(self.presumed.keys().copied());
        !self.changes.deferred.steps.is_empty()
            || self.view.vars().chain(changed.map(|key| key.var)).any(|var| parts.contains(&var))
    }
}

impl Tx {
    /// The cell to use for the variable or element that a handle names by `key`.
    #[inline]
    pub fn locate(&self, key: Key) -> Key {
        match self.worker().0.forwards.is_needed.load(Ordering::Acquire) {
            true => crate::rarely(|| {
                self.inspect(|state| state.attempt.forwards.locate(key)).unwrap_or(key)
            }),
            false => key,
        }
    }

    /// Takes in what the variable of the array `whole` says, so that no forward need be read.
    pub fn note_moved(&self, whole: VarId, moved: &Arc<Moved>) -> Result<(), Stop> {
        let known = &self.worker().0.forwards;
        self.with(|state| {
            if state.attempt.forwards.get(moved.first[0]).is_some() {
                return Ok(());
            }
            known.is_needed.store(true, Ordering::Release);
            if let Source::Leaders = state.source {
                lock(&known.forwards).add(whole, moved);
                if state.attempt.may_have_used(&moved.first) {
                    return Err(Stop::Conflict);
                }
            }
            state.attempt.forwards.add(whole, moved);
            Ok(())
        })
    }

    /// Replaces a cut's answers that forwarded elements are missing.
    pub(super) async fn follow_forwards(
        &self,
        reader: &Reader,
        found: &mut [(Key, Want, Seen)],
    ) -> Result<(), Stop> {
        let read = |key| async move {
            Ok(reader.look_up(vec![(key, Want::Exact)]).await?.pop().map(|it| it.2))
        };
        let mut moved = Vec::new();
        for (key, _, seen) in found.iter_mut().filter(|it| it.2.found == Found::Missing) {
            let used = self.inspect(|state| state.attempt.forwards.clone());
            if used.get(key.var).is_none()
                && let Some((whole, news)) = used.news(key.var, read).await?
            {
                self.note_moved(whole, &news)?;
            }
            moved.extend(Some((self.locate(*key), seen)).filter(|it| it.0 != *key));
        }
        let answers = reader.look_up(moved.iter().map(|it| (it.0, Want::Exact)).collect()).await?;
        let answers = FxHashMap::from_iter(answers.into_iter().map(|(key, _, seen)| (key, seen)));
        moved.into_iter().for_each(|(key, seen)| *seen = answers[&key].clone());
        Ok(())
    }
}

fn value_in(seen: Option<Seen>) -> Option<Value> {
    if let Found::Value(value) = seen?.found { Some(value) } else { None }
}

fn target_of(forward: Option<Seen>) -> Option<VarId> {
    value_in(forward)?.refs().first().copied()
}
