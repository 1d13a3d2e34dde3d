# A task of an earlier attempt left its action in a later one

**How it showed.** A Rust body gave a task a `Tx`, and retried before it had waited for the task. The
task called `after_commit` during the rerun. Its action then ran beside the rerun's own, so one order
was shipped twice.

**Cause.** All the attempts of a call shared one list of actions, which each emptied as it began. They
also shared their delays, and the permission to drop unknown fields.

**Fix.** Each attempt has notes of its own, and the call runs the actions of the last.

**Cost.** One allocation for each rerun.

**Test.** `a_task_of_an_earlier_attempt_leaves_no_action_in_a_later_one`, in
`crates/tessel/tests/library/tasks.rs`.
