# Rust and Python changed values in ways that no detector knew

**Who found it.** Outside tests of the clients. The new table of stored values then found more in Python, such as an enum's `_missing_` and pydantic's coercions in a record that was moved.

**How it showed, and the causes.**

| a rewrite | because |
| --- | --- |
| in Rust, turned a newer variant into its `#[serde(other)]` | only missing keys and rounded numbers were looked for |
| in Rust, stored a rounded `f32` that had gone from a `HashMap` to a `BTreeMap` | any map counted as a record |
| in Rust, dropped the field of a struct that went into another that flattens it | a place for unknown fields in the outer struct excused it, and two outer structs were compared by all their fields |
| in Python, dropped the field of a record that was moved out of a model | only the outer model was marked |
| in Python, turned the struct keys of a map into lists | such a key was decoded as a plain tuple |
| in Python, dropped the nanoseconds of an `AwareDatetime` | pydantic parsed the text itself |

**The fix.** [One comparison](../one-comparison.md) finds every loss and says where it is. Rust tells a struct's own fields from those that it flattens, by whether `serde`'s private module is the caller.
Python's struct keys and pydantic's times are now exact.

**What it cost.** Renames and conversions need `drop_unknown_fields`. The comparison's page has the times.

**The tests.** `table.rs`, `moved.rs` and `floats.rs` in `crates/tessel/tests/losses`, and `test_losses.py`.
