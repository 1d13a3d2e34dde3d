# One comparison for every rewrite

## The problem

[Release 0.5](lossy-types.md) barred a type once it had been read with a loss. But each language found losses by its own detector, which knew a list of shapes: a skipped field,
a narrowed float, a missing key of a pydantic dump. Outside tests then showed fifteen programs in four languages whose shapes were on no list. The same family had come back in every round.

## The options

| option | result |
| --- | --- |
| Add the fifteen shapes | Each earlier addition had left others. A detector that lists losses fails open. |
| Refuse the read | Rejected as in 0.5: a deferred take would remove each newer item, and an older program could not even look. |
| **Encode what was decoded, and compare it with what is stored** | Chosen. It lists the differences that are harmless, so it fails closed. |

The comparison is `value/comparison.rs`, and the harmless differences are `value/equal_forms.rs`. The C ABI offers it as `losses`. A client says where each of its records starts in its encoding, and
gets back the types that may hold a loss. That replaced Rust's watch on its deserializer and its questions to a type about each field, and Python's `lost_keys` and `Trial`.

## What was hard to decide

- **A rename is a loss.** Release 0.5 decoded a value again without a field, to learn whether an alias or a validator had used it. That gave decoders records that were never stored, and
  a program that still reads the old name loses the field all the same. So a rename now needs `drop_unknown_fields`.
- **An array may come back in any order.** Nothing tells a stored set from a list. So a list that is read as a set, and has no repeats, is reordered with no refusal.
  Items are paired by their bytes, then by a digest that [ignores added and dropped values](bugs/reordered-set-was-a-false-loss.md), and then in order. A wrong pair can only give a false loss.
- **A time's offset is stored data.** To read `+01:00` as an instant in UTC is a loss, as it is to read a float in 32 bits.
- **A blank field that Rust leaves out is no loss.** `skip_serializing_if = "Option::is_none"` beside a stored nil is too common to refuse. A struct with a flattened field does not report what it skips,
  so it is asked once whether it keeps an unknown field. If it does, a field that it has dropped was its own.
  A boolean or a zero is excused only if the type keeps another value in that field, which it is also asked once.
- **A part that two encodings store differently shows nothing.** Otherwise a field with a nonce could never be rewritten.
- **Python bars a changed value, and not its class.** Python keeps an untouched field's stored form when it rewrites in place, and validators that tidy text are common. So the process remembers
  the value that the reading made, and refuses only a write that stores it anew. Past a million such values it refuses any new value of the field. A dropped field bars the class at once, as before.
- **Python compares only an inexact reading.** A simple dataclass is read by the library's own code, which says when it has changed a form. Any of the program's code, and pydantic's, counts as inexact.

## Wrong guesses

- We first took a flattened struct for a barred one if the fields of either were among the other's. A test's unrelated `Stock { count }` was then refused after a loss in `{ count, reserved }`.
  Now it needs every field of the barred struct, but for those of a generic type such as `Option` or `Vec`, which a record may leave out. A struct that leaves out another kind of field
  when it is flattened, and did not when it was read, still escaped, [until the outer struct was asked](bugs/rust-parts-escaped-the-guard.md).
- Python first stood `None` in for a part that cannot be stored, such as a URL with no codec. That barred later writes of a real `None` there.
- Python first refused a changed value anywhere in a write that had an instance of its class. After an enum's name had been read and stored as 2, every write with that enum and any 2 was refused.
  Now the instance itself must be stored as that value.

## What it costs

These are microseconds for one cached read, in two runs of each side on a machine with a load average near 190. Rust's are the least of 60 rounds of elapsed time,
with the library in the tests' profile. A record has five fields. Writes cost up to a fifth more, since the encoder now notes more types.

| Rust | 0.5 | now |
| --- | --- | --- |
| an integer | 0.38, 0.40 | 0.39, 0.44 |
| a record | 0.79, 0.79 | 0.88, 0.95 |
| a record with a place for unknown fields | 4.2, 4.4 | 4.5, 4.8 |
| a record whose fields are stored in another order | 0.76, 0.72 | 2.3, 2.2 |
| a record with a loss | 7.8, 8.0 | 12.4, 12.4 |
| 1,000 records | 413, 404 | 479, 462 |
| 1,000 with a place | 4,087, 4,356 | 4,291, 4,355 |
| 1,000 in another order | 410, 421 | 2,006, 1,912 |
| 1,000 with a loss | 6,219, 6,442 | 15,874, 15,159 |

Equal bytes need no walk and no buffer: the encoder writes into a check against the stored bytes. Another order costs an outline of both values, which a comparison that streams could avoid.

Python's are CPU time from `python/benchmarks/values.py`. Both sides used the same native module, in the tests' profile. Runs of one side differ by up to a half, and writes differ by no more than that.

| Python | 0.5 | now |
| --- | --- | --- |
| a dataclass | 17, 22 | 22, 22 |
| a dataclass with `__post_init__` | 44, 42 | 67, 67 |
| a pydantic model | 68, 68 | 121, 98 |
| a model with a serializer | 467, 524 | 496, 459 |
| 100 models | 4,193, 3,828 | 5,832, 6,154 |

## Tests

`clients/conformance/stored_values.tsv` has the values. `crates/tessel/tests/losses/table.rs` and `python/tests/test_losses.py` read each as about twenty and thirty types, and rewrite and move it.
Each judges the result with a comparison of its own.
