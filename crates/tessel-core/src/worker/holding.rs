//! What a worker does so that no reference it has is ever reclaimed.
//!
//! An attempt holds every variable that it creates, or reads or writes a reference to. Before it
//! ends, its connection is enrolled, and what it read is confirmed. So each reference that reaches
//! the program was still stored after its hold was known, and one in flight needs no protocol.
//!
//! A reference can also dangle because its variable never came to exist: it escaped from a branch
//! or an attempt that was abandoned. The session marks its hold on each new variable as
//! *uncommitted* until a commit that creates it is sent, and no other commit may store it meanwhile.

use std::time::Duration;

use tessel_wire::{Answer, HostId, Part, Priority, Query, VarId};

use super::changes::Changes;
use super::{Error, Forking, Hold, Worker};
use crate::rules::Rule;

impl Worker {
    /// Holds a variable. That is sure to be in time if an attempt or this session holds it already.
    pub fn hold(&self, var: VarId) -> Hold {
        self.update(|session, _| session.holds.take(var))
    }

    /// Has the host keep `var`, which the caller holds, for at least `life` whoever holds it.
    pub async fn export(&self, var: VarId, life: Duration) -> Result<(), Error> {
        let life_ms = life.as_millis().try_into().unwrap_or(u64::MAX);
        self.ask(var.host, Query::Export(var, life_ms)).await.map(drop)
    }

    /// Says whether the export of `var` is still in force. Ask after holding what it leads to: a
    /// trace that has already found the export expired deletes that, whoever has read it since.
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

    /// Makes safe the holds that came from no attempt, such as a forked child's. Once this returns
    /// they are kept whatever becomes of the gateway, or of the process that they came from.
    pub async fn enrol_holds(&self) -> Result<(), Error> {
        let home = self.ready().await?.home;
        if !self.session().holds.are_unlogged() {
            return Ok(());
        }
        self.enrol(home, self.drive(|session, now| session.names.priority(now)), 1).await
    }

    /// Puts one query to one host, outside any transaction.
    pub(super) async fn ask(&self, host: HostId, query: Query) -> Result<Answer, Error> {
        let priority = self.drive(|session, now| session.names.priority(now));
        Ok(self.query(priority, 1, vec![(host, query)], false).await?.remove(0))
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

    /// Marks or unmarks the variables that `changes` creates.
    pub(super) fn set_uncommitted(&self, changes: &Changes, uncommitted: bool) {
        changes
            .created_vars()
            .for_each(|var| self.session().holds.set_uncommitted(var, uncommitted));
    }

    /// Has `host` log this connection, unless some host has. The attempt needs that host anyway.
    pub(super) async fn enrol(
        &self,
        host: HostId,
        priority: Priority,
        attempt: u32,
    ) -> Result<(), Error> {
        while Rule::EnrolFirst.kept() {
            let holder = match &self.session().holds {
                holds if holds.is_enrolled() => break,
                holds => holds.holder.clone(),
            };
            let connection = holder.connection;
            self.query(priority, attempt, vec![(host, Query::Enrol(holder))], false).await?;
            let holds = &mut self.session().holds;
            holds.enrolled = holds.enrolled.max(connection);
        }
        Ok(())
    }
}
