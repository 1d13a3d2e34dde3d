//! An exhaustive check of cross-host commit and its recovery.
//!
//! The leaders and gateways are the shipped ones. Raft, the network, time and the worker's side of
//! a commit are modelled, and `stateright` visits every state that they can reach together within a
//! [`Budget`] of faults. `journal/model-check.md` says what that leaves out.

mod gateway_model;
mod interned;
mod leader_model;
mod message;
mod promises;
pub mod rules;
mod scenario;
mod script;
mod worker;
mod world;

use std::fmt;

use stateright::{Checker, HasDiscoveries, Model, Property};
use tessel_base::Rule;

use self::interned::Table;
pub use self::promises::Promise;
use self::scenario::Scenario;
pub use self::scenario::{Budget, Fault, Workload};
use self::world::{Action, Setting, World};

const PROMISES: &str = "every promise is kept";
const COMMITS: &str = "some run commits";

/// One exhaustive search.
pub struct Check {
    setting: Setting,
    broken: Option<Rule>,
}

/// A run that breaks promises.
#[derive(Debug)]
pub struct Counterexample {
    /// The promises that its last state breaks.
    pub promises: Vec<Promise>,
    actions: Vec<Action>,
}

impl Check {
    /// A check of every run of `workload` within `budget`, with the rule `broken` switched off.
    pub fn new(workload: Workload, budget: Budget, broken: Option<Rule>) -> Self {
        let (leader_models, gateway_models, workers) = (Table::new(), Table::new(), Table::new());
        let scenario = Scenario::new(workload, budget);
        Self { setting: Setting { scenario, leader_models, gateway_models, workers }, broken }
    }

    /// Returns the number of states, if all of them keep every promise. The search is breadth
    /// first, so a counterexample is short.
    pub fn run(self, threads: usize) -> Result<usize, Counterexample> {
        let search = self.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
        let search = search.spawn_bfs().join();
        let Some(path) = search.discovery(PROMISES) else {
            search.assert_any_discovery(COMMITS);
            return Ok(search.unique_state_count());
        };
        let promises = search.model().broken_promises(path.last_state());
        Err(Counterexample { promises, actions: path.into_actions() })
    }

    fn broken_promises(&self, world: &World) -> Vec<Promise> {
        let is_broken = |promise: &Promise| !promise.is_kept(world, &self.setting);
        self.sabotaged(|| Promise::ALL.into_iter().filter(is_broken).collect())
    }

    /// A rule is switched off per thread, and the search has its own threads.
    fn sabotaged<T>(&self, work: impl FnOnce() -> T) -> T {
        match self.broken {
            Some(rule) => rule.broken_in(work),
            None => work(),
        }
    }
}

impl Model for Check {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![self.sabotaged(|| World::new(&self.setting))]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        world.actions(actions);
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        self.sabotaged(|| world.after(action, &self.setting))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PROMISES, |check: &Self, world| {
                check.broken_promises(world).is_empty()
            }),
            Property::sometimes(COMMITS, |_, world: &World| {
                world.workers.iter().any(|worker| worker.told.flatten().is_some())
            }),
        ]
    }
}

impl fmt::Display for Counterexample {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{:?} broken after {} steps:", self.promises, self.actions.len())?;
        self.actions.iter().try_for_each(|action| writeln!(f, "  {action:?}"))
    }
}
