"""A handle keeps its variable once it has been unpickled, even if its process then stops."""

import io
import os
import pickle
import signal
import sys
from contextlib import ExitStack, contextmanager
from multiprocessing import Pipe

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


class Lost(Exception):
    """The variable was reclaimed while the receiver had a handle on it."""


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
        answer = program.stdout.readline()
        if answer == "lost\n":
            raise Lost
        assert answer == "kept\n"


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


@pytest.mark.xfail(strict=True, raises=Lost)
def test_known_issue_a_handle_whose_receiver_cannot_connect_keeps_its_variable(lone):
    script = """
def connect(addresses):
    raise tessel.Unreachable("the sender's addresses mean nothing here")

tessel._blocking.connect = connect
report(receive())
"""
    hand_over(lone, script, 1)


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


def test_a_pickle_of_a_cluster_that_has_gone_is_loaded_after_one_try(tmp_path):
    with cluster_of(1, tmp_path) as cluster, tessel.connect(cluster.address) as t:
        message = pickle.dumps([t.var(0) for _ in range(3)])
    with running(IMPATIENT.replace("t = tessel.connect(address)", "") + "receive()", "") as program:
        said, _ = program.communicate(message.hex())
    assert (
        said.count("keeps nothing until this process connects") == 1 and "Unreachable\n" not in said
    )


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
