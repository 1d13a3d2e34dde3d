"""Each check passes a small correct record, and fails one with a single planted flaw."""

import pytest

from . import jobs, safety, timing, verdict
from .load import CONTAINERS, unwrap, wrap
from .record import RECEIPT, Record


def call(id, load, began, ended, outcome="ok", attempts=1, **seen):
    events = [{"what": "call", "id": id, "load": load, "worker": 0, "via": "a:1", "at": began}]
    for n in range(1, attempts + 1):
        events.append({"what": "attempt", "id": f"{id}.{n}", "call": id, **seen})
    return events + [{"what": "end", "id": id, "outcome": outcome, "at": ended}] * bool(outcome)


def note(what, **facts):
    return [{"what": what, **facts}]


def record(*parts, **final):
    nothing = {"registers": {}, "receipts": {}, "balances": [], "at": 1000}
    left = {container: [] for container in CONTAINERS} | final.pop("left", {})
    return Record(sum(parts, note("final", **nothing | final, containers=left)))


def signed(outcome, *parts, times=1):
    events = call("a", "flood", 0, 1, outcome, receipt=0)
    return record(events, *parts, receipts={"a": times * (RECEIPT + 1)})


def write(id, began, ended, wrote, outcome="ok", **read):
    return call(id, "registers", began, ended, outcome, read=read, wrote=list(wrote))


def both(*parts, y="a.1"):
    """After a call that wrote x and y."""
    return record(write("a", 0, 1, "xy", x=None, y=None), *parts, registers={"x": "a.1", "y": y})


def skewed(y):
    first, second = write("a", 0, 1, "x", x=None, y=None), write("b", 0, 1, "y", x=y, y=None)
    return record(first, second, registers={"x": "a.1", "y": "b.1"})


def stepped(put, ask, got, undone=False):
    first = call("a", "kinds", 0, 1, read={"turn": None}, steps=[[put, None, undone]])
    second = call("b", "kinds", 2, 3, read={"turn": "a.1"}, steps=[[ask, got, False]])
    return record(first, second, registers={"turn": "a.1"})


def moved(balances):
    events = call("a", "bank", 0, 1, credits=[[0, -5], [1, 5]])
    return record(events, receipts={"a": RECEIPT + 1}, balances=balances)


def filled(container, *taken, left=()):
    """Two items are put one after the other, and then each of `taken` is taken."""
    calls = [
        call(id, "containers", n, n + 0.5, took=["", None], put=[container])
        for n, id in enumerate("ab")
    ]
    for n, item in enumerate(taken, 2):
        calls.append(call(str(n), "containers", n, n + 0.5, took=[container, item]))
    receipts = {events[0]["id"]: RECEIPT + 1 for events in calls}
    return record(*calls, receipts=receipts, left={container: list(left)})


def woken(at, *parts, probes=()):
    """A call parks at 0, and the change that must wake it is made at 10."""
    runs = [[0, "first"], [at, "woken"]]
    facts = {"kind": "name", "name": "a", "worker": 0, "via": "a:1", "rang": 10, "acked": 10.1}
    return record(note("wake", runs=runs, parks=[0.1], probes=probes, **facts), *parts)


def fault(began, ended, *excuses):
    return note("fault", began=began, at=ended, excuses=excuses)


def noted(what, key, right, wrong, **facts):
    return [record(note(what, **facts, **{key: value})) for value in (right, wrong)]


def resolved(applied):
    return signed("doubt", note("resolved", call="a", applied=applied))


def lasting(ended, *parts, **facts):
    return record(call("a", "hot", 0, ended, **facts), *parts)


def played(*moves, lasting=0.5):
    """A round whose moves begin a second apart. One that ends in "raised" is undone."""
    calls = [
        call(str(n), "count", n, n + lasting, *outcome, round="r", moves=[step])
        for n, (step, *outcome) in enumerate(it if type(it) is tuple else [it] for it in moves)
    ]
    return record(*calls, note("round", name="r"))


def roused(began, ended):
    """A call parks at 10 on what `a` wrote, and wakes at 12. `b` overwrites that at the given
    time."""
    events = call("c", "parking", 10, 13, attempts=2, read={"x": "a.1"}, reason="woken", at=12)
    writers = write("a", 0, 1, "x", x=None), write("b", began, ended, "x", x="a.1")
    return record(*writers, events, registers={"x": "b.1"})


def delivered(padding):
    id, sent, checksum = wrap("a.1", 100)
    return lasting(1, read={"x": unwrap([id, padding(sent), checksum])})


def scheduled(*steps, **left):
    """One applied call for each step, and what was found afterwards."""
    calls = [call(str(n), "jobs", n, n + 0.5, **step) for n, step in enumerate(steps)]
    return record(*calls, receipts={str(n): RECEIPT + 1 for n in range(len(steps))}, jobs=left)


def tried(*tries, finished=(), **left):
    claims = [{"claimed": ["j", n]} for n in tries]
    return scheduled({"offered": "j"}, *claims, *({"finished": ["j", n]} for n in finished), **left)


ARM, CANCEL, RECEIVE = ({verb: "i"} for verb in ("armed", "cancelled", "received"))
GIVE, SPEND, PUT, TAKE = ["add", "a", 2], ["add", "a", -2], ["put", "a", "x"], ["take", "a", "x"]
QUICK = [10.2 + n / 10 for n in range(20)]
IN_ORDER = filled("queue", "a.1", "b.1", None)
PLANTED = {
    "a lost commit": (safety.fates, signed("ok"), signed("ok", times=0)),
    "a commit applied twice": (safety.fates, signed("ok"), signed("ok", times=2)),
    "an error that applied": (safety.fates, signed("Timeout", times=0), signed("Timeout")),
    "a partial commit": (safety.fates, both(), both(y=None)),
    "a wrong resolution": (safety.fates, resolved(True), resolved(False)),
    "a lost update": (
        safety.fates,
        both(write("b", 0, 1, "x", "Timeout", x=None)),
        both(write("b", 0, 1, "x", x=None)),
    ),
    "an unexplained error": (safety.errors, signed("Unreachable"), signed("NotFound")),
    "a call that never ends": (safety.errors, signed(None, note("killed", worker=0)), signed(None)),
    "a limit that is ignored": (
        safety.errors,
        lasting(1, outcome="TooLarge", too_large=True),
        lasting(1, too_large=True),
    ),
    "a stale read": (
        safety.order,
        both(write("b", 0.5, 3, "", x=None)),
        both(write("b", 2, 3, "", x=None)),
    ),
    "a read of the future": (
        safety.order,
        both(write("b", -2, 0.5, "", x="a.1")),
        both(write("b", -2, -1, "", x="a.1")),
    ),
    "a dirty read": (safety.order, both(), both(write("b", 2, 3, "", x="c.1"))),
    "write skew": (safety.order, skewed("a.1"), skewed(None)),
    "half a commit, seen by a doomed attempt": (
        safety.snapshots,
        both(write("b", 0, 1, "", "Timeout", x="a.1", y="a.1")),
        both(write("b", 0, 1, "", "Timeout", x="a.1", y=None)),
    ),
    "a wrong total": (
        safety.snapshots,
        lasting(1, balances=[95, 105]),
        lasting(1, balances=[95, 100]),
    ),
    "a map that forgets": (
        safety.kinds,
        *(stepped(["map", "insert", "k", "v"], ["map", "len"], n) for n in (1, 0)),
    ),
    "a name given twice": (
        safety.kinds,
        *(
            stepped(["name", "register", "k", "v"], ["name", "register", "k", "w"], got)
            for got in ("NameTaken", None)
        ),
    ),
    "a branch that is not undone": (
        safety.kinds,
        *(stepped(["chan", "write", "v"], ["chan", "read"], got, True) for got in ("retry", "v")),
    ),
    "wrong balances": (safety.bank, moved([95, 105]), moved([100, 100])),
    "an item taken twice": (safety.containers, IN_ORDER, filled("queue", "a.1", "a.1", "b.1")),
    "a lost item": (safety.containers, filled("bag", "a.1", left=["b.1"]), filled("bag", "a.1")),
    "a jumped queue": (
        safety.containers,
        filled("bag", "b.1", "a.1"),
        filled("queue", "b.1", "a.1"),
    ),
    "a queue left out of order": (
        safety.containers,
        IN_ORDER,
        filled("queue", left=["b.1", "a.1"]),
    ),
    "a false empty": (safety.containers, IN_ORDER, filled("bag", "a.1", None, "b.1")),
    "an overfull box": (safety.containers, IN_ORDER, filled("mvar", "a.1", "b.1")),
    "a torn value": (safety.intact, delivered(bytes), delivered(lambda sent: sent[:50] * 2)),
    "an overdraft": (safety.rounds, played(SPEND, GIVE, lasting=2), played(SPEND, GIVE)),
    "a count spent twice": (
        safety.rounds,
        played(GIVE, (SPEND, "raised"), SPEND, lasting=9),
        played(GIVE, SPEND, SPEND, lasting=9),
    ),
    "a stale count": (safety.rounds, *(played(GIVE, ["is", "a", 0], lasting=n) for n in (2, 0.5))),
    "a false shortage": (safety.rounds, *(played(GIVE, ["under", "a", n]) for n in (3, 2))),
    "an error on a false count": (
        safety.rounds,
        *(played(GIVE, (["is", "a", n], "raised")) for n in (2, 0)),
    ),
    "a bag passed over": (safety.rounds, *(played(PUT, ["is", key, 0], TAKE) for key in "ba")),
    "an item lent twice": (
        safety.rounds,
        *(played(PUT, ["put", "a", "y"], TAKE, ["take", "a", item]) for item in "yx"),
    ),
    "a lost job": (jobs.jobs, tried(1, finished=[1]), tried(1)),
    "a job finished twice": (jobs.jobs, tried(1, finished=[1]), tried(1, finished=[1, 1])),
    "a lost lease that finishes": (jobs.jobs, *(tried(1, 2, finished=[n]) for n in (2, 1))),
    "a try given twice": (jobs.jobs, tried(1, 2, finished=[2]), tried(2, 2, finished=[2])),
    "an early dead letter": (jobs.jobs, tried(1, 2, 3, dead=["j"]), tried(1, 2, dead=["j"])),
    "a cancelled job that is finished": (
        jobs.jobs,
        tried(1, withdrawn=["j"]),
        tried(1, finished=[1], withdrawn=["j"]),
    ),
    "two of a group out": (
        jobs.jobs,
        tried(1, finished=[1]),
        tried(1, finished=[1], overlapped=["j"]),
    ),
    "a lost timer": (jobs.timers, scheduled(ARM, received=["i"]), scheduled(ARM)),
    "a cancelled timer that fires": (
        jobs.timers,
        scheduled(ARM, CANCEL),
        scheduled(ARM, CANCEL, RECEIVE),
    ),
    "a wake for an old change": (timing.stale_wakes, roused(9, 11), roused(8, 9)),
    "a wake before any change": (timing.stale_wakes, roused(11, 14), roused(13, 14)),
    "a held variable reclaimed": (safety.reclaiming, *noted("kept", "whole", True, False, how="")),
    "an export that outlives its time": (
        safety.reclaiming,
        *noted("expired", "refused", True, False),
    ),
    "garbage that stays": (
        safety.reclaiming,
        *noted("state", "state", "gone", "live", id="v", due=["gone"]),
    ),
    "a wake by nothing": (timing.needless_wakes, woken(10.05), woken(9)),
    "a late wake": (timing.late_wakes, woken(11), woken(11.2)),
    "a late wake after its excuse": (
        timing.late_wakes,
        woken(13.9, fault(9, 13, "all")),
        woken(14.1, fault(9, 13, "all")),
    ),
    "a late wake with another's excuse": (
        timing.late_wakes,
        woken(13, fault(9, 13, "a:1")),
        woken(13, fault(9, 13, "b:1", 1)),
    ),
    "a late wake that only probes show": (
        timing.late_wakes,
        woken(13, fault(0, 99, "all"), probes=QUICK[::5]),
        woken(13, fault(0, 99, "all"), probes=QUICK),
    ),
    "a slow call": (timing.progress, lasting(9, fault(1, 8, 0)), lasting(9, fault(1, 8, 1))),
    "starvation": (timing.progress, lasting(1, attempts=50), lasting(1, attempts=51)),
    "giving up without cause": (
        timing.progress,
        lasting(1, fault(0, 1, "all"), outcome="Unreachable"),
        lasting(1, outcome="Unreachable"),
    ),
}


@pytest.mark.parametrize("flaw", PLANTED)
def test_a_planted_flaw_is_found(flaw):
    check, sound, flawed = PLANTED[flaw]
    assert list(check(sound)) == []
    assert [type(finding) for finding in check(flawed)][:1] == [str]


def test_every_check_has_a_planted_flaw():
    checks = {*safety.CHECKS, *timing.TIMED, *timing.UNTIMED}
    assert {check for check, *_ in PLANTED.values()} == checks


@pytest.mark.parametrize(("until", "kind"), [(11.3, timing.Starved), (10.6, str)])
def test_a_stall_explains_only_as_much_as_it_lasted(until, kind):
    stall = note("stall", began=10.5, at=until, worker=None)
    assert [type(finding) for finding in timing.late_wakes(woken(11.6, stall))] == [kind]


@pytest.mark.parametrize(
    ("facts", "excused"),
    [
        ({}, []),
        ({"severe": True}, ["all"]),
        ({"paused": ["a:1"]}, ["a:1"]),
        ({"cut_off": ["b"]}, [7]),
    ],
)
def test_a_fault_of_the_nodes_excuses_only_those_whom_it_hits(facts, excused):
    machines = [{"worker": 6, "ip": "a"}, {"worker": 7, "ip": "b"}]
    assert (
        verdict.excuses({"severe": False, "paused": [], "cut_off": []} | facts, machines) == excused
    )


@pytest.mark.parametrize("is_explained", [False, True])
def test_each_refusal_for_room_needs_a_fault_that_explains_it(is_explained):
    notes = note("error", call="a", at=1, text="disk"), note("full", worker=0, at=2, text="disk")
    found = verdict.unexplained_refusals(signed("Full", *notes, times=0), lambda *_: is_explained)
    assert len(list(found)) == (0 if is_explained else 2)
