//! `tessel backup --follow`: a consumer of the feed that keeps a [folder](tessel_store::changes) current.
//!
//! - A position is saved in the cluster only once the folder durably has everything up to it.
//! - A base is written on a thread of its own, so that a large one does not leave the feed unread.

use std::path::Path;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tessel::feed::{Feed, Loss, Options, Position};
use tessel::{Error, Tessel, binding};
use tessel_store::archive::{self, Archive};
use tessel_store::changes::{ChangeFolder, ChangeWriter, Chunk, Head, Moment, Start};
use tessel_wire::feed::{self as wire, Transaction};
use tessel_wire::{Format, HostId, WallTime};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{sleep, timeout};

use super::chain::Chain;
use super::leaders::is_forbidden;
use super::{RETRY_AFTER, cut};
use crate::client::Client;
use crate::feed::{Stop, is_saved};
use crate::moment;
use crate::output::{note, say, sentence};

/// How often the folder is made durable.
const FLUSH_EVERY: Duration = Duration::from_millis(500);
/// How often it says that it gets no further.
const STALL_NOTICE: Duration = Duration::from_secs(15);
/// A restore allows for a smaller skew in any case.
const LEAST_SKEW: Duration = Duration::from_millis(20);
/// Another file of changes is begun once one is this large.
const FILE_BYTES: u64 = 64 << 20;
/// How many of the cluster's nodes are asked for its map, besides those that the command was given.
const SPARE_ADDRESSES: usize = 16;

pub struct Limits {
    pub keep_bytes: Option<u64>,
    /// A new base is taken after this many bytes of changes.
    pub base_every_bytes: u64,
}

struct Follower<'a> {
    tessel: &'a Tessel,
    client: &'a Client,
    limits: Limits,
    folder: ChangeFolder,
    head: Head,
    /// The number of the newest file, and the format that the cluster's changes may need.
    number: u32,
    format: Format,
    /// The base that is being written. It returns when it was cut.
    base: Option<JoinHandle<Result<WallTime>>>,
    /// The size of the changes since the last base, unless no base leads to them.
    since_base: Option<u64>,
    /// The highest host that the folder is known to record.
    last_host: Option<HostId>,
}

/// An open consumer, and the file that its transactions go to.
struct Run {
    feed: Feed,
    writer: ChangeWriter,
    file_bytes: u64,
    end: Moment,
    /// What has been read and not yet appended.
    polled: Option<(Vec<Transaction>, wire::Position)>,
    flushed: Instant,
    /// When the backup last got further, or said that it had not.
    advanced: Instant,
    /// How many more checkpoints to write at once. Two after a transaction show whether its time can be right.
    checkpoints_due: u8,
}

pub fn follow(path: &Path, client: &Client, limits: Limits) -> Result<()> {
    ensure!(!path.is_file(), "{} is a file, and `--follow` needs a folder", path.display());
    let folder = ChangeFolder(path.into());
    let _lock = (folder.lock()?).with_context(|| {
        format!("another `tessel backup`, or a node, is using {}", path.display())
    })?;
    client.with_cluster(async |tessel| {
        let stop = Stop::on_signals()?;
        let mut follower = Follower::new(tessel, client, limits, folder)?;
        loop {
            let Err(error) = follower.run(&stop).await else { return Ok(()) };
            match error.downcast_ref() {
                Some(Error::FeedLost(Loss::Lapsed(_) | Loss::Saved(_))) => follower.head.end = None,
                Some(
                    Error::Unreachable(_)
                    | Error::Disconnected
                    | Error::Snapshot(_)
                    | Error::Full(_),
                ) => {}
                _ if error.is::<NoBase>() => {}
                _ => return Err(error),
            }
            match follower.head.end {
                Some(_) => note(format_args!("Trying again, since {}.", sentence(&error))),
                None => note(format_args!("Starting from a new base, since {}.", sentence(&error))),
            }
            sleep(RETRY_AFTER).await;
        }
    })
}

/// Marks the errors of a base that is worth trying again.
#[derive(Debug)]
struct NoBase;

impl std::fmt::Display for NoBase {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("no base was taken")
    }
}

/// Marks an error, unless it is the folder's or the certificate's, which will not mend.
fn no_base(error: anyhow::Error) -> anyhow::Error {
    let is_lasting = is_forbidden(&error) || error.is::<tessel_store::StoreError>();
    if is_lasting { error } else { error.context(NoBase) }
}

impl<'a> Follower<'a> {
    fn new(
        tessel: &'a Tessel,
        client: &'a Client,
        limits: Limits,
        folder: ChangeFolder,
    ) -> Result<Self> {
        let (numbers, cluster) = (folder.numbers()?, tessel.cluster());
        let mut head = match folder.head() {
            Ok(head) => head,
            Err(_) if numbers.is_empty() => {
                let consumer = format!("backup-{:x}", WallTime::from(SystemTime::now()).0);
                let head = Head { cluster, consumer, end: None };
                folder.set_head(&head).map(|()| head)?
            }
            Err(why) => {
                bail!("{why}; keep that folder for what it can restore, and name a new one")
            }
        };
        let path = folder.0.display();
        ensure!(
            head.cluster == cluster,
            "{path} follows cluster {}, and not {cluster}; name a new folder",
            head.cluster
        );
        folder.remove_unfinished_bases()?;
        if head.end.is_some() && goes_through_format_0_3(&folder, &numbers) {
            note("Starting from a new base, since format 0.3 could follow changes that were lost.");
            head.end = None;
        }
        let since_base = bytes_since_base(&folder, &numbers);
        let number = numbers.last().copied().unwrap_or(0);
        Ok(Self {
            tessel,
            client,
            limits,
            folder,
            head,
            number,
            format: Format::OLDEST,
            base: None,
            since_base,
            last_host: None,
        })
    }

    /// Follows until it is told to stop, and then catches up.
    async fn run(&mut self, stop: &Stop) -> Result<()> {
        let Some(mut run) = stop.unless(self.open()).await.transpose()? else {
            bail!(
                "it was stopped before it could follow, so the last changes are not in the backup"
            )
        };
        while stop.unless(self.step(&mut run)).await.transpose()?.is_some() {}
        self.finish_base().await?;
        let caught_up = timeout(self.client.timeout, self.catch_up(&mut run)).await;
        ensure!(
            self.since_base.is_some(),
            "no base was taken, so the latest changes cannot be restored"
        );
        self.report("until", self.head.end.unwrap_or_default().time)?;
        caught_up
            .context("the cluster did not answer, so its last changes are not in the backup")?
    }

    /// Makes durable every transaction that was confirmed before this call, wherever a step was dropped.
    async fn catch_up(&mut self, run: &mut Run) -> Result<()> {
        self.note_new_hosts(run).await?;
        // The hosts may have been asked for the first of these two moments before the signal.
        for _ in 0..2 {
            let known = Some(run.end.time.into());
            // The feed may be ahead of the file, so only a read that has ended counts.
            self.read(run).await?;
            while [known, None, Some(UNIX_EPOCH)].contains(&run.feed.complete_until().await) {
                self.read(run).await?;
            }
        }
        self.flush(run).await
    }

    async fn open(&mut self) -> Result<Run> {
        self.finish_base().await?;
        let (name, keep_bytes) = (self.head.consumer.clone(), self.limits.keep_bytes);
        if self.head.end.is_none() {
            self.since_base = None;
            self.tessel.restart_feed(&name, keep_bytes).await?;
        }
        let feed = self
            .tessel
            .feed_with(Options { name: Some(name), keep_bytes, ..Options::default() })
            .await?;
        self.format = self.tessel.map().await?.formats.required.min(Format::NEWEST);
        let (writer, end) = match self.head.end {
            Some(end) => (self.begin_file(Start { after: end.position, base: None })?, end),
            None => self.begin_base(&feed, None).await?,
        };
        self.set_end(end)?;
        feed.seek(Position::new(self.head.cluster, end.position)).await?;
        let [flushed, advanced] = [Instant::now(); 2];
        Ok(Run {
            feed,
            writer,
            file_bytes: 0,
            end,
            polled: None,
            flushed,
            advanced,
            checkpoints_due: 0,
        })
    }

    /// It is safe to drop.
    async fn step(&mut self, run: &mut Run) -> Result<()> {
        let (client, reached) = (self.client, run.end.time);
        if run.advanced.elapsed() > STALL_NOTICE {
            run.advanced = Instant::now();
            note_stall(client, reached).await;
        }
        // Saving a position waits for as long as the cluster is down.
        let notices = async {
            loop {
                sleep(STALL_NOTICE).await;
                note_stall(client, reached).await;
            }
        };
        tokio::select! {
            done = self.advance(run) => done,
            never = notices => never,
        }
    }

    async fn advance(&mut self, run: &mut Run) -> Result<()> {
        let bytes = self.read(run).await?;
        self.since_base = self.since_base.map(|since| since + bytes);
        if run.flushed.elapsed() < FLUSH_EVERY {
            return Ok(());
        }
        self.flush(run).await?;
        self.note_new_hosts(run).await?;
        if self.base.as_ref().is_some_and(JoinHandle::is_finished) {
            self.finish_base().await?;
        }
        if self.base.is_none()
            && self.since_base.is_none_or(|it| it >= self.limits.base_every_bytes)
        {
            (run.writer, run.file_bytes) = (self.begin_base(&run.feed, Some(run.end)).await?.0, 0);
        } else if run.file_bytes >= FILE_BYTES {
            (run.writer, run.file_bytes) =
                (self.begin_file(Start { after: run.end.position, base: None })?, 0);
        }
        Ok(())
    }

    /// Appends the next transactions, if there are any, and returns their size. It is safe to drop.
    async fn read(&mut self, run: &mut Run) -> Result<u64> {
        if run.polled.is_none() {
            run.polled = Some(run.feed.poll_stored().await?);
        }
        // Every node has a map that requires a format before any change can need it.
        if self.format < Format::NEWEST {
            let required = self.tessel.map().await?.formats.required.min(Format::NEWEST);
            if required > self.format {
                self.format = required;
                run.note_end()?;
                run.writer.flush()?;
                (run.writer, run.file_bytes) =
                    (self.begin_file(Start { after: run.end.position, base: None })?, 0);
            }
        }
        run.append().await
    }

    async fn flush(&mut self, run: &mut Run) -> Result<()> {
        run.note_end()?;
        run.writer.flush()?;
        run.flushed = Instant::now();
        self.set_end(run.end)?;
        Ok(is_saved(run.feed.save(Position::new(self.head.cluster, run.end.position)).await)
            .map(drop)?)
    }

    /// A host that has no variable yet shows in no transaction. If the node does not answer, it is asked again after the next flush.
    async fn note_new_hosts(&mut self, run: &mut Run) -> Result<()> {
        if self.format >= Format::V0_6
            && let Ok([.., host]) = self.tessel.hosts().await.as_deref()
            && Some(*host) > self.last_host
        {
            run.writer.append(&Chunk::of_last_host(*host))?;
            self.last_host = Some(*host);
        }
        Ok(())
    }

    fn set_end(&mut self, end: Moment) -> Result<()> {
        self.head.end = Some(end);
        Ok(self.folder.set_head(&self.head)?)
    }

    fn begin_file(&mut self, start: Start) -> Result<ChangeWriter> {
        self.number += 1;
        Ok(self.folder.create(self.number, self.head.cluster, self.format, &start)?)
    }

    /// Cuts a base, and starts to write it. Returns its moment, and a file for the changes after `end`, or
    /// else after that moment.
    async fn begin_base(
        &mut self,
        feed: &Feed,
        end: Option<Moment>,
    ) -> Result<(ChangeWriter, Moment)> {
        // The nodes that the command was given may have gone since.
        let map = self.tessel.map().await?;
        let client = self.client.with_addresses(
            map.members.values().take(SPARE_ADDRESSES).map(|it| it.address.clone()),
        );
        let (mut cut, mut contents) =
            spawn_blocking(move || cut(&client)).await?.map_err(no_base)?;
        let (latest, skew) = feed.latest_wall_time().await?;
        let time = latest.max(end.unwrap_or_default().time);
        self.last_host = contents.hosts.last().copied();
        contents.taken_at = time.0 / 1_000_000;
        let base = Moment {
            position: binding::position_of_cut(self.tessel, cut.stamp, &contents.hosts).await?,
            time,
        };
        let mut writer =
            self.begin_file(Start { after: end.unwrap_or(base).position, base: Some(base) })?;
        writer.append(&Chunk::DATED_BY_HOSTS)?;
        note_skew(&mut writer, skew)?;
        writer.flush()?;
        let path = self.folder.base(self.number);
        let write = move || archive::write(&path, cut.format, &contents, cut.parts()).map(|_| time);
        (self.base, self.since_base) = (Some(spawn_blocking(write)), Some(0));
        Ok((writer, base))
    }

    async fn finish_base(&mut self) -> Result<()> {
        let Some(base) = &mut self.base else { return Ok(()) };
        let written = base.await?;
        self.base = None;
        let time = written.inspect_err(|_| self.since_base = None).map_err(no_base)?;
        self.report("from", time)
    }

    fn report(&self, word: &str, time: WallTime) -> Result<()> {
        let (folder, time) = (self.folder.0.to_string_lossy(), moment::print(time));
        let said = match self.client.json {
            true => say(
                json!({ "cluster": self.head.cluster.to_string(), "folder": folder, word: time }),
            ),
            false => say(format_args!(
                "{folder} can restore cluster {} {word} {time}.",
                self.head.cluster
            )),
        };
        // The backup matters more than whoever was reading its reports.
        match said {
            Err(why) if why.kind() == std::io::ErrorKind::BrokenPipe => Ok(()),
            said => Ok(said?),
        }
    }
}

impl Run {
    async fn append(&mut self) -> Result<u64> {
        let Some((transactions, position)) = self.polled.take() else { return Ok(0) };
        self.end.position = position;
        let mut bytes = 0;
        if !transactions.is_empty() {
            bytes = self.writer.append(&Chunk { transactions, end: self.end })?;
            (self.file_bytes, self.checkpoints_due) = (self.file_bytes + bytes, 2);
        }
        self.file_bytes += note_skew(&mut self.writer, self.feed.take_skew().await)?;
        let time = self.feed.complete_until().await.map(WallTime::from);
        if let Some(time) = time.filter(|it| ![WallTime(0), self.end.time].contains(it)) {
            (self.end.time, self.advanced) = (time, Instant::now());
            if self.checkpoints_due > 0 {
                self.checkpoints_due -= 1;
                self.note_end()?;
            }
        }
        Ok(bytes)
    }

    fn note_end(&mut self) -> Result<()> {
        self.file_bytes +=
            self.writer.append(&Chunk { transactions: Vec::new(), end: self.end })?;
        Ok(())
    }
}

async fn note_stall(client: &Client, reached: WallTime) {
    let why = client.connect().await.err().map(|error| sentence(&error));
    let why = why.unwrap_or_else(|| "some host does not answer; see `tessel status`".into());
    note(format_args!("Nothing after {} is backed up yet, since {why}.", moment::print(reached)));
}

fn note_skew(writer: &mut ChangeWriter, skew: Duration) -> Result<u64> {
    Ok(if skew < LEAST_SKEW {
        0
    } else {
        writer.append(&Chunk::of_skew(skew.as_micros() as u64))?
    })
}

/// Whether the last base, or any file since, is from a cluster in format 0.3. That did not tell a follower when it
/// had gone back to an earlier state, so the files may have changes which the cluster lacks.
fn goes_through_format_0_3(folder: &ChangeFolder, numbers: &[u32]) -> bool {
    for &number in numbers.iter().rev() {
        if folder.open(number).is_ok_and(|file| file.format < Format::V0_4) {
            return true;
        } else if let Ok(base) = Archive::open(&folder.base(number)) {
            return base.format() < Format::V0_4;
        }
    }
    false
}

/// The size of the changes since the last base, unless that base and those changes cannot all be restored.
fn bytes_since_base(folder: &ChangeFolder, numbers: &[u32]) -> Option<u64> {
    let mut bytes = 0;
    for (nth, &number) in numbers.iter().enumerate().rev() {
        bytes += folder.changes(number).metadata().ok()?.len();
        if let Some(mut chain) = Chain::open(folder, &numbers[nth..]).ok()? {
            let mut base = Archive::open(&folder.base(number)).ok()?;
            while base.next_part().ok()?.is_some() {}
            chain.by_ref().for_each(drop);
            return chain.check_end(folder.head()).ok().map(|()| bytes);
        }
    }
    None
}

#[cfg(test)]
mod tests;
