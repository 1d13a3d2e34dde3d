//! Reading the changes that follow one base of a continuous backup, across its files.

use std::collections::VecDeque;

use anyhow::{Error, Result, anyhow};
use tessel_store::StoreError;
use tessel_store::changes::{ChangeFolder, ChangeReader, Chunk, Head, Moment};
use tessel_wire::feed::Transaction;
use tessel_wire::{ClusterId, HostId, Timestamp, WallTime};

/// A running follower notes its second checkpoint within this time of a base.
const CHECKPOINTS_US: u64 = 2_000_000;

pub enum Event {
    Transaction(Transaction),
    /// See [`super::timeline`].
    Checkpoint(WallTime, Timestamp),
    /// The hosts' clocks have differed by this many microseconds since the last checkpoint.
    Skew(u64),
    /// A later base was cut about here.
    Base,
}

/// Gives the events after a base, in order, for as far as they follow each other without a gap.
pub struct Chain<'a> {
    folder: &'a ChangeFolder,
    /// The number of the last file that was opened, and then those of the rest.
    numbers: &'a [u32],
    file: Option<ChangeReader>,
    ready: VecDeque<Event>,
    pub cluster: ClusterId,
    pub base: Moment,
    /// The last position so far, and the last moment that is known to be restorable.
    pub reached: Moment,
    /// The highest host that the follower has noted so far.
    pub last_host: Option<HostId>,
    /// The time in the open file's last chunk. A file's first chunk may repeat an earlier time.
    last_time: Option<WallTime>,
    /// Whether the base's time is by the hosts' clocks. Release 0.3 used the follower's.
    is_dated_by_hosts: bool,
    /// What has gone wrong since the last progress. A file that a crash has cut short is no problem, if the
    /// next one makes up for it.
    problem: Option<Error>,
    /// Whether the follower has lost its place after this chain, and started afresh.
    is_broken: bool,
}

impl<'a> Chain<'a> {
    /// Returns `None` if the first of these files has no base.
    pub fn open(folder: &'a ChangeFolder, numbers: &'a [u32]) -> Result<Option<Self>> {
        let file = folder.open(numbers[0])?;
        Ok(file.start.base.map(|base| Self {
            folder,
            numbers,
            cluster: file.cluster,
            file: Some(file),
            ready: VecDeque::new(),
            base,
            reached: Moment { time: WallTime(0), ..base },
            last_time: None,
            is_dated_by_hosts: false,
            problem: None,
            is_broken: false,
            last_host: None,
        }))
    }

    /// A time by which, on the hosts' clocks, the base had been cut.
    pub fn time_of_base(mut self) -> WallTime {
        let (recorded, mut checkpoints) = (self.base.time, 0);
        let bound = self.find_map(|event| match event {
            Event::Transaction(transaction) => Some(transaction.time),
            // The poll for the first may have come before the cut.
            Event::Checkpoint(time, _) => {
                checkpoints += 1;
                (checkpoints == 2).then_some(time)
            }
            Event::Skew(_) | Event::Base => None,
        });
        let bound = bound.or(Some(self.reached.time).filter(|&it| it > WallTime(0)));
        let is_belied =
            |bound: &WallTime| !(recorded.0..=recorded.0 + CHECKPOINTS_US).contains(&bound.0);
        bound.filter(|it| !self.is_dated_by_hosts && is_belied(it)).unwrap_or(recorded)
    }

    /// Fails if the folder should have more than the chain has given. A follower may be running, so read its `head`
    /// before listing the files.
    pub fn check_end(&mut self, head: Result<Head, StoreError>) -> Result<()> {
        let is_short = match head {
            Ok(head) => {
                self.is_broken || head.end.is_some_and(|end| end.position > self.reached.position)
            }
            Err(why) => return Err(self.problem.take().unwrap_or(why.into())),
        };
        let missing = || anyhow!("the newest changes in {} are missing", self.folder.0.display());
        if is_short { Err(self.problem.take().unwrap_or_else(missing)) } else { Ok(()) }
    }

    /// Adds the events of the next chunk, or of the next file's start. Returns `None` at the end.
    fn read(&mut self) -> Option<Result<()>> {
        if let Some(mut file) = self.file.take() {
            let chunk = file.next_chunk().map_err(Into::into).transpose();
            return Some(chunk.map_or(Ok(()), |chunk: Result<_>| {
                chunk.map(|chunk| self.take_in(chunk)).map(|()| self.file = Some(file))
            }));
        }
        let (&[last, number, ..], false) = (self.numbers, self.is_broken) else { return None };
        if number != last + 1 {
            self.problem = self.problem.take().or(self.folder.open(last + 1).err().map(Into::into));
        }
        self.numbers = &self.numbers[1..];
        Some(self.open_file(number))
    }

    fn open_file(&mut self, number: u32) -> Result<()> {
        let file = self.folder.open(number)?;
        let (after, base) = (file.start.after, file.start.base);
        // A cluster that has gone back to an earlier state gives its later positions again.
        self.is_broken =
            base.is_some_and(|it| it.position == after) && after != self.reached.position;
        if self.is_broken || file.cluster != self.cluster || after > self.reached.position {
            return Err(self.folder.gap_before(number).into());
        }
        self.ready.extend(base.map(|_| Event::Base));
        (self.file, self.last_time) = (Some(file), None);
        Ok(())
    }

    fn take_in(&mut self, chunk: Chunk) {
        if let Some(skew_us) = chunk.skew_us() {
            return self.ready.push_back(Event::Skew(skew_us));
        }
        if let Some(host) = chunk.last_host() {
            return self.last_host = self.last_host.max(Some(host));
        }
        if chunk == Chunk::DATED_BY_HOSTS {
            self.is_dated_by_hosts |= self.reached.time == WallTime(0);
            return;
        }
        let (Chunk { transactions, end }, reached) = (chunk, self.reached.position);
        let is_new = self.last_time.replace(end.time).is_some_and(|last| last != end.time);
        // Until its first checkpoint, a follower repeats the time of its base.
        if end.time != self.base.time && end.position >= reached {
            self.reached.time = end.time;
            // The follower had reached that time before it polled for these transactions.
            let stamp = transactions.first().map_or(end.position, |it| it.position).stamp;
            self.ready.extend(is_new.then_some(Event::Checkpoint(end.time, stamp)));
        }
        self.ready.extend(
            transactions.into_iter().filter(|it| it.position > reached).map(Event::Transaction),
        );
        if end.position > reached {
            (self.reached.position, self.problem) = (end.position, None);
        }
    }
}

impl Iterator for Chain<'_> {
    type Item = Event;

    fn next(&mut self) -> Option<Event> {
        while self.ready.is_empty() {
            if let Err(why) = self.read()? {
                self.problem.get_or_insert(why);
            }
        }
        self.ready.pop_front()
    }
}

#[test]
fn a_base_that_a_wrong_clock_has_dated_goes_by_the_changes_after_it() {
    use tessel_store::changes::Start;
    use tessel_wire::feed::Position;

    let moment = |stamp, seconds: u64| Moment {
        position: Position::after(Timestamp(stamp)),
        time: WallTime(seconds * 1_000_000),
    };
    for (recorded, is_by_hosts, expected) in
        [(70, false, 101), (130, false, 101), (100, false, 100), (70, true, 70)]
    {
        let dir = tempfile::tempdir().unwrap();
        let (folder, base) = (ChangeFolder(dir.path().into()), moment(5, recorded));
        let mut file = folder
            .create(
                1,
                ClusterId(7),
                tessel_wire::Format::OLDEST,
                &Start { after: base.position, base: Some(base) },
            )
            .unwrap();
        let Moment { position, time } = moment(6, 101);
        let transactions = vec![Transaction { position, time, changes: Vec::new() }];
        let chunks = [Chunk::DATED_BY_HOSTS, Chunk { transactions, end: moment(6, recorded) }];
        chunks[usize::from(!is_by_hosts)..].iter().for_each(|it| _ = file.append(it).unwrap());
        assert_eq!(
            Chain::open(&folder, &[1]).unwrap().unwrap().time_of_base(),
            moment(0, expected).time
        );
    }
}

/// The follower is idle, and has not yet written its last checkpoint when it is held up for two seconds.
#[test]
fn a_follower_that_was_held_up_casts_doubt_only_on_a_wrong_clock() {
    use tessel_store::changes::Start;
    use tessel_wire::feed::Position;

    let moment = |stamp, ms: u64| Moment {
        position: Position::after(Timestamp(stamp)),
        time: WallTime(ms * 1000),
    };
    let is_refused = |committed_ms, at_ms| {
        let dir = tempfile::tempdir().unwrap();
        let (folder, base) = (ChangeFolder(dir.path().into()), moment(5, 10_000));
        let start = Start { after: base.position, base: Some(base) };
        let mut file = folder.create(1, ClusterId(7), tessel_wire::Format::OLDEST, &start).unwrap();
        let Moment { position, time } = moment(7, committed_ms);
        for (stamp, ms) in [(5, 10_000), (6, 19_600), (7, 20_000), (8, 20_010), (9, 22_000)] {
            let commit = (stamp == 7).then_some(Transaction { position, time, changes: vec![] });
            let chunk = Chunk { transactions: Vec::from_iter(commit), end: moment(stamp, ms) };
            file.append(&chunk).unwrap();
        }
        let mut timeline = super::timeline::Timeline::default();
        for event in Chain::open(&folder, &[1]).unwrap().unwrap() {
            match event {
                Event::Transaction(transaction) => timeline.add_transaction(&transaction),
                Event::Checkpoint(time, _) => timeline.add_checkpoint(time),
                Event::Skew(_) | Event::Base => {}
            }
        }
        timeline.choose(moment(0, at_ms).time).is_err()
    };
    assert!(!is_refused(21_500, 21_000), "a right clock was blamed");
    assert!(is_refused(23_000, 21_000), "a clock that was ahead went unnoticed");
    assert!(is_refused(19_300, 19_500), "a clock that was behind went unnoticed");
}
