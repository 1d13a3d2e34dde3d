# A wrapped decimal made two entries during an upgrade

**Who found it.** An outside test of the clients. The fix of [one key with two entries](one-key-two-entries.md) had caused it.

**How it showed.** A Rust worker of 0.4 stored `Price(19.90)` as `19.9` before finalising. A worker of 0.3 missed that and made `19.90`,
which then hid the first entry. An ordered map of 0.3 with such keys refused even `remove`.

**The cause.** The rule that a new entry keeps its given spelling until finalising was below the C ABI, which Rust does not go through.
Ordered maps refused the new mark whatever their format.

**The fix.** Each insert of a wrapped decimal goes through `spellings::until_finalised`. An ordered map with the order of 0.3 takes such a key or bound for its text.
A newer map refuses it as it does any decimal, since it would sort 100 before 20. Python and Java pass their spellings through the ABI's guard, and Go and TypeScript respell no new entry.

**What it cost.** An insert encodes its key once more. Before finalising, one with a wrapped decimal also asks the node for its format.
After finalising, a worker of 0.3 misses a new entry whose zeros were trimmed, as it misses Python's converted keys. The changelog says to upgrade it first.

**The tests.** The two on wrapped decimals in `open/upgrade_tests.rs`.
