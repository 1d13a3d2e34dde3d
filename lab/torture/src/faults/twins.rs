//! Two live processes as one node.
//!
//! The original is paused, and a replacement starts on another folder. When the original wakes, the
//! replacement and one peer have commits that the other peer lacks, and that other peer has just
//! restarted. If it counted the original, each pair would be a majority.

use std::{fs, mem};

use anyhow::{Result, bail};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tessel_launch::{Claim, Node};

use super::members::wait_until;
use super::nodes::NodeFaults;
use super::schedule::sleep_ms;
use crate::clock::HEALED_TIMEOUT;
use crate::disks;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Folder {
    Empty,
    Copy,
    OldCopy,
}

impl NodeFaults<'_> {
    /// At the end the node is stopped, with the replacement's folder in place of the original's.
    pub(super) fn run_twins(&mut self, victims: &[usize], rng: &mut StdRng) -> Result<()> {
        let [node, peer, laggard] = *victims else { bail!("a host has three replicas") };
        let port = Claim::any(1)?.remove(0);
        let mut original = self.replace_paused(node, &port.address(), rng)?;
        self.cluster.wait_until_settled(HEALED_TIMEOUT)?;
        self.sever(&[laggard], &[node, peer]);
        sleep_ms(rng, 200..600);

        self.kill(laggard);
        self.injector.network.change(|conditions| conditions.detours.clear());
        self.mend_network();
        self.sever(&[peer], &[node, laggard]);
        self.cluster.node_mut(laggard).restart()?;
        original.resume();
        sleep_ms(rng, 0..600);
        self.mend_network();
        wait_until("the original did not stop", || Ok(original.exit_status().is_some()))?;
        if let Some(status) = original.exit_status().filter(|status| status.code() != Some(1)) {
            self.blame(node, status);
        }

        self.kill(node);
        let replacement = mem::replace(self.cluster.node_mut(node), original);
        let folder = self.cluster.node(node).dir();
        fs::remove_dir_all(folder)?;
        Ok(fs::rename(replacement.dir(), folder)?)
    }

    /// Pauses the node, and puts a second process in its place in the cluster. Returns the first.
    fn replace_paused(&mut self, node: usize, listen: &str, rng: &mut StdRng) -> Result<Node> {
        let from = *[Folder::Empty, Folder::Copy, Folder::OldCopy].choose(rng).expect("not empty");
        // An empty folder can tell which node it is only by its address.
        let moves = rng.random() && from != Folder::Empty;
        let address = if moves { "another" } else { "the same" };
        self.injector.say(format_args!("  {from:?} at {address} address"));

        self.cluster.node(node).pause();
        let folder = self.cluster.node(node).dir().with_extension("twin");
        if from == Folder::Copy {
            self.back_up(node)?;
        }
        if from != Folder::Empty {
            disks::copy(&self.backup(node), &folder)?;
        }
        let mut twin = self.cluster.node(node).twin(&folder, listen);
        if moves {
            twin.set_flag("--advertise", listen);
        } else {
            self.injector.network.change(|it| _ = it.detours.insert(node, listen.to_owned()));
        }
        twin.restart()?;
        Ok(mem::replace(self.cluster.node_mut(node), twin))
    }
}
