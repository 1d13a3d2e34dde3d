//! Learning the outcome of a commit that was left in doubt.
//!
//! A gateway says "refused" if some participant has no record of the commit. That means "not
//! applied" unless the host has dropped the record, which it does only once the commit's session is
//! gone (`reclaim/outcomes.rs`). So the worker believes a refusal only if a participant says that
//! it has dropped no record that old, or some host says that the session is still enrolled.

use std::collections::BTreeSet;

use tessel_wire::deferred::Returned;
use tessel_wire::worker::{Request, Response};
use tessel_wire::{Answer, HostId, Query, Recollection, Timestamp, Value};

use super::{Error, InDoubt, Later, Worker};
use crate::rules;

/// What became of a commit that was in doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resolution {
    /// It was applied, at this timestamp.
    Committed(Timestamp),
    /// It was not applied, and never will be.
    NotApplied,
    /// Its worker is gone, and its hosts can no longer tell which of those happened.
    Forgotten,
}

impl Worker {
    /// Waits for a commit's outcome.
    pub async fn resolve(&self, doubt: &InDoubt) -> Result<Resolution, Error> {
        Ok(self.await_outcome(doubt).await?.0)
    }

    /// As [`Self::resolve`], and also gives the results of the operations that a host ran for the commit.
    /// If the worker ran them, and the commit was applied, it gives `own_results`.
    ///
    /// The commit's record holds the variables that they refer to, and may be dropped at any moment once its
    /// session is gone. So any other session declares its own holds, and then checks that the record is still
    /// there. Release 0.4 left old records only the results' bytes, in which `with_refs` finds the references.
    pub async fn resolve_with_results(
        &self,
        doubt: &InDoubt,
        own_results: Vec<Returned>,
        with_refs: impl Fn(&Value) -> Value,
    ) -> Result<(Resolution, Vec<Later>), Error> {
        let (resolution, recorded) = self.await_outcome(doubt).await?;
        let results = match (resolution, recorded) {
            (Resolution::Committed(_), _) if !own_results.is_empty() => own_results,
            (Resolution::Committed(_), Some(recorded)) => {
                let whole = |it: Returned| Returned { value: with_refs(&it.value), ..it };
                recorded.into_iter().map(whole).collect()
            }
            // An empty list would say that the commit took nothing.
            (Resolution::Committed(_), None) => return Ok((Resolution::Forgotten, Vec::new())),
            _ => Vec::new(),
        };
        let adopted = Vec::from_iter(results.iter().map(|it| self.adopt_result(it)));
        if doubt.id.session != self.session().names.session {
            for var in Vec::from_iter(results.iter().flat_map(Returned::handles)) {
                through_outages(|| self.enrol_hold(var)).await?;
            }
            let holding = results.iter().filter(|it| it.handles().next().is_some());
            let holders = BTreeSet::from_iter(holding.filter_map(|it| Some(it.source?.host)));
            for host in holders.into_iter().filter(|_| rules::ResultsNeedTheirRecord.kept()) {
                let answer = through_outages(|| self.ask(host, Query::Recollect(doubt.id))).await?;
                if matches!(answer, Answer::Recollection(Recollection::PerhapsForgotten)) {
                    return Ok((Resolution::Forgotten, Vec::new()));
                }
            }
        }
        Ok((resolution, adopted))
    }

    /// Also gives the results in the commit's record, unless a participant lacks that record.
    async fn await_outcome(
        &self,
        doubt: &InDoubt,
    ) -> Result<(Resolution, Option<Vec<Returned>>), Error> {
        let found = through_outages(|| self.ready()).await?.cluster;
        if found != doubt.cluster {
            return Err(Error::WrongCluster { expected: doubt.cluster, found });
        }
        if doubt.hosts.is_empty() {
            return Ok((Resolution::Committed(doubt.id.born), Some(Vec::new())));
        }
        let ask = || self.request(Request::Resolve { id: doubt.id, hosts: doubt.hosts.clone() });
        Ok(match through_outages(ask).await? {
            Response::Returned(it) => {
                (Resolution::Committed(it.timestamp), Some(it.results.to_vec()))
            }
            Response::Committed(timestamp) => (Resolution::Committed(timestamp), Some(Vec::new())),
            _ if !rules::ForgottenIsNotRefused.kept() => (Resolution::NotApplied, None),
            _refused => (self.await_explanation(doubt).await?, None),
        })
    }

    /// Holds what a result refers to, though another session may have got it.
    fn adopt_result(&self, result: &Returned) -> Later {
        let vars = result.handles();
        let later = Later::default();
        later.finalise(result.clone(), vars.map(|var| self.adopt(var)).collect());
        later
    }

    /// Waits to learn whether a commit that has been refused had been applied before.
    pub(super) async fn await_explanation(&self, doubt: &InDoubt) -> Result<Resolution, Error> {
        through_outages(|| self.explain_refusal(doubt)).await
    }

    /// The first participant can nearly always explain the refusal. Failing that, any host may have
    /// the session enrolled.
    async fn explain_refusal(&self, doubt: &InDoubt) -> Result<Resolution, Error> {
        let of_participants = self.ask_in_turn(doubt, doubt.hosts.clone()).await?;
        if of_participants != Resolution::Forgotten {
            return Ok(of_participants);
        }
        let Response::Map(map) = self.request(Request::Map).await? else {
            unreachable!("the session passes on only a response that suits");
        };
        let is_other = |host: &HostId| !doubt.hosts.contains(host);
        self.ask_in_turn(doubt, map.hosts.keys().copied().filter(is_other).collect()).await
    }

    /// Returns `Forgotten` if all these hosts answer, and none of them knows the outcome.
    async fn ask_in_turn(&self, doubt: &InDoubt, hosts: Vec<HostId>) -> Result<Resolution, Error> {
        let mut otherwise = Ok(Resolution::Forgotten);
        for host in hosts {
            match self.ask(host, Query::Recollect(doubt.id)).await {
                Ok(Answer::Recollection(it)) => match it {
                    Recollection::Committed(timestamp) => {
                        return Ok(Resolution::Committed(timestamp));
                    }
                    Recollection::SessionLasts => return Ok(Resolution::NotApplied),
                    Recollection::NoneForgotten if doubt.hosts.contains(&host) => {
                        return Ok(Resolution::NotApplied);
                    }
                    Recollection::NoneForgotten | Recollection::PerhapsForgotten => {}
                },
                Ok(other) => return Err(Error::Invalid(format!("a host answered {other:?}"))),
                Err(error @ Error::Unreachable(_)) => otherwise = Err(error),
                Err(error) => return Err(error),
            }
        }
        otherwise
    }
}

/// Repeats `ask` while it cannot reach a host. That error would be mistaken for "not applied".
async fn through_outages<T, F>(ask: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    loop {
        match ask().await {
            Err(Error::Unreachable(_)) => {}
            answer => return answer,
        }
    }
}
