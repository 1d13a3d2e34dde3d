//! Which reports of delay move a lead, and which do not.

use tessel_wire::replica::Delays;

use super::group::Group;
use super::{A, B, C};

const QUICK: Delays = Delays { stall_us: 50, flush_us: 500 };
const SLOW_DISK: Delays = Delays { stall_us: 50, flush_us: 30_000 };
const HALF_CPU: Delays = Delays { stall_us: 7500, flush_us: 500 };

fn loaded() -> Group {
    let mut group = Group::running(1);
    group.load = 0.1;
    group
}

/// Runs for `seconds`, with each machine measuring what `delays` says of it and of whether it leads.
/// Returns who led after each half second.
fn run(group: &mut Group, seconds: usize, delays: impl Fn(usize, bool) -> Delays) -> Vec<usize> {
    let half_second = |_| {
        for member in [A, B, C] {
            let delays = delays(member, group.serves(member));
            group.replica(member).set_delays(delays);
        }
        group.run(500);
        group.run_until(|group| (0..3).any(|member| group.serves(member)));
        group.sent.clear();
        (0..3).find(|&member| group.serves(member)).expect("one serves")
    };
    (0..2 * seconds).map(half_second).collect()
}

#[test]
fn a_slow_home_gives_way_to_the_quickest_follower_and_takes_the_lead_back_slowly() {
    for slow in [SLOW_DISK, HALF_CPU] {
        let mut group = loaded();
        let middling = Delays { flush_us: 900, ..QUICK };
        let leaders = run(&mut group, 60, |member, _| [slow, middling, QUICK][member]);
        assert!(leaders[..4] == [A; 4] && leaders[5..] == [C; 115], "{leaders:?}");
        let leaders = run(&mut group, 12, |_, _| QUICK);
        assert!(leaders[..20] == [C; 20] && leaders[22..] == [A; 2], "{leaders:?}");
        group.converge();
    }
}

#[test]
fn no_lead_moves_unless_its_machine_is_slow_and_another_is_not() {
    let delays = |stall_us, flush_us| Delays { stall_us, flush_us };
    for (leader, followers) in [
        (SLOW_DISK, delays(50, 11_000)),
        (delays(40_000, 500), delays(2000, 500)),
        (delays(50, 3000), delays(0, 100)),
        (delays(200, 9000), delays(50, 1000)),
        (QUICK, SLOW_DISK),
    ] {
        let mut group = loaded();
        let leaders = run(&mut group, 10, |member, _| if member == A { leader } else { followers });
        assert_eq!(leaders, [A; 20], "{leader:?} and {followers:?}");
    }
}

#[test]
fn neither_a_brief_delay_nor_an_idle_host_moves_a_lead() {
    let mut group = loaded();
    let slow_home = |member, _| [SLOW_DISK, QUICK, QUICK][member];
    for _ in 0..5 {
        assert_eq!(run(&mut group, 1, slow_home), [A; 2]);
        assert_eq!(run(&mut group, 1, |_, _| QUICK), [A; 2]);
    }
    group.load = 0.0;
    assert_eq!(run(&mut group, 10, slow_home), [A; 20]);
}

#[test]
fn a_home_that_is_slow_only_while_it_leads_tries_ever_less_often() {
    let mut group = loaded();
    let leaders =
        run(&mut group, 100, |member, leads| if member == A && leads { HALF_CPU } else { QUICK });
    let absences = leaders.split(|&leader| leader == A).map(|absence| absence.len() / 2);
    let absences: Vec<_> = absences.filter(|&seconds| seconds > 0).collect();
    assert!(matches!(absences[..], [10..=11, 20..=21, 40..=41, _]), "{absences:?}");
}

#[test]
fn a_home_that_is_slower_only_now_and_then_gets_its_lead_back() {
    let mut group = loaded();
    let slow_home = |member, _| [SLOW_DISK, QUICK, QUICK][member];
    assert_ne!(run(&mut group, 4, slow_home).last(), Some(&A));
    let mut has_led = false;
    for _ in 0..8 {
        has_led |= run(&mut group, 4, |_, _| QUICK).contains(&A);
        run(&mut group, 1, slow_home);
    }
    assert!(has_led);
}

#[test]
fn a_home_on_probation_still_stands_in() {
    let mut group = loaded();
    run(&mut group, 4, |member, _| [SLOW_DISK, QUICK, SLOW_DISK][member]);
    assert!(group.serves(B));
    group.replica(B).retire();
    assert!(group.run_until(|group| group.serves(A)) < 200);
}
