# What the guard cannot see

## The problem

[A rewrite is exact or refused](one-comparison.md), and [an index agrees with the typed records](required-fields.md). A few cases were left, and each was tried again.
Those in [Rust](bugs/rust-parts-escaped-the-guard.md), [Go](bugs/go-conversion-dropped-fields.md) and [Python](bugs/python-set-dropped-a-repeat.md) were fixed where a type or a place shows them.

The rest have one form. Two programs make the same reads and hand the library the same value, and one of them is correct. So any refusal of the other refuses it too.
Each case keeps a test that is expected to fail.

## Values that have no type of their own

| case | the correct program that cannot be told from it |
| --- | --- |
| Rust copies a rounded `f32`, or a `BTreeSet<String>`, into another struct | It stores any other `f32` or set. A bar on the type would stop every struct that has one, even those with a place for unknown fields. |
| Python stores `sku + "-2"`, where a validator has made "ab" of "AB" | It gives that record the new code "ab-2". Text has no trace of what it was made from. |
| Python stores a changed copy of a bare set elsewhere | It stores a new set. |
| Go embeds a struct beside a place, once it has left another place or been converted | It makes a new record with a place, which must go on working. |

We built the stricter rule for Python: once a class has changed a value, any new value of that field is refused. It did refuse the case, but of the 415 tests in the five files that cover rewrites, 18 others failed in one run and 36 in another, since a bar lasts for the process.
A program whose validator lowercases addresses could never store another address, once it had read one in capitals. So it was dropped.

To remember each changed value, as Python does, would catch a plain copy in Rust. It would miss any arithmetic, and refuse every unrelated 0.1. It was not built.

## Types that are not stored

Two keys of different types are one key if they are stored alike. To store the type would change every such key, so that no entry of 0.5 could be found, and no other language could find a new one.
A process could refuse the second type that it meets with one form. But it cannot see other processes' keys, and it would refuse two types of text that never collide. That is
[the refusal that we had to take back](bugs/keys-behind-an-interface-were-refused.md). Java's sealed interfaces are checked, since they list their cases.

Java erases the type of `TVar<Event> made = tx.var(new Paid(5))`. The call is the same as for a `TVar<Paid>`, so its commit cannot be refused. Nothing is lost, and the later read is an error, not a wrong answer.

## Defaults that no declaration shows

| the index is declared with | why the field is not required |
| --- | --- |
| no type | The default does not exist yet. A later typed `alter` that adds the same index does require it. |
| a union or enum in which a member lacks the field | That member's records are stored exactly as the missed ones are. Only the reader's code tells them apart, and other writers do not have it. |
| an untagged Rust enum | `serde` tries each variant on a buffer, and reports nothing of them. |
| a Rust variant that needs a nested struct | `serde` reads it from a buffer too, and does not say which struct lacks a field. The sampler could search for that, and does not. |

One fix is possible for all of these: each typed range could also read the records under nil, and fail if its type gives one a value. For a mixed union that reads every record of the other members in each range,
and for any field but an index's first it reads the whole index. It was not built. To refuse all such ranges would stop every program of 0.5 that indexes a field with a default, though its records are whole.
