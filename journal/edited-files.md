# Files that people edit

**The problem.** The manual invites edits of a dump, and four small ones passed `--check` and were then
misread. A job with no `suffix` lost its last four bytes. A counter with a `value` failed at every use. A
map's line that was copied for a new key hid the old entry, and one that was deleted left the length
wrong. In settings, `dir = "~/x"` made a folder named `~`, and `peers = ["a:1,b:1"]` was taken for one
address. A blank line in a dump was refused, a dump in UTF-16 was called a garbled backup, and the path
`stock[007]` was reported as a name that is not registered.

**The rule.** What follows from other data is derived, and everything else is checked where it is read,
since only there is its line known.

| derived | checked |
| --- | --- |
| an entry's index, from its key | a key, an element, a name or a JSON field is given once |
| a key's canonical form | each handle fits its variable's kind, length and capacity |
| the part of a spread map that an entry is in | the parts of a work queue or a spread array fit together |
| a map's length | `refs` has every handle of a `raw` value |
| the tries of a job that gives none | a job's `suffix` has four bytes |

## Options

| for dumps | |
| --- | --- |
| Check hashes and counts, and refuse | Nobody can work out a hash by hand, so a map could not be edited. |
| A new kind of dump, with no derived fields | The old release must read a new dump, since that is the way back after finalising. So the writer is unchanged, and the reader ignores the counts. |
| One reading, with doubts put off to the end | Whether a bag holds jobs shows only in its work queue's line, which may come last. Every bag's items would have to wait in memory. |
| **Two readings** | The first notes what each variable is, and the second judges each line against that. A pipe is copied to a temporary file first. |

Text is decoded by one call of `encoding_rs_io`, which goes by the byte order mark and guesses nothing.
A file in another encoding is refused with its line.

A path that starts with `~/` is expanded. If the same path also exists under a folder named `~`, the
command stops, since an earlier release may have put a node's data there. `$HOME/x` and `~ann/x` are
refused, because expanding variables would be a second language to specify.

In a path to a variable, a key that is not JSON is text. `stock[7]` stays the number even if the map has
only the text "7", and the error shows how to write that. Trying both would make a path's meaning depend
on the data.

## What went wrong

- Moving every entry to its canonical index would be simplest. But earlier versions hashed some keys as
  they were given, and a dump cannot show that an array was a set. Such an entry stays where it is.
- We first trusted a line whose `at` was its key's canonical index. Of 49 generated rewritings of a dump,
  the one that sorts JSON fields as `jq -S` does kept that index and reordered the key, so no lookup
  would have matched it. The key is now made canonical again. No other rewriting was misread, nor was
  any of 29 of a settings file.
- We first refused every handle that does not fit. But `tessel set x '{"$ref": "var:ID"}'` stores a handle
  unchecked, so one slip, such as `var` for `counter` or a capacity left out, made every later dump of that
  cluster unusable. Now a handle that fits the whole variable shows that its line is as it was meant, and
  the others are kept with a warning. Only warning in every case would let the counter with a `value` through again.

## The cost

Checking a dump of 500,000 map entries (45 MB) takes 3.6 to 4.1 s of CPU and 20 MB of memory, against
1.1 s and 13 MB before. The new figure is from a test build with assertions, and the old from a release
build. Backups are read as before.

## What is left

- A set, a time or a decimal in a new key must be typed in its canonical form, since JSON cannot mark one.
- If a variable's *only* stored handles were mistyped, its dump looks exactly like one whose `create` line
  was edited, and is refused with the line until a handle is corrected. Its backup is restored as ever.
- The links of a channel are ordinary values, so an edit can break a channel as a program could.
