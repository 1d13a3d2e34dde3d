# Go left out a field that a body had cleared

**Who found it.** An outside test of the clients.

**How it showed.** One line of an order lacked a later field, and another had it. A `Modify` set the second one's to nil, and Go left the field out, so
Python read its default. A record with two addresses likewise lost the nil of one, because the other lacked that field. Release 0.3 did neither.

**The cause.** [The memory of forms](go-rewrites-nil.md) took only a stored nil as a sign that some structs have a field. And it told the parts of a value apart
only by indexes, and by keys of text or integers, so two fields of one type were one place.

**The fix.** Any stored field is such a sign. Where the structs of a value differ, an unchanged one keeps its own form wherever it has moved, and a changed one
gets the form of its place. Fields and other keys now count towards a place. Places are counted from the value, and no longer from the reply, in which only the
first entry had been right.

**What is left.** A struct that is both changed and moved gets the form of its new place. One that a change makes equal to another of that value gets the other's form.

**What it cost.** Where structs differ so, each that has the nil field is encoded once more as it is read and written.

**The test** is `TestAFieldIsLeftOutOnlyOfAStructThatLackedIt`.

## A scan kept every record

The same test saw a `Scan` of 600,000 records that lacked a field keep 560 MiB until its snapshot ended. An attempt remembers the forms of all that it reads,
and a snapshot is one attempt. A snapshot writes nothing, so it now keeps none. The process still remembers its latest entries, and those of a page that are alike share
one note. The same scan keeps 22 MiB. The test is `TestASnapshotKeepsNothingForTheRecordsThatItHasScanned`.
