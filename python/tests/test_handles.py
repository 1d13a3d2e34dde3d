"""A handle keeps its variable until it is dropped, whatever its connection does.

Each program runs in a process of its own, because any connection in a process may hold its handles.
"""

import os
import signal
import subprocess
import sys
from contextlib import contextmanager

import pytest
from conftest import cluster_of, eventually

import tessel

PRELUDE = """
import asyncio, atexit, contextlib, gc, multiprocessing, os, pickle, sys, threading, time
address = sys.argv[1]

def pause(id):
    print(id, flush=True)
    input()

def check(var):
    pause(var.id)
    with tessel.connect(address) as t:
        print(t.atomically(var.read), flush=True)
"""

PROGRAMS = {
    "closed during a call": """
import tessel
t = tessel.connect(address)
var, began, closed = t.var("kept"), threading.Event(), threading.Event()

def call():
    with contextlib.suppress(tessel.Closed):
        t.atomically(lambda tx: (began.set(), closed.wait()))

(thread := threading.Thread(target=call)).start()
began.wait()
t.close()
closed.set()
thread.join()
check(var)
""",
    "unpickled after closing": """
import tessel
with tessel.connect(address) as t:
    var = t.var("kept")
var = pickle.loads(pickle.dumps(var))
check(var)
""",
    "used by an exit hook that runs late": """
atexit.register(lambda: check(var))
import tessel
t = tessel.connect(address)
var = t.var("kept")
""",
    "given to an export that is awaited late": """
import tessel.aio

async def main():
    async with await tessel.aio.connect(address) as t:
        var = await t.var("kept")
        id, exporting = var.id, t.export(var)
        del var
        pause(id)
        print(await t.atomically((await t.import_(await exporting)).read), flush=True)

asyncio.run(main())
""",
}


@contextmanager
def running(script, *addresses, **settings):
    words, pipe = [sys.executable, "-c", PRELUDE + script, *addresses], subprocess.PIPE
    environment = os.environ | settings
    with subprocess.Popen(words, stdin=pipe, stdout=pipe, text=True, env=environment) as program:
        try:
            yield program
        finally:
            program.kill()


def finds_its_variable(program):
    print(file=program.stdin, flush=True)
    return program.stdout.readline() == "kept\n"


@pytest.mark.parametrize("name", PROGRAMS)
def test_a_handle_keeps_its_variable(lone, name):
    with running(PROGRAMS[name], lone.address) as program:
        assert program.stdout.readline()
        lone.outlast_garbage()
        assert finds_its_variable(program)


def test_an_operation_that_has_yet_to_be_awaited_keeps_the_handles_in_its_value(lone):
    script = """
import tessel.aio

async def body(tx):
    id, pushing = vars[0].id, queue.push(tx, {"order": vars.pop()})
    pause(id)
    await pushing

t = asyncio.run(tessel.aio.connect(address))
queue, vars = asyncio.run(t.queue(1)), [asyncio.run(t.var("kept"))]
gc.collect()
asyncio.run(t.atomically(body))
"""
    with running(script, lone.address) as program:
        var = program.stdout.readline().strip()
        lone.outlast_garbage()
        assert lone.ask("why", var)["state"] != "gone"


def test_a_child_that_takes_over_in_one_cluster_still_relies_on_its_parent_in_another(
    lone, tmp_path_factory
):
    script = """
import tessel
with tessel.connect(address) as t:
    var = t.var("kept")
other = tessel.connect(sys.argv[2])
dropped = other.var("dropped")
if os.fork() == 0:
    print(dropped.id, flush=True)
    del dropped
    check(var)
"""
    folder = tmp_path_factory.mktemp("other")
    with (
        cluster_of(1, folder, TESSEL_RECLAIM_EVERY="0.1") as other,
        running(script, lone.address, other.address) as program,
    ):
        dropped = program.stdout.readline().strip()
        assert program.stdout.readline()
        eventually(lambda: other.ask("why", dropped)["state"] == "gone")
        lone.outlast_garbage()
        assert finds_its_variable(program)


def test_a_variable_that_a_closed_connection_made_outlasts_the_silence_of_the_open_one(tmp_path):
    script = """
import tessel

def make(tx):
    var = tx.var("kept", host=int(sys.argv[2]))
    time.sleep(1)  # The open connection tells the host of the handle before the variable exists.
    return var

first = tessel.connect(address)
with tessel.connect(address) as second:
    var = second.atomically(make)
pause(var.id)
print(first.atomically(var.read), flush=True)
"""
    with cluster_of(3, tmp_path, TESSEL_RECLAIM_EVERY="0.1") as cluster:
        with tessel.connect(cluster.addresses[1]) as t:
            host = t.home
        with running(script, cluster.address, str(host)) as program:
            assert program.stdout.readline()
            cluster.outlast_garbage(cluster.addresses[1])
            program.send_signal(signal.SIGSTOP)
            os.kill(cluster.nodes[0]["pid"], signal.SIGKILL)
            cluster.outlast_garbage(cluster.addresses[1])
            program.send_signal(signal.SIGCONT)
            assert finds_its_variable(program)


@pytest.mark.parametrize("method", ["fork", "forkserver"])
def test_a_child_that_returns_lets_go_though_no_node_can_see_its_machine(lone, method):
    script = """
work = f"import tessel; t = tessel.connect({address!r}); t.kept = t.var(0); tessel.t = t; " \\
    "print(t.kept.id, flush=True)"
child = multiprocessing.get_context(sys.argv[2]).Process(target=exec, args=(work,))
child.start()
child.join()
"""
    with running(script, lone.address, method, TESSEL_MACHINE_ID="elsewhere") as program:
        var = program.stdout.readline().strip()
        assert program.wait() == 0
        eventually(lambda: lone.ask("why", var)["state"] == "gone")


CHILDREN = {
    "connects as it imports the main module": "connect()\ndef work(): make()",
    "connects after its target has returned": """
def later():
    threading.main_thread().join()
    connect()
    make()

def work():
    threading.Thread(target=later).start()
""",
    "leaves a call parked": """
def work():
    connect()
    make()
    began = threading.Event()
    body = lambda tx: (var.read(tx), began.set(), tx.retry())
    threading.Thread(target=t.atomically, args=(body,), daemon=True).start()
    began.wait()
    time.sleep(0.2)  # Gives the call time to park.
""",
}


@pytest.mark.parametrize("name", CHILDREN)
def test_a_child_lets_go_however_it_has_used_its_connection(lone, name, tmp_path):
    script = f"""{PRELUDE}
import tessel

def connect():
    global t
    t = tessel.connect(address)

def make():
    global var
    var = t.var(0)
    print(var.id, flush=True)

{CHILDREN[name]}

if __name__ == "__main__":
    multiprocessing.set_forkserver_preload([])
    multiprocessing.get_context("forkserver").Process(target=work).start()
"""
    (main := tmp_path / "main.py").write_text(script)
    words, environment = [sys.executable, main, lone.address], {"TESSEL_MACHINE_ID": "elsewhere"}
    var = subprocess.check_output(words, text=True, env=os.environ | environment).strip()
    eventually(lambda: lone.ask("why", var)["state"] == "gone")


def test_closed_connections_hand_over_what_they_made_and_do_not_pile_up(lone):
    script = """
import tessel
kept, first = [], tessel.connect(address)
for _ in range(20):
    with tessel.connect(address) as t:
        kept.append(t.var("kept"))
        first.atomically(kept[-1].read)
pause(os.getpid())
check(kept[0])
"""
    with running(script, lone.address) as program:
        threads = f"/proc/{int(program.stdout.readline())}/task"
        eventually(lambda: len(os.listdir(threads)) < 10)
        print(file=program.stdin, flush=True)
        assert program.stdout.readline()
        lone.outlast_garbage()
        assert finds_its_variable(program)


@pytest.mark.parametrize(
    ("write", "read"),
    [
        ("box.write(tx, handles.pop())", "box.read(tx)"),
        ("box.write(tx, tx.var([handles.pop()]))", "box.read(tx).read(tx)[0]"),
        ("tx.register('kept', handles.pop())", "tx.lookup('kept')"),
    ],
)
def test_a_body_may_store_and_drop_a_handle_that_came_through_another_connection(lone, write, read):
    script = f"""
import tessel

def store(tx):
    {write}
    pause("stored")

first, second = tessel.connect(address), tessel.connect(address)
box, handles = first.var(None), [first.var("kept")]
second.atomically(store)
print(second.atomically(lambda tx: {read}.read(tx)), flush=True)
"""
    with running(script, lone.address) as program:
        assert program.stdout.readline()
        lone.outlast_garbage()
        assert finds_its_variable(program)


@pytest.mark.parametrize("handles", ["made", "pickle.loads(pickle.dumps(made))"])
def test_idle_connections_spend_no_memory_on_handles(lone, handles):
    script = f"""
import tessel

def resident_mib():
    with open("/proc/self/statm") as sizes:
        return int(sizes.read().split()[1]) * os.sysconf("SC_PAGESIZE") >> 20

def make_handles():
    made = t.atomically(lambda tx: [tx.var(0) for _ in range(1000)])
    return {handles}

t = tessel.connect(address)
idle = [tessel.connect(address) for _ in range(25)]
before = resident_mib()
kept = [make_handles() for _ in range(20)]
idle += [tessel.connect(address) for _ in range(25)]
print(resident_mib() - before, flush=True)
"""
    with running(script, lone.address) as program:
        assert int(program.stdout.readline()) < 80
