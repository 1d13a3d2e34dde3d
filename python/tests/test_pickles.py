"""A handle keeps its variable once it has been unpickled, even if its process then stops."""

import io
import os
import pickle
import signal
import sys
from contextlib import ExitStack, contextmanager
from multiprocessing import Pipe, get_context
from select import select

import pytest
from conftest import PATIENCE, cluster_of, eventually
from test_handles import running

import tessel

RECEIVER = f"""
import signal, tessel, tessel.aio
tessel._arrival.PATIENCE_SECONDS = {PATIENCE}

def receive():
    print(os.getpid(), flush=True)
    message = pickle.loads(bytes.fromhex(input()))
    os.kill(os.getpid(), signal.SIGSTOP)
    return message[0]

def report(vars):
    with tessel.connect(address) as t:
        try:
            print(*set(t.atomically(lambda tx: tx.read_many(vars))), flush=True)
        except tessel.NotFound:
            print("lost", flush=True)
"""

PROGRAMS = {
    "plain": "t = tessel.connect(address); report(receive())",
    "in a body": """
t, got = tessel.connect(address), []
t.atomically(lambda tx: got.extend(receive()))
report(got)
""",
    "in an event loop": """
async def main():
    async with await tessel.aio.connect(address):
        return receive()
report(asyncio.run(main()))
""",
    "in a forked child": """
t = tessel.connect(address)
if os.fork() == 0:
    report(receive())
    os._exit(0)
os.wait()
""",
    "with its connection behind it": "report(receive())",
    "with no connection": "report(receive())",
    "after closing its connection": "tessel.connect(address).close(); report(receive())",
    "in a kept unpickler, with its connection behind it": """
import io
tessel._client._CHILD_CONNECTS_SECONDS = 3600

def loads(message):
    global unpickler
    unpickler = pickle.Unpickler(io.BytesIO(message))
    return unpickler.load()

pickle.loads = loads
report(receive())
""",
}


def hand_over(cluster, script, count, with_connection=False):
    with running(RECEIVER + script, cluster.address) as program:
        pid = int(program.stdout.readline())
        try:
            with tessel.connect(cluster.address) as t:
                vars = t.atomically(lambda tx: [tx.var("kept") for _ in range(count)])
                message = pickle.dumps((vars, t if with_connection else None))
                print(message.hex(), file=program.stdin, flush=True)
                eventually(lambda: is_stopped(pid))
                del vars
            cluster.outlast_garbage()
        finally:
            os.kill(pid, signal.SIGCONT)
        assert program.stdout.readline() == "kept\n"


def is_stopped(pid):
    with open(f"/proc/{pid}/stat") as stat:
        return stat.read().rpartition(") ")[2].startswith("T")


@pytest.mark.parametrize("count", [1, 1000])
@pytest.mark.parametrize("name", PROGRAMS)
def test_an_unpickled_handle_keeps_its_variable_at_once(lone, name, count):
    hand_over(lone, PROGRAMS[name], count, name.endswith("with its connection behind it"))


@pytest.mark.parametrize("count", [1, 1000])
def test_an_unpickled_handle_keeps_its_variable_though_its_node_dies(tmp_path, count):
    script = """
t = tessel.connect(address)
print(flush=True)
vars = pickle.loads(bytes.fromhex(input()))
os.kill(int(sys.argv[3]), signal.SIGKILL)
os.kill(os.getpid(), signal.SIGSTOP)
address = sys.argv[2]
report(vars)
"""
    with cluster_of(3, tmp_path, TESSEL_RECLAIM_EVERY="0.1") as cluster:
        first, second = cluster.addresses[:2]
        with running(RECEIVER + script, first, second, str(cluster.nodes[0]["pid"])) as program:
            assert program.stdout.readline()
            with tessel.connect(second) as t:
                vars = t.atomically(lambda tx: [tx.var("kept") for _ in range(count)])
                print(pickle.dumps(vars).hex(), file=program.stdin, flush=True)
                eventually(lambda: is_stopped(program.pid))
                del vars
            cluster.outlast_garbage(second)
            program.send_signal(signal.SIGCONT)
            assert program.stdout.readline() == "kept\n"


@contextmanager
def unconnected(script, message):
    """A program that has a pickle and no connection. It prints each warning."""
    prelude = "import logging, tessel; logging.basicConfig(stream=sys.stdout)\n"
    with running(f"{prelude}message = {message!r}\n{script}", "") as program:
        yield program


LOAD = """
try:
    print(pickle.loads(message))
except tessel.Error as error:
    print(type(error).__name__)
"""


@pytest.mark.parametrize("with_connection", [False, True])
def test_a_receiver_that_cannot_connect_is_refused(tmp_path, with_connection):
    with cluster_of(1, tmp_path) as cluster, tessel.connect(cluster.address) as t:
        message = pickle.dumps([t if with_connection else None, t.var(0)])
    with unconnected(LOAD, message) as program:
        assert program.stdout.readline() == "Unreachable\n"


def test_so_is_one_whose_senders_addresses_lead_to_another_cluster(t, lone, monkeypatch):
    var = t.var(0)
    monkeypatch.setitem(tessel._arrival.addresses, var._reference.cluster, [lone.address])
    with unconnected(LOAD, pickle.dumps(var)) as program:
        assert program.stdout.readline() == "Unreachable\n"


def test_a_handle_on_a_node_that_does_not_listen_is_refused(tmp_path):
    with tessel.open(tmp_path) as t:
        var = t.var(0)
        assert pickle.loads(pickle.dumps(var)) == var
        with unconnected(LOAD, pickle.dumps(var)) as program:
            assert program.stdout.readline() == "Misuse\n"
        with get_context("spawn").Pool(1) as pool, pytest.raises(tessel.Misuse, match="listen="):
            pool.apply_async(repr, [var]).get(PATIENCE)


def test_a_pool_waits_for_a_connection_and_can_be_ended_meanwhile(tmp_path):
    with cluster_of(1, tmp_path) as cluster, tessel.connect(cluster.address) as t:
        message = pickle.dumps(t.var(0))
    script = """
def result():
    # It is as if the cluster went after this.
    tessel._arrival._enrol = lambda it, to, **_: tessel._arrival.addresses.update({it.cluster: to})
    return pickle.loads(message)

with multiprocessing.get_context("fork").Pool(1) as pool:
    pool.apply_async(result)
    input()
print("ended", flush=True)
"""
    with unconnected(script, message) as program:
        assert "cannot be unpickled until" in program.stdout.readline()
        assert program.communicate("\n", timeout=PATIENCE)[0] == "ended\n"


def test_a_pool_can_be_ended_while_a_result_waits_for_its_host(lone):
    script = """
def result():
    print(flush=True)
    tessel._arrival._enrol = lambda *_, **__: None  # As if the outage began after this.
    return pickle.loads(bytes.fromhex(theirs.recv()))

tessel._arrival.PATIENCE_SECONDS = 0.1
ours, theirs = multiprocessing.Pipe()
with multiprocessing.get_context("fork").Pool(1) as pool:
    pool.apply_async(result)
    ours.send(input())
    input()
print("ended", flush=True)
"""
    with in_an_outage(lone, script) as (program, _):
        assert "cannot be unpickled until" in program.stdout.readline()
        print(file=program.stdin, flush=True)
        assert select([program.stdout], [], [], PATIENCE)[0]
        assert program.stdout.readline() == "ended\n"


#: It prints each warning, and what comes of unpickling a handle while the cluster is paused.
IMPATIENT = """
import logging, signal, tessel
signal.signal(signal.SIGINT, signal.default_int_handler)
logging.basicConfig(stream=sys.stdout)
t = tessel.connect(address)

def receive():
    tessel._arrival.PATIENCE_SECONDS = 0.1
    print(flush=True)
    try:
        return pickle.loads(bytes.fromhex(input()))
    except BaseException as error:
        print(type(error).__name__, flush=True)
"""


@contextmanager
def in_an_outage(cluster, script):
    with (
        tessel.connect(cluster.address) as t,
        running(IMPATIENT + script, cluster.address) as program,
        ExitStack() as outage,
    ):
        var = t.var("kept")
        assert program.stdout.readline()
        outage.enter_context(cluster.paused())
        print(pickle.dumps(var).hex(), file=program.stdin, flush=True)
        yield program, outage


def test_unpickling_waits_out_a_host_that_does_not_answer(lone):
    script = "var = receive(); print(t.atomically(var.read), flush=True)"
    with in_an_outage(lone, script) as (program, outage):
        assert "cannot be unpickled until" in program.stdout.readline()
        outage.close()
        assert program.stdout.readline() == "kept\n"


def test_ctrl_c_ends_that_wait(lone):
    with in_an_outage(lone, "receive()") as (program, _):
        assert "cannot be unpickled until" in program.stdout.readline()
        program.send_signal(signal.SIGINT)
        assert program.stdout.readline() == "KeyboardInterrupt\n"


def test_an_event_loop_gets_an_error_instead(lone):
    with in_an_outage(lone, "async def main(): receive()\nasyncio.run(main())") as (program, _):
        assert program.stdout.readline() == "Unreachable\n"


def test_a_frame_that_is_kept_does_not_put_off_the_shared_wait(t, monkeypatch):
    frames = []
    monkeypatch.setattr(tessel._arrival, "_enrol", lambda *_, **__: frames.append(sys._getframe()))
    pickle.loads(pickle.dumps([t.var(0) for _ in range(3)]))
    assert len(frames) == 3


def test_unpickling_goes_on_while_another_thread_connects(t, monkeypatch):
    class Growing(set):
        def __iter__(self):
            for client in super().__iter__():
                yield client
                self.add(other)

    message = pickle.dumps(var := t.var(0))
    with tessel.connect(t.address) as other:
        monkeypatch.setattr(tessel._arrival, "clients", Growing({t}))
        assert pickle.loads(message) == var


@pytest.mark.skipif(sys.version_info < (3, 11), reason="each handle then waits for itself")
def test_handles_share_a_wait_only_if_their_unpickler_is_dropped(t, monkeypatch):
    class Last:
        def __reduce__(self):
            return note_end, ()

    def waits_before_the_end(load):
        WAITS.clear()
        load()
        assert len(WAITS) == 11
        return WAITS.index("end")

    monkeypatch.setattr(tessel._arrival, "_enrol", lambda *_, **__: WAITS.append("handle"))
    message = pickle.dumps([*(t.var(0) for _ in range(10)), Last()])
    ours, theirs = Pipe()
    theirs.send_bytes(message)
    assert waits_before_the_end(ours.recv) == 1
    assert waits_before_the_end(lambda: pickle.loads(bytes(message))) == 1
    assert waits_before_the_end(lambda: pickle.load(io.BytesIO(message))) == 1
    kept, alias = pickle.Unpickler(io.BytesIO(message)), pickle.Unpickler(io.BytesIO(message)).load
    assert waits_before_the_end(lambda: kept.load()) == 10
    assert waits_before_the_end(lambda: pickle.loads(alias() and pickle.dumps(0))) == 10


WAITS = []


def note_end():
    WAITS.append("end")


@pytest.mark.parametrize("stop", [KeyboardInterrupt(), SystemExit(3)], ids=repr)
def test_a_signal_during_the_shared_wait_is_not_lost(t, monkeypatch, stop):
    def enrol(reference, *_, **__):
        if reference.id == vars[1].id:
            signal.raise_signal(signal.SIGUSR1)

    def handle(number, frame):
        raise stop

    message = pickle.dumps(vars := [t.var(0), t.var(0)])
    monkeypatch.setattr(tessel._arrival, "_enrol", enrol)
    before = signal.signal(signal.SIGUSR1, handle)
    try:
        with pytest.raises(type(stop)) as raised:
            pickle.loads(message)
            eventually(lambda: True)  # The interpreter looks for signals as it calls a function.
    finally:
        signal.signal(signal.SIGUSR1, before)
    assert raised.value is stop


@pytest.mark.parametrize("names", [{}, {"__name__": None}], ids=["missing", "None"])
def test_code_with_no_module_name_can_unpickle_a_handle(t, names):
    var = t.var(0)
    assert eval("pickle.loads(pickle.dumps(var))", {"pickle": pickle, "var": var, **names}) == var
