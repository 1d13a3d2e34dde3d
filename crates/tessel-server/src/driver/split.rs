//! Running the network on a second thread, for as long as one thread is too little.
//!
//! The network's thread reads, decrypts and decodes while the core works on the batch before, and then encodes and writes
//! what the core has ordered. Each owns its state, and they exchange only batches of inputs and [`Orders`].
//!
//! - Inputs and orders keep their order, and none is dropped when the threads part or join. So the core sees only
//!   a slightly slower network.
//! - The network is at most [`AHEAD`] batches ahead. A core that stands still therefore stops the reading, and lets
//!   the workers' watchdog fire, as it does on one thread.
//! - The core is at most that many orders ahead too.

use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, SyncSender, channel, sync_channel};
use std::time::{Duration, Instant};
use std::{panic, thread};

use tessel_io::Input;

use super::engine::{Engine, Orders};
use crate::NodeError;
use crate::network::Network;

const AHEAD: usize = 2;
/// The threads join again once they have together worked for under half of a period of this length.
const SPAN: Duration = Duration::from_millis(250);
/// How often the network is read while calls are waiting for each other.
const URGENT_PACE: Duration = Duration::from_micros(100);

/// One turn of the core.
struct Turn {
    orders: Orders,
    /// How many batches of inputs it took in.
    batches: usize,
    took: Duration,
}

/// Returns once one thread is enough again, or the node must stop. The engine may have inputs that it has not polled.
pub fn run(engine: &mut Engine, network: &mut Network) -> Result<(), NodeError> {
    let ((to_core, batches), (to_network, turns)) = (channel(), sync_channel(AHEAD));
    thread::scope(|scope| {
        let builder = thread::Builder::new().name("tessel-network".into());
        let relay = move || {
            let result = relay(network, to_core, &turns);
            turns.into_iter().for_each(|mut turn| super::carry_out(&mut turn.orders, network));
            result
        };
        // With no thread to be had, the node goes on with one.
        let Ok(relay) = builder.spawn_scoped(scope, relay) else { return Ok(()) };
        let result = take_turns(engine, batches, to_network);
        relay.join().unwrap_or_else(|panic| panic::resume_unwind(panic)).and(result)
    })
}

fn take_turns(
    engine: &mut Engine,
    inputs: Receiver<Vec<Input>>,
    to_network: SyncSender<Turn>,
) -> Result<(), NodeError> {
    let mut room = 0;
    loop {
        let patience = engine.wake_at.map(|at| at.saturating_duration_since(Instant::now()));
        let first = match inputs.recv_timeout(patience.unwrap_or(Duration::MAX)) {
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
            first => first.ok(),
        };
        let (began, mut batches) = (Instant::now(), 0);
        for batch in first.into_iter().chain(inputs.try_iter()) {
            let now = Instant::now();
            batch.into_iter().for_each(|input| engine.handle(input, now));
            batches += 1;
        }
        let mut orders = Orders { effects: Vec::with_capacity(room), ..Orders::default() };
        engine.poll(&mut orders)?;
        room = orders.effects.len();
        if to_network.send(Turn { orders, batches, took: began.elapsed() }).is_err() {
            return Ok(());
        }
        engine.check_ending()?;
    }
}

fn relay(
    network: &mut Network,
    to_core: Sender<Vec<Input>>,
    turns: &Receiver<Turn>,
) -> Result<(), NodeError> {
    let (mut span_began, mut worked) = (Instant::now(), Duration::ZERO);
    let (mut read_at, mut ahead, mut is_urgent, mut room) = (span_began, 0, false, 0);
    loop {
        let pace = if is_urgent { URGENT_PACE } else { network.pace() };
        let due = network.next_timer().into_iter().fold(read_at + pace, Instant::min);
        let rest = due.saturating_duration_since(Instant::now());
        let turn = turns.recv_timeout(if ahead < AHEAD { rest } else { Duration::MAX });
        let began = Instant::now();
        match turn {
            Ok(mut turn) => {
                super::carry_out(&mut turn.orders, network);
                (ahead, is_urgent) = (ahead - turn.batches, turn.orders.is_urgent);
                worked += turn.took;
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        }
        if ahead < AHEAD && due <= Instant::now() {
            read_at = Instant::now();
            let mut batch = Vec::with_capacity(room);
            network.look()?;
            network.receive(|input, _| batch.push(input))?;
            (ahead, room) = (ahead + 1, batch.len());
            _ = to_core.send(batch);
        }
        worked += began.elapsed();
        if began - span_began >= SPAN {
            if 100 * worked < crate::x("JOIN", 50) as u32 * (began - span_began) {
                return Ok(());
            }
            (span_began, worked) = (began, Duration::ZERO);
        }
    }
}
