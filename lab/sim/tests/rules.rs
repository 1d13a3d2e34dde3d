//! Each safety rule, and a run that keeps every promise only while the rule is on.
//!
//! Where random faults soon expose a missing rule, the test searches seeds. The other tests are
//! stories. Worker `i` starts on node `i + 1`, and hosts are led by their homes.

use std::collections::HashSet;
use std::fs;
use std::path::Path;
use std::time::Duration;

use rayon::prelude::*;
use tessel_base::Rule;
use tessel_sim::Step::*;
use tessel_sim::check::residue::Fences;
use tessel_sim::check::{Promise, Verdict};
use tessel_sim::model::{Act, Op};
use tessel_sim::rules;
use tessel_sim::{Comeback, Fault, Options, Packet, Step, Weather, World, ms, run};
use tessel_wire::host::Request;
use tessel_wire::peer::PeerMessage;
use tessel_wire::{Content, HostId, Key, NodeId, Query, Shape, Value, VarId};

const A: Key = VarId::root(HostId(1)).at(0);
const A2: Key = VarId::root(HostId(1)).at(1);
const B: Key = VarId::root(HostId(2)).at(0);
const ONE: NodeId = NodeId(1);
const TWO: NodeId = NodeId(2);
/// More than any two clocks differ by at the start.
const FAR: Duration = Duration::from_secs(1_000_000);

/// A story that merely failed to set up its situation would break some other promise.
fn is_wrong_answer(verdict: &Verdict) -> bool {
    use Promise::*;
    verdict.as_ref().is_err_and(|it| match it.promise {
        Reclaimed => it.to_string().contains("outlived an override, and was deleted"),
        other => matches!(other, Saved | InOrder | Consistent | Woken),
    })
}

/// Each of these shows in about one seed in a hundred or more, so no lucky seed is needed.
fn seeds_need(rule: Rule) {
    seeds_with_options_need(rule, Options::default());
}

fn seeds_with_options_need(rule: Rule, sound: Options) {
    let options = Options { broken: Some(rule), ..sound };
    let fails = |&seed: &u64| is_wrong_answer(&run(seed, options).verdict);
    let seed = (0..3000).into_par_iter().find_any(fails).expect("no seed noticed");
    run(seed, sound).verdict.unwrap_or_else(|it| panic!("seed {seed}: {it}"));
}

/// The story does not depend on the delays, so it is run with several.
fn story_needs(rule: Rule, nodes: usize, story: impl Fn(&mut World) -> Verdict) {
    for seed in 0..8 {
        let tell = || {
            let mut world = World::ready(nodes, 3, seed)?;
            story(&mut world)?;
            world.judge(Fences::MayStay)
        };
        tell().unwrap_or_else(|violation| panic!("with the rule on, seed {seed}: {violation}"));
        let verdict = rule.broken_in(tell);
        assert!(is_wrong_answer(&verdict), "with the rule off, seed {seed}: {verdict:?}");
    }
}

/// Runs a transaction, and gives what follows from it a moment to be logged.
fn transact(world: &mut World, worker: usize, steps: impl Into<Vec<Step>>) -> Verdict {
    world.complete(worker, steps)?;
    world.run_for(ms(20));
    Ok(())
}

/// Starts a transaction, and lets it get as far as it can.
fn begin(world: &mut World, worker: usize, steps: impl Into<Vec<Step>>) {
    world.call(worker, steps);
    world.run_for(ms(20));
}

fn power_cycle(world: &mut World, node: NodeId) {
    world.inflict(Fault::PowerOff(node));
    world.inflict(Fault::Restart(node, Comeback::Intact));
}

/// Puts host 2's clock far ahead of the others', and stops requests from carrying it to them.
fn set_host_two_ahead(world: &mut World) -> Verdict {
    world.inflict(Fault::Weather(Weather { muffles_clocks: true, ..Weather::default() }));
    world.inflict(Fault::Skew(TWO, FAR, 1000));
    transact(world, 1, [Set(B.var.at(9))])
}

/// Almost stops node 1's clock, so that it believes that it leads for as long as the story needs.
fn slow_node_one(world: &mut World, leap: Duration) {
    world.inflict(Fault::Skew(ONE, leap, 10));
}

/// Host 1's first leader keeps running, cut off, while the next one changes `A`. Worker 0's last
/// call is `reads`. If that takes one round, the first read of its next call arrives already
/// confirmed.
fn depose_unawares(world: &mut World, reads: &[Step]) -> Verdict {
    transact(world, 0, [Set(A)])?;
    world.run_for(ms(1200));
    slow_node_one(world, ms(0));
    transact(world, 0, reads)?;
    world.inflict(Fault::Isolate(ONE));
    transact(world, 1, [Set(A)])
}

/// The only replica of host 1 applies a commit, and its disk never gets to it.
fn commit_ahead_of_disk(world: &mut World) -> Verdict {
    transact(world, 0, [Set(A.var.at(9))])?;
    world.inflict(Fault::StallDisk(ONE, ms(5000)));
    begin(world, 0, [Set(A), Set(A2)]);
    Ok(())
}

/// A commit is so slow that its gateway gives up on it, and the call commits by another attempt.
fn overtaken_commit(world: &mut World) -> Verdict<Packet> {
    world.hold(|packet| matches!(packet.request(), Some(Request::Commit(_) | Request::Prepare(_))));
    begin(world, 0, [Set(B)]);
    let slow = world.held().remove(0);
    world.settle()?;
    Ok(slow)
}

// Reading.

#[test]
fn read_waits_for_intents() {
    seeds_need(rules::ReadWaitsForIntents);
}

#[test]
fn confirm_waits_for_intents() {
    seeds_need(rules::ConfirmWaitsForIntents);
}

/// One commit creates an array at host 1 and sets `B`, and host 1 is slow to hear that it is decided. A
/// reader that had found one of the array's elements missing goes on to read the new `B`.
#[test]
fn missing_reads_the_head() {
    story_needs(rules::MissingReadsTheHead, 2, |world| {
        let array = Shape::Array { len: 2, fill: Content::Value(Value::default()) };
        transact(world, 1, [Make(A.host())])?;
        let last = world.history().handles.last().expect("one was made").var;
        let element = VarId { serial: last.serial + 1, ..last }.at(1);
        begin(world, 0, [Catch(vec![Read(element)], vec![]), Sleep(ms(35)), Read(B)]);
        world.hold(|packet| {
            packet.to == ONE && matches!(packet.request(), Some(Request::Decide(..)))
        });
        transact(world, 1, [Create(A.host(), array), Set(B)])?;
        world.run_for(ms(20));
        world.release();
        Ok(())
    });
}

#[test]
fn a_call_that_waits_for_a_missing_variable_is_woken_by_its_creation() {
    for index in [0, 1] {
        let world = &mut World::ready(2, 3, 0).unwrap();
        let array = Shape::Array { len: 2, fill: Content::Value(Value::default()) };
        transact(world, 0, [Make(A.host())]).unwrap();
        let last = world.history().handles.last().expect("one was made").var;
        let element = VarId { serial: last.serial + 1, ..last }.at(index);
        begin(world, 1, [Catch(vec![Read(element)], vec![Retry]), Set(B)]);
        world.run_for(ms(100));
        transact(world, 0, [Create(A.host(), array)]).unwrap();
        world.run_for(ms(1000));
        world.judge(Fences::MayStay).unwrap();
    }
}

/// That element will never exist, whatever becomes of element 0.
#[test]
fn a_call_that_waits_beyond_the_end_of_an_array_is_never_woken() {
    let world = &mut World::ready(2, 3, 0).unwrap();
    let array = Shape::Array { len: 2, fill: Content::Value(Value::default()) };
    transact(world, 0, [Make(A.host())]).unwrap();
    let last = world.history().handles.last().expect("one was made").var;
    let var = VarId { serial: last.serial + 1, ..last };
    transact(world, 0, [Create(A.host(), array)]).unwrap();
    begin(world, 1, [Catch(vec![Read(var.at(2))], vec![Retry])]);
    world.run_for(ms(100));
    transact(world, 0, [Set(var.head())]).unwrap();
    world.run_for(ms(100));
    assert_eq!(world.history().calls[2].attempts.len(), 1);
}

/// The real scheduler never chooses an item that is being taken, so only a random one shows this.
#[test]
fn item_read_waits_for_intents() {
    let options = Options { random_scheduler: true, ..Options::default() };
    seeds_with_options_need(rules::ItemReadWaitsForIntents, options);
}

#[test]
fn intervals_overlap() {
    seeds_need(rules::IntervalsOverlap);
}

/// `A` is written after `B`, but with a lower timestamp. So the old `B` and the new `A` share a timestamp.
#[test]
fn earlier_answers_are_confirmed() {
    story_needs(rules::EarlierAnswersAreConfirmed, 3, |world| {
        transact(world, 0, [Set(A2)])?;
        set_host_two_ahead(world)?;
        begin(world, 2, [Read(B), Sleep(ms(200)), Read(A)]);
        transact(world, 1, [Set(B)])?;
        transact(world, 0, [Set(A)])?;
        world.run_for(ms(1000));
        Ok(())
    });
}

/// The count is zero for just as long as `B` has the value that the body is about to be shown.
#[test]
fn extremes_are_noted() {
    story_needs(rules::ExtremesAreNoted, 3, |world| {
        let count = world.create(0, [Create(HostId(1), Shape::One(Content::Count(1)))])?[0].head();
        begin(world, 2, [Take(count, 1), Sleep(ms(100)), Read(B)]);
        transact(world, 0, [Deduct(count, 1), Set(B)])?;
        hold_next_extension(world);
        transact(world, 0, [Add(count, 1), Set(B)])?;
        world.release();
        world.run_for(ms(1000));
        Ok(())
    });
}

fn hold_next_extension(world: &mut World) {
    world.hold(|it| {
        it.from == NodeId(3)
            && matches!(it.request(), Some(Request::Query(_, it)) if matches!(**it, Query::Extend { .. }))
    });
    world.run_for(ms(100));
    assert!(!world.held().is_empty(), "the body must wait for its extension");
}

/// The same, but only in real time. Both changes of the count have lower timestamps than those of `B`.
#[test]
fn earlier_answers_never_lapsed() {
    story_needs(rules::EarlierAnswersNeverLapsed, 3, |world| {
        let count = world.create(0, [Create(HostId(1), Shape::One(Content::Count(1)))])?[0].head();
        set_host_two_ahead(world)?;
        begin(world, 2, [Take(count, 1), Sleep(ms(100)), Read(B), Fail]);
        transact(world, 0, [Take(count, 1)])?;
        transact(world, 1, [Set(B)])?;
        hold_next_extension(world);
        transact(world, 1, [Set(B)])?;
        transact(world, 0, [Add(count, 1)])?;
        world.release();
        world.run_for(ms(1000));
        Ok(())
    });
}

/// Host 1 confirms `A` up to `B`'s far later version, and then accepts a commit below that.
#[test]
fn confirm_raises_clock() {
    story_needs(rules::ConfirmRaisesClock, 2, |world| {
        set_host_two_ahead(world)?;
        transact(world, 1, [Set(B)])?;
        begin(world, 1, [Read(A), Read(B), Sleep(ms(100)), Read(A2)]);
        transact(world, 0, [Set(A), Set(A2)])?;
        world.run_for(ms(100));
        Ok(())
    });
}

/// The write of `A` must follow the commit that read `A`. With a lower timestamp, a reader could
/// see the write without that commit.
#[test]
fn decision_raises_clock() {
    story_needs(rules::DecisionRaisesClock, 3, |world| {
        // A worker's first commit also enrols it, and that query would carry its clock to host 1.
        [0, 2].into_iter().try_for_each(|worker| transact(world, worker, [Set(A2)]))?;
        set_host_two_ahead(world)?;
        begin(world, 1, [Read(B), Sleep(ms(200)), Read(A)]);
        transact(world, 2, [Read(A), Set(B)])?;
        transact(world, 0, [Set(A)])?;
        world.run_for(ms(200));
        Ok(())
    });
}

/// Host 1 confirms `A` up to a high timestamp, restarts with a low clock, and commits below it.
#[test]
fn clock_under_bound() {
    story_needs(rules::ClockUnderBound, 2, |world| {
        world.inflict(Fault::Skew(ONE, FAR, 1000));
        transact(world, 0, [Read(A)])?;
        begin(world, 0, [Read(A), Sleep(ms(2000)), Read(B)]);
        power_cycle(world, ONE);
        transact(world, 1, [Set(A), Set(B)])
    });
}

/// One half of a commit is read before a crash drops it, and the other half after.
#[test]
fn one_term_per_host() {
    story_needs(rules::OneTermPerHost, 1, |world| {
        commit_ahead_of_disk(world)?;
        begin(world, 1, [Read(A), Sleep(ms(100)), Read(A2)]);
        world.inflict(Fault::KillWorker(0));
        power_cycle(world, ONE);
        Ok(())
    });
}

/// Two calls are woken together, and the first reads `B` at once. `B` is then overwritten, and only
/// after that does the second call read `A2` and then `B`. It must not get the first call's answer.
///
/// The stale value fits the rest of the attempt, and the attempt then fails validation. So none of
/// the checkers objects, and the story looks at what the body read.
#[test]
fn shared_reads_are_fresh() {
    for seed in 0..8 {
        let reads_stale_value = || -> Verdict<bool> {
            let mut world = World::ready(3, 3, seed)?;
            world.call(2, [AwaitChange(A), Read(B)]);
            let late = world.call(2, [AwaitChange(A), Sleep(ms(200)), Read(A2), Read(B)]);
            world.run_for(ms(100));
            world.complete(0, [Set(A)])?;
            world.run_for(ms(100));
            world.complete(1, [Set(B)])?;
            world.run_until("the late call", |world| world.history().calls[late].end.is_some())?;
            world.judge(Fences::MayStay)?;
            let is_stale =
                |op: &Op| matches!(op, Op::On(B, Act::Read(it)) if it.bytes().is_empty());
            Ok(world.history().calls[late].attempts.iter().flat_map(|it| &it.ops).any(is_stale))
        };
        assert!(!reads_stale_value().unwrap(), "with the rule on, seed {seed}");
        let with_rule_off = rules::SharedReadsAreFresh.broken_in(reads_stale_value);
        assert!(with_rule_off.unwrap(), "with the rule off, seed {seed}");
    }
}

// Committing.

#[test]
fn vote_waits_for_disk() {
    seeds_need(rules::VoteWaitsForDisk);
}

#[test]
fn confirm_waits_for_disk() {
    story_needs(rules::ConfirmWaitsForDisk, 1, |world| {
        commit_ahead_of_disk(world)?;
        begin(world, 1, [Read(A)]);
        power_cycle(world, ONE);
        Ok(())
    });
}

#[test]
fn wake_waits_for_disk() {
    story_needs(rules::WakeWaitsForDisk, 1, |world| {
        begin(world, 1, [AwaitChange(A)]);
        commit_ahead_of_disk(world)?;
        power_cycle(world, ONE);
        Ok(())
    });
}

/// The watch comes from a node that is not yet a subscriber, while the host's log is making no progress.
#[test]
fn durable_versions_go_ahead() {
    story_needs(rules::DurableVersionsGoAhead, 3, |world| {
        world.hold(|packet| matches!(packet.request(), Some(Request::Watch(_))));
        let call = world.call(1, [AwaitChange(A)]);
        world.run_for(ms(50));
        transact(world, 0, [Set(A)])?;
        [ONE, TWO].into_iter().for_each(|node| world.inflict(Fault::StallDisk(node, ms(500))));
        world.release();
        world.run_for(ms(300));
        match world.history().calls[call].attempts.len() {
            1 => Promise::Woken.broken("a durable change waited for the log".into()),
            _ => Ok(()),
        }
    });
}

#[test]
fn confirm_uses_read_index() {
    for reads in [&[Read(A), Read(A2)][..], &[Read(A)]] {
        story_needs(rules::ConfirmUsesReadIndex, 3, |world| {
            depose_unawares(world, reads)?;
            begin(world, 0, [Read(A)]);
            Ok(())
        });
    }
}

#[test]
fn error_is_confirmed() {
    story_needs(rules::ErrorIsConfirmed, 3, |world| {
        depose_unawares(world, &[Read(A), Read(A2)])?;
        begin(world, 0, [Read(A), Fail]);
        Ok(())
    });
    // Here the read arrives already confirmed, so the error depends on that confirmation instead.
    story_needs(rules::ConfirmUsesReadIndex, 3, |world| {
        depose_unawares(world, &[Read(A)])?;
        begin(world, 0, [Read(A), Fail]);
        Ok(())
    });
}

#[test]
fn reads_leave_intents() {
    seeds_need(rules::ReadsLeaveIntents);
}

#[test]
fn fence_before_no() {
    story_needs(rules::FenceBeforeNo, 2, |world| {
        let slow = overtaken_commit(world)?;
        world.pass(slow);
        Ok(())
    });
}

/// As above, but it arrives after its fence has been swept.
#[test]
fn watermark_refuses() {
    story_needs(rules::WatermarkRefuses, 2, |world| {
        let slow = overtaken_commit(world)?;
        world.run_for(ms(30_000));
        world.pass(slow);
        Ok(())
    });
}

#[test]
fn prepare_once() {
    seeds_need(rules::PrepareOnce);
}

#[test]
fn only_unsent_are_handed_back() {
    let options = Options { hand_backs: true, ..Options::default() };
    seeds_with_options_need(rules::OnlyUnsentAreHandedBack, options);
}

#[test]
fn stuck_is_no_outcome() {
    let options = Options { hand_backs: true, ..Options::default() };
    seeds_with_options_need(rules::StuckIsNoOutcome, options);
}

#[test]
fn guesses_are_borne_out() {
    let options = Options { guesses: true, ..Options::default() };
    seeds_with_options_need(rules::GuessesAreBorneOut, options);
}

#[test]
fn guesses_overlap() {
    let options = Options { guesses: true, ..Options::default() };
    seeds_with_options_need(rules::GuessesOverlap, options);
}

#[test]
fn guesses_are_conditions() {
    let options = Options { guesses: true, ..Options::default() };
    seeds_with_options_need(rules::GuessesAreConditions, options);
}

#[test]
fn assumptions_are_checked() {
    seeds_with_options_need(
        rules::AssumptionsAreChecked,
        Options { kinds: true, ..Options::default() },
    );
}

#[test]
fn assumptions_overlap() {
    seeds_with_options_need(
        rules::AssumptionsOverlap,
        Options { kinds: true, ..Options::default() },
    );
}

#[test]
fn fields_need_their_record() {
    seeds_with_options_need(
        rules::FieldsNeedTheirRecord,
        Options { kinds: true, ..Options::default() },
    );
}

#[test]
fn presumed_field_is_checked() {
    seeds_with_options_need(
        rules::PresumedFieldIsChecked,
        Options { kinds: true, ..Options::default() },
    );
}

#[test]
fn deposed_says_unknown() {
    seeds_need(rules::DeposedSaysUnknown);
}

#[test]
fn remember_for_worker() {
    seeds_need(rules::RememberForWorker);
}

#[test]
fn remember_for_hosts() {
    seeds_need(rules::RememberForHosts);
}

/// A deposed leader still holds a prepare that has long been committed and forgotten. It asks, is
/// told that there is no record, and would drop its intents and show `A` without the commit.
#[test]
fn absence_uses_read_index() {
    story_needs(rules::AbsenceUsesReadIndex, 3, |world| {
        transact(world, 2, [Set(A), Set(B)])?;
        world.run_for(ms(1200));
        slow_node_one(world, ms(0));
        world.hold(|packet| {
            packet.to == ONE && matches!(packet.request(), Some(Request::Decide(..)))
        });
        transact(world, 2, [Set(A), Set(B)])?;
        world.hold(|packet| {
            let among_replicas = matches!(packet.message, PeerMessage::Replica(HostId(1), _));
            among_replicas && [packet.from, packet.to].contains(&ONE)
        });
        world.run_for(ms(4000));
        // The old leader stops hearing from the commit's gateway, pings it in vain, and then asks
        // by itself.
        world.hold(|it| it.to == ONE && it.from == NodeId(3) && it.reply().is_none());
        for _ in 0..2 {
            slow_node_one(world, tessel_base::timing::MAX_TIMEOUT);
            world.run_for(ms(20));
        }
        begin(world, 0, [Read(B), Read(A)]);
        Ok(())
    });
}

#[test]
fn escrow() {
    seeds_need(rules::Escrow);
}

// Batches. The model check has the rules for their members.

/// Makes these calls of node 3 all lose `A` to a slow call. They then commit as a batch.
fn line_up(world: &mut World, bodies: &[Vec<Step>]) -> Verdict {
    let holder = world.call(0, [Read(A), Sleep(ms(60)), Append(A)]);
    // This sets the worker's clock, so that its priorities are the younger. It takes two rounds, so
    // that the first call's read does not wait to be confirmed, and the calls queue in their order.
    world.call(2, [Read(A), Read(A2)]);
    world.run_for(ms(10));
    world.complete(1, [Set(A)])?;
    world.run_until("a rerun", |world| world.history().calls[holder].attempts.len() == 2)?;
    // Each call has time to lose its first attempt and queue, so that a shorter one cannot overtake it.
    for steps in bodies {
        world.call(2, steps.clone());
        world.run_for(ms(5));
    }
    // The calls are queued by now, and the slow one is still far from its commit.
    world.run_for(ms(40 - 4 * bodies.len() as u64));
    Ok(())
}

/// An older call commits on two hosts while the batch has read only one. The last call is then
/// shown a speculative value that was computed from the old value, beside the new one.
#[test]
fn snapshot_is_one_state() {
    const C: Key = VarId::root(HostId(3)).at(0);
    story_needs(rules::SnapshotIsOneState, 3, |world| {
        transact(world, 1, [Set(A2), Set(C)])?;
        // Its age counts only once it has lost a first attempt, on something else.
        let first = OrElse(vec![AwaitChange(B), Fail], vec![Sleep(ms(10)), Append(B)]);
        world.call(1, [Catch(vec![first], vec![Sleep(ms(138)), Set(A2), Set(C)])]);
        world.run_for(ms(2));
        world.complete(0, [Set(B)])?;
        let bodies = [vec![Append(A)], vec![Append(A), Read(C)], vec![Append(A), Read(A2)]];
        line_up(world, &bodies)?;
        world.hold(|packet| {
            packet.from == NodeId(3) && matches!(packet.request(), Some(Request::Query(..)))
        });
        world.run_for(ms(50));
        world.release();
        Ok(())
    });
}

/// The third call sees `B` beside the others' new `A`, and leaves. `B` changes while the batch is on its way.
#[test]
fn batch_validates_what_it_shows() {
    story_needs(rules::BatchValidatesWhatItShows, 3, |world| {
        world.hold(
            |packet| matches!(packet.request(), Some(Request::Commit(it) | Request::Prepare(it)) if !it.members.is_empty()),
        );
        let first = vec![Append(A), Append(B)];
        let fickle = Catch(vec![OrElse(vec![AwaitChange(A), Fail], first)], vec![]);
        line_up(world, &[vec![Append(A)], vec![Append(A)], vec![ReadMany(vec![A, B]), fickle]])?;
        world.run_for(ms(162));
        world.call(1, [Set(B)]);
        world.run_for(ms(50));
        world.release();
        Ok(())
    });
}

/// The second call reads on after its speculative value, whose batch never arrives.
#[test]
fn speculative_values_come_alone() {
    story_needs(rules::SpeculativeValuesComeAlone, 3, |world| {
        world.hold(
            |packet| matches!(packet.request(), Some(Request::Commit(it) | Request::Prepare(it)) if !it.members.is_empty()),
        );
        let fickle =
            Catch(vec![OrElse(vec![AwaitChange(A), Fail], vec![Append(A)])], vec![Read(A2)]);
        line_up(world, &[vec![Append(A), Append(A2)], vec![fickle], vec![Append(A)]])?;
        world.run_for(ms(162));
        world.release();
        Ok(())
    });
}

/// The second call is too slow for its batch, and the third goes ahead of it.
#[test]
fn speculative_value_is_checked() {
    story_needs(rules::SpeculativeValueIsChecked, 3, |world| {
        let slow = vec![Read(A), Sleep(ms(45)), Append(A)];
        line_up(world, &[vec![Append(A)], slow, vec![Append(A)]])
    });
}

// Rejoining. The replica's own tests have stories for these rules and the rest.

#[test]
fn ask_before_voting() {
    seeds_need(rules::AskBeforeVoting);
}

#[test]
fn back_no_one_behind() {
    seeds_need(rules::BackNoOneBehind);
}

#[test]
fn earlier_runs_are_ignored() {
    let options = Options { twins: true, ..Options::default() };
    seeds_with_options_need(rules::EarlierRunsAreIgnored, options);
}

#[test]
fn runs_are_saved_first() {
    seeds_with_options_need(
        rules::RunsAreSavedFirst,
        Options { twins: true, ..Options::default() },
    );
}

#[test]
fn replaced_folders_are_retired() {
    let options = Options { twins: true, ..Options::default() };
    seeds_with_options_need(rules::ReplacedFoldersAreRetired, options);
}

#[test]
fn override_needs_ended_runs() {
    let options = Options { twins: true, ..Options::default() };
    seeds_with_options_need(rules::OverrideNeedsEndedRuns, options);
}

#[test]
fn decider_is_asked_last() {
    seeds_need(rules::DeciderIsAskedLast);
}

#[test]
fn answers_carry_all_runs() {
    let options = Options { twins: true, ..Options::default() };
    seeds_with_options_need(rules::AnswersCarryAllRuns, options);
}

/// The text of every test under `path`: whole files in a `tests` folder or module, and other files
/// from their first `#[test]` on.
fn tests_under(path: &Path, is_test: bool) -> String {
    let is_test = is_test || path.file_stem().is_some_and(|stem| stem == "tests");
    if path.is_dir() {
        let entries = fs::read_dir(path).unwrap();
        return entries.map(|entry| tests_under(&entry.unwrap().path(), is_test)).collect();
    }
    if path.extension().is_none_or(|extension| extension != "rs") {
        return String::new();
    }
    let text = fs::read_to_string(path).unwrap();
    let start = if is_test { 0 } else { text.find("#[test]").unwrap_or(text.len()) };
    text[start..].to_owned()
}

#[test]
fn every_rule_is_switched_off_by_a_test() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let tests = ["crates", "lab"].map(|folder| tests_under(&root.join(folder), false)).concat();
    let code = tests.lines().filter(|line| !line.trim_start().starts_with("//"));
    let words: HashSet<_> =
        code.flat_map(|line| line.split(|c: char| !c.is_alphanumeric())).collect();
    let mut untested: Vec<_> = rules::ALL.concat().iter().map(|rule| format!("{rule:?}")).collect();
    untested.retain(|name| !words.contains(name.as_str()));
    assert!(untested.is_empty(), "no test shows that these rules are needed: {untested:?}");
}

#[test]
fn watches_are_leases() {
    seeds_with_options_need(
        rules::WatchesAreLeases,
        Options { splits: true, ..Options::default() },
    );
}

#[test]
fn trees_need_their_rules() {
    use rules::*;
    for rule in [
        RangesRelyOnLeaves,
        DrainsShutInboxes,
        InboxesAreWeighed,
        DrainsOmitRemovals,
        TakenEntriesUseRoom,
        RangesAreReadAgain,
    ] {
        seeds_with_options_need(rule, Options { trees: true, ..Options::default() });
    }
}

#[test]
fn deferred_operations_need_their_rules() {
    use rules::*;
    for rule in
        [PassedSourcesStayEmpty, GuardsAreLookedAt, GuardedClaimsCommute, ClaimsFollowTheirLook]
    {
        seeds_with_options_need(rule, Options { deferred: true, ..Options::default() });
    }
}

#[test]
fn the_feed_needs_its_rules() {
    use rules::*;
    for rule in [
        StampsAreLoggedReadings,
        MarksAwaitDecisions,
        FeedShowsOnlyDurable,
        CutsRaiseClocks,
        CountsFollowTheFeed,
        TrimsFollowReads,
    ] {
        seeds_with_options_need(rule, Options { feed: true, ..Options::default() });
    }
    seeds_with_options_need(
        MarksAwaitLooks,
        Options { feed: true, deferred: true, ..Options::default() },
    );
}

#[test]
fn an_override_that_loses_data_needs_its_rules() {
    use rules::*;
    for rule in [OverridesSkipTerms, OverridesVoidLists, OverridesVoidCopies, OverridesArePassedOn]
    {
        seeds_with_options_need(rule, Options { kinds: true, ..Options::default() });
    }
    seeds_with_options_need(OverridesReenrol, Options { kinds: true, ..Options::default() });
}

/// Without the rule, a follower that is lent fetches the same variables for ever, and garbage stays.
#[test]
fn a_follower_that_is_lent_wakes_what_it_has_fetched() {
    let options = Options { broken: Some(rules::FetchedVariablesWakeAtOnce), ..Options::default() };
    let keeps_garbage =
        |&seed: &u64| run(seed, options).verdict.is_err_and(|it| it.promise == Promise::Reclaimed);
    let always_lending = (0..1000).into_par_iter().map(|nth| 7 * nth);
    let seed = always_lending.find_any(keeps_garbage).expect("no seed noticed");
    run(seed, Options::default()).verdict.unwrap_or_else(|it| panic!("seed {seed}: {it}"));
}
