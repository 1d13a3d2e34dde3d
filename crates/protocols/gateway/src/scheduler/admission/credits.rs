//! Dividing the gateway's budget among the sessions, as credits.
//!
//! Every message to a worker says how many requests it may have outstanding before its new calls
//! wait. The busy sessions share twice the budget equally, so that the gateway always has a next
//! request ready. A session gets extra credits for requests that are only waiting, so that they do
//! not hold up its other calls.

use rustc_hash::FxHashMap;
use tessel_base::ConnId;
use tessel_wire::limits;

use crate::rules;

/// A session's share is at most twice its outstanding requests, plus this many. So idle sessions
/// cannot accumulate credits and then all spend them at once.
const BURST: usize = 16;
/// A session floods the gateway once it has this many more active requests than any share of credits explains.
const FLOOD: usize = 128;
/// How many blocked requests the sessions may have together, beyond their shares of the budget.
const BLOCKED_ALLOWANCE: usize = 256;
/// The same for stalled requests.
const STALLED_ALLOWANCE: usize = 1024;

/// How many unused slots in the fair queue a session may save up. A session that sends little can
/// then still go first when it briefly sends more than its share.
const SAVED_TURNS: u64 = 32;
/// A session has at least one credit for this many saved turns. With only the least credits, a light
/// session could not keep up once each call took a fifth of a second.
const TURNS_PER_CREDIT: u64 = 4;

/// What an unanswered request costs its session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Use {
    /// The request is being worked on, or waits only for the budget. It uses a credit.
    Active,
    /// The request waits for a lock, or for a slow host. It uses a credit once the allowance for
    /// such requests is spent, so that those queues are bounded.
    Blocked,
    /// It waits in a queue that has stopped moving, perhaps behind a commit that needs a host which
    /// is down. It has a larger allowance. Without any, a queue that is merely long would grow
    /// without bound.
    Stalled,
    /// It waits for a host that is down. It uses no credit.
    Stuck,
}

#[derive(Clone, Debug, Default)]
pub struct Accounts {
    accounts: FxHashMap<ConnId, Account>,
    /// How many sessions have an active request, and how many have a blocked one.
    active: usize,
    blocked: usize,
    /// How many have a stalled one.
    stalled: usize,
    /// The sessions that have gained a waiting request while they had no credit to spare.
    maybe_short: Vec<ConnId>,
    /// The latest turn of any request that has been admitted, from whichever queue.
    virtual_time: u64,
    /// How far the budget's queue has got: the latest tag of any request that has left its front. That
    /// queue falls behind the virtual time while it shares the budget with others.
    front_tag: u64,
}

#[derive(Clone, Debug, Default)]
struct Account {
    active: usize,
    blocked: usize,
    stalled: usize,
    stuck: usize,
    /// The credits that the session was last granted.
    granted: usize,
    /// The start tag of its last request in the budget's queue.
    tag: u64,
    /// Counts its requests as they are admitted.
    turn: u64,
}

impl Account {
    fn outstanding(&self) -> usize {
        self.active + self.blocked + self.stalled + self.stuck
    }

    fn count(&mut self, usage: Use) -> &mut usize {
        match usage {
            Use::Active => &mut self.active,
            Use::Blocked => &mut self.blocked,
            Use::Stalled => &mut self.stalled,
            Use::Stuck => &mut self.stuck,
        }
    }
}

impl Accounts {
    pub fn add(&mut self, conn: ConnId, usage: Use) {
        let account = self.accounts.entry(conn).or_default();
        *account.count(usage) += 1;
        self.active += usize::from(usage == Use::Active && account.active == 1);
        self.blocked += usize::from(usage == Use::Blocked && account.blocked == 1);
        self.stalled += usize::from(usage == Use::Stalled && account.stalled == 1);
        if account.outstanding() >= account.granted && account.outstanding() > account.active {
            self.maybe_short.push(conn);
        }
    }

    pub fn remove(&mut self, conn: ConnId, usage: Use) {
        let account = self.accounts.get_mut(&conn).expect("a request is on its session's account");
        *account.count(usage) -= 1;
        self.active -= usize::from(usage == Use::Active && account.active == 0);
        self.blocked -= usize::from(usage == Use::Blocked && account.blocked == 0);
        self.stalled -= usize::from(usage == Use::Stalled && account.stalled == 0);
    }

    pub fn prefetch(&self, conn: ConnId) {
        tessel_base::cache::prefetch_any(self.accounts.get(&conn));
    }

    /// How many sessions have a request that is being worked on, or waits for the budget.
    pub fn active(&self) -> usize {
        self.active
    }

    /// Whether a session has far more active requests than its credits would have let it start.
    pub fn floods(&self, conn: ConnId, budget: usize) -> bool {
        self.accounts.get(&conn).is_some_and(|it| it.active > 2 * budget + FLOOD)
            && rules::FloodsGoInTurn.kept()
    }

    /// Whether a session's requests that wait for an outage would flood the gateway as it ended.
    pub fn has_backlog(&self, conn: ConnId) -> bool {
        self.accounts.get(&conn).is_some_and(|it| it.stuck > FLOOD) && rules::FloodsGoInTurn.kept()
    }

    /// Whether a session has nearly as many requests open as it may have.
    pub fn is_nearly_full(&self, conn: ConnId) -> bool {
        self.accounts.get(&conn).is_some_and(|it| it.outstanding() > limits::OPEN_REQUESTS / 8 * 7)
    }

    /// Forgets a session whose requests have all been closed.
    pub fn close(&mut self, conn: ConnId) {
        self.accounts.remove(&conn);
    }

    /// The start tag of a session's next request in the budget's queue. A session that has used less
    /// than its share goes ahead of those that have used all of theirs.
    pub fn next_tag(&mut self, conn: ConnId) -> u64 {
        let account = self.accounts.entry(conn).or_default();
        account.tag = self.front_tag.saturating_sub(SAVED_TURNS).max(account.tag + 1);
        account.tag
    }

    /// Notes that the request with this start tag has left the front of the budget's queue.
    pub fn on_left_front(&mut self, tag: u64) {
        self.front_tag = self.front_tag.max(tag);
    }

    /// The turn of a session's next admission. The session with the earliest turn has lately been
    /// served least.
    pub fn next_turn(&self, conn: ConnId) -> u64 {
        let last = self.accounts.get(&conn).map_or(0, |account| account.turn);
        self.virtual_time.saturating_sub(SAVED_TURNS).max(last + 1)
    }

    /// Notes that a session's request has been admitted. Virtual time moves on whatever queue it came
    /// from, or a light session would stop saving turns while a backlog was being served.
    pub fn on_admitted(&mut self, conn: ConnId) {
        let turn = self.next_turn(conn);
        self.accounts.entry(conn).or_default().turn = turn;
        self.virtual_time = self.virtual_time.max(turn);
    }

    pub fn grant(&mut self, conn: ConnId, budget: usize) -> u32 {
        let credits = self.credits(conn, budget);
        if let Some(account) = self.accounts.get_mut(&conn) {
            account.granted = credits;
        }
        credits as u32
    }

    /// Takes the sessions that need a message just to bring them more credits. Credits usually
    /// travel with responses, but these sessions can start no call and expect no response soon.
    pub fn take_short(&mut self, budget: usize) -> Vec<ConnId> {
        let mut short = std::mem::take(&mut self.maybe_short);
        short.sort();
        short.dedup();
        short.retain(|conn| {
            self.accounts.get(conn).is_some_and(|it| {
                let has_none = it.active == 0 && it.outstanding() >= it.granted;
                has_none && self.credits(*conn, budget) > it.outstanding()
            })
        });
        short
    }

    fn credits(&self, conn: ConnId, budget: usize) -> usize {
        if crate::timing::fo('c') { return 64; }
        let idle = Account::default();
        let account = self.accounts.get(&conn).unwrap_or(&idle);
        let share = (2 * budget / self.active.max(1)).min(2 * account.outstanding() + BURST);
        let excused = account.blocked.min(BLOCKED_ALLOWANCE / self.blocked.max(1))
            + account.stalled.min(STALLED_ALLOWANCE / self.stalled.max(1))
            + account.stuck;
        let saved =
            self.virtual_time.saturating_sub(account.turn).min(SAVED_TURNS) / TURNS_PER_CREDIT;
        (share.max(saved as usize).max(limits::MIN_CREDITS) + excused).min(limits::OPEN_REQUESTS)
    }
}
