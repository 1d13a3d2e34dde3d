//! The machine's side of reclaiming (dormant variables on disk), and what the checker records of
//! it.

use std::cell::OnceCell;
use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tessel_io::Input;
use tessel_state::{Bundle, Spilled};
use tessel_wire::log::{Mutation, Record};
use tessel_wire::reclaim::{Holder, Residence};
use tessel_wire::worker::{Request, Response};
use tessel_wire::{NodeId, VarId, frame};

use super::World;
use crate::check::Verdict;

/// How often a dormant variable has been read from a disk.
#[derive(Default)]
pub struct DormantReads {
    all: Arc<AtomicU64>,
    /// The reads that blocked a node.
    pub by_nodes: u64,
}

impl DormantReads {
    pub fn all(&self) -> u64 {
        self.all.load(Ordering::Relaxed)
    }
}

struct Records(Vec<Vec<u8>>, Arc<AtomicU64>);

impl Spilled for Records {
    fn read(&self, slot: usize) -> Vec<u8> {
        self.1.fetch_add(1, Ordering::Relaxed);
        self.0[slot].clone()
    }
}

impl World {
    /// Where a variable is, according to its host's leader, which there must be.
    pub fn residence(&self, var: VarId) -> Residence {
        let leader = self.leader(var.host).and_then(|id| self.node(id)?.state(var.host));
        leader.expect("its host is led").state().heap().residence(var)
    }

    /// What the node of `worker` answers when that worker sends it `request`.
    pub fn ask(&mut self, worker: usize, request: Request) -> Verdict<Response> {
        let answer = Rc::new(OnceCell::new());
        let slot = answer.clone();
        self.spawn(worker, async move |context| {
            drop(slot.set(context.worker.request(request).await.expect("the node answers")));
        });
        self.run_until("an answer", |_| answer.get().is_some())?;
        Ok(answer.get().expect("it has come").clone())
    }

    /// How often a node has blocked to read a dormant variable from its disk.
    pub fn dormant_stalls(&self) -> u64 {
        self.dormant_reads.by_nodes
    }

    /// Sends the first worker's node an operator's declaration that the workers which `machine` has now are gone for good.
    pub fn condemn(&mut self, machine: &str) {
        for request in self.orders_to_condemn(machine) {
            self.spawn(0, async move |context| drop(context.worker.request(request).await));
        }
    }

    pub(super) fn orders_to_condemn(&self, machine: &str) -> Vec<Request> {
        let replicas = self.map.hosts.iter().flat_map(|(&host, nodes)| {
            nodes.iter().filter_map(move |&node| self.node(node)?.state(host))
        });
        let holders = replicas.flat_map(|it| it.state().holders().values());
        let sessions = holders.filter(|it| it.process.machine == machine).map(|it| it.session);
        let sessions = Vec::from_iter(std::collections::BTreeSet::from_iter(sessions));
        let pages = sessions.chunks(tessel_wire::limits::UNHEARD_LISTED);
        pages.map(|page| Request::CondemnSessions(page.into())).collect()
    }

    pub(super) fn spill(&mut self, bundle: &Bundle) {
        let reads = self.dormant_reads.all.clone();
        let Ok(()) =
            bundle.spill::<Infallible>(|records| Ok(Arc::new(Records(records.collect(), reads))));
    }

    pub(super) fn look_for(&mut self, node: NodeId, holder: &Holder) {
        if self.clients[holder.process.pid as usize].liveness.strong_count() == 0 {
            self.probes.hit("reclaim: a worker proven dead");
            self.feed(node, Input::Dead(holder.session));
        }
    }

    /// A variable counts as deleted once any leader has proposed it.
    pub(super) fn note_sweeps(&mut self, records: &[Record]) {
        let entries = records.iter().flat_map(|record| match record {
            Record::Entries(entries) => &entries[..],
            _ => &[],
        });
        let mutations = entries
            .flat_map(|entry| frame::decode::<Vec<Mutation>>(&entry.data).unwrap_or_default());
        let mut mutations = mutations.peekable();
        while let Some(mutation) = mutations.next() {
            match mutation {
                Mutation::Forgotten(_) => {
                    let Some(&Mutation::Outcome(id, None)) = mutations.peek() else { continue };
                    self.probes.hit("reclaim: an outcome dropped");
                    self.history.borrow_mut().forgotten(id, self.agenda.now());
                }
                Mutation::Free(vars) => {
                    self.probes.hit("reclaim: deleted");
                    let (history, now) = (&mut *self.history.borrow_mut(), self.agenda.now());
                    for var in vars {
                        // After an override a host drops its disposable copies, and a reader may make them again.
                        match var.is_disposable() && self.has_overridden {
                            true => history.copied.note_dropped(var, now),
                            false => _ = history.freed.entry(var).or_insert(now),
                        }
                    }
                }
                Mutation::Sponsors(_, true) => self.probes.hit("reclaim: sponsors listed"),
                Mutation::Sponsors(_, false) => self.probes.hit("reclaim: sponsors unlisted"),
                Mutation::Sleep(_) => self.probes.hit("reclaim: went dormant"),
                Mutation::Wake(_) => self.probes.hit("reclaim: woke"),
                _ => {}
            }
        }
    }
}
