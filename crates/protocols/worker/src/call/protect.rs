//! What garbage collection must know before an attempt ends, so that it keeps every variable whose
//! handle the attempt has read or is about to store.

use tessel_wire::{HostId, Part, VarId};

use super::Call;
use super::commit::Parts;
use crate::aside::boxed;
use crate::attempt::Attempt;
use crate::locks::Locks;
use crate::session::Use;
use crate::{Error, rules};

impl Call {
    /// Registers the references that a commit stores, which may add parts to it. Returns the hosts at
    /// which the commit relies on the connection's enrolment, or else a variable that it refers to in vain.
    pub(super) async fn protect_commit(
        &mut self,
        attempt: &Attempt,
        parts: &mut Parts,
    ) -> Result<Result<Vec<HostId>, VarId>, Error> {
        if self.has_no_handles(attempt) && parts.values().all(|part| part.registration.is_none()) {
            return Ok(Ok(Vec::new()));
        }
        boxed(|| self.register_references(attempt, parts)).await
    }

    /// Whether the attempt has met no handle in a value, and the hosts know of all that the session holds.
    #[inline(always)]
    fn has_no_handles(&self, attempt: &Attempt) -> bool {
        !attempt.is_holding() && self.worker.session().holds.are_settled()
    }

    async fn register_references(
        &mut self,
        attempt: &Attempt,
        parts: &mut Parts,
    ) -> Result<Result<Vec<HostId>, VarId>, Error> {
        self.worker.refuse_dangling(&attempt.changes, parts.values())?;
        self.worker.session().holds.note_commit();
        let first = parts.keys().next().copied();
        attempt.register(parts);
        let stores =
            parts.iter().filter(|it| it.1.registration.is_some()).map(|it| *it.0).collect();
        let used = parts.values().flat_map(Part::used).chain(attempt.view.vars());
        let given = self.adopt(attempt, used);
        self.enrol_adopted(parts.keys().copied().chain(attempt.view.hosts()).chain(given)).await?;
        if let Some(var) = self.worker.find_missing(attempt, parts.values()).await? {
            return Ok(Err(var));
        }
        let enrolled_at = self.enrol(attempt, stores, first).await?;
        for (&host, part) in parts.iter_mut() {
            if let Some(registration) = &mut part.registration {
                let clock = self.worker.session().holds.enrolments.registration(host);
                registration.enrolled_at = clock.unwrap_or_default();
            }
        }
        if self.revocations >= self.worker.session().holds.enrolments.firm_after {
            let &mut Locks { priority, attempt, .. } = self.locks();
            Box::pin(self.worker.register_firmly(parts, priority, attempt)).await?;
        }
        Ok(Ok(enrolled_at))
    }

    /// The same for an attempt that writes nothing.
    pub(super) async fn protect_reads(&mut self, attempt: &Attempt) -> Result<(), Error> {
        if self.has_no_handles(attempt) {
            return Ok(());
        }
        let given = self.adopt(attempt, attempt.view.vars());
        self.enrol_adopted(attempt.view.hosts().chain(given)).await?;
        self.enrol(attempt, Vec::new(), attempt.view.hosts().next()).await.map(drop)
    }

    /// Adopts what the attempt has `used` or was given, where that is needed. Returns the hosts that have yet to
    /// hear of what it was given.
    fn adopt(&self, attempt: &Attempt, used: impl Iterator<Item = VarId>) -> Vec<HostId> {
        let given = self.worker.unsettled(attempt);
        self.worker.adopt_unconfirmed(attempt, used.chain(given.keys().copied()));
        given.keys().map(|var| var.host).collect()
    }

    /// One of these hosts has refused a commit for its registration, so the rerun enrols again.
    pub(super) fn note_revoked(&mut self, hosts: Vec<HostId>) {
        self.revocations += 1;
        hosts.into_iter().for_each(|host| self.worker.session().holds.enrolments.revoke(host));
    }

    /// Protects the handles on these hosts' variables that came from outside any attempt, such as
    /// from a pickle.
    async fn enrol_adopted(&mut self, hosts: impl Iterator<Item = HostId>) -> Result<(), Error> {
        let &mut Locks { priority, attempt, .. } = self.locks();
        for host in hosts.filter(|_| rules::CallsEnrolAdoptions.kept()) {
            if self.worker.session().holds.enrolments.has_adopted_at(host, u64::MAX) {
                Box::pin(self.worker.enrol_adopted(host, priority, attempt)).await?;
            }
        }
        Ok(())
    }

    /// Enrols the connection where the attempt got references and where it `stores` them, and returns
    /// those hosts. If no host has logged a session that needs it, one of them does, or else `any`.
    async fn enrol(
        &mut self,
        attempt: &Attempt,
        stores: Vec<HostId>,
        any: Option<HostId>,
    ) -> Result<Vec<HostId>, Error> {
        let mut uses = attempt.sources();
        stores.into_iter().for_each(|host| _ = uses.insert(host, Use::Store));
        let hosts = Vec::from_iter(uses.keys().copied());
        for (host, term) in hosts.iter().filter_map(|&host| Some((host, attempt.view.term(host)?)))
        {
            self.worker.session().holds.enrolments.note_term(host, term);
        }
        if self.worker.session().holds.are_unlogged() {
            hosts.first().copied().or(any).map(|host| uses.insert(host, Use::Store));
        }
        if !uses.is_empty() {
            let &mut Locks { priority, attempt, .. } = self.locks();
            self.worker.enrol(&uses.into_vec(), priority, attempt).await?;
        }
        Ok(hosts)
    }
}
