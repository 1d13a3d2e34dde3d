//! `tessel jobs`, which counts, lists, shows, cancels and retries the jobs of a work queue.

use std::collections::HashSet;
use std::time::SystemTime;

use anyhow::{Result, bail};
use futures_util::future::try_join_all;
use serde_json::{Value, json};
use tessel::{Abort, Attempt, Dynamic, JobCounts, JobCursor, JobInfo, JobState, TWorkQueue, Tx};

use crate::client::Client;
use crate::json::to_json;
use crate::output::{counted, note, one_line, say, table};
use crate::variables::Target;

type Queue = TWorkQueue<Dynamic>;

/// How many dead jobs one transaction retries.
const RETRIED_AT_ONCE: usize = 200;
/// How many characters of a job or a reason a table shows.
const SHOWN_CHARS: usize = 60;

#[derive(clap::Subcommand)]
pub enum Jobs {
    /// Count the jobs in each state
    Count(Place),
    /// List the jobs
    List {
        #[command(flatten)]
        place: Place,
        /// Only those in this state: ready, delayed, leased or dead
        #[arg(long, short)]
        state: Option<JobState>,
        /// At most this many in each state
        #[arg(long, short, default_value_t = 100)]
        limit: usize,
        /// Go on from where an earlier list of this state ended
        #[arg(long, value_name = "CURSOR", requires = "state")]
        from: Option<JobCursor>,
    },
    /// Show all that is known of one job, as JSON
    Show {
        #[command(flatten)]
        place: Place,
        /// The job's id. Quote one that begins with #
        #[arg(value_name = "JOB")]
        job: String,
    },
    /// End these jobs, whatever their states
    Cancel {
        #[command(flatten)]
        place: Place,
        /// The jobs' ids. If any is not there, none is cancelled
        #[arg(value_name = "JOB", required = true)]
        jobs: Vec<String>,
    },
    /// Queue dead jobs again, with all their tries
    Retry {
        #[command(flatten)]
        place: Place,
        /// The jobs' ids. If any is not dead, none is retried
        #[arg(value_name = "JOB", required_unless_present = "all")]
        jobs: Vec<String>,
        /// Every job that is dead now
        #[arg(long, conflicts_with = "jobs")]
        all: bool,
    },
}

/// A work queue, and the way to its cluster.
#[derive(clap::Args)]
pub struct Place {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    client: Client,
}

impl Jobs {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Count(place) => place.count(),
            Self::List { place, state, limit, from } => place.list(state, limit, from),
            Self::Show { place, job: id } => {
                match place.transact(async |it, tx| it.job(tx, &id).await)? {
                    Some(job) => Ok(say(job_to_json(&job))?),
                    None => bail!("the queue has no job {id:?}"),
                }
            }
            Self::Cancel { place, jobs } => {
                let count = place
                    .each(&jobs, "has no job", async |queue, tx, id| queue.cancel(tx, id).await)?;
                place.report("cancelled", count)
            }
            Self::Retry { place, all: true, .. } => place.report("retried", place.retry_all()?),
            Self::Retry { place, jobs, .. } => {
                let count = place.each(&jobs, "has no dead job", async |queue, tx, id| {
                    queue.revive(tx, id).await
                })?;
                place.report("retried", count)
            }
        }
    }
}

impl Place {
    fn transact<T>(&self, body: impl AsyncFn(&Queue, &Tx) -> Attempt<T>) -> Result<T> {
        self.client.transact(async |tessel, tx| {
            let id = self.target.find(tessel, tx).await?.id();
            body(&tessel::binding::adopt(tessel, id).cast()?, tx).await
        })
    }

    fn count(&self) -> Result<()> {
        let JobCounts { ready, delayed, leased, dead, oldest } =
            self.transact(async |queue, tx| queue.counts(tx).await)?;
        let oldest = oldest.as_secs();
        Ok(match self.client.json {
            true => say(json!({
                "ready": ready, "delayed": delayed, "leased": leased, "dead": dead, "oldest_s": oldest
            })),
            false => table([
                "ready\tdelayed\tleased\tdead\toldest ready".into(),
                format!("{ready}\t{delayed}\t{leased}\t{dead}\t{oldest} s"),
            ]),
        }?)
    }

    fn list(&self, only: Option<JobState>, limit: usize, from: Option<JobCursor>) -> Result<()> {
        let states = JobState::LISTED.into_iter().filter(|&it| only.is_none_or(|only| it == only));
        // One transaction reads every page, since jobs keep moving from one state to another.
        let pages = self.transact(async |queue, tx| {
            let page = |state| queue.page(tx, state, from.unwrap_or_default(), limit);
            try_join_all(states.clone().map(page)).await
        })?;
        let (mut jobs, mut more) = (Vec::new(), serde_json::Map::new());
        for (state, (page, next)) in states.zip(pages) {
            jobs.extend(page);
            more.extend(next.map(|cursor| (state.word().into(), cursor.to_string().into())));
        }
        if self.client.json {
            let jobs = Vec::from_iter(jobs.iter().map(job_to_json));
            return Ok(say(json!({ "jobs": jobs, "more": more }))?);
        }
        let heading = "id\tstate\tpriority\tgroup\ttries\tdue in\treason\tjob".to_owned();
        table([heading].into_iter().chain(jobs.iter().map(row)))?;
        for (state, cursor) in more {
            note(format!("There may be more {state} jobs: add --state {state} --from {cursor}"));
        }
        Ok(())
    }

    /// Changes all of `jobs`, or else none. Returns how many different jobs they are.
    fn each(
        &self,
        jobs: &[String],
        complaint: &str,
        change: impl AsyncFn(&Queue, &Tx, &str) -> Attempt<bool>,
    ) -> Result<u64> {
        self.transact(async |queue, tx| {
            let mut seen = HashSet::new();
            for id in jobs.iter().filter(|&id| seen.insert(id)) {
                if !change(queue, tx, id).await? {
                    return Err(Abort::new(format!(
                        "the queue {complaint} {id:?}, so nothing was changed"
                    )));
                }
            }
            Ok(seen.len() as u64)
        })
    }

    /// It stops at as many as were dead at first, since a job may soon be dead again.
    fn retry_all(&self) -> Result<u64> {
        let (dead, mut retried) = (self.transact(async |it, tx| it.counts(tx).await)?.dead, 0);
        while retried < dead {
            let most = RETRIED_AT_ONCE.min((dead - retried) as usize);
            let count = self.transact(async |queue, tx| {
                let (page, _) = queue.page(tx, JobState::Dead, JobCursor::default(), most).await?;
                let revivals = page.iter().map(|job| queue.revive(tx, &job.id));
                Ok(try_join_all(revivals).await?.len())
            })?;
            if count == 0 {
                break;
            }
            retried += count as u64;
        }
        Ok(retried)
    }

    fn report(&self, done: &str, count: u64) -> Result<()> {
        Ok(match self.client.json {
            true => say(json!({ done: count })),
            false => say(format!("{} {done}.", counted(count, "job"))),
        }?)
    }
}

fn job_to_json(job: &JobInfo<Dynamic>) -> Value {
    let due = job.due.and_then(|due| due.duration_since(SystemTime::UNIX_EPOCH).ok());
    json!({
        "id": job.id,
        "state": job.state.word(),
        "priority": job.priority,
        "group": job.group,
        "tries": job.tries,
        "due": due.map(|it| it.as_secs_f64()),
        "reason": job.reason,
        "job": job.job.as_ref().ok().map(to_json),
    })
}

fn row(
    JobInfo { id, state, job, priority, group, tries, due, reason }: &JobInfo<Dynamic>,
) -> String {
    let short = |text: &str| match text.char_indices().nth(SHOWN_CHARS) {
        Some((end, _)) => one_line(&text[..end]) + "...",
        None => one_line(text),
    };
    let left = due.map(|due| due.duration_since(SystemTime::now()).unwrap_or_default());
    let cells = [
        one_line(id),
        state.word().into(),
        priority.to_string(),
        one_line(group.as_deref().unwrap_or("-")),
        tries.to_string(),
        left.map_or("-".into(), |left| format!("{:.1} s", left.as_secs_f64())),
        short(reason.as_deref().unwrap_or("-")),
        short(&job.as_ref().map_or_else(ToString::to_string, |job| to_json(job).to_string())),
    ];
    cells.join("\t")
}
