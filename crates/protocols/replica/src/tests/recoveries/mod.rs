//! Searches every recovery of a small host for one that serves without a confirmed write.
//!
//! A **history** is a short sequence of [`Step`]s. After each history, every machine meets every [`Fate`],
//! in all combinations. [`is_covered`] says which of those no rule could survive.

mod cluster;

use std::collections::{BTreeMap, BTreeSet};

use tessel_base::Rule;
use tessel_base::rules::BorrowedMapsProveNothing;
use tessel_wire::NodeId;
use tessel_wire::replica::Footing;

use self::cluster::Cluster;
use crate::admission::Verdict;
use crate::rules;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Die(u32),
    Return(u32),
    Replace(u32),
    LogOut,
    LogIn,
    RemoveGone,
    Grow,
    /// A machine joins, and has no replica yet.
    Join,
    /// As `Grow`, but the first machine's `--peers` stay as they are.
    GrowUnlisted,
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
        Step::Grow => cluster.grow(true)?,
        Step::Join => _ = cluster.join(true)?,
        Step::GrowUnlisted => cluster.grow(false)?,
    }
    cluster.write();
    cluster.has_majority().then_some(cluster)
}

fn histories(layout: &str, length: usize) -> Vec<(Vec<Step>, Cluster)> {
    let mut all = vec![(Vec::new(), Cluster::found(layout))];
    let mut next = 0;
    while let Some((steps, cluster)) = all.get(next).filter(|it| it.0.len() < length).cloned() {
        let of_voter = |id: &NodeId| [Step::Die(id.0), Step::Return(id.0), Step::Replace(id.0)];
        // No host leaves one machine with no witness, and one that is down meanwhile is a known issue.
        let has_witness = cluster.machines(cluster.voters()).len() > 1
            && cluster.nodes.keys().all(|&id| cluster.is_up(id));
        for step in cluster.voters().iter().flat_map(of_voter).chain(
            [Step::LogOut, Step::LogIn, Step::RemoveGone, Step::Grow]
                .into_iter()
                .chain(has_witness.then_some(Step::GrowUnlisted)),
        ) {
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
/// like one that was not, so a quorum of such disks looks like a power cut, which must mend itself. A machine
/// may go back to when it had most of several replicas while all the others are lost or away.
fn is_covered(cluster: &Cluster, fates: &Fates) -> bool {
    let count = |test: fn(&Fate) -> bool| {
        cluster.nodes.values().filter(|it| fates.get(&it.machine).is_some_and(test)).count()
    };
    let lost =
        count(|it| matches!(it, Fate::Empty | Fate::Blank | Fate::Copied(_) | Fate::RolledBack(_)));
    let has_retired = count(|it| matches!(it, Fate::Retired(_))) > 0;
    let is_out =
        |it: &&Fate| matches!(it, Fate::Away | Fate::Empty | Fate::Blank | Fate::Copied(_));
    let is_one_left = fates.values().filter(is_out).count() + 1 == fates.len();
    fates.iter().all(|(&machine, fate)| {
        let is_only_machine = cluster.machines(cluster.voters()) == [machine].into();
        let disks = cluster.nodes.values().filter(|it| it.machine == machine).count();
        let spare = cluster.spare_disks();
        match fate {
            Fate::Copied(_) => !is_only_machine,
            // Its two disks may be all that knew of the third's replacement.
            Fate::RolledBack(_) if disks > 1 && has_retired => false,
            Fate::RolledBack(age) if is_one_left && cluster.had_most(machine, *age) => {
                !is_only_machine
            }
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
fn no_recovery_of_nodes_that_share_a_machine_does() {
    ["aab", "aaa", "a"].into_iter().for_each(|layout| expect_no_loss(layout, 3));
}

#[test]
fn no_recovery_of_five_replicas_does() {
    // The five nodes are alike, so two of them can stand for any two.
    let mut histories = histories("abcde", 2);
    let is_of_first_three = |step: &Step| matches!(step, Step::Die(..4) | Step::Replace(..4));
    histories.retain(|(steps, _)| !steps.iter().any(is_of_first_three));
    assert_eq!(losses(histories).first(), None);
    expect_no_loss("aabbc", 2);
}

fn after(layout: &str, steps: &[Step]) -> Cluster {
    let cluster = steps.iter().try_fold(Cluster::found(layout), |it, &step| take(step, it));
    cluster.expect("each step is possible")
}

fn history_of_five(steps: &[Step]) -> Vec<(Vec<Step>, Cluster)> {
    vec![(steps.into(), after("abcde", steps))]
}

/// The fates that lose a write, if the first machine's `--peers` name only the second.
fn losses_with_one_witness(layout: &str) -> Vec<Vec<Fate>> {
    let steps = [Step::Join, Step::GrowUnlisted];
    losses(vec![(steps.into(), after(layout, &steps))]).into_iter().map(|it| it.1).collect()
}

#[test]
fn a_witness_whose_folder_is_empty_or_a_copy_vouches_for_no_old_disk() {
    for layout in ["a", "aaa"] {
        assert_eq!(losses_with_one_witness(layout).iter().find(|it| it[1] != Fate::Blank), None);
        let losses = BorrowedMapsProveNothing.broken_in(|| losses_with_one_witness(layout));
        assert!(losses.contains(&vec![Fate::Copied(1), Fate::Empty, Fate::Away]), "{losses:?}");
    }
}

/// Under a map of format 0.3, an emptied node cannot say that it is.
#[test]
#[should_panic(expected = "a blank witness vouched")]
fn known_issue_nor_does_one_that_cannot_say_so() {
    assert!(losses_with_one_witness("aaa").is_empty(), "a blank witness vouched");
}

/// The two machines are then, byte for byte, a cluster of two after a power cut.
#[test]
#[should_panic(expected = "a witness that had missed the growth vouched")]
fn known_issue_nor_does_one_that_was_down_while_the_host_grew() {
    let fates = [Fate::RolledBack(0), Fate::Restarts, Fate::Away, Fate::Away];
    let cluster = after("aab", &[Step::Die(3), Step::GrowUnlisted]);
    let leaders = meet(&('a'..).zip(fates).collect(), cluster).leaders();
    assert!(!leaders.contains(&false), "a witness that had missed the growth vouched");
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
    for layout in ["abc", "aab"] {
        for (steps, cluster) in histories(layout, 3) {
            let voters = cluster.voters();
            if voters.len() < 3 || !cluster.nodes.keys().all(|&id| cluster.is_up(id)) {
                continue;
            }
            for fate in [Fate::Restarts, Fate::Empty, Fate::Copied(0)] {
                let mut fates =
                    Fates::from_iter(cluster.nodes.values().map(|it| (it.machine, Fate::Restarts)));
                fates.insert(cluster.nodes[&voters[2]].machine, fate);
                // On two machines, all that is left is one disk, which may be old.
                let mends = fate == Fate::Restarts || cluster.machines(voters).len() == 3;
                let leaders = meet(&fates, cluster.clone()).leaders();
                assert_eq!(leaders.contains(&true), mends, "{steps:?} {fates:?}");
            }
        }
    }
}

#[test]
fn so_does_a_lost_second_machine_while_the_first_runs() {
    let fates = Fates::from([('a', Fate::Runs), ('b', Fate::Empty)]);
    assert_eq!(meet(&fates, Cluster::found("aab")).judge(NodeId(3)).verdict, Verdict::TakePart);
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
    expect_loss_without(rule, "aab", &[Step::Replace(3)], &[Fate::Empty, Fate::Retired(0)]);
}

#[test]
fn it_finds_a_blank_voter_that_elects_such_a_survivor() {
    let rule = rules::BlankVotersAwaitOperator;
    let fates = [Fate::Empty, Fate::Blank, Fate::Retired(0)];
    expect_loss_without(rule, "abc", &[Step::Replace(3)], &fates);
    expect_loss_without(rule, "aab", &[Step::Replace(3)], &fates[1..]);
}

#[test]
fn it_finds_a_first_machine_on_a_disk_from_before_the_cluster_grew() {
    for rule in [rules::MachineIsOneDisk, rules::NeighboursAwaitWitnesses] {
        expect_loss_without(rule, "aaa", &[Step::Grow], &[Fate::Copied(0), Fate::Away, Fate::Away]);
    }
}

#[test]
fn it_finds_one_that_rebuilds_the_only_other_machine_that_it_knows() {
    for lost in [Fate::Empty, Fate::Blank, Fate::Copied(0)] {
        let fates = [Fate::RolledBack(0), lost, Fate::Away];
        expect_loss_without(rules::OneDiskRebuildsNoOne, "aab", &[Step::GrowUnlisted], &fates);
    }
}

#[test]
fn it_finds_one_on_a_disk_from_after_the_other_machine_was_declared_gone() {
    let steps = [Step::Die(3), Step::RemoveGone, Step::Grow];
    let fates = [Fate::RolledBack(2), Fate::Away, Fate::Away, Fate::Away];
    expect_loss_without(rules::DismissedAreNoWitnesses, "aab", &steps, &fates);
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
