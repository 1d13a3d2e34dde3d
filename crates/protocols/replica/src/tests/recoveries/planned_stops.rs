//! Histories in which a pair stops cleanly, or is cloned.

use super::*;

const PAIR: &[Step] = &[Step::Die(3), Step::LogOut];
const THREE_OF_FIVE: &[Step] = &[Step::Die(4), Step::Die(5), Step::LogOut];

/// Each history that goes on from `start` by up to `more` steps that clone a node or restart it.
fn with_clones(layout: &str, start: &[Step], more: usize) -> Vec<(Vec<Step>, Cluster)> {
    let woken = [start, &[Step::Wake]].concat();
    let mut all =
        Vec::from_iter([start.to_vec(), woken].map(|it| (it.clone(), after(layout, &it))));
    let clones = |id| [Step::Clone(id), Step::StopAndClone(id), Step::StopAllAndClone(id)];
    let steps = Vec::from_iter([1, 2].into_iter().flat_map(clones).chain([Step::Restart]));
    let mut last = all.clone();
    for _ in 0..more {
        let after_step = |(so_far, cluster): &(Vec<_>, Cluster), &step| {
            Some(([&so_far[..], &[step]].concat(), take(step, cluster.clone())?))
        };
        let next = last.iter().flat_map(|it| steps.iter().filter_map(|step| after_step(it, step)));
        last = next.collect();
        all.extend(last.clone());
    }
    all
}

#[test]
fn no_recovery_of_a_pair_that_was_stopped_or_cloned_loses_a_write() {
    let histories = with_clones("abc", PAIR, 2);
    assert!(histories.iter().any(|(steps, _)| steps.contains(&Step::StopAllAndClone(1))));
    assert_eq!(losses(histories).first(), None);
}

#[test]
fn nor_does_one_of_three_that_are_left_of_five() {
    let mut histories = with_clones("abcde", THREE_OF_FIVE, 1);
    histories.retain(|(steps, _)| matches!(steps.last(), Some(Step::StopAllAndClone(1))));
    assert_eq!(histories.len(), 1);
    assert_eq!(losses(histories).first(), None);
}

#[test]
fn after_any_history_a_planned_stop_with_reboots_needs_no_operator() {
    for (layout, length) in [("abc", 3), ("abcde", 3)] {
        for (steps, mut cluster) in histories(layout, length) {
            // A cluster whose pair has lost its third machine for good is not all back.
            if !steps.contains(&Step::RemoveGone) {
                let voters = cluster.voters().to_vec();
                cluster.restart_cleanly(&voters);
                let is_clean = voters.iter().all(|&id| cluster.is_up(id));
                cluster.start_all();
                cluster.reboot_all();
                assert!(cluster.leaders().contains(&true) || !is_clean, "{steps:?}");
            }
        }
    }
}

#[test]
fn the_search_finds_a_loss_without_each_rule_of_stop_marks() {
    use rules::*;
    for rule in
        [PairNeedsEndedRuns, RebootedPairsNeedThird, PassedMarksProveNothing, MarkedPairsNeedThird]
    {
        let losses = rule.broken_in(|| losses(with_clones("abc", PAIR, 2)));
        assert!(!losses.is_empty(), "{rule:?}");
    }
}
