# The guard against rewrites let some losses through, and refused some sound writes

An outside test of the clients found these in Rust and Python, just after [the one comparison](../one-comparison.md) was built. The comparison had found nearly
every loss. The faults were in what each client then did with it.

## Data was dropped or changed

| how it showed | the cause | the fix |
| --- | --- | --- |
| Python lost the items that a validator or `OnErrorOmit` left out. | It refused the writes that had the removed item, and not those that lacked it. | Any new value of that field is refused. |
| A Python ordered map stored a barred model from an `Any` field. | The map converted it to plain data before the guard saw it. | The guard sees the value as it was given. |
| A `__post_init__` edited an inner dataclass's dict, and no loss was found. | That dict was part of the stored value that is compared. | The stored value gets copies first. |
| A stored field with the name of a `computed_field` was dropped. | Its name alone excused it. | It must equal what is computed. |
| A changed value escaped under a UUID's key, or as flags that gained a bit. | The note had the stored key and the exact value. | It now stands for any key, or any value. |
| `sys.exit` in a decoder left a `pop` applied. | Only `Exception` became `WrongType`. | So does `SystemExit`, unless a signal's handler raised it. |
| Rust dropped `on_hold: true` from a field with `skip_serializing` or an alias. | Any boolean or zero counted as blank. | The type must keep another value in that field. |
| A Rust type that had changed a text or a key was written inside another struct. | Only structs and enums were known at every depth. | So are all of the program's own types. |
| A loss inside a `Dynamic` field barred nothing. | Its map was the innermost record, and is never barred. | The struct around it is. |

## Sound writes were refused

- Python barred a class after 10,000 changed values. It now keeps a hash of each, up to a million, and after that still allows a rewrite in place.
- Python took an enum's alias, a time with no seconds and a nil under `exclude_if` for losses. They are now equal forms, in Python alone.
- Rust did not know the zero of a decimal or a duration, and took the tags of two enums for one flattened struct.

Three refusals stay, since each prevents a loss, and the changelog names them: 2.0 read as an `int`, `""` read as `None`, and a `TypedDict` that has lost a field in a model.

## What is left

Three gaps stayed open then. [What the guard cannot see](../what-the-guard-cannot-see.md) says what is left of them.

## The cost

Python's `benchmarks/values.py` shows no change beyond its noise, which was up to a half. A million hashes should take about 75 MB, which was not measured.

In Rust, a process that reads or writes a list of 1,000 records 20 times took these milliseconds of CPU time, of which about 33 are its start. Each is the least of 12 runs on a busy machine, in the tests' profile.

| | before | now |
| --- | --- | --- |
| reads | 81 | 82 |
| writes | 100 | 107 |
| writes, once another type is barred | 151 | 173 |

Rust also decodes a value once more for each field that it first finds left out as a boolean or a zero.

## The tests

They are `blanks.rs` and `parts.rs` in `crates/tessel/tests/losses`, and the second half of `python/tests/test_losses.py`.
