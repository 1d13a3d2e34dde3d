//! The workers that have not been heard from. A paused worker is not a fault of the cluster, so
//! these are not listed as problems.

use std::cmp::Reverse;

use tessel_wire::reclaim::Progress;

use crate::gone::unheard_by_machine;
use crate::output::{counted, one_line};

/// How many machines are named. Any more are summed up.
const MAX_NAMED: usize = 5;

pub fn describe(progress: &Progress) -> Vec<String> {
    let mut machines = Vec::from_iter(unheard_by_machine(progress));
    machines.sort_by_key(|&(_, count)| Reverse(count));
    let kept = "What they may hold is kept, on disk, until they are back or proven gone.";
    let line = |(machine, count): &(String, u64)| {
        format!(
            "At the last collection, {0} had {1}. {kept} If the machine is gone for good, see \
             `tessel gone {0}`.",
            one_line(machine),
            counted(*count, "unheard worker")
        )
    };
    let mut lines = if machines.len() <= MAX_NAMED {
        machines.iter().map(line).collect()
    } else {
        let named = machines[..MAX_NAMED].iter().map(|(machine, _)| one_line(machine));
        vec![format!(
            "At the last collection, {} had {}. Those with the most were {}. {kept} For machines \
             that are gone for good, see `tessel gone MACHINE...` or `tessel gone 'PREFIX*'`.",
            counted(machines.len() as u64, "machine"),
            counted(progress.unheard.len() as u64, "unheard worker"),
            Vec::from_iter(named).join(", "),
        )]
    };
    lines.extend(progress.is_cut_short().then(|| "More workers than these may be unheard.".into()));
    lines
}

#[test]
fn many_machines_get_one_sentence() {
    use tessel_wire::reclaim::{Holder, Process};
    let of_machines = |count: u64| {
        let holder = |number| {
            let (session, connection, node) = Default::default();
            let process = Process { machine: format!("m{number}"), ..Process::default() }.into();
            Holder { session, connection, node, process }
        };
        let unheard = (1..=count).chain([count]).map(holder).collect();
        describe(&Progress { unheard, ..Progress::default() })
    };
    assert_eq!(of_machines(3).len(), 3);
    let [summary] = &of_machines(900)[..] else { panic!("they were not summed up") };
    assert!(
        summary.contains("900 machines had 901 unheard workers. Those with the most were m900")
    );
}
