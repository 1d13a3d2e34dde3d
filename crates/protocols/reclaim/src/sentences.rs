//! Finishing the deletions that faults have interrupted.
//!
//! A collection deletes its garbage by a two-phase commit, with presumed abort. Each host logs its
//! dooms, which close the garbage to programs. The collector's host then logs a **sentence**, which names the
//! hosts that have acknowledged all their dooms and reprieves. Only then is anything deleted.
//!
//! - Whatever refers to a variable under a sentence is under that sentence too, or is deleted. So once any
//!   part of the garbage may have been deleted, no program can read a part that leads to it.
//! - A host deletes what a collection has doomed there if a sentence names it. It reprieves that if the
//!   collection has ended, and no sentence does. Until it knows which, the dooms last.
//! - A sentence is logged only while its collection runs, and names a host until that has no dooms of it left.
//!
//! A leader asks about its dooms and sentences after each of its own collections. The collector does not
//! wait for the answers, since the hosts that are asked may be away.

use std::collections::BTreeMap;

use tessel_state::Dooms;
use tessel_wire::log::Mutation;
use tessel_wire::reclaim::{CollectionId, Fate, Party, Reply, Request, Sweep};
use tessel_wire::{HostId, VarId};

use super::exchange::{Exchange, Urgency};
use super::{Outbox, Site};
use crate::rules;

/// How many variables one request deletes or reprieves.
const SLICE: usize = 1024;

type Vars = Box<dyn Iterator<Item = VarId> + Send>;

#[derive(Default)]
pub struct Sentences {
    pub exchange: Exchange,
    /// The dooms here whose fate is known, and that have yet to meet it.
    decided: BTreeMap<CollectionId, (Fate, Vars)>,
}

impl Sentences {
    /// Asks about every doom and sentence, unless it is still busy with the last answers.
    pub fn review(&mut self, host: HostId, site: &mut Site) {
        let Some((_, step)) = site.leader(host).filter(|_| self.exchange.is_idle()) else { return };
        let dooms = step.speculative.state().dooms();
        for &id in dooms.doomed().keys() {
            self.exchange.ask(Party::Host(id.0), Request::Fate(id, host));
        }
        for &(id, host) in dooms.sentences().keys() {
            self.exchange.ask(Party::Host(host), Request::HasDooms(id));
        }
    }

    pub fn poll(&mut self, host: HostId, site: &mut Site, out: &mut Outbox) {
        while let Some(response) = self.exchange.take() {
            let Some((_, step)) = &mut site.leader(host) else { continue };
            match response {
                (_, Request::Fate(id, _), Some(Reply::Fate(Some(fate)))) => {
                    let vars = step.speculative.state().dooms().doomed().get(&id).cloned();
                    self.decided.insert(id, (fate, Box::new(vars.unwrap_or_default().into_vars())));
                    self.carry_out_slice(host);
                }
                (Party::Host(by), Request::HasDooms(id), Some(Reply::HasDooms(false))) => {
                    step.speculative.mutation(Mutation::Sentence(id, by, None))
                }
                (.., Some(Reply::Done)) => self.carry_out_slice(host),
                _ => {}
            }
        }
        self.exchange.poll(Urgency::Due, site, out);
    }

    fn carry_out_slice(&mut self, host: HostId) {
        while let Some((id, (fate, mut rest))) = self.decided.pop_first() {
            let vars = Vec::from_iter(rest.by_ref().take(SLICE));
            let request = match fate {
                _ if vars.is_empty() => continue,
                Fate::Deleted(clock) => Request::Sweep(Sweep::Free(vars, clock)),
                Fate::Reprieved => Request::Reprieve(id, vars),
            };
            self.decided.insert(id, (fate, rest));
            return self.exchange.ask(Party::Host(host), request);
        }
    }
}

/// The fate of what one of this host's collections, which has ended, has doomed at `host`.
pub fn fate(id: CollectionId, host: HostId, dooms: &Dooms) -> Fate {
    let sentence = dooms.sentences().get(&(id, host));
    let sentence = sentence.filter(|_| rules::SentencesAreCarriedOut.kept());
    sentence.map_or(Fate::Reprieved, |&clock| Fate::Deleted(clock))
}
