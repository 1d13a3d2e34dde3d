//! What to call a key. The names are read with a bare query, which takes no turn and holds nothing,
//! so looking disturbs no one.

use std::collections::BTreeMap;
use std::time::Duration;

use tessel::{AnyHandle, Kind};
use tessel_launch::{Probe, Survey};
use tessel_wire::worker::{Request, Response};
use tessel_wire::{Answer, Ask, Found, Key, Query, Stamp, Ticket, Turn, VarId, Want};

#[derive(Default)]
pub struct Names {
    cells: BTreeMap<Key, String>,
    arrays: BTreeMap<VarId, String>,
}

impl Names {
    /// Those that the served hosts have. None if they are slow to answer: ids will then do.
    pub fn read(survey: &Survey, timeout: Duration) -> Self {
        let mut names = Self::default();
        for answer in buckets(survey, timeout).unwrap_or_default() {
            let Answer::Read { seen, .. } = answer else { continue };
            for seen in seen {
                let Found::Value(bucket) = seen.found else { continue };
                let bucket: BTreeMap<String, AnyHandle> =
                    rmp_serde::from_slice(bucket.bytes()).unwrap_or_default();
                bucket.into_iter().for_each(|(name, handle)| names.add(name, &handle));
            }
        }
        names
    }

    /// A name where there is one, or else an id.
    pub fn of(&self, key: Key) -> String {
        let Key { var, index } = key;
        match (self.cells.get(&key), self.arrays.get(&var)) {
            (Some(name), _) => name.clone(),
            (None, Some(array)) => format!("{array}[{index}]"),
            _ if var == VarId::root(var.host) => format!("(bucket {index} of the names)"),
            _ if index == 0 => var.to_string(),
            _ => format!("{var}[{index}]"),
        }
    }

    fn add(&mut self, name: String, handle: &AnyHandle) {
        let (id, name) = (handle.id(), name.escape_debug().to_string());
        match id.kind() {
            Kind::Var | Kind::Counter => self.cells.insert(id.key(), name),
            Kind::VarArray | Kind::CounterArray | Kind::Map => {
                self.arrays.insert(id.variable(), name)
            }
            _ => self.cells.insert(id.variable().head(), name),
        };
    }
}

fn buckets(survey: &Survey, timeout: Duration) -> Option<Vec<Answer>> {
    let (cluster, hosts) = (survey.map.cluster, &survey.map.name_hosts);
    let served = (0..).zip(hosts).filter(|(_, host)| survey.leader(**host).is_some());
    let queries = served.map(|(first, &host)| {
        let ask = |at| Ask { key: VarId::root(host).at(at), want: Want::Exact, turn: Turn::None };
        let asks = (first..VarId::ROOT_LEN).step_by(hosts.len()).map(ask).collect();
        (host, Query::Read { asks, at: Stamp::NEVER })
    });
    let ticket = Ticket::default();
    let request = Request::Query { ticket, attempt: 1, queries: queries.collect() };
    let node = hosts.iter().find_map(|&host| survey.leader(host))?;
    let probe = Probe { address: &survey.map.members[&node].address, cluster, node, timeout };
    match probe.open().ok()?.ask(request).ok()? {
        Response::Answers(answers) => Some(answers),
        _ => None,
    }
}
