//! The event loop of a node that is a member of a cluster.
//!
//! Each **turn** of the loop gives the core the inputs that have arrived, polls it once, starts the
//! disk's work, and writes once to each connection. The busier the node, the more each flush and
//! each packet carries. While its turns are long, the network runs on [a thread of its own](split).

mod engine;
mod split;

use std::convert::Infallible;
use std::time::Instant;

use tessel_io::Effect;

pub use self::engine::Engine;
use self::engine::Orders;
use crate::NodeError;
use crate::network::Network;

pub struct Driver {
    /// This field is dropped first, so that peers learn of a stop without waiting for the rest.
    pub network: Network,
    pub engine: Engine,
    /// Whether the network may have a thread of its own.
    pub may_split: bool,
}

impl Driver {
    pub fn run(mut self) -> Result<Infallible, NodeError> {
        self.take_turns().map_err(|why| self.engine.end(why))
    }

    fn take_turns(&mut self) -> Result<Infallible, NodeError> {
        let Self { network, engine, may_split } = self;
        let mut orders = Orders::default();
        loop {
            engine.poll(&mut orders)?;
            carry_out(&mut orders, network);
            engine.check_ending()?;
            if *may_split && network.take_long_turns() {
                split::run(engine, network)?;
                network.restart_workload();
                continue;
            }
            network.wait(engine.wake_at, orders.is_urgent)?;
            network.receive(|input, now| engine.handle(input, now))?;
        }
    }
}

fn carry_out(orders: &mut Orders, network: &mut Network) {
    let now = Instant::now();
    network.set_timeout(orders.timeout);
    orders.map.take().into_iter().for_each(|map| network.set_map(map));
    for effect in orders.effects.drain(..) {
        match effect {
            Effect::Peer(peer, message) => network.send_to_peer(peer, &message, now),
            Effect::Worker(id, message) => network.send_to_worker(id, &message),
            Effect::Expect(peer) => network.expect_peer(peer),
            Effect::Disk(_) | Effect::Suspect(_) => unreachable!("the engine does its own work"),
        }
    }
    network.flush(now);
}
