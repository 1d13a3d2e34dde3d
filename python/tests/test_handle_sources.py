"""Every way in which a handle can reach a program keeps its variable through collections.

A collection asks only the connections that are enrolled at the hosts of a variable. So the
variables are on a host of their own, and each way has a process of its own.
"""

import gc
import pickle
import sys
from contextlib import ExitStack

import pytest
from conftest import cluster_of
from test_handles import finds_its_variable, running

import tessel

WAYS = """
def read(it):
    return user.atomically(it["box"].read)

def snapshot(it):
    with user.snapshot() as cut:
        return it["box"].read(cut)

def remembered_directory(it):
    user.atomically(it["array"].at, 0)
    return user.atomically(it["array"].at, 1)

def rerun(it):
    gate = user.var(False)
    def body(tx):
        element = it["array"].at(tx, 1)
        if not gate.read(tx):
            threading.Thread(target=user.atomically, args=(gate.write, True)).start()
            tx.retry()
        return element
    return user.atomically(body)

def deferred_take(it):
    return user.atomically(lambda tx: tx.take_later(it["queue"])).get()

def own_put(take):
    def way(it):
        var, queue = giver.atomically(it["box"].read), user.queue()
        return user.atomically(lambda tx: (queue.push(tx, var), take(tx, queue))[1])
    return way

own_pop = own_put(lambda tx, queue: queue.pop(tx))
own_deferred_take = lambda it: own_put(lambda tx, queue: tx.take_later(queue))(it).get()

def lease(it):
    return user.atomically(it["jobs"].claim, 1000).lease

def deferred_lease(it):
    return user.atomically(lambda tx: tx.claim_later(it["jobs"], seconds=1000)).get().lease

def dead_letters(it):
    return it["jobs"].dead_letters

def doubt(it):
    def take(tx):
        tx.after_commit(sys.exit)
        return tx.take_later(it["queue"])
    try:
        user.atomically(take)
    except tessel.InDoubt as doubt:
        return giver.resolve_with_results(doubt.id)[0].get()

def imported(it):
    var, seconds = giver.atomically(it["box"].read), 0.1
    while True:
        with contextlib.suppress(tessel.NotFound):
            return (user.import_(giver.export(var, seconds)), time.sleep(seconds))[0]
        seconds *= 2

def pickled(it):
    return pickle.loads(it["pickle"])

def forked(it):
    return rerun(it)
"""

PROGRAM = """
import tessel
way, arrangement, sent = sys.argv[2:]
user = tessel.connect(address)
giver, other = [user if arrangement == "one" else tessel.connect(address) for _ in range(2)]
things = giver.atomically(pickle.loads(bytes.fromhex(sent)).read)
holding, done = threading.Event(), threading.Event()

def hold_the_parts(tx):
    things["array"].at(tx, 0)
    holding.set()
    done.wait()
    tx.retry()

def time_out(limit=0.5):
    while not holding.is_set():
        with contextlib.suppress(tessel.Timeout):
            other.atomically(hold_the_parts, timeout=(limit := 2 * limit))

rival = threading.Thread(target=time_out)
if arrangement == "beside an unconfirmed attempt":
    rival.start()
    holding.wait()
handle = globals()[way](things)
done.set()
if rival.ident:
    rival.join()
del things
gc.collect()
if way == "forked" and os.fork():
    os._exit(0)
for t in {"giver closed": [giver], "all closed": [other, giver, user]}.get(arrangement, []):
    t.close()
pause(handle.id)
with tessel.connect(address) as t:
    if way == "dead_letters":
        t.atomically(handle.push, "kept")
    use = getattr(handle, "read", None) or getattr(handle, "pop", None) or handle.expires
    print(t.atomically(use) and "kept", flush=True)
"""

NAMES = """read snapshot remembered_directory rerun deferred_take own_pop own_deferred_take lease
    deferred_lease dead_letters doubt imported pickled forked""".split()  # noqa: SIM905


def make_things(t, near):
    """A variable on `near`, which alone keeps some others on the home of `t`."""

    def make(tx):
        queue, jobs = tx.queue(), tx.work_queue(3)
        queue.push(tx, tx.var("kept"))
        jobs.put(tx, "job")
        array, box = tx.spread_array([far], 2, "kept"), tx.var(tx.var("kept"))
        return {"queue": queue, "jobs": jobs, "array": array, "box": box}

    far = t.home
    things = t.atomically(make)
    var = t.atomically(things["box"].read)
    return t.var(things | {"pickle": pickle.dumps(var)}, host=near)


@pytest.mark.parametrize(
    "arrangement",
    ["one", "several", "beside an unconfirmed attempt", "giver closed", "all closed"],
)
def test_a_handle_keeps_its_variable_however_it_has_come(tmp_path, arrangement):
    with ExitStack() as stack:
        pair = stack.enter_context(cluster_of(2, tmp_path, TESSEL_RECLAIM_EVERY="0.1"))
        near, far = pair.addresses
        t = stack.enter_context(tessel.connect(far))
        [host] = set(t.hosts()) - {t.home}
        things, programs = {way: make_things(t, host) for way in NAMES}, {}
        for way in NAMES:
            sent = pickle.dumps(things[way]).hex()
            programs[way] = stack.enter_context(
                running(WAYS + PROGRAM, near, way, arrangement, sent)
            )
        for way, program in programs.items():
            assert program.stdout.readline(), way
        things.clear()
        pair.outlast_garbage(far)
        pair.outlast_garbage(far)
        assert [way for way, it in programs.items() if not finds_its_variable(it)] == []


def test_a_result_that_is_delivered_after_its_connection_has_closed_keeps_its_variable(lone):
    script = """
import tessel
from tessel import _blocking
t, deliver = tessel.connect(address), _blocking.deliver
_blocking.deliver = lambda *args: (t.close(), deliver(*args))
check(t.atomically(lambda tx: tx.take_later(tx.lookup("queue"))).get())
"""
    with tessel.connect(lone.address) as t:
        t.register("queue", queue := t.queue())
        t.atomically(lambda tx: queue.push(tx, tx.var("kept")))
    with running(script, lone.address) as program:
        assert program.stdout.readline()
        lone.outlast_garbage()
        assert finds_its_variable(program)


@pytest.mark.parametrize("first", ["None", "queue.peek(tx)"], ids=["by its host", "in place"])
def test_the_doubt_of_a_take_that_had_succeeded_keeps_its_item_for_another_process(tmp_path, first):
    script = f"""
import tessel

def take(tx):
    queue = tx.lookup("queue")
    {first}
    tx.after_commit(sys.exit)
    return tx.take_later(queue)

try:
    tessel.connect(address).atomically(take)
except tessel.InDoubt as doubt:
    print(doubt.id)
"""
    settings = {"TESSEL_RECLAIM_EVERY": "0.1", "TESSEL_KEEP_OUTCOMES": "2000"}
    with cluster_of(1, tmp_path, **settings) as lone, tessel.connect(lone.address) as t:
        t.register("queue", queue := t.queue())
        t.atomically(lambda tx: queue.push(tx, tx.var("kept")))
        with running(script, lone.address) as program:
            id = program.stdout.read().strip()
        lone.outlast_garbage()
        assert t.atomically(t.resolve_with_results(id)[0].get().read) == "kept"


def test_the_doubt_of_a_take_that_had_succeeded_outlasts_its_connection(tmp_path):
    def take(tx):
        tx.after_commit(sys.exit)
        return tx.take_later(queue)

    settings = {"TESSEL_RECLAIM_EVERY": "0.1", "TESSEL_KEEP_OUTCOMES": "1"}
    with cluster_of(1, tmp_path, **settings) as lone, tessel.connect(lone.address) as t:
        # This connection holds the item's variable too, so no handle needs the taker's session.
        item, queue = t.var("kept"), t.queue()
        t.atomically(queue.push, item)
        with tessel.connect(lone.address) as taker:
            try:
                taker.atomically(take)
            except tessel.InDoubt as doubt:
                id = doubt.id
            gc.collect()
        for _ in range(5):
            lone.outlast_garbage()
        assert t.resolve_with_results(id)[0].get() == item


def test_an_error_is_reported_though_the_attempt_has_read_its_connections_first_handle(tmp_path):
    def write_too_much(tx):
        assert tx.attempt < 10
        queue.pop(tx)
        for _ in range(10):
            tx.var(b"x" * 900_000)

    script = """
import tessel
t = tessel.connect(address)
t.register("queue", queue := t.queue(host=t.hosts()[1]))
t.atomically(queue.push, t.var(1, host=t.hosts()[4]))
print("done")
"""
    with cluster_of(5, tmp_path) as five:
        with running(script, five.address) as program:
            assert program.stdout.read()
        with tessel.connect(five.address) as t, pytest.raises(tessel.TooLarge):
            queue = t.lookup("queue")
            t.atomically(write_too_much)
