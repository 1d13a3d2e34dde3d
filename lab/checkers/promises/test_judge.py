"""Shows that each check can fail, on a planted record, and that it passes the same record made
right. `python test_judge.py`
"""

import unittest

import judge


def call(
    number,
    began,
    ended,
    *ops,
    outcome="ok",
    kind="mixed",
    earlier=(),
    reason="woken",
    timeout=None,
    answers=(),
    end=(),
    **labels,
):
    """The events of one call. `earlier` has the operations of its discarded attempts. Its last has
    the token "NUMBER/1".
    """
    common, token = dict(call=str(number), worker=1), f"{number}/1"
    events = [dict(common, event="begin", at=began, kind=kind, timeout=timeout, node="a", **labels)]
    events += [
        dict(
            common,
            event="attempt",
            began=began,
            at=began,
            token=f"{number}/0",
            reason="first",
            ended="unwound",
            ops=list(seen),
        )
        for seen in earlier
    ]
    events += [
        dict(
            common,
            event="attempt",
            began=ended,
            at=ended,
            token=token,
            reason=reason,
            ended="returned",
            ops=list(ops),
        )
    ]
    events += [
        dict(
            common,
            event="end",
            at=ended,
            outcome=outcome,
            token=token,
            hooks=[token] * (outcome == "ok"),
            message="",
        )
        | dict(end)
    ] * (outcome != "open")
    return events + [
        dict(common, event="resolved", at=ended + 1, answer=answer) for answer in answers
    ]


def event(name, at=50, /, **fields):
    return [dict(fields, event=name, at=at)]


def survey(of="final", **state):
    return event(
        "survey",
        of=of,
        state=dict(
            cells={}, counters={}, boxes={}, receipts={}, same=[], flood=0, hands={}, tank=[0, 0]
        )
        | state,
    )


def fault(began, mended, **fields):
    return event(
        "fault",
        mended,
        **dict(name="cut", details=[], began=began, mended=mended, severe=False, cut_off=[])
        | fields,
    )


def update(cell, seen="0"):
    return ["read", cell, seen], ["write", cell]


def backup(name, began, count):
    return event("backup", began + 1, file=name, began=began, error=None) + survey(
        name, receipts={"r": count}
    )


def crowd(*progress):
    return [dict(event="crowd", at=at, worker=1, began=1, pending=n) for at, n in progress]


def park(rung, rerun, **options):
    return call(1, 1, rerun, kind="park", earlier=[[]], bell="b", **options) + call(
        2, rung, rung + 0.01, kind="ring", bell="b"
    )


def ship(number, began, ended, setting="0"):
    put = ["put", "queue3", f"{number}/1"]
    return call(number, began, ended, ["read", "setting", setting], put, kind="ship")


def unloaded(*numbers):
    """The first of these calls' items was unloaded, and the others were left at the end."""
    first, *rest = [f"{number}/1" for number in numbers]
    ops = ["take", "queue3", first], ["place", "queue3", 0, first]
    return call(9, 20, 21, *ops, kind="unload") + survey(boxes={"queue3": rest})


def later(number, began, ended, asked, *answers, **options):
    """A call that left an operation to a host. The first of its answers is its caller's."""
    return call(number, began, ended, ["later", *asked], RECEIPT, **options) + [
        dict(event="results", at=ended, call=str(number), got=got, by_owner=not place)
        for place, got in enumerate(answers)
    ]


def served(ended):
    events = call(1, 1, 1, kind="park", bell="b", end={"at": ended})
    return events + call(2, 2, 2.01, kind="ring", bell="b")


def refused(message="the disk of node 1", **options):
    return call(1, 1, 2, outcome="Full", end={"message": message}, **options)


FILLING = fault(0, 5, details=["full disk [1]"])
FETCH, ITEM = ["take", ["queue.rush", "queue0"], None], ["1/1", "queue0"]
RECEIPT, PUT, TAKE = ["receipt", "r"], ["put", "queue0", "1/1"], ["take", "queue0", "1/1"]
BOTH, PUSHES = (
    call(1, 1, 9, *update("x"), *update("y")),
    call(1, 1, 2, PUT) + call(2, 3, 4, ["put", "queue0", "2/1"]),
)

# The check, the promise, what is wrong, and a record that has the flaw if `bad` is true.
PLANTED = [
    (
        "one_result",
        "E12",
        "a doubt's result is lost",
        lambda bad: later(2, 3, 4, FETCH, [ITEM] * (not bad), outcome="InDoubt", answers=[True]),
    ),
    (
        "one_result",
        "E12",
        "another process is told another result",
        lambda bad: later(2, 3, 4, FETCH, [ITEM], [["9/1", "queue0"]] * bad),
    ),
    (
        "final_state",
        "D2",
        "a result is not stored",
        lambda bad: later(2, 3, 4, FETCH, [ITEM]) + survey(hands={"r": None if bad else ITEM}),
    ),
    (
        "final_state",
        "D2",
        "a killed worker's take leaves its item behind",
        lambda bad: (
            call(1, 1, 2, PUT)
            + later(2, 3, 4, FETCH, outcome="open")
            + survey(receipts={"r": 1}, hands={"r": ITEM}, boxes={"queue0": ["1/1"] * bad})
        ),
    ),
    (
        "final_state",
        "D2",
        "an addition is lost",
        lambda bad: later(1, 1, 2, ["pour", 3], [1, 3]) + survey(tank=[1, 0 if bad else 3]),
    ),
    (
        "containers",
        "S5",
        "a take that stood passes over a rush item",
        lambda bad: (
            call(3, 2, 3, ["put", "queue.rush", "3/1"])
            + call(1, 4 if bad else 2, 5, PUT)
            + later(2, 1, 6, FETCH, [ITEM])
        ),
    ),
    ("sums", "S24", "a wrong sum", lambda bad: later(1, 1, 2, ["pour", 3], [1, 3 + bad])),
    (
        "sums",
        "S24",
        "a sum past its guard",
        lambda bad: later(1, 1, 2, ["pour", 10 + bad], [1, 10 + bad]),
    ),
    (
        "order",
        "S1",
        "a later addition has an earlier sum",
        lambda bad: (
            later(1, 3 if bad else 1, 4, ["pour", 1], [1, 1]) + later(2, 1, 2, ["pour", 1], [2, 2])
        ),
    ),
    ("late_wakes", "W1", "a standing take is served late", lambda bad: served(6 if bad else 3)),
    ("errors", "E2", "`Full` with no fault", lambda bad: refused() + FILLING * (not bad)),
    (
        "errors",
        "E2",
        "a read is refused as `Full`",
        lambda bad: refused(kind="audit" if bad else "produce") + FILLING,
    ),
    (
        "errors",
        "E2",
        "`Full` names a node that has room",
        lambda bad: refused(f"the disk of node {1 + bad}") + FILLING,
    ),
    (
        "errors",
        "E2",
        "a loop retries a `Full` that nothing explains",
        lambda bad: event("full", 20 if bad else 2, message="the disk of node 1") + FILLING,
    ),
    (
        "receipts",
        "D1",
        "a confirmed commit is lost",
        lambda bad: call(1, 1, 2, RECEIPT) + survey(receipts={"r": 1 - bad}),
    ),
    (
        "receipts",
        "E1",
        "an error was applied",
        lambda bad: call(1, 1, 2, RECEIPT, outcome="Unreachable") + survey(receipts={"r": 0 + bad}),
    ),
    (
        "receipts",
        "E1",
        "a killed worker's commit applies twice",
        lambda bad: call(1, 1, 2, RECEIPT, outcome="open") + survey(receipts={"r": 1 + bad}),
    ),
    (
        "receipts",
        "E1",
        "resolve denies a commit",
        lambda bad: (
            call(1, 1, 2, RECEIPT, outcome="InDoubt", answers=[not bad]) + survey(receipts={"r": 1})
        ),
    ),
    (
        "final_state",
        "D2",
        "half a commit",
        lambda bad: BOTH + survey(cells={"x": "1/1", "y": "0" if bad else "1/1"}),
    ),
    (
        "final_state",
        "D2",
        "an item is lost",
        lambda bad: call(1, 1, 2, PUT) + survey(boxes={"queue0": ["1/1"] * (not bad)}),
    ),
    (
        "final_state",
        "D2",
        "an item comes twice",
        lambda bad: (
            call(1, 1, 2, PUT) + call(2, 3, 4, TAKE) + survey(boxes={"queue0": ["1/1"] * bad})
        ),
    ),
    (
        "final_state",
        "S7",
        "a wrong count",
        lambda bad: call(1, 1, 2, ["add", "c", 5]) + survey(counters={"c": 5 + bad}),
    ),
    (
        "backups",
        "D5",
        "a backup lacks a commit",
        lambda bad: call(1, 1, 2, RECEIPT) + backup("backup0", 3, 1 - bad),
    ),
    (
        "backups",
        "D7",
        "a dump has a later commit",
        lambda bad: call(1, 5, 6, RECEIPT) + backup("backup1", 1, 0 + bad),
    ),
    (
        "versions",
        "S4",
        "a failed write is read",
        lambda bad: (
            call(1, 1, 2, *update("x"), outcome="Timeout" if bad else "ok")
            + call(2, 3, 4, ["read", "x", "1/1"])
        ),
    ),
    (
        "versions",
        "S1",
        "a lost update",
        lambda bad: (
            call(1, 1, 4, *update("x")) + call(2, 1, 4, *update("x", "0" if bad else "1/1"))
        ),
    ),
    (
        "order",
        "S1",
        "a stale read",
        lambda bad: call(1, 1, 2, *update("x")) + call(2, 3 if bad else 1.5, 4, ["read", "x", "0"]),
    ),
    (
        "order",
        "S1",
        "a stale count",
        lambda bad: call(1, 1, 2, RECEIPT) + call(2, 3, 4, ["count", "r", 1 - bad]),
    ),
    (
        "order",
        "S1",
        "write skew",
        lambda bad: (
            call(1, 1, 4, ["read", "y", "0"], *update("x"))
            + call(2, 1, 4, ["read", "x", "0" if bad else "1/1"], *update("y"))
        ),
    ),
    (
        "order",
        "S1",
        "a later commit without an earlier one",
        lambda bad: (
            call(1, 2, 3, *update("x"))
            + call(2, 4 if bad else 2, 5, *update("y"))
            + call(3, 1, 9, ["read", "x", "0"], ["read", "y", "2/1"])
        ),
    ),
    (
        "order",
        "S1",
        "a push under the new setting is ahead of one under the old",
        lambda bad: (
            ship(1, 1, 9)
            + call(2, 1, 9, *update("setting"))
            + ship(3, 1, 9, setting="2/1")
            + (unloaded(3, 1) if bad else unloaded(1, 3))
        ),
    ),
    (
        "order",
        "S1",
        "a push reads a setting that had been changed",
        lambda bad: call(2, 1, 2, *update("setting")) + ship(1, 3, 4, "0" if bad else "2/1"),
    ),
    (
        "order",
        "S1",
        "a reader misses a push",
        lambda bad: ship(1, 1, 2) + call(2, 3, 4, ["pushed", "queue3", 1 - bad]) + unloaded(1),
    ),
    (
        "order",
        "S1",
        "a reader counts a push that never was",
        lambda bad: ship(1, 1, 2) + call(2, 3, 4, ["pushed", "queue3", 1 + bad]) + unloaded(1),
    ),
    (
        "places",
        "S14",
        "two items change places",
        lambda bad: (
            ship(1, 1, 9)
            + ship(2, 1, 9)
            + call(3, 1, 9, ["place", "queue3", 1, "1/1" if bad else "2/1"])
            + unloaded(1, 2)
        ),
    ),
    (
        "one_state",
        "S14",
        "a discarded attempt sees a push without its count",
        lambda bad: call(1, 1, 2, earlier=[[["same", "a dock's length", 1, 1 - bad]]]),
    ),
    (
        "one_state",
        "S3",
        "a discarded attempt sees half a commit",
        lambda bad: (
            BOTH
            + call(2, 1, 9, earlier=[[["read", "x", "1/1"], ["read", "y", "0" if bad else "1/1"]]])
        ),
    ),
    (
        "one_state",
        "S3",
        "a wrong total",
        lambda bad: call(1, 1, 2, earlier=[[["same", "total", 800 + bad, 800]]]),
    ),
    (
        "results",
        "S4",
        "a discarded attempt's result",
        lambda bad: call(1, 1, 2, end={"token": "1/0"} if bad else {}),
    ),
    (
        "results",
        "S11",
        "after_commit runs twice",
        lambda bad: call(1, 1, 2, end={"hooks": ["1/1"] * (1 + bad)}),
    ),
    (
        "containers",
        "S5",
        "a false empty",
        lambda bad: (
            call(1, 1, 2, PUT)
            + call(2, 3, 4, ["empty", "queue0"])
            + call(3, 5 if bad else 3, 6, TAKE)
        ),
    ),
    (
        "containers",
        "S6",
        "an item overtakes",
        lambda bad: (
            PUSHES + call(3, 5, 6, ["take", "queue0", "2/1"]) + call(4, 7 if bad else 5, 8, TAKE)
        ),
    ),
    (
        "timers_and_jobs",
        "S8",
        "an early timer",
        lambda bad: call(1, 1, 2, ["timer", "t", 5]) + call(2, 3, 4 if bad else 7, ["fired", "t"]),
    ),
    (
        "timers_and_jobs",
        "S8",
        "an early lease",
        lambda bad: (
            call(1, 1, 2, ["claim", "j", 1], ["lease", "j", 1, 5])
            + call(2, 3, 4 if bad else 7, ["claim", "j", 2])
        ),
    ),
    (
        "timers_and_jobs",
        "S9",
        "a try is used twice",
        lambda bad: call(1, 1, 2, ["claim", "j", 1]) + call(2, 3, 4, ["claim", "j", 2 - bad]),
    ),
    (
        "timers_and_jobs",
        "S9",
        "a lost lease finishes",
        lambda bad: (
            call(1, 1, 2, ["claim", "j", 1], ["claim", "j", 2])
            + call(2, 3, 4, ["finish", "j", 2 - bad])
        ),
    ),
    (
        "errors",
        "E2",
        "a doubt with no deadline",
        lambda bad: call(1, 1, 2, outcome="InDoubt", timeout=None if bad else 1),
    ),
    (
        "errors",
        "E5",
        "too large, and accepted",
        lambda bad: call(1, 1, 2, kind="oversized", outcome="ok" if bad else "TooLarge"),
    ),
    (
        "errors",
        "S22",
        "a snapshot is lost in a pause that is shorter than its lease",
        lambda bad: [
            *call(1, 1, 20, kind="snapshot", outcome="SnapshotLost"),
            *event("worker_paused", 6 if bad else 14, worker=1, began=2),
        ],
    ),
    (
        "errors",
        "S22",
        "a snapshot is lost with no fault",
        lambda bad: call(1, 1, 2, kind="snapshot", outcome="SnapshotLost" if bad else "ok"),
    ),
    (
        "errors",
        "R1",
        "a variable in use is gone",
        lambda bad: call(1, 1, 2, kind="walk", outcome="NotFound" if bad else "ok"),
    ),
    (
        "doubts",
        "E3",
        "two answers",
        lambda bad: call(1, 1, 2, outcome="InDoubt", answers=[True, not bad]),
    ),
    (
        "doubts",
        "E3",
        "a live worker's doubt is forgotten",
        lambda bad: (
            call(1, 1, 2, outcome="InDoubt", answers=["Forgotten()"])
            + event("killed", 2, worker=1 + bad)
        ),
    ),
    (
        "unreachable",
        "E4",
        "unreachable with a majority",
        lambda bad: call(1, 1, 7, outcome="Unreachable") + fault(1, 8, severe=not bad),
    ),
    (
        "deadlines",
        "E6",
        "a timeout is overrun",
        lambda bad: call(1, 1, 4 if bad else 1.2, timeout=0.1),
    ),
    ("late_wakes", "W1", "a late wake", lambda bad: park(2, 3.1 if bad else 2.9)),
    (
        "late_wakes",
        "W1",
        "another machine's cut excuses nothing",
        lambda bad: park(2, 6) + fault(2, 5.5, cut_off=["other" if bad else "m"]),
    ),
    (
        "needless_wakes",
        "W2",
        "woken by nothing",
        lambda bad: park(5, 4 if bad else 5.1, outcome="Unreachable"),
    ),
    (
        "kept",
        "R4",
        "an export is lost",
        lambda bad: event("hoarded") + event("exported") * (not bad),
    ),
    (
        "reclaimed",
        "R2",
        "garbage stays",
        lambda bad: event("reclaimed", stage="idle", began=1, count=10 + bad, most=10),
    ),
    ("attempts", "G1", "a livelock", lambda bad: call(1, 1, 2, earlier=[[]] * (60 if bad else 5))),
    ("delays", "G2", "a hang", lambda bad: call(1, 1, 2, outcome="open" if bad else "ok")),
    (
        "delays",
        "G2",
        "a slow call",
        lambda bad: call(1, 1, 6) + event("stall", 5, began=1, core=0) * (not bad),
    ),
    (
        "delays",
        "O7",
        "slow after a mend",
        lambda bad: call(1, 1, 9 if bad else 6) + fault(1, 5, severe=True),
    ),
    (
        "overload",
        "G3",
        "a standstill",
        lambda bad: (
            event("flood", 1, worker=1, commits=1)
            + event("flood", 20 if bad else 2, worker=1, commits=2)
        ),
    ),
    (
        "crowds",
        "G3",
        "a crowd stands still",
        lambda bad: crowd((2, 9), (15, 9 if bad else 8), (16, 0)),
    ),
    ("crowds", "G3", "a crowd crawls", lambda bad: crowd((2, 9), (70 if bad else 50, 8))),
    ("crashes", "O1", "a panic", lambda bad: event("panic", line="panicked") * bad),
    (
        "recovery",
        "O2",
        "never healthy",
        lambda bad: event(
            "recovery",
            name="cut",
            details=[],
            mended=1,
            status={"problems": ["x"]} if bad else None,
        ),
    ),
    (
        "operations",
        "O3",
        "SIGTERM is ignored",
        lambda bad: event("expected", promise="O3", complaint="still running" if bad else None),
    ),
    (
        "operations",
        "O5",
        "a backup fails in calm",
        lambda bad: event("backup", 9, file="b", began=8, error="no") + fault(7, 9) * (not bad),
    ),
]


CHECKS = {check.__name__: check for check in judge.CHECKS}


class PlantedRecords(unittest.TestCase):
    def test_each_flaw_is_found_and_its_repair_passes(self):
        for name, promise, flaw, events in PLANTED:
            for bad in (False, True):
                with self.subTest(flaw, bad=bad):
                    setting = (
                        event("run", 0, heavy=False)
                        + event("hired", worker=1, machine="m")
                        + event("load_ended")
                    )
                    broken = {
                        promise for promise, _ in CHECKS[name](judge.Record(setting + events(bad)))
                    }
                    self.assertEqual(broken, {promise} if bad else set())

    def test_every_check_has_a_planted_flaw(self):
        self.assertEqual(set(CHECKS), {name for name, *_ in PLANTED})


if __name__ == "__main__":
    unittest.main()
