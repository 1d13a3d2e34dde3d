//! A flood client's record of one **group**: one to three variables on different hosts, which every
//! commit increments together. No other process uses them, so the client knows what values they may
//! have.

use crate::findings::Promise;

/// A broken promise, and how it was broken.
pub type Wrong = (Promise, String);

#[derive(Clone, Copy, Default)]
pub struct Ledger {
    /// The calls that began to increment the group, whatever their outcome.
    pub begun: i64,
    /// The calls that are known to have committed, and those that are known not to have.
    pub committed: i64,
    pub failed: i64,
}

impl Ledger {
    /// No attempt may see part of a commit, even if it is rerun.
    pub fn check_attempt(seen: &[i64]) -> Result<(), Wrong> {
        match seen.windows(2).all(|pair| pair[0] == pair[1]) {
            true => Ok(()),
            false => Err((Promise::P2, format!("an attempt saw part of a commit: {seen:?}"))),
        }
    }

    /// A call that has committed saw `seen`. The ledger was `before` when the call began.
    pub fn check_read(&self, before: &Self, seen: i64) -> Result<(), Wrong> {
        let (least, most) = (before.committed, self.begun - self.failed);
        if seen < least {
            Err((Promise::P2, format!("a call saw {seen}, after {least} commits had returned")))
        } else if seen > most {
            Err((Promise::P3, format!("a call saw {seen}, though only {most} can have committed")))
        } else {
            Ok(())
        }
    }

    /// The group held `seen` once every call had ended.
    pub fn check_last(&self, seen: &[i64]) -> Result<(), Wrong> {
        let what = || format!("a group ended at {seen:?}, after {} commits", self.committed);
        if seen.iter().any(|&count| count < self.committed) {
            Err((Promise::P1, what()))
        } else if seen.iter().any(|&count| count > self.committed) {
            Err((Promise::P3, what()))
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::findings::Promise::*;

    const LEDGER: Ledger = Ledger { begun: 9, committed: 5, failed: 2 };

    fn broken(checked: Result<(), Wrong>) -> Option<Promise> {
        checked.err().map(|(promise, _)| promise)
    }

    #[test]
    fn an_attempt_sees_whole_commits() {
        assert_eq!(broken(Ledger::check_attempt(&[4, 4, 4])), None);
        assert_eq!(broken(Ledger::check_attempt(&[4, 4, 3])), Some(P2));
    }

    #[test]
    fn a_read_is_neither_stale_nor_of_a_call_that_failed() {
        let before = Ledger { committed: 3, ..LEDGER };
        let verdicts = [2, 3, 7, 8].map(|seen| broken(LEDGER.check_read(&before, seen)));
        assert_eq!(verdicts, [Some(P2), None, None, Some(P3)]);
    }

    #[test]
    fn a_group_ends_with_exactly_its_commits() {
        let verdicts = [[5, 5], [5, 4], [6, 6]].map(|seen| broken(LEDGER.check_last(&seen)));
        assert_eq!(verdicts, [None, Some(P1), Some(P3)]);
    }
}
