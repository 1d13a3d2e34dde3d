//! Making scans give way to commits.
//!
//! A scan always has its next page asked for, so it would take all the time that it was given. If a
//! commit has arrived since the last page, the node therefore rests from scans for several times as
//! long as the turn that made this one. With no commits, scans run at full speed.

use std::collections::VecDeque;

use tessel_base::Time;

use crate::timing;

/// This leaves scans an eighth of a busy node's time, at most.
const REST_PER_TURN: u32 = 7;

/// The pages that have been asked for, each with the time by which it is due even in a rest.
pub struct Scans<T> {
    waiting: VecDeque<(Time, T)>,
    /// When the last turn began, if it made a page.
    scanned_at: Option<Time>,
    rests_until: Time,
    has_seen_commit: bool,
}

impl<T> Scans<T> {
    pub fn new() -> Self {
        let (waiting, scanned_at, rests_until, has_seen_commit) = Default::default();
        Self { waiting, scanned_at, rests_until, has_seen_commit }
    }

    pub fn push(&mut self, page: T, now: Time) {
        self.waiting.push_back((now + timing::PAGE_DELAY_LIMIT, page));
    }

    pub fn note_commit(&mut self) {
        self.has_seen_commit = true;
    }

    pub fn begin_turn(&mut self, now: Time) {
        if let Some(began) = self.scanned_at.take() {
            let rests = if std::mem::take(&mut self.has_seen_commit) { REST_PER_TURN } else { 0 };
            self.rests_until = now + (now - began) * rests;
        }
    }

    /// The next page to make in this turn.
    pub fn pop(&mut self, now: Time) -> Option<T> {
        (self.next_page_at() <= now).then_some(())?;
        self.scanned_at = Some(now);
        self.waiting.pop_front().map(|(_, page)| page)
    }

    /// A turn that has made a page is followed by another at once, which shows how long it took.
    pub fn next_timer(&self) -> Time {
        if self.scanned_at.is_some() { Time(0) } else { self.next_page_at() }
    }

    fn next_page_at(&self) -> Time {
        self.waiting.front().map_or(Time::NEVER, |&(due, _)| due.min(self.rests_until))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// How many pages an endless scan gets in eight seconds, if each takes this long.
    fn pages(turn_ms: u64, has_commits: bool) -> usize {
        let (mut scans, mut now, mut pages) = (Scans::new(), Time(0), 0);
        scans.push((), now);
        while now < Time(0) + Duration::from_secs(8) {
            if has_commits {
                scans.note_commit();
            }
            scans.begin_turn(now);
            if scans.pop(now).is_some() {
                (now, pages) = (now + Duration::from_millis(turn_ms), pages + 1);
                scans.push((), now);
            }
            now = now.max(scans.next_timer());
        }
        pages
    }

    #[test]
    fn a_scan_gets_all_of_an_idle_node_and_an_eighth_of_one_that_commits() {
        assert_eq!([pages(1, false), pages(1, true)], [8000, 1000]);
    }

    #[test]
    fn a_stalled_turn_does_not_earn_a_long_rest() {
        assert_eq!(pages(750, true), 8);
    }
}
