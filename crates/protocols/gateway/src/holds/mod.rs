//! The references that each of a gateway's workers holds.
//!
//! A worker declares a hold before it sends the request that lets its program have the reference,
//! on the same connection. So the holds here include every reference that the worker obtained on
//! that connection and still has, whether it is running, paused or cut off.
//!
//! - Holds outlive their connection. The gateway forgets a closed connection's holds once no host
//!   asks about them any more. The connection then counts as silent, which is safe while its enrolments last. An
//!   override may lose those, so the gateway keeps a connection whose host is away, to enrol it again.
//! - One answer reports a connection's holds as of one moment.

// A method is documented when its name leaves something unsaid.
#![allow(missing_docs)]

mod unsent;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tessel_base::{ConnId, Pace, Time};
use tessel_state::VarSet;
use tessel_wire::reclaim::{
    Bitmaps, Deposit, Enrolment, Holder, Presence, Roots, Sponsors, Status,
};
use tessel_wire::{Block, HostId, SessionId, VarId, limits};

pub use self::unsent::{Queue, Unsent};
use crate::rules;

/// How many ended sessions are remembered. A node can prove again that an older one is gone.
const MAX_ENDED: usize = 1 << 16;
/// The most blocks in one answer, which keeps it within a frame.
const MAX_BLOCKS: usize = limits::FRAME_BYTES / 32;
/// The most blocks in a deposit, and how many each connection counts as besides its own.
const DEPOSIT_BLOCKS: usize = 1 << 16;
const HOLDER_BLOCKS: usize = 16;

#[derive(Clone, Debug, Default)]
struct Held {
    vars: VarSet,
    holder: Option<Holder>,
    is_sponsored: bool,
    /// The hosts that the connection has asked to enrol it directly, and the sponsors among those.
    hosts: BTreeSet<HostId>,
    sponsors: Option<Sponsors>,
    /// Once the connection has closed: when it was last heard, and when a host last asked about it.
    heard: Time,
    asked: Time,
}

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Holds {
    pub pace: Pace,
    open: BTreeMap<ConnId, Held>,
    /// The open connections that have said who they are.
    attached: BTreeMap<(SessionId, u32), ConnId>,
    closed: BTreeMap<(SessionId, u32), Held>,
    next_expiry: Time,
    /// The sessions that have said goodbye or been proven dead, as a set and in the order of their
    /// ending.
    ended: BTreeSet<SessionId>,
    ended_in_order: VecDeque<SessionId>,
    /// The largest number of variables that any one connection has held.
    most: usize,
    pub unsent: Unsent,
    /// The new goodbyes, each with a host that is to be told.
    goodbyes: Vec<(HostId, SessionId)>,
}

/// The operations that workers' requests cause.
impl Holds {
    pub fn change(
        &mut self,
        conn: ConnId,
        taken: impl Iterator<Item = (Block, u64)>,
        dropped: Vec<VarId>,
    ) {
        let held = self.open.entry(conn).or_default();
        taken.for_each(|block| held.vars.insert_block(block));
        dropped.into_iter().for_each(|var| held.vars.remove(var));
        self.most = self.most.max(held.vars.len());
    }

    /// Whether any connection has ever held more than its limit.
    pub fn is_crowded(&self) -> bool {
        self.most > limits::HOLDS
    }

    pub fn count(&self, conn: ConnId) -> usize {
        self.open.get(&conn).map_or(0, |held| held.vars.len())
    }

    pub fn attach(&mut self, conn: ConnId, holder: Holder) {
        let holder = self.open.entry(conn).or_default().holder.get_or_insert(holder);
        self.attached.insert(key(holder), conn);
    }

    pub fn enrol_later(
        &mut self,
        conn: ConnId,
        host: HostId,
        adopted: Vec<VarId>,
        sponsors: Option<Sponsors>,
    ) {
        if let Some(Held { holder: Some(holder), is_sponsored, .. }) = self.open.get_mut(&conn) {
            *is_sponsored |= sponsors.is_some();
            let enrolment = Enrolment { holder: holder.clone(), adopted, sponsors, is_firm: false };
            self.note_enrolment(conn, host, &enrolment);
            self.unsent.add(host, enrolment);
        }
    }

    /// Notes that `host` may have to be told of the connection's goodbye, or to enrol it again.
    pub fn note_enrolment(&mut self, conn: ConnId, host: HostId, enrolment: &Enrolment) {
        if let Some(held) = self.open.get_mut(&conn).filter(|_| enrolment.is_direct_at(host)) {
            held.hosts.insert(host);
            held.sponsors = held.sponsors.or(enrolment.sponsors);
        }
    }

    /// Every direct enrolment that a connection has asked for, whether it is open or closed.
    pub fn direct_enrolments(&self) -> Queue {
        let mut all = Queue::default();
        for held in self.open.values().chain(self.closed.values()) {
            for (holder, &host) in held.holder.iter().cycle().zip(&held.hosts) {
                let sponsors = held.sponsors.filter(|it| it.includes(host));
                let (holder, adopted) = (holder.clone(), Vec::new());
                all.add(host, Enrolment { holder, adopted, sponsors, is_firm: false });
            }
        }
        all
    }

    fn detach(&mut self, conn: ConnId) -> Option<Held> {
        let held = self.open.remove(&conn)?;
        self.attached.remove(&key(held.holder.as_ref()?));
        Some(held)
    }

    pub fn goodbye(&mut self, conn: ConnId) {
        if let Some(Held { holder: Some(holder), hosts, .. }) = self.detach(conn) {
            self.end(holder.session);
            self.goodbyes.extend(hosts.into_iter().map(|host| (host, holder.session)));
        }
    }

    pub fn has_goodbyes(&self) -> bool {
        !self.goodbyes.is_empty()
    }

    pub fn take_goodbyes(&mut self) -> Vec<(HostId, SessionId)> {
        std::mem::take(&mut self.goodbyes)
    }

    pub fn close(&mut self, conn: ConnId, heard: Time) {
        let Some(held) = self.detach(conn) else { return };
        let Some(Holder { session, connection, .. }) = held.holder else { return };
        if !self.ended.contains(&session) {
            let closed = self.closed.entry((session, connection)).or_default();
            (closed.holder, closed.heard, closed.asked) = (held.holder, heard, heard);
            closed.vars.append(held.vars);
            closed.hosts.extend(held.hosts);
            closed.sponsors = closed.sponsors.or(held.sponsors);
        }
    }

    /// Notes that a session has said goodbye, or that its process is gone.
    pub fn end(&mut self, session: SessionId) {
        self.closed.extract_if((session, 0)..=(session, u32::MAX), |_, _| true).for_each(drop);
        if self.ended.insert(session) {
            self.ended_in_order.push_back(session);
        }
        if self.ended.len() > MAX_ENDED {
            self.ended_in_order.pop_front().map(|oldest| self.ended.remove(&oldest));
        }
    }
}

/// The operations that [deposits](super::deposits) use.
impl Holds {
    pub fn attached(&self) -> Vec<ConnId> {
        self.attached.values().copied().collect()
    }

    /// As many connections as fit in a deposit, each with all its holds. The quietest come first.
    pub fn to_deposit(&self) -> Vec<(Holder, Bitmaps)> {
        let mut all = Vec::from_iter(self.closed.values().chain(self.open.values()));
        all.sort_by_key(|held| held.heard);
        let mut room = DEPOSIT_BLOCKS;
        let if_it_fits = |held: &Held| {
            let holder = held.holder.clone()?;
            let blocks = Vec::from_iter(held.vars.blocks(..).take(room));
            room = room.checked_sub(HOLDER_BLOCKS + blocks.len())?;
            Some((holder, blocks))
        };
        all.into_iter().filter_map(if_it_fits).collect()
    }

    pub fn restore(&mut self, Deposit { closed, ended }: Deposit, now: Time) {
        ended.into_iter().for_each(|session| self.end(session));
        for (holder, blocks) in closed.into_iter().filter(|it| !self.ended.contains(&it.0.session))
        {
            let held = self.closed.entry(key(&holder)).or_default();
            (held.holder, held.heard, held.asked) = (Some(holder), now, now);
            blocks.into_iter().for_each(|block| held.vars.insert_block(block));
        }
    }
}

/// The operations that collections use. `heard` gives the time of an open connection's last
/// message.
impl Holds {
    /// Reports on `holders`, and on the variables of `hosts` that they hold or that are `in_flight`.
    pub fn roots(
        &self,
        holders: &[Holder],
        hosts: &[HostId],
        in_flight: impl Iterator<Item = VarId>,
        heard: impl Fn(ConnId) -> Time,
        now: Time,
    ) -> Roots {
        let mut statuses: BTreeMap<_, _> =
            holders.iter().map(|it| (key(it), Status::Unknown)).collect();
        let open = self.open.iter().map(|(&conn, held)| (held, heard(conn), true));
        let closed = holders.iter().filter_map(|holder| self.closed.get(&key(holder)));
        let [mut live, mut possibly_live] = [(); 2].map(|()| BTreeMap::<Block, u64>::new());
        for (held, heard, is_open) in closed.map(|held| (held, held.heard, false)).chain(open) {
            let is_quiet = now - heard > self.pace.silence();
            match held.holder.as_ref().and_then(|it| statuses.get_mut(&key(it))) {
                Some(status) if is_open && !is_quiet => *status = Status::Heard,
                Some(status) => *status = Status::Unheard,
                // A host does not know which connections are sponsored, and so cannot ask about
                // them. Their holds are reported without being asked for.
                None if held.is_sponsored && !is_quiet => {}
                None => continue,
            }
            let union = if is_quiet { &mut possibly_live } else { &mut live };
            let blocks = hosts.iter().flat_map(|&host| held.vars.blocks_of(host));
            for (block, bits) in blocks.filter(|_| !is_quiet || rules::QuietKeepsHolds.kept()) {
                *union.entry(block).or_default() |= bits;
            }
        }
        let in_flight = in_flight.filter(|var| hosts.binary_search(&var.host).is_ok());
        for (block, bit) in
            in_flight.filter(|_| rules::CommitsInFlightAreRoots.kept()).map(Block::of)
        {
            *live.entry(block).or_default() |= bit;
        }
        if live.len() + possibly_live.len() > MAX_BLOCKS {
            return Roots::default();
        }
        let status = |holder: &Holder| match self.ended.contains(&holder.session) {
            true => Status::Ended,
            false => statuses[&key(holder)],
        };
        let (live, possibly_live) = (Vec::from_iter(live), Vec::from_iter(possibly_live));
        Roots { statuses: holders.iter().map(status).collect(), live, possibly_live }
    }

    pub fn note_asked(&mut self, holders: &[Holder], now: Time) {
        for holder in holders {
            self.closed.entry(key(holder)).and_modify(|it| it.asked = now);
        }
    }

    pub fn expire(&mut self, mut is_away: impl FnMut(HostId) -> bool, now: Time) {
        if now >= self.next_expiry {
            self.next_expiry = now + self.pace.0;
            for held in
                self.closed.values_mut().filter(|it| now - it.asked >= self.pace.expiry() / 2)
            {
                // A host that is away cannot ask.
                if held.hosts.iter().any(|&it| is_away(it)) && rules::HoldsOutlastOutages.kept() {
                    held.asked = now;
                }
            }
            self.closed.retain(|_, held| now - held.asked < self.pace.expiry());
        }
    }

    /// The chosen open connections that have long been silent.
    pub fn quiet_among(
        &self,
        is_chosen: impl Fn(&Holder) -> bool,
        heard: impl Fn(ConnId) -> Time,
        now: Time,
    ) -> Vec<ConnId> {
        let is_from = |held: &Held| held.holder.iter().any(&is_chosen);
        let conns = self.open.iter().filter(|(_, held)| is_from(held)).map(|(&conn, _)| conn);
        conns.filter(|&conn| now - heard(conn) > self.pace.silence()).collect()
    }

    pub fn has_ended(&self, session: SessionId) -> bool {
        self.ended.contains(&session)
    }

    pub fn connection_of(&self, holder: &Holder) -> Option<ConnId> {
        self.attached.get(&key(holder)).copied()
    }

    pub fn holder(&self, conn: ConnId) -> Option<Holder> {
        self.open.get(&conn)?.holder.clone()
    }

    pub fn holders_of(
        &self,
        var: VarId,
        heard: impl Fn(ConnId) -> Time,
        now: Time,
    ) -> Vec<(Holder, Presence)> {
        let presence = |conn| match now - heard(conn) > self.pace.silence() {
            true => Presence::Quiet,
            false => Presence::Heard,
        };
        let open = self.open.iter().map(|(&conn, held)| (held, presence(conn)));
        let all = open.chain(self.closed.values().map(|held| (held, Presence::Closed)));
        let holding = all.filter(|(held, _)| held.vars.contains(var));
        holding.filter_map(|(held, presence)| Some((held.holder.clone()?, presence))).collect()
    }
}

fn key(holder: &Holder) -> (SessionId, u32) {
    (holder.session, holder.connection)
}
