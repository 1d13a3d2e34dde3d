"""Every route to and from a typed variable has the same checks."""

import contextlib
from dataclasses import dataclass, make_dataclass
from datetime import date

import pytest

import tessel


@dataclass
class Pick:
    count: int


def test_a_dict_whose_keys_would_be_stored_alike_is_refused(t):
    twice = {"2031-01-01": 5, date(2031, 1, 1): 6}
    for write, *args in [(t.var({}).write,), (t.map().insert, 0), (t.queue().push,)]:
        with pytest.raises(tessel.BadValue, match="two keys"):
            t.atomically(write, *args, [twice])


@pytest.mark.parametrize("reads", [False, True])
def test_a_load_keeps_unknown_fields(t, reads, monkeypatch):
    outdated = set()  # As in a process that has met no newer record.
    for module in ("_load", "_values.unknown", "_values.overwriting"):
        monkeypatch.setattr(f"tessel.{module}.outdated_kinds", outdated)
    monkeypatch.setattr("tessel._load.marked_kinds", set())
    older, newer = make_dataclass("Older", [("count", int)]), {"count": 1, "note": "new"}
    picks = t.map(of=(int, older))
    t.atomically(picks.of().insert, 0, newer)

    def entries():
        yield 0, older(t.atomically(picks.get, 0).count + 1 if reads else 2)

    with pytest.raises(tessel.Misuse, match="note"):
        t.load(picks, entries())
    assert t.atomically(picks.of().items) == [(0, newer)]


def test_a_value_of_the_wrong_type_stays_though_the_body_swallows_the_error(t):
    queue, bag, box, chan, entries = t.queue(), t.bag(), t.mvar(), t.chan(), t.map()
    for put in (queue.push, bag.put, box.put, chan.write):
        t.atomically(put, "text")
    t.atomically(entries.insert, 0, "text")

    def takes(*item):
        keyed = entries.of(*(item and (int, *item)))
        return [
            queue.of(*item).pop,
            bag.of(*item).take,
            box.of(*item).take,
            chan.of(*item).read,
            lambda tx: keyed.insert(tx, 0, Pick(1) if item else "text"),
            lambda tx: keyed.remove(tx, 0),
        ]

    def swallow(tx):
        for take in takes(Pick):
            with contextlib.suppress(tessel.WrongType):
                take(tx)

    t.atomically(swallow)
    for take in takes():
        assert t.atomically(tessel.Tx.or_else, take, lambda _: "gone") == "text"
