//! Where a session is enrolled, and which of its adoptions the hosts have yet to acknowledge.
//!
//! An *enrolment* is a host's logged record that a connection may hold its variables. An *adoption*
//! is a hold on a variable whose handle came from outside any transaction, such as from an id or a
//! fork. `tessel_reclaim` explains why hosts must hear of both.
//!
//! - A session enrols *directly* at its first few hosts, and wherever it stores references.
//! - A session that needs more hosts enrols at two *sponsors*. Once both have logged its
//!   connection, any other host logs only the pair of sponsors. One such record serves every
//!   session that has the same pair.
//! - Each new connection enrols again wherever an earlier one may be enrolled directly.
//! - The gateway tells a host of each adoption, but may be slow to. So a call that uses the host
//!   meanwhile sends the adoption itself, and waits for the host's answer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessel_base::Time;
use tessel_wire::limits::BATCH;
use tessel_wire::reclaim::{Enrolment, Holder, Sponsors};
use tessel_wire::worker::Request;
use tessel_wire::{HostId, Term, Timestamp, VarId};

use crate::aside::rarely;
use crate::rules;

/// A session that needs more hosts than this gets sponsors. Direct enrolments are more exact: a silent
/// session keeps garbage at every host that lists its sponsors, and not only at those that it used.
const DIRECT_HOSTS: usize = 8;

/// A call asks for firm registrations, which no collection revokes, once its ordinary ones have
/// been refused this many times. One refusal is too few: a new connection's first registration is
/// often refused, and a firm registration can make a collection leave its garbage for the next
/// collection.
const FIRM_AFTER: u32 = 2;

/// What a call is about to do with references at a host.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Use {
    Get,
    /// Storing needs a registration, which only a direct enrolment gives.
    Store,
}

/// An enrolment that is on its way to a host.
pub struct Application {
    pub host: HostId,
    pub enrolment: Enrolment,
    /// How many adoptions the session had made when this application was made. The host's answer
    /// acknowledges no later adoption, even of the same variable.
    adoptions: u64,
}

pub struct Enrolments {
    /// The worker's identity on its latest connection.
    pub holder: Holder,
    /// The clock in the first answer to a direct enrolment. The session's commits are born after it.
    pub first_enrolled_at: Option<Timestamp>,
    pub direct_limit: usize,
    pub firm_after: u32,
    /// The hosts at which the session may be enrolled directly. Once a host has told a call that it
    /// has logged the latest connection, its entry has the host's term and the registration that it
    /// gave.
    direct: BTreeMap<HostId, Option<(Term, Timestamp)>>,
    /// The sponsors that the gateway offers. `sponsors` is the pair that the session has taken,
    /// which never changes afterwards.
    offered: Sponsors,
    sponsors: Option<Sponsors>,
    /// The sponsors that have logged the latest connection. Adoptions wait for both sponsors until
    /// `patient_until`, and are then enrolled directly.
    vouching: BTreeSet<HostId>,
    patient_until: Option<Time>,
    /// The hosts that have told this connection that they list its sponsors, each with its term.
    listing: BTreeMap<HostId, Term>,
    /// The hosts that have accepted an enrolment of the latest connection.
    accepted: BTreeSet<HostId>,
    /// The unacknowledged adoptions, each with its number in the count of adoptions.
    adopted: BTreeMap<VarId, u64>,
    adoptions: u64,
    /// The hosts that need an enrolment which has not been handed to the gateway yet. `due` is when
    /// to try to hand those over.
    untold: BTreeSet<HostId>,
    due: Time,
    with_gateway: BTreeMap<HostId, Application>,
}

impl Enrolments {
    pub fn new(holder: Holder) -> Self {
        let (direct, offered, vouching, listing, adopted, untold, with_gateway) =
            Default::default();
        Self {
            holder,
            first_enrolled_at: None,
            direct_limit: DIRECT_HOSTS,
            firm_after: FIRM_AFTER,
            direct,
            offered,
            sponsors: None,
            vouching,
            patient_until: None,
            listing,
            accepted: BTreeSet::new(),
            adopted,
            adoptions: 0,
            untold,
            due: Time::NEVER,
            with_gateway,
        }
    }

    /// Starts afresh on a new connection, which `holder` already names.
    pub fn reconnect(&mut self, offered: Sponsors) {
        (self.offered, self.patient_until, self.due) = (offered, None, Time(0));
        (self.vouching, self.listing, self.accepted, self.with_gateway) = Default::default();
        self.direct.values_mut().for_each(|enrolment| *enrolment = None);
        self.untold =
            self.direct.keys().copied().chain(self.adopted.keys().map(|var| var.host)).collect();
    }

    /// Notes a hold that the variable's host has to be told of.
    pub fn adopt(&mut self, var: VarId) {
        self.adoptions += 1;
        self.adopted.insert(var, self.adoptions);
        self.untold.insert(var.host);
        self.due = Time(0);
    }

    /// Notes that a variable is no longer held.
    pub fn forget(&mut self, var: VarId) {
        self.adopted.remove(&var);
    }

    /// Whether the adoption of `var` is yet to be acknowledged.
    pub fn is_adopted(&self, var: VarId) -> bool {
        self.adopted.contains_key(&var)
    }

    /// The count of adoptions so far.
    pub fn adoptions(&self) -> u64 {
        self.adoptions
    }

    /// The hosts that have adoptions to acknowledge.
    pub fn adopted_hosts(&self) -> BTreeSet<HostId> {
        self.adopted.keys().map(|var| var.host).collect()
    }

    /// Whether `host` has yet to acknowledge any of the first `count` adoptions.
    pub fn has_adopted_at(&self, host: HostId, count: u64) -> bool {
        self.has_adopted() && rarely(|| self.adopted_at(host, count).next().is_some())
    }

    /// Whether any adoption is yet to be acknowledged.
    pub fn has_adopted(&self) -> bool {
        !self.adopted.is_empty()
    }

    fn adopted_at(&self, host: HostId, count: u64) -> impl Iterator<Item = VarId> {
        let of_host =
            self.adopted.range(VarId::root(host)..).take_while(move |it| it.0.host == host);
        of_host.filter(move |it| *it.1 <= count).map(|it| *it.0)
    }

    /// Whether the latest connection may do this at `host` now.
    pub fn allows(&self, host: HostId, usage: Use) -> bool {
        self.registration(host).is_some() || usage == Use::Get && self.listing.contains_key(&host)
    }

    /// Whether `host` has accepted an enrolment of the latest connection.
    pub fn has_accepted(&self, host: HostId) -> bool {
        self.accepted.contains(&host)
    }

    /// The clock to register commits with at `host`, if the latest connection is enrolled there directly.
    pub fn registration(&self, host: HostId) -> Option<Timestamp> {
        self.direct.get(&host)?.map(|(_, clock)| clock)
    }

    /// Notes that `host` has answered in `term`. An enrolment from another term is to be repeated.
    pub fn note_term(&mut self, host: HostId, term: Term) {
        let is_stale = |known: Term| known != term && rules::EnrolInEachTerm.kept();
        self.direct.entry(host).and_modify(|it| _ = it.take_if(|(known, _)| is_stale(*known)));
        if self.listing.get(&host).is_some_and(|&known| is_stale(known)) {
            self.listing.remove(&host);
        }
    }

    /// Notes that `host` may have revoked the registration that it gave.
    pub fn revoke(&mut self, host: HostId) {
        self.direct.entry(host).and_modify(|enrolment| *enrolment = None);
    }

    /// Makes an enrolment for `host`. It carries up to one batch of that host's unacknowledged
    /// adoptions, from among the session's first `count`.
    pub fn apply(&mut self, host: HostId, usage: Use, count: u64) -> Application {
        let may_be_indirect =
            usage == Use::Get && self.is_sponsored() && !self.direct.contains_key(&host);
        let sponsors = self.sponsors.filter(|it| it.includes(host) || may_be_indirect);
        let adopted = self.adopted_at(host, count).take(BATCH).collect();
        let enrolment =
            Enrolment { holder: self.holder.clone(), adopted, sponsors, is_firm: false };
        if enrolment.is_direct_at(host) && !self.direct.contains_key(&host) {
            self.direct.insert(host, None);
            self.take_sponsors_if_over(self.direct.len());
        }
        Application { host, enrolment, adoptions: self.adoptions }
    }

    /// Records a host's answer to a call's application.
    pub fn note_answer(&mut self, application: Application, term: Term, clock: Timestamp) {
        let (host, enrolment) = (application.host, &application.enrolment);
        let is_direct = enrolment.is_direct_at(host);
        self.first_enrolled_at =
            self.first_enrolled_at.or((clock != Timestamp::NEVER).then_some(clock));
        // The application may name a connection that has ended, and that never declared the holds.
        if enrolment.holder.connection == self.holder.connection {
            match is_direct {
                true => _ = self.direct.insert(host, Some((term, clock))),
                false => _ = self.listing.insert(host, term),
            }
            self.note_accepted(application);
        }
    }

    /// Records the gateway's report that `host` has accepted an application.
    pub fn note_enrolled(&mut self, host: HostId) {
        if let Some(application) = self.with_gateway.remove(&host) {
            self.note_accepted(application);
            self.untold.extend(self.has_adopted_at(host, u64::MAX).then_some(host));
        }
    }

    fn note_accepted(&mut self, Application { host, enrolment, adoptions }: Application) {
        self.accepted.insert(host);
        self.vouching
            .extend(enrolment.sponsors.is_some_and(|it| it.includes(host)).then_some(host));
        for var in enrolment.adopted {
            if self.adopted.get(&var).is_some_and(|&place| place <= adoptions) {
                self.adopted.remove(&var);
            }
        }
        self.due = Time(0);
    }

    fn is_sponsored(&self) -> bool {
        let vouches = |host| self.vouching.contains(&host) || !rules::SponsorsComeFirst.kept();
        self.sponsors.is_some_and(|sponsors| sponsors.0.into_iter().all(vouches))
    }

    fn take_sponsors_if_over(&mut self, hosts: usize) {
        if self.sponsors.is_none() && hosts > self.direct_limit {
            (self.sponsors, self.due) = (Some(self.offered), Time(0));
            for host in self.offered.0 {
                self.direct.entry(host).or_default();
                self.untold.insert(host);
            }
        }
    }

    /// When there may be something to [tell](Self::tell).
    pub fn due(&self) -> Time {
        if self.untold.is_empty() { Time::NEVER } else { self.due }
    }

    /// Hands the gateway the applications that no call is waiting for. An application that relies
    /// on sponsors waits up to `patience` for them to log the connection. After that it is made as
    /// a direct enrolment.
    pub fn tell(&mut self, now: Time, patience: Duration, mut say: impl FnMut(Request)) {
        if now < self.due() {
            return;
        }
        let new = self.untold.iter().filter(|host| !self.direct.contains_key(host)).count();
        self.take_sponsors_if_over(self.direct.len() + new);
        let is_waiting = self.sponsors.is_some() && !self.is_sponsored();
        let until = is_waiting.then(|| *self.patient_until.get_or_insert(now + patience));
        let until = until.filter(|&until| now < until);
        let is_ready = |host: &HostId| {
            !self.with_gateway.contains_key(host)
                && (until.is_none() || self.direct.contains_key(host))
        };
        for host in Vec::from_iter(self.untold.extract_if(.., is_ready)) {
            if self.direct.contains_key(&host) || self.has_adopted_at(host, u64::MAX) {
                let application = self.apply(host, Use::Get, u64::MAX);
                let Enrolment { adopted, sponsors, .. } = &application.enrolment;
                say(Request::Enrol(host, adopted.clone(), *sponsors));
                self.with_gateway.insert(host, application);
            }
        }
        self.due = until.unwrap_or(Time::NEVER);
    }
}
