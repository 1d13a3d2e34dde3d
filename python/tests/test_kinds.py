"""Each kind against a sequential model, under concurrency, and that each is reclaimed.

Every transaction also pushes what it did and saw onto a queue, whose order is that of the commits.
A push reads nothing, so it hides no missing conflict.
"""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import eventually

import tessel

RETRIED = "retried"


class Blocked(Exception):
    pass


def require(condition):
    if not condition:
        raise Blocked


class Counter:
    calls = {"add": "n", "take": "n", "get": ""}

    def __init__(self):
        self.count = 0

    def add(self, amount):
        self.count += amount

    def take(self, amount):
        require(self.count >= amount)
        self.count -= amount

    def get(self):
        return self.count


class Sem(Counter):
    calls = {"signal": "n", "wait": "n", "available": ""}
    signal, wait, available = Counter.add, Counter.take, Counter.get


class Queue:
    calls, capacity = {"push": "v", "pop": "", "peek": "", "len": ""}, 3

    def __init__(self):
        self.held = []

    def push(self, item):
        require(len(self.held) < self.capacity)
        self.held.append(item)

    def peek(self):
        require(self.held)
        return self.held[0]

    def pop(self):
        require(self.held)
        return self.held.pop(0)

    def len(self):
        return len(self.held)

    def is_empty(self):
        return not self.held


class Bag(Queue):
    """A bag may give any item, so all are alike here."""

    calls, capacity = {"put": "0", "take": "", "len": ""}, 10**9
    put, take = Queue.push, Queue.pop


class MVar(Queue):
    calls, capacity = {"put": "v", "take": "", "read": "", "is_empty": ""}, 1
    put, take, read = Queue.push, Queue.pop, Queue.peek


class Chan(Queue):
    calls, capacity = {"write": "v", "read": "", "peek": "", "is_empty": ""}, 10**9
    write, read = Queue.push, Queue.pop


class Map(dict):
    calls = dict(insert="nv", remove="n", get="n", contains="n", wait_for="n", len="", items="")
    contains, len = dict.__contains__, dict.__len__

    def insert(self, key, value):
        before, self[key] = self.get(key), value
        return before

    def remove(self, key):
        return self.pop(key, None)

    def wait_for(self, key):
        require(key in self)
        return self[key]

    def items(self):
        return sorted(map(list, super().items()))


def draw(rng, model):
    verb = rng.choice(list(model.calls))
    choices = {"n": range(4), "v": [None, *range(9)], "0": [0]}
    return verb, [rng.choice(choices[letter]) for letter in model.calls[verb]]


def perform(tx, subject, log, calls):
    def one(verb, args):
        seen = tx.or_else(lambda tx: getattr(subject, verb)(tx, *args), lambda tx: RETRIED)
        return verb, args, sorted(seen) if verb == "items" else seen

    log.push(tx, [one(*call) for call in calls])


@pytest.mark.parametrize("model", [Counter, Sem, Queue, Bag, MVar, Chan, Map])
def test_a_kind_behaves_as_its_model(t, cluster, model):
    args = {Sem: [0], Queue: [3]}.get(model, [])
    subject, log = getattr(t, model.__name__.lower())(*args), t.queue(host=t.hosts()[1])

    def work(seed):
        rng = random.Random(seed)
        with tessel.connect(cluster.addresses[seed % 3]) as own:
            for _ in range(25):
                own.atomically(perform, subject, log, [draw(rng, model) for _ in range(2)])

    with ThreadPoolExecutor(6) as threads:
        list(threads.map(work, range(6)))

    state, history = model(), t.atomically(lambda tx: [log.pop(tx) for _ in range(log.len(tx))])
    assert len(history) == 150
    for verb, args, seen in sum(history, []):
        try:
            assert seen == getattr(state, verb)(*args), (verb, args)
        except Blocked:
            assert seen == RETRIED, (verb, args)


def test_an_array_is_indexed_like_a_list(t):
    array, counters = t.array(10**7, (0, 0)), t.counters(3, 5)
    t.atomically(array[-1].write, (1, 2))
    cells = [array[0], counters[2], array[10**7 - 1]]
    assert t.atomically(lambda tx: tx.read_many(cells)) == [(0, 0), 5, (1, 2)]
    assert (len(array), len(list(counters))) == (10**7, 3)
    with pytest.raises(IndexError):
        array[10**7]


def test_a_map_is_gone_through_by_pages(t):
    map, entries = t.map(), {(key, "x"): key for key in range(2500)}
    t.atomically(lambda tx: [map.insert(tx, *entry) for entry in entries.items()])
    seen, cursor = t.atomically(map.page)
    while cursor is not None:
        page, cursor = t.atomically(map.page, cursor)
        seen += page
    assert sorted(seen) == list(entries.items())


def test_each_reader_of_a_broadcast_gets_what_came_after_it(t):
    news = t.chan(broadcast=True, of=tuple)
    early = t.atomically(news.dup)
    t.atomically(news.write, (1,))
    late, twin = t.atomically(news.dup), t.atomically(early.fork)
    t.atomically(news.write, (2,))
    assert [t.atomically(it.read) for it in (early, early, late, twin)] == [(1,), (2,), (2,), (1,)]


def test_each_kind_is_kept_while_python_holds_it_and_then_reclaimed(lone):
    def live():
        return lone.ask("status")["live_variables"]

    with tessel.connect(lone.address) as t:
        before = live()
        held = [t.var(0), t.counter(), t.bag(), t.queue(2), t.mvar(), t.sem(), t.map(), t.chan()]
        element = t.array(9, "kept by its element")[3]
        inner = t.atomically(t.var([t.var("kept once read")]).read)[0]
        text = t.export(t.var("kept by its export"))
        # The channel is three variables, and the export two.
        kept = len(held) + 2 + 2 + 2
        eventually(lambda: live() == before + kept)
        for var in (element, inner, t.import_(text)):
            assert t.atomically(var.read).startswith("kept")
        del held, element, inner, var
        eventually(lambda: live() == before + 2)
        with pytest.raises(tessel.NotFound):
            t.import_(text[:-1] + ("1" if text.endswith("0") else "0"))


def test_a_handle_outlasts_its_connection_and_later_ones_do_not_pile_up(lone):
    def status():
        return lone.ask("status")

    def outlast_garbage():
        with tessel.connect(lone.address) as t:
            t.var("garbage")
        eventually(lambda: status()["live_variables"] == 1)

    with tessel.connect(lone.address) as t:
        kept = t.var("kept")
    for _ in range(3):
        outlast_garbage()
    for _ in range(20):
        with tessel.connect(lone.address) as t:
            assert t.atomically(kept.read) == "kept"
    eventually(lambda: sum(node["gateway"]["workers"] for node in status()["nodes"]) <= 2)
    del kept
    eventually(lambda: status()["live_variables"] == 0)


def test_a_deduction_that_is_short_takes_the_other_branch(t):
    stock = t.counter(3)

    def sell(tx):
        return tx.or_else(lambda tx: tx.deduct(stock, 2), lambda tx: "short")

    assert [t.atomically(sell), t.atomically(sell), t.atomically(stock.get)] == [None, "short", 1]
