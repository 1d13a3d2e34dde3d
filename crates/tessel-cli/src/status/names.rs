//! What to call a key. The names are read with a bare query, which takes no lock and holds nothing,
//! so looking disturbs no one.

use std::collections::BTreeMap;
use std::time::Duration;

use tessel::{AnyHandle, Kind};
use tessel_launch::{Line, Probe, Survey};
use tessel_wire::worker::{Request, Response};
use tessel_wire::{
    Answer, Ask, ClusterMap, Found, Key, Lock, Priority, Query, Timestamp, Value, VarId, Want,
};

#[derive(Default)]
pub struct Names {
    cells: BTreeMap<Key, String>,
    arrays: BTreeMap<VarId, String>,
}

impl Names {
    /// Those that the served hosts have. It stops if they are slow to answer: ids will then do.
    pub fn read(survey: &Survey, timeout: Duration) -> Self {
        let mut names = Self::default();
        names.read_from(survey, timeout);
        names
    }

    /// A name where there is one, or else an id.
    pub fn of(&self, key: Key) -> String {
        let Key { var, index } = key;
        match (self.cells.get(&key), self.arrays.get(&var)) {
            (Some(name), _) => name.clone(),
            (None, Some(array)) => format!("{array}[{index}]"),
            _ if key == ClusterMap::KEY => "(the cluster's map)".into(),
            _ if var == VarId::names(var.host) && index == 0 => "(the list of names)".into(),
            _ if var == VarId::names(var.host) => "(a name that nothing has)".into(),
            _ if index == 0 => var.to_string(),
            _ => format!("{var}[{index}]"),
        }
    }

    /// Takes a page from every host at once, until they have no more.
    fn read_from(&mut self, survey: &Survey, timeout: Duration) -> Option<()> {
        let hosts = survey.map.name_hosts.iter().copied();
        let served = hosts.filter(|&host| survey.leader(host).is_some());
        let mut pages: Vec<_> = served.map(|host| VarId::names(host).head()).collect();
        let (cluster, node) = (survey.map.cluster, survey.leader(pages.first()?.host())?);
        let address = &survey.map.members[&node].address;
        let mut line = Probe { address, cluster, node, timeout }.open().ok()?;
        while !pages.is_empty() {
            let asks = pages.drain(..).map(|page| (page.var.head(), Want::Listing(page.index)));
            let mut cells = Vec::new();
            for (head, found) in read(&mut line, asks.collect())? {
                let Found::Listing(listing) = found else { continue };
                cells.extend(listing.indexes.iter().map(|&it| (head.var.at(it), Want::Exact)));
                pages.extend(listing.next.map(|index| head.var.at(index)));
            }
            for (cell, found) in read(&mut line, cells)? {
                let Found::Value(entry) = found else { continue };
                names_in(&entry).for_each(|(name, handle)| self.add(cell, &name, &handle));
            }
        }
        Some(())
    }

    fn add(&mut self, cell: Key, name: &str, handle: &AnyHandle) {
        let (id, name) = (handle.id(), name.escape_debug().to_string());
        self.cells.insert(cell, format!("(the name {name})"));
        match id.kind() {
            Kind::Var | Kind::Counter => self.cells.insert(id.key(), name),
            Kind::VarArray | Kind::CounterArray | Kind::Map => {
                self.arrays.insert(id.variable(), name)
            }
            _ => self.cells.insert(id.variable().head(), name),
        };
    }
}

/// What one element of a table of names holds.
pub fn names_in(entry: &Value) -> impl Iterator<Item = (String, AnyHandle)> + use<> {
    rmp_serde::from_slice::<Vec<_>>(entry.bytes()).unwrap_or_default().into_iter()
}

/// Each host's keys must be together.
fn read(line: &mut Line, wants: Vec<(Key, Want)>) -> Option<Vec<(Key, Found)>> {
    if wants.is_empty() {
        return Some(Vec::new());
    }
    let parts = || wants.chunk_by(|(a, _), (b, _)| a.host() == b.host());
    let queries = parts().map(|part| {
        let asks =
            part.iter().map(|(key, want)| Ask { key: *key, want: want.clone(), lock: Lock::None });
        (part[0].0.host(), Query::Read { asks: asks.collect(), at: Timestamp::NEVER })
    });
    let request =
        Request::Query { priority: Priority::default(), attempt: 1, queries: queries.collect() };
    let Response::Answers(answers) = line.ask(request).ok()? else { return None };
    let found = parts().zip(answers).flat_map(|(part, answer)| {
        let seen = if let Answer::Read { seen, .. } = answer { seen } else { Vec::new() };
        part.iter().zip(seen).map(|((key, _), seen)| (*key, seen.found))
    });
    Some(found.collect())
}
