//! Which reports of delay move a lead, and which do not.

use std::time::Duration;

use tessel_wire::replica::{Conditions, Delays};

use super::group::Group;
use super::{A, B, C};
use crate::Measures;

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
    run_with(group, seconds, |member, leads| Measures {
        delays: delays(member, leads),
        ..Measures::default()
    })
}

fn run_with(
    group: &mut Group,
    seconds: usize,
    measures: impl Fn(usize, bool) -> Measures,
) -> Vec<usize> {
    let half_second = |_| {
        for member in [A, B, C] {
            let measures = measures(member, group.serves(member));
            group.replica(member).set_measures(measures);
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
        (delays(40_000, 500), delays(14_000, 500)),
        (delays(900, 500), delays(0, 500)),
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
        assert_eq!(run(&mut group, 3, |_, _| QUICK), [A; 6]);
    }
    group.load = 0.0;
    assert_eq!(run(&mut group, 10, slow_home), [A; 20]);
}

#[test]
fn brief_delays_add_up() {
    let mut group = loaded();
    for delays in [QUICK, QUICK, HALF_CPU, QUICK, HALF_CPU] {
        run(&mut group, 1, |member, _| if member == A { delays } else { QUICK });
    }
    assert!(!group.serves(A));
}

#[test]
fn a_disk_that_is_slow_every_other_second_moves_a_lead() {
    let mut group = loaded();
    for delays in [SLOW_DISK, QUICK].repeat(5) {
        run(&mut group, 1, |member, _| if member == A { delays } else { QUICK });
    }
    assert!(!group.serves(A));
}

#[test]
fn mildly_slow_followers_take_the_lead_from_a_very_slow_machine() {
    let stalls = [40_000, 2000, 2000].map(|stall_us| Delays { stall_us, ..QUICK });
    assert_ne!(run(&mut loaded(), 4, |member, _| stalls[member])[7], A);
}

#[test]
fn a_lead_does_not_go_to_a_slow_machine_in_a_quiet_spell() {
    let mut group = loaded();
    run(&mut group, 10, |member, _| [QUICK, HALF_CPU, HALF_CPU][member]);
    assert_eq!(run(&mut group, 8, |member, _| [HALF_CPU, QUICK, QUICK][member]), [A; 16]);
    assert_ne!(run(&mut group, 20, |member, _| [HALF_CPU, QUICK, QUICK][member])[39], A);
}

#[test]
fn a_lead_goes_to_the_follower_that_has_more_room() {
    let machines = [machine(HALF_CPU, 1, 50), machine(QUICK, 1, 50), machine(QUICK, 1, 30)];
    assert_eq!(run_with(&mut loaded(), 4, |member, _| machines[member])[7], C);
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

/// A machine whose round trips take this long, and whose event loop is this busy. A lead takes 40% of a loop.
fn machine(delays: Delays, round_trip_ms: u32, busy_percent: u8) -> Measures {
    let conditions = Conditions { round_trip_us: 1000 * round_trip_ms, busy_percent };
    let network_delay = Duration::from_millis(round_trip_ms.into());
    Measures { delays, conditions, network_delay, lead_percent: 40 }
}

#[test]
fn a_lead_leaves_a_slow_network_but_not_a_long_one_that_all_share() {
    for (round_trips, leader) in
        [([200, 200, 1], C), ([25, 1, 12], B), ([15, 1, 1], A), ([80, 30, 30], A)]
    {
        let leaders =
            run_with(&mut loaded(), 30, |member, _| machine(QUICK, round_trips[member], 0));
        assert_eq!(leaders[5..], [leader; 55], "{round_trips:?}");
    }
}

#[test]
fn a_lead_goes_only_where_there_is_room_unless_a_queue_there_would_be_far_quicker() {
    let (slow, crawling) = (machine(SLOW_DISK, 1, 50), machine(QUICK, 200, 50));
    let (full, roomy) = (machine(QUICK, 1, 70), machine(Delays { flush_us: 900, ..QUICK }, 1, 50));
    for (machines, leader) in
        [([slow, full, roomy], C), ([slow, full, full], A), ([crawling, full, full], B)]
    {
        let mut group = loaded();
        assert_eq!(run_with(&mut group, 10, |member, _| machines[member])[5..], [leader; 15]);
        assert_eq!(group.replica(A).leads_though_slow(), leader == A);
        assert_eq!(group.replica(leader).is_home_too_slow(), leader != A);
    }
}

#[test]
fn a_lead_that_slows_any_machine_does_not_go_round_and_round() {
    let leaders = run(&mut loaded(), 300, |_, leads| if leads { HALF_CPU } else { QUICK });
    let moves = leaders.windows(2).filter(|pair| pair[0] != pair[1]).count();
    assert!(moves <= 15, "{moves} moves");
}

#[test]
fn a_home_leads_again_soon_after_a_burst_of_faults() {
    let mut group = loaded();
    for _ in 0..5 {
        group.machines[A].paused = true;
        group.run(400);
        group.machines[A].paused = false;
        run(&mut group, 2, |_, _| QUICK);
        assert!(group.serves(A));
    }
}

#[test]
fn a_home_that_keeps_being_deposed_tries_ever_less_often() {
    let mut group = loaded();
    for _ in 0..120 {
        run(&mut group, 1, |_, _| QUICK);
        group.machines[A].paused = true;
        group.run(400);
        group.machines[A].paused = false;
    }
    assert!(group.replica(A).term().0 <= 30, "{:?}", group.replica(A).term());
}
