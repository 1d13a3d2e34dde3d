//! What an operator is told of a variable whose creation its host has not seen decided.

use tessel_wire::Shape;
use tessel_wire::worker::{self, Response};

use crate::*;

/// What the leader of the variable's host says of it. Both requests must get the same answer.
fn reported(world: &mut World, var: VarId) -> Option<Residence> {
    let asker = world.start_worker(world.leader(var.host).expect("the host is led"));
    let Ok(Response::Why(why)) = world.ask(asker, worker::Request::Why(var)) else { panic!() };
    let residences = world.ask(asker, worker::Request::Residences(vec![var])).unwrap();
    assert_eq!(residences, Response::Residences(vec![why.state]));
    why.state
}

/// Creates a variable by a commit across two hosts. Its worker is told that it has committed, and
/// the hosts are not.
fn create_undecided(world: &mut World, worker: usize, other: Key) -> VarId {
    world.hold(|packet| matches!(packet.request(), Some(Request::Decide(..))));
    world.create(worker, [Create(A.host(), Shape::Bag), Set(other)]).unwrap()[0]
}

#[test]
fn a_variable_is_not_called_gone_while_its_creation_is_undecided() {
    let world = &mut World::ready(3, 3, 0).unwrap();
    let var = create_undecided(world, 1, B);
    assert_eq!(reported(world, var), None);
    let never_made = VarId { serial: var.serial + 1, ..var };
    assert_eq!(reported(world, never_made), Some(Residence::Gone));
    world.release();
    world.run_for(ms(20));
    assert_eq!(reported(world, var), Some(Residence::Live));
}

#[test]
fn a_new_leader_does_not_call_an_undecided_creation_gone() {
    let world = &mut World::ready(5, 3, 0).unwrap();
    // The gateway and the other host are on a node with no replica of the variable's host, so the
    // new leader can learn the decision only over the network.
    let maker = world.start_worker(NodeId(5));
    let var = create_undecided(world, maker, VarId::root(HostId(5)).at(0));
    world.hold(|packet| matches!(packet.request(), Some(Request::QueryAndFence(_))));
    world.inflict(Fault::Kill(ONE));
    world.run_until("a new leader", |world| world.leader(var.host).is_some()).unwrap();
    world.run_for(ms(20));
    assert_eq!(reported(world, var), None);
}

#[test]
fn an_undecided_write_does_not_hide_a_live_variable() {
    let world = &mut World::ready(3, 3, 0).unwrap();
    world.hold(|packet| matches!(packet.request(), Some(Request::Decide(..))));
    world.complete(1, [Set(A), Set(B)]).unwrap();
    assert_eq!(reported(world, A.var), Some(Residence::Live));
}
