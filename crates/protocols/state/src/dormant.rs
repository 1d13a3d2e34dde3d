//! A **bundle**: variables that went dormant (were spilled to disk) together.
//!
//! A bundle never changes, and every clone of a state shares it. It starts out in memory, and the
//! driver moves it to disk in its own time. Only its forms, alarms and references stay in memory, so
//! that a collection never reads the disk.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use tessel_wire::feed::Form;
use tessel_wire::log::Mutation;
use tessel_wire::{VarId, frame};

use super::alarms::Pending;
use super::{State, Variable};

/// The id under which a bundle encodes each of its variables.
const NAMELESS: VarId = VarId::root(tessel_wire::HostId::DIRECTORY);

/// Variables that went dormant together, in memory or on disk.
pub struct Bundle {
    /// A large variable takes long to scan, so this is usually left to the thread that spills it.
    listed: OnceLock<Listed>,
    forms: Box<[Form]>,
    /// The slots of the variables that are woken for their deadlines.
    pending: BTreeMap<usize, Pending>,
    weight: usize,
    body: Mutex<Body>,
}

/// Each variable's references, one after another, and where each one's end.
struct Listed {
    refs: Box<[VarId]>,
    ends: Box<[usize]>,
}

#[derive(Clone)]
enum Body {
    Memory(Arc<[Variable]>),
    Disk(Arc<dyn Spilled>),
}

/// Records that the driver keeps out of memory, until this is dropped.
pub trait Spilled: Send + Sync {
    /// Reads one record back. If the read fails, the driver must stop the node.
    fn read(&self, slot: usize) -> Vec<u8>;
}

impl Bundle {
    pub(super) fn new(variables: Vec<Variable>) -> Arc<Self> {
        let forms = variables.iter().map(|it| it.outline().into()).collect();
        let weight = variables.iter().map(|it| it.weight()).sum();
        let pending = variables.iter().enumerate();
        let pending =
            pending.filter_map(|(slot, it)| Some((slot, Pending::while_dormant(it)?))).collect();
        let body = Mutex::new(Body::Memory(variables.into()));
        Arc::new(Self { listed: OnceLock::new(), forms, pending, weight, body })
    }

    /// Hands `write` a record for each variable, and from then on reads them from what it returns.
    pub fn spill<E>(
        &self,
        write: impl FnOnce(&mut dyn Iterator<Item = Vec<u8>>) -> Result<Arc<dyn Spilled>, E>,
    ) -> Result<(), E> {
        let Body::Memory(variables) = self.body().clone() else { return Ok(()) };
        self.listed();
        let spilled = write(&mut variables.iter().map(encode))?;
        *self.body() = Body::Disk(spilled);
        Ok(())
    }

    pub(super) fn is_spilled(&self) -> bool {
        matches!(*self.body(), Body::Disk(_))
    }

    pub(super) fn read(&self, slot: usize) -> Variable {
        let body = self.body().clone();
        match body {
            Body::Memory(variables) => variables[slot].clone(),
            Body::Disk(spilled) => decode(&spilled.read(slot)),
        }
    }

    /// A variable, unless the bundle has been spilled.
    pub(super) fn in_memory(&self, slot: usize) -> Option<Variable> {
        let Body::Memory(variables) = &*self.body() else { return None };
        Some(variables[slot].clone())
    }

    pub(super) fn refs(&self, slot: usize) -> &[VarId] {
        let Listed { refs, ends } = self.listed();
        &refs[slot.checked_sub(1).map_or(0, |before| ends[before])..ends[slot]]
    }

    fn listed(&self) -> &Listed {
        self.listed.get_or_init(|| {
            let Body::Memory(variables) = self.body().clone() else {
                unreachable!("a bundle lists its references before it is spilled")
            };
            let (mut refs, mut ends) = (Vec::new(), Vec::new());
            for variable in variables.iter() {
                variable.scan_all(|found| refs.extend(found));
                ends.push(refs.len());
            }
            Listed { refs: refs.into(), ends: ends.into() }
        })
    }

    pub(super) fn mean_weight(&self) -> usize {
        self.weight / self.forms.len()
    }

    pub(super) fn form(&self, slot: usize) -> Form {
        self.forms[slot]
    }

    pub(super) fn pending(&self, slot: usize) -> Pending {
        self.pending.get(&slot).copied().unwrap_or_default()
    }

    fn body(&self) -> MutexGuard<'_, Body> {
        self.body.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl fmt::Debug for Bundle {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "a bundle of {}", self.forms.len())
    }
}

fn encode(variable: &Variable) -> Vec<u8> {
    frame::encode(&variable.mutations(NAMELESS).collect::<Vec<_>>())
}

fn decode(record: &[u8]) -> Variable {
    let mutations: Vec<Mutation> =
        frame::decode(record).expect("a record comes back as it was shelved");
    let mut state = State::default();
    mutations.into_iter().for_each(|mutation| state.apply(mutation));
    state.variable(NAMELESS).expect("a record creates its variable").clone()
}
