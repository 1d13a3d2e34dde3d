#!/usr/bin/env python3
"""Judges a run's record against the promises in PROMISES-LIST.md. `judge.py FOLDER` judges a kept
record again.

Each check is a generator of complaints. It raises `record.examined[id]` for what it looks at, so
that a promise which a run never put to the test is reported as "untested", and not as held.
"""

import bisect
import functools
import itertools
import json
import math
import re
import sys
import textwrap
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import laters
import load
from contention import verdict as contention

WAKE_LIMIT, MOST_ATTEMPTS, CALM_LIMIT, TROUBLED_LIMIT, RECLAIM_LIMIT = 1.0, 50, 2.0, 10.0, 300
CROWD_LIMIT = 60
OTHER_OUTCOMES = {"mixed": {"Refusal"}, "finish": {"LeaseLost"}, "oversized": {"TooLarge"}}
ONLY_READ = {"audit", "look", "measure", "inspect", "ponder", "snapshot", "walk", "behead"}


def read_events(folder):
    for path in [*Path(folder).glob("worker*.jsonl"), Path(folder) / "check.jsonl"]:
        yield from (json.loads(line) for line in path.open() if line.endswith("\n"))
    for path in Path(folder).glob("*.log"):
        yield from (
            dict(event="panic", at=0, line=f"{path.name}: {line}")
            for line in path.open(errors="replace")
            if re.search("panicked|Traceback|diverge", line)
        )


class Call:
    def __init__(self, begin):
        self.id, self.kind, self.worker, self.began, self.begin = (
            begin["call"],
            begin["kind"],
            begin["worker"],
            begin["at"],
            begin,
        )
        self.attempts, self.answers, self.end, self.outcome, self.ended = (
            [],
            [],
            None,
            "open",
            math.inf,
        )
        self.results = []
        self.is_applied, self.known = (
            False,
            math.inf,
        )  # `known` is when its caller could first be sure of its outcome.

    @property
    def ops(self):
        return self.attempts[-1]["ops"] if self.attempts else []

    @property
    def token(self):
        return self.attempts[-1]["token"]

    @property
    def receipt(self):
        return self.ops[-1][1] if self.ops and self.ops[-1][0] == "receipt" else None


class Record:
    def __init__(self, events):
        self.events, self.calls, self.examined, self.notes = defaultdict(list), {}, Counter(), []
        for event in events:
            self.events[event["event"]].append(event)
            if event["event"] == "begin":
                self.calls[event["call"]] = Call(event)
            elif event["event"] == "attempt":
                self.calls[event["call"]].attempts.append(event)
            elif event["event"] == "resolved":
                self.calls[event["call"]].answers.append(event)
            elif event["event"] == "results":
                self.calls[event["call"]].results.append(event)
            elif event["event"] == "end":
                call = self.calls[event["call"]]
                call.end, call.outcome, call.ended = event, event["outcome"], event["at"]
        self.start = self.events["run"][0]["at"]
        self.killed = {event["worker"]: event["at"] for event in self.events["killed"]}
        self.machine = {event["worker"]: event["machine"] for event in self.events["hired"]}
        self.final = next(
            (event.get("state") for event in self.events["survey"] if event["of"] == "final"), None
        )
        self.settle_fates()
        laters.enter(self)

    def settle_fates(self):
        """A killed worker's last call, if nothing else tells, was applied if its task has one
        receipt too many.
        """
        self.by_receipt, unknown = defaultdict(list), []
        for call in self.calls.values():
            answer = next(
                (answer for answer in call.answers if isinstance(answer["answer"], bool)), None
            )
            if call.outcome == "ok" or answer:
                call.is_applied, call.known = (
                    call.outcome == "ok" or answer["answer"],
                    answer["at"] if answer else call.ended,
                )
            elif call.outcome in ("open", "InDoubt") and call.receipt:
                unknown.append(call)
            if call.is_applied and call.receipt:
                self.by_receipt[call.receipt].append(call)
        for call in unknown:
            if (
                self.final
                and self.final["receipts"][call.receipt] == len(self.by_receipt[call.receipt]) + 1
            ):
                call.is_applied = True
                self.by_receipt[call.receipt].append(call)
        self.applied = [call for call in self.calls.values() if call.is_applied and call.attempts]
        self.believed = self.applied + [
            call for call in self.calls.values() if call.outcome == "Refusal"
        ]

    @functools.cached_property
    def lines(self) -> dict[str, dict[int, str]]:
        """For each dock, its items by their places: those that were unloaded, and then the rest."""
        lines: dict[str, dict[int, str]] = {dock: {} for dock in load.DOCKS}
        unloads = (call for call in self.applied if call.kind == "unload")
        for _, (_, dock, place, item) in ops_of(unloads, "place"):
            lines[dock][place] = item
        for dock, line in lines.items() if self.final else []:
            line.update(enumerate(self.final["boxes"].get(dock, []), len(line)))
        return lines

    def receipt_names(self):
        return {
            op[1]
            for attempt in self.events["attempt"]
            for op in attempt["ops"][-1:]
            if op[0] == "receipt"
        }

    def links_held(self):
        return len(
            {
                op[1]
                for call in self.calls.values()
                if call.begin.get("held")
                for op in call.ops
                if op[0] == "link"
            }
        )

    def has_fault(self, pattern):
        return any(
            re.match(pattern, detail)
            for fault in self.events["fault"]
            for detail in fault["details"]
        )

    def faults_during(self, began, ended):
        return [
            fault
            for fault in self.events["fault"]
            if fault["began"] < ended and began < fault["at"]
        ]

    def unexcused(self, worker, began, ended):
        """The longest part of a span in which the worker was neither paused nor cut off, and every
        host had a majority.
        """
        gaps = [
            (pause["began"], pause["at"])
            for pause in self.events["worker_paused"]
            if pause["worker"] == worker
        ]
        for fault in self.faults_during(began, ended):
            if fault["severe"] or self.machine[worker] in fault["cut_off"]:
                had_restarts = any(
                    re.match("kill|power|SIGTERM|full", detail) for detail in fault["details"]
                )
                gaps.append(
                    (
                        fault["began"],
                        fault["at"] if fault["severe"] and had_restarts else fault["mended"],
                    )
                )
        parts = []
        for gap_began, gap_ended in sorted(gaps) + [(ended, ended)]:
            parts.append((began, max(began, min(gap_began, ended))))
            began = max(began, min(gap_ended, ended))
        return max(parts, key=lambda part: part[1] - part[0])

    def stalled(self, began, ended):
        """The longest that any one core kept a thread which never touches Tessel from running."""
        by_core = Counter()
        for stall in self.events["stall"]:
            by_core[stall.get("core")] += max(
                0, min(ended, stall["at"]) - max(began, stall["began"])
            )
        return max(by_core.values(), default=0)

    def was_paused(self, call, at_least=0):
        pauses = [
            pause
            for pause in self.events["worker_paused"]
            if pause["worker"] == call.worker and pause["at"] - pause["began"] >= at_least
        ]
        return any(pause["began"] < call.ended and call.began < pause["at"] for pause in pauses)

    def was_starved(self, began, ended):
        return any(
            cores["idle"] < 0.1 or cores["stolen"] > 0.1
            for cores in self.events["cores"]
            if began < cores["at"] < ended + 1
        )

    def describe(self, call, began=None, ended=None):
        near = self.faults_during(
            (began or call.began) - 1, min(ended or call.ended, call.began + 600)
        )
        during = "; ".join(
            f"{fault['name']} {fault['details']} from {fault['began'] - self.start:.2f} to "
            f"{fault['mended'] - self.start:.2f}"
            for fault in near[:2]
        )
        return (
            f"{call.kind} {call.id} on {self.machine[call.worker]} via {call.begin['node']} "
            f"at {(began or call.began) - self.start:.2f} s [{during or 'no fault of a node'}]"
        )


def ops_of(calls, *names):
    return ((call, op) for call in calls for op in call.ops if op[0] in names)


def successors(record):
    """For each version of a cell, the applied calls that replaced it."""
    following = defaultdict(list)
    for call in record.applied:
        read = {op[1]: op[2] for op in reversed(call.ops) if op[0] == "read"}
        for cell in {op[1] for op in call.ops if op[0] == "write"}:
            following[cell, read[cell]].append(call)
    return following


def receipts(record):
    for name, count in record.final["receipts"].items():
        told = len(record.by_receipt[name])
        record.examined.update(
            {
                "D1": told,
                "D3": told * record.has_fault("(old|empty) folder"),
                "D4": told * record.has_fault("(flip|zero|cut|remove) .* at"),
            }
        )
        if count != told:
            yield (
                "D1" if count < told else "E1",
                f"task {name} was told of {told} commits, and its receipt counts {count}",
            )
    record.examined["E1"] += sum(
        not call.is_applied and call.receipt is not None for call in record.calls.values()
    )


def differences(record, state, calls):
    """How a surveyed state differs from the one that exactly these calls would leave."""
    tokens, following = {call.token for call in calls}, successors(record)
    for cell, found in state["cells"].items():
        last = "0"
        while later := [
            call.token for call in following.pop((cell, last), []) if call.token in tokens
        ]:
            last = later[0]
        if found != last:
            yield f"{cell} has the version of {found}, and not of {last}"
    counts = Counter(
        {name: load.BALANCE for name in state["counters"] if name.startswith("account")}
    )
    boxes = defaultdict(Counter)
    for _, (verb, name, argument) in ops_of(calls, "add", "put", "take"):
        if verb == "add":
            counts[name] += argument
        else:
            boxes[name][argument] += 1 if verb == "put" else -1
    yield from (
        f"{name} counts {found}, and not {counts[name]}"
        for name, found in state["counters"].items()
        if found != counts[name]
    )
    for name, items in state["boxes"].items():
        boxes[name].subtract(items)
        yield from (
            f"{name} {'lost' if n > 0 else 'gave once too often'} the item {item}"
            for item, n in boxes[name].items()
            if n
        )
    stored = {call.receipt: op[1] for call, op in ops_of(calls, "hand")}
    for name, found in state["hands"].items():
        if found != stored.get(name):
            yield f"the hand of task {name} has {found}, and not the result {stored.get(name)}"
    amounts = [op[1] for _, op in ops_of(calls, "pour")]
    if state["tank"] != [len(amounts), sum(amounts)]:
        yield f"the tank has {state['tank']}, after {len(amounts)} pours of {sum(amounts)} in all"
    yield from (
        f"{what} is not as it was written" for what, is_same in state["same"] if not is_same
    )


def final_state(record):
    if not record.final:
        errors = [event.get("error") for event in record.events["survey"] if event["of"] == "final"]
        yield "D1", f"the final state could not be read: {errors}"
        return
    record.examined.update(
        {"D2": len(record.applied), "S7": sum(1 for _ in ops_of(record.applied, "add"))}
    )
    yield from (
        ("S7" if " counts " in difference else "D2", difference)
        for difference in differences(record, record.final, record.applied)
    )
    flooded = sum({event["worker"]: event["added"] for event in record.events["flood"]}.values())
    if record.final["flood"] != flooded:
        yield "S7", f"the flood added {flooded}, and its counters have {record.final['flood']}"


def backups(record):
    taken = {event["file"]: event for event in record.events["backup"]}
    for survey in (survey for survey in record.events["survey"] if survey["of"] != "final"):
        backup, state = taken[survey["of"]], survey.get("state")
        number = survey["of"].removeprefix("backup")
        promise = "F3" if number == "followed" else "D7" if int(number) % 2 else "D5"
        record.examined[promise] += 1
        if not state:
            yield promise, f"{survey['of']}: {survey['error']}"
            continue
        inside = []
        for name, count in state["receipts"].items():
            calls = record.by_receipt[name]
            inside += calls[:count]
            if (
                count > len(calls)
                or any(call.began > backup["at"] for call in calls[:count])
                or any(call.known < backup["began"] for call in calls[count:])
            ):
                yield (
                    promise,
                    f"{survey['of']} has {count} commits of task {name}, which is not what had "
                    "been acknowledged then",
                )
        tokens = {call.token for call in inside} | {"0"}
        yield from (
            (promise, f"{survey['of']} has {call.id} but not {op[2]}, which it read")
            for call, op in ops_of(inside, "read")
            if op[2] not in tokens
        )
        yield from (
            (promise, f"{survey['of']}: {difference}")
            for difference in differences(record, state, inside)
        )


def versions(record):
    written = {(op[1], call.token) for call, op in ops_of(record.applied, "write")}
    for call, (_, cell, token) in ops_of(record.believed, "read"):
        record.examined["S4"] += 1
        if token != "0" and (cell, token) not in written:
            yield "S4", f"{record.describe(call)} read {cell} from {token}, which was never applied"
    for (cell, token), calls in successors(record).items():
        if len(calls) > 1:
            yield "S1", f"{[call.id for call in calls]} all replaced version {token} of {cell}"


def dependencies(record, readers):
    """Edges between attempts' tokens: each reader comes after the version that it saw, and before
    the next.
    """
    following, edges = successors(record), defaultdict(list)
    for token, ops in readers:
        for verb, *arguments in ops:
            before, after = None, []
            if verb == "read":
                before, after = (
                    arguments[1],
                    [call.token for call in following.get(tuple(arguments), [])],
                )
            elif verb == "take":
                before = arguments[1]
            elif verb == "pushed":
                line, count = record.lines[arguments[0]], arguments[1]
                # A count of more than were ever pushed fits nowhere.
                before = line.get(count - 1, token if count and record.final else None)
                after = [line[count]] if count in line else []
            elif verb == "count":
                calls, count = record.by_receipt.get(arguments[0], []), arguments[1]
                before = (
                    calls[count - 1].token if 0 < count <= len(calls) else token if count else None
                )
                if count == len(calls) + 1 and not record.final:
                    before = None  # It may have counted a last call whose fate is unknown.
                after = [call.token for call in calls[count : count + 1]]
            if before:
                edges[before].append(token)
            edges[token] += [later for later in after if later != token]
    return edges


def cycle_in(edges):
    """Returns a short cycle, or None. What cannot be sorted has one, which is found by walking
    backwards.
    """
    waiting = Counter(target for targets in edges.values() for target in targets)
    ready = [node for node in edges if not waiting[node]]
    for node in ready:
        for target in edges.get(node, []):
            waiting[target] -= 1
            if not waiting[target]:
                ready.append(target)
    source_of = {
        target: node for node, targets in edges.items() if waiting[node] for target in targets
    }
    node, seen = next(iter(source_of), None), set()
    while node is not None and node not in seen:
        seen.add(node)
        node = source_of[node]
    paths, reached = [[node]] if node is not None else [], set()
    for path in paths:
        for target in edges.get(path[-1], []):
            if target == node:
                return [step for step in path if isinstance(step, str)]
            if target not in reached:
                reached.add(target)
                paths.append(
                    [step for step in path if isinstance(step, str) or step == node] + [target]
                )


def order(record):
    """Strict serializability: real time is a chain of numbered moments, between which the calls
    must fit.
    """
    calls = record.believed
    edges = dependencies(record, [(call.token, call.ops) for call in calls])
    for line in record.lines.values():
        for place in (place for place in line if place + 1 in line):
            edges[line[place]].append(line[place + 1])
    for (earlier, _), (later, _) in itertools.pairwise(laters.pours_in_order(record)):
        edges[earlier.token].append(later.token)
    ends = sorted((call.known if call.is_applied else call.ended, call.token) for call in calls)
    for moment, (_, token) in enumerate(ends):
        edges[token].append(moment)
        edges[moment].append(moment + 1)
    for call in calls:
        if earlier := bisect.bisect_left(ends, (call.began,)):
            edges[earlier - 1].append(call.token)
    record.examined.update(
        {"S1": len(calls), "S2": len(calls) * bool(record.events["run"][0].get("clocks"))}
    )
    if cycle := cycle_in(edges):
        yield (
            "S1",
            f"each of these must come before the next, and the last before the first: {cycle[:12]}",
        )


def one_state(record):
    """Every attempt's invariants hold, and each discarded attempt's reads fit somewhere among the
    commits.

    Two discarded attempts need not agree on the order of two independent commits. So all are tried
    together, which is quick, and those in a cycle are then tried one by one.
    """
    tokens = {call.token for call in record.applied} | {"0"}
    discarded, commits = {}, [(call.token, call.ops) for call in record.applied]
    for attempt in record.events["attempt"]:
        for _, what, found, wanted in (op for op in attempt["ops"] if op[0] == "same"):
            promise = (
                "R1"
                if "link" in what
                else "S10"
                if "checksum" in what
                else "S6"
                if "bound" in what
                else "S14"
                if "dock" in what
                else "S3"
            )
            record.examined[promise] += 1
            if found != wanted:
                yield (
                    promise,
                    f"attempt {attempt['token']} found {what} to be {found}, and not {wanted}",
                )
        if attempt["token"] not in tokens:
            discarded[attempt["token"]] = [
                op for op in attempt["ops"] if op[0] == "read" and op[2] in tokens
            ]
    record.examined["S3"] += len(discarded)
    while suspects := set(
        cycle_in(dependencies(record, commits + list(discarded.items()))) or []
    ) & set(discarded):
        for token in suspects:
            if cycle := cycle_in(dependencies(record, commits + [(token, discarded.pop(token))])):
                yield "S3", f"no order fits what the discarded attempt {token} read: {cycle[:12]}"
                return


def results(record):
    for call in (call for call in record.calls.values() if call.end):
        record.examined["S11"] += "hooks" in call.end
        if call.outcome == "ok" and call.end["token"] != call.token:
            yield (
                "S4",
                f"{record.describe(call)} returned the result of {call.end['token']}, which was "
                "not its last attempt",
            )
        # The actions of another language's calls are compared at the end, by their worker.
        if "hooks" in call.end and call.end["hooks"] != (
            [call.token] if call.outcome == "ok" else []
        ):
            yield (
                "S11",
                f"{record.describe(call)} ended as {call.outcome}, and ran `after_commit` for "
                f"{call.end['hooks']}",
            )


def containers(record):
    """Where each item was put and taken is checked by `final_state`. This checks order, and that
    "empty" was true.
    """
    taken = {(op[1], op[2]): call for call, op in ops_of(record.applied, "take")}
    stays = defaultdict(
        list
    )  # For each box: when an item was surely in it, until when it surely still was, and the item.
    for call, (_, box, item) in ops_of(record.applied, "put"):
        stays[box].append(
            (call.known, taken[box, item].began if (box, item) in taken else math.inf, item)
        )
    for spans in stays.values():
        spans.sort()
    longest = {
        box: list(itertools.accumulate((span[1:] for span in spans), max))
        for box, spans in stays.items()
    }

    def stayed(box, began, ended):
        """An item that was in the box from before `began` until after `ended`, if there is one."""
        earlier = bisect.bisect_left(stays[box], (began,))
        return earlier and longest[box][earlier - 1][0] > ended and longest[box][earlier - 1][1]

    starts = {call.token: call.began for call in record.applied}
    for call, (_, box) in ops_of(record.applied, "empty"):
        record.examined["S5"] += 1
        # A take may have waited since before its item was put.
        puts = [starts.get(op[2], 0) for op in call.ops if op[0] == "take"]
        if item := stayed(box, max([call.began, *puts]), call.known):
            yield (
                "S5",
                f"{record.describe(call)} found {box} empty, though {item} was there throughout",
            )
    for call, (_, box, item) in ops_of(record.applied, "put"):
        if box.startswith("queue") and (box, item) in taken:
            record.examined["S6"] += 1
            if older := stayed(box, call.began, taken[box, item].known):
                yield "S6", f"{item} left {box} ahead of {older}, which was pushed before it"


def places(record: Record) -> Iterator[tuple[str, str]]:
    """Every call found a dock's items in the order in which they left it. `order` checks that the
    pushes can have committed in that order.
    """
    for call, (_, dock, place, item) in ops_of(record.applied, "place"):
        record.examined["S14"] += 1
        if (left := record.lines[dock].get(place)) != item:
            yield (
                "S14",
                f"{record.describe(call)} found {item} at {place} in {dock}, and not {left}",
            )
    kinds = Counter(call.kind for call in record.applied)
    record.notes.append(
        f"{kinds['ship']} calls pushed across hosts, and {kinds['retune']} changed the setting"
    )


def timers_and_jobs(record):
    armed = {op[1]: call.began + op[2] for call, op in ops_of(record.applied, "timer")}
    for call, (_, item) in ops_of(record.applied, "fired"):
        record.examined["S8"] += 1
        if call.known < armed.get(item, 0) - 0.001:
            yield "S8", f"the timer of {item} fired at least {armed[item] - call.known:.3f} s early"
    ends = {(op[1], op[2]): call.began + op[3] for call, op in ops_of(record.applied, "lease")}
    for call, (verb, job, *number) in ops_of(record.applied, "claim", "dead"):
        end = ends.get((job, number[0] - 1 if verb == "claim" else load.TRIES), 0)
        if call.known < end - 0.001:
            yield "S8", f"a lease on job {job} ended at least {end - call.known:.3f} s early"
    tries = defaultdict(list)
    for _, (_, job, number) in ops_of(record.applied, "claim"):
        tries[job].append(number)
    for job, numbers in tries.items():
        record.examined["S9"] += 1
        if sorted(numbers) != list(range(1, len(numbers) + 1)) or len(numbers) > load.TRIES:
            yield "S9", f"job {job} was claimed with the tries {sorted(numbers)}"
    for _, (verb, job, *number) in ops_of(record.applied, "finish", "dead"):
        if len(tries[job]) != (number[0] if verb == "finish" else load.TRIES):
            yield "S9", f"job {job} had {len(tries[job])} claims, and ended by: {verb} {number}"


def explains_full(record: Record, began: float, ended: float, message: str) -> bool:
    """Whether a fault was then filling the disk or the memory that the error names."""
    # The others believe a node's shortage for 3 s after it has died.
    details = (it for fault in record.faults_during(began - 3, ended) for it in fault["details"])
    fillings = (re.match(r"(?:full|fill the) (disk|memory)\D*(.*)", it) for it in details)
    return any(
        re.search(rf"{filling[1]} of node {node}\b", message)
        for filling in filter(None, fillings)
        for node in re.findall(r"\d+", filling[2])
    )


def errors(record):
    for event in record.events["full"]:
        pauses = (
            it for it in record.events["worker_paused"] if it["worker"] == event.get("worker")
        )
        began = min([it["began"] for it in pauses if event["at"] < it["at"] + 1] + [event["at"]])
        if not explains_full(record, began, event["at"], event["message"]):
            yield (
                "E2",
                f"at {event['at'] - record.start:.2f} s, no fault explains: {event['message']}",
            )
    for call in (call for call in record.calls.values() if call.end):
        promise = (
            "R1"
            if call.outcome == "NotFound"
            else "E5"
            if call.kind in ("oversized", "blobs")
            else "E2"
        )
        allowed = (
            {"Unreachable"}
            | OTHER_OUTCOMES.get(call.kind, set())
            | ({"Timeout", "InDoubt"} if call.begin["timeout"] else set())
        )
        if call.outcome == "Full" and call.kind not in ONLY_READ:
            if explains_full(record, call.began, call.ended, call.end["message"]):
                allowed.add("Full")
        if call.kind == "snapshot":
            promise = "S22"
            # A node renews its workers' leases, and each then has at least 5 s left.
            if record.faults_during(call.began - 1, call.ended) or record.was_paused(call, 5):
                allowed.add("SnapshotLost")
        record.examined[promise] += 1
        if call.outcome not in allowed and (call.outcome != "ok" or call.kind == "oversized"):
            yield (
                promise,
                f"{record.describe(call)} ended as {call.outcome}: {call.end.get('message')}",
            )


def doubts(record):
    for call in (call for call in record.calls.values() if call.answers):
        record.examined["E3"] += 1
        died = record.killed.get(call.worker, math.inf)
        answers = [
            said["answer"]
            for said in call.answers
            if said["at"] < died or "Forgotten" not in str(said["answer"])
        ]
        if len(set(answers)) > 1 or not all(isinstance(answer, bool) for answer in answers):
            yield "E3", f"{record.describe(call)} was resolved as {answers}"


def unreachable(record):
    for call in record.calls.values():
        record.examined["E4"] += 1
        if call.outcome == "Unreachable" and record.unexcused(
            call.worker, call.began - 1, call.ended
        ) == (call.began - 1, call.ended):
            yield (
                "E4",
                f"{record.describe(call)} was Unreachable after {call.ended - call.began:.1f} s: "
                f"{call.end['message']}",
            )


def deadlines(record):
    for call in (call for call in record.calls.values() if call.end and call.begin["timeout"]):
        record.examined["E6"] += 1
        overrun = call.ended - call.began - call.begin["timeout"]
        if (
            overrun > 1
            and overrun - record.stalled(call.began, call.ended) > 1
            and not record.was_paused(call)
        ):
            yield (
                "E6",
                f"{record.describe(call)} took {call.ended - call.began:.2f} s, with a timeout of "
                f"{call.begin['timeout']:.3f}",
            )


def parks_and_rings(record):
    rings = {
        call.begin["bell"]: call
        for call in record.calls.values()
        if call.kind == "ring" and call.outcome in ("ok", "open")
    }
    return [
        (call, rings[call.begin["bell"]])
        for call in record.calls.values()
        if call.kind == "park" and call.begin["bell"] in rings
    ]


def late_wakes(record):
    waits = []
    for park, ring in parks_and_rings(record):
        next_starts = [attempt["began"] for attempt in park.attempts[1:]] + [
            park.ended if park.end else record.events["load_ended"][0]["at"] + 60
        ]
        for attempt, rerun in zip(park.attempts, next_starts, strict=False):
            # A body that leaves its wait to a host returns. It may then commit with no rerun.
            stood = attempt["at"] < ring.began
            limit = WAKE_LIMIT + CALM_LIMIT * (
                park.outcome == "ok" and attempt is park.attempts[-1]
            )
            if (
                (attempt["ended"] == "unwound" or stood)
                and ring.end
                and (park.end or park.worker not in record.killed)
            ):
                began, ended = record.unexcused(
                    park.worker, min(rerun, max(attempt["at"], ring.ended)), rerun
                )
                waits.append(ended - began)
                if ended - began > limit and ended - began - record.stalled(began, ended) > limit:
                    yield (
                        "W1",
                        f"{ended - began:.2f} s to wake {park.begin['bell']}: "
                        f"{record.describe(park, began, ended)}",
                    )
    record.examined["W1"] += len(waits)
    record.notes.append(f"the slowest wake took {max(waits, default=0):.2f} s")


def needless_wakes(record):
    first_rung = {}
    for call in (call for call in record.calls.values() if call.kind == "ring"):
        first_rung.setdefault(call.begin["bell"], call.began)
    for park, _ in parks_and_rings(record):
        record.examined["W2"] += 1
        for earlier, attempt in zip(park.attempts, park.attempts[1:], strict=False):
            if attempt["began"] < first_rung[park.begin["bell"]] and attempt["reason"] == "woken":
                yield (
                    "W2",
                    f"{park.begin['bell']} was woken after {attempt['began'] - earlier['at']:.2f} "
                    f"s, by nothing: {record.describe(park, attempt['began'], attempt['at'])}",
                )
        if park.outcome == "ok" and park.ended < first_rung[park.begin["bell"]]:
            yield "S4", f"{record.describe(park)} got what no one had committed"


def kept(record):
    """A variable that is missing fails a call with `NotFound`, which `errors` reports. An export
    must import.
    """
    record.examined.update(
        R4=len(record.events["exported"]),
        R5=sum(bool(call.begin.get("closing")) for call in record.calls.values()),
    )
    if record.events["hoarded"] and not record.events["exported"]:
        yield "R4", "the paused worker could not import its export: see its log"


def reclaimed(record):
    for event in record.events["reclaimed"]:
        record.examined["R2"] += 1
        record.notes.append(
            f"with the workers {event['stage']}, garbage was gone in "
            f"{event['at'] - event['began']:.0f} s"
        )
        if (
            event["count"] is None
            or event["count"] > event["most"]
            or event["at"] - event["began"] > RECLAIM_LIMIT + 5
        ):
            yield (
                "R2",
                f"with the workers {event['stage']}, {event['count']} variables were left after 5 "
                f"minutes, and {event['most']} can be reached",
            )


def attempts(record):
    record.examined["G1"] += len(record.calls)
    most = max((len(call.attempts) for call in record.calls.values()), default=0)
    record.notes.append(f"the most attempts were {most}")
    for call in (call for call in record.calls.values() if len(call.attempts) > MOST_ATTEMPTS):
        began, ended = record.unexcused(call.worker, call.began, call.attempts[-1]["at"])
        if (
            count := sum(began <= attempt["began"] <= ended for attempt in call.attempts)
        ) > MOST_ATTEMPTS:
            yield "G1", f"{count} attempts: {record.describe(call)}"


def delays(record):
    """A call may take 2 s, or 10 s beside one failed node, a heavy load or starved cores. A fault
    that excuses it restarts the clock.
    """
    slowest = 0
    for call in record.calls.values():
        record.examined["G2"] += 1
        if (
            call.outcome == "open"
            and call.worker not in record.killed
            and not call.begin.get("held")
        ):
            yield "G2", f"it never ended: {record.describe(call)}"
        elif call.end and call.kind != "park" and call.ended - call.began > CALM_LIMIT:
            began, ended = record.unexcused(call.worker, call.began, call.ended)
            is_troubled = record.events["run"][0]["heavy"] or record.was_starved(began, ended)
            is_troubled |= any(
                began < fault["mended"] for fault in record.faults_during(began, ended)
            )
            slowest = max(slowest, ended - began)
            limit = TROUBLED_LIMIT if is_troubled else CALM_LIMIT
            if call.kind == "join_crowd":  # It rightly waits its turn behind the crowd.
                limit = CROWD_LIMIT
            if ended - began - record.stalled(began, ended) > limit:
                follows_a_cut = began > call.began and any(
                    fault["mended"] == began for fault in record.events["fault"]
                )
                yield (
                    "O7" if follows_a_cut else "G2",
                    f"{ended - began:.2f} s and {len(call.attempts)} attempts: "
                    f"{record.describe(call, began, ended)}",
                )
    record.examined["O7"] += sum(bool(fault["cut_off"]) for fault in record.events["fault"])
    record.notes.append(
        f"the slowest call took {slowest:.1f} s" if slowest else f"no call took {CALM_LIMIT} s"
    )


def overload(record):
    """While it is not excused, each flooding worker commits something in any 10 s, and its backlog
    is gone 30 s after the load.
    """
    for worker in {event["worker"] for event in record.events["flood"]}:
        firsts = {}
        for event in (event for event in record.events["flood"] if event["worker"] == worker):
            firsts.setdefault(event["commits"], event["at"])
        times = list(firsts.values())
        record.examined["G3"] += max(firsts)
        for began, ended in (
            record.unexcused(worker, *span)
            for span in zip(times, times[1:], strict=False)
            if span[1] - span[0] > TROUBLED_LIMIT
        ):
            if ended - began > TROUBLED_LIMIT:
                yield (
                    "G3",
                    f"flooding worker {worker} committed nothing for {ended - began:.1f} s, from "
                    f"{began - record.start:.1f} s",
                )
        if times[-1] > record.events["load_ended"][0]["at"] + 30:
            yield "G3", f"flooding worker {worker} still had a backlog 30 s after the load"


def crowds(record):
    """While it is not excused, a woken crowd is through in a minute, and never stops for 10 s."""
    waves = defaultdict(list)
    for event in record.events["crowd"]:
        waves[event["worker"], event["began"]].append(event)
    for (worker, began), events in waves.items():
        record.examined["G3"] += 1
        spans = [(CROWD_LIMIT, began, events[-1]["at"], "was not through after")]
        for pending, alike in itertools.groupby(events, lambda event: event["pending"]):
            times = [event["at"] for event in alike]
            spans.append((TROUBLED_LIMIT, times[0], times[-1], f"stood at {pending} calls for"))
        for limit, *span, what in spans:
            first, last = record.unexcused(worker, *span)
            if last - first > limit:
                yield "G3", f"the crowd of {began - record.start:.1f} s {what} {last - first:.0f} s"


def crashes(record):
    yield from (("O1", event["line"].strip()[:300]) for event in record.events["panic"])


def recovery(record):
    for event in record.events["recovery"]:
        record.examined["O2"] += 1
        if event["status"]:
            yield (
                "O2",
                f"not healthy {event['at'] - event['mended']:.0f} s after {event['name']} "
                f"{event['details']}: {event['status'].get('problems') or event['status']}",
            )
        record.examined["O6"] += any("new address" in detail for detail in event["details"])


def operations(record):
    """What `check.py` expected of a command or a process as it went, and that a backup fails only
    amid a fault.
    """
    for event in record.events["expected"]:
        record.examined[event["promise"]] += 1
        if event["complaint"]:
            yield event["promise"], f"at {event['at'] - record.start:.1f} s, {event['complaint']}"
    for backup in record.events["backup"]:
        record.examined["O5"] += 1
        if backup["error"] and not record.faults_during(backup["began"] - 2, backup["at"]):
            yield (
                "O5",
                f"{backup['file']} failed at {backup['began'] - record.start:.1f} s, with no "
                f"fault: {backup['error']}",
            )


# These need the fate of every call, which only the final state settles.
NEED_FATES = [receipts, backups, versions, one_state, containers, places, timers_and_jobs]
NEED_FATES += [laters.one_result, laters.sums]
# These depend on how fast the machine is, so a run with `--untimed` leaves them out.
NEED_TIME = [unreachable, deadlines, attempts, delays, recovery]
CHECKS = [
    *NEED_FATES,
    order,
    final_state,
    results,
    errors,
    doubts,
    unreachable,
    deadlines,
    late_wakes,
    needless_wakes,
    kept,
    reclaimed,
    attempts,
    delays,
    overload,
    crowds,
    crashes,
    recovery,
    operations,
]


def report(folder, shown=4):
    """Prints a verdict for each promise. Returns whether all held."""
    record, broken = Record(read_events(folder)), defaultdict(list)
    (run,) = record.events["run"]
    skipped = NEED_FATES * (not record.final) + NEED_TIME * run["untimed"]
    checks = [check for check in CHECKS if check not in skipped]
    if run.get("contention"):  # That load has a record and checks of its own.
        checks = [crashes, recovery, operations]
    for check in checks:
        for promise, complaint in check(record):
            broken[promise].append(complaint)
    listed = re.findall(
        r"^\| ([A-Z]\d+) \| (.*?) \|.*\| (.*) \|$",
        Path(__file__).with_name("PROMISES-LIST.md").read_text(),
        re.M,
    )
    for promise, text, covered_by in listed:
        is_covered = not covered_by.startswith("not ") and not run.get("contention")
        if broken[promise] or record.examined[promise] or is_covered:
            verdict = (
                f"BROKEN {len(broken[promise])} times"
                if broken[promise]
                else f"held for {record.examined[promise]}"
                if record.examined[promise]
                else "untested"
            )
            print(f"{promise:4}{verdict:19}{textwrap.shorten(text, 96, placeholder=' ...')}")
            for complaint in broken[promise][:shown]:
                print(f"      {complaint[:500]}")
    totals = dict(
        calls=len(record.calls),
        attempts=len(record.events["attempt"]),
        outcomes=Counter(call.outcome for call in record.calls.values()),
        flood_commits=sum(
            {event["worker"]: event["commits"] for event in record.events["flood"]}.values()
        ),
        faults=Counter(fault["name"] for fault in record.events["fault"]),
        disks_that_lost_unflushed_writes=sum(
            event["lost_unflushed"] for event in record.events["power_loss"]
        ),
        workers_killed=len(record.killed),
        workers_paused=len(record.events["worker_paused"]),
    )
    if run.get("contention"):
        faults = record.events["fault"], record.events["recovery"]
        explains = functools.partial(explains_full, record)
        if not contention.report(Path(folder) / "contention", *faults, run["untimed"], explains):
            broken["contention"].append("see its violations")
    else:
        print(json.dumps(totals), "; ".join(record.notes), sep="\n")
    for what, times in Counter(event["what"] for event in record.events["unreached"]).items():
        print(f"NOT REACHED {times} times: {what}")
    failures = " ".join(promise for promise in broken if broken[promise])
    print(
        f"seed {record.events['run'][0]['seed']}: "
        + (f"broken: {failures}" if failures else "every promise that was tested held")
    )
    return not failures


if __name__ == "__main__":
    sys.exit(0 if report(sys.argv[1], shown=int(sys.argv[2]) if sys.argv[2:] else 4) else 1)
