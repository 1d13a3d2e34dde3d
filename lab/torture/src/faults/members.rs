//! Changes of membership, made with the operator's own commands.
//!
//! Each change leaves the cluster with the same nodes, but with its replicas in other places. So
//! the old disks that later faults restore have outdated configurations.

use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::Rng;
use rand::rngs::StdRng;

use super::nodes::NodeFaults;
use super::schedule::sleep_ms;
use crate::clock::HEALED_TIMEOUT;

impl NodeFaults<'_> {
    /// Drains `node` and brings it back. Some node dies while the replicas are moving.
    pub(super) fn drain(&mut self, node: usize, rng: &mut StdRng) -> Result<()> {
        self.order("drain", node, &[])?;
        sleep_ms(rng, 0..500);
        let victim = rng.random_range(0..self.nodes);
        self.kill(victim);
        sleep_ms(rng, 100..1_000);
        self.cluster.node_mut(victim).restart()?;
        self.carry_out("drain", node, &[])?;
        self.carry_out("undrain", node, &[])
    }

    /// A new node takes replicas from `node`. It then leaves, or dies and is replaced.
    pub(super) fn add_temporary_node(
        &mut self,
        node: usize,
        dies: bool,
        rng: &mut StdRng,
    ) -> Result<()> {
        let newcomer = self.cluster.add_node(&[])?;
        self.cluster.wait_until_settled(HEALED_TIMEOUT)?;
        self.drain(node, rng)?;
        self.cluster.wait_until_settled(HEALED_TIMEOUT)?;
        if dies {
            self.kill(newcomer);
            self.carry_out("replace", newcomer, &["--gone", "--with", &(node + 1).to_string()])?;
            // The replaced node must be refused when it returns, and must report that.
            self.cluster.node_mut(newcomer).restart()?;
        } else {
            self.carry_out("remove", newcomer, &[])?;
        }
        wait_until("the removed node did not stop", || {
            Ok(self.cluster.node_mut(newcomer).exit_status().is_some())
        })
    }

    /// Repeats an operator's command until it has finished.
    fn carry_out(&self, verb: &str, node: usize, flags: &[&str]) -> Result<()> {
        let what = format!("`tessel {verb} {}` did not finish", node + 1);
        wait_until(&what, || self.order(verb, node, flags))
    }

    /// Runs an operator's command once, and returns whether it has finished.
    fn order(&self, verb: &str, node: usize, flags: &[&str]) -> Result<bool> {
        let addresses = self.cluster.addresses()[..self.nodes].join(",");
        let mut command = Command::new(tessel_launch::server_program()?);
        command.args([
            verb,
            &(node + 1).to_string(),
            "--no-wait",
            "--json",
            "--address",
            &addresses,
        ]);
        let output = command.args(flags).stderr(Stdio::null()).output()?;
        let answer = serde_json::from_slice::<serde_json::Value>(&output.stdout);
        Ok(answer.is_ok_and(|answer| answer["done"] == true))
    }
}

pub(super) fn wait_until(failure: &str, mut is_done: impl FnMut() -> Result<bool>) -> Result<()> {
    let deadline = Instant::now() + HEALED_TIMEOUT;
    while !is_done()? {
        ensure!(Instant::now() < deadline, "{failure}");
        thread::sleep(Duration::from_millis(100));
    }
    Ok(())
}
