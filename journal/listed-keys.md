# Checking listed keys

A key is read as leniently as a value, but is found by its stored form. So a listed key could miss its entry, or find another.
[Five fixes](bugs/listed-key-misses-its-entry.md) remembered where such keys came from, and each left a way to lose data.
Now the listing fails. `key/listed.rs` has the one check, and each client gives it pairs of a stored key and the key that it has read from that.

## What to compare

| option | result |
| --- | --- |
| The key must encode to the stored bytes. | It refuses sound keys: an `i128` of an ordered map, a time that TypeScript has spelled, and entries from before release 0.2. |
| The stored key must be one of the forms that the map looks for. | It needs no read, but is not enough. A map can have both `10:00:00Z` and `10:00:00+00:00` as text. Python reads both as one time, which finds the second. |
| Look every key up again. | It is exact, but costs each page a round trip, and halves how many entries one transaction can list. |
| Compare the forms, and look up only a key that has a form which the map tries sooner. | Chosen. |

Text, numbers, bytes, and tuples or records of those cost no read. A time, a decimal or a set in a plain map may cost one for each page. A listing of the whole map looks among its
own keys instead, so its limit is unchanged.

## What it costs

These are microseconds of a Python client's CPU for each entry, in three passes through the pages of 20,000. The machine was overloaded, and only the later build had debug assertions.

| keys | release 0.4 | with the check |
| --- | --- | --- |
| `str`, which Python does not convert | 1.3 to 2.1 | 1.3 to 3.8 |
| a tuple of two integers | 2.6 to 3.6 | 7.5 to 7.8, before Python skipped the request for plain keys that are unchanged |
| a dataclass of two fields | 4.4 to 5.3 | 9.6 to 12.1 |
| `datetime`, which is looked up again | 5.9 to 7.7 | 22.1 to 23.7 |

At first the check was one request, which failed for a listing with over 8 MB of keys. Go and Java now halve it until it fits.

## Times with nanoseconds

Python keeps the nanoseconds of a time that it has read. Earlier releases stored such a key at its whole microsecond, and nothing tells that entry from a neighbour's.
So a lookup that only that entry would answer fails. A new entry then has to get the nanoseconds, or its own next lookup would fail. That also deleted the note of which map had listed a time.
The price is that an equal `datetime` which the program has made itself is another key.

## What is left

- The feed has no transaction to read in, so it only compares the forms.
- A feed of everything gives an ordered map's table as a plain map. Its `i128` keys, and the times that TypeScript has spelled, are then refused unless the map is followed by its handle.
- A record that release 0.1 stored with its fields in one order can hide a later entry for the same record. A key with no time, decimal or set is not looked up, so a listing does not notice that.
