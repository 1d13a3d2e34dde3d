# Ordered maps of release 0.3

Release 0.4 [mended the order of keys](bugs/order-is-not-by-value.md) only for new maps. An outside test then got a price of 10 before 9.5 from an upgraded
cluster, and again from its restored dump. A range must now answer in the order of its values or be refused, and a map whose order is the same either way must go on working.

The difficulty is that stored data has no types. A decimal is text, and an `i128` of 0.3 is 16 bytes, as a UUID is.

## Knowing when to refuse

| option | why not |
| --- | --- |
| Refuse every range of an old map. | Most such maps have only words, integers and ordinary times, and are right. |
| Check the entries that a range finds. | `first` finds one entry, and the misplaced one is elsewhere. |
| Probe the spans where misplaced values sort. | That cannot reach the second field of an index, or an item inside a tuple. |
| Check the whole map once for each connection. | Another program may add a misplaced value afterwards. |
| Read the whole order in each range. | It is exact, but costs a read for every few dozen entries each time. |

The last two are combined in `old_order.rs`. A write that adds or removes a doubtful value raises a counter of its tree, so a connection can trust its one check until then.
An order that has doubtful values, such as codes of digits, is read whole by every range. The check decodes the tree's own entries, since one transaction cannot read all the records.

An index of 300,000 words took 3.7 s for a connection's first range, and then 2 ms. One of codes took 5 to 9 s each time, and 5 ms after a rebuild. That rebuild took 38 s, and held writers
for 20 s. Those figures are from one run of an unoptimised build on a machine with four busy processes for each core, so only their ratios mean anything.

Bounds are written in the present order, so a far year bounds an ordinary map rightly. An old tree has no aliases, so a prefix of times looks through the whole order for those that another zone might spell so.

## Rebuilding

This was the first design, which [alterations](altering-maps.md) have replaced. A rebuild reused the freeze of `tessel spread`, on the trees alone. The records stay, so consumers of the feed see nothing. To delete the old trees turns away every worker that remembers the old layout, even one of 0.4.

- The last commit must use two hosts, since a commit on one is shown before it is durable. The directory was tried as the second, and refuses such writes. A cluster with one host gets another.
- A write that edits no old tree is not held. That matters if its entries would change in the new order. So such a write to an old map reads a cell of a tree, and a number cannot be made text again.
- Wide integers are not converted. Their keys would move, and a worker that remembers the old layout looks a key up without using a tree, so it would miss the entry.

The command never guesses whether text is a decimal. A restore has no one to ask, so it leaves such a map as it was. At first it took text with a decimal point for proof, which made the versions "3.1" and "3.10" equal.

## What only the reader knows

Two cases stayed wrong at first, because they were judged from the stored bytes. Both are now judged by the reader's types.

**Wide integers.** Sixteen bytes counted as negative only if they began with 48 ones, so that maps of UUIDs would work. Now a Rust reader also decodes one entry for each
place at which the order has 16 bytes, with each first bit, and sees whether it gets a negative integer. To ask the type alone, with a made-up deserializer, was rejected: it stops at the first field
that validates its input. The same look showed that a bound of `5` was compared with bytes, so it now stands for both. A rebuild used to pass such a map without `--bytes`, after which its keys were not found.

**UUIDs as text.** Python says where its types have UUIDs, and `uuids.rs` also reads the text that ties with a span's ends. With no such text, that is one more look at a leaf.

| option | why not |
| --- | --- |
| Refuse a range that meets such text. | TypeScript has no other natural way to write a UUID. |
| Merge the span of the text with that of the bytes. | It is exact only for lower case with hyphens. |
| Read all the text in every range. | `equal` is the usual query, so it skips through the spellings in a few reads. Other ranges do read it all. |

## What is left

- A client of 0.4 neither refuses a range nor raises the counters. If it adds the first doubtful value to an order, a connection that has checked that order notices only once a range finds the value.
