//! Tests that the check of reclaiming rejects records that violate it.

use tessel::HostId;
use tessel_wire::VarId;

use super::*;
use crate::chain::Action;
use crate::reclaim_wait::{Goal, ReclaimWait};
use crate::record::ChainRecord;

fn ids(links: &[&str]) -> Vec<String> {
    links.iter().map(|&link| link.into()).collect()
}

/// What processes did, in this order, with the chain of `a` and `b`.
fn story(actions: &[(usize, Action)]) -> Record {
    let built = (1, Action::Built(ids(&["a", "b"])));
    let actions = [built].into_iter().chain(actions.iter().cloned()).zip(0..);
    let done = |((process, action), at)| ChainRecord { process, at, id: "a".into(), action };
    let mut actions: Vec<_> = actions.map(done).collect();
    // Journals are joined by process, not by time.
    actions.sort_by_key(|done| done.process);
    Record { actions, ..record([]) }
}

#[test]
fn an_owner_must_find_every_link_and_no_other() {
    let judged =
        |met| broken(|findings| chains::check_walks(&story(&[(2, Action::Walked(met))]), findings));
    assert_eq!(judged(Ok(ids(&["a", "b"]))), []);
    assert_eq!(judged(Err("there is no variable b".into())), [P5]);
    assert_eq!(judged(Ok(ids(&["a"]))), [P5]);
    assert_eq!(judged(Ok(ids(&["a", "c"]))), [P5]);
}

#[test]
fn a_chain_is_owed_once_it_is_dropped_or_its_owner_has_stopped() {
    use Action::*;
    let is_owed = |actions: &[_]| chains::unattended(&story(actions), &[1, 2]) == ["a", "b"];
    assert!(is_owed(&[(2, Held), (2, Offered), (1, Held), (1, Dropped)]));
    assert!(is_owed(&[(3, Held), (3, Walked(Ok(Vec::new())))]));
    assert!(!is_owed(&[(3, Held), (3, Offered)]));
    assert!(!is_owed(&[(3, Held), (3, Offered), (1, Held)]));
    assert_eq!(chains::all_links(&story(&[])), ["a", "b"]);
}

#[test]
fn garbage_has_fifteen_traces() {
    let judged = |reclaim_wait| {
        let record = Record { reclaim_waits: vec![reclaim_wait], ..record([]) };
        broken(|findings| {
            chains::check_reclaim_waits(&record, &Health::of(&record).unwrap(), findings)
        })
    };
    for goal in [Goal::OutOfMemory, Goal::Deleted] {
        let took = |ms| ReclaimWait {
            goal,
            span: nanos(0..ms),
            links: 9,
            deleted_before: 1,
            left: Vec::new(),
        };
        assert_eq!(judged(took(3_750)), []);
        assert_eq!(judged(took(3_751)), [P5]);
        assert_eq!(judged(ReclaimWait { left: vec![VarId::root(HostId(1))], ..took(1) }), [P5]);
        assert_eq!(judged(ReclaimWait { deleted_before: 0, ..took(1) }), [Run]);
    }
}

#[test]
fn garbage_is_timed_while_the_faults_go_on() {
    let judged = |until, scope| {
        let stays = vec![(VarId::root(HostId(1)), nanos(1_000..until))];
        let troubles = Some(vec![Trouble { scope, span: nanos(2_000..3_000) }]);
        let mut record = Record { stays, troubles, ..record([]) };
        broken(|findings| _ = judge(&mut record, findings)).contains(&P5)
    };
    for (scope, due) in
        [(Scope::Process(1), 4_750), (Scope::Failover, 5_750), (Scope::Cluster, 6_750)]
    {
        assert!(!judged(due, scope) && judged(due + 1, scope), "{scope:?}");
    }
}
