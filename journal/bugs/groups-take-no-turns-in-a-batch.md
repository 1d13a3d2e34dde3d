# Groups do not take turns within a transaction

**Found by** an outside test of the fixes.

**How it showed.** When each job was claimed and finished in one transaction, all 200 of one group came before any of another. In batches of ten claims, the second group got one. Release 0.3 does the same.

**The cause,** from reading. A group uses its turn only when its count of leases rises (`shapes/src/jobs/order.rs`), and all of an attempt's writes have one version, so turns tie.

**No fix has been tried.**

**The expected failure** is `test_known_issue_groups_take_turns_though_each_job_ends_as_it_is_claimed`.
