//! A whole cluster, and everything that can happen to it next.
//!
//! Any message may be delivered at any time, or never. Every other fault is limited by a
//! [`Budget`], so the number of states is finite.

use tessel_base::ConnId;
use tessel_wire::{HostId, NodeId, Term};

use crate::gateway_model::GatewayModel;
use crate::interned::{Interned, Table};
use crate::leader_model::LeaderModel;
use crate::message::Message;
use crate::scenario::{Budget, Fault, GATEWAYS, Scenario};
use crate::worker::Worker;
use crate::{gateway_model, leader_model, worker};

/// What all the states of one check share.
pub struct Setting {
    pub scenario: Scenario,
    pub leader_models: Table<LeaderModel>,
    pub gateway_models: Table<GatewayModel>,
    pub workers: Table<Worker>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    /// Every leader there has been, by host and then by term.
    pub leader_models: Vec<Interned<LeaderModel>>,
    gateway_models: [Interned<GatewayModel>; GATEWAYS],
    /// One for each transaction.
    pub workers: Vec<Interned<Worker>>,
    /// Sorted.
    pub network: Vec<Interned<Message>>,
    budget: Budget,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Deliver(Interned<Message>),
    Lose(Interned<Message>),
    /// A gateway learns of a leader.
    Hear {
        gateway: usize,
        host: HostId,
        term: Term,
    },
    /// A gateway's wait for a leader times out.
    Timeout {
        gateway: usize,
        host: HostId,
        term: Term,
    },
    /// A leader's wait for a decision times out, and it asks a gateway to recover the transaction.
    Recover {
        gateway: usize,
        host: HostId,
        term: Term,
    },
    /// A gateway forgets everything, and its workers move.
    Crash {
        gateway: usize,
    },
    /// A worker moves to the other gateway. Its old gateway keeps running.
    Move {
        tx: usize,
    },
    CutOff(HostId),
    /// A leader that is cut off is succeeded by one with this many of its unflushed entries.
    Elect(HostId, usize),
    Resign(HostId, Term),
    /// A leader sweeps its fences, and has its batches released.
    Sweep(HostId),
}

impl Action {
    fn fault(self) -> Option<Fault> {
        match self {
            Self::Deliver(_) | Self::Hear { .. } | Self::Elect(..) => None,
            Self::Lose(_) => Some(Fault::Loss),
            Self::Timeout { .. } => Some(Fault::Timeout),
            Self::Recover { .. } => Some(Fault::Recovery),
            Self::Crash { .. } => Some(Fault::Crash),
            Self::Move { .. } => Some(Fault::Move),
            Self::CutOff(_) => Some(Fault::Failover),
            Self::Resign(..) => Some(Fault::Resignation),
            Self::Sweep(_) => Some(Fault::Sweep),
        }
    }
}

impl World {
    /// Every worker has just sent its commit.
    pub fn new(setting: &Setting) -> Self {
        let Setting { scenario, leader_models, gateway_models, workers } = setting;
        let worker = |(tx, &script)| workers.keep(Worker::new(tx, script));
        let gateway_model =
            |n| gateway_models.keep(GatewayModel::first(NodeId(n as u32), scenario.hosts()));
        let mut world = Self {
            leader_models: scenario
                .hosts()
                .map(|host| leader_models.keep(LeaderModel::first(host)))
                .collect(),
            gateway_models: std::array::from_fn(gateway_model),
            workers: scenario.scripts.iter().enumerate().map(worker).collect(),
            network: Vec::new(),
            budget: scenario.budget,
        };
        (0..world.workers.len())
            .for_each(|tx| world.step_worker(tx, worker::Input::Commit, setting));
        if scenario.scripts[0].is_member() {
            let mut commits = std::mem::take(&mut world.network);
            commits.sort_by_key(|it| {
                if let Message::FromWorker(_, conn, _) = **it { Some(conn) } else { None }
            });
            let commits = commits.try_into().expect("each worker has sent one");
            world.step_gateway_model(0, gateway_model::Input::Batch(commits), setting);
        }
        world
    }

    /// The last leader that `host` has had.
    pub fn latest(&self, host: HostId) -> Interned<LeaderModel> {
        *self
            .leader_models
            .iter()
            .rfind(|leader_model| leader_model.host == host)
            .expect("a host has a leader")
    }

    /// Every action that the budget allows. Some may have no effect.
    pub fn actions(&self, actions: &mut Vec<Action>) {
        for &message in &self.network {
            actions.push(Action::Deliver(message));
            if !matches!(*message, Message::FromWorker(..)) {
                actions.push(Action::Lose(message));
            }
        }
        for leader_model in &self.leader_models {
            let LeaderModel { host, term, cut_off, .. } = **leader_model;
            for gateway in 0..GATEWAYS {
                actions.push(Action::Hear { gateway, host, term });
                actions.push(Action::Timeout { gateway, host, term });
                actions.push(Action::Recover { gateway, host, term });
            }
            actions.extend(cut_off.then_some(Action::Resign(host, term)));
            if !cut_off {
                actions.extend([Action::CutOff(host), Action::Sweep(host)]);
            } else if *leader_model == self.latest(host) {
                actions.extend(
                    (0..=leader_model.unflushed.len()).map(|kept| Action::Elect(host, kept)),
                );
            }
        }
        actions.extend((0..GATEWAYS).map(|gateway| Action::Crash { gateway }));
        actions.extend((0..self.workers.len()).map(|tx| Action::Move { tx }));
        actions.retain(|action| action.fault().is_none_or(|fault| self.budget.allows(fault)));
    }

    /// The next state, or `None` if the action has no effect.
    pub fn after(&self, action: Action, setting: &Setting) -> Option<Self> {
        let mut next = self.clone();
        next.take(action, setting);
        if next == *self {
            return None;
        }
        next.drop_dead_replies(setting);
        action.fault().inspect(|&fault| next.budget.spend(fault));
        Some(next)
    }

    /// Takes an action, whatever the budget says.
    pub fn take(&mut self, action: Action, setting: &Setting) {
        match action {
            Action::Deliver(message) => self.deliver(message, setting),
            Action::Lose(message) => self.remove(message),
            Action::Hear { gateway, host, term } => {
                self.step_gateway_model(gateway, gateway_model::Input::Hear(host, term), setting)
            }
            Action::Timeout { gateway, host, term } => {
                self.step_gateway_model(gateway, gateway_model::Input::Timeout(host, term), setting)
            }
            Action::Recover { gateway, host, term } => self.recover(gateway, host, term, setting),
            Action::Crash { gateway } => self.crash(gateway, setting),
            Action::Move { tx } => self.step_worker(tx, worker::Input::Move, setting),
            Action::CutOff(host) => self.step_leader_model(
                host,
                self.latest(host).term,
                leader_model::Input::CutOff,
                setting,
            ),
            Action::Elect(host, kept) => {
                let old = self.latest(host);
                let (new, _) = setting.leader_models.step(old, leader_model::Input::Succeed(kept));
                self.leader_models.insert(self.place(host, old.term) + 1, new);
            }
            Action::Resign(host, term) => {
                self.step_leader_model(host, term, leader_model::Input::Resign, setting)
            }
            Action::Sweep(host) => self.sweep(host, setting),
        }
    }

    /// A batch is released through the gateway that did not make it.
    fn sweep(&mut self, host: HostId, setting: &Setting) {
        let old = self.latest(host);
        let (new, outputs) = setting.leader_models.step(old, leader_model::Input::Wait);
        if new.log.state.watermark() != old.log.state.watermark() {
            self.step_leader_model(host, old.term, leader_model::Input::Wait, setting);
        }
        for output in outputs {
            if let leader_model::Output::Release(batch, timestamp) = *output {
                self.step_gateway_model(
                    1,
                    gateway_model::Input::Release(batch, timestamp),
                    setting,
                );
            }
        }
    }

    /// A reply that its gateway no longer awaits says only who leads, as [`Action::Hear`] does.
    fn drop_dead_replies(&mut self, setting: &Setting) {
        self.network.retain(|&message| {
            let Message::FromHost(gateway, term, ref reply) = *message else { return true };
            let after = |input| {
                setting.gateway_models.step(self.gateway_models[gateway.0 as usize], input).0
            };
            after(gateway_model::Input::Deliver(message))
                != after(gateway_model::Input::Hear(reply.host, term))
        });
    }

    fn deliver(&mut self, message: Interned<Message>, setting: &Setting) {
        self.remove(message);
        match &*message {
            Message::ToHost(_, term, request) => self.step_leader_model(
                request.host,
                *term,
                leader_model::Input::Deliver(message),
                setting,
            ),
            Message::FromHost(gateway, ..) | Message::FromWorker(gateway, ..) => self
                .step_gateway_model(
                    gateway.0 as usize,
                    gateway_model::Input::Deliver(message),
                    setting,
                ),
        }
    }

    /// Starts the recovery that the leader would ask for if it waited, without moving its clock.
    fn recover(&mut self, gateway: usize, host: HostId, term: Term, setting: &Setting) {
        let (_, outputs) = setting
            .leader_models
            .step(self.leader_models[self.place(host, term)], leader_model::Input::Wait);
        for output in outputs {
            if let leader_model::Output::Recover(doubt) = *output {
                self.step_gateway_model(gateway, gateway_model::Input::Recover(doubt), setting);
            }
        }
    }

    fn crash(&mut self, gateway: usize, setting: &Setting) {
        self.step_gateway_model(gateway, gateway_model::Input::Restart, setting);
        let node = NodeId(gateway as u32);
        self.network.retain(|it| !matches!(**it, Message::FromWorker(to, ..) if to == node));
        for tx in 0..self.workers.len() {
            if self.workers[tx].gateway() == node {
                self.step_worker(tx, worker::Input::Move, setting);
            }
        }
    }

    fn step_worker(&mut self, tx: usize, input: worker::Input, setting: &Setting) {
        let messages;
        (self.workers[tx], messages) = setting.workers.step(self.workers[tx], input);
        messages.iter().for_each(|&message| self.send(message));
    }

    fn step_leader_model(
        &mut self,
        host: HostId,
        term: Term,
        input: leader_model::Input,
        setting: &Setting,
    ) {
        let place = self.place(host, term);
        let outputs;
        (self.leader_models[place], outputs) =
            setting.leader_models.step(self.leader_models[place], input);
        for output in outputs {
            if let leader_model::Output::Send(message) = *output {
                self.send(message);
            }
        }
    }

    /// A response reaches its worker at once. Missing a response is equivalent to having moved
    /// before it.
    fn step_gateway_model(
        &mut self,
        gateway: usize,
        input: gateway_model::Input,
        setting: &Setting,
    ) {
        let outputs;
        (self.gateway_models[gateway], outputs) =
            setting.gateway_models.step(self.gateway_models[gateway], input);
        for output in outputs {
            match *output {
                gateway_model::Output::Send(message) => self.send(message),
                gateway_model::Output::Tell(conn, outcome) => {
                    self.tell(conn, worker::Input::Told(outcome, false), setting)
                }
                gateway_model::Output::Return(conn, at, is_job) => {
                    self.tell(conn, worker::Input::Told(Some(at), is_job), setting)
                }
            }
        }
    }

    fn tell(&mut self, conn: ConnId, input: worker::Input, setting: &Setting) {
        if let Some(tx) = self.workers.iter().position(|it| it.conn() == conn) {
            self.step_worker(tx, input, setting);
        }
    }

    fn place(&self, host: HostId, term: Term) -> usize {
        let place = self.leader_models.iter().position(|it| (it.host, it.term) == (host, term));
        place.expect("a gateway knows only of leaders that there have been")
    }

    fn send(&mut self, message: Interned<Message>) {
        self.network.insert(self.network.partition_point(|other| *other < message), message);
    }

    fn remove(&mut self, message: Interned<Message>) {
        self.network.remove(self.network.binary_search(&message).expect("it is on the network"));
    }
}
