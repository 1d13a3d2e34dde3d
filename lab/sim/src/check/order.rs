//! Checks P2: some serial order explains every transaction that ended, and agrees with real time.
//!
//! Timestamp order is nearly such an order, but it may contradict real time between transactions
//! that commute. So this searches for an order that follows the timestamps wherever two
//! transactions conflict. A history passes only if an order is found and replayed.
//!
//! Every attempt on a cut is in that order too, even one that was rerun. Its place must be between the
//! start of its call and the start of its body. If its call succeeded with it, it must have changed nothing.

use rustc_hash::{FxHashMap, FxHashSet};
use tessel_base::Time;
use tessel_wire::{Access, Key, Timestamp, Value};

use super::serial::Serial;
use crate::history::{AttemptId, End, History};
use crate::model;
use crate::model::{Act, Op, Thing};
use crate::verdict::{Promise, Verdict};

/// A correct history needs almost no backtracking. An incorrect one could need any amount.
const MAX_DEAD_ENDS: usize = 20_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Effect {
    Applied,
    /// It succeeded with no commit, so its writes must make no difference.
    Nothing,
    /// It failed, so only what it saw counts.
    Dropped,
}

struct Transaction<'a> {
    id: AttemptId,
    timestamp: Timestamp,
    effect: Effect,
    began: Time,
    /// When someone first knew that it had happened.
    known: Time,
    ops: &'a [Op],
    uses: Vec<(Key, Access)>,
    /// The queues that it left as they were, but only because of what they held. See [`rotates`].
    rotated: Vec<Key>,
    /// Whether the search is to place it before those that pop an item which it has peeked at.
    peeks_first: bool,
    is_on_cut: bool,
    /// For an attempt on a cut, the first acceptance that it seems to lack.
    lacks_from: Option<usize>,
    /// For a commit, its place among [`History::acceptances`].
    accepted: Option<usize>,
}

/// See the [module](self).
pub fn check(history: &History, serial: &Serial) -> Verdict {
    let mut transactions = transactions(history, serial)?;
    locate_cuts(&mut transactions);
    transactions.sort_by_key(|tx| (tx.timestamp, tx.effect));
    // Queues do not always change in the order of acceptance, so a cut may have been located wrongly.
    let verdict = find_order(&transactions).or_else(|_| {
        transactions.iter_mut().for_each(|tx| tx.lacks_from = None);
        find_order(&transactions)
    });
    // A pop that is placed ahead of a peek at its item can take more backtracking than is allowed.
    verdict.or_else(|violation| {
        transactions.iter_mut().for_each(|tx| tx.peeks_first = true);
        find_order(&transactions).or(Err(violation))
    })
}

fn find_order(transactions: &[Transaction]) -> Verdict {
    let mut search = Search {
        placed: vec![false; transactions.len()],
        transactions,
        state: FxHashMap::default(),
        dead_ends: FxHashSet::default(),
        first_stuck: Vec::new(),
    };
    if search.run() {
        return Ok(());
    }
    let show = |i: usize| {
        let Transaction { id, timestamp, began, known, ops, .. } = &transactions[i];
        format!("{id:?} at {timestamp}, from {} to {}: {ops:?}", began.0, known.0)
    };
    let stuck = search.first_stuck.iter().map(|&(i, behind)| match behind {
        Some(earlier) => format!("\n  {}\n    which follows {}", show(i), show(earlier)),
        None => format!("\n  {}", show(i)),
    });
    Promise::InOrder.broken(format!("none of these can come next:{}", stuck.collect::<String>()))
}

fn transactions<'a>(history: &'a History, serial: &Serial) -> Verdict<Vec<Transaction<'a>>> {
    let committed: FxHashMap<_, _> = (history.commits.values())
        .filter_map(|commit| Some((commit.attempt.0, (commit.timestamp()?, commit.verdicts[0].0))))
        .collect();
    let acceptances: FxHashMap<_, _> = (history.commits.iter())
        .filter_map(|(id, commit)| Some((commit.attempt, *history.acceptances.get(id)?)))
        .collect();
    let mut transactions = Vec::new();
    for (number, call) in history.calls.iter().enumerate() {
        let Some(attempt) = call.attempts.last() else { continue };
        if attempt.is_on_cut && !committed.contains_key(&number) {
            continue;
        }
        let id = (number, call.attempts.len() - 1);
        let (effect, known) = match (committed.get(&number), &call.end) {
            (Some(&(_, told)), _) => (Effect::Applied, told),
            (None, &Some((ended, End::Done))) => (Effect::Nothing, ended),
            (None, &Some((ended, End::Failed))) => (Effect::Dropped, ended),
            _ => continue,
        };
        let timestamp = committed.get(&number).map(|&(timestamp, _)| timestamp);
        let Some(timestamp) = timestamp.or(attempt.confirmed).or_else(|| serial.place(id)) else {
            return Promise::InOrder.broken(format!("a call saw what never committed: {call:?}"));
        };
        let (began, ops) = (call.began, &attempt.ops[..]);
        let before = Timestamp(timestamp.0 - u64::from(effect == Effect::Applied));
        let told = model::without_reads_of_own_writes(ops);
        let used = |key| (key, access(key, &serial.at(key, before), &told, effect));
        let uses = model::keys(ops, |_| true).into_iter().map(used).collect();
        let mut rotated = Vec::from_iter(model::keys(ops, |act| matches!(act, Act::Pop(_))));
        rotated
            .retain(|&key| effect == Effect::Applied && rotates(key, &serial.at(key, before), ops));
        let accepted = acceptances.get(&id).copied().filter(|_| effect == Effect::Applied);
        transactions.push(Transaction {
            id,
            timestamp,
            effect,
            began,
            known,
            ops,
            uses,
            rotated,
            peeks_first: false,
            is_on_cut: false,
            lacks_from: None,
            accepted,
        });
    }
    let has_succeeded = |(number, nth): AttemptId| {
        let call = &history.calls[number];
        nth + 1 == call.attempts.len() && matches!(call.end, Some((_, End::Done)))
    };
    let on_cuts = history.attempts().filter(|(_, attempt)| attempt.is_on_cut);
    transactions.extend(on_cuts.map(|(id, attempt)| Transaction {
        id,
        timestamp: Timestamp::NEVER,
        effect: if has_succeeded(id) { Effect::Nothing } else { Effect::Dropped },
        began: history.calls[id.0].began,
        known: attempt.began,
        ops: &attempt.ops,
        uses: Vec::new(),
        rotated: Vec::new(),
        peeks_first: false,
        is_on_cut: true,
        lacks_from: None,
        accepted: None,
    }));
    Ok(transactions)
}

/// Finds how many of the commits each attempt on a cut has seen, in the order of their acceptance. That
/// only guides the search, which would otherwise try every order in which the others come too early.
fn locate_cuts(transactions: &mut [Transaction]) {
    let commits = transactions.iter().filter_map(|it| Some((it.accepted?, it.began, it.ops)));
    let mut commits = Vec::from_iter(commits);
    commits.sort_by_key(|it| it.0);
    for cut in transactions.iter_mut().filter(|it| it.is_on_cut) {
        let first = |key| (key, Thing::at_first(key));
        let mut things = Vec::from_iter(model::keys(cut.ops, Act::observes).into_iter().map(first));
        let fits =
            |(key, it): &(Key, Thing)| it.after(*key, model::as_seen(*key, cut.ops)).is_some();
        // The last place that fits is at or after the true one, so it rules out no true order.
        for &(accepted, _, ops) in commits.iter().take_while(|it| it.1 <= cut.known) {
            if things.iter().all(fits) {
                cut.lacks_from = Some(accepted);
            }
            for (key, thing) in &mut things {
                *thing = thing.after(*key, ops).unwrap_or_else(|| thing.clone());
            }
        }
        cut.lacks_from.take_if(|_| things.iter().all(fits));
    }
}

/// How a transaction's use of `key`, which held `before`, constrains it to timestamp order.
fn access(key: Key, before: &Thing, ops: &[Op], effect: Effect) -> Access {
    let is_exact = |act: &Act| {
        matches!(
            act,
            Act::Read(_) | Act::Short(_) | Act::Overflow(_) | Act::Count(_) | Act::Room(false)
        )
    };
    let mut access = Access::empty();
    access.set(Access::READ, model::acts(ops).any(|(on, act)| on == key && is_exact(act)));
    let after = before.after(key, ops).filter(|after| effect == Effect::Applied && after != before);
    match (before, after) {
        (_, None) => {}
        (Thing::Queue(old, _), Some(Thing::Queue(new, _))) => {
            // An item that is popped and pushed again is in both, so only the order shows what happened.
            let (old, new) = (Vec::from_iter(old), Vec::from_iter(&new));
            access.set(Access::PUSH, !old.ends_with(&new));
            access.set(Access::POP, !new.starts_with(&old));
        }
        // An item that is put back may have been alone then, if an earlier put was still undecided.
        (Thing::Bag(old), Some(Thing::Bag(new))) if has_same_items(old, &new) => {}
        (Thing::Count(_) | Thing::Bag(_), _) => access |= Access::CHANGE,
        _ => access |= Access::WRITE,
    }
    access
}

fn has_same_items(old: &[Value], new: &[Value]) -> bool {
    let copies = |items: &[Value], item| items.iter().filter(|&it| it == item).count();
    old.len() == new.len() && old.iter().all(|item| copies(old, item) == copies(new, item))
}

/// Whether `ops` leave a queue as it was `before`, but would move its items behind one more.
fn rotates(key: Key, before: &Thing, ops: &[Op]) -> bool {
    let Thing::Queue(items, _) = before else { return false };
    let longer = Thing::Queue(items.iter().cloned().chain([Value::default()]).collect(), None);
    before.after(key, ops).as_ref() == Some(before)
        && longer.after(key, ops).is_some_and(|after| after != longer)
}

impl Transaction<'_> {
    fn conflicts_with(&self, other: &Self) -> bool {
        let clash = |(key, access): &(Key, Access)| {
            other.uses.iter().any(|(on, used)| on == key && used.conflicts_with(*access))
        };
        self.uses.iter().any(clash)
            || self.rotates_a_queue_of(other)
            || other.rotates_a_queue_of(self)
            || self.lacks_from.is_some_and(|first| Some(first) <= other.accepted)
            || (self.peeks_first && self.peeks_at_a_pop_of(other))
    }

    fn peeks_at_a_pop_of(&self, other: &Self) -> bool {
        model::acts(self.ops).any(|(key, act)| {
            matches!(act, Act::Peek(item) if other.ops.contains(&Op::On(key, Act::Pop(item.clone()))))
        })
    }

    /// A rotation changes no version, so a later reader may have an earlier timestamp. Only writers count.
    fn rotates_a_queue_of(&self, other: &Self) -> bool {
        let mut changed =
            other.uses.iter().filter(|it| it.1.intersects(Access::PUSH | Access::POP));
        changed.any(|(key, _)| self.rotated.contains(key))
    }
}

struct Search<'a> {
    /// In the order of their timestamps.
    transactions: &'a [Transaction<'a>],
    placed: Vec<bool>,
    state: FxHashMap<Key, Thing>,
    dead_ends: FxHashSet<Vec<bool>>,
    /// Those that had begun at the first dead end, each with one that it had to follow.
    first_stuck: Vec<(usize, Option<usize>)>,
}

impl Search<'_> {
    /// A depth-first search. It keeps its own stack, which is as deep as the history is long.
    fn run(&mut self) -> bool {
        let (mut path, mut from) = (Vec::new(), 0);
        while path.len() < self.transactions.len() {
            if let Some((i, mut changed)) = self.choose(from) {
                self.toggle(i, &mut changed);
                path.push((i, changed));
                from = 0;
            } else if let Some((i, mut changed)) = path.pop() {
                self.toggle(i, &mut changed);
                // An attempt on a cut changes nothing, so no order gains by placing it later.
                let is_on_cut = self.transactions[i].is_on_cut;
                from = if is_on_cut { self.transactions.len() } else { i + 1 };
            } else {
                return false;
            }
        }
        true
    }

    /// The first transaction from index `from` on that can come next, and what it would change.
    fn choose(&mut self, from: usize) -> Option<(usize, Vec<(Key, Thing)>)> {
        let transactions = self.transactions;
        let left: Vec<_> = (0..transactions.len()).filter(|&i| !self.placed[i]).collect();
        let horizon = left.iter().map(|&i| transactions[i].known).min()?;
        if self.dead_ends.len() > MAX_DEAD_ENDS || self.dead_ends.contains(&self.placed) {
            return None;
        }
        let ahead_of = |i: usize| {
            let mut earlier = left.iter().copied().take_while(|&e| e < i);
            earlier.find(|&e| transactions[e].conflicts_with(&transactions[i]))
        };
        for &i in left.iter().filter(|&&i| i >= from) {
            let next = &transactions[i];
            if next.began <= horizon
                && ahead_of(i).is_none()
                && let Some(changed) = self.outcome(next)
            {
                return Some((i, changed));
            }
        }
        if self.dead_ends.is_empty() {
            let begun = left.iter().filter(|&&i| transactions[i].began <= horizon);
            self.first_stuck = begun.map(|&i| (i, ahead_of(i))).collect();
        }
        self.dead_ends.insert(self.placed.clone());
        None
    }

    /// What `next` would change, if it can come next.
    fn outcome(&mut self, next: &Transaction) -> Option<Vec<(Key, Thing)>> {
        let mut changed = Vec::new();
        // A body's error must not result from running past a deduction that would have retried.
        let decides =
            |act: &Act| act.observes() || matches!(act, Act::Deduct(1..) | Act::Presume(_));
        for key in model::keys(next.ops, |act| next.effect != Effect::Dropped || decides(act)) {
            let before = self.state.entry(key).or_insert_with(|| Thing::at_first(key));
            let after = before.after(key, next.ops)?;
            match next.effect {
                Effect::Applied if after.fits() => changed.push((key, after)),
                Effect::Nothing if after == *before => {}
                Effect::Dropped => {}
                _ => return None,
            }
        }
        Some(changed)
    }

    /// Places a transaction, or takes it back.
    fn toggle(&mut self, i: usize, changed: &mut [(Key, Thing)]) {
        self.placed[i] = !self.placed[i];
        for (key, thing) in changed {
            std::mem::swap(self.state.get_mut(key).expect("it was looked up"), thing);
        }
    }
}
