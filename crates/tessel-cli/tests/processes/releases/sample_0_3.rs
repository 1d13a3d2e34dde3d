//! The part of the [sample](super::sample) that release 0.3 added: jobs in every state, ordered
//! and record maps, entries that expire, and a copied variable.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessel::*;

use super::sample::far_future;

/// No delay or lease of this length ends while the stored data is in use.
const CENTURY: Duration = Duration::from_secs(100 * 365 * 86_400);
const HOSTS: [HostId; 3] = [HostId(1), HostId(2), HostId(3)];

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Lot {
    sku: String,
    count: i64,
}

/// The later a lot's number, the earlier its `sku`.
fn lot(number: u32) -> Lot {
    Lot { sku: format!("sku-{}", 9 - number), count: i64::from(number) * 10 }
}

type Depot = (
    TWorkQueue<String>,
    (TOrderedMap<(u32, String), Lot>, TRecordMap<u32, Lot>, TMap<u32, bool>),
    TCopied<String>,
);

pub async fn stock(tessel: &Tessel) -> Result<()> {
    let body = async |tx: &Tx| {
        let schema = Schema::new().index("sku", &["sku"]).counter("count");
        let ordered = tx.spread_ordered_map(&HOSTS, &schema)?;
        let (records, sessions) = (tx.spread_record_map(&HOSTS, &["count"])?, tx.tmap()?);
        for number in 0..6 {
            ordered.insert(tx, (number / 2, number.to_string()), lot(number)).await?;
            records.insert(tx, number, lot(number)).await?;
            sessions.insert(tx, number, true).await?;
        }
        records.expire(tx, 1, far_future()).await?;
        records.expire(tx, 2, CENTURY).await?;
        sessions.expire(tx, 1, far_future()).await?;
        sessions.expire(tx, 2, CENTURY).await?;
        let (jobs, motto) = (tx.on(HostId(3)).work_queue(2)?, tx.copied(&HOSTS, "shut".into())?);
        let depot: Depot = (jobs, (ordered, records, sessions), motto);
        tx.register("depot", &tx.var(depot.clone())?).await?;
        Ok(depot)
    };
    let (jobs, (_, records, _), motto) = tessel.atomically(body).await?;
    tessel.atomically(async |tx| records.add(tx, 2, "count", 5).await).await?;
    tessel.atomically(async |tx| motto.write(tx, String::from("open")).await).await?;
    stock_jobs(tessel, &jobs).await
}

/// Each job's payload is its id, if it was given one.
async fn stock_jobs(tessel: &Tessel, jobs: &TWorkQueue<String>) -> Result<()> {
    let submit = async |id: &str, options: JobOptions| {
        let options = JobOptions { id: Some(id.into()), ..options };
        tessel.atomically(async |tx| jobs.submit(tx, id.to_owned(), &options).await).await
    };
    let claim = async || {
        tessel.atomically(async |tx| jobs.claim(tx, CENTURY).await).await.map(|it| it.lease)
    };
    let plain = JobOptions::default;
    let grouped = || JobOptions { group: Some("aisle".into()), ..plain() };

    submit("finished", JobOptions { remember: CENTURY, ..plain() }).await?;
    let lease = claim().await?;
    tessel.atomically(async |tx| lease.finish(tx).await).await?;
    submit("dead", plain()).await?;
    for _ in 0..2 {
        let lease = claim().await?;
        tessel.atomically(async |tx| lease.fail(tx, "jammed", Duration::ZERO).await).await?;
    }
    submit("leased", grouped()).await?;
    claim().await?;
    submit("behind", JobOptions { priority: 20, ..grouped() }).await?;
    submit("dated", JobOptions { due: Some(far_future().into()), ..plain() }).await?;
    submit("delayed", JobOptions { due: Some(CENTURY.into()), ..plain() }).await?;
    tessel.atomically(async |tx| jobs.put_later(tx, String::from("later"), CENTURY)).await?;
    tessel.atomically(async |tx| jobs.put(tx, String::from("routine"))).await?;
    submit("rush", JobOptions { priority: 9, ..plain() }).await.map(drop)
}

/// Reads everything, and claims the jobs that can be claimed.
pub async fn audit(tessel: &Tessel) -> Result<()> {
    let body = async |tx: &Tx| {
        let depot = tx.lookup::<TVar<Depot>>("depot").await?.read(tx).await?;
        let (jobs, (ordered, records, sessions), motto) = depot;
        let entry = |number: u32| ((number / 2, number.to_string()), lot(number));
        assert_eq!(ordered.range(tx, Range::all().prefix((1,))).await?, [2, 3].map(entry));
        assert_eq!(ordered.range(tx, Range::by("sku")).await?, [5, 4, 3, 2, 1, 0].map(entry));
        assert_eq!((records.len(tx).await?, records.get(tx, 1).await?), (6, Some(lot(1))));
        assert_eq!(records.get(tx, 2).await?, Some(Lot { count: 25, ..lot(2) }));
        for (key, date) in [(0, None), (1, Some(far_future()))] {
            assert_eq!(
                [records.expires(tx, key).await?, sessions.expires(tx, key).await?],
                [date; 2]
            );
        }
        assert!(
            records.expires(tx, 2).await?.is_some() && sessions.expires(tx, 2).await?.is_some()
        );
        assert_eq!(motto.read(tx).await?, "open");
        audit_jobs(tx, &jobs).await
    };
    tessel.atomically(body).await
}

async fn audit_jobs(tx: &Tx, jobs: &TWorkQueue<String>) -> Attempt<()> {
    for (id, state, tries, group) in [
        ("dead", JobState::Dead, 2, None),
        ("leased", JobState::Leased, 1, Some("aisle")),
        ("behind", JobState::Ready, 0, Some("aisle")),
        ("dated", JobState::Delayed, 0, None),
        ("delayed", JobState::Delayed, 0, None),
        ("rush", JobState::Ready, 0, None),
    ] {
        let info = jobs.job(tx, id).await?.expect(id);
        assert_eq!((info.state, info.tries, info.group.as_deref()), (state, tries, group), "{id}");
        assert_eq!(info.job.ok().as_deref(), Some(id));
        assert_eq!(info.reason.as_deref(), (id == "dead").then_some("jammed"));
    }
    let counts = jobs.counts(tx).await?;
    assert_eq!([counts.ready, counts.delayed, counts.leased, counts.dead], [3, 3, 1, 1]);
    assert_eq!(jobs.dead_letters::<String>().peek(tx).await?, "dead");
    let again = JobOptions { id: Some("finished".into()), ..JobOptions::default() };
    assert!(jobs.submit(tx, String::new(), &again).await?.is_none());
    for payload in ["rush", "routine"] {
        assert_eq!(jobs.claim(tx, CENTURY).await?.job.ok().as_deref(), Some(payload));
    }
    Ok(())
}
