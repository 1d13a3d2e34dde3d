"""The safety checks, which no delay can excuse. Each yields the violations in a record."""

import copy
import graphlib
import itertools
import math
from bisect import bisect_left
from collections import Counter, defaultdict
from functools import cache

from . import model
from .jobs import jobs, timers
from .load import BALANCE, CONTAINERS, DAMAGED
from .record import RECEIPT
from .rounds import rounds


@cache
def versions(record):
    """Each register's writers in order, found by following its final value back to the start."""
    orders = {}
    for key, id in record.final["registers"].items():
        order = {}
        while id is not None and id not in order:
            order[id] = True
            id = record.attempts.get(id, {}).get("read", {}).get(key)
        orders[key] = list(reversed(order))
    return orders


@cache
def applied(record):
    """The attempts that left any trace in the final state."""
    ids = set(itertools.chain(*versions(record).values()))
    ids |= {f"{call}.{n - RECEIPT}" for call, n in record.final["receipts"].items() if n}
    return {id: record.attempts.get(id) for id in ids}


def committed(record, load):
    calls = (call for call in record.calls.values() if call.load == load)
    return [call for call in calls if call.last.get("id") in applied(record)]


def fates(record):
    """P1, P3: success was applied once and whole, an error not at all, a doubt as it resolves."""
    done = applied(record)
    writers = {key: set(order) for key, order in versions(record).items()}
    for id, attempt in done.items():
        if not attempt or attempt is not record.calls[attempt["call"]].last:
            yield f"{id} was applied, and is not the one last attempt of a call"
        elif lost := [key for key in attempt.get("wrote", []) if id not in writers[key]]:
            yield f"{id} was applied, but not to {lost}"
    for call in record.calls.values():
        is_done = call.last.get("id") in done
        if call.outcome == "ok" and not is_done:
            if call.last.get("wrote") or "receipt" in call.last:
                yield f"{call.id} succeeded, and is lost"
        elif is_done and call.outcome not in ("ok", "doubt", "open"):
            yield f"{call.id} ended with {call.outcome}, and was applied"
    for answer in record.notes["resolved"]:
        last = record.calls[answer["call"]].last
        if last.get("wrote") or "receipt" in last:
            if answer["applied"] != (last["id"] in done):
                yield f"{answer['call']} was wrongly resolved as {answer['applied']}"


def errors(record):
    """P3, P6: each call ends unless its process was killed, and only in a documented way."""
    killed = {note["worker"] for note in record.notes["killed"]}
    for call in record.calls.values():
        allowed = {"raised", "doubt", "Timeout", "Unreachable"}
        puts = any(move[0] == "put" for move in call.last.get("moves", []))
        if puts or call.last.get("wrote") or "receipt" in call.last:
            allowed.add("Full")  # `verdict.py` asks for a fault that explains it.
        allowed.add("TooLarge" if call.last.get("too_large") else "ok")
        if call.outcome not in allowed and not (call.outcome == "open" and call.worker in killed):
            yield f"{call.id} of {call.load} ended as {call.outcome}"


def order(record):
    """P2: what was read and written, with real time, allows one order of the transactions."""
    after = {
        (key, old): new
        for key, writers in versions(record).items()
        for old, new in zip([None, *writers], [*writers, None], strict=True)
    }
    calls = [
        call
        for call in record.calls.values()
        if "read" in call.last
        and (call.outcome in ("ok", "raised") or call.last["id"] in applied(record))
    ]
    # Graph node n is the end of the nth call. This keeps the number of real-time edges linear.
    calls.sort(key=lambda call: call.settled)
    ends, graph = [call.settled for call in calls], graphlib.TopologicalSorter()
    for n, call in enumerate(calls):
        id = call.last["id"]
        graph.add(n, id, n - 1)
        graph.add(id, bisect_left(ends, call.began) - 1)
        for key, writer in call.last["read"].items():
            if (key, writer) not in after:
                yield f"{id} read {writer} in {key}, which was never committed"
            elif after[key, writer] not in (None, id):
                graph.add(after[key, writer], id)
            if writer:
                graph.add(id, writer)
    try:
        graph.prepare()
    except graphlib.CycleError as cycle:
        yield f"each must come before the next: {[it for it in cycle.args[1] if type(it) is str]}"


def snapshots(record):
    """P2: no attempt, even one that is rerun, sees part of a transaction or a wrong total."""
    place = {
        (key, id): n for key, ids in versions(record).items() for n, id in enumerate([None, *ids])
    }
    for id, attempt in record.attempts.items():
        seen = attempt.get("balances")
        if seen and (sum(seen) != BALANCE * len(seen) or min(seen) < 0):
            yield f"{id} saw the balances {seen}"
        read = attempt.get("read", {})
        for writer in filter(None, read.values()):
            # The writer itself may have been lost with a leader, but what it replaced is known.
            source = record.attempts.get(writer, {})
            for key in read.keys() & source.get("wrote", []):
                replaced = place.get((key, source["read"][key]), -1)
                if place.get((key, read[key]), math.inf) <= replaced:
                    yield f"{id} saw {writer}, but not its write to {key}"


def intact(record):
    """P2: a value of any size is read just as it was written, by every attempt."""
    for id, attempt in record.attempts.items():
        for key, writer in attempt.get("read", {}).items():
            if writer == DAMAGED:
                yield f"{id} read a damaged value in {key}"


def kinds(record):
    """Every operation of every attempt returns what a plain model of its kind would."""
    readers = defaultdict(list)
    for attempt in record.attempts.values():
        if attempt.get("steps"):
            readers[attempt["read"]["turn"]].append(attempt)
    state = model.empty()
    for turn in [None, *versions(record)["turn"]]:
        if turn in record.attempts:
            replay(state, record.attempts[turn])
        for attempt in readers[turn]:
            yield from replay(copy.deepcopy(state), attempt)


def replay(state, attempt):
    wrong = []
    for operation, got, undone in attempt["steps"]:
        due = model.on_model(copy.deepcopy(state) if undone else state, got, *operation)
        if got != due:
            wrong.append(f"{attempt['id']}: {operation} gave {got!r}, not {due!r}")
    return wrong


def bank(record):
    """P1: the final balances are exactly what the committed transfers make them."""
    due = [BALANCE] * len(record.final["balances"])
    for call in committed(record, "bank"):
        for account, amount in call.last["credits"]:
            due[account] += amount
    if due != record.final["balances"]:
        yield f"the balances are {record.final['balances']}, not {due}"


def containers(record):
    """P1, P2: each item leaves its container once and in order, and each bound and "empty" is
    true."""
    calls = committed(record, "containers")
    for container, rules in CONTAINERS.items():
        puts = {call.last["id"]: call for call in calls if container in call.last.get("put", [])}
        tries = [
            (call.last["took"][1], call) for call in calls if call.last["took"][0] == container
        ]
        takes = [(item, call.began, call.settled) for item, call in tries if item]
        end = record.final["at"]
        takes += [
            (it, end + n, end + n) for n, it in enumerate(record.final["containers"][container])
        ]
        counts = Counter(item for item, *_ in takes)
        counts.subtract(puts.keys())
        if wrong := {item: count for item, count in counts.items() if count}:
            yield f"{container}: taken more or less often than put: {wrong}"
            continue
        # An item is surely inside from the end of its put to the start of its take.
        stays = sorted((puts[item].settled, began, item) for item, began, _ in takes)
        entered = [stay[0] for stay in stays]
        longest = [(-math.inf, None), *itertools.accumulate((it[1:] for it in stays), max)]
        for item, call in tries:
            ahead = call.began if item is None else puts[item].began
            leaves, other = longest[bisect_left(entered, ahead)]
            if leaves > call.settled and (item is None or rules.get("ordered")):
                yield f"{container}: {call.id} got {item}, though {other} was there"
        left = record.final["containers"][container] if rules.get("ordered") else []
        for n, item in enumerate(left):
            if longest[bisect_left(entered, puts[item].began)][0] > end + n:
                yield f"{container}: {item} was left ahead of an older item"
        changes = sorted(it for a, b, _ in stays if a < b for it in ((a, 1), (b, -1)))
        most = max(itertools.accumulate(change for _, change in changes), default=0)
        if most > rules.get("capacity", math.inf):
            yield f"{container} held {most} items"


def reclaiming(record):
    """P5: what a process or an export keeps is whole, and garbage has gone within five minutes."""
    for note in record.notes["kept"]:
        if not note["whole"]:
            yield f"a cycle that {note['how']} kept is damaged"
    for note in record.notes["expired"]:
        if not note["refused"]:
            yield "an export was honoured long after it had expired"
    for note in record.notes["state"]:
        if note["state"] not in note["due"]:
            yield f"{note['id']} is {note['state']}, not {note['due']}"


CHECKS = [fates, errors, order, snapshots, intact, kinds, bank, containers, rounds, reclaiming]
CHECKS += [jobs, timers]
