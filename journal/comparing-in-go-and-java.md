# Comparing reads in Go and Java

**The problem.** Each decoder noted two kinds of loss, and [every other kind went unnoticed](bugs/go-and-java-rewrites-changed-values.md). The native library now compares a stored value with its rewrite.
A client has to choose what to encode again, and which types a loss bars.

## What is compared

| option | verdict |
| --- | --- |
| The whole reply | Not built. Every count, handle and untyped value would be encoded again, and each shape of reply would need an encoder. A loss in no record would have no type to bar. |
| Only what the decoder suspects | That is the old design, which failed open. |
| Each outermost record, as soon as it is decoded | Chosen. A 32-bit float, a time or the like counts as a record if it is in none, so every loss has a type. |

Values with no such part are not compared. Only the client's own code decodes them, and the shared table shows that it is exact.

Most rewrites have the stored bytes, and need no request. For that, Java's packer now writes the shortest forms, where it wrote the widest and left the native library to shorten them.
A record that another language wrote usually has its fields in another order, and needs one request. None is made if all of its types are barred already.

## Which types are barred

- **A struct that can be read but not encoded,** such as one with only `UnmarshalText`. The first plan barred every type in the value. One read of a program's settings would then have barred each type beside that struct.
  Go now encodes a stand-in for it, so only that struct is barred. In Java such a record is `WRONG_TYPE`, since only an accessor that throws can cause it.
- **A time inside a record** bars the record, and not every time in the process. Any other Go `TextMarshaler` bars its own type, since it may be moved alone.
- **A Go `TextMarshaler` whose text has a nonce** would always seem to lose. It is not barred if it gives two texts for one value, which is tried only after a loss.
- **An embedded struct** is barred with the struct that embeds it. A stored field does not say whose it is. That also bars another embedder that has a place for unknown fields,
  since a move into it would drop the field all the same. The conformance driver had two such types on one base, and now gives each its own.
- **An `Instant` that reads an offset** bars its record. To keep the offset, Java would need a table by the identity of each `Instant`, which that class's documentation forbids.

A conversion such as `Done(job)` was not refused at first, since to go by the underlying type bars unrelated structs that have the same fields. [It is now](bugs/go-conversion-dropped-fields.md).

## What it costs

The table has microseconds of CPU time for one operation inside an attempt, before and after. A small value is a record of three fields with a place for unknown ones, and a large one holds 1,000 of those.
Both sides used the same release build of the native library. Each figure is the least of four runs in Go and TypeScript, and of two in Java. The load average was over 150, and the worst runs took up to twice as long.

| client | value | read, as this client stores it | read, with its fields in another order | write |
| --- | --- | --- | --- | --- |
| Go | small | 5.0 to 5.4 | 4.8 to 8.1 | 5.8 to 3.8 |
| Go | large | 1,050 to 2,270 | 1,280 to 2,800 | 2,730 to 890 |
| Java | small | 3.0 to 3.5 | 3.0 to 5.5 | 3.2 to 3.0 |
| Java | large | 1,020 to 1,390 | 1,030 to 2,290 | 1,140 to 1,090 |
| TypeScript | small | 6.5 to 6.3 | | 3.2 to 3.3 |
| TypeScript | large | 1,090 to 1,100 | | 1,610 to 1,140 |

A listing makes one request for each record whose bytes differ, so it pays the small value's cost for each. Go's writes gained because a struct with a place for unknown fields is no longer copied into a map.
TypeScript compares nothing, and its differences are noise. A read of an integer is unchanged in Go and Java.
