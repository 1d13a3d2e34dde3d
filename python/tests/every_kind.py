"""A variable of each kind, random calls on them, and a mirror of them that the feed keeps."""

import copy
import random
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import tessel

Handles = dict[str, Any]
State = dict[str, Any]
Step = Callable[[tessel.Tx], Any]

SINGLES = ("var", "copied", "mvar", "counter", "sem")
MAPS = ("array", "counters", "map", "spread_map", "records", "ordered")
BAGS = ("bag", "bounded_bag")
WORK_QUEUES = ("jobs", "one_try_jobs")
STATES = ("ready", "delayed", "leased", "dead")


def create(t: tessel.Tessel) -> Handles:
    hosts = t.hosts()
    handles = {
        "var": t.var(0, host=hosts[0]),
        "copied": t.copied(hosts, 0),
        "mvar": t.mvar(host=hosts[len(hosts) // 2]),
        "counter": t.counter(host=hosts[-1]),
        "sem": t.sem(1),
        "array": t.array(4, 0),
        "counters": t.spread_counters(hosts, 4, 0),
        "map": t.map(host=hosts[len(hosts) // 2]),
        "spread_map": t.spread_map(hosts),
        "records": t.spread_record_map(hosts, ["count", "held"]),
        "ordered": t.ordered_map(indexes={"sku": ["sku"]}),
        "queue": t.queue(host=hosts[-1]),
        "bag": t.bag(host=hosts[0]),
        "bounded_bag": t.bounded_bag(3),
        "jobs": t.work_queue(2, host=hosts[len(hosts) // 2]),
        "one_try_jobs": t.work_queue(1, host=hosts[-1]),
    }
    t.register("all", t.var(handles))
    return handles


def look_up(t: tessel.Tessel) -> Handles:
    return t.atomically(t.lookup("all").read)


def jobs_of(s: Any, queue: Any) -> dict[str, Any]:
    jobs = {}
    for state in STATES:
        page, cursor = queue.page(s, state)
        while cursor is not None:
            more, cursor = queue.page(s, state, cursor)
            page += more
        jobs |= {it.id: {"job": it.job, "state": it.state, "tries": it.tries} for it in page}
    return jobs


def state_of(s: Any, h: Handles) -> State:
    return {
        "var": h["var"].read(s),
        "copied": h["copied"].read(s),
        "mvar": None if h["mvar"].is_empty(s) else h["mvar"].read(s),
        "counter": h["counter"].get(s),
        "sem": h["sem"].available(s),
        "queue": list(s.scan(h["queue"])),
        "letters": [list(s.scan(h[name].dead_letters)) for name in WORK_QUEUES],
        **{name: dict(s.scan(h[name])) for name in MAPS},
        **{name: sorted(s.scan(h[name])) for name in BAGS},
        **{name: jobs_of(s, h[name]) for name in WORK_QUEUES},
    }


def random_step(h: Handles, dice: random.Random) -> Step:
    unique, n, key = f"{dice.getrandbits(48):x}", dice.randrange(4), dice.choice("abcd")
    delay, field = dice.choice([0.01, 0.1, 3600]), dice.choice(["count", "held"])
    bag, jobs = h[dice.choice(BAGS)], h[dice.choice(WORK_QUEUES)]
    table = h[dice.choice(["map", "spread_map", "records", "records", "ordered"])]
    records = h["records"]
    expiring = records if table is h["ordered"] else table

    def if_there(table: Any, step: Step) -> Step:
        return lambda tx: table.contains(tx, key) and step(tx)

    def on_job(state: str, step: Callable[[tessel.Tx, str], Any]) -> Step:
        return lambda tx: [step(tx, it.id) for it in jobs.page(tx, state)[0][n : n + 1]]

    steps: list[Step] = [
        lambda tx: h["var"].write(tx, [h["copied"].read(tx), unique]),
        lambda tx: h["copied"].write(tx, n),
        lambda tx: tx.or_else(h["mvar"].take, lambda tx: h["mvar"].put(tx, unique)),
        lambda tx: h["counter"].add(tx, n),
        lambda tx: h["counter"].take(tx, n),
        lambda tx: tx.or_else(h["sem"].wait, h["sem"].signal),
        lambda tx: h["array"][n].write(tx, key),
        lambda tx: h["counters"].at(tx, n).add(tx, 1),
        lambda tx: table.insert(tx, key, {"sku": field, "count": n, "held": n % 2}),
        lambda tx: records.insert(tx, key, {"sku": field, "count": n, "held": 0}),
        lambda tx: table.remove(tx, key),
        if_there(expiring, lambda tx: expiring.expire(tx, key, delay)),
        if_there(records, lambda tx: records.add(tx, key, field, n)),
        if_there(records, lambda tx: records.take(tx, key, field, n)),
        if_there(
            records, lambda tx: [records.add(tx, key, field, 1), records.expire(tx, key, delay)]
        ),
        lambda tx: h["queue"].push(tx, key),
        lambda tx: h["queue"].put_later(tx, key, delay),
        lambda tx: bag.put(tx, h["queue"].pop(tx)),
        lambda tx: bag.put(tx, key),
        bag.take,
        lambda tx: jobs.put(tx, unique),
        lambda tx: jobs.submit(tx, unique, id=key, priority=n),
        lambda tx: jobs.submit(tx, unique, due=delay),
        lambda tx: jobs.submit(tx, unique, group=key),
        lambda tx: jobs.cancel(tx, key),
        lambda tx: jobs.claim(tx, delay),
        lambda tx: jobs.claim(tx, 60).lease.finish(tx),
        lambda tx: jobs.claim(tx, 60).lease.fail(tx, "no", backoff=0.01),
        lambda tx: jobs.claim(tx, 60).lease.put_off(tx, delay),
        lambda tx: jobs.claim(tx, 60).lease.put_back(tx, delay),
        on_job("dead", jobs.revive),
        on_job("dead", jobs.cancel),
        on_job("dead", lambda tx, id: jobs.set_priority(tx, id, n)),
        on_job("delayed", lambda tx, id: jobs.set_priority(tx, id, n)),
        on_job("delayed", lambda tx, id: jobs.reschedule(tx, id, delay)),
        lambda tx: jobs.put_later(tx, unique, delay),
        lambda tx: jobs.dead_letters.push(tx, unique),
        lambda tx: jobs.dead_letters.put_later(tx, unique, delay),
        jobs.dead_letters.pop,
    ]
    return dice.choice(steps)


def random_call(h: Handles, dice: random.Random) -> Step:
    """A few steps in one transaction. It leaves out any that would wait, or is refused."""
    steps = [random_step(h, dice) for _ in range(dice.randint(1, 4))]

    def body(tx: tessel.Tx) -> None:
        for step in steps:
            with suppress(tessel.Misuse):
                tx.or_else(step, lambda tx: None)

    return body


class Mirror:
    """A snapshot's state, with the feed's later changes."""

    def __init__(self, handles: Handles, state: State, feed: tessel.Feed) -> None:
        self.names = {handle.id: name for name, handle in handles.items()}
        self.state, self.feed = copy.deepcopy(state), feed
        self.unread: list[tessel.Transaction] = []

    def check(self, position: str, expected: State) -> None:
        """Goes on to a position, which some transaction must follow, and compares the states."""
        while True:
            self.unread = self.unread or self.feed.next(timeout=90)[::-1]
            if self.unread[-1].position > position:
                break
            for change in self.unread.pop().changes:
                self.apply(self.names[change.variable], change)
        for name in self.names.values():
            ours, theirs = self.state[name], expected[name]
            if isinstance(ours, dict):
                keys = [key for key in ours | theirs if ours.get(key) != theirs.get(key)]
                ours, theirs = ({key: it.get(key) for key in keys} for it in (ours, theirs))
            assert ours == theirs, f"the feed has {ours} in {name}, and a snapshot has {theirs}"

    def apply(self, name: str, change: tessel.Change) -> None:
        held = self.state[name]
        if name in SINGLES:
            assert change.old == held
            self.state[name] = change.value
        elif name in WORK_QUEUES and change.op == "put":
            held[change.key] = {"job": change.value, "state": "ready", "tries": 0}
        elif name in WORK_QUEUES and change.op == "take":
            assert held.pop(change.key)["job"] == change.value
        elif change.op == "put":
            self.state[name] = (sorted if name in BAGS else list)([*held, change.value])
        elif change.op == "take":
            held.remove(change.value)
        elif change.field:
            assert change.old == held[change.key][change.field]
            held[change.key][change.field] = change.value
        else:
            assert change.old == held.pop(change.key, None)
            if change.op == "set":
                held[change.key] = change.value
