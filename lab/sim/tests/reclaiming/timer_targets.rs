//! Timers whose targets do not exist yet. No checker knows of these timers, so the stories look at the
//! host's state.

use tessel_core::worker::Error;
use tessel_sim::history::End;
use tessel_wire::{Delivery, Due, Shape, Value};

use crate::*;

fn timer_for(target: VarId) -> Step {
    let (schedule, item) = (Due::After(ms(1)).into(), Value::from(&[1][..]));
    Create(A.host(), Shape::Timer(Delivery { schedule, target, item }.to_cell()))
}

/// The queue is created by a commit across two hosts. Its worker hears of that before its host does.
#[test]
fn firing_waits_for_target() {
    let delivered = || {
        let world = &mut World::ready(3, 3, 0).unwrap();
        world.hold(|packet| matches!(packet.request(), Some(Request::Decide(..))));
        let queue = Create(A.host(), Shape::Queue { capacity: None });
        let queue = world.create(1, [queue, Set(B)]).unwrap()[0];
        transact(world, 1, [timer_for(queue)]).unwrap();
        assert_eq!(world.residence(queue), Residence::Gone, "the host has heard too soon");
        world.release();
        world.run_for(ms(1000));
        let state = world.node(ONE).and_then(|node| node.state(A.host())).unwrap().state();
        state.variable(queue).unwrap().items().unwrap().items.len()
    };
    assert_eq!(delivered(), 1);
    assert_eq!(Rule::FiringWaitsForTarget.broken_in(delivered), 0);
}

/// A handle can be sent to another process before the commit that creates its variable.
#[test]
fn timers_need_targets() {
    let is_refused = || {
        let world = &mut World::ready(3, 3, 0).unwrap();
        let queue = VarId { host: A.host(), maker: 7, serial: 0 };
        let call = world.call(0, [timer_for(queue)]);
        world.run_for(ms(1000));
        match &world.history().calls[call].end.as_ref().expect("the call has ended").1 {
            End::Done => false,
            End::Error(Error::NotFound(key)) if *key == queue.head() => true,
            other => panic!("the call ended with {other:?}"),
        }
    };
    assert!(is_refused());
    assert!(!Rule::TimersNeedTargets.broken_in(is_refused));
}
