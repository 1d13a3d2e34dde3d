# Installing, and seeing what a variable is

A new user waited nine minutes for a build. Once it ran, `tessel status` called the hottest variable
`1.46c2998d1fa16816.3`, which `tessel get` would not take. Python could not store a date.

## Two programs in one package

The server held the benchmarks, a library that it could preload to inject faults, and an allocator that asked on every call
whether it was in a benchmark's worker. These are now in `tessel-lab`, and `tessel` replaces itself with that program.

A package of its own would let the compiler enforce the split. But Cargo builds a package's programs only for that package's tests, and
`cargo test` could have built a `tessel` with nothing to hand over to. So both are in `tessel-cli`, and a test searches the server for
the lab's strings. The lab's name is the server's with `-lab` added, so two builds can share a folder.

The wheel has both programs as plain files in `bin`. A Python entry point would have put an interpreter's start before every command.

## Finding a path

A host knows neither a variable's name nor what refers to it. Three ways were considered, and only the last was built.

| way | why not |
| --- | --- |
| search backwards, as `tessel why` does | each step scans every host's variables on its event loop |
| walk forwards from the names, with ordinary reads | an exact read of a busy count waits, and holds up its writers; and a map must be read whole to learn that it has no handles |
| walk forwards, with a read that is outside any transaction | it needs a new kind of read, `Want::Inspect` |

An inspection takes no lock and waits for no intent. A host already notes whether a collection has ever held a reference, so a map of
a million numbers costs one step. The same walk gives the metrics their queues, where each node starts only from the names that it keeps.

At first an inspection woke a dormant variable, as any read does. A test of reclaiming caught that: `tessel status` brought back into memory
whatever a paused worker was parked on. An inspection now leaves it on disk, and its kind is shown as unknown.

Paths use only brackets. With dots, `orders.pending` could be a name or a field, and such names are common.

To list a queue by popping it in a branch that is then abandoned would have needed no change to the protocol. But it waits for whoever holds
the front, and a stuck consumer is the very reason to look. So a listing now carries items. It relies on the head's version, as a length does.

## `Vec<u8>`

`serde` presents a `Vec<u8>` as a list of numbers, of which half take two bytes. `rmp-serde` can store such a list as bytes instead. That was
rejected: a map's keys would hash differently, an empty vector would still be a list, and inside an untagged enum bytes that happen to be UTF-8 are
read back as a `String`. So the stored form is unchanged, and the program is warned once for each type.

## Dates, decimals and UUIDs

An extension type would let a reader with no type get a date back. But every library in every language would have had to learn it, and
`chrono`, `rust_decimal` and `uuid` would still have written their own forms. So Python writes those crates' forms, and the reader gives the type,
as for a dataclass.

## Types for Python

One handle serves blocking and asyncio code, so what an operation returns depends on the `tx` that it is given. Rather than two overloads for
each of thirty methods, a decorator that only type checkers see adds them. mypy does not infer the result of a body that is a lambda;
pyright does.
