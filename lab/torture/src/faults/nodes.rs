//! Faults of nodes, their disks and the network between them.
//!
//! Each fault starts from a settled cluster and is healed before the next. So only one replica of a
//! host ever has a bad disk, which is as much as P1 covers.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitStatus;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, bail};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tessel::HostId;
use tessel::status::Role;
use tessel_launch::{Cluster, Probe, Survey};

use super::proxy::End;
use super::schedule::{Fault, Injector, sleep_ms};
use crate::clock::{HEALED_TIMEOUT, now};
use crate::disks;
use crate::findings::{Promise, Violation};
use crate::record::Scope;

use Fault::*;

const ALWAYS: [Fault; 4] = [KillAll, PauseAll, JumpClock, FullDisk];
/// These faults need followers. In a cluster of fewer than three nodes, a host has only one
/// replica.
const WITH_FOLLOWERS: [Fault; 22] = [
    KillNode,
    KillSeveral,
    PauseNode,
    PauseSeveral,
    CutNode,
    CutOneWay,
    CutLink,
    Partition,
    LoseMessages,
    SlowLinks,
    LargeCommits,
    EmptyDisk,
    OldDisk,
    DamagedDisk,
    PileUp,
    StopNode,
    StopWithOneDead,
    StopAndOldDisk,
    TwinNode,
    DrainNode,
    AddNode,
    ReplaceNode,
];

pub const SLOW_MBIT_PER_SECOND: u32 = 50;

/// This is longer than any limit that is checked, so that no call meets its limit only because the
/// fault ended.
const LONG_MS: std::ops::Range<u64> = 2_400..2_800;
const ANY_MS: std::ops::Range<u64> = 100..1_500;

/// Whether a fault of `struck` nodes may leave some host without a majority. No other fault of a
/// node excuses a time limit, even for the workers that use that node, since they can move.
fn is_outage(fault: Fault, struck: usize, nodes: usize) -> bool {
    let stops_none = matches!(fault, CutLink | SlowLinks | LargeCommits);
    nodes < 3 || (struck > 1 && !stops_none)
}

pub struct NodeFaults<'a> {
    pub injector: &'a Injector,
    pub cluster: &'a mut Cluster,
    /// How many nodes the cluster was founded with. Nodes that join later are removed again.
    pub nodes: usize,
    /// Commits a change that parked transactions wait for, on the host of the node at this index.
    pub raise: &'a dyn Fn(usize),
    /// Commits this many transactions of the largest size, at once, on the host of that node.
    pub commit_largest: &'a dyn Fn(usize, usize) -> Result<(), Violation>,
}

impl NodeFaults<'_> {
    pub fn run(mut self, seed: u64) -> Result<()> {
        (0..self.nodes).try_for_each(|node| self.back_up(node))?;
        let replicated = WITH_FOLLOWERS.iter().filter(|_| self.nodes >= 3);
        let deck = ALWAYS.iter().chain(replicated).copied().collect();
        self.injector.deal(deck, seed, |fault, rng| self.strike(fault, rng))
    }

    fn strike(&mut self, fault: Fault, rng: &mut StdRng) -> Result<bool> {
        let mut nodes: Vec<_> = (0..self.nodes).collect();
        nodes.shuffle(rng);
        let struck = match fault {
            KillAll | PauseAll | LoseMessages | SlowLinks | LargeCommits | PileUp => nodes.len(),
            KillSeveral | PauseSeveral => rng.random_range(2..nodes.len()),
            Partition => nodes.len() / 2,
            CutLink => 2,
            StopWithOneDead | StopAndOldDisk | TwinNode => {
                nodes = self.replicas(nodes[0])?;
                nodes.shuffle(rng);
                nodes.len()
            }
            EmptyDisk | OldDisk | DamagedDisk if rng.random_ratio(3, 4) => {
                nodes = self.replicas(nodes[0])?;
                // The last victim will be made to lag, so it must not be the leader.
                nodes[1..].shuffle(rng);
                nodes[..2].shuffle(rng);
                nodes.len()
            }
            _ => 1,
        };
        let (victims, others) = nodes.split_at(struck);
        let ids: Vec<_> = victims.iter().map(|&node| self.cluster.node(node).id()).collect();
        (self.raise)(victims[0]);
        let start = now();
        self.injector.say(format_args!("{fault:?} of {ids:?}"));
        let fired = self.inflict(fault, victims, others, rng)?;
        self.heal()?;
        if fault == StopAndOldDisk {
            self.vouch_if_paired();
        }

        if is_outage(fault, struck, self.nodes) {
            self.wait_for_answers();
            self.injector.trouble(Scope::Cluster, start);
        } else if fault == SlowLinks {
            self.injector.trouble(Scope::SlowLinks, start);
        }
        self.cluster
            .wait_until_settled(HEALED_TIMEOUT)
            .with_context(|| format!("after {fault:?}"))?;
        self.injector.trouble(Scope::Failover, start);
        if rng.random_ratio(1, 3) {
            self.back_up(victims[0])?;
        }
        Ok(fired)
    }

    fn inflict(
        &mut self,
        fault: Fault,
        victims: &[usize],
        others: &[usize],
        rng: &mut StdRng,
    ) -> Result<bool> {
        let first = victims[0];
        match fault {
            KillAll => self.cluster.kill_all(),
            KillNode | KillSeveral => victims.iter().for_each(|&node| self.kill(node)),
            PauseNode | PauseSeveral | PauseAll => {
                victims.iter().for_each(|&node| self.cluster.node(node).pause());
            }
            CutNode | Partition => self.sever(victims, others),
            CutOneWay if rng.random() => self.cut(victims, others),
            CutOneWay => self.cut(others, victims),
            CutLink => self.sever(&victims[..1], &victims[1..]),
            LoseMessages => self.lose(rng),
            SlowLinks => {
                self.injector.network.change(|it| it.mbit_per_second = Some(SLOW_MBIT_PER_SECOND));
                self.load(first, 1);
            }
            LargeCommits => self.load(first, 5),
            StopNode => self.cluster.node_mut(first).stop(),
            StopWithOneDead => self.stop_with_one_dead(victims, rng)?,
            StopAndOldDisk => self.stop_and_swap_disk(victims, rng)?,
            TwinNode => return self.run_twins(victims, rng).map(|()| true),
            DrainNode => return self.drain(first, rng).map(|()| true),
            AddNode | ReplaceNode => {
                return self.add_temporary_node(first, fault == ReplaceNode, rng).map(|()| true);
            }
            JumpClock => return Ok(self.jump(first, rng)),
            FullDisk => return self.fill(first, rng),
            PileUp => (0..12).try_for_each(|_| self.pile_on(rng))?,
            _ => return self.swap_disk(fault, victims, rng).map(|()| true),
        }
        sleep_ms(rng, if victims.len() == 1 || fault == CutLink { LONG_MS } else { ANY_MS });
        Ok(true)
    }

    /// With all three replicas of a host as victims, this is the worst case that the promise
    /// covers. The third replica lags, so only the first two have the latest commits. The first
    /// then returns without those commits, before the second returns.
    fn swap_disk(&mut self, fault: Fault, victims: &[usize], rng: &mut StdRng) -> Result<()> {
        if let [first, second, laggard] = *victims {
            self.sever(&[laggard], &[first, second]);
            sleep_ms(rng, 200..600);
            self.kill(second);
        }
        self.kill(victims[0]);
        let folder = self.cluster.node(victims[0]).dir();
        match fault {
            EmptyDisk => fs::remove_dir_all(folder)?,
            OldDisk => disks::copy(&self.backup(victims[0]), folder)?,
            _ => self.injector.say(format_args!("  {}", disks::damage(folder, rng)?)),
        }
        self.mend_network();
        self.cluster.node_mut(victims[0]).restart()?;
        sleep_ms(rng, 500..1_200);
        self.check_alive(victims[0]);
        Ok(())
    }

    /// The first stop has the dead node logged out, so each of the others must come back by itself.
    fn stop_with_one_dead(&mut self, victims: &[usize], rng: &mut StdRng) -> Result<()> {
        self.kill(victims[0]);
        for &node in &victims[1..] {
            sleep_ms(rng, ANY_MS);
            self.cluster.node_mut(node).stop();
            sleep_ms(rng, 0..600);
            self.cluster.node_mut(node).restart()?;
            if let Err(why) = self.cluster.wait_until_settled(HEALED_TIMEOUT) {
                let what = format!("node {} did not come back from a clean stop: {why}", node + 1);
                self.injector.log().violations.push(Violation::new(Promise::P6, what));
                break;
            }
        }
        Ok(())
    }

    /// As in `swap_disk`, only the first two have the latest commits, and the first comes back
    /// without them before the second does. But the first has stopped cleanly beside the third, once
    /// or twice.
    fn stop_and_swap_disk(&mut self, victims: &[usize], rng: &mut StdRng) -> Result<()> {
        let [first, second, laggard] = *victims else { bail!("a host has three replicas") };
        self.sever(&[first], &[second]);
        self.cluster.node_mut(first).stop();
        self.back_up(first)?;
        self.heal()?;
        self.cluster.wait_until_settled(HEALED_TIMEOUT)?;

        self.sever(&[laggard], &[first, second]);
        sleep_ms(rng, 200..600);
        self.kill(second);
        if rng.random() {
            self.kill(first);
        } else {
            // The laggard may now catch up, but only if it is quick.
            self.mend_network();
            self.cluster.node_mut(first).stop();
        }
        disks::copy(&self.backup(first), self.cluster.node(first).dir())?;
        self.mend_network();
        Ok(self.cluster.node_mut(first).restart()?)
    }

    /// A clean stop beside a dead node may leave a pair, which takes an old folder only on an operator's word.
    fn vouch_if_paired(&self) {
        let deadline = Instant::now() + HEALED_TIMEOUT;
        while Instant::now() < deadline {
            match self.cluster.survey() {
                Ok(survey) if survey.is_settled() => return,
                Ok(survey) => vouch_for_pairs(&survey),
                Err(_) => {}
            }
            thread::sleep(Duration::from_millis(10));
        }
    }

    /// A node whose write fails must stop, and say why rather than crash.
    fn fill(&mut self, node: usize, rng: &mut StdRng) -> Result<bool> {
        let process = self.cluster.node_mut(node);
        // The limit must leave room for the node to log its error, and yet be below the size of a
        // segment. So the lines so far are set aside, and added to the log again afterwards.
        let earlier_lines = fs::read(process.log())?;
        let mut log = fs::File::options().append(true).open(process.log())?;
        log.set_len(0)?;
        let room = rng.random_range(2_000..120_000);
        disks::fill(process.pid().context("a settled node is running")?, room)?;
        let deadline = Instant::now() + Duration::from_secs(5);
        while process.exit_status().is_none() && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(10));
        }
        let status = process.exit_status();
        if let Some(status) = status.filter(|status| status.code() != Some(1)) {
            self.blame(node, status);
        }
        log.write_all(&earlier_lines)?;
        sleep_ms(rng, ANY_MS);
        self.cluster.node_mut(node).restart()?;
        Ok(status.is_some())
    }

    fn pile_on(&mut self, rng: &mut StdRng) -> Result<()> {
        let [node, other] = [(); 2].map(|()| rng.random_range(0..self.nodes));
        match rng.random_range(0..8) {
            0 => self.kill(node),
            1 => self.cluster.node(node).pause(),
            2 => self.cut(&[node], &[other]),
            3 => self.sever(&[node], &(0..self.nodes).collect::<Vec<_>>()),
            4 => self.lose(rng),
            5 => _ = self.jump(node, rng),
            _ => self.heal()?,
        }
        sleep_ms(rng, 10..400);
        Ok(())
    }

    pub(super) fn kill(&mut self, node: usize) {
        self.check_alive(node);
        self.cluster.node_mut(node).kill();
    }

    fn jump(&self, node: usize, rng: &mut StdRng) -> bool {
        self.cluster.node(node).pid().is_some_and(|pid| self.injector.shim.jump(pid, rng).is_ok())
    }

    fn load(&self, node: usize, transactions: usize) {
        let broken = (self.commit_largest)(node, transactions).err();
        self.injector.log().violations.extend(broken);
    }

    fn lose(&self, rng: &mut StdRng) {
        self.injector.network.change(|conditions| conditions.loss = rng.random_range(0.01..0.3));
    }

    fn cut(&self, from: &[usize], to: &[usize]) {
        let pairs =
            from.iter().flat_map(|&a| to.iter().map(move |&b| (End::Node(a), End::Node(b))));
        self.injector.network.change(|conditions| conditions.cuts.extend(pairs));
    }

    pub(super) fn sever(&self, side: &[usize], other_side: &[usize]) {
        self.cut(side, other_side);
        self.cut(other_side, side);
    }

    pub(super) fn mend_network(&self) {
        self.injector.network.change(|conditions| {
            conditions.cuts.retain(|cut| !matches!(cut, (End::Node(_), End::Node(_))));
            (conditions.loss, conditions.mbit_per_second) = (0.0, None);
        });
    }

    fn heal(&mut self) -> Result<()> {
        self.mend_network();
        for node in 0..self.nodes {
            self.check_alive(node);
            match self.cluster.node_mut(node) {
                node if node.pid().is_some() => node.resume(),
                node => node.restart()?,
            }
        }
        Ok(())
    }

    /// Waits until every replica counts towards its host's majority, which it does once it is up
    /// and the other replicas have answered it.
    fn wait_for_answers(&self) {
        let counts = |role: &Role| !matches!(role, Role::Waiting(_) | Role::Blank);
        let deadline = Instant::now() + HEALED_TIMEOUT;
        while Instant::now() < deadline {
            let all_count = self.cluster.survey().is_ok_and(|survey| {
                survey.map.hosts.iter().all(|(&host, nodes)| {
                    survey.replicas(host).filter(|(_, hosted)| counts(&hosted.replica.role)).count()
                        == nodes.len()
                })
            });
            if all_count {
                return;
            }
            thread::sleep(Duration::from_millis(10));
        }
    }

    /// Keeps a copy of a running node's folder, to restore later as an old disk.
    pub(super) fn back_up(&self, node: usize) -> Result<()> {
        // Files may be created or deleted during the copy, in which case it is repeated.
        let copy = || disks::copy(self.cluster.node(node).dir(), &self.backup(node));
        if !(0..20).any(|_| copy().is_ok()) {
            bail!("the folder of node {} could not be copied", node + 1);
        }
        Ok(())
    }

    /// The nodes that have replicas of this one's host, starting with itself.
    fn replicas(&self, home: usize) -> Result<Vec<usize>> {
        let map = self.cluster.survey()?.map;
        let replicas = &map.hosts[&HostId(self.cluster.node(home).id().0)];
        Ok(replicas.iter().map(|node| node.0 as usize - 1).collect())
    }

    pub(super) fn backup(&self, node: usize) -> PathBuf {
        self.cluster.node(node).dir().with_extension("old")
    }

    fn check_alive(&mut self, node: usize) {
        let process = self.cluster.node_mut(node);
        if process.pid().is_some()
            && let Some(status) = process.exit_status()
        {
            self.blame(node, status);
        }
    }

    pub(super) fn blame(&self, node: usize, status: ExitStatus) {
        let log = fs::read_to_string(self.cluster.node(node).log()).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let last_words = lines[lines.len().saturating_sub(4)..].join(" / ");
        let what = format!("node {} stopped by itself ({status}): {last_words}", node + 1);
        self.injector.log().violations.push(Violation::new(Promise::P6, what));
    }
}

/// Gives each replica of a pair what it asks of an operator. An order that fails is asked for again.
fn vouch_for_pairs(survey: &Survey) {
    for &host in survey.map.hosts.keys().filter(|&&host| survey.pair(host).is_some()) {
        for (node, hosted) in survey.replicas(host) {
            let Role::Waiting(awaited) = &hosted.replica.role else { continue };
            let (address, cluster) = (&survey.map.members[&node].address, survey.map.cluster);
            let probe = Probe { address, cluster, node, timeout: HEALED_TIMEOUT };
            if awaited.contains(&node)
                && let Ok(processes) = probe.predecessors(&[])
            {
                _ = probe.predecessors(&Vec::from_iter(processes.iter().map(|it| it.id)));
            }
            if awaited.contains(&Role::OPERATOR) {
                _ = probe.stop_waiting(host, Role::OPERATOR);
            }
        }
    }
}

#[test]
fn only_a_fault_that_may_stop_a_host_is_an_outage() {
    for (fault, struck) in [(SlowLinks, 5), (LargeCommits, 5), (CutLink, 2), (CutNode, 1)] {
        assert!(!is_outage(fault, struck, 5), "{fault:?}");
    }
    assert!(is_outage(KillSeveral, 2, 5) && is_outage(FullDisk, 1, 1));
}
