//! The operations on work queues and their leases.
//!
//! A time is `["after", seconds]` or `["at", seconds since 1970]`, and `submit` takes a job and a map of options.
//! `job` and `page` describe a job as `[id, state, job, priority, group, tries, due, reason]`.

use std::time::Duration;

use tessel::{
    Attempt, Claim, Dynamic, Error, JobCounts, JobInfo, JobOptions, JobState, Lease, TWorkQueue,
    Tx, Undecodable,
};

use crate::operations::{handle, nil, time, unknown};
use crate::{Arguments, ErrorKind, Fault, reply};

/// What `page` and `fail` take if their last arguments are left out.
const PAGE_JOBS: usize = 100;
const BACKOFF: Duration = Duration::from_secs(1);

pub(crate) async fn work_queue(
    tx: &Tx,
    queue: TWorkQueue<Dynamic>,
    verb: &str,
    mut args: Arguments,
) -> Attempt<Dynamic> {
    match verb {
        "put" => queue.put(tx, args.value()).map(nil),
        "put_later" => queue.put_later(tx, args.value(), args.due()?).map(handle),
        "submit" => queue.submit(tx, args.value(), &options(args.value())?).await.map(text),
        "claim" => queue.claim(tx, args.seconds()?).await.map(claim),
        "len" => queue.len(tx).await.map(Into::into),
        "job" => Ok(queue.job(tx, &args.text()?).await?.into_iter().map(info).collect()),
        "cancel" => queue.cancel(tx, &args.text()?).await.map(Into::into),
        "set_priority" => {
            queue.set_priority(tx, &args.text()?, args.number()?).await.map(Into::into)
        }
        "reschedule" => queue.reschedule(tx, &args.text()?, args.due()?).await.map(Into::into),
        "revive" => queue.revive(tx, &args.text()?).await.map(Into::into),
        "counts" => queue.counts(tx).await.map(counts),
        "page" => {
            let state = args.text()?.parse::<JobState>().map_err(Error::Invalid)?;
            let from = args.optional(|it| it.text()?.parse())?.unwrap_or_default();
            let most = args.optional(Arguments::number)?.unwrap_or(PAGE_JOBS);
            let (jobs, next) = queue.page(tx, state, from, most).await?;
            Ok(vec![jobs.into_iter().map(info).collect(), text(next.map(|it| it.to_string()))]
                .into())
        }
        _ => unknown(verb),
    }
}

pub(crate) async fn lease(
    tx: &Tx,
    lease: Lease,
    verb: &str,
    mut args: Arguments,
) -> Attempt<Dynamic> {
    match verb {
        "finish" => lease.finish(tx).await.map(nil),
        "extend" => lease.extend(tx, args.seconds()?).await.map(nil),
        "put_back" => lease.put_back(tx, args.seconds()?).await.map(nil),
        "put_off" => lease.put_off(tx, args.due()?).await.map(nil),
        "fail" => {
            let (reason, backoff) = (args.text()?, args.optional(Arguments::seconds)?);
            lease.fail(tx, &reason, backoff.unwrap_or(BACKOFF)).await.map(nil)
        }
        "expires" => lease.expires(tx).await.map(time),
        _ => unknown(verb),
    }
}

/// Options are a map, or nil. An option that is nil has its default.
fn options(given: Dynamic) -> Result<JobOptions, Error> {
    let entries = match given {
        Dynamic::Map(entries) => entries,
        Dynamic::Nil => Vec::new(),
        other => return Err(Error::Invalid(format!("{other} is not a map of a job's options"))),
    };
    let mut options = JobOptions::default();
    for (name, value) in entries.into_iter().filter(|(_, value)| !value.is_nil()) {
        let mut value = Arguments::from(vec![value]);
        match name.as_str() {
            Some("id") => options.id = Some(value.text()?),
            Some("remember") => options.remember = value.seconds()?,
            Some("priority") => options.priority = value.number()?,
            Some("group") => options.group = Some(value.text()?),
            Some("limit") => options.limit = value.number()?,
            Some("due") => options.due = Some(value.due()?),
            _ => return Err(Error::Invalid(format!("a job has no option {name}"))),
        }
    }
    Ok(options)
}

/// A job is an encoded reply of its own, so that a client that cannot decode it still gets what is around
/// it. To fail a claim would leave the job at the front of its queue.
fn encoded(job: Result<Dynamic, Undecodable>) -> Dynamic {
    reply::encode(job.map_err(|why| Fault::new(ErrorKind::WrongType, why))).into()
}

fn claim(claim: Claim<Dynamic>) -> Dynamic {
    let id = claim.id().into();
    Dynamic::Array(vec![handle(claim.lease), claim.tries.into(), encoded(claim.job), id])
}

fn info(
    JobInfo { id, state, job, priority, group, tries, due, reason }: JobInfo<Dynamic>,
) -> Dynamic {
    let (id, state, job) = (id.into(), state.word().into(), encoded(job));
    vec![id, state, job, priority.into(), text(group), tries.into(), time(due), text(reason)].into()
}

fn counts(JobCounts { ready, delayed, leased, dead, oldest }: JobCounts) -> Dynamic {
    let counts = [ready, delayed, leased, dead].map(Dynamic::from);
    counts.into_iter().chain([oldest.as_secs_f64().into()]).collect()
}

fn text(text: Option<String>) -> Dynamic {
    text.map_or(Dynamic::Nil, Into::into)
}
