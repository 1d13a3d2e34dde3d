//! The check of reclaiming, shown records that break it.

use tessel::HostId;
use tessel_wire::VarId;

use super::*;
use crate::inquest::{Aim, Inquest};
use crate::record::Done;
use crate::wreath::Deed;

fn ids(knots: &[&str]) -> Vec<String> {
    knots.iter().map(|&knot| knot.into()).collect()
}

/// What processes did, in this order, with the wreath of `a` and `b`.
fn story(deeds: &[(usize, Deed)]) -> Record {
    let tied = (1, Deed::Tied(ids(&["a", "b"])));
    let deeds = [tied].into_iter().chain(deeds.iter().cloned()).zip(0..);
    let done = |((process, deed), at)| Done { process, at, id: "a".into(), deed };
    let mut deeds: Vec<_> = deeds.map(done).collect();
    // Journals are joined by process, not by time.
    deeds.sort_by_key(|done| done.process);
    Record { deeds, ..record([]) }
}

#[test]
fn an_owner_must_find_every_knot_and_no_other() {
    let judged =
        |met| broken(|findings| wreaths::check_walks(&story(&[(2, Deed::Walked(met))]), findings));
    assert_eq!(judged(Ok(ids(&["a", "b"]))), []);
    assert_eq!(judged(Err("there is no variable b".into())), [P5]);
    assert_eq!(judged(Ok(ids(&["a"]))), [P5]);
    assert_eq!(judged(Ok(ids(&["a", "c"]))), [P5]);
}

#[test]
fn a_wreath_is_owed_once_it_is_dropped_or_its_owner_has_stopped() {
    use Deed::*;
    let is_owed = |deeds: &[_]| wreaths::unattended(&story(deeds), &[1, 2]) == ["a", "b"];
    assert!(is_owed(&[(2, Held), (2, Offered), (1, Held), (1, Dropped)]));
    assert!(is_owed(&[(3, Held), (3, Walked(Ok(Vec::new())))]));
    assert!(!is_owed(&[(3, Held), (3, Offered)]));
    assert!(!is_owed(&[(3, Held), (3, Offered), (1, Held)]));
    assert_eq!(wreaths::all_knots(&story(&[])), ["a", "b"]);
}

#[test]
fn garbage_has_fifteen_traces() {
    let judged = |inquest| {
        let record = Record { inquests: vec![inquest], ..record([]) };
        broken(|findings| wreaths::check_inquests(&record, &Health::of(&record).unwrap(), findings))
    };
    for aim in [Aim::OutOfMemory, Aim::Deleted] {
        let took =
            |ms| Inquest { aim, span: nanos(0..ms), knots: 9, deleted_before: 1, left: Vec::new() };
        assert_eq!(judged(took(3_750)), []);
        assert_eq!(judged(took(3_751)), [P5]);
        assert_eq!(judged(Inquest { left: vec![VarId::root(HostId(1))], ..took(1) }), [P5]);
        assert_eq!(judged(Inquest { deleted_before: 0, ..took(1) }), [Run]);
    }
}
