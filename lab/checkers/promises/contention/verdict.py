"""Runs every check on a record."""

import json
from collections import Counter

from . import jobs, load, safety, specialists, timing
from .record import Record, events_in


def excuses(fault, machines):
    """Whom one of `check.py`'s faults excuses: all, or the workers of the nodes that it paused and
    on the machines that it cut off.
    """
    cut_off = [note["worker"] for note in machines if note["ip"] in fault["cut_off"]]
    return ["all"] * fault["severe"] + fault["paused"] + cut_off


def unexplained_refusals(record, explains_full):
    """Each `Full` must name a node that a fault was filling."""
    for note in record.notes["error"] + record.notes["full"]:
        if call := record.calls.get(note.get("call")):
            began = call.began
        else:  # A worker that was paused reports it late.
            pauses = timing.excuses(record, note["at"] - 1, note["at"], note["worker"], None)
            began = min([note["at"], *(began for began, _ in pauses)])
        is_full = not call or call.outcome == "Full"
        if is_full and not explains_full(began, note["at"], note["text"]):
            yield f"errors: at {note['at']:.2f}, no fault explains: {note['text']}"


def report(folder, faults, recoveries, untimed, explains_full):
    """Prints the findings, given `check.py`'s events. Returns whether there was no violation."""
    events = list(events_in(folder))
    if not any(event["what"] == "final" for event in events):
        return False
    record = Record(events)
    for fault, recovery in zip(faults, recoveries, strict=True):
        note = {"kind": fault["name"], "began": fault["began"], "at": recovery["at"]}
        record.notes["fault"].append(note | {"excuses": excuses(fault, record.notes["machine"])})
    result = judge(record, untimed, explains_full)
    print("{\n" + ",\n".join(f'  "{key}": {json.dumps(it)}' for key, it in result.items()) + "\n}")
    return not result["violations"]


def judge(record, untimed, explains_full):
    checks = [*safety.CHECKS, *timing.UNTIMED, *timing.TIMED]
    found = {"violations": [], "starved": [], "late": []}
    found["violations"] += unexplained_refusals(record, explains_full)
    for check in checks:
        for finding in check(record):
            heap = "late" if untimed and check in timing.TIMED else "violations"
            heap = "starved" if isinstance(finding, timing.Starved) else heap
            found[heap].append(f"{check.__name__}: {finding}")
    calls, notes = record.calls.values(), record.notes
    commits = Counter(call.load for call in calls if call.outcome == "ok")
    delays = [rerun - wake["acked"] for wake, rerun in timing.reruns(record)]
    loads = {work.__name__ for work in load.CONTENDED} | specialists.LOADS | jobs.LOADS
    for idle in loads - commits.keys():
        found["violations"].append(f"no call of {idle} succeeded")
    for idle in specialists.TIMED_LOADS - commits.keys():
        found["late" if untimed else "violations"].append(f"no call of {idle} succeeded")
    return {
        "calls": len(calls),
        "attempts": len(record.attempts),
        "outcomes": Counter(call.outcome for call in calls),
        "succeeded": commits,
        "most attempts": max(len(call.attempts) for call in calls),
        "wakes": len(delays),
        "slowest wake": round(max(delays, default=0), 3),
        "rounds": len(notes["round"]),
        "jobs and timers": {verb: len(it) for verb, it in jobs.effects(record).items()},
        "cycles": {"kept": len(notes["kept"]), **Counter(it["state"] for it in notes["state"])},
        "faults": Counter(fault["kind"] for fault in notes["fault"]),
        **{f"first {heap}": findings[:10] for heap, findings in found.items() if findings},
        **{heap: len(findings) for heap, findings in found.items()},
    }
