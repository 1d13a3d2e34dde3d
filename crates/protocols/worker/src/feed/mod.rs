//! Following the [feed](tessel_wire::feed).
//!
//! Commit timestamps cannot order a feed, since hosts may apply one commit at different ones. Instead a
//! transaction's **stamp** is the highest of the readings that its participants' clocks had as they
//! accepted it. A host applies a transaction at or above its stamp, and a session's next commit is born
//! above that. So a transaction has a higher stamp than any that it conflicts with and follows, and than
//! its session's earlier ones. The order of stamps is therefore a serial order.
//!
//! - A transaction is passed on only once every host has a closed mark at or above its stamp. All its
//!   parts have then arrived, and so have all the transactions before it.
//! - The directory counts as a host. It lists the others, and any that it has yet to list will have
//!   readings above its mark.
//! - A consumer starts above the clock that each host had as it began to record. A part that was not
//!   recorded had been applied by then, and so belongs to a transaction before that start.
//! - A cut has exactly the transactions whose stamps are at most its own (`hosted/cut/mod.rs`).
//! - A consumer goes on only from a position that every host has given (`host/src/feed/given.rs`).
//! - A follower reads each backlog without a gap, from where the consumer had saved when it began. That may be
//!   far behind its own position, so it lets the hosts drop no more than it has read.

mod joiner;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::try_join_all;
use tessel_base::Time;
use tessel_wire::feed::{
    self, Found, Lag, Lapse, Position, Reply, Status, Terms, Transaction, Want,
};
use tessel_wire::snapshot::Failure;
use tessel_wire::worker::{Request, Response};
use tessel_wire::{
    Answer, Content, HostId, Key, Query, Seen, Timestamp, Value, VarId, WallTime, limits,
};

use self::joiner::{Joiner, Stream};
use crate::reader::inapt;
use crate::{Error, Worker, rules};

/// A host that is ahead of the others is not read while this much of it is waiting for them.
const AHEAD_BYTES: usize = 2 << 20;

/// Reads one consumer's transactions, in order.
pub struct Follower {
    worker: Worker,
    name: String,
    /// The variables whose changes are wanted, or `None` for all.
    vars: Option<BTreeSet<VarId>>,
    sources: BTreeMap<HostId, Source>,
    joiner: Joiner,
    position: Position,
    /// What the hosts have been told that the consumer is [done](feed::Consumer::done) with.
    done: Option<Timestamp>,
    /// The highest clock that any host has shown.
    clock: Timestamp,
    /// Every transaction from before this time has a stamp up to this one.
    checkpoint: Option<(WallTime, Timestamp)>,
    complete_until: WallTime,
    skew: Duration,
}

#[derive(Default)]
struct Source {
    stream: Stream,
    next: Option<u64>,
    has_more: bool,
    /// The closed mark and the weight of each page that has not all been passed on.
    waiting: Vec<(Timestamp, usize)>,
}

/// How far a consumer is behind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Standing {
    /// The most at any one host.
    pub lag: Lag,
    /// Why it cannot go on, if it cannot.
    pub lapse: Option<Lapse>,
}

impl Worker {
    /// Has every host keep its changes for a consumer. Returns the position from which that can follow,
    /// which is before every transaction that begins after this call. It is safe to repeat.
    pub async fn subscribe(&self, name: &str, terms: Terms) -> Result<Position, Error> {
        let (hosts, want) = (self.feed_hosts().await?, Want::Subscribe(name.into(), terms));
        let replies = self.ask_all_listed(&hosts, Timestamp::NEVER, want).await?;
        let start = replies.iter().map(|reply| reply.clock).max().unwrap_or_default();
        self.ask_all_listed(&hosts, start, Want::Give(Some(name.into()))).await?;
        Ok(Position::after(start))
    }

    /// Fails unless every host has given this position, so that the consumer can go on from it.
    pub async fn check_position(&self, name: &str, position: Position) -> Result<(), Error> {
        let (hosts, want) = (self.map_for_feed().await?, Want::Check(name.into(), position.stamp));
        let replies = self.ask_all(&hosts, Timestamp::NEVER, want).await?;
        match hosts.into_iter().zip(replies).find(|(_, reply)| reply.clock < position.stamp) {
            Some((host, _)) => Err(Error::Feed(Lapse::NeverGiven(host))),
            None => Ok(()),
        }
    }

    /// The latest time that any host's wall clock shows, and the [skew](Follower::take_skew) of those clocks.
    pub async fn latest_wall_time(&self) -> Result<(WallTime, Duration), Error> {
        let (hosts, asked) = (self.feed_hosts().await?, self.0.driver.now());
        let replies = self.ask_all(&hosts, Timestamp::NEVER, Want::Status(Vec::new())).await?;
        let latest = replies.iter().map(|reply| reply.wall).max().unwrap_or_default();
        Ok((latest, self.skew_of(&replies, asked)))
    }

    /// How far the wall clocks in these replies differ, beyond what the time since they were `asked` for explains.
    fn skew_of(&self, replies: &[Reply], asked: Time) -> Duration {
        let walls = replies.iter().map(|reply| reply.wall.0);
        let spread_us = walls.clone().max().unwrap_or(0) - walls.min().unwrap_or(0);
        Duration::from_micros(spread_us).saturating_sub(self.0.driver.now() - asked)
    }

    /// Has every host forget a consumer, if it knows it.
    pub async fn unsubscribe(&self, name: &str) -> Result<(), Error> {
        let (hosts, want) = (self.feed_hosts().await?, Want::Unsubscribe(name.into()));
        self.ask_all_listed(&hosts, Timestamp::NEVER, want).await.map(drop)
    }

    /// The consumers, as the directory knows them.
    pub async fn consumers(&self) -> Result<Vec<(String, feed::Consumer)>, Error> {
        crate::call::refuse_nesting()?;
        let want = Want::Status(Vec::new());
        Ok(status_in(self.ask_feed(HostId::DIRECTORY, Timestamp::NEVER, want).await?)?.consumers)
    }

    /// How far each of these consumers is behind, if it is done with the given stamp.
    pub async fn standings(&self, of: &[(String, Timestamp)]) -> Result<Vec<Standing>, Error> {
        let (hosts, want) = (self.feed_hosts().await?, of.iter().map(|it| it.1).collect());
        let replies = self.ask_all(&hosts, Timestamp::NEVER, Want::Status(want)).await?;
        let mut standings = vec![Standing::default(); of.len()];
        for (host, reply) in hosts.into_iter().zip(replies) {
            let Status { consumers, lags, .. } = status_in(reply)?;
            for ((Standing { lag, lapse }, here), (name, _)) in
                standings.iter_mut().zip(lags).zip(of)
            {
                let known = consumers.iter().find(|it| it.0 == *name);
                *lapse = lapse.or(known.map_or(Some(Lapse::Dropped(host)), |it| it.1.lapse));
                *lag =
                    Lag { bytes: lag.bytes.max(here.bytes), age_us: lag.age_us.max(here.age_us) };
            }
        }
        Ok(standings)
    }

    /// The position of a cut that has this stamp and these hosts. Fails if the cut has left out a host
    /// that was joining, and whose changes may come before that position.
    pub async fn position_of_cut(
        &self,
        stamp: Timestamp,
        has: impl Fn(HostId) -> bool,
    ) -> Result<Position, Error> {
        let mut hosts = self.map_for_feed().await?;
        let (give, status) = (Want::Give(None), || Want::Status(Vec::new()));
        for host in self.ask_feed(HostId::DIRECTORY, stamp, give.clone()).await?.hosts {
            hosts.insert(host);
            if host != HostId::DIRECTORY
                && !has(host)
                && status_in(self.ask_feed(host, stamp, status()).await?)?.born < stamp
            {
                return Err(Error::Snapshot(Failure::Joined(host)));
            }
        }
        hosts.retain(|&host| has(host));
        self.ask_all(&hosts, stamp, give).await?;
        Ok(Position::after(stamp))
    }

    /// The value that a cell had at `position`, unless its variable is missing. If the cell has changed since,
    /// this searches the consumer's feed for the first change. `saved` is as for [`Follower::poll`].
    pub async fn value_at(
        &self,
        name: &str,
        cell: Key,
        [saved, position]: [Position; 2],
    ) -> Result<Option<Value>, Error> {
        let Some(Seen { found: tessel_wire::Found::Value(value), version, .. }) =
            self.look_at(cell).await?
        else {
            return Ok(None);
        };
        let mut follower = self.follow(name, Some([cell.var].into()), position);
        // A version is at least the stamp of the transaction that gave it.
        while follower.position() < Position::after(version) {
            // The caller will read again from `position`.
            let transactions = follower.poll(saved.min(position)).await?;
            for change in transactions.into_iter().flat_map(|it| it.changes) {
                if let feed::Change::Cell { key, old: Content::Value(old), .. } = change
                    && key == cell
                {
                    return Ok(Some(old));
                }
            }
        }
        Ok(Some(value))
    }

    /// Follows a consumer's feed from just after `position`.
    pub fn follow(
        &self,
        name: &str,
        vars: Option<BTreeSet<VarId>>,
        position: Position,
    ) -> Follower {
        Follower {
            worker: self.clone(),
            name: name.into(),
            vars,
            sources: BTreeMap::new(),
            joiner: Joiner::new(position),
            position,
            done: None,
            clock: position.stamp,
            checkpoint: None,
            complete_until: WallTime::default(),
            skew: Duration::ZERO,
        }
    }

    /// As [`Self::map_for_feed`], for a request that no transaction's body may make.
    async fn feed_hosts(&self) -> Result<BTreeSet<HostId>, Error> {
        crate::call::refuse_nesting()?;
        self.map_for_feed().await
    }

    /// The hosts in this node's map.
    async fn map_for_feed(&self) -> Result<BTreeSet<HostId>, Error> {
        let Response::Map(map) = self.request(Request::Map).await? else { return Err(inapt()) };
        Ok(map.hosts.keys().copied().collect())
    }

    /// Asks the directory first, and then these hosts and all that it lists. A host that joins later
    /// gets the directory's consumers, and starts above `at`.
    async fn ask_all_listed(
        &self,
        known: &BTreeSet<HostId>,
        at: Timestamp,
        want: Want,
    ) -> Result<Vec<Reply>, Error> {
        let listed = self.ask_feed(HostId::DIRECTORY, at, want.clone()).await?.hosts;
        self.ask_all(&known.iter().copied().chain(listed).collect(), at, want).await
    }

    async fn ask_all(
        &self,
        hosts: &BTreeSet<HostId>,
        at: Timestamp,
        want: Want,
    ) -> Result<Vec<Reply>, Error> {
        try_join_all(hosts.iter().map(|&host| self.ask_feed(host, at, want.clone()))).await
    }

    async fn ask_feed(&self, host: HostId, at: Timestamp, want: Want) -> Result<Reply, Error> {
        let query = Query::Feed(feed::Request { at, want }.into());
        let Answer::Feed(reply) = self.ask(host, query).await? else { return Err(inapt()) };
        match reply.found {
            Found::Lapsed(lapse) => Err(Error::Feed(lapse)),
            Found::TooMany => Err(Error::Invalid(format!(
                "the feed has {} consumers already; drop one with `tessel feed --drop`",
                limits::CONSUMERS
            ))),
            _ => Ok(*reply),
        }
    }
}

fn status_in(reply: Reply) -> Result<Status, Error> {
    if let Found::Status(status) = reply.found { Ok(status) } else { Err(inapt()) }
}

impl Follower {
    /// Every transaction up to here has been returned.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Every transaction from before this time has been returned, by the hosts' wall clocks. It goes
    /// back if they do.
    pub fn complete_until(&self) -> WallTime {
        self.complete_until
    }

    /// The most by which the hosts' wall clocks are known to have differed, since this was last called.
    pub fn take_skew(&mut self) -> Duration {
        std::mem::take(&mut self.skew)
    }

    /// Whether another poll is sure to get further at once.
    pub fn has_more(&self) -> bool {
        let mark = self.mark();
        self.sources.values().any(|it| it.has_more && it.stream.mark == mark)
    }

    /// Asks the hosts once, and returns the next transactions, which may be none. The hosts may then
    /// drop whatever comes before `saved`. Nothing is lost if this fails or is dropped.
    pub async fn poll(&mut self, saved: Position) -> Result<Vec<Transaction>, Error> {
        crate::call::refuse_nesting()?;
        if self.sources.is_empty() {
            let hosts = self.worker.feed_hosts().await?;
            self.sources.extend(hosts.into_iter().map(|host| (host, Source::default())));
        }
        let (done, mark) = (self.raise_done(saved), self.mark());
        let hosts = Vec::from_iter(self.sources.keys().copied());
        let ask = |&host| self.worker.ask_feed(host, self.clock, self.want(host, done, mark));
        let asked = self.worker.0.driver.now();
        let replies = try_join_all(hosts.iter().map(ask)).await?;
        self.skew = self.skew.max(self.worker.skew_of(&replies, asked));

        let began = replies.iter().map(|reply| reply.wall).min().unwrap_or_default();
        hosts.iter().zip(replies).for_each(|(&host, reply)| self.take_in(host, reply));
        if self.sources.len() == hosts.len() {
            self.checkpoint.get_or_insert((began, self.clock));
        }
        let mark = self.mark();
        let Some(ready) = self.joiner.release(mark).map_err(Error::Feed)? else {
            return Ok(Vec::new());
        };
        self.position = self.position.max(Position::after(mark));
        self.sources.values_mut().for_each(|it| it.waiting.retain(|page| page.0 > mark));
        if let Some((time, _)) = self.checkpoint.take_if(|(_, stamp)| *stamp <= mark) {
            self.complete_until = time;
        }
        Ok(ready)
    }

    /// The first poll begins to read at `saved`. Later ones go no further than every backlog has been read.
    fn raise_done(&mut self, saved: Position) -> Timestamp {
        let unwanted = saved.min(self.position).done();
        let done = match self.done.filter(|_| rules::TrimsFollowReads.kept()) {
            Some(done) => done.max(unwanted.min(self.mark())),
            None => unwanted,
        };
        *self.done.insert(done)
    }

    /// The lowest of the hosts' closed marks.
    fn mark(&self) -> Timestamp {
        self.sources.values().map(|it| it.stream.mark).min().unwrap_or_default()
    }

    fn want(&self, host: HostId, done: Timestamp, mark: Timestamp) -> Want {
        let (source, name) = (&self.sources[&host], self.name.clone());
        let waiting: usize = source.waiting.iter().map(|page| page.1).sum();
        if source.stream.mark > mark && waiting >= AHEAD_BYTES {
            return Want::Keep(name, done);
        }
        let own = |vars: &BTreeSet<VarId>| {
            vars.range(VarId::root(host)..).take_while(|it| it.host == host).copied().collect()
        };
        let (from, vars) = (source.next, self.vars.as_ref().map(own));
        let reached = source.stream.mark.max(self.position.stamp);
        Want::ReadOn { name, done, from, vars, reached }
    }

    fn take_in(&mut self, host: HostId, reply: Reply) {
        self.clock = self.clock.max(reply.clock);
        for &listed in &reply.hosts {
            self.sources
                .entry(listed)
                .or_insert_with(|| Source { has_more: true, ..Source::default() });
        }
        let (weight, source) = (reply.weight(), self.sources.entry(host).or_default());
        if let Found::Page(page) = reply.found {
            (source.next, source.has_more) = (Some(page.next), page.has_more);
            page.entries.into_iter().for_each(|entry| self.joiner.add(&mut source.stream, entry));
            match source.waiting.last_mut() {
                Some((mark, bytes)) if *mark == source.stream.mark => *bytes += weight,
                _ => source.waiting.push((source.stream.mark, weight)),
            }
        }
    }
}
