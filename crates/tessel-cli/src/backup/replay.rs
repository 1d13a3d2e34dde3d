//! Working out a cluster's state at some moment, from the folder of a continuous backup.
//!
//! The state is that of a base, with the transactions that follow it in the feed, up to the first that
//! committed after the moment. Every prefix of the feed is a consistent state, so wrong clocks can make
//! this an earlier or later state, but never a torn one.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use tessel_state::State;
use tessel_store::archive::Archive;
use tessel_store::changes::{ChangeFolder, Moment};
use tessel_wire::feed::Transaction;
use tessel_wire::jobs::Job;
use tessel_wire::log::Mutation;
use tessel_wire::{
    Cell, ClusterId, Content, Delivery, Format, Schedule, Shape, Value, WallTime, expiry, frame,
};

use crate::moment::print;

const PART_BYTES: usize = 128 << 10;

/// One state of a cluster, to be read as a backup is.
pub struct Replayed {
    pub cluster: ClusterId,
    pub format: Format,
    pub time: WallTime,
    mutations: Box<dyn Iterator<Item = Mutation>>,
}

struct Replay {
    cluster: ClusterId,
    format: Format,
    /// The variables of all the hosts.
    state: State,
    began: WallTime,
    /// The last transaction that was applied, and the last moment that is known to be restorable.
    reached: Moment,
}

impl Replayed {
    /// The state at a moment, or else the latest one.
    pub fn open(path: &Path, at: Option<WallTime>) -> Result<Self> {
        let folder = ChangeFolder(path.into());
        let (numbers, mut problem, mut next_base) = (folder.numbers()?, None, None);
        for (nth, &number) in numbers.iter().enumerate().rev() {
            let loaded = match folder.open(number).map(|it| (it.cluster, it.start.base)) {
                Ok((_, None)) => continue,
                Ok((_, Some(base))) if at.is_some_and(|at| at < base.time) => {
                    next_base = folder.base(number).exists().then_some(base.time).or(next_base);
                    continue;
                }
                Ok((cluster, Some(base))) => Replay::load(&folder.base(number), cluster, base),
                Err(why) => Err(why.into()),
            };
            // An earlier base may lead to the same moment.
            let Ok(mut replay) = loaded.map_err(|why| problem = Some(why)) else { continue };
            let Err(why) = replay.advance(&folder, &numbers[nth..], at) else {
                return Ok(replay.finish(at));
            };
            let later = next_base.map(|time| format!(", before a new base from {}", print(time)));
            let (last, later) = (print(replay.reached.time), later.unwrap_or_default());
            bail!("{why}; the last moment that can be restored{later} is {last}");
        }
        match (problem, next_base.map(print)) {
            (Some(why), None) => bail!("{why}; no moment can be restored"),
            (Some(why), Some(first)) => {
                bail!("{why}; the first moment that can be restored is {first}")
            }
            (None, Some(first)) => bail!("the first moment that can be restored is {first}"),
            (None, None) => bail!(
                "{} has no base from `tessel backup --follow`, so no moment can be restored",
                path.display()
            ),
        }
    }

    pub fn next_part(&mut self) -> Option<Vec<Mutation>> {
        let (mut part, mut bytes) = (Vec::new(), 0);
        while bytes < PART_BYTES
            && let Some(mutation) = self.mutations.next()
        {
            bytes += frame::encoded_len(&mutation);
            part.push(mutation);
        }
        Some(part).filter(|part| !part.is_empty())
    }
}

impl Replay {
    fn load(path: &Path, cluster: ClusterId, base: Moment) -> Result<Self> {
        let (mut archive, mut state) = (Archive::open(path)?, State::default());
        if (archive.contents.cluster, archive.contents.taken_at)
            != (cluster, base.time.0 / 1_000_000)
        {
            bail!("{} is not the base that its changes follow", path.display());
        }
        while let Some((_, mutations)) = archive.next_part()? {
            for mutation in mutations {
                if !matches!(mutation, Mutation::TimestampBound(it) if it < state.timestamp_bound())
                {
                    state.apply(mutation);
                }
            }
        }
        Ok(Self { cluster, format: archive.format(), state, began: base.time, reached: base })
    }

    /// Applies the changes in these files up to a moment, or else all that the folder should have.
    fn advance(
        &mut self,
        folder: &ChangeFolder,
        numbers: &[u32],
        at: Option<WallTime>,
    ) -> Result<()> {
        // A file that a crash has cut short is no problem, if the next one makes up for it.
        let mut problem = None;
        for &number in numbers {
            let before = self.reached.position;
            match self.read_file(folder, number, at) {
                Ok(true) => return Ok(()),
                Ok(false) if self.reached.position > before => problem = None,
                Ok(false) => {}
                Err(why) if self.reached.position > before => problem = Some(why),
                Err(why) => problem = problem.or(Some(why)),
            }
            if !numbers.contains(&(number + 1)) && Some(&number) != numbers.last() {
                problem = problem.or(folder.open(number + 1).err().map(Into::into));
            }
        }
        match (at, folder.head()) {
            (Some(at), _) if at <= self.reached.time => Ok(()),
            (_, Ok(head)) if head.end.is_some_and(|end| end.position > self.reached.position) => {
                Err(problem.unwrap_or_else(|| {
                    anyhow!("the newest changes in {} are missing", folder.0.display())
                }))
            }
            (_, Err(why)) => Err(problem.unwrap_or(why.into())),
            (Some(at), Ok(_)) => bail!("the backup does not reach {}", print(at)),
            (None, Ok(_)) => Ok(()),
        }
    }

    /// Returns whether it has come to a transaction from after the moment.
    fn read_file(
        &mut self,
        folder: &ChangeFolder,
        number: u32,
        at: Option<WallTime>,
    ) -> Result<bool> {
        let mut file = folder.open(number)?;
        if file.cluster != self.cluster || file.start.after > self.reached.position {
            return Err(folder.gap_before(number).into());
        }
        while let Some(chunk) = file.next_chunk()? {
            for transaction in chunk.transactions {
                if transaction.position <= self.reached.position {
                    continue;
                } else if at.is_some_and(|at| at < transaction.time) {
                    return Ok(true);
                }
                self.apply(transaction)?;
            }
            self.reached.position = self.reached.position.max(chunk.end.position);
            self.reached.time = self.reached.time.max(chunk.end.time);
        }
        Ok(false)
    }

    fn apply(&mut self, Transaction { position, time, mut changes }: Transaction) -> Result<()> {
        let just_before = WallTime(time.0.saturating_sub(1));
        self.reached = Moment { position, time: self.reached.time.max(just_before) };
        self.state.locate_letters(&mut changes);
        Ok(changes.into_iter().try_for_each(|change| self.state.replay(change))?)
    }

    fn finish(self, at: Option<WallTime>) -> Replayed {
        let Self { cluster, format, state, began, reached, .. } = self;
        let time = at.unwrap_or(reached.time);
        let (mut last_bag, mut last_table) = (None, None);
        let mutations = state.into_mutations().filter_map(move |mutation| match mutation {
            Mutation::Create(var, Shape::Bag, _) => {
                last_bag = Some(var);
                Some(mutation)
            }
            Mutation::Cell(key, Cell { version, content: Content::Value(ref record) })
                if Some(key.var) == last_bag
                    && let Some(mut job) = Job::of(record) =>
            {
                if let Some((end, _)) = job.stage.end() {
                    *end = rest_of(*end, began, time);
                }
                Some(Mutation::Cell(key, Cell { version, content: Content::Value(job.to_value()) }))
            }
            Mutation::Create(var, Shape::Table | Shape::RecordTable, _) => {
                last_table = Some(var);
                Some(mutation)
            }
            Mutation::Cell(key, Cell { version, content: Content::Value(ref entry) })
                if Some(key.var) == last_table
                    && let Some(end) = expiry::of(entry)
                    && let Some(stopped) = expiry::with(entry, Some(rest_of(end, began, time))) =>
            {
                Some(Mutation::Cell(key, Cell { version, content: Content::Value(stopped) }))
            }
            Mutation::Create(var, Shape::Timer(cell), version) => {
                Some(Mutation::Create(var, Shape::Timer(stop(cell, began, time)), version))
            }
            other => other.is_backed_up().then_some(other),
        });
        Replayed { cluster, format, time, mutations: Box::new(mutations.fuse()) }
    }
}

fn stop(cell: Value, began: WallTime, time: WallTime) -> Value {
    let Some(delivery) = Delivery::of(&cell) else { return cell };
    Delivery { schedule: rest_of(delivery.schedule, began, time), ..delivery }.to_cell()
}

/// What was left of a delay or lease at `time`, as a backup has it. The base was cut at `began`.
fn rest_of(schedule: Schedule, began: WallTime, time: WallTime) -> Schedule {
    let (Schedule::Running { span, .. } | Schedule::Unstarted(span, _)) = schedule else {
        return schedule;
    };
    let left = schedule.expected(began).0.saturating_sub(time.0);
    Schedule::Unstarted(span, Duration::from_micros(left))
}
