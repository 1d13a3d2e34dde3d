//! `tessel backup`, `dump` and `restore`.

mod chain;
mod dump;
mod follow;
mod leaders;
mod needs;
mod replay;
mod source;
mod time_left;
mod timeline;
mod transplant;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};
use std::{io, iter, thread};

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use serde_json::json;
use tessel_placement::hosts::most_hosts;
use tessel_server::Restoring;
use tessel_store::StoreError;
use tessel_store::archive::{self, Archive, Contents, Part};
use tessel_wire::{ClusterMap, HostId, WallTime};

use self::leaders::{Cut, is_forbidden};
use self::replay::Wanted;
use self::source::Source;
use self::transplant::{Ids, Transplant};
use crate::client::{Client, seconds};
use crate::feed::Stop;
use crate::init::wait_until_whole;
use crate::moment;
use crate::output::{counted, note, say};

/// The pause before another attempt. A failed cut may have paused commits, so they need time to
/// catch up.
const RETRY_AFTER: Duration = Duration::from_millis(500);
const UNCHANGED: &str = "nothing was restored";

#[derive(clap::Args)]
pub struct Backup {
    /// The file to write, which must not exist yet, or with `--follow` a folder
    file: PathBuf,
    /// Keep adding every change until stopped, so that `tessel restore --at` can choose any moment
    #[arg(long)]
    follow: bool,
    /// How much memory each host may use for changes that a new folder has yet to get [default: 256MiB]
    #[arg(long, value_name = "SIZE", requires = "follow")]
    keep: Option<ByteSize>,
    /// Take another full backup after this much of changes. Older files can then be deleted
    #[arg(long, value_name = "SIZE", requires = "follow", default_value = "4GiB")]
    base_every: ByteSize,
    #[command(flatten)]
    client: Client,
}

impl Backup {
    pub fn run(self) -> Result<()> {
        if self.follow {
            let (keep_bytes, base_every_bytes) = (self.keep.map(|it| it.0), self.base_every.0);
            return follow::follow(
                &self.file,
                &self.client,
                follow::Limits { keep_bytes, base_every_bytes },
            );
        }
        ensure!(!self.file.exists(), "{} exists already; name a new file", self.file.display());
        if let Some(folder) = self.file.parent().filter(|it| !it.as_os_str().is_empty()) {
            ensure!(folder.is_dir(), "there is no folder {}; make it first", folder.display());
        }
        let (mut cut, contents) = cut(&self.client).context("no backup was taken")?;
        let held_ms = cut.held.as_secs_f64() * 1e3;
        // The first signal fails the write, which then deletes its file.
        let (stop, format) = (Stop::on_signals()?.or_hangup()?, cut.format);
        let parts = cut
            .parts()
            .map(|part| if stop.is_asked() { Err(anyhow!("it was stopped")) } else { part });
        let bytes = archive::write(&self.file, format, &contents, parts)
            .context("no backup was taken; try again")?;

        let (cluster, file) = (contents.cluster.to_string(), self.file.to_string_lossy());
        Ok(if self.client.json {
            say(json!({ "cluster": cluster, "file": file, "bytes": bytes, "held_ms": held_ms }))
        } else {
            say(format_args!(
                "Backed up {} of cluster {cluster} to {file} ({}). Commits waited {held_ms:.0} ms.",
                counted(contents.hosts.len() as u64, "host"),
                ByteSize(bytes),
            ))
        }?)
    }
}

#[derive(clap::Args)]
pub struct Dump {
    /// A file that `tessel backup` wrote [default: the running cluster]
    backup: Option<PathBuf>,
    #[command(flatten)]
    client: Client,
}

impl Dump {
    pub fn run(self) -> Result<()> {
        let Some(file) = &self.backup else {
            let (mut cut, contents) = cut(&self.client).context("nothing was dumped")?;
            return self.write(&contents, cut.parts());
        };
        let mut archive = Archive::open(file)?;
        let contents = archive.contents.clone();
        let parts = iter::from_fn(|| archive.next_part().map_err(Into::into).transpose());
        self.write(&contents, parts)
    }

    fn write(&self, contents: &Contents, parts: impl Iterator<Item = Result<Part>>) -> Result<()> {
        let stop = |(host, part)| (host, time_left::stop_old_timers(part, contents.taken_at));
        dump::write(contents, parts.map(|part| part.map(stop)), io::stdout().lock())
    }
}

/// Takes one state of the cluster, trying again for as long as `client` allows.
fn cut(client: &Client) -> Result<(Cut, Contents)> {
    // A cut has a connection for each host.
    tessel_server::raise_file_limit();
    let deadline = Instant::now() + client.timeout;
    let cut = loop {
        let survey = client.survey()?;
        survey.map.formats.in_use.check().map_err(StoreError::ClusterFormat)?;
        match Cut::take(&survey, client.timeout) {
            Err(why) if Instant::now() < deadline && !is_forbidden(&why) => {
                note(format_args!("Trying again, since {why}."));
                thread::sleep(RETRY_AFTER);
            }
            done => break done?,
        }
    };
    let taken_at = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs());
    let contents = Contents { cluster: cut.cluster, hosts: cut.hosts(), taken_at };
    Ok((cut, contents))
}

#[derive(clap::Args)]
pub struct Restore {
    /// A file from `tessel backup` or `tessel dump`, of this release or any earlier one, or a folder
    /// from `tessel backup --follow`
    file: PathBuf,
    /// Every node of the new cluster, each running `tessel node` on an empty folder
    #[arg(value_name = "HOST:PORT", value_delimiter = ',', required_unless_present = "check")]
    #[arg(value_parser = crate::typed::word)]
    nodes: Vec<String>,
    /// From such a folder, restore the state at this time, such as 2031-02-03T11:04:05Z [default: the latest]
    #[arg(long, value_name = "TIME", value_parser = moment::parse)]
    at: Option<WallTime>,
    /// How many hosts the new cluster has. With fewer than the old one, the rest are merged into them
    /// [default: as many as the old one]
    #[arg(long, value_name = "N", conflicts_with = "check")]
    hosts: Option<usize>,
    /// Restore that time even if the backup did not see the nodes' clocks then, as while it was stopped.
    /// If one was wrong, the state is off by as much
    #[arg(long, requires = "at")]
    trust_clocks: bool,
    /// Only check that the file is complete and undamaged
    #[arg(long, conflicts_with = "nodes")]
    check: bool,
    /// How long to wait for nodes that are still starting, and then for them to reach each other
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = seconds)]
    timeout: Duration,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Restore {
    pub fn run(self) -> Result<()> {
        let file = self.file.to_string_lossy();
        let wanted = self.at.map(|at| Wanted { at, trusts_clocks: self.trust_clocks });
        let source = Source::open(&self.file, wanted);
        let mut source = if self.check { source? } else { source.context(UNCHANGED)? };
        let time = source.moment().map(moment::print);
        let as_of = time.as_ref().map(|time| format!(" as of {time}")).unwrap_or_default();
        let dated = |mut report: serde_json::Value| {
            time.iter().for_each(|time| report["at"] = time.as_str().into());
            report
        };
        if self.check {
            if let Source::Replayed(replay::Replayed { damage: Some(why), .. }) = &source {
                anyhow::bail!(
                    "{why}; the folder can still be restored from an earlier base, so delete no \
                     earlier file until there is a newer one"
                );
            }
            let mut ids = Ids::default();
            while let Some(mutations) = source.next_part()? {
                // The file must fit a cluster of any size, and the smallest merges every host.
                ids.check(&mutations, |_| HostId(1))?;
            }
            let (cluster, taken_at) = source.origin();
            return Ok(if self.json {
                say(dated(json!({ "cluster": cluster.to_string(), "taken_at": taken_at })))
            } else {
                say(format_args!("{file} is a whole backup of cluster {cluster}{as_of}."))
            }?);
        }
        let map = found(source, &self.file, &self.nodes, self.hosts, self.timeout)?;
        wait_until_whole(&map, &self.nodes, self.timeout);
        let (cluster, nodes) = (map.cluster.to_string(), map.members.len() as u64);
        Ok(if self.json {
            say(dated(json!({ "cluster": cluster, "nodes": nodes })))
        } else {
            let nodes = counted(nodes, "node");
            say(format_args!(
                "Restored {file}{as_of} into the new cluster {cluster}, with {nodes}."
            ))
        }?)
    }
}

/// Founds a cluster of the nodes at `addresses`, with the backup's variables and names.
pub fn restore(
    file: &Path,
    addresses: &[String],
    hosts: Option<usize>,
    patience: Duration,
) -> Result<Arc<ClusterMap>> {
    found(Source::open(file, None).context(UNCHANGED)?, file, addresses, hosts, patience)
}

fn found(
    mut source: Source,
    file: &Path,
    addresses: &[String],
    hosts: Option<usize>,
    patience: Duration,
) -> Result<Arc<ClusterMap>> {
    let mut restoring = Restoring::begin(addresses, patience).context(UNCHANGED)?;
    let (nodes, most) = (restoring.map().members.len(), most_hosts(restoring.map()));
    if hosts.is_none() && source.hosts() > most {
        note(format_args!(
            "The nodes can have only {most} hosts, so the rest are merged into those."
        ));
    }
    let hosts = hosts.unwrap_or(source.hosts().min(most).max(nodes));
    restoring.set_hosts(hosts).context(UNCHANGED)?;
    let (needed, known) = (source.format(), restoring.map().formats.in_use);
    ensure!(
        needed <= known,
        "{UNCHANGED}, since {} is in format {needed}, and some of the nodes know none after {known}",
        file.display()
    );
    let mut transplant = Transplant::new(restoring.map().clone());
    let mut ids = Ids::default();
    while let Some(mutations) = source.next_part().context(UNCHANGED)? {
        mutations.iter().try_for_each(|it| needs::check(it, known)).context(UNCHANGED)?;
        ids.check(&mutations, |host| transplant.host(host)).context(UNCHANGED)?;
        transplant.check_keys(source.origin().0, &mutations).context(UNCHANGED)?;
        for (host, mutations) in transplant.mutations(mutations) {
            restoring.stock(host, mutations)?;
        }
    }
    for (host, timestamp_bound) in transplant.timestamp_bounds() {
        restoring.stock(host, vec![timestamp_bound])?;
    }
    Ok(restoring.finish()?)
}
