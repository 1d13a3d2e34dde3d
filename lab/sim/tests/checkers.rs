//! Each checker passes a small correct history, and fails the same history with a planted flaw.

use tessel_base::Time;
use tessel_sim::check::residue::{self, Fences};
use tessel_sim::check::{self, Promise, Serial, saved};
use tessel_sim::deferred::Deferred;
use tessel_sim::history::{Attempt, Call, Commit, Draw, End, History};
use tessel_sim::model::{Act, Op, Thing};
use tessel_sim::{Fault, Hardware, Step, World, ms};
use tessel_wire::snapshot::Failure;
use tessel_wire::worker::{Parked, Reason};
use tessel_wire::{HostId, Key, NodeId, Priority, SessionId, Shape, Timestamp, TxId, VarId};
use tessel_worker::{Error, Items, Later};

const X: Key = VarId::root(HostId(1)).at(0);
const Y: Key = VarId::root(HostId(1)).at(1);
const Z: Key = VarId::root(HostId(1)).at(2);
const THING: Key = VarId { host: HostId(1), maker: 1, serial: 1 }.head();

fn read(key: Key, text: &str) -> Op {
    Op::On(key, Act::Read(text.as_bytes().into()))
}

fn write(key: Key, text: &str) -> Op {
    Op::On(key, Act::Write(text.as_bytes().into()))
}

fn put(text: &str) -> Op {
    Op::On(THING, Act::Put(text.as_bytes().into()))
}

fn pop(text: &str) -> Op {
    Op::On(THING, Act::Pop(text.as_bytes().into()))
}

fn attempt(at_ms: u64, reason: Reason, ops: &[Op]) -> Attempt {
    let (retried, confirmed, parked) = Default::default();
    Attempt {
        reason,
        began: Time(at_ms * 1000),
        ops: ops.to_vec(),
        retried,
        confirmed,
        parked,
        speculative_values: Vec::new(),
        deferred: Vec::new(),
        returned: None,
        is_on_cut: false,
    }
}

/// A history written by hand. Times are in milliseconds, and each call takes one.
#[derive(Default)]
struct Story(History);

impl Story {
    fn call(&mut self, at_ms: u64, ops: &[Op], end: End) -> &mut Call {
        let (first, ended) = (attempt(at_ms, Reason::First, ops), Time(at_ms * 1000) + ms(1));
        let call =
            Call { worker: 0, began: first.began, attempts: vec![first], end: Some((ended, end)) };
        self.0.now = Time::NEVER;
        self.0.calls.push_mut(call)
    }

    fn commit(&mut self, at_ms: u64, timestamp: u64, ops: &[Op]) -> &mut Commit {
        let call = self.call(at_ms, ops, End::Done);
        let (sent, verdicts) = (call.began, vec![(call.ended(), Some(Timestamp(timestamp)))]);
        let attempt = (self.0.calls.len() - 1, 0);
        let hosts = vec![HostId(1)];
        let commit = Commit { attempt, hosts, sent, verdicts, shown: None, evaluated: None };
        self.0.commits.entry(TxId::new(Timestamp(timestamp), SessionId(0), [])).or_insert(commit)
    }

    /// A call that parks on `X` at 10 ms, and is woken.
    fn park_until(&mut self, woken_ms: u64) {
        let call = self.call(10, &[read(X, "")], End::Abandoned);
        call.attempts[0].retried = Some(call.began);
        call.attempts[0].parked = vec![Parked {
            key: X,
            version: Timestamp(1),
            unsure_in: None,
            wants_item: false,
            was_empty: false,
            digest: None,
        }];
        call.attempts.push(attempt(woken_ms, Reason::Woken, &[]));
    }

    fn broken(&self) -> Option<Promise> {
        check::judge(&self.0).err().map(|violation| violation.promise)
    }
}

/// `tell` writes a correct history or, when given `true`, one that breaks `promise`.
#[track_caller]
fn tells_apart(promise: Promise, tell: impl Fn(&mut Story, bool)) {
    for (flawed, expected) in [(false, None), (true, Some(promise))] {
        let mut story = Story::default();
        tell(&mut story, flawed);
        assert_eq!(story.broken(), expected, "{:?}", check::judge(&story.0));
    }
}

#[test]
fn an_error_that_applied_is_noticed() {
    tells_apart(Promise::Saved, |story, flawed| {
        story.commit(0, 5, &[write(X, "a")]);
        if flawed {
            story.0.calls[0].end = Some((Time(1000), End::Error(Error::Timeout)));
        }
    });
}

/// An attempt is shown the speculative value of a commit that `did` this, and is then refused.
fn after_a_speculative_value(story: &mut Story, did: &[Op], saw: &[Op]) {
    story.commit(0, 5, &[write(Y, "y"), write(Z, "z")]);
    story.commit(2, 6, did).verdicts[0].1 = None;
    story.0.calls[1].end = Some((Time(3000), End::Abandoned));
    let speculative_value = TxId::new(Timestamp(6), SessionId(0), []);
    story.call(4, saw, End::Abandoned).attempts[0].speculative_values = vec![speculative_value];
}

#[test]
fn a_speculative_value_that_is_wrong_partial_or_of_another_state_is_noticed() {
    let did = [read(X, ""), read(Y, "y"), write(X, "a"), write(Y, "b")];
    tells_apart(Promise::Consistent, |story, flawed| {
        after_a_speculative_value(story, &did, &[read(X, if flawed { "b" } else { "a" })]);
    });
    tells_apart(Promise::Consistent, |story, flawed| {
        after_a_speculative_value(
            story,
            &did,
            &[read(X, "a"), read(Y, if flawed { "y" } else { "b" })],
        );
    });
    tells_apart(Promise::Consistent, |story, flawed| {
        after_a_speculative_value(
            story,
            &did,
            &[read(X, "a"), read(Z, if flawed { "" } else { "z" })],
        );
    });
}

#[test]
fn a_resolve_that_changes_its_mind_is_noticed() {
    tells_apart(Promise::Saved, |story, flawed| {
        let again = (Time(9000), (!flawed).then_some(Timestamp(5)));
        story.commit(0, 5, &[write(X, "a")]).verdicts.push(again);
    });
}

#[test]
fn a_second_timestamp_is_noticed_unless_a_new_leader_may_have_voted_afresh() {
    let twice = |story: &mut Story, (hosts, rides, failover): (u32, bool, bool)| {
        let commit = story.commit(1, 5, &[write(X, "a")]);
        commit.hosts = (1..=hosts).map(HostId).collect();
        commit.verdicts.push((Time(9000), Some(Timestamp(6))));
        let id = TxId::new(Timestamp(5), SessionId(0), []);
        story.0.members.extend(rides.then_some((id, (id, 0))));
        story.0.elected = Time(if failover { 5000 } else { 0 });
    };
    for (sound, flaw) in [
        ((2, false, true), (2, false, false)),
        ((1, true, true), (1, true, false)),
        ((1, true, true), (1, false, true)),
    ] {
        tells_apart(Promise::Saved, |story, bad| twice(story, if bad { flaw } else { sound }));
    }
}

#[test]
fn a_call_that_applied_twice_is_noticed() {
    tells_apart(Promise::Saved, |story, flawed| {
        story.commit(0, 5, &[write(X, "a")]);
        story.commit(0, 6, &[write(X, "a")]).attempt.0 = if flawed { 0 } else { 1 };
    });
}

#[test]
fn an_error_with_no_cause_is_noticed() {
    tells_apart(Promise::Saved, |story, flawed| {
        story.call(10, &[], End::Error(Error::Unreachable(Some(HostId(1)))));
        story.0.troubles.set(None, !flawed, Time(0));
    });
}

#[test]
fn an_audit_notices_half_a_commit() {
    for (y, whole) in [("a", true), ("", false)] {
        let mut story = Story::default();
        story.commit(0, 5, &[write(X, "a"), write(Y, "a")]);
        story.call(10, &[read(X, "a"), read(Y, y)], End::Failed);
        let serial = Serial::replay(&story.0).unwrap();
        assert_eq!(saved::all_is_there(&story.0, &serial, 1).is_ok(), whole);
    }
}

/// The write to `X` ends before the push begins, which tempts the search to place the rotation first.
#[test]
fn a_queue_is_rotated_in_the_order_of_timestamps() {
    for others in [&[][..], &["b"]] {
        tells_apart(Promise::InOrder, |story, flawed| {
            let create = Op::On(THING, Act::Create(Thing::Queue([].into(), None)));
            let fill = [create, put("a")].into_iter().chain(others.iter().map(|it| put(it)));
            story.commit(0, 5, &Vec::from_iter(fill));
            story.commit(2, 20, &[pop("a"), put("a")]).verdicts[0].0 = Time(15_000);
            story.0.calls[1].end = Some((Time(15_000), End::Done));
            story.commit(4, 30, &[write(X, "x")]);
            story.commit(10, 10, &[put("c")]);
            let last = if flawed { ["a", "c"] } else { ["c", "a"] };
            story.commit(20, 40, &Vec::from_iter(others.iter().chain(&last).map(|it| pop(it))));
        });
    }
}

/// A rotation changes no version, so a later reader may have an earlier timestamp. A later writer may not.
#[test]
fn only_a_reader_may_follow_a_rotation_with_an_earlier_timestamp() {
    let count = |items| Op::On(THING, Act::Count(items));
    for flaw in [count(0), count(2), put("b"), pop("a")] {
        tells_apart(Promise::InOrder, |story, flawed| {
            let create = Op::On(THING, Act::Create(Thing::Queue([].into(), None)));
            story.commit(0, 5, &[create, put("a")]);
            story.commit(2, 20, &[pop("a"), put("a")]);
            story.commit(10, 10, &[if flawed { flaw.clone() } else { count(1) }, write(X, "x")]);
        });
    }
}

/// The put-back was applied while the earlier put was undecided, so it changed no version.
#[test]
fn a_reader_may_follow_a_put_back_in_a_bag_with_an_earlier_timestamp() {
    tells_apart(Promise::InOrder, |story, flawed| {
        story.commit(0, 5, &[Op::On(THING, Act::Create(Thing::Bag(Vec::new()))), put("a")]);
        story.commit(2, 10, &[put("b")]);
        story.commit(2, 20, &[pop("a"), put("a")]);
        let count = Op::On(THING, Act::Count(if flawed { 1 } else { 2 }));
        story.call(10, &[count], End::Done).attempts[0].confirmed = Some(Timestamp(10));
    });
}

#[test]
fn a_read_of_a_bodys_own_write_is_not_stale_though_it_equals_an_old_value() {
    tells_apart(Promise::InOrder, |story, flawed| {
        story.commit(0, 5, &[write(X, "a")]);
        story.commit(2, 10, &[write(X, "b")]);
        let ops = [write(if flawed { Y } else { X }, "a"), read(X, "a")];
        story.call(10, &ops, End::Failed).attempts[0].confirmed = Some(Timestamp(5));
    });
}

/// The deferred take would have retried. A body that had popped before it needs no read to know of room.
#[test]
fn a_new_read_after_a_deferred_take_that_would_have_retried_is_noticed() {
    let bag = VarId { serial: 2, ..THING.var };
    for later in [Op::On(THING, Act::Room(true)), pop("b")] {
        tells_apart(Promise::Consistent, |story, flawed| {
            let queue = Op::On(THING, Act::Create(Thing::Queue([].into(), Some(3))));
            let empty = Op::On(bag.head(), Act::Create(Thing::Bag(Vec::new())));
            story.commit(0, 5, &[queue, empty, put("a"), put("b")]);
            let call = story.call(10, &[pop("a"), later.clone(), put("c")], End::Abandoned);
            let take = Deferred::Take(vec![Items::Bag(bag)], Vec::new());
            call.attempts[0].deferred.push((take, Later::default()));
            story.0.deferred_after.insert((1, 0), usize::from(!flawed));
        });
    }
}

/// The pop shows that the queue was empty. The count shows nothing more, so it may follow a deferred
/// take that would have retried. The pop may not.
#[test]
fn popping_ones_own_item_counts_as_reading_the_queue() {
    tells_apart(Promise::Consistent, |story, flawed| {
        let bag = VarId { serial: 2, ..THING.var };
        let queue = Op::On(THING, Act::Create(Thing::Queue([].into(), None)));
        story.commit(0, 5, &[queue, Op::On(bag.head(), Act::Create(Thing::Bag(Vec::new())))]);
        let ops = [put("a"), pop("a"), Op::On(THING, Act::Count(0))];
        let call = story.call(10, &ops[..if flawed { 2 } else { 3 }], End::Abandoned);
        let take = Deferred::Take(vec![Items::Bag(bag)], Vec::new());
        call.attempts[0].deferred.push((take, Later::default()));
        story.0.deferred_after.insert((1, 0), if flawed { 1 } else { 2 });
    });
}

#[test]
fn write_skew_is_noticed() {
    tells_apart(Promise::InOrder, |story, flawed| {
        story.commit(0, 5, &[read(Y, ""), write(X, "a")]);
        story.commit(0, 6, &[read(X, if flawed { "" } else { "a" }), write(Y, "b")]);
    });
}

#[test]
fn a_stale_read_is_noticed() {
    tells_apart(Promise::InOrder, |story, flawed| {
        story.commit(10, 5, &[write(X, "a")]);
        story.call(if flawed { 20 } else { 10 }, &[read(X, "")], End::Done);
    });
}

#[test]
fn a_success_whose_write_never_left_is_noticed() {
    tells_apart(Promise::InOrder, |story, flawed| {
        story.call(0, &[read(X, ""), write(X, if flawed { "a" } else { "" })], End::Done);
    });
}

/// The two writes have nothing in common, so their timestamps may be in either order. But no one may
/// see the later without the earlier.
#[test]
fn a_causal_reverse_is_noticed() {
    tells_apart(Promise::InOrder, |story, flawed| {
        story.commit(10, 9, &[write(X, "a")]);
        story.commit(20, 5, &[write(Y, "b")]);
        let saw = [read(X, if flawed { "" } else { "a" }), read(Y, "b")];
        story.call(0, &saw, End::Done).end = Some((Time(30_000), End::Done));
    });
}

#[test]
fn an_overdrawn_counter_is_noticed() {
    tells_apart(Promise::InOrder, |story, flawed| {
        story.commit(0, 1, &[Op::On(THING, Act::Create(Thing::Count(5)))]);
        story.commit(10, 5, &[Op::On(THING, Act::Take(3))]);
        story.commit(10, 6, &[Op::On(THING, Act::Take(if flawed { 3 } else { 2 }))]);
    });
}

#[test]
fn a_bag_may_give_any_item_but_a_queue_only_its_first() {
    tells_apart(Promise::InOrder, |story, flawed| {
        let kind = if flawed { Thing::Queue([].into(), None) } else { Thing::Bag(Vec::new()) };
        story.commit(0, 1, &[Op::On(THING, Act::Create(kind)), put("a"), put("b")]);
        story.commit(10, 5, &[pop("b")]);
    });
}

#[test]
fn a_write_that_outlives_its_branch_is_noticed() {
    tells_apart(Promise::InOrder, |story, flawed| {
        let seen = read(X, if flawed { "a" } else { "" });
        story.commit(0, 5, &[Op::Branch, write(X, "a"), Op::Undo, seen, write(Y, "b")]);
    });
}

#[test]
fn a_torn_read_is_noticed_in_an_attempt_that_came_to_nothing() {
    tells_apart(Promise::Consistent, |story, flawed| {
        story.commit(0, 5, &[write(X, "a"), write(Y, "a")]);
        story.call(0, &[read(X, "a"), read(Y, if flawed { "" } else { "a" })], End::Abandoned);
    });
}

/// A deposed leader shows the body a state from before a variable was created.
#[test]
fn a_body_may_read_its_own_write_to_a_later_variable_but_nothing_else_of_it() {
    let own = [read(X, ""), write(THING, "b"), read(THING, "b")];
    for flaw in [
        vec![read(X, ""), read(THING, "a")],
        vec![read(X, ""), write(THING, "b"), read(THING, "a")],
        vec![read(X, ""), Op::Branch, write(THING, "b"), Op::Undo, read(THING, "a")],
        vec![read(X, ""), Op::Branch, write(THING, "b"), Op::Undo, read(THING, "")],
    ] {
        tells_apart(Promise::Consistent, |story, flawed| {
            let created = Act::Create(Thing::Value(b"a"[..].into()));
            story.commit(0, 5, &[write(X, "a"), Op::On(THING, created)]);
            story.call(0, if flawed { &flaw } else { &own }, End::Abandoned);
        });
    }
}

/// Another's blind write, unlike the body's own, shows the body that the variable exists.
#[test]
fn a_speculative_or_dropped_write_to_a_later_variable_is_a_torn_read() {
    for is_speculative in [true, false] {
        tells_apart(Promise::Consistent, |story, flawed| {
            let created = Act::Create(Thing::Value(b"a"[..].into()));
            story.commit(0, 5, &[write(X, "a"), Op::On(THING, created)]);
            let other = story.commit(2, 6, &[write(THING, "s")]);
            (other.shown, other.verdicts[0].1) = (Some(Timestamp(6)), None);
            story.0.calls[1].end = Some((Time(3000), End::Abandoned));
            let other = TxId::new(Timestamp(6), SessionId(0), []);
            let first = read(X, if flawed { "" } else { "a" });
            let saw = [first, Op::Branch, write(THING, "b"), Op::Undo, read(THING, "s")];
            let attempt = &mut story.call(4, &saw, End::Abandoned).attempts[0];
            if is_speculative {
                attempt.speculative_values = vec![other];
            } else {
                story.0.applied.insert(NodeId(1), vec![other]);
            }
        });
    }
}

#[test]
fn a_dropped_commit_must_follow_from_the_state_even_where_the_body_reads_its_own_write() {
    tells_apart(Promise::Consistent, |story, flawed| {
        let dropped = story.commit(0, 4, &[read(Y, ""), write(X, "d")]);
        (dropped.shown, dropped.verdicts[0].1) = (Some(Timestamp(4)), None);
        story.0.applied.insert(NodeId(1), story.0.commits.keys().copied().collect());
        story.0.calls[0].end = Some((Time(1000), End::Abandoned));
        story.commit(0, 5, &[write(Y, "c"), write(Z, "c")]);
        let z = read(Z, if flawed { "c" } else { "" });
        story.call(0, &[read(X, "d"), z, write(Y, "b"), read(Y, "b")], End::Abandoned);
    });
}

#[test]
fn a_dropped_commit_may_be_seen_but_only_whole() {
    tells_apart(Promise::Consistent, |story, flawed| {
        let dropped = story.commit(0, 5, &[write(X, "a"), write(Y, "a")]);
        (dropped.shown, dropped.verdicts[0].1) = (Some(Timestamp(5)), None);
        story.0.applied.insert(NodeId(1), story.0.commits.keys().copied().collect());
        story.0.calls[0].end = Some((Time(1000), End::Abandoned));
        story.call(0, &[read(X, "a"), read(Y, if flawed { "" } else { "a" })], End::Abandoned);
    });
}

#[test]
fn dropped_commits_are_seen_together_only_if_one_leader_showed_them() {
    tells_apart(Promise::Consistent, |story, flawed| {
        for (timestamp, key) in [(5, X), (6, Y)] {
            let dropped = story.commit(0, timestamp, &[write(key, "a")]);
            (dropped.shown, dropped.verdicts[0].1) = (Some(Timestamp(timestamp)), None);
        }
        for (nth, &id) in (1..).zip(story.0.commits.keys()) {
            story.0.applied.entry(NodeId(if flawed { nth } else { 1 })).or_default().push(id);
        }
        story.0.calls.iter_mut().for_each(|call| call.end = Some((Time(1000), End::Abandoned)));
        story.call(0, &[read(X, "a"), read(Y, "a")], End::Abandoned);
    });
}

#[test]
fn a_late_wake_is_noticed_unless_there_was_trouble() {
    tells_apart(Promise::Woken, |story, flawed| {
        story.park_until(1200);
        story.commit(100, 5, &[write(X, "a")]);
        story.0.troubles.set(Some(0), true, Time(0));
        story.0.troubles.set(Some(0), false, Time(if flawed { 150_000 } else { 250_000 }));
    });
}

#[test]
fn a_wake_for_the_same_bytes_is_noticed() {
    tells_apart(Promise::Woken, |story, flawed| {
        story.park_until(200);
        story.commit(100, 5, &[write(X, if flawed { "" } else { "a" })]);
    });
}

#[test]
fn endless_conflicts_are_noticed() {
    tells_apart(Promise::Progress, |story, flawed| {
        let reruns = (1..if flawed { 30 } else { 3 }).map(|at| attempt(at, Reason::Conflict, &[]));
        let call = story.call(0, &[], End::Done);
        call.attempts.extend(reruns);
        call.end = None;
    });
}

#[test]
fn later_calls_are_rivals_only_until_their_workers_have_heard() {
    tells_apart(Promise::Progress, |story, flawed| {
        let call = story.call(10, &[], End::Done);
        call.attempts.extend((11..30).map(|at| attempt(at, Reason::Conflict, &[])));
        call.end = None;
        let priority = |drawn| Priority { drawn: Timestamp(drawn), ..Priority::default() };
        story.0.draws.insert(priority(100), Draw { attempt: (0, 0), heard: Time(0) });
        for rival in 1..=6 {
            story.call(12, &[], End::Abandoned);
            let heard = Time(if flawed { 11_000 } else { 9_000 });
            story.0.draws.insert(priority(rival as u64), Draw { attempt: (rival, 0), heard });
        }
    });
}

#[test]
fn an_error_that_came_of_an_unchecked_deduction_is_noticed() {
    tells_apart(Promise::InOrder, |story, flawed| {
        story.commit(0, 5, &[Op::On(THING, Act::Create(Thing::Count(3)))]);
        let deduct = Op::On(THING, Act::Deduct(if flawed { 4 } else { 3 }));
        story.call(10, &[deduct], End::Failed);
    });
}

#[test]
fn a_call_that_never_ends_is_noticed() {
    let mut world = World::new(Hardware::plain(1, 1), 0);
    world.settle().unwrap();
    world.inflict(Fault::StallDisk(NodeId(1), ms(3_600_000)));
    assert_eq!(world.complete(0, [Step::Set(X)]).unwrap_err().promise, Promise::Progress);
}

#[test]
fn a_watch_or_a_lagging_replica_is_noticed() {
    let mut world = World::new(Hardware::plain(3, 1), 0);
    let is_tidy = |world: &mut World| {
        world.run_for(ms(5000));
        residue::check(world, Fences::MayStay).is_ok()
    };
    world.settle().unwrap();
    assert!(is_tidy(&mut world));
    world.call(0, [Step::AwaitChange(X)]);
    assert!(!is_tidy(&mut world), "a call is parked");
    world.inflict(Fault::Isolate(NodeId(3)));
    world.complete(0, [Step::Set(X)]).unwrap();
    assert!(!is_tidy(&mut world), "a follower is behind");
    world.mend();
    assert!(is_tidy(&mut world));
}

#[test]
fn an_attempt_on_a_cut_is_whole_and_fresh_and_loses_no_write() {
    let failed = |why| End::Error(Error::Snapshot(why));
    for (ops, end, is_right) in [
        ([read(X, "a"), read(Y, "a")], End::Done, true),
        ([read(X, "a"), read(Y, "")], End::Abandoned, false),
        ([read(X, ""), read(Y, "")], End::Abandoned, false),
        ([read(X, "a"), write(Y, "b")], End::Abandoned, true),
        ([read(X, "a"), write(Y, "b")], End::Done, false),
        ([read(X, "a"), read(Y, "a")], failed(Failure::Expired), false),
        ([read(X, "a"), read(Y, "a")], failed(Failure::Lost(HostId(1))), false),
    ] {
        let mut story = Story::default();
        story.commit(1, 5, &[write(X, "a"), write(Y, "a")]);
        story.call(60_000, &ops, end.clone()).attempts[0].is_on_cut = true;
        assert_eq!(story.broken().is_none(), is_right, "{ops:?} {end:?}");
    }
}

/// One answer shows both bags empty, after an item has passed through them. The reader extends its view
/// to meet the first, and needs no further message to move on to the second.
#[test]
fn a_reader_is_placed_after_a_prefetched_answer_that_it_used_after_an_extension() {
    use Step::{Create, OrElse, Pop, Put, Read, Sleep};
    let mut world = World::ready(1, 2, 0).unwrap();
    let bag = || Create(HostId(1), Shape::Bag);
    let bags = world.create(0, [bag(), bag()]).unwrap();
    let (first, second) = (Items::Bag(bags[0]), Items::Bag(bags[1]));
    let try_both = || OrElse(vec![OrElse(vec![Pop(first)], vec![Pop(second)])], Vec::new());
    // This teaches the reader's session to ask for both at once.
    world.complete(1, [try_both()]).unwrap();
    world.call(1, [Read(Y), Sleep(ms(200)), try_both()]);
    world.complete(0, [Put(first)]).unwrap();
    world.complete(0, [Pop(first), Put(second)]).unwrap();
    world.complete(0, [Pop(second)]).unwrap();
    world.run_for(ms(1000));
    check::judge(&world.history()).unwrap();
}
