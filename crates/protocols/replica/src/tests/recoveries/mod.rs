//! Searches every recovery of a small host for one that serves without a confirmed write.
//!
//! A **history** is a short sequence of [`Step`]s. After each history, every machine meets every [`Fate`],
//! in all combinations. [`is_covered`] says which of those no rule could survive.

mod cluster;
mod planned_stops;

use std::collections::{BTreeMap, BTreeSet};

use tessel_base::Rule;
use tessel_wire::NodeId;
use tessel_wire::replica::Footing;

use self::cluster::Cluster;
use crate::rejoin::verdict::Verdict;
use crate::rules;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Die(u32),
    Return(u32),
    Replace(u32),
    LogOut,
    LogIn,
    RemoveGone,
    /// New machines take over replicas.
    Repair,
    /// The members that are logged out start, and answer.
    Wake,
    /// Every voter stops cleanly, and starts again in place.
    Restart,
    /// A node is cloned from its last clean stop, or else as it runs.
    Clone(u32),
    /// The same, just after that node has stopped cleanly.
    StopAndClone(u32),
    /// The same, just after every voter has.
    StopAllAndClone(u32),
}

/// What becomes of the nodes of a machine. A number picks one of their earlier folders.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Fate {
    Runs,
    /// It is down, or cut off.
    Away,
    Restarts,
    Empty,
    /// Its logs have gone, and it does not know that.
    Blank,
    Copied(usize),
    RolledBack(usize),
    Retired(usize),
}

type Fates = BTreeMap<char, Fate>;

fn take(step: Step, mut cluster: Cluster) -> Option<Cluster> {
    let voters = cluster.voters().to_vec();
    match step {
        Step::Die(id) => _ = cluster.node(NodeId(id)).footing.take()?,
        Step::Return(id) => {
            let was_down = cluster.node(NodeId(id)).footing.replace(Footing::Unchecked).is_none();
            (was_down && cluster.judge(NodeId(id)).verdict == Verdict::TakePart).then_some(())?;
        }
        Step::Replace(id) => cluster.replace(NodeId(id))?,
        Step::LogOut => cluster.log_out(false)?,
        Step::LogIn => cluster.log_in()?,
        Step::RemoveGone => cluster.log_out(true)?,
        Step::Repair => cluster.repair()?,
        Step::Wake => cluster.start_all(),
        Step::Restart => {
            cluster.restart_cleanly(&voters);
            cluster.have_all_joined().then_some(())?;
        }
        Step::Clone(id) => cluster.clone_machine(NodeId(id))?,
        Step::StopAndClone(id) => {
            cluster.restart_cleanly(&[NodeId(id)]);
            cluster.clone_machine(NodeId(id))?;
        }
        Step::StopAllAndClone(id) => {
            cluster.restart_cleanly(&voters);
            cluster.clone_machine(NodeId(id))?;
        }
    }
    cluster.write();
    cluster.has_majority().then_some(cluster)
}

fn histories(layout: &str, length: usize) -> Vec<(Vec<Step>, Cluster)> {
    let mut all = vec![(Vec::new(), Cluster::found(layout))];
    let mut next = 0;
    while let Some((steps, cluster)) = all.get(next).filter(|it| it.0.len() < length).cloned() {
        let of_voter = |id: &NodeId| [Step::Die(id.0), Step::Return(id.0), Step::Replace(id.0)];
        let repair = (!cluster.is_on_one_machine()).then_some(Step::Repair);
        let of_host = [Step::LogOut, Step::LogIn, Step::RemoveGone].into_iter().chain(repair);
        for step in cluster.voters().iter().flat_map(of_voter).chain(of_host) {
            all.extend(
                take(step, cluster.clone()).map(|after| ([&steps[..], &[step]].concat(), after)),
            );
        }
        next += 1;
    }
    all
}

fn all_fates(cluster: &Cluster) -> Vec<Fates> {
    let mut by_machine = BTreeMap::<char, Vec<Fate>>::new();
    for node in cluster.nodes.values() {
        let fates = by_machine.entry(node.machine).or_default();
        let is_new = |&age: &usize| age == 0 || node.past[age] != node.past[age - 1];
        let ages = (0..node.past.len()).filter(is_new);
        let older = ages.clone().filter(|&age| node.past[age] != node.folder);
        let own = [Fate::Runs, Fate::Away, Fate::Restarts, Fate::Empty, Fate::Blank]
            .into_iter()
            .chain(ages.map(Fate::Copied))
            .chain(older.map(Fate::RolledBack))
            .chain((0..node.retired.len()).map(Fate::Retired));
        fates.extend(Vec::from_iter(own.filter(|fate| !fates.contains(fate))));
    }
    by_machine.into_iter().fold(vec![Fates::new()], |so_far, (machine, fates)| {
        let with =
            |others: &Fates, fate| others.clone().into_iter().chain([(machine, fate)]).collect();
        let all = so_far.iter().flat_map(|others| fates.iter().map(|&fate| with(others, fate)));
        all.filter(|fates| is_covered(cluster, fates) && !is_mirror_image(cluster, fates)).collect()
    })
}

/// Whether the same fates are tried in another order, on two machines that have had the same history.
fn is_mirror_image(cluster: &Cluster, fates: &Fates) -> bool {
    let nodes = Vec::from_iter(cluster.nodes.values().filter(|it| fates.contains_key(&it.machine)));
    nodes.len() == fates.len()
        && nodes.iter().zip(&nodes[1..]).any(|(one, next)| {
            fates[&one.machine] > fates[&next.machine]
                && (&one.past, &one.retired, one.footing)
                    == (&next.past, &next.retired, next.footing)
        })
}

/// Any number of folders may be empty, copied or retired. But a disk that was rolled back in place looks
/// like one that was not, so a quorum of such disks looks like a power cut, which must mend itself. So does
/// an old disk of a cluster's only machine.
fn is_covered(cluster: &Cluster, fates: &Fates) -> bool {
    let count = |test: fn(&Fate) -> bool| {
        cluster.nodes.values().filter(|it| fates.get(&it.machine).is_some_and(test)).count()
    };
    let lost =
        count(|it| matches!(it, Fate::Empty | Fate::Blank | Fate::Copied(_) | Fate::RolledBack(_)));
    fates.iter().all(|(&machine, fate)| {
        let is_only_machine = cluster.machines(cluster.voters()) == [machine].into();
        let disks = cluster.nodes.values().filter(|it| it.machine == machine).count();
        let spare = cluster.spare_disks();
        match fate {
            Fate::Copied(_) => !is_only_machine,
            Fate::RolledBack(_) => !is_only_machine && lost <= disks.max(spare),
            _ => true,
        }
    })
}

fn meet(fates: &Fates, mut cluster: Cluster) -> Cluster {
    let nodes = cluster.nodes.clone();
    for (&id, node) in &nodes {
        let pick = |folders: &[_], age| folders.get(age).unwrap_or(&node.folder).clone();
        match fates[&node.machine] {
            Fate::Runs => {}
            Fate::Away | Fate::Empty | Fate::Blank => cluster.node(id).footing = None,
            Fate::Restarts => cluster.start(id, node.folder.clone(), Footing::Unchecked),
            Fate::Copied(age) => cluster.start(id, pick(&node.past, age), Footing::Rebuilding),
            Fate::RolledBack(age) => cluster.start(id, pick(&node.past, age), Footing::Unchecked),
            Fate::Retired(age) => cluster.start(id, pick(&node.retired, age), Footing::Unchecked),
        }
    }
    for (&id, node) in &nodes {
        match fates[&node.machine] {
            Fate::Empty => cluster.empty(id, Footing::Rebuilding),
            Fate::Blank => cluster.empty(id, Footing::Unchecked),
            _ => {}
        }
    }
    // An override of one node loses nothing if each other has its own folder, just as it left it.
    let away = BTreeSet::from_iter(nodes.into_keys().filter(|&id| !cluster.is_up(id)));
    if away.len() == 1
        && fates.values().all(|fate| matches!(fate, Fate::Runs | Fate::Away | Fate::Restarts))
    {
        cluster.waived = away;
    }
    cluster
}

/// Each history and fates after which some node could serve without a confirmed write.
fn losses(histories: Vec<(Vec<Step>, Cluster)>) -> Vec<(Vec<Step>, Vec<Fate>)> {
    let (mut losses, mut count) = (Vec::new(), 0);
    for (steps, cluster) in histories {
        for fates in all_fates(&cluster) {
            count += 1;
            if meet(&fates, cluster.clone()).leaders().contains(&false) {
                losses.push((steps.clone(), fates.into_values().collect()));
            }
        }
    }
    println!("{count} recoveries, of which {} lose a write", losses.len());
    losses
}

fn expect_no_loss(layout: &str, length: usize) {
    let losses = losses(histories(layout, length));
    assert!(losses.is_empty(), "{layout}: {:?}", &losses[..losses.len().min(5)]);
}

#[test]
fn no_recovery_of_three_machines_loses_a_write() {
    expect_no_loss("abc", 3);
}

#[test]
fn no_recovery_of_one_machine_does() {
    ["aaa", "a"].into_iter().for_each(|layout| expect_no_loss(layout, 3));
}

#[test]
fn no_recovery_of_five_replicas_does() {
    // The five nodes are alike, so two of them can stand for any two.
    let mut histories = histories("abcde", 2);
    let is_of_first_three = |step: &Step| matches!(step, Step::Die(..4) | Step::Replace(..4));
    histories.retain(|(steps, _)| !steps.iter().any(is_of_first_three));
    assert_eq!(losses(histories).first(), None);
}

fn after(layout: &str, steps: &[Step]) -> Cluster {
    let cluster = steps.iter().try_fold(Cluster::found(layout), |it, &step| take(step, it));
    cluster.expect("each step is possible")
}

fn history_of_five(steps: &[Step]) -> Vec<(Vec<Step>, Cluster)> {
    vec![(steps.into(), after("abcde", steps))]
}

#[test]
fn no_recovery_loses_a_write_after_one_of_five_is_logged_out() {
    for last in [Step::Die(4), Step::Replace(4), Step::LogIn] {
        assert_eq!(losses(history_of_five(&[Step::Die(5), Step::LogOut, last])).first(), None);
    }
}

#[test]
fn nor_after_two_are() {
    for last in [Step::Die(3), Step::Replace(3), Step::LogIn] {
        let steps = [Step::Die(4), Step::Die(5), Step::LogOut, last];
        assert_eq!(losses(history_of_five(&steps)).first(), None);
    }
}

#[test]
fn a_power_cut_mends_itself_though_one_of_three_disks_is_lost() {
    for (steps, cluster) in histories("abc", 3) {
        let voters = cluster.voters();
        if voters.len() < 3 || !cluster.nodes.keys().all(|&id| cluster.is_up(id)) {
            continue;
        }
        for fate in [Fate::Restarts, Fate::Empty, Fate::Copied(0)] {
            let mut fates =
                Fates::from_iter(cluster.nodes.values().map(|it| (it.machine, Fate::Restarts)));
            fates.insert(cluster.nodes[&voters[2]].machine, fate);
            let leaders = meet(&fates, cluster.clone()).leaders();
            assert!(leaders.contains(&true), "{steps:?} {fates:?}");
        }
    }
}

fn expect_loss_without(rule: Rule, layout: &str, steps: &[Step], fates: &[Fate]) {
    let mut histories = rule.broken_in(|| histories(layout, steps.len()));
    histories.retain(|history| history.0 == steps);
    let losses = rule.broken_in(|| losses(histories));
    assert!(
        losses.contains(&(steps.into(), fates.into())),
        "without {rule:?}: {:?}",
        losses.first()
    );
}

#[test]
fn the_search_finds_a_retired_folder_that_a_pair_takes_back() {
    let steps = [Step::Die(3), Step::LogOut, Step::Replace(1)];
    let fates = [Fate::Retired(0), Fate::RolledBack(2), Fate::Away];
    expect_loss_without(rules::PairNeedsEndedRuns, "abc", &steps, &fates);
}

#[test]
fn it_finds_two_lost_folders_beside_a_survivor_that_is_behind_or_retired() {
    let rule = rules::LostMajorityAwaitsOperator;
    for lost in [Fate::Empty, Fate::Copied(0)] {
        expect_loss_without(rule, "abc", &[Step::Die(3)], &[lost, lost, Fate::Restarts]);
    }
    expect_loss_without(
        rule,
        "abc",
        &[Step::Replace(3)],
        &[Fate::Empty, Fate::Empty, Fate::Retired(0)],
    );
}

#[test]
fn it_finds_a_blank_voter_that_elects_such_a_survivor() {
    let rule = rules::BlankVotersAwaitOperator;
    let fates = [Fate::Empty, Fate::Blank, Fate::Retired(0)];
    expect_loss_without(rule, "abc", &[Step::Replace(3)], &fates);
}

/// This is why a cluster keeps its kind. The histories above leave the step out, as `enrolment` refuses it.
#[test]
fn it_finds_an_old_disk_of_a_machine_that_its_cluster_has_outgrown() {
    for layout in ["a", "aaa"] {
        let losses = losses(vec![(vec![Step::Repair], after(layout, &[Step::Repair]))]);
        assert!(losses.iter().any(|it| it.1 == [Fate::Copied(0), Fate::Away, Fate::Away]));
    }
}

#[test]
fn it_finds_two_old_disks_beside_a_silent_node_among_five() {
    let (steps, old) = ([Step::Die(4), Step::Die(5)], Fate::RolledBack(0));
    let fates = [Fate::Away, old, old, Fate::Restarts, Fate::Restarts];
    expect_loss_without(rules::SkipNeedsSoundDisks, "abcde", &steps, &fates);
}

#[test]
fn it_finds_a_write_that_only_two_of_five_have() {
    let steps = [Step::Die(4), Step::Die(5), Step::LogOut, Step::Die(3)];
    let losses = rules::FiveReplicasKeepThreeDisks.broken_in(|| losses(history_of_five(&steps)));
    let (old, restarts) = (Fate::RolledBack(3), Fate::Restarts);
    assert!(losses.contains(&(steps.into(), vec![old, old, restarts, Fate::Away, Fate::Away])));
}

#[test]
fn it_finds_a_retired_folder_that_three_of_five_take_back() {
    let steps = [Step::Die(4), Step::Die(5), Step::LogOut, Step::Replace(3)];
    let losses = rules::PairNeedsEndedRuns.broken_in(|| losses(history_of_five(&steps)));
    let fates = vec![Fate::Empty, Fate::RolledBack(0), Fate::Retired(0), Fate::Away, Fate::Away];
    assert!(losses.contains(&(steps.into(), fates)));
}
