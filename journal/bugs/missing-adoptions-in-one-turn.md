# Adopting many missing variables took one long turn

**How it showed.** A worker adopted 65,536 handles on variables that did not exist. Their host's node stood still for about
half a second, which is long enough to lose its leads.

**The cause.** A host [logs each such adoption](handle-sent-before-its-commit.md), and it logged all those of a request in
one turn. Enrolments also counted for nothing against a turn's limits.

**The fix.** A host logs at most 4,096 for a request in one turn, and enrols the connection only when fewer are left. Meanwhile a
gateway's request waits at the host, and a call's query is answered `Busy`, so that its gateway repeats it. Adoptions now count
against a turn's limits.

**Why that is safe.** Nothing is acknowledged until every adoption is logged. One that is logged ahead of its enrolment has an
earlier time, which only makes its variable look older.

**What it cost.** Each adoption is looked up twice. A call behind 65,536 missing ones takes 16 more round trips.

**The test.** `missing_variables_are_adopted_in_slices` in `lab/sim/tests/reclaiming/turns.rs`.
