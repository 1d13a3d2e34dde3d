//! Tests that the checks of the dock and the setting reject a record that violates them.

use super::*;
use crate::dock::{DockCall, Parcel, View, weight_of};

const ONE: Parcel = Parcel { id: 1, setting: 0 };
const TWO: Parcel = Parcel { id: 2, setting: 0 };

fn under(setting: i64) -> Saw {
    Saw { setting: Some(setting), ..wrote(&[]) }
}

fn ship(ms: Range<u64>, parcel: Parcel) -> Call {
    ok(ms, Job::Dock(DockCall::Ship { id: parcel.id }), under(parcel.setting))
}

fn unload(first: usize, parcels: &[Parcel]) -> Call {
    let view = View { unloaded: Some(first), front: Some(parcels.into()), ..View::default() };
    ok(0..CLOSING, Job::Dock(DockCall::Unload), Saw { dock: Some(view), ..under(1) })
}

fn view_of(parcels: &[Parcel]) -> View {
    View {
        unloaded: Some(0),
        length: Some(parcels.len()),
        front: Some(parcels.into()),
        count: Some(parcels.len() as i64),
        weight: Some(weight_of(parcels)),
    }
}

fn inspect(ms: Range<u64>, view: View, how: Ending) -> Call {
    let job = Job::Dock(DockCall::Inspect { queue_first: true });
    ending(ms, job, Saw { dock: Some(view), ..under(0) }, how)
}

fn at_dock(calls: &[Call]) -> Vec<Promise> {
    broken(|findings| dock::check(&record(calls), findings))
}

#[test]
fn no_attempt_sees_half_of_a_push() {
    let discarded = |view| at_dock(&[inspect(1..2, view, Ending::Failed(String::new()))]);
    assert_eq!(discarded(view_of(&[ONE])), []);
    assert_eq!(discarded(View { count: Some(0), ..view_of(&[ONE]) }), [P2], "not counted");
    assert_eq!(discarded(View { weight: Some(2), ..view_of(&[ONE]) }), [P2], "halves of two");
    assert_eq!(discarded(View { front: Some(Vec::new()), weight: None, ..view_of(&[ONE]) }), [P2]);
    assert_eq!(discarded(view_of(&[Parcel { setting: 1, ..ONE }])), [P2], "a later setting");
}

#[test]
fn each_parcel_leaves_once() {
    let after =
        |unloads: &[Call]| at_dock(&[&[ship(1..4, ONE), ship(2..3, TWO)], unloads].concat());
    assert_eq!(after(&[unload(0, &[TWO]), unload(1, &[ONE])]), []);
    assert_eq!(after(&[unload(0, &[TWO])]), [P1], "lost");
    assert_eq!(after(&[unload(0, &[TWO, ONE]), unload(2, &[ONE])]), [P2], "twice");
    assert_eq!(after(&[unload(0, &[TWO]), unload(0, &[ONE])]), [P2], "two at one place");
}

#[test]
fn parcels_leave_in_the_order_of_real_time_and_of_the_setting() {
    let left = |one, two, order: [Parcel; 2]| {
        at_dock(&[one, two, unload(0, &order[..1]), unload(1, &order[1..])])
    };
    assert_eq!(left(ship(1..2, ONE), ship(3..4, TWO), [ONE, TWO]), []);
    assert_eq!(left(ship(1..2, ONE), ship(3..4, TWO), [TWO, ONE]), [P2]);
    let later = Parcel { setting: 1, ..TWO };
    assert_eq!(left(ship(1..4, ONE), ship(2..3, later), [ONE, later]), []);
    assert_eq!(left(ship(1..4, ONE), ship(2..3, later), [later, ONE]), [P2]);
}

#[test]
fn a_reader_of_the_dock_sees_the_pushes_so_far() {
    let seen = |ms, parcels: &[Parcel]| {
        let reader = inspect(ms, view_of(parcels), Ending::Ok);
        at_dock(&[ship(3..6, ONE), ship(4..7, TWO), reader, unload(0, &[ONE, TWO])])
    };
    assert_eq!(seen(5..9, &[ONE]), []);
    assert_eq!(seen(5..9, &[TWO]), [P2], "another order");
    assert_eq!(seen(8..9, &[ONE]), [P2], "stale");
    assert_eq!(seen(1..2, &[ONE]), [P2], "early");
}

#[test]
fn a_commit_sees_the_setting_of_its_time() {
    let beside_a_change = |ms, job, setting| {
        let calls = [ok(3..6, Job::Retune, under(0)), ok(ms, job, under(setting))];
        broken(|findings| setting::check(&record(calls), findings))
    };
    let bump = || Job::Bump { long: false };
    assert_eq!(beside_a_change(4..5, bump(), 0), []);
    assert_eq!(beside_a_change(4..5, bump(), 1), []);
    assert_eq!(beside_a_change(7..8, bump(), 0), [P2], "stale");
    assert_eq!(beside_a_change(1..2, bump(), 1), [P2], "early");
    assert_eq!(beside_a_change(7..8, bump(), 2), [P2], "invented");
    assert_eq!(beside_a_change(4..5, Job::Retune, 1), []);
    assert_eq!(beside_a_change(4..5, Job::Retune, 0), [P2], "a lost change");
}
