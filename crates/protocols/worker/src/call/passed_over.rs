//! Rerunning a parked call whose take or claim passed over an item that another transaction was using.
//!
//! A host gives each consumer the first item that is free. If the user of an earlier item then commits nothing,
//! no version changes and no park is woken, although the body might commit with that item.
//!
//! So a call stays parked only on the items that it would have been given if it had been alone. Beside its
//! park it asks which those are. If they are others, it waits to reserve them, and reruns with them.

use std::future::pending;
use std::pin::pin;

use futures_util::future::{Either, select};
use tessel_wire::jobs::{About, JobKey, Question, Report, Run};
use tessel_wire::worker::Reason;
use tessel_wire::{Answer, Ask, Found, Key, Lock, Seen, Timestamp, Want};

use super::{Call, Finish};
use crate::attempt::Attempt;
use crate::fetch::Asks;
use crate::{Error, rules};

/// The items or jobs that a host chose for an attempt, and the question that checks that choice.
struct Choice {
    head: Key,
    question: Question,
    given: Vec<u64>,
    is_claim: bool,
}

impl Choice {
    /// The choices that were made for an attempt, in the order of their hosts.
    fn all_of(attempt: &Attempt) -> Vec<Self> {
        let mut choices = Vec::new();
        for head in attempt.view.parked().into_iter().map(|read| read.key) {
            let Some(known) = attempt.view.known(head) else { continue };
            let mut add = |given: Vec<u64>, frees_places, own, is_claim| {
                let run = Run { more: given.len() as u32 - 1, frees_places };
                let question = Question { about: About::First(run), own };
                choices.push(Self { head, question, given, is_claim });
            };
            if !known.items.is_empty() && attempt.bags.contains_key(&head.var) {
                add(known.items.iter().map(|it| it.0).collect(), true, Vec::new(), false);
            }
            for (question, report) in &known.reports {
                let About::Next(run) = question.about else { continue };
                let given = match **report {
                    Report::Own(index) => vec![index],
                    _ => report.offers().iter().map(|it| it.index).collect(),
                };
                if !given.is_empty() {
                    add(given, run.frees_places, question.own.clone(), true);
                }
            }
        }
        choices.sort_by_key(|it| (it.head.host(), it.head));
        choices
    }

    fn ask(&self, lock: Lock) -> Ask {
        Ask { key: self.head, want: Want::Jobs(self.question.clone().into()), lock }
    }

    /// A plain take is never given a job's record, so a record does not count against one.
    fn has_passed_over(&self, answer: &Seen) -> bool {
        let Found::Jobs(report) = &answer.found else { return false };
        let first = report.offers().iter().map(|it| it.index);
        let first = first.filter(|&index| self.is_claim || JobKey::of(index) == JobKey::Item);
        first.zip(&self.given).any(|(first, &given)| first != given)
    }
}

impl Call {
    /// Waits until the body of an attempt that has retried is to run again.
    pub(super) async fn await_rerun(&mut self, attempt: &mut Attempt) -> Result<Finish, Error> {
        let (choices, worker) = (Choice::all_of(attempt), self.worker.clone());
        let mut errand = {
            let woken = pin!(async {
                match attempt.trees.take() {
                    Some(notes) => Box::pin(self.park_with_ranges(attempt, &notes)).await,
                    None => self.park(attempt).await,
                }
            });
            if choices.is_empty() || !rules::ParksPassOverNothing.kept() {
                return woken.await;
            }
            match select(woken, Box::pin(worker.errand().await_first_items(&choices))).await {
                Either::Left((finish, _)) => return finish,
                Either::Right((errand, _)) => errand,
            }
        };
        self.end_cancelled_park();
        // The call takes over the reservations, and the errand gives up the call's old locks as it ends.
        std::mem::swap(&mut self.locks, &mut errand.locks);
        (self.reason, self.handed, self.runs_in_place) = (Reason::Conflict, None, true);
        Ok(Finish::Rerun)
    }

    /// Returns this errand once it has reserved the first items. If none was passed over, it never does.
    async fn await_first_items(mut self, choices: &[Choice]) -> Self {
        loop {
            self.start_afresh();
            match self.reserve_if_passed_over(choices).await {
                Ok(Some(true)) => return self,
                // A parked call outlasts an outage.
                Ok(None) | Err(Error::Unreachable(_)) => {}
                Ok(Some(false)) | Err(_) => break,
            }
        }
        drop(self);
        pending().await
    }

    /// Returns whether any item was passed over, or `None` if a host is to be asked again.
    async fn reserve_if_passed_over(&mut self, choices: &[Choice]) -> Result<Option<bool>, Error> {
        let looks = Asks::confirmed(choices.iter().map(|it| it.ask(Lock::None)).collect());
        let Some(answers) = self.answers_to(looks).await? else { return Ok(None) };
        if !choices.iter().zip(&answers).any(|(choice, answer)| choice.has_passed_over(answer)) {
            return Ok(Some(false));
        }
        self.locks().may_hold = true;
        let reservations = Asks::new(choices.iter().map(|it| it.ask(Lock::Shared)).collect());
        Ok(self.answers_to(reservations).await?.map(|_| true))
    }

    async fn answers_to(&mut self, asks: Asks) -> Result<Option<Vec<Seen>>, Error> {
        let (priority, queries) = (self.locks().priority, asks.queries(Timestamp::NEVER));
        let mut all = Vec::new();
        for answer in self.worker.query(priority, 1, queries, Vec::new()).await? {
            let Answer::Read { seen, .. } = answer else { return Ok(None) };
            all.extend(seen);
        }
        Ok(Some(all))
    }
}
