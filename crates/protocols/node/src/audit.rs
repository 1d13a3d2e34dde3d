//! The log's record of who changed a name or a consumer, and who gave each operator's order.
//!
//! The caller's own node writes a line as the request arrives, so no later failure can hide it. A line
//! therefore says what was asked for. A commit may still conflict, and is then asked for again.
//!
//! A removal's commit has only the hash of its name. So the node remembers what each caller has lately
//! been shown of the tables of names.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::{Arguments, Debug};

use tessel_base::ConnId;
use tessel_wire::worker::{FromWorker, Request, Response, ToWorker};
use tessel_wire::*;

/// How many of a caller's reads of names are remembered.
const REMEMBERED: usize = 1024;

#[derive(Default)]
pub struct Audit {
    callers: BTreeMap<ConnId, Caller>,
    /// The unanswered reads of names.
    reads: BTreeMap<(ConnId, RequestId), Vec<Read>>,
}

/// The places of a query in its request and of an ask in that query, and the ask's key.
type Read = (usize, usize, Key);

#[derive(Default)]
struct Caller {
    who: String,
    /// Each cell's version, and its name unless it was empty. The latest is last.
    shown: VecDeque<(Key, Timestamp, Option<String>)>,
    /// Only a connection's first refusal and first order for a backup are logged, since there may be a flood of each.
    was_refused: bool,
    backs_up: bool,
}

impl Audit {
    pub fn join(&mut self, conn: ConnId, who: String) {
        self.callers.insert(conn, Caller { who, ..Caller::default() });
    }

    pub fn leave(&mut self, conn: ConnId) {
        self.callers.remove(&conn);
        let all = (conn, RequestId(0))..=(conn, RequestId(u64::MAX));
        self.reads.extract_if(all, |_, _| true).for_each(drop);
    }

    pub fn note_refusal(&mut self, conn: ConnId, needed: Role) {
        if let Some(caller) = self.callers.get_mut(&conn).filter(|it| !it.was_refused) {
            caller.was_refused = true;
            tracing::warn!(target: "audit", by = ?caller.who, "refused a request that needs the role of {needed}");
        }
    }

    /// Takes in a request that its caller's role allows.
    pub fn note_request(&mut self, conn: ConnId, message: &FromWorker, map: &ClusterMap) {
        match &message.request {
            Request::Query { queries, .. } => self.note_queries(conn, message.id, queries),
            Request::Cancel => drop(self.reads.remove(&(conn, message.id))),
            Request::Commit { parts, .. } => {
                for (_, part) in parts {
                    part.writes.iter().for_each(|write| self.note_write(conn, write, part, map));
                }
            }
            Request::Backup(..) => {
                if let Some(caller) = self.callers.get_mut(&conn).filter(|it| !it.backs_up) {
                    caller.backs_up = true;
                    self.log(conn, format_args!("take a backup"));
                }
            }
            // This only asks which earlier processes there are.
            Request::Stopped(none) if none.is_empty() => {}
            Request::Override { host, gone } => {
                self.log(conn, format_args!("have host {host} stop waiting for node {gone}"));
            }
            Request::Stopped(all) => {
                self.log(conn, format_args!("take {} earlier processes for stopped", all.len()));
            }
            Request::CondemnSessions(all) => {
                self.log(conn, format_args!("take {} workers for gone", all.len()));
            }
            Request::Found(host) => self.log(conn, format_args!("found host {host}")),
            other if other.needs() >= Role::Operator => {
                self.log(conn, format_args!("obey {:.200}", format!("{other:?}")))
            }
            _ => {}
        }
    }

    pub fn note_response(&mut self, conn: ConnId, message: &ToWorker) {
        let Some(reads) = self.reads.remove(&(conn, message.id)) else { return };
        let (Response::Answers(answers), Some(caller)) =
            (&message.response, self.callers.get_mut(&conn))
        else {
            return;
        };
        for (host, ask, key) in reads {
            if let Some(Answer::Read { seen, .. }) = answers.get(host)
                && let Some(Seen { found: Found::Value(value), version, .. }) = seen.get(ask)
            {
                caller.shown.retain(|it| it.0 != key);
                caller.shown.drain(..caller.shown.len().saturating_sub(REMEMBERED - 1));
                caller.shown.push_back((key, *version, name_in(value)));
            }
        }
    }

    fn note_queries(&mut self, conn: ConnId, id: RequestId, queries: &[(HostId, Query)]) {
        let mut reads = Vec::new();
        for (nth, (host, query)) in queries.iter().enumerate() {
            let names = query.asks().iter().enumerate().filter(|(_, ask)| is_name(ask.key));
            reads.extend(names.take(REMEMBERED).map(|(at, ask)| (nth, at, ask.key)));
            if let Query::Feed(request) = query {
                self.note_consumer(conn, *host, &request.want);
            }
        }
        if !reads.is_empty() {
            self.reads.insert((conn, id), reads);
        }
    }

    fn note_consumer(&self, conn: ConnId, host: HostId, want: &feed::Want) {
        let (verb, name) = match want {
            feed::Want::Subscribe(name, _) => ("open", name),
            feed::Want::Unsubscribe(name) => ("remove", name),
            _ => return,
        };
        if feed::check_name(name).is_ok() {
            self.log(conn, format_args!("{verb} the consumer {name:?} at host {host}"));
        }
    }

    fn note_write(&self, conn: ConnId, write: &Write, part: &Part, map: &ClusterMap) {
        let key = write.cell();
        if key == ClusterMap::KEY {
            let new = write.value().and_then(|it| frame::decode::<ClusterMap>(it.bytes()).ok());
            let changes = new.map(|new| changes(map, &new).join("; ")).unwrap_or_default();
            return self.log(conn, format_args!("change the cluster's map: {changes}"));
        }
        if !is_name(key) {
            return;
        }
        let shown = self.callers.get(&conn).and_then(|it| it.shown.iter().rfind(|it| it.0 == key));
        let is_new = matches!(shown, Some(&(_, version, None))
            if part.conditions.contains(&ReadCondition::Version(key, version)));
        let name = write.value().and_then(name_in).or_else(|| shown?.2.clone());
        let name = name.map_or(format!("with the hash {:x}", key.index), |it| format!("{it:?}"));
        match write.value() {
            // A program may make any number of names, and that harms no other.
            _ if is_new => tracing::debug!(target: "audit", "asked to make the name {name}"),
            Some(value) if value.bytes().is_empty() => {
                self.log(conn, format_args!("remove the name {name}"))
            }
            _ => self.log(conn, format_args!("change the name {name}")),
        }
    }

    fn log(&self, conn: ConnId, what: Arguments) {
        let who = self.callers.get(&conn).map_or("", |it| &it.who);
        tracing::info!(target: "audit", by = ?who, "asked to {what}");
    }
}

fn is_name(key: Key) -> bool {
    key.var == VarId::names(key.host()) && key.index >= Shape::TABLE_COUNTERS
}

/// The name in a cell of a table of names, which is a list of pairs.
fn name_in(cell: &Value) -> Option<String> {
    let name = fields::take_text(&mut cell.bytes().get(2..)?)?;
    Some(String::from_utf8_lossy(&name[..name.len().min(1024)]).into())
}

/// What differs between two maps, in the parts that operators change.
fn changes(old: &ClusterMap, new: &ClusterMap) -> Vec<String> {
    fn of<K: Ord + std::fmt::Display, V: PartialEq + Debug>(
        what: &str,
        old: &BTreeMap<K, V>,
        new: &BTreeMap<K, V>,
    ) -> Vec<String> {
        let keys = BTreeSet::from_iter(old.keys().chain(new.keys()));
        let changed = keys.into_iter().filter(|key| old.get(key) != new.get(key));
        let show = |value: Option<&V>| value.map_or("none".into(), |it| format!("{it:?}"));
        changed.map(|key| format!("{what} {key}: {}", show(new.get(key)))).collect()
    }
    let addresses =
        |map: &ClusterMap| map.members.iter().map(|(&id, it)| (id, it.address.clone())).collect();
    let pins = |map: &ClusterMap| map.hosting.pinned.iter().map(|&host| (host, true)).collect();
    let moves = |map: &ClusterMap| {
        map.moves
            .iter()
            .map(|(&host, it)| (host, Vec::from_iter(it.to.iter().map(|node| node.0))))
            .collect()
    };
    let homes =
        |map: &ClusterMap| map.hosting.heirs.iter().map(|(&host, node)| (host, node.0)).collect();
    let mut all = [
        of("the address of node", &addresses(old), &addresses(new)),
        of("the standing of node", &old.standings, &new.standings),
        of("the home of host", &homes(old), &homes(new)),
        of("the pin of host", &pins(old), &pins(new)),
        of("the move of host", &moves(old), &moves(new)),
    ]
    .concat();
    if old.replication() != new.replication() {
        all.push(format!("the replicas of each host: {}", new.replication().count()));
    }
    if old.formats != new.formats {
        let Formats { in_use, required } = new.formats;
        all.push(format!("the format: {required} required, {in_use} in use"));
    }
    all
}
