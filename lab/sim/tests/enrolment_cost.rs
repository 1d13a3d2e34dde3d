//! What reclaiming costs when every worker has handles on every host, as in `dispatch`.
//!
//! `TESSEL_NODES=80 TESSEL_WORKERS=4000 cargo test --release -p tessel-sim --test enrolment_cost -- --ignored --nocapture`
//! prints the figures of journal/sponsors.md.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::{Duration, Instant};

use tessel_sim::Step::*;
use tessel_sim::check::Verdict;
use tessel_sim::{Fault, Hardware, World, ms};
use tessel_wire::peer::PeerMessage;
use tessel_wire::reclaim::Residence;
use tessel_wire::{HostId, NodeId, VarId, frame};

/// As shipped.
const PERIOD: Duration = Duration::from_secs(20);

/// What one stage of a run cost, in the whole cluster.
#[derive(Clone, Copy, Debug, Default)]
struct Cost {
    /// Reclaiming's own messages between nodes.
    messages: u64,
    bytes: u64,
    /// The connections and sponsors that are in the hosts' logs at its end.
    enrolments: usize,
    /// The real time that it took to simulate.
    took: Duration,
}

/// The costs of starting the workers, of three quiet periods, of a period with garbage on every host, and
/// of a gateway's death.
fn measure(hardware: Hardware) -> Verdict<[Cost; 4]> {
    let Hardware { nodes, workers, .. } = hardware;
    let mut world = World::ready_on(hardware, 0)?;
    let hosts = || (1..=nodes as u32).map(HostId);
    let (mut vars, holds) = (Vec::new(), RefCell::new(Vec::new()));
    for host in hosts() {
        world.complete(0, [Make(host)])?;
        vars.extend(world.history().handles.last().map(|handle| handle.var));
        holds.borrow_mut().push(world.adopt(0, &vars));
    }
    let sent = Rc::new(Cell::new(Cost::default()));
    let counted = sent.clone();
    world.hold(move |packet| {
        if let PeerMessage::Reclaim(message) = &packet.message {
            let bytes = frame::encoded_len(message) as u64;
            counted.update(|it| Cost { messages: it.messages + 1, bytes: it.bytes + bytes, ..it });
        }
        false
    });
    let mut stage = |begin: &dyn Fn(&mut World), span| {
        let began = Instant::now();
        begin(&mut world);
        world.run_for(span);
        let states = hosts().filter_map(|host| world.node(world.leader(host)?)?.state(host));
        let enrolments = states.map(|it| it.state().holders().len() + it.state().sponsors().len());
        Cost { enrolments: enrolments.sum(), took: began.elapsed(), ..sent.take() }
    };
    let start = |world: &mut World| {
        for worker in 1..workers {
            holds.borrow_mut().push(world.adopt(worker, &vars));
            world.run_for(ms(2000) / workers as u32);
        }
        world.inflict(Fault::ExitWorker(0));
    };
    let litter = |world: &mut World| {
        for host in hosts() {
            for _ in 0..2 {
                world.complete(host.0 as usize, [Link(VarId::root(host).at(0), host)]).unwrap();
            }
        }
    };
    let started = stage(&start, ms(3000));
    stage(&|_| {}, 2 * PERIOD);
    let (quiet, littered) = (stage(&|_| {}, 3 * PERIOD), stage(&litter, PERIOD));
    let killed = stage(&|world| world.inflict(Fault::Kill(NodeId(2))), ms(3000));
    world.run_for(3 * PERIOD);
    assert!(vars.into_iter().all(|var| world.residence(var) == Residence::Live));
    Ok([started, quiet, littered, killed])
}

#[test]
fn more_workers_cost_a_few_enrolments_each_however_many_hosts_they_hold() -> Verdict {
    let (few, many) = (measure(Hardware::plain(24, 48))?, measure(Hardware::plain(24, 240))?);
    let [start, _, littered, _] = many;
    assert!(start.enrolments - few[0].enrolments <= 2 * (240 - 48), "{few:?} {many:?}");
    assert!(start.messages < 2 * few[0].messages, "{few:?} {many:?}");
    assert!(littered.bytes < 2 * few[2].bytes, "{few:?} {many:?}");
    Ok(())
}

#[test]
#[ignore = "a measurement, which takes minutes"]
fn figures() -> Verdict {
    let number = |name, or| std::env::var(name).map_or(or, |it| it.parse().expect("a number"));
    let plain = Hardware::plain(number("TESSEL_NODES", 80), number("TESSEL_WORKERS", 4000));
    for (design, direct_enrolments) in [("sponsors", None), ("direct", Some(usize::MAX))] {
        let costs = measure(Hardware { direct_enrolments, encodes: false, ..plain.clone() })?;
        for (stage, cost) in ["start", "quiet", "garbage", "death"].into_iter().zip(costs) {
            let Cost { messages, bytes, enrolments, took } = cost;
            println!(
                "{design}, {stage}: {messages} messages, {bytes} bytes, {enrolments} enrolments, {took:.1?}"
            );
        }
    }
    Ok(())
}
