"""A handle keeps its variable once it has been unpickled, even if its process then stops."""

import os
import pickle
import signal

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
    hand_over(lone, PROGRAMS[name], count, name == "with its connection behind it")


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
def test_known_issue_a_handle_that_is_unpickled_with_no_connection_keeps_its_variable(lone):
    hand_over(lone, "report(receive())", 1)


def test_unpickling_outlasts_a_host_that_does_not_answer(lone):
    script = """
import tessel
tessel._arrival.PATIENCE_SECONDS = 0.1
t = tessel.connect(address)
print(flush=True)
var = pickle.loads(bytes.fromhex(input()))
pause(var.id)
print(t.atomically(var.read), flush=True)
"""
    with tessel.connect(lone.address) as t, running(script, lone.address) as program:
        var = t.var("kept")
        assert program.stdout.readline()
        with lone.paused():
            print(pickle.dumps(var).hex(), file=program.stdin, flush=True)
            assert program.stdout.readline().strip() == var.id
        print(file=program.stdin, flush=True)
        assert program.stdout.readline() == "kept\n"
