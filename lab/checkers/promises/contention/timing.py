"""The checks of waking and of progress.

A time limit starts afresh after a fault that the promise excuses. A thread that never touches
Tessel measures the machine's stalls. A delay that exceeds its limit by less than those is
`Starved`, which neither passes nor fails.
"""

import itertools

from .safety import versions

WAKE = 1.0
#: Longer than a failover and a paused worker's turn, and shorter than the longest such pause.
CALL = 5.0
#: The oldest call wins, so one is beaten about once by each rival. A load has fewer than this.
ATTEMPTS = 50
#: A probe that returns this soon after the last shows that every host could be reached meanwhile.
PROBE = 0.25


class Starved(str):
    """A delay that the machine may have caused."""


def excuses(record, began, ended, worker, via):
    return sorted(
        (fault["began"], fault["at"])
        for fault in record.notes["fault"]
        if fault["began"] < ended and began < fault["at"]
        if {"all", worker, via} & set(fault["excuses"])
    )


def uncovered(began, ended, spans):
    """The parts of an interval that the sorted spans do not cover."""
    for start, end in [*spans, (ended, ended)]:
        if start > began:
            yield began, min(start, ended)
        began = max(began, end)


def lateness(record, what, limit, began, ended, worker, via):
    for start, end in uncovered(began, ended, excuses(record, began, ended, worker, via)):
        if end - start > limit:
            stalls = [it for it in record.notes["stall"] if it["worker"] in (None, worker)]
            spans = sorted((it["began"], it["at"]) for it in stalls if it["began"] < end)
            running = sum(b - a for a, b in uncovered(start, end, spans))
            verdict = str if running > limit else Starved
            yield verdict(f"{what} took {end - start:.2f} s, from {start:.2f}")


def reruns(record):
    """Each change that found its call parked, with the time at which the call was rerun."""
    for wake in record.notes["wake"]:
        earlier = [at for at, _ in wake["runs"] if at < wake["rang"]]
        if earlier and any(earlier[-1] < at < wake["rang"] for at in wake["parks"]):
            yield wake, wake["runs"][len(earlier)][0]


def needless_wakes(record):
    """P4: nothing but a change wakes a call."""
    for wake in record.notes["wake"]:
        for at, reason in wake["runs"]:
            if reason == "woken" and at < wake["rang"]:
                yield f"a call parked on a {wake['kind']} was woken by nothing at {at:.2f}"


def stale_wakes(record):
    """P4: a wake is for a change to what the call read, made after it began and before the wake."""
    successors = {
        (key, old): record.calls[record.attempts[new]["call"]]
        for key, writers in versions(record).items()
        for old, new in itertools.pairwise([None, *writers])
        if new in record.attempts
    }
    for call in record.calls.values():
        for parked, woken in itertools.pairwise(call.attempts):
            if call.load in ("parking", "patient") and woken["reason"] == "woken":
                (read,) = parked["read"].items()
                change = successors.get(read)
                if not change or change.began > woken["at"]:
                    yield f"{woken['id']} was woken by nothing"
                elif change.settled < call.began:
                    yield f"{woken['id']} was woken by {change.id}, which ended before it began"


def late_wakes(record):
    """P4: a parked call reruns within a second. Probes can show that, whatever the faults were."""
    for wake, rerun in reruns(record):
        what = f"waking worker {wake['worker']} on a {wake['kind']}"
        yield from lateness(record, what, WAKE, wake["acked"], rerun, wake["worker"], wake["via"])
        probes = [at for at in wake["probes"] if at < rerun]
        since = probes[0] if probes else None
        for before, at in itertools.pairwise(probes):
            since = at if at - before > PROBE else since
            if before - since > WAKE:
                yield f"{what} took over a second in which every host answered, from {since:.2f}"
                break


def progress(record):
    """P6: unless excused, a call ends soon, after few attempts, and not as `Unreachable`."""
    for call in record.calls.values():
        if call.outcome == "open" or call.load in ("flood", "backup"):
            continue
        span = (call.began, call.ended, call.worker, call.via)
        if call.ended - call.began > CALL:
            yield from lateness(record, f"{call.id} of {call.load}", CALL, *span)
        if len(call.attempts) > ATTEMPTS or call.outcome == "Unreachable":
            if not excuses(record, *span):
                yield f"{call.id} ended as {call.outcome} after {len(call.attempts)} attempts"


UNTIMED = [needless_wakes, stale_wakes]
TIMED = [late_wakes, progress]
