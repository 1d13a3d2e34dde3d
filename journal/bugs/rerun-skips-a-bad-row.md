# A rerun went on from an iterator's bad row

**Who found it.** An outside test of the clients.

**How it showed.** `insert_many` failed at the third row of a `csv.reader`. The attempt had presumed a `deduct`, so it was rerun, and the call
committed the fourth row alone. A TypeScript generator did the same.

**The cause.** The clients remembered only what an iterator had given up to its end.

**The fix.** An iterator that has failed in a call is a `Misuse` if a rerun uses it. The other three clients take only lists there.

**What it cost.** That also goes for a cursor that the rerun has refilled.

**The tests.** `test_a_rerun_does_not_go_on_from_the_bad_row_of_an_iterator`, and its namesake in TypeScript.
