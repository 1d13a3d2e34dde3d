//! Working out a cluster's state at some moment, from the folder of a continuous backup.
//!
//! The state is that of a base, with those of the [following transactions](super::chain) that
//! [belong to the moment](super::timeline).

use std::path::Path;

use anyhow::{Context, Result, anyhow, bail};
use tessel_state::{Replayer, State};
use tessel_store::StoreError;
use tessel_store::archive::Archive;
use tessel_store::changes::{ChangeFolder, Head};
use tessel_wire::feed::Transaction;
use tessel_wire::log::Mutation;
use tessel_wire::{ClusterId, Format, HostId, WallTime, frame};

use super::chain::{Chain, Event};
use super::time_left::{HostClocks, reschedule};
use super::timeline::Timeline;
use crate::moment::print;

const PART_BYTES: usize = 128 << 10;
const CHANGED: &str = "the folder changed while it was being read";

/// The moment that an operator has asked for.
#[derive(Clone, Copy)]
pub struct Wanted {
    pub at: WallTime,
    /// Whether the nodes' clocks are taken to have been right while the follower did not see them.
    pub trusts_clocks: bool,
}

/// One state of a cluster, to be read as a backup is.
pub struct Replayed {
    pub cluster: ClusterId,
    pub format: Format,
    /// A time by which the base had been cut. The base may lack the commits just before it.
    pub began: WallTime,
    /// The state has every commit from before this time. None is known of a base that no checkpoint follows.
    pub time: Option<WallTime>,
    pub last_host: Option<HostId>,
    /// What is wrong with a later base, if an earlier one has had to stand in for it.
    pub damage: Option<anyhow::Error>,
    mutations: Box<dyn Iterator<Item = Mutation>>,
}

struct Replay<'a> {
    folder: &'a ChangeFolder,
    /// The files from the base's on.
    numbers: &'a [u32],
    format: Format,
    /// The variables of all the hosts.
    state: State,
    began: WallTime,
    clocks: HostClocks,
}

impl Replayed {
    /// The state at a moment, or else the latest one.
    pub fn open(path: &Path, wanted: Option<Wanted>) -> Result<Self> {
        let (folder, at) = (ChangeFolder(path.into()), wanted.map(|it| it.at));
        let (head, mut damage) = (folder.head(), None);
        let (numbers, mut problem, mut later_bases) = (folder.numbers()?, None, Vec::new());
        let first_of = |later: &[(usize, WallTime)]| {
            let is_whole = |it: &&(usize, _)| Replay::load(&folder, &numbers[it.0..], it.1).is_ok();
            later.iter().rev().find(is_whole).map(|it| it.1)
        };
        for nth in (0..numbers.len()).rev() {
            let loaded =
                match Chain::open(&folder, &numbers[nth..]).map(|it| it.map(Chain::time_of_base)) {
                    Ok(None) => continue,
                    Ok(Some(began)) if at.is_some_and(|at| at < began) => {
                        later_bases.push((nth, began));
                        continue;
                    }
                    Ok(Some(began)) => Replay::load(&folder, &numbers[nth..], began),
                    Err(why) => Err(why),
                };
            match loaded {
                Ok(replay) => {
                    let replayed = replay.advance(wanted, head, || first_of(&later_bases))?;
                    return Ok(Self { damage, ..replayed });
                }
                // An earlier base may lead to the same moment.
                Err(why) => {
                    if folder.base(numbers[nth]).exists() {
                        damage.get_or_insert_with(|| anyhow!("{why}"));
                    }
                    problem = Some(why);
                }
            }
        }
        let next_base = first_of(&later_bases);
        match (problem, next_base.map(print)) {
            (Some(why), None) => bail!("{why}; no moment can be restored"),
            (Some(why), Some(first)) => {
                bail!("{why}; the first moment that can be restored is {first}")
            }
            (None, Some(first)) => bail!("the first moment that can be restored is {first}"),
            (None, None) => bail!(
                "{} has no whole base from `tessel backup --follow`, so no moment can be restored",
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

impl<'a> Replay<'a> {
    fn load(folder: &'a ChangeFolder, numbers: &'a [u32], began: WallTime) -> Result<Self> {
        let (path, Chain { cluster, base, .. }) =
            (folder.base(numbers[0]), chain_of(folder, numbers)?);
        let (mut archive, mut state) = (Archive::open(&path)?, State::default());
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
        let clocks = HostClocks::new(began, &archive.contents.hosts);
        Ok(Self { folder, numbers, format: archive.format(), state, began, clocks })
    }

    /// Goes on to a moment, or else as far as the folder should go. `next_base` finds the time of a later base.
    fn advance(
        mut self,
        wanted: Option<Wanted>,
        head: Result<Head, StoreError>,
        next_base: impl Fn() -> Option<WallTime>,
    ) -> Result<Replayed> {
        let mut chain = chain_of(self.folder, self.numbers)?;
        let (timeline, last_commit) = self.survey(&mut chain, wanted);
        let (at, reached) = (wanted.map(|it| it.at), chain.reached.time);
        let reaches = match at {
            Some(at) if at <= reached => Ok(()),
            Some(at) => {
                chain.check_end(head).and(Err(anyhow!("the backup does not reach {}", print(at))))
            }
            None => chain.check_end(head),
        };
        if let Err(why) = reaches {
            if reached < self.began {
                let first = next_base().map(|time| format!(" before {}", print(time)));
                bail!(
                    "{why}; no moment from {} on can be restored{}, but the file {} can, and has a \
                     slightly earlier state",
                    print(self.began),
                    first.unwrap_or_default(),
                    self.folder.base(self.numbers[0]).display()
                );
            }
            let later = next_base().map(|time| format!(", before a new base from {}", print(time)));
            let (last, later) = (print(reached), later.unwrap_or_default());
            bail!("{why}; the last moment that can be restored{later} is {last}");
        }
        let choose = |at| timeline.choose(at).map_err(|_| self.in_doubt(&timeline, at, reached));
        self.apply(at.map_or_else(|| Ok(timeline.all()), choose)?)?;

        let Self { format, state, clocks, began, .. } = self;
        let last_host = clocks.last_host().max(chain.last_host);
        let least = timeline.least_clock(reached.max(began).max(last_commit)).max(reached);
        let rest_of = move |schedule, cell @ (host, _)| {
            clocks.rest_of(schedule, cell, at.unwrap_or_else(|| least.max(clocks.last_shown(host))))
        };
        let mutations = state.into_mutations().filter(Mutation::is_backed_up);
        let time = at.or(Some(reached).filter(|&it| it > WallTime(0)));
        let mutations = Box::new(reschedule(mutations, rest_of).fuse());
        Ok(Replayed {
            cluster: chain.cluster,
            format,
            began,
            time,
            last_host,
            damage: None,
            mutations,
        })
    }

    /// Reads the times in a chain, as far as they bear on the moment. Also returns that of any transaction
    /// that the chain ends with.
    fn survey(&mut self, chain: &mut Chain, wanted: Option<Wanted>) -> (Timeline, WallTime) {
        let mut timeline = match wanted {
            Some(Wanted { trusts_clocks: false, .. }) => Timeline::noting_absences_from(self.began),
            _ => Timeline::default(),
        };
        let mut last_commit = WallTime(0);
        while let Some(event) = chain.next() {
            match event {
                Event::Transaction(transaction) => {
                    self.clocks.add_transaction(&transaction);
                    last_commit = transaction.time;
                    if has_data(&transaction) {
                        timeline.add_transaction(&transaction);
                    }
                }
                Event::Checkpoint(time, stamp) => {
                    self.clocks.add_checkpoint(time, stamp);
                    timeline.add_checkpoint(time);
                    last_commit = WallTime(0);
                }
                Event::Skew(skew_us) => timeline.add_skew(skew_us),
                Event::Base if wanted.is_some_and(|it| it.at <= chain.reached.time) => break,
                Event::Base => {}
            }
        }
        timeline.note_presence(chain.reached.time);
        (timeline, last_commit)
    }

    fn in_doubt(&self, timeline: &Timeline, at: WallTime, reached: WallTime) -> anyhow::Error {
        let clear = timeline
            .clear_around(at)
            .into_iter()
            .flatten()
            .filter(|it| (self.began..=reached).contains(it));
        let choices = String::from_iter(clear.map(|it| format!("{}, ", print(it))));
        let (cause, remedy) = match timeline.absence_at(at) {
            Some(away) => (
                format!(
                    "the backup did not see the nodes' clocks from {} to {}",
                    print(away.start),
                    print(away.end)
                ),
                "add `--trust-clocks` if they were right then; otherwise ",
            ),
            None => ("some node's clock was wrong".into(), ""),
        };
        anyhow!(
            "{cause}, so it is not known which commits came before {}; {remedy}the nearest states \
             that can be restored are: {choices}the latest, without `--at`",
            print(at)
        )
    }

    /// Applies the transactions that are `chosen`.
    fn apply(&mut self, chosen: Vec<bool>) -> Result<()> {
        let mut transactions =
            chain_of(self.folder, self.numbers)?.filter_map(|event| match event {
                Event::Transaction(transaction) => Some(transaction).filter(has_data),
                _ => None,
            });
        let mut replayer = Replayer::default();
        for is_chosen in chosen {
            let mut changes = transactions.next().context(CHANGED)?.changes;
            if is_chosen {
                self.state.locate_letters(&mut changes);
                changes.into_iter().try_for_each(|it| replayer.apply(&mut self.state, it))?;
            }
        }
        Ok(())
    }
}

/// Whether a transaction is more than a reading of its host's clocks.
fn has_data(transaction: &Transaction) -> bool {
    transaction.changes.iter().any(|change| change.time().is_none())
}

fn chain_of<'a>(folder: &'a ChangeFolder, numbers: &'a [u32]) -> Result<Chain<'a>> {
    Chain::open(folder, numbers)?.context(CHANGED)
}
