//! A commit whose votes are counted twice. Unless they are logged it has two timestamps, since a new leader votes afresh.

use tessel_sim::{Hardware, rules};
use tessel_wire::Format;
use tessel_wire::host::Vote;

use super::*;

fn asks(packet: &Packet, host: HostId, is_meant: fn(&Request) -> bool) -> bool {
    matches!(&packet.message, PeerMessage::ToHost(it) if it.host == host && is_meant(&it.request))
}

/// Host 1 learns the outcome by recovery, and goes on to other commits. The commit's own gateway
/// still lacks host 2's vote, and gets it from a new leader. If votes are not logged, the worker is then told a timestamp
/// at which what it read had long been overwritten. The commit's place is at its lowest timestamp, and
/// no one may see it on host 1 and miss it on host 2.
fn count_votes_twice(format: Format, are_logged: bool) {
    for (seed, writes_to_both) in (0..4).flat_map(|seed| [(seed, false), (seed, true)]) {
        let story = || {
            let mut world = World::ready_on(Hardware { format, ..Hardware::plain(6, 6) }, seed)?;
            // Messages within a node cannot be held, so the gateway has no replica of either host.
            let is_outside = |node: &NodeId| {
                [A, B].iter().all(|key| world.map().holders(key.host()).all(|it| it != *node))
            };
            let gateway = world.nodes().into_iter().find(is_outside).expect("one has neither");
            let worker = gateway.0 as usize - 1;
            let counter = Create(B.host(), Shape::One(Content::Count(0)));
            let counter = world.create(worker, [counter])?[0].head();
            world.complete(worker, [Set(A), Set(B)])?;
            world.run_for(ms(100));

            world.hold(move |it| {
                let is_yes = matches!(it.reply(), Some(Reply::Vote(Vote::Yes(_))));
                (it.from == NodeId(2) && it.to == gateway && is_yes)
                    || asks(it, B.host(), |request| matches!(request, Request::Decide(..)))
            });
            let on_b = if writes_to_both { Add(counter, 1) } else { Count(counter) };
            let late = world.call(worker, [Append(A), on_b]);
            world.run_for(ms(20));
            world.inflict(Fault::Cut(vec![ONE], vec![gateway]));
            let overwrite = world.complete(0, [Append(A)])?;

            // Host 2's next leader hears nothing of the timestamp that host 1 has applied.
            world.hold(|it| asks(it, A.host(), |it| matches!(it, Request::QueryAndFence(_))));
            world.inflict(Fault::PowerOff(NodeId(2)));
            let reader = world.call(0, [Read(A), Count(counter)]);
            world.run_until("the late answer", |world| the_call(world, late).end.is_some())?;
            world.run_for(ms(100));
            world.held().retain(|it| it.from == gateway);
            std::mem::take(world.held()).into_iter().for_each(|packet| world.pass(packet));
            world.run_for(ms(100));
            world.mend();
            world.run_until("the reader", |world| the_call(world, reader).end.is_some())?;

            let commit_of = |call| {
                let history = world.history();
                history.commits.values().rfind(|it| it.attempt.0 == call).unwrap().clone()
            };
            let (late, overwrite) = (commit_of(late), commit_of(overwrite));
            let (told, applied) = (late.verdicts[0].1.unwrap(), late.timestamp().unwrap());
            let overwritten = overwrite.timestamp().unwrap();
            assert!(applied < overwritten, "{late:?}");
            assert!(if are_logged { told == applied } else { overwritten < told }, "{late:?}");
            world.judge(Fences::MustGo)
        };
        story().unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        if writes_to_both {
            let verdict = rules::ReadWaitsForIntents.broken_in(story);
            assert!(verdict.is_err(), "the reader is in time to see half of the commit");
        }
    }
}

#[test]
fn a_commit_that_is_reported_with_a_later_timestamp_keeps_its_place() {
    rules::VotesAreLogged.broken_in(|| count_votes_twice(Format::NEWEST, false));
}

#[test]
fn a_recovery_logs_the_votes_that_it_counts() {
    count_votes_twice(Format::OLDEST, true);
    count_votes_twice(Format::NEWEST, true);
}
