"""What a transaction means, in the blocking form."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import eventually

import tessel


def move(tx, source, target, count):
    stock = tx.read(source)
    tx.check(stock >= count)
    tx.write(source, stock - count)
    tx.write(target, tx.read(target) + count)


def values(t, *cells):
    return t.atomically(lambda tx: tx.read_many(cells))


def test_threads_move_stock_between_hosts_and_no_body_sees_half_a_move(t):
    bins = [t.var(100, host=host) for host in t.hosts()[:3]]  # Other tests may have added hosts.
    assert [bin.host for bin in bins] == t.hosts()[:3]
    totals = set()

    def work(seat):
        for _ in range(25):
            t.atomically(move, bins[seat % 3], bins[(seat + 1) % 3], count=1)
            t.atomically(lambda tx: totals.add(sum(tx.read(bin) for bin in bins)))

    with ThreadPoolExecutor(6) as threads:
        list(threads.map(work, range(6)))
    assert (values(t, *bins), totals) == ([100] * 3, {300})


def test_an_attempt_says_why_it_runs(t):
    gate, other, reasons = t.var(0), t.var(0), []

    def body(tx):
        seen = tx.read(gate)
        reasons.append((tx.attempt, tx.reason))
        tx.check(seen)
        if seen == 1:
            threads.submit(t.atomically, gate.write, 2).result()
        tx.write(other, seen)

    with ThreadPoolExecutor(2) as threads:
        call = threads.submit(t.atomically, body)
        eventually(lambda: reasons)
        t.atomically(gate.write, 1)
        call.result()
    assert [attempt for attempt, _ in reasons] == [1, 2, 3]
    assert (reasons[0][1], reasons[1][1], reasons[2][1]) == ("first", "woken", "conflict")


def test_an_exception_applies_nothing_and_reaches_the_caller(t):
    a, b, error = t.var(1), t.var(0), KeyError("mine")

    def body(tx):
        move(tx, a, b, 1)
        raise error

    with pytest.raises(KeyError) as raised:
        t.atomically(body)
    assert raised.value is error
    assert values(t, a, b) == [1, 0]


def test_a_swallowed_retry_still_cannot_commit(t):
    a = t.var(0)

    def body(tx):
        try:
            tx.check(tx.read(a))
        except Exception:
            tx.write(a, "committed")

    with pytest.raises(tessel.Timeout):
        t.atomically(body, timeout=0.3)
    assert values(t, a) == [0]


def test_an_abandoned_branch_leaves_neither_writes_nor_actions(t):
    a, done = t.var(0), []

    def attempt(number, end):
        def branch(tx):
            tx.modify(a, lambda total: total + number)
            tx.after_commit(done.append, number)
            return end(tx)

        return branch

    def body(tx):
        tx.or_else(attempt(1, tessel.Tx.retry), attempt(2, tessel.Tx.retry), attempt(4, id))
        return tx.catch(attempt(8, lambda tx: 1 / 0), lambda tx, error: type(error))

    assert t.atomically(body) is ZeroDivisionError
    assert (values(t, a), done) == ([4], [4])


def test_a_retry_passes_through_catch(t):
    bag = t.bag()
    caught = lambda tx: tx.catch(bag.take, lambda tx, error: "caught")  # noqa: E731
    assert t.atomically(lambda tx: tx.or_else(caught, lambda tx: "retried")) == "retried"


def test_a_failed_action_does_not_pass_for_a_failed_commit(t, caplog):
    a, done = t.var(0), []

    def body(tx):
        tx.write(a, 1)
        tx.after_commit(t.lookup, "no such name")
        tx.after_commit(lambda: done.append(t.atomically(a.read)))

    t.atomically(body)
    assert done == [1]
    assert "NotFound" in caplog.text


def test_decorated_functions_compose(t):
    a, b = t.var(3), t.var(0)
    step = tessel.transactional(move)

    @tessel.transactional
    def twice(tx, count):
        step(tx, a, b, count)
        step(tx, a, b, count)

    twice(t, 1)
    with pytest.raises(tessel.Timeout):
        twice(t, 1, timeout=0.3)
    assert values(t, a, b) == [1, 2]


def test_a_delay_is_a_timeout_inside_or_else(t):
    bag, began, delay = t.bag(), time.monotonic(), t.delay(0.2)
    assert t.atomically(lambda tx: tx.or_else(bag.take, delay.wait)) is None
    assert time.monotonic() - began >= 0.2


def test_a_call_can_park_be_woken_and_commit_within_a_timeout_of_50_ms(t, cluster):
    """A busy machine makes many such calls late, so only one of them has to succeed."""
    a = t.var(0)

    def succeeds():
        has_read = threading.Event()

        def body(tx):
            tx.read(a)
            has_read.set()
            tx.check(tx.reason == "woken")

        parked = pool.submit(t.atomically, body, timeout=0.05)
        if has_read.wait(0.05):
            rival.atomically(lambda tx: tx.modify(a, lambda count: count + 1))
        try:
            parked.result()
        except (tessel.Timeout, tessel.InDoubt):
            return False
        return True

    with tessel.connect(cluster.addresses[1]) as rival, ThreadPoolExecutor(1) as pool:
        eventually(succeeds)


def test_a_body_that_overruns_its_deadline_applies_nothing(t):
    a = t.var(0)
    with pytest.raises(tessel.Timeout):
        t.atomically(lambda tx: (time.sleep(0.1), tx.write(a, 1)), timeout=0.05)
    assert values(t, a) == [0]


def test_names(t):
    a, b = t.var(1), t.counter()
    t.register("names/a", a)
    with pytest.raises(tessel.NameTaken):
        t.register("names/a", b)
    assert (t.lookup("names/a"), t.names("names/")) == (a, {"names/a": a})
    assert (t.replace("names/a", b), t.unregister("names/a")) == (a, b)
    with pytest.raises(tessel.NotFound):
        t.lookup("names/a")


def test_mistakes_are_clear_errors(t, tmp_path):
    a, counter, leaked = t.var(0), t.counter(), t.atomically(tessel.Tx.unchecked)
    with tessel.open(tmp_path) as elsewhere:
        foreign = elsewhere.var(0)

    async def needs_aio(tx):
        pass

    for body, error, words in [
        (lambda tx: tx.retry(), tessel.Misuse, "without reading"),
        (lambda tx: t.atomically(a.read), tessel.Misuse, "inside a transaction"),
        (lambda tx: tessel.Delay(0).wait(tx), tessel.Misuse, "outside the body"),
        (lambda tx: tx.check(a.read), tessel.Misuse, "needs a value"),
        (lambda tx: tx.check(a), tessel.Misuse, "read it first"),
        (lambda tx: tx.after_commit(None), tessel.Misuse, "needs a function"),
        (lambda tx: a.read(t), tessel.Misuse, "needs a transaction"),
        (lambda tx: a.write(t, 1), tessel.Misuse, "needs a transaction"),
        (lambda tx: leaked.read(a), tessel.Misuse, "after its body"),
        (lambda tx: tx.add(counter, -1), tessel.Misuse, "negative"),
        (lambda tx: tx.add(counter, "1"), tessel.Misuse, "whole number"),
        (lambda tx: tx.read(foreign), tessel.Misuse, "cluster"),
        (lambda tx: tx.write(a, [foreign]), tessel.Misuse, "cluster"),
        (needs_aio, tessel.Misuse, "tessel.aio"),
        (lambda tx: tx.write(counter, 1), tessel.WrongType, "operation `write`"),
        (lambda tx: tx.read_many([tx.bag()]), tessel.WrongType, "kind"),
        (lambda tx: tx.chan(broadcast=True).read(tx), tessel.Misuse, "dup"),
    ]:
        with pytest.raises(error, match=words):
            t.atomically(body)


def test_closing_ends_a_wait_in_another_thread(cluster):
    t, running = tessel.connect(), threading.Event()
    bag = t.bag()
    with ThreadPoolExecutor(1) as threads:
        call = threads.submit(t.atomically, lambda tx: (running.set(), bag.take(tx)))
        running.wait()
        t.close()
        assert isinstance(call.exception(), tessel.Closed)
    with pytest.raises(tessel.Closed):
        t.var(0)


def test_an_opened_folder_is_found_as_it_was_left(tmp_path):
    with tessel.open(tmp_path) as t:
        t.register("kept", t.var("here"))
        with pytest.raises(tessel.Error, match="could not open"):
            tessel.open(tmp_path)
    with tessel.open(tmp_path) as t:
        assert t.atomically(t.lookup("kept").read) == "here"


def test_the_first_address_that_answers_is_used(cluster):
    with tessel.connect(["127.0.0.1:1", cluster.addresses[1]]) as t:
        assert t.address == cluster.addresses[1]
    with pytest.raises(tessel.Unreachable):
        tessel.connect("127.0.0.1:1")


def test_or_else_takes_thousands_of_branches(t):
    empty = t.counter(0)
    assert t.atomically(lambda tx: tx.or_else(*[empty.take] * 5000, lambda tx: 7)) == 7
