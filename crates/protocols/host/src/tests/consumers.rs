//! Consumers that pass over an empty bag, and the puts that they meet there.

use super::*;

const RUSH: Key = VarId { host: HOST, maker: 1, serial: 3 }.head();

/// `RUSH` is empty, and `BAG` has one item.
fn with_two_bags() -> Bench {
    let mut b = Bench::new();
    for bag in [RUSH, BAG] {
        b.speculative.begin_transaction(0);
        b.speculative.mutation(Mutation::Create(bag.var, Shape::Bag, Timestamp(1)));
    }
    put(&mut b, 2, BAG);
    b
}

fn put(b: &mut Bench, n: u64, bag: Key) {
    let part = Part { writes: vec![Write::Put(bag.var, Value::default())], ..Part::default() };
    let (id, priority) = (TxId::new(Timestamp(n), SessionId(1), [HOST]), priority(n));
    let proposal = Proposal { id, priority, hosts: vec![HOST], part, members: Vec::new() };
    b.send(n, Request::Commit(proposal.into()));
}

fn take_from_either(b: &mut Bench, request: u64, call: u64) {
    let wants = [(RUSH, Want::Item { taken: Taken::default() }), (BAG, Want::SpeculativeTake)];
    let asks = wants.map(|(key, want)| Ask { key, want, lock: Lock::None }).into();
    b.send(
        request,
        Request::Query(priority(call), Query::Read { asks, at: Timestamp::NEVER }.into()),
    );
}

#[test]
fn a_consumer_waits_for_an_older_put_rather_than_see_an_empty_bag() {
    let mut b = with_two_bags();
    take_from_either(&mut b, 10, 10);
    put(&mut b, 11, RUSH);
    b.ask(12, RUSH, Want::Item { taken: Taken::default() }, Lock::None);
    assert_eq!([11, 12].map(|n| b.reply(n)), [None; 2]);
    let awaited = Vec::from_iter(b.leader.awaited(b.now));
    assert_eq!(awaited, [Awaited { key: RUSH, count: 2, longest_us: 2000 }]);
    b.send(0, Request::Leave(priority(10)));
    assert!(matches!(b.count_read_by(12), Some(Found::Item { .. })));
}

#[test]
fn a_consumer_that_asks_again_no_longer_keeps_a_bag_empty() {
    let mut b = with_two_bags();
    take_from_either(&mut b, 10, 10);
    put(&mut b, 11, RUSH);
    assert_eq!(b.reply(11), None);
    let asks =
        vec![Ask { key: RUSH, want: Want::Item { taken: Taken::default() }, lock: Lock::None }];
    b.send(12, Request::Query(priority(10), Query::Read { asks, at: Timestamp::NEVER }.into()));
    assert!(matches!(b.reply(11), Some(Reply::Vote(Vote::Committed(_)))));
}

#[test]
fn a_consumer_that_also_locks_the_empty_bag_does_not_wake_itself_for_ever() {
    let mut b = with_two_bags();
    b.ask(10, RUSH, Want::Lock(Access::CHANGE), Lock::Shared);
    let asks = vec![
        Ask { key: RUSH, want: Want::Lock(Access::CHANGE), lock: Lock::Shared },
        Ask { key: RUSH, want: Want::Item { taken: Taken::default() }, lock: Lock::None },
    ];
    b.send(11, Request::Query(priority(11), Query::Read { asks, at: Timestamp::NEVER }.into()));
    b.send(0, Request::Leave(priority(10)));
    assert!(matches!(b.reply(11), Some(Reply::Answer(Answer::Read { .. }))));
}

/// Whenever the count can be read the only item is being taken, and whenever an item is free the count has a voted intent.
#[test]
fn a_reader_that_is_blocked_and_queued_by_turns_is_not_starved() {
    let is_answered = || {
        let mut b = with_two_bags();
        let take = || Want::Item { taken: Taken::default() };
        let asks = [(COUNT, Want::Exact), (BAG, take())];
        let asks = asks.map(|(key, want)| Ask { key, want, lock: Lock::None }).into();
        b.prepare(1000, Write::Add(COUNT, 1));
        b.send(3, Request::Query(priority(3), Query::Read { asks, at: Timestamp::NEVER }.into()));
        (1000..2000).step_by(10).any(|n| {
            b.ask(n + 1, BAG, take(), Lock::None);
            let Some(&Found::Item { index, .. }) = b.count_read_by(n + 1) else {
                return b.reply(3).is_some();
            };
            b.prepare(n + 1, Write::Take(BAG.var.at(index)));
            b.decide(n);
            b.prepare(n + 10, Write::Add(COUNT, 1));
            put(&mut b, n + 2, BAG);
            b.decide(n + 1);
            b.reply(3).is_some()
        })
    };
    let results = [is_answered(), crate::rules::OldReadersKeepBarriers.broken_in(is_answered)];
    assert_eq!(results, [true, false]);
}
