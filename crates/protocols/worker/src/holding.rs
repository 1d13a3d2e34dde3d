//! How a worker makes sure that no variable is reclaimed while it has a reference to it.
//!
//! An attempt holds every variable that it creates, or reads or writes a reference to. Before it
//! ends, its connection is enrolled at each host where it did so, and its reads are confirmed. So
//! each reference that reaches the program was still stored after its hold was declared, and
//! references in flight need no protocol. A commit that stores a reference also has the variable's
//! host as a participant, which lists the host that stores the reference.
//!
//! The body may also read back a reference that it has written itself. No host has vouched for that one, and
//! the commit need not store it. So the call adopts it, and waits for the variable's host, while the attempt still
//! keeps the handle that it came from.
//!
//! A reference can also dangle because its variable never came to exist: it escaped from a branch
//! or an attempt that was abandoned. The session marks its hold on each new variable as
//! *uncommitted* until a commit that creates it is sent, and no other commit may store it meanwhile.
//! A handle works with every connection of its process, so a commit asks the session that made it.
//!
//! Lastly, a body can store a reference that this session has neither read nor had a handle for: bytes that
//! nothing keeps, or another connection's handle. The commit adopts it, and is sent only if the variable
//! is still there once its host has accepted that.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessel_wire::forward::FORWARD;
use tessel_wire::limits::BATCH;
use tessel_wire::reclaim::Enrolment;
use tessel_wire::{Answer, Ask, Bounds, Found, HostId, Lock, Part, Priority, Query, VarId, Want};

use super::attempt::Attempt;
use super::changes::Changes;
use super::session::Use;
use super::small_map::SmallMap;
use super::{Error, Forking, Hold, Worker};
use crate::rules;

impl Worker {
    /// Holds a variable. The hold is certainly in time if an attempt or this session holds the
    /// variable already. Otherwise something else must keep the variable alive until
    /// [`Self::enrol_holds`] returns, or until a call that uses the variable does.
    pub fn hold(&self, var: VarId) -> Hold {
        self.update(|session, _| session.holds.adopt(var)).anchored(self.0.driver.anchor())
    }

    /// As [`Self::hold`], for a handle that may have come from outside any attempt, such as from a
    /// pickle. An attempt that holds the variable is no help to it, since that attempt may be parked
    /// and never be confirmed.
    pub fn adopt(&self, var: VarId) -> Hold {
        let hold = self.hold(var);
        if rules::OutsideHandlesAreAdopted.kept() {
            self.update(|session, _| session.holds.adopt_if_unconfirmed(var));
        }
        hold
    }

    /// Whether a handle or an attempt holds `var` through this session.
    pub fn is_holding(&self, var: VarId) -> bool {
        self.session().holds.is_in_use(var)
    }

    /// Whether this session's hold on `var` is sure to keep it, whoever else lets go.
    pub fn is_sure_of(&self, var: VarId) -> bool {
        self.session().holds.is_settled(var)
    }

    /// Whether this session has created `var`, still holds it, and has sent no commit that creates it.
    pub fn is_uncommitted(&self, var: VarId) -> bool {
        self.session().holds.is_uncommitted(var)
    }

    /// The maker in the ids that this session generates. It rises by one after each 2³² of them.
    pub fn first_maker(&self) -> u64 {
        self.session().names.maker
    }

    /// Makes the host keep `var`, which the caller holds, for at least `life`, even if no worker
    /// holds it.
    pub async fn export(&self, var: VarId, life: Duration) -> Result<(), Error> {
        let life_ms = life.as_millis().try_into().unwrap_or(u64::MAX);
        self.ask(var.host, Query::Export(var, life_ms)).await.map(drop)
    }

    /// Returns whether the export of `var` is still in force. Call it after holding the exported
    /// variable, because a collection that has already found the export expired deletes that
    /// variable, even if it has been read since.
    pub async fn confirm_import(&self, var: VarId) -> Result<bool, Error> {
        let answer = self.ask(var.host, Query::Import(var)).await?;
        Ok(answer != Answer::Conflict || !rules::HostConfirmsImport.kept())
    }

    /// Call just before the process forks, and drop the result just after. The session keeps all
    /// that it holds meanwhile until `is_dependent` returns false, which it must do only once the
    /// child has [enrolled](Self::enrol_holds) a session of its own, or is gone.
    pub fn fork(&self, is_dependent: impl Fn() -> bool + Send + 'static) -> Forking {
        self.session().holds.fork(Box::new(is_dependent))
    }

    /// Protects the holds that came from outside any attempt, such as a forked child's. Once this
    /// returns they are kept, whatever happens to the gateway or to the process that they came
    /// from.
    pub async fn enrol_holds(&self) -> Result<(), Error> {
        self.ready().await?;
        let (priority, hosts) = self.update(|session, now| {
            session.holds.adopt_all();
            (session.names.priority(now), session.holds.enrolments.adopted_hosts())
        });
        for host in hosts {
            self.enrol_adopted(host, priority, 1).await?;
        }
        Ok(())
    }

    /// As [`Self::enrol_holds`], for the hold on `var` alone. It sends nothing if that is sure already.
    pub async fn enrol_hold(&self, var: VarId) -> Result<(), Error> {
        if !self.session().holds.enrolments.is_adopted(var) {
            return Ok(());
        }
        self.ready().await?;
        let priority = self.update(|session, now| session.names.priority(now));
        self.enrol_adopted(var.host, priority, 1).await
    }

    /// Has `host` acknowledge the holds that have been adopted on its variables so far.
    pub(super) async fn enrol_adopted(
        &self,
        host: HostId,
        priority: Priority,
        attempt: u32,
    ) -> Result<(), Error> {
        let count = self.session().holds.enrolments.adoptions();
        while self.session().holds.enrolments.has_adopted_at(host, count) {
            self.enrol_once(&[(host, Use::Get)], count, priority, attempt).await?;
        }
        Ok(())
    }

    /// Has the session take sponsors once it needs more hosts than this. Tests use it to meet
    /// sponsors in a small cluster.
    pub fn limit_direct_enrolments(&self, hosts: usize) {
        self.session().holds.enrolments.direct_limit = hosts;
    }

    /// Has calls take firm registrations after this many refusals. Tests use it to meet more of those.
    pub fn register_firmly_after(&self, refusals: u32) {
        self.session().holds.enrolments.firm_after = refusals;
    }

    /// Gives each part that needs a registration one that no collection revokes. It covers only what
    /// the session holds by now, so no other commit may use it.
    pub(super) async fn register_firmly(
        &self,
        parts: &mut SmallMap<HostId, Part>,
        priority: Priority,
        attempt: u32,
    ) -> Result<(), Error> {
        let registered =
            parts.iter_mut().filter_map(|(&host, part)| Some((host, part.registration.as_mut()?)));
        let (hosts, registrations): (Vec<_>, Vec<_>) = registered.unzip();
        let query = |host| {
            let enrolment = self.session().holds.enrolments.apply(host, Use::Store, 0).enrolment;
            (host, Query::Enrol(Enrolment { is_firm: true, ..enrolment }.into()))
        };
        let answers = self
            .query(priority, attempt, hosts.into_iter().map(query).collect(), Vec::new())
            .await?;
        for (registration, answer) in registrations.into_iter().zip(answers) {
            if let Answer::Holds { clock, .. } = answer {
                registration.enrolled_at = clock;
            }
        }
        Ok(())
    }

    /// Puts one query to one host, outside any transaction.
    pub(super) async fn ask(&self, host: HostId, query: Query) -> Result<Answer, Error> {
        let priority = self.drive(|session, now| session.names.priority(now));
        Ok(self.query(priority, 1, vec![(host, query)], Vec::new()).await?.remove(0))
    }

    /// Fails if these parts of a commit would store a reference to an uncommitted variable, other
    /// than one that the same commit creates.
    pub(super) fn refuse_dangling<'a>(
        &self,
        changes: &Changes,
        parts: impl Iterator<Item = &'a Part>,
    ) -> Result<(), Error> {
        let mut others = parts.flat_map(Part::refs).filter(|&var| changes.created(var).is_none());
        let dangling = others
            .find(|&var| self.0.driver.maker_of(var).as_ref().unwrap_or(self).is_uncommitted(var));
        dangling.map_or(Ok(()), |var| Err(Error::Dangling(var)))
    }

    /// Adopts those of the `used` variables that have unconfirmed holds, unless this attempt has
    /// itself read or created them. The program must have obtained them from outside.
    pub(super) fn adopt_unconfirmed(&self, attempt: &Attempt, used: impl Iterator<Item = VarId>) {
        let holds = &mut self.session().holds;
        let mut vars = holds.unconfirmed(used);
        if !vars.is_empty() && rules::UnconfirmedHoldsAreAdopted.kept() {
            attempt.obtained().for_each(|var| _ = vars.remove(&var));
            vars.keys().for_each(|&var| holds.adopt_unproven(var));
        }
    }

    /// The variables that the attempt was [given](Attempt::given), and whose holds its end would leave unsettled.
    pub(super) fn unsettled(&self, attempt: &Attempt) -> SmallMap<VarId, ()> {
        let (holds, mut vars) = (&self.session().holds, SmallMap::default());
        for &var in &attempt.given {
            if !holds.is_uncommitted(var) && !holds.is_settled(var) {
                vars.insert(var, ());
            }
        }
        if !vars.is_empty() {
            attempt.obtained().for_each(|var| _ = vars.remove(&var));
        }
        vars
    }

    /// A variable that does not exist, though these parts would store a reference to it which the attempt
    /// has not read. Their hosts must have accepted the session's adoptions.
    pub(super) async fn find_missing<'a>(
        &self,
        attempt: &Attempt,
        parts: impl Iterator<Item = &'a Part>,
    ) -> Result<Option<VarId>, Error> {
        let mut vars = self.session().holds.unproven(parts.flat_map(Part::refs));
        if vars.is_empty() {
            return Ok(None);
        }
        attempt.obtained().for_each(|var| _ = vars.remove(&var));
        // Only an array of no elements has no head.
        let mut missing = Vec::from_iter(vars.iter().copied());
        for index in [0, FORWARD] {
            missing = Box::pin(self.lacking(missing, index)).await?;
        }
        if missing.is_empty() {
            vars.into_iter().for_each(|var| self.session().holds.prove(var));
        }
        Ok(missing.pop())
    }

    /// Those of the sorted `vars` that have no cell at `index`. A host answers for a doomed variable
    /// only once that has been deleted or reprieved.
    async fn lacking(&self, vars: Vec<VarId>, index: u64) -> Result<Vec<VarId>, Error> {
        let ask = |var: &VarId| Ask {
            key: var.at(index),
            want: Want::Within(Bounds::ANY),
            lock: Lock::None,
        };
        let (mut lacking, mut rest) = (Vec::new(), &vars[..]);
        while let Some(&VarId { host, .. }) = rest.first() {
            let asks = rest.iter().take_while(|var| var.host == host).take(BATCH).map(ask);
            let query = Query::ConfirmedRead(asks.collect());
            if let Answer::Read { seen, .. } = self.ask(host, query).await? {
                let answered = rest.iter().zip(&seen);
                lacking.extend(answered.filter(|it| it.1.found == Found::Missing).map(|it| *it.0));
                rest = rest.get(seen.len()..).unwrap_or_default();
            }
        }
        Ok(lacking)
    }

    /// Marks or unmarks the variables that `changes` creates.
    #[inline(always)]
    pub(super) fn set_uncommitted(&self, changes: &Changes, uncommitted: bool) {
        if changes.has_created() {
            let mark = |var| self.session().holds.set_uncommitted(var, uncommitted);
            crate::rarely(|| changes.created_vars().for_each(mark));
        }
    }

    /// Enrols this connection for each of these uses, unless it is. The attempt needs those hosts anyway.
    pub(super) async fn enrol(
        &self,
        uses: &[(HostId, Use)],
        priority: Priority,
        attempt: u32,
    ) -> Result<(), Error> {
        while tessel_base::rules::EnrolFirst.kept() {
            let is_missing =
                |&(host, usage): &_| !self.session().holds.enrolments.allows(host, usage);
            match Vec::from_iter(uses.iter().copied().filter(is_missing)) {
                missing if missing.is_empty() => break,
                missing => Box::pin(self.enrol_once(&missing, 0, priority, attempt)).await?,
            }
        }
        Ok(())
    }

    /// Enrols the connection at the hosts where a park is about to have pins. It does so directly, as
    /// if to store a reference, since a host does not learn when a sponsored session ends.
    pub(super) async fn enrol_for_pins(
        &self,
        hosts: BTreeSet<HostId>,
        priority: Priority,
        attempt: u32,
    ) -> Result<(), Error> {
        if hosts.is_empty() {
            return Ok(());
        }
        self.session().holds.note_pin();
        self.enrol(
            &Vec::from_iter(hosts.into_iter().map(|host| (host, Use::Store))),
            priority,
            attempt,
        )
        .await
    }

    /// One round of enrolments, which also tell of some of the first `adoptions`.
    async fn enrol_once(
        &self,
        uses: &[(HostId, Use)],
        adoptions: u64,
        priority: Priority,
        attempt: u32,
    ) -> Result<(), Error> {
        let apply =
            |&(host, usage): &_| self.session().holds.enrolments.apply(host, usage, adoptions);
        let applications = Vec::from_iter(uses.iter().map(apply));
        let queries =
            applications.iter().map(|it| (it.host, Query::Enrol(it.enrolment.clone().into())));
        let answers = self.query(priority, attempt, queries.collect(), Vec::new()).await?;
        for (application, answer) in applications.into_iter().zip(answers) {
            if let Answer::Holds { clock, term } = answer {
                self.update(|session, _| {
                    session.holds.enrolments.note_answer(application, term, clock)
                });
            }
        }
        Ok(())
    }
}

impl Attempt {
    /// The variables that the attempt has created, or read a reference to.
    pub(super) fn obtained(&self) -> impl Iterator<Item = VarId> {
        self.view.refs().map(|(_, var)| var).chain(self.changes.created_vars())
    }

    /// The hosts from which the attempt has read references.
    pub(super) fn sources(&self) -> SmallMap<HostId, Use> {
        let mut sources = SmallMap::default();
        if self.is_holding() {
            self.view.refs().for_each(|(host, _)| _ = sources.insert(host, Use::Get));
        }
        sources
    }

    /// Gives a registration to each part that creates a variable or stores a reference, and to the
    /// host of each variable referred to. A reference that the attempt read from the host that is to
    /// store it again is listed already, so it adds no participant.
    pub(super) fn register(&self, parts: &mut SmallMap<HostId, Part>) {
        if !self.is_holding() {
            return;
        }
        let listed = LazyCell::new(|| BTreeSet::from_iter(self.view.refs()));
        let mut lists = BTreeMap::<(HostId, HostId), BTreeSet<VarId>>::new();
        for (&host, part) in parts.iter_mut().filter(|(_, part)| part.refs().next().is_some()) {
            part.registration.get_or_insert_default();
            let is_new = |var: &VarId| {
                var.host != host && !var.is_inborn() && !listed.contains(&(host, *var))
            };
            for var in part.refs().filter(is_new).filter(|_| rules::ReferrersAreListed.kept()) {
                lists.entry((var.host, host)).or_default().insert(var);
            }
        }
        for ((owner, referrer), vars) in lists {
            let registration = parts.entry(owner).or_default().registration.get_or_insert_default();
            registration.referrers.push((referrer, vars.into_iter().collect()));
        }
    }
}
