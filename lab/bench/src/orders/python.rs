//! Has a Python process make a worker's calls, and relays its records.
//!
//! The two exchange lines of JSON. The worker sends the plan, and then each round. Python sends lists
//! of records, and stops when the worker closes its side. It inherits the worker's process group,
//! cores and priority.

use std::io::Write;
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::sync::Notify;

use super::work::Work;
use crate::record::Record;
use crate::worker::Worker;

const SOURCES: [(&str, &str); 2] = [
    ("on_tessel.py", include_str!("../../python/on_tessel.py")),
    ("workload.py", include_str!("../../python/workload.py")),
];

pub async fn run(interpreter: &str, work: &Work, worker: &Worker) -> Result<()> {
    let folder = tempfile::tempdir()?;
    for (name, source) in SOURCES {
        std::fs::write(folder.path().join(name), source)?;
    }
    let (link, theirs) = UnixStream::pair()?;
    let mut python = Command::new(interpreter)
        .arg(folder.path().join(SOURCES[0].0))
        .stdin(OwnedFd::from(theirs))
        .spawn()
        .with_context(|| format!("starting {interpreter}"))?;
    let configuration = worker.configuration();
    let plan = json!({
        "address": work.addresses[usize::from(configuration.home_of(worker.number))],
        "shop": work.shop,
        "skus": work.catalogue.skus,
        "seed": work.catalogue.seed,
        "in_flight": work.in_flight,
        "only": work.only,
        "worker": worker.number,
        "workers": configuration.workers,
    });
    send(&link, &plan)?;

    link.set_nonblocking(true)?;
    let mut lines = BufReader::new(tokio::net::UnixStream::from_std(link.try_clone()?)?).lines();
    // The first line says that Python has connected.
    let is_ready = matches!(lines.next_line().await, Ok(Some(_)));
    drop(folder);
    ensure!(is_ready, "{interpreter} failed; --python must name one that has the package tessel");

    let quiet = Notify::new();
    let relay = async {
        while let Some(line) = lines.next_line().await? {
            for record in serde_json::from_str::<Vec<Record>>(&line)? {
                match record {
                    Record::Quiet => quiet.notify_one(),
                    record => worker.record(record),
                }
            }
        }
        ensure!(python.wait()?.success(), "{interpreter} failed");
        Ok(())
    };
    let order = async {
        let play = async |round: &_| {
            send(&link, round)?;
            tokio::select! {
                () = quiet.notified() => Ok(()),
                () = worker.stopped() => Ok(()),
            }
        };
        worker.rounds(play).await?;
        anyhow::Ok(link.shutdown(Shutdown::Write)?)
    };
    tokio::try_join!(relay, order).map(drop)
}

/// The messages are few and small, so the socket always has room.
fn send(mut link: &UnixStream, message: &impl Serialize) -> Result<()> {
    Ok(link.write_all((serde_json::to_string(message)? + "\n").as_bytes())?)
}
