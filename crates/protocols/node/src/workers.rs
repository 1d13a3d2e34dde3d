//! Requests from workers and operators. The node answers those about itself, and passes the rest to
//! its gateway.

use tessel_base::{ConnId, Time};
use tessel_host::Owner;
use tessel_wire::activity::{self, Activity};
use tessel_wire::calls::Summary;
use tessel_wire::handshake::Rejection;
use tessel_wire::reclaim::Body;
use tessel_wire::status::NodeStatus;
use tessel_wire::worker::{FromWorker, Request, Response};
use tessel_wire::{Role, backup};

use crate::Node;
use crate::inquiries::Inquiry;

impl Node {
    pub(super) fn handle_worker(&mut self, conn: ConnId, mut message: FromWorker, now: Time) {
        let role = self.gateway.role(conn);
        if role == Role::Reader && self.answer_reader(conn, &mut message, now) {
            return;
        }
        let needed = message.request.needs();
        if role < needed {
            self.audit.note_refusal(conn, needed);
            let mut why = Rejection::NeedsRole(needed).to_string();
            if needed == Role::Worker {
                why.insert_str(0, "a reader may only read; ");
            }
            return self.gateway.respond(conn, message.id, Response::Invalid(why), now);
        }
        self.audit.note_request(conn, &message, self.gateway.map());
        let response = match message.request {
            Request::Status => return self.inquire(conn, message.id, Inquiry::Status, now),
            // The driver fills this in.
            Request::Headroom => Response::Headroom(Vec::new()),
            Request::Awaited => {
                let all = self.replicas.values().flat_map(|hosted| hosted.awaited(now));
                Response::Awaited(activity::Awaited::worst(all))
            }
            Request::Calls => {
                let records = self.replicas.values().flat_map(|hosted| hosted.busy_records(now));
                let summary = self.gateway.calls(now);
                Response::Calls(Box::new(Summary { records: records.collect(), ..summary }))
            }
            Request::Load => return self.inquire(conn, message.id, Inquiry::Load, now),
            Request::Packets => {
                Response::Packets(self.packets().iter().map(|(_, name, count)| (name.into(), count)).collect())
            }
            Request::Slowness => Response::Slowness(Box::new(self.slowness())),
            Request::Laggards => Response::Laggards(self.laggards()),
            Request::NewHost(wish) => self.ask_for_host(wish, now),
            Request::Condemn(_) => Response::Invalid(
                "an order for a whole machine could end a later worker; use `tessel gone` of release 0.5".into(),
            ),
            Request::CondemnSessions(sessions) => {
                self.reclaimer.tell_all(Body::CondemnedSessions(sessions), &self.gateway);
                self.status_response(now)
            }
            Request::Unheard(first) => Response::Reclaiming(self.reclaimer.progress(first).map(Box::new)),
            Request::Override { host, gone } => self.override_wait(host, gone, now),
            Request::OverrideSeed(_) => Response::Invalid("this node waits for no address".into()),
            Request::Stopped(processes) => self.note_stopped(&processes),
            Request::Found(host) => {
                self.replicas.entry(host).and_modify(|hosted| hosted.replica.found());
                self.status_response(now)
            }
            Request::Backup(host, ref order)
                if self
                    .replicas
                    .get_mut(&host)
                    .is_some_and(|it| it.must_wait(Owner::Backup(conn), order)) =>
            {
                return self.snapshots.settling_backups.push((conn, message));
            }
            Request::Backup(host, order) => Response::Backup(match self.replicas.get_mut(&host) {
                Some(hosted) => {
                    hosted.obey(Owner::Backup(conn), order, now, &mut self.from_leaders)
                }
                None => backup::Report::Lapsed,
            }),
            Request::Snapshot(..) => return self.handle_reader(conn, message, now),
            Request::Why(var) => return self.inquire(conn, message.id, Inquiry::Why(var), now),
            Request::Residences(vars) => {
                let mut site = self.site(now);
                Response::Residences(vars.into_iter().map(|var| site.residence(var)).collect())
            }
            // The node is stopping. The worker will ask another node for the commit's outcome, and
            // then run it again.
            Request::Commit { .. } if self.is_closed() => return,
            _ => return self.gateway.handle_worker(conn, message, now),
        };
        self.gateway.respond(conn, message.id, response, now);
    }

    pub(super) fn status_response(&self, now: Time) -> Response {
        Response::Status(Box::new(NodeStatus { activity: self.activity(now), ..self.status() }))
    }

    fn activity(&self, now: Time) -> Activity {
        let mut hot: Vec<_> = self.replicas.values().flat_map(|hosted| hosted.hot(now)).collect();
        hot.sort_by(|a, b| b.heat().total_cmp(&a.heat()).then(a.key.cmp(&b.key)));
        hot.truncate(activity::LINES);
        Activity { hot, ..self.gateway.activity(now) }
    }
}
