//! Checks that no attempt sees half a transfer (P2), and that the balances reflect exactly the
//! transfers that committed (P1).

use crate::findings::{Findings, Promise};
use crate::journal::Job;
use crate::record::Record;
use crate::world::{ACCOUNTS, BRANCH_ACCOUNTS, OPENING_BALANCE};

pub fn check(record: &Record, findings: &mut Findings) {
    for call in &record.calls {
        // A body reads the accounts of one branch before it goes on to the next.
        let seen =
            call.attempts.iter().flat_map(|attempt| attempt.saw.balances.chunks(BRANCH_ACCOUNTS));
        for branch in seen {
            findings.count("branches_seen");
            let total: i64 = branch.iter().map(|&(_, balance)| balance).sum();
            let expected = OPENING_BALANCE * BRANCH_ACCOUNTS as i64;
            let is_wrong =
                total > expected || (total < expected && branch.len() == BRANCH_ACCOUNTS);
            if is_wrong || branch.iter().any(|&(_, balance)| balance < 0) {
                findings.broke(
                    Promise::P2,
                    format!("an attempt of {call} saw the balances {branch:?}"),
                );
            }
        }
    }

    let mut books = [OPENING_BALANCE; ACCOUNTS];
    for call in record.committed().filter(|call| call.saw().tallied) {
        if let Job::Transfer { from, to, amount } = call.job {
            books[from] -= amount;
            books[to] += amount;
        }
    }
    let final_read = record.committed().filter(|call| record.is_final_read(call));
    for &(account, balance) in final_read.flat_map(|call| &call.saw().balances) {
        if balance != books[account] {
            let what = format!("account {account} ended at {balance}, not {}", books[account]);
            findings.broke(Promise::P1, what);
        }
    }
}
