//! A work queue against a plain list of jobs, in generated transactions of several operations each.
//!
//! Every answer must be the model's, both in the body and in the next call. To try more seeds, set
//! `TESSEL_JOB_SEEDS` to their number.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use fastrand::Rng;
use tessel::JobState::{self, Dead, Delayed, Ended, Leased, Ready};
use tessel::{Attempt, Due, JobCursor, JobOptions, Lease, TTimer, TWorkQueue, Tx};

use crate::support::{in_time, on_one_host_and_two};

const MAX_TRIES: u32 = 2;
const FOR_EVER: [Duration; 2] = [Duration::from_secs(1 << 63), Duration::MAX];

#[derive(Clone, Debug)]
struct Job {
    /// The payload, which no other job has.
    number: u32,
    /// It is unknown until the queue has given it.
    id: Option<String>,
    state: JobState,
    priority: i32,
    /// Zero stands for no group.
    group: u8,
    limit: u32,
    tries: u32,
    is_remembered: bool,
    /// Whether it counts against its group's limit.
    is_out: bool,
    /// Whether it goes to the dead letters when it is due.
    dies: bool,
    /// In how many hours it is due, if it is delayed.
    hours: u64,
    lease: Option<Lease>,
    timer: Option<TTimer>,
}

/// The queue, and the jobs that it should have. A job moves to the end of the list when it is put off,
/// dies, is revived or leaves its timer.
#[derive(Clone)]
struct Model {
    queue: TWorkQueue<u32>,
    jobs: Vec<Job>,
    made: u32,
    rng: Rng,
    history: Vec<String>,
}

macro_rules! agree {
    ($model:expr, $found:expr, $expected:expr) => {
        assert_eq!($found, $expected, "after {}", $model.history.join(", "))
    };
}

impl Model {
    fn add(&mut self, state: JobState) -> &mut Job {
        self.made += 1;
        let (id, priority, group, tries, is_remembered, is_out, dies, hours, lease, timer) =
            Default::default();
        let (number, limit) = (self.made, 1);
        self.jobs.push(Job {
            number,
            id,
            state,
            priority,
            group,
            limit,
            tries,
            is_remembered,
            is_out,
            dies,
            hours,
            lease,
            timer,
        });
        self.jobs.last_mut().unwrap()
    }

    fn send_to_back(&mut self, at: usize, state: JobState) {
        let job = self.jobs.remove(at);
        self.jobs.push(Job { state, dies: false, ..job });
    }

    fn end(&mut self, at: usize) {
        let job = self.jobs.remove(at);
        self.jobs.extend(job.is_remembered.then_some(Job { state: Ended, is_out: false, ..job }));
    }

    fn pick(&mut self, suits: impl Fn(&Job) -> bool) -> Option<usize> {
        let places = Vec::from_iter((0..self.jobs.len()).filter(|&at| suits(&self.jobs[at])));
        self.rng.choice(places)
    }

    fn in_state(&self, state: JobState) -> impl Iterator<Item = &Job> {
        self.jobs.iter().filter(move |job| job.state == state)
    }

    /// For each group, the jobs that could be claimed one after another.
    fn claimable(&self) -> Vec<Vec<&Job>> {
        let of_group = |group| {
            let out = self.jobs.iter().filter(|it| it.group == group && it.is_out).count() as u32;
            let mut ready = Vec::from_iter(self.in_state(Ready).filter(|it| it.group == group));
            ready.sort_by_key(|job| Reverse(job.priority));
            let fit = ready.into_iter().zip(out..).take_while(|it| group == 0 || it.1 < it.0.limit);
            fit.map(|it| it.0).collect()
        };
        (0..3).map(of_group).collect()
    }

    /// A time that no test lasts until, with the hours until then.
    fn later(&mut self) -> (u64, Due) {
        let hours = self.rng.u64(2..100_000);
        match self.rng.usize(..8) {
            at @ (0 | 1) => (u64::MAX, FOR_EVER[at].into()),
            2..5 => (hours, (SystemTime::now() + Duration::from_hours(hours)).into()),
            _ => (hours, Duration::from_hours(hours).into()),
        }
    }

    fn now_or_later(&mut self) -> (JobState, u64, Due) {
        let (hours, due) = self.later();
        if self.rng.u8(..3) == 0 {
            (Delayed, hours, due)
        } else {
            (Ready, 0, Duration::ZERO.into())
        }
    }

    fn choose(&mut self, verbs: &[&'static str], number: u32) -> &'static str {
        let verb = verbs[self.rng.usize(..verbs.len())];
        self.history.push(format!("{verb} {number}"));
        verb
    }

    async fn step(&mut self, tx: &Tx, kind: u8) -> Attempt<()> {
        match kind {
            0..3 => self.produce(tx).await,
            3..6 => self.claim(tx).await,
            6..9 => self.end_lease(tx).await,
            9..11 => self.change_by_id(tx).await,
            11 => self.use_timer(tx).await,
            _ => self.pop_letter(tx).await,
        }
    }

    async fn produce(&mut self, tx: &Tx) -> Attempt<()> {
        let (queue, number, (hours, due)) = (self.queue.clone(), self.made + 1, self.later());
        let letters = queue.dead_letters::<u32>();
        let verbs = ["put", "put", "put_later", "push", "push_later", "submit", "submit", "submit"];
        match self.choose(&verbs, number) {
            "put" => queue.put(tx, self.add(Ready).number)?,
            "push" => letters.push(tx, self.add(Dead).number).await?,
            "submit" => self.submit(tx).await?,
            verb => {
                let job = self.add(Delayed);
                (job.hours, job.dies) = (hours, verb == "push_later");
                job.timer = Some(match job.dies {
                    true => letters.put_later(tx, number, due)?,
                    false => queue.put_later(tx, number, due)?,
                });
            }
        }
        Ok(())
    }

    async fn submit(&mut self, tx: &Tx) -> Attempt<()> {
        let ((state, hours, due), group) = (self.now_or_later(), self.rng.u8(..3));
        let given = self.rng.bool().then(|| format!("job-{}", self.rng.u8(..12)));
        let is_remembered = given.is_some() && self.rng.u8(..4) == 0;
        let is_taken = given.is_some() && self.jobs.iter().any(|job| job.id == given);
        let options = JobOptions {
            id: given,
            remember: if is_remembered { FOR_EVER[0] } else { Duration::ZERO },
            priority: self.rng.i32(-2..=2) / 2,
            group: (group > 0).then(|| group.to_string()),
            limit: if group > 0 { self.rng.u32(1..4) } else { 1 },
            due: Some(due),
        };
        let id = self.queue.submit(tx, self.made + 1, &options).await?;
        agree!(self, id.is_none(), is_taken);
        if !is_taken {
            let (job, JobOptions { priority, limit, .. }) = (self.add(state), options);
            *job = Job { id, priority, group, limit, is_remembered, hours, ..job.clone() };
        }
        Ok(())
    }

    /// Whose turn it is among the groups is left open.
    async fn claim(&mut self, tx: &Tx) -> Attempt<()> {
        let length = if self.rng.bool() { FOR_EVER[0] } else { Duration::from_hours(1) };
        let claim = tx.optional(async |tx| self.queue.claim(tx, length).await).await?;
        let firsts =
            Vec::from_iter(self.claimable().iter().flat_map(|it| it.first().copied().cloned()));
        agree!(self, claim.is_none(), firsts.is_empty());
        let Some(claim) = claim else { return Ok(()) };
        let (id, number) = (claim.id().to_owned(), claim.job.unwrap());
        self.history.push(format!("claim {number}"));
        let claimed = firsts.iter().find(|it| it.number == number);
        agree!(self, claimed.map(|it| it.priority), firsts.iter().map(|it| it.priority).max());
        let job = self.jobs.iter_mut().find(|it| it.number == number).unwrap();
        (job.state, job.is_out, job.tries, job.lease) =
            (Leased, true, job.tries + 1, Some(claim.lease));
        agree!(self, (claim.tries, &id), (job.tries, &*job.id.get_or_insert(id.clone())));
        Ok(())
    }

    async fn end_lease(&mut self, tx: &Tx) -> Attempt<()> {
        let Some(at) = self.pick(|job| job.state == Leased) else { return Ok(()) };
        let verbs = ["finish", "extend", "put_off", "put_off", "fail", "fail", "fail", "put_back"];
        let (verb, (state, hours, due)) =
            (self.choose(&verbs, self.jobs[at].number), self.now_or_later());
        let job = &mut self.jobs[at];
        let (lease, is_last) = (job.lease.clone().unwrap(), job.tries == MAX_TRIES);
        match verb {
            "finish" => lease.finish(tx).await.map(|()| self.end(at)),
            "extend" => lease.extend(tx, FOR_EVER[0]).await,
            "put_off" => {
                (job.tries, job.is_out, job.hours) = (job.tries - 1, false, hours);
                lease.put_off(tx, due).await.map(|()| self.send_to_back(at, state))
            }
            "fail" => {
                (job.state, job.is_out) = (Ready, false);
                if is_last {
                    self.send_to_back(at, Dead);
                }
                lease.fail(tx, "no", Duration::ZERO).await
            }
            _ => {
                (job.state, job.is_out, job.dies, job.hours) = (Delayed, !is_last, is_last, 1);
                lease.put_back(tx, Duration::from_hours(1)).await
            }
        }
    }

    async fn change_by_id(&mut self, tx: &Tx) -> Attempt<()> {
        let Some(at) = self.pick(|job| job.id.is_some()) else { return Ok(()) };
        let (queue, old) = (self.queue.clone(), self.jobs[at].clone());
        let (id, (state, hours, due)) = (old.id.unwrap(), self.now_or_later());
        match self.choose(&["job", "cancel", "set_priority", "reschedule", "revive"], old.number) {
            "job" => {
                let found = queue.job(tx, &id).await?.map(|it| (it.state, it.tries));
                agree!(self, found, Some((old.state, old.tries)));
            }
            "cancel" => {
                agree!(self, queue.cancel(tx, &id).await?, old.state != Ended);
                self.end(at);
            }
            "set_priority" => {
                let priority = self.rng.i32(-1..=1);
                let has_one = old.state != Ended && !(old.dies && old.timer.is_some());
                agree!(self, queue.set_priority(tx, &id, priority).await?, has_one);
                self.jobs[at].priority = if has_one { priority } else { 0 };
            }
            "reschedule" => {
                let waits = matches!(old.state, Ready | Delayed);
                agree!(self, queue.reschedule(tx, &id, due).await?, waits);
                if waits {
                    let job = &mut self.jobs[at];
                    (job.state, job.hours) = (state, hours);
                    job.is_out &= state == Delayed;
                    job.timer.take_if(|_| state == Ready);
                    if state == Ready && (old.dies || old.timer.is_some()) {
                        self.send_to_back(at, if old.dies { Dead } else { Ready });
                    }
                }
            }
            _ => {
                agree!(self, queue.revive(tx, &id).await?, old.state == Dead);
                if old.state == Dead {
                    self.jobs[at].tries = 0;
                    self.send_to_back(at, Ready);
                }
            }
        }
        Ok(())
    }

    async fn use_timer(&mut self, tx: &Tx) -> Attempt<()> {
        let Some(at) = self.pick(|job| job.timer.is_some()) else { return Ok(()) };
        let (timer, (hours, due)) = (self.jobs[at].timer.clone().unwrap(), self.later());
        if self.choose(&["cancel timer", "move timer"], self.jobs[at].number) == "cancel timer" {
            agree!(self, timer.cancel(tx).await?, true);
            self.end(at);
        } else {
            agree!(self, timer.reschedule(tx, due).await?, true);
            self.jobs[at].hours = hours;
        }
        Ok(())
    }

    async fn pop_letter(&mut self, tx: &Tx) -> Attempt<()> {
        let letters = self.queue.dead_letters::<u32>();
        let first = self.in_state(Dead).next().map(|job| job.number);
        let verb = self.choose(&["pop", "pop and push"], first.unwrap_or(0));
        agree!(self, tx.optional(async |tx| letters.pop(tx).await).await?, first);
        self.jobs.retain(|job| Some(job.number) != first);
        if let Some(number) = first.filter(|_| verb != "pop") {
            self.add(Dead).number = number;
            letters.push(tx, number).await?;
        }
        Ok(())
    }

    /// Compares all that can be read of the queue.
    async fn compare(&mut self, tx: &Tx) -> Attempt<()> {
        self.history.push("compare".into());
        let (letters, count) =
            (self.queue.dead_letters::<u32>(), |it| self.in_state(it).count() as u64);
        agree!(self, letters.len(tx).await?, count(Dead));
        agree!(self, self.queue.len(tx).await?, self.claimable().concat().len() as u64);
        let it = self.queue.counts(tx).await?;
        agree!(self, [it.ready, it.delayed, it.leased, it.dead], JobState::LISTED.map(count));
        for state in JobState::LISTED {
            let listed = self.list(tx, state).await?;
            let mut expected = Vec::from_iter(self.in_state(state).cloned());
            match state {
                Ready => expected.sort_by_key(|job| Reverse(job.priority)),
                Delayed => expected.sort_by_key(|job| job.hours),
                _ => {}
            }
            agree!(self, promised_order(&listed), promised_order(&expected));
        }
        Ok(())
    }

    /// The model's jobs, in the order in which the queue lists them.
    async fn list(&mut self, tx: &Tx, state: JobState) -> Attempt<Vec<Job>> {
        let (mut all, mut next, most) =
            (Vec::new(), Some(JobCursor::default()), self.rng.usize(1..12));
        while let Some(from) = next {
            let page;
            (page, next) = self.queue.page(tx, state, from, most).await?;
            agree!(self, page.len().max(most), most);
            for found in page {
                let number = found.job.unwrap();
                let job = self.jobs.iter_mut().find(|it| it.number == number);
                let job =
                    job.unwrap_or_else(|| panic!("{number} is there after {:?}", self.history));
                let id = job.id.get_or_insert(found.id.clone()).clone();
                agree!(
                    self,
                    (found.id, found.state, found.priority, found.tries),
                    (id, job.state, job.priority, job.tries)
                );
                all.push(job.clone());
            }
        }
        Ok(all)
    }
}

/// What is promised of a listing: which jobs it has, and the sequences in it that have an order.
fn promised_order(jobs: &[Job]) -> (Vec<u32>, BTreeMap<u8, Vec<u64>>) {
    let mut sequences = BTreeMap::<_, Vec<_>>::new();
    for job in jobs {
        match job.state {
            // Jobs from `put` are listed before the others that have no group.
            Ready if job.group == 0 => {}
            Ready => sequences.entry(job.group).or_default().push(job.number.into()),
            Dead => sequences.entry(0).or_default().push(job.number.into()),
            Delayed => sequences.entry(0).or_default().push(job.hours),
            Leased | Ended => {}
        }
    }
    let mut numbers = Vec::from_iter(jobs.iter().map(|job| job.number));
    numbers.sort_unstable();
    (numbers, sequences)
}

async fn transaction(tx: &Tx, mut model: Model) -> Attempt<Model> {
    let mut kind = model.rng.u8(..13);
    for _ in 0..model.rng.u8(1..8) {
        // Runs of one kind make batches, and bodies that read nothing.
        kind = if model.rng.bool() { kind } else { model.rng.u8(..13) };
        if model.rng.u8(..12) == 0 {
            model.history.push(format!("undo a step of kind {kind}"));
            let undone = async |tx: &Tx| model.clone().step(tx, kind).await.and(tx.check(false));
            tx.optional(undone).await?;
            model.rng.u64(..);
        } else {
            model.step(tx, kind).await?;
        }
    }
    if model.rng.u8(..3) == 0 {
        model.compare(tx).await?;
    }
    model.history.push("COMMIT".into());
    Ok(model)
}

#[tokio::test]
async fn a_work_queue_behaves_like_a_list_of_jobs() {
    let seeds = std::env::var("TESSEL_JOB_SEEDS").map_or(12, |it| it.parse().unwrap());
    on_one_host_and_two(async |here, there| {
        for seed in 0..seeds {
            let (queue, rng) = (there.work_queue(MAX_TRIES).await.unwrap(), Rng::with_seed(seed));
            let history = vec![format!("seed {seed}")];
            let mut model = Model { queue, jobs: Vec::new(), made: 0, rng, history };
            let elsewhere = here.counter(0).await.unwrap();
            for round in 0..40 {
                let body = async |tx: &Tx| {
                    if round % 3 == 0 {
                        elsewhere.add(tx, 1)?;
                    }
                    Box::pin(transaction(tx, model.clone())).await
                };
                model = in_time(here.atomically(body)).await.unwrap();
                let compare = async |tx: &Tx| {
                    let mut model = model.clone();
                    model.compare(tx).await.map(|()| model)
                };
                model = in_time(there.atomically(compare)).await.unwrap();
            }
        }
    })
    .await;
}
