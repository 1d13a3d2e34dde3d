# Loads and the feed dropped unknown fields

**Who found it.** Outside tests of the clients.

**How it showed.** An older program put its records over newer ones by `load`, or wrote back a record from the feed. The newer
fields were gone, with no error. Rust also lost those inside a field with `skip_serializing_if`.

**The cause.** Each of these routes had a decoder or a store of its own. A load took the checked path only if the process had met
a loss before it gathered the chunk. Rust's comparison did not look inside an omitted field.

**The fix.** The feed and results decode as any read does, and report their losses. A load of records may only add entries by the
quick path. A chunk that meets an entry is stored again by `insert_many`, which reads what it replaces. Rust asks its type about
each field inside an omitted one.

**What it cost.** A typed load over existing entries runs one transaction of 1,000 at a time.

**The tests.** `losses/moved.rs`, `test_declared_types.py`, `unknown_test.go` and `ValuesTest.java`.
