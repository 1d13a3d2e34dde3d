//! The requests that are a few bytes to send, and milliseconds to answer.
//!
//! A node answers one of these in each turn of its event loop, and takes the connections in
//! rotation. So a flood of them delays the node's other work by only one answer at a time.

use std::collections::{BTreeMap, VecDeque};

use tessel_base::Time;
use tessel_wire::worker::Response;
use tessel_wire::{RequestId, VarId, limits};

use super::{ConnId, Node};

#[derive(Clone, Copy)]
pub enum Inquiry {
    Status,
    Load,
    Why(VarId),
}

/// The inquiries that are waiting for their turns.
#[derive(Default)]
pub struct Inquiries {
    waiting: BTreeMap<ConnId, VecDeque<(RequestId, Inquiry)>>,
    /// The connections of `waiting`, in the order of their turns.
    turns: VecDeque<ConnId>,
    last_polled: Time,
}

impl Inquiries {
    pub fn drop_those_of(&mut self, conn: ConnId) {
        if self.waiting.remove(&conn).is_some() {
            self.turns.retain(|&other| other != conn);
        }
    }

    pub fn next_timer(&self) -> Time {
        if self.turns.is_empty() { Time::NEVER } else { self.last_polled }
    }
}

impl Node {
    pub(super) fn inquire(&mut self, conn: ConnId, id: RequestId, inquiry: Inquiry, now: Time) {
        let Inquiries { waiting, turns, .. } = &mut self.inquiries;
        let queue = waiting.entry(conn).or_default();
        if queue.len() >= limits::OPEN_REQUESTS {
            let limit = limits::OPEN_REQUESTS;
            let why = format!("the requests open on one connection are at the limit of {limit}");
            return self.gateway.respond(conn, id, Response::Invalid(why), now);
        }
        turns.extend(queue.is_empty().then_some(conn));
        queue.push_back((id, inquiry));
    }

    pub(super) fn answer_one_inquiry(&mut self, now: Time) {
        let Inquiries { waiting, turns, last_polled } = &mut self.inquiries;
        *last_polled = now;
        let Some(conn) = turns.pop_front() else { return };
        let queue = waiting.get_mut(&conn).expect("a connection that has a turn is waiting");
        let (id, inquiry) = queue.pop_front().expect("no queue is left empty");
        match queue.is_empty() {
            true => drop(waiting.remove(&conn)),
            false => turns.push_back(conn),
        }
        let response = match inquiry {
            Inquiry::Status => self.status_response(now),
            Inquiry::Load => Response::Load(Box::new(self.load())),
            Inquiry::Why(var) => Response::Why(Box::new(self.site(now).why(var))),
        };
        self.gateway.respond(conn, id, response, now);
    }
}

#[test]
fn a_flood_of_inquiries_gets_one_answer_a_turn_and_others_get_theirs_in_between() {
    use tessel_wire::worker::{FromWorker, Request};
    use tessel_wire::{ClusterMap, HostId, Member, NodeId, Role};

    use super::{Effect, Fence, Input};

    let (me, now, [flood, light]) = (NodeId(1), Time(1), [ConnId(1), ConnId(2)]);
    let map = ClusterMap { members: [(me, Member::default())].into(), ..ClusterMap::default() };
    let (stored, machine, runs, began) = Default::default();
    let mut node =
        Node::start(me, map.into(), stored, Fence::new(me, runs, began, 0), machine, 0, now);
    let why = Request::Why(VarId::root(HostId(1)));
    for (conn, request, count) in [(flood, why, 100), (light, Request::Status, 1)] {
        node.handle(Input::WorkerJoined(conn, Role::Worker, String::new()), now);
        let message = FromWorker { id: RequestId(1), request };
        (0..count).for_each(|_| node.handle(Input::Worker(conn, message.clone()), now));
    }
    for expected in [flood, light, flood] {
        let mut effects = Vec::new();
        node.poll(now, &mut effects);
        let answered = effects.iter().filter_map(|effect| match effect {
            Effect::Worker(conn, message) if message.id == RequestId(1) => Some(*conn),
            _ => None,
        });
        assert_eq!(Vec::from_iter(answered), [expected]);
        assert!(node.next_timer() <= now);
    }
    node.handle(Input::WorkerLeft(flood), now);
    assert_eq!(node.inquiries.next_timer(), Time::NEVER);
}
