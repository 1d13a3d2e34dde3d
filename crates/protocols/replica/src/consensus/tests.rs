//! One test for each place where the adapter goes beyond the crate's contract, under its number in the
//! adapter's header.

use tessel_wire::replica::ElectionKind;

use super::*;

const A: NodeId = NodeId(1);
const B: NodeId = NodeId(2);
const C: NodeId = NodeId(3);
const FOUNDED: Point = Point { term: Term(1), index: 1 };
/// The term of the first leader. Its first entry has index 2.
const LED: Term = Term(2);
const YES: Body = Body::Vote { binding: true, granted: true };

fn configuration(voters: &[NodeId], learners: &[NodeId]) -> Configuration {
    Configuration { voters: voters.to_vec(), learners: learners.to_vec(), ..Default::default() }
}

fn member(me: NodeId, configuration: &Configuration) -> Consensus {
    let log = Log::new(me, configuration.clone(), FOUNDED, Vec::new());
    let mut member = Consensus::new(me, Ballot::default(), log, 1 << 20);
    member.set_configuration(configuration);
    member
}

fn one_of_three(me: NodeId) -> Consensus {
    member(me, &configuration(&[A, B, C], &[]))
}

fn flush(member: &mut Consensus) {
    member.take_unwritten();
    member.note_flushed(member.end());
}

/// The leader of three, whose first entry is on every disk.
fn leader() -> Consensus {
    let mut leader = one_of_three(A);
    leader.campaign();
    leader.step(B, LED, Body::Vote { binding: false, granted: true });
    leader.step(B, LED, YES);
    flush(&mut leader);
    [B, C].into_iter().for_each(|node| leader.step(node, LED, Body::Appended { index: 2 }));
    leader.retain_messages(|_| false);
    leader
}

fn sent(member: &mut Consensus, to: NodeId) -> Vec<Body> {
    member.take_messages().filter(|message| message.0 == to).map(|(.., body)| body).collect()
}

/// For each append to `to`, the index that it follows and its number of entries.
fn appends(leader: &mut Consensus, to: NodeId) -> Vec<(u64, usize)> {
    let extent = |body| match body {
        Body::Append { after, entries, .. } => (after.index, entries.len()),
        other => panic!("{other:?} is not an append"),
    };
    sent(leader, to).into_iter().map(extent).collect()
}

fn request_vote(voter: &mut Consensus, term: Term) -> Vec<Body> {
    voter.step(C, term, Body::RequestVote { kind: ElectionKind::Election, end: voter.end() });
    sent(voter, C)
}

#[test]
fn _1_a_leader_counts_its_own_disk_only_once_it_is_flushed() {
    let mut leader = leader();
    let index = leader.propose(vec![0]);
    assert_eq!(leader.take_unwritten().len(), 1);
    leader.step(B, LED, Body::Appended { index });
    assert_eq!((leader.committed(), leader.progress(A).matched), (index - 1, index - 1));
    leader.note_flushed(leader.end());
    assert_eq!(leader.committed(), index);
}

#[test]
fn _2_a_configuration_decides_the_fate_of_its_own_entry() {
    let mut leader = leader();
    let index = leader.propose(vec![0]);
    flush(&mut leader);
    leader.set_configuration(&configuration(&[A, B], &[C]));
    leader.step(C, LED, Body::Appended { index });
    assert_eq!(leader.committed(), index - 1);
    leader.step(B, LED, Body::Appended { index });
    assert_eq!(leader.committed(), index);
}

#[test]
fn _3_a_replica_takes_a_snapshot_whose_configuration_leaves_it_out() {
    let others = configuration(&[A, B], &[]);
    let (mut newcomer, point) = (member(C, &others), Point { term: LED, index: 9 });
    assert!(!newcomer.is_voter());
    assert!(newcomer.restore(point, Some(&others)));
    newcomer.set_configuration(&others);
    assert!(!newcomer.is_voter());
    assert_eq!([newcomer.committed(), newcomer.flushed(), newcomer.applied()], [9; 3]);
    newcomer.step(A, LED, Body::Append { after: point, entries: Vec::new(), commit: 9 });
    assert_eq!(sent(&mut newcomer, A), [Body::Appended { index: 9 }]);
}

#[test]
fn _4_a_lease_ends_by_the_ticks_that_the_adapter_counts() {
    let mut follower = one_of_three(B);
    follower.set_silent_ticks(100);
    follower.step(A, LED, Body::Heartbeat { commit: 1, leaders_commit: 1 });
    assert_eq!(follower.silent_ticks(), 0);
    follower.set_silent_ticks(LEADER_LEASE_TICKS - 1);
    assert_eq!(request_vote(&mut follower, Term(3)), []);
    follower.set_silent_ticks(LEADER_LEASE_TICKS);
    assert_eq!(request_vote(&mut follower, Term(3)), [YES]);
}

#[test]
fn _5_a_learner_is_elected_by_a_majority_that_does_not_count_its_own_vote() {
    let mut learner = member(C, &configuration(&[A, B], &[C]));
    learner.campaign();
    for (voter, binding, stance) in [
        (A, false, Stance::PreCandidate),
        (B, false, Stance::Candidate),
        (A, true, Stance::Candidate),
        (B, true, Stance::Leader),
    ] {
        learner.step(voter, LED, Body::Vote { binding, granted: true });
        assert_eq!(learner.stance(), stance);
    }
}

#[test]
fn _6_a_replica_that_abstains_votes_only_in_later_terms() {
    let mut voter = one_of_three(B);
    voter.abstain(Term(5));
    assert_eq!(request_vote(&mut voter, Term(5)), [Body::Vote { binding: true, granted: false }]);
    assert_eq!(request_vote(&mut voter, Term(6)), [YES]);
}

#[test]
fn _7_a_follower_is_sent_what_it_has_lost_only_once_it_is_forgotten() {
    let (mut leader, lost) = (leader(), Body::Mismatch { index: 2, hint: FOUNDED });
    leader.step(B, LED, lost.clone());
    assert_eq!(appends(&mut leader, B), []);
    leader.forget(B);
    assert_eq!(leader.progress(B).matched, 0);
    leader.step(B, LED, lost);
    assert_eq!(appends(&mut leader, B), [(1, 1)]);
}

#[test]
fn _8_an_answer_without_news_leaves_it_to_the_adapter_to_end_a_probe() {
    for (sent, resumed) in [(None, (2, 2)), (Some(3), (3, 1))] {
        let mut leader = leader();
        (0..2).for_each(|_| _ = leader.propose(vec![0]));
        leader.step(B, LED, Body::Mismatch { index: 3, hint: Point { term: LED, index: 2 } });
        leader.step(B, LED, Body::Appended { index: 2 });
        assert_eq!(leader.progress(B).sending, Sending::Probes);
        leader.retain_messages(|_| false);
        leader.end_probe(B, sent);
        leader.send_append(B);
        assert_eq!(appends(&mut leader, B), [resumed]);
    }
}

#[test]
fn _9_an_empty_append_keeps_its_place_in_an_outbox_from_which_others_are_dropped() {
    let mut leader = leader();
    let index = leader.propose(vec![0]);
    leader.send_empty_append(B, index);
    leader.retain_messages(|node| node != C);
    assert_eq!(leader.raft.msgs.len(), 2);
    assert_eq!(appends(&mut leader, B), [(index - 1, 1), (index, 0)]);
}

#[test]
fn _10_a_window_of_none_holds_entries_back_until_it_is_opened() {
    let mut leader = leader();
    leader.set_window(C, 0);
    (0..3).for_each(|_| _ = leader.propose(vec![0]));
    assert_eq!(appends(&mut leader, C), []);
    leader.set_window(C, APPENDS_IN_FLIGHT);
    leader.send_append(C);
    assert_eq!(appends(&mut leader, C), [(2, 3)]);
}

#[test]
fn _11_raft_sends_no_snapshot_and_goes_on_after_the_adapters() {
    let mut leader = leader();
    leader.note_applied(2);
    leader.trim(2, 0);
    leader.forget(C);
    leader.step(C, LED, Body::Mismatch { index: 2, hint: FOUNDED });
    assert_eq!(appends(&mut leader, C), []);
    leader.begin_snapshot(C, 2);
    leader.propose(vec![0]);
    assert_eq!(
        (leader.progress(C).sending, appends(&mut leader, C)),
        (Sending::Snapshot(2), vec![])
    );
    leader.end_snapshot(C);
    assert_eq!(appends(&mut leader, C), [(2, 1)]);
}

#[test]
fn _12_a_vote_that_is_taken_back_elects_no_one_and_the_others_still_count() {
    let [d, e] = [4, 5].map(NodeId);
    let mut candidate = member(A, &configuration(&[A, B, C, d, e], &[]));
    candidate.campaign();
    for node in [B, C] {
        candidate.step(node, LED, Body::Vote { binding: false, granted: true });
    }
    candidate.step(B, LED, YES);
    candidate.forget_vote(B);
    candidate.step(C, LED, YES);
    assert_eq!(candidate.stance(), Stance::Candidate);
    candidate.step(d, LED, YES);
    assert_eq!(candidate.stance(), Stance::Leader);
}
