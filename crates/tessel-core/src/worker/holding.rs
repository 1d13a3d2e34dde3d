//! How a worker makes sure that no variable is reclaimed while it has a reference to it.
//!
//! An attempt holds every variable that it creates, or reads or writes a reference to. Before it
//! ends, its connection is enrolled at each host where it did so, and its reads are confirmed. So
//! each reference that reaches the program was still stored after its hold was declared, and
//! references in flight need no protocol. A commit that stores a reference also has the variable's
//! host as a participant, which lists the host that stores the reference.
//!
//! A reference can also dangle because its variable never came to exist: it escaped from a branch
//! or an attempt that was abandoned. The session marks its hold on each new variable as
//! *uncommitted* until a commit that creates it is sent, and no other commit may store it meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessel_wire::{Answer, HostId, Part, Priority, Query, VarId, limits};

use super::attempt::Attempt;
use super::changes::Changes;
use super::{Error, Forking, Hold, Worker};
use crate::rules::Rule;

impl Worker {
    /// Holds a variable. The hold is certainly in time if an attempt or this session holds the
    /// variable already. Otherwise something else must keep the variable alive until
    /// [`Self::enrol_holds`] returns, or until a call that uses the variable does.
    pub fn hold(&self, var: VarId) -> Hold {
        self.update(|session, _| session.holds.adopt(var))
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
        Ok(answer != Answer::Conflict || !Rule::HostConfirmsImport.kept())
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
        let (priority, hosts) =
            self.drive(|session, now| (session.names.priority(now), session.holds.adopt_all()));
        for host in hosts {
            self.enrol_adopted(host, priority, 1).await?;
        }
        Ok(())
    }

    /// Has `host` log the latest connection, and note the holds that were adopted on its variables.
    pub(super) async fn enrol_adopted(
        &self,
        host: HostId,
        priority: Priority,
        attempt: u32,
    ) -> Result<(), Error> {
        let adopted = self.session().holds.adopted_at(host);
        for vars in adopted.chunks(limits::BATCH) {
            // The request may name a connection that has ended, and that never declared these holds.
            loop {
                self.enrol_once(vec![(host, vars.to_vec())], priority, attempt).await?;
                if self.session().holds.enrolled_at(host).is_some() {
                    break;
                }
            }
            self.session().holds.settle_adoptions(vars);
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
        let dangling = others.find(|&var| self.session().holds.is_uncommitted(var));
        dangling.map_or(Ok(()), |var| Err(Error::Dangling(var)))
    }

    /// Adopts those of the `used` variables that have unconfirmed holds, unless this attempt has
    /// itself read or created them. The program must have obtained them from outside.
    pub(super) fn adopt_unconfirmed(&self, attempt: &Attempt, used: impl Iterator<Item = VarId>) {
        let holds = &mut self.session().holds;
        let mut vars = holds.unconfirmed(used);
        if !vars.is_empty() && Rule::UnconfirmedHoldsAreAdopted.kept() {
            attempt.obtained().for_each(|var| _ = vars.remove(&var));
            vars.into_iter().for_each(|var| holds.adopt_held(var));
        }
    }

    /// Marks or unmarks the variables that `changes` creates.
    pub(super) fn set_uncommitted(&self, changes: &Changes, uncommitted: bool) {
        changes
            .created_vars()
            .for_each(|var| self.session().holds.set_uncommitted(var, uncommitted));
    }

    /// Has each of `hosts` log this connection, unless it has. The attempt needs those hosts anyway.
    pub(super) async fn enrol(
        &self,
        hosts: &[HostId],
        priority: Priority,
        attempt: u32,
    ) -> Result<(), Error> {
        while Rule::EnrolFirst.kept() {
            let is_missing = |host: &&HostId| self.session().holds.enrolled_at(**host).is_none();
            let missing = hosts.iter().filter(is_missing).map(|&host| (host, Vec::new()));
            match Vec::from_iter(missing) {
                missing if missing.is_empty() => break,
                missing => self.enrol_once(missing, priority, attempt).await?,
            }
        }
        Ok(())
    }

    async fn enrol_once(
        &self,
        adopted: Vec<(HostId, Vec<VarId>)>,
        priority: Priority,
        attempt: u32,
    ) -> Result<(), Error> {
        let hosts: Vec<_> = adopted.iter().map(|(host, _)| *host).collect();
        let holder = {
            let holds = &mut self.session().holds;
            hosts.iter().for_each(|&host| holds.note_enrolling(host));
            holds.holder.clone()
        };
        let query = |(host, vars)| (host, Query::Enrol(holder.clone(), vars));
        let queries = adopted.into_iter().map(query).collect();
        let answers = self.query(priority, attempt, queries, Vec::new()).await?;
        for (host, answer) in hosts.into_iter().zip(answers) {
            if let Answer::Holds { clock, term } = answer {
                self.session().holds.note_enrolled(host, holder.connection, term, clock);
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
    pub(super) fn sources(&self) -> BTreeSet<HostId> {
        let refs = self.is_holding().then(|| self.view.refs());
        refs.into_iter().flatten().map(|(host, _)| host).collect()
    }

    /// Gives a registration to each part that creates a variable or stores a reference, and to the
    /// host of each variable referred to. A reference that the attempt read from the host that is to
    /// store it again is listed already, so it adds no participant.
    pub(super) fn register(&self, parts: &mut BTreeMap<HostId, Part>) {
        if !self.is_holding() {
            return;
        }
        let listed: BTreeSet<_> = self.view.refs().collect();
        let mut lists = BTreeMap::<(HostId, HostId), BTreeSet<VarId>>::new();
        for (&host, part) in parts.iter_mut().filter(|(_, part)| part.refs().next().is_some()) {
            part.registration = Some(Box::default());
            let is_new = |var: &VarId| {
                var.host != host && !var.is_inborn() && !listed.contains(&(host, *var))
            };
            for var in part.refs().filter(is_new).filter(|_| Rule::ReferrersAreListed.kept()) {
                lists.entry((var.host, host)).or_default().insert(var);
            }
        }
        for ((owner, referrer), vars) in lists {
            let registration = parts.entry(owner).or_default().registration.get_or_insert_default();
            registration.referrers.push((referrer, vars.into_iter().collect()));
        }
    }
}
