//! What is left of a request or a connection once it has ended, and what a connection hears as the cluster changes.

use tessel_base::detector::Detector;
use tessel_base::{ConnId, Time};
use tessel_placement as placement;
use tessel_wire::host::{self, FromHost, Reply, ToHost};
use tessel_wire::peer::PeerMessage;
use tessel_wire::worker::{FromWorker, Reason, Request, Response};
use tessel_wire::*;

use super::Open;
use crate::Gateway;
use crate::ids::Caller;
use crate::parking::Rerun;

const HOSTS: [HostId; 2] = [HostId(1), HostId(2)];
const CONN: ConnId = ConnId(1);
const ID: RequestId = RequestId(1);
const NOW: Time = Time(0);

/// The worker gives every request the same id.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Commit,
    Resolve,
    Query,
    Park,
    Cancel,
    /// The hosts answer all that they have been asked.
    Answer,
}

#[derive(Clone)]
struct Rig {
    gateway: Gateway,
    asked: Vec<ToHost>,
    steps: Vec<Step>,
    /// The request that the worker awaits a response to.
    awaited: Option<Step>,
}

impl Rig {
    fn new() -> Self {
        let hosts = HOSTS.map(|it| (it, vec![NodeId(1)])).into();
        let mut gateway =
            Gateway::new(NodeId(2), ClusterMap { hosts, ..Default::default() }.into(), 0);
        gateway.handle_joined(CONN, Role::Worker, NOW);
        gateway.handle_worker(
            CONN,
            FromWorker { id: ID, request: Request::Identify(Secret(1)) },
            NOW,
        );
        Self { gateway, asked: Vec::new(), steps: Vec::new(), awaited: None }
    }

    fn request(step: Step) -> Request {
        let priority = Priority { drawn: Timestamp(1), session: Secret(1).session() };
        let (id, key) =
            (TxId::new(Timestamp(1), priority.session, HOSTS), VarId::root(HOSTS[0]).head());
        match step {
            // A put may place a job, so the news of this commit waits for the hosts to record the decision.
            Step::Commit => {
                let put =
                    |host| Write::Put(VarId { host, maker: 1, serial: 1 }, Value::from(&[1][..]));
                let part = |host| (host, Part { writes: vec![put(host)], ..Part::default() });
                Request::Commit { id, priority, parts: HOSTS.map(part).into() }
            }
            Step::Resolve => Request::Resolve { id, hosts: HOSTS.into() },
            Step::Query => {
                let query = Query::Confirm { conditions: Vec::new(), at: Timestamp::NEVER };
                Request::Query { priority, attempt: 1, queries: vec![(HOSTS[0], query)] }
            }
            Step::Park => {
                let (version, was_empty, wants_item) = (Timestamp(1), false, false);
                let read = worker::Parked {
                    key,
                    version,
                    was_empty,
                    digest: None,
                    unsure_in: None,
                    wants_item,
                };
                let (reads, prefetch) = (vec![read], Vec::new());
                Request::Park(worker::Park {
                    priority,
                    reads,
                    next: priority,
                    prefetch,
                    repeated: false,
                })
            }
            Step::Cancel | Step::Answer => Request::Cancel,
        }
    }

    fn answer(&mut self) {
        for ToHost { host, id, request, .. } in std::mem::take(&mut self.asked) {
            let (term, clock) = (Term(1), Timestamp(1));
            let reply = match request {
                host::Request::Decide(..) => Reply::Placed,
                host::Request::Query(..) => Reply::Answer(Answer::Holds { clock, term }),
                host::Request::QueryAndFence(_) => Reply::Vote(host::Vote::Yes(Timestamp(2))),
                it if it.proposal().is_some() => Reply::Vote(host::Vote::Yes(Timestamp(2))),
                _ => continue,
            };
            self.gateway.handle_host(NodeId(1), FromHost { host, id, term, clock, reply }, NOW);
        }
    }

    /// Takes a step, and checks that any response fits the request that is open.
    fn take(&mut self, step: Step) {
        self.steps.push(step);
        if step == Step::Answer {
            self.answer();
        } else {
            self.awaited = Some(step).filter(|&it| it != Step::Cancel);
            self.gateway.handle_worker(
                CONN,
                FromWorker { id: ID, request: Self::request(step) },
                NOW,
            );
        }
        let mut sent = Vec::new();
        self.gateway.poll(&mut Detector::default(), NOW);
        self.gateway.take_outgoing(NOW, &mut sent);
        self.asked.extend(sent.into_iter().filter_map(|it| match it.message {
            PeerMessage::ToHost(message) => Some(message),
            _ => None,
        }));
        for (_, message) in self.gateway.take_responses().filter(|(_, it)| it.id == ID) {
            let fits = match message.response {
                Response::Welcome(_) => continue,
                Response::Committed(_) => {
                    matches!(self.awaited, Some(Step::Commit | Step::Resolve))
                }
                Response::Answers(_) => self.awaited == Some(Step::Query),
                _ => false,
            };
            assert!(fits, "{:?} ended with {:?}", self.steps, message.response);
            self.awaited = None;
        }
    }

    /// Tries every way to go on for so many steps. Returns how many commits were reported at their ends.
    fn search(&self, depth: usize) -> u64 {
        assert_eq!(self.gateway.stray_caller(), None, "after {:?}", self.steps);
        let mut closed = self.gateway.clone();
        closed.handle_closed(CONN, NOW);
        assert_eq!(closed.stray_caller(), None, "after {:?}, and a close", self.steps);
        let steps: &[_] = match self.awaited {
            _ if depth == 0 => return self.gateway.status().commits,
            Some(_) => &[Step::Cancel, Step::Answer],
            None => &[Step::Commit, Step::Resolve, Step::Query, Step::Park, Step::Answer],
        };
        let after = |&step| {
            let mut next = self.clone();
            next.take(step);
            next.search(depth - 1)
        };
        steps.iter().map(after).sum()
    }
}

#[test]
fn no_order_of_requests_with_one_id_confuses_them_or_leaves_one_behind() {
    assert!(Rig::new().search(6) > 0, "no commit was reached");
}

#[test]
fn what_is_kept_of_an_ended_request_does_not_answer_the_next_with_its_id() {
    let mut rig = Rig::new();
    rig.take(Step::Query);
    let ended = rig.gateway.sessions.caller(CONN, ID).unwrap();
    [Step::Cancel, Step::Park].into_iter().for_each(|step| rig.take(step));
    rig.gateway.answer(ended, Response::Answers(Vec::new()), NOW);
    let park = rig.gateway.sessions.caller(CONN, ID).and_then(|it| rig.gateway.sessions.get(it));
    assert!(matches!(park, Some(Open::Park(_))), "the park was answered");
}

#[test]
fn a_park_that_its_connection_has_lost_track_of_is_noticed() {
    let mut rig = Rig::new();
    rig.take(Step::Park);
    let caller = rig.gateway.sessions.caller(CONN, ID).unwrap();
    rig.gateway.sessions.close(caller);
    assert_eq!(rig.gateway.stray_caller(), Some(format!("{caller:?}")));
}

#[test]
fn a_request_in_the_wrong_state_ends_only_its_connection() {
    let mistakes: [fn(&mut Gateway, Caller); 2] = [
        |gateway, caller| gateway.resume(caller, Rig::request(Step::Query), NOW),
        |gateway, caller| {
            let Request::Query { priority, queries, .. } = Rig::request(Step::Query) else {
                return;
            };
            gateway.wake(Rerun { caller, priority, prefetch: queries, reason: Reason::Woken }, NOW)
        },
    ];
    for mistake in mistakes {
        let (mut gateway, other) = (Rig::new().gateway, ConnId(2));
        gateway.handle_joined(other, Role::Worker, NOW);
        // The second time, the connection has gone too.
        for _ in 0..2 {
            mistake(&mut gateway, Caller { conn: CONN, id: ID, serial: 1 });
            assert_eq!(Vec::from_iter(gateway.sessions.conns.keys()), [&other]);
        }
    }
}

#[test]
fn a_connection_keeps_its_own_role_until_it_is_closed_and_then_has_the_lowest() {
    for role in Role::ALL {
        let mut gateway = Gateway::new(NodeId(1), ClusterMap::default().into(), 0);
        assert_eq!(gateway.role(CONN), Role::Reader);
        gateway.handle_joined(CONN, role, NOW);
        gateway.handle_left(CONN, NOW);
        assert_eq!(gateway.role(CONN), role);
        gateway.handle_closed(CONN, NOW);
        assert_eq!(gateway.role(CONN), Role::Reader);
    }
}

#[test]
fn workers_hear_of_each_change_to_their_fallbacks_and_of_no_other() {
    let member = |name: &str| Member {
        address: name.into(),
        machine: name.into(),
        permanent: true,
        ..Member::default()
    };
    let mut map = placement::found(ClusterId(1), ["a", "b", "c"].map(member).into());
    let mut gateway = Gateway::new(NodeId(1), map.clone().into(), 0);
    gateway.handle_joined(CONN, Role::Reader, NOW);
    let mut heard_after = |change: &dyn Fn(&mut ClusterMap)| {
        change(&mut map);
        gateway.set_map(map.clone().into(), NOW);
        gateway.take_responses().find_map(|(_, it)| match it.response {
            Response::Fallbacks(fallbacks) => Some(fallbacks.concat()),
            _ => None,
        })
    };
    assert_eq!(heard_after(&|map| map.epoch += 1), None);
    assert_eq!(heard_after(&|map| _ = map.members.insert(NodeId(4), member("d"))).unwrap(), "bcd");
    assert_eq!(
        heard_after(&|map| _ = map.standings.insert(NodeId(2), Standing::Leaving)).unwrap(),
        "cd"
    );
    let moved = || AddressClaim { generation: 1, address: "e".into() };
    assert_eq!(heard_after(&|map| map.accept(NodeId(3), moved())).unwrap(), "ed");
}
