"""`--feed`: a consumer of the load's variables and a continuous backup, both often killed.

The consumer journals each transaction, and then saves its position in a transaction that also
counts it. Meanwhile the check takes snapshots, and in the end replays the journal from the first.
"""

import json
import math
import os
import random
import re
import subprocess
import sys
import time
import zlib
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import load
from cluster import TESSEL

import tessel

CONSUMER, TALLY, KEEP_BYTES = "audit", "feed-tally", 1 << 30
ITEMS = tessel.TBag | tessel.TBoundedBag | tessel.TQueue
#: The steps of faults after which a host may keep less than `KEEP_BYTES`.
FILLING = re.compile("(full|fill the) (disk|memory)")
#: The reasons for `FeedLost` that only an override can bring about.
LOST_HISTORY = re.compile("an override|has dropped it|has lost its part|an earlier state")


def followed(part: Any) -> Iterator[tessel.Handle]:
    """The handles in the load's world that a snapshot can read whole."""
    if isinstance(part, dict | list):
        for inner in part.values() if isinstance(part, dict) else part:
            yield from followed(inner)
    elif isinstance(part, tessel.TArray):
        yield from [part] * (len(part) < load.TASKS)
    elif not isinstance(part, tessel.TWorkQueue):
        yield part


def digest(value: Any) -> str:
    text = repr(value)
    return text if len(text) < 100 else f"#{zlib.crc32(text.encode())}"


def places(variable: str, key: Any, value: Any) -> dict[str, str]:
    """A record's fields can change one by one, so each is a place of its own."""
    fields = value if variable.startswith("record-map") else {None: value}
    return {f"{variable} {key!r} {field}": digest(it) for field, it in fields.items()}


def contents(snapshot: tessel.Snapshot, handle: Any) -> dict[str, Any]:
    if isinstance(handle, ITEMS):
        return Counter(f"{handle.id} {digest(item)}" for item in snapshot.scan(handle))
    if isinstance(handle, tessel.TMap | tessel.TArray):
        entries = [places(handle.id, key, value) for key, value in snapshot.scan(handle)]
        return {place: it for entry in entries for place, it in entry.items()}
    if isinstance(handle, tessel.TMVar) and handle.is_empty(snapshot):
        return {}
    return places(handle.id, None, snapshot.read(handle))


def steps(change: tessel.Change) -> list[tuple[str, str, Any]]:
    if change.op in ("put", "take"):
        return [(change.op, f"{change.variable} {digest(change.value)}", None)]
    value = change.old if change.op == "remove" else change.value
    changed = places(change.variable, change.key, {change.field: value} if change.field else value)
    return [(change.op, place, it) for place, it in changed.items()]


def consume(path: str) -> None:
    t = load.persist(tessel.connect)
    world, tally = load.persist(t.lookup, "world"), load.persist(t.lookup, TALLY)
    feed = load.persist(t.feed, CONSUMER, list(followed(load.persist(t.atomically, world.read))))

    def count(tx: tessel.Tx, transactions: list[tessel.Transaction]) -> None:
        tally.add(tx, len(transactions))
        feed.save_in(tx, transactions[-1].position)

    with open(path, "w") as journal:
        while True:
            start, transactions = feed.position(), []
            with suppress(tessel.Timeout):
                transactions = feed.next(timeout=2)
            given = [
                [it.position, [s for c in it.changes for s in steps(c)]] for it in transactions
            ]
            print(json.dumps([start, given, feed.position()]), file=journal, flush=True)
            if transactions:
                load.persist(t.atomically, count, transactions)


def faults_in(batches: list[Any], snapshots: list[Any], tally: int | None) -> Iterator[str]:
    """Each batch is a position, the transactions given after it, and the next position."""
    known = {position: changes for _, given, _ in batches for position, changes in given}
    order = sorted(known.items())
    for start, given, end in batches:
        if [tuple(it) for it in given] != [it for it in order if start < it[0] <= end]:
            yield f"the feed from {start} to {end} was out of order, or not always the same"
    if tally is not None and tally != len(order):
        yield f"transactions that saved the position counted {tally} of {len(order)}"
    (start, state), *later = snapshots
    state = dict(state)
    for end, expected in later:
        for op, place, value in (step for at, it in order if start < at <= end for step in it):
            if op in ("put", "take"):
                value = state.get(place, 0) + (1 if op == "put" else -1)
            state[place] = value
            if op == "remove" or value == 0:
                del state[place]
        if wrong := [it for it in state.keys() | expected if state.get(it) != expected.get(it)]:
            yield f"the replay differs from the snapshot at {end} in {wrong[:3]}"
        start = end


def may_lose(log: str, faults: list[dict[str, Any]], first_override: float) -> bool:
    """Whether each loss of the consumer gives a reason that had by then been brought about."""
    fillings = (it["began"] for it in faults if any(map(FILLING.match, it["details"])))
    first_filling = min(fillings, default=math.inf)

    def allowed_from(reason: str) -> float:
        if "fell further behind" in reason:
            return first_filling
        return first_override if LOST_HISTORY.search(reason) else math.inf

    losses = re.findall(r"FeedLost at ([\d.]+): (.*)", log)
    return bool(losses) and all(allowed_from(reason) < float(at) for at, reason in losses)


class Audit:
    def __init__(self, run: Any) -> None:
        self.run, self.snapshots, self.starts = run, [], 0
        self.t = load.persist(tessel.connect, run.cluster.addresses())
        world = load.persist(self.t.atomically, lambda tx: tx.lookup("world").read(tx))
        self.handles = list(followed(world))
        load.persist(self.t.atomically, lambda tx: tx.register(TALLY, tx.counter()))
        load.persist(self.t.feed, CONSUMER, self.handles, keep_bytes=KEEP_BYTES).close()
        while not self.take_snapshot():
            pass
        self.consumer, self.backup = self.start_consumer(), self.start_backup()

    def start(self, name: str, role: str, *command: Any) -> subprocess.Popen[bytes]:
        cluster = self.run.cluster
        env = os.environ | cluster.identity(role)
        env["TESSEL_ADDRESS"] = ",".join(cluster.addresses())
        with open(self.run.folder / f"{name}.log", "a") as log:
            return subprocess.Popen(command, env=env, stdout=log, stderr=log)

    def start_consumer(self) -> subprocess.Popen[bytes]:
        self.starts += 1
        journal = self.run.folder / f"consumer{self.starts}.feed"
        return self.start("consumer", "worker", sys.executable, __file__, journal)

    def start_backup(self) -> subprocess.Popen[bytes]:
        words = ["--follow", "--keep", str(KEEP_BYTES), "--timeout", "90"]
        folder = self.run.scratch / "followed"
        return self.start("follower", "operator", TESSEL, "backup", folder, *words)

    def take_snapshot(self) -> bool:
        with suppress(tessel.Unreachable, tessel.SnapshotLost), self.t.snapshot() as snapshot:
            state = {}
            for handle in self.handles:
                state |= contents(snapshot, handle)
            self.snapshots.append((snapshot.position(), state))
            return True
        return False

    def trouble(self) -> None:
        rng = random.Random(self.run.options.seed + 2)
        while not self.run.is_over.wait(rng.uniform(0.5, 3)):
            self.take_snapshot()
            if rng.random() < 0.7:
                self.consumer.kill()
                self.consumer.wait()
                self.consumer = self.start_consumer()
            else:
                self.backup.kill()
                self.backup.wait()
                self.backup = self.start_backup()

    def batches(self) -> list[Any]:
        journals = [path.read_text() for path in Path(self.run.folder).glob("consumer*.feed")]
        return [json.loads(line) for text in journals for line in text.split("\n")[:-1]]

    def judge(self, faults: list[dict[str, Any]]) -> None:
        """Call it once the load has stopped. Timers may still fire."""
        deadline = time.monotonic() + self.run.call_limit
        while not self.take_snapshot() and time.monotonic() < deadline:
            pass
        self.consumer.kill()
        self.consumer.wait()
        self.consumer = self.start_consumer()
        while True:
            tally = load.persist(self.t.atomically, lambda tx: tx.lookup(TALLY).get(tx))
            batches = self.batches()
            reached = max((end for _, _, end in batches), default="")
            is_counted = tally >= len({it[0] for _, given, _ in batches for it in given})
            has_caught_up = reached >= self.snapshots[-1][0] and is_counted
            if has_caught_up or self.consumer.poll() is not None or time.monotonic() > deadline:
                break
            time.sleep(0.2)
        self.consumer.kill()
        self.consumer.wait()
        said = (self.run.folder / "consumer.log").read_text()
        if may_lose(said, faults, self.run.cluster.first_override):
            self.run.record("unreached", what="the feed after its consumer was rightly lost")
        else:
            has_kept_up = has_caught_up and "FeedLost" not in said
            self.run.expect("F2", has_kept_up, f"the consumer did not keep up: {said[-400:]}")
        snapshots = self.snapshots[:1] + [it for it in self.snapshots[1:] if it[0] <= reached]
        found = list(faults_in(batches, snapshots, tally if has_caught_up else None))
        for fault in found + [None] * len(snapshots[1:]):
            self.run.expect("F1", not fault, fault)
        self.stop_backup(deadline)
        self.clear_up()

    def stop_backup(self, deadline: float) -> None:
        """Leaves the folder to be judged as a backup that has all that was acknowledged."""
        began, head = time.monotonic(), self.run.scratch / "followed/head"
        self.backup.kill()
        self.backup.wait()
        self.backup, flushes = self.start_backup(), set()
        while len(flushes) < 5 and self.backup.poll() is None and time.monotonic() < deadline:
            flushes.add(head.exists() and head.read_bytes())
            time.sleep(0.1)
        self.backup.terminate()
        code, said = self.backup.wait(), (self.run.folder / "follower.log").read_text()[-400:]
        self.run.expect("F3", code == 0, f"`backup --follow` ended with {code}: {said}")
        self.run.record("backup", file="followed", began=began, error=said if code else None)

    def clear_up(self) -> None:
        """Leaves no variable behind, since the check counts them."""
        for name in load.persist(self.t.names, "tessel/feed/"):
            load.persist(self.t.drop_feed, name.removeprefix("tessel/feed/"))
        load.persist(self.t.unregister, TALLY)
        self.handles.clear()
        self.t.close()


if __name__ == "__main__":
    try:
        consume(sys.argv[1])
    except tessel.FeedLost as error:
        sys.exit(f"FeedLost at {time.monotonic()}: {error}")
