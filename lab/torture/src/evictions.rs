//! Times how soon each link leaves memory, from the moment that it is owed, all through a run.
//!
//! A link is **owed** once its owner has dropped its chain, or has stopped for good while holding
//! it. A thread follows the workers' journals to learn of that, and asks the hosts about the owed
//! links. Asking holds no reference.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use tessel::Id;
use tessel_launch::newest_map;
use tessel_wire::VarId;
use tessel_wire::reclaim::Residence;

use crate::chain::Action;
use crate::clock::{Nanos, now};
use crate::journal::{self, Event};
use crate::reclaim_wait::residences;

const REST: Duration = Duration::from_millis(100);
/// A node that is paused or cut off holds up the questions to the others for no longer than this.
const PATIENCE: Duration = Duration::from_millis(300);

/// For each link, from when it was owed until the last question that found it still in memory. A
/// question that gets no answer adds nothing, so a link was in memory for at least this long.
pub type Stays = Vec<(VarId, Range<Nanos>)>;

pub struct EvictionMeter {
    /// Takes the number of each process that has been killed, or that stays paused until the meter
    /// stops.
    pub stopped: Sender<usize>,
    thread: JoinHandle<Result<Stays>>,
}

impl EvictionMeter {
    pub fn start(run: &Path, addresses: Vec<String>) -> Self {
        let (stopped, news) = mpsc::channel();
        let journals = Journals { run: run.into(), open: Vec::new() };
        Self { stopped, thread: thread::spawn(move || watch(journals, &addresses, &news)) }
    }

    pub fn stop(self) -> Result<Stays> {
        drop(self.stopped);
        self.thread.join().expect("it does not panic")
    }
}

fn watch(mut journals: Journals, addresses: &[String], news: &Receiver<usize>) -> Result<Stays> {
    let mut owed = Owed::default();
    loop {
        match news.try_recv() {
            Ok(process) => _ = owed.stopped.insert(process, now()),
            Err(TryRecvError::Empty) => thread::sleep(REST),
            Err(TryRecvError::Disconnected) => return Ok(owed.into_stays()),
        }
        journals.follow(&mut owed)?;
        let links = owed.links()?;
        if let Ok(map) = newest_map(addresses, PATIENCE) {
            let at = now();
            owed.found(at, residences(&map, &links, PATIENCE));
        }
    }
}

/// The journals of the run's processes, each with the part of a line that has been read.
struct Journals {
    run: PathBuf,
    open: Vec<(BufReader<File>, Vec<u8>)>,
}

impl Journals {
    fn follow(&mut self, owed: &mut Owed) -> Result<()> {
        while let Ok(file) = File::open(journal::path(&self.run, self.open.len())) {
            self.open.push((BufReader::new(file), Vec::new()));
        }
        for (process, (journal, line)) in self.open.iter_mut().enumerate() {
            while journal.read_until(b'\n', line)? > 0 && line.ends_with(b"\n") {
                if let Event::Chain { at, id, action } = serde_json::from_slice(line)? {
                    owed.note(process, at, id, action);
                }
                line.clear();
            }
        }
        Ok(())
    }
}

#[derive(Default)]
struct Owed {
    /// The links of each chain.
    built: HashMap<String, Vec<String>>,
    /// Since when each process has owned each of its chains. Two processes may seem to own one
    /// chain, while the journal of one has been read further than the other's.
    held: HashMap<(usize, String), Nanos>,
    dropped: Vec<(String, Nanos)>,
    stopped: HashMap<usize, Nanos>,
    in_memory: BTreeMap<VarId, Range<Nanos>>,
    evicted: Stays,
}

impl Owed {
    fn note(&mut self, process: usize, at: Nanos, id: String, action: Action) {
        match action {
            Action::Built(links) => _ = self.built.insert(id, links),
            Action::Held => _ = self.held.insert((process, id), at),
            Action::Offered => _ = self.held.remove(&(process, id)),
            Action::Dropped => {
                self.held.remove(&(process, id.clone()));
                self.dropped.push((id, at));
            }
            Action::Walked(_) => {}
        }
    }

    /// The links that are owed, and have yet to be found out of memory.
    fn links(&mut self) -> Result<Vec<VarId>> {
        let orphans = self.held.extract_if(|(owner, _), _| self.stopped.contains_key(owner));
        self.dropped.extend(orphans.map(|((owner, id), at)| (id, at.max(self.stopped[&owner]))));
        for (id, since) in std::mem::take(&mut self.dropped) {
            let Some(links) = self.built.get(&id) else {
                self.dropped.push((id, since));
                continue;
            };
            for link in links {
                self.in_memory.insert(link.parse::<Id>()?.variable(), since..since);
            }
        }
        Ok(self.in_memory.keys().copied().collect())
    }

    /// Notes the answers to questions that were asked after `at`.
    fn found(&mut self, at: Nanos, answers: BTreeMap<VarId, Residence>) {
        for (link, residence) in answers {
            if residence == Residence::Live {
                self.in_memory.entry(link).and_modify(|stay| stay.end = at);
            } else {
                self.evicted.extend(self.in_memory.remove_entry(&link));
            }
        }
    }

    fn into_stays(self) -> Stays {
        self.evicted.into_iter().chain(self.in_memory).collect()
    }
}

#[cfg(test)]
mod tests {
    use Residence::*;

    use super::*;

    const LINK: &str = "var:1.9f3a61c0.7";

    fn held_by(process: usize) -> (Owed, VarId) {
        let mut owed = Owed::default();
        owed.note(1, 0, LINK.into(), Action::Built(vec![LINK.into()]));
        owed.note(process, 1, LINK.into(), Action::Held);
        assert_eq!(owed.links().unwrap(), []);
        (owed, LINK.parse::<Id>().unwrap().variable())
    }

    #[test]
    fn a_link_is_timed_from_its_drop_until_it_was_last_found_in_memory() {
        let (mut owed, link) = held_by(2);
        owed.note(2, 10, LINK.into(), Action::Dropped);
        assert_eq!(owed.links().unwrap(), [link]);
        for (at, answer) in [(20, Some(Live)), (30, Some(Live)), (40, None), (50, Some(Gone))] {
            owed.found(at, answer.map(|answer| (link, answer)).into_iter().collect());
        }
        assert_eq!(owed.links().unwrap(), []);
        assert_eq!(owed.into_stays(), [(link, 10..30)]);
    }

    #[test]
    fn a_link_is_timed_from_the_stop_of_its_owner() {
        let (mut owed, link) = held_by(2);
        owed.stopped.insert(1, 5);
        assert_eq!(owed.links().unwrap(), []);
        owed.stopped.insert(2, 10);
        assert_eq!(owed.links().unwrap(), [link]);
        owed.found(20, [(link, Live)].into());
        assert_eq!(owed.into_stays(), [(link, 10..20)]);
    }

    #[test]
    fn a_link_that_may_have_reached_a_root_is_not_owed() {
        let (mut owed, _) = held_by(2);
        owed.note(2, 5, LINK.into(), Action::Offered);
        owed.stopped.insert(2, 10);
        assert_eq!(owed.links().unwrap(), []);
    }
}
