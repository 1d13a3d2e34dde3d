"""Forks, signals, and nodes that stop answering."""

import json
import multiprocessing
import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import cluster_of, eventually, is_stopped

import tessel


def count(t, total, times):
    for _ in range(times):
        t.atomically(total.modify, lambda total: total + 1)
    return t.var(os.getpid()).id


@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver"])
def test_children_use_their_parents_connection_and_handles(t, method):
    total = t.var(0)
    with multiprocessing.get_context(method).Pool(3) as pool:
        children = pool.starmap_async(count, [(t, total, 20)] * 6)
        made = [count(t, total, 20), *children.get()]
    assert (t.atomically(total.read), len(set(made))) == (140, 7)


def test_a_fork_leaves_the_parents_parked_call_alone_and_gets_its_own_keeper(t):
    bag, running = t.bag(), threading.Event()

    def run_child():
        t.atomically(bag.put, t.var(7))
        names = Path("/proc/self/task").glob
        eventually(lambda: "tessel-keeper\n" in map(Path.read_text, names("*/comm")))
        t.close()

    with ThreadPoolExecutor(1) as threads:
        parked = threads.submit(t.atomically, lambda tx: (running.set(), bag.take(tx))[1])
        running.wait()
        child = multiprocessing.get_context("fork").Process(target=run_child)
        child.start()
        child.join()
        assert (child.exitcode, t.atomically(parked.result().read)) == (0, 7)


def test_a_child_that_exits_does_not_stop_its_parents_node(tmp_path):
    script = f"""if True:
        import os, sys, tessel
        t = tessel.open({str(tmp_path)!r}, listen="127.0.0.1:0")
        total = t.counter()
        if os.fork() == 0:
            t.atomically(total.add, 1)
            sys.exit()
        assert os.wait()[1] == 0
        t.atomically(total.add, 1)
        assert t.atomically(total.get) == 2
    """
    subprocess.run([sys.executable, "-c", script], check=True)


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_child_keeps_a_variable_that_it_has_yet_to_use(lone, method):
    context = multiprocessing.get_context(method)
    with tessel.connect(lone.address) as t:
        before, go = lone.ask("status")["live_variables"], context.Event()
        var = t.var("kept")
        child = context.Process(target=read_later, args=(t, var, go))
        child.start()
        eventually(lambda: str(child.pid) in str(lone.ask("why", var.id)))
        t.var("garbage, whose going shows that a trace has run")
    eventually(lambda: lone.ask("status")["live_variables"] == before + 1)
    go.set()
    child.join()
    assert child.exitcode == 0


FORKING = """
import os, signal, sys, tessel
t = tessel.connect(sys.argv[1])
var = t.var("kept")
if os.fork() == 0:
    if sys.argv[2] == "daemonises" and os.fork():
        os._exit(0)
    if sys.argv[2] == "daemonises":
        os.closerange(3, 1024)
    print(os.getpid(), var.id, flush=True)
    os.kill(os.getpid(), signal.SIGSTOP)
    input()
    print(t.atomically(var.read), flush=True)
    os._exit(0)
if sys.argv[2] == "dies":
    os.kill(os.getpid(), signal.SIGKILL)
if sys.argv[2] == "drops":
    del var
    signal.pause()
"""


@pytest.mark.parametrize("parent", ["exits", "dies", "drops", "daemonises"])
def test_a_child_that_is_stopped_at_once_keeps_its_variable_and_no_longer(lone, parent):
    words, pipe = [sys.executable, "-c", FORKING, lone.address, parent], subprocess.PIPE
    with ExitStack() as stack:
        t = stack.enter_context(tessel.connect(lone.address))
        program = stack.enter_context(subprocess.Popen(words, stdin=pipe, stdout=pipe, text=True))
        stack.callback(program.kill)
        child, var = program.stdout.readline().split()
        eventually(lambda: is_stopped(Path("/proc", child)))
        try:
            for _ in range(4):
                outlast_garbage(lone, t)
        finally:
            os.kill(int(child), signal.SIGCONT)
        assert lone.ask("why", var)["state"] != "gone"
        print(file=program.stdin, flush=True)
        assert program.stdout.readline() == "kept\n"
        eventually(lambda: lone.ask("why", var)["state"] == "gone")


def test_a_child_that_makes_no_call_takes_over_from_its_parent(lone):
    script = """if True:
        import os, sys, tessel
        t = tessel.connect(sys.argv[1])
        kept, dropped = t.var("kept"), t.var("dropped")
        if os.fork() == 0:
            print(kept.id, dropped.id, flush=True)
            del dropped
            sys.stdin.read()
    """
    words, pipe = [sys.executable, "-c", script, lone.address], subprocess.PIPE
    with subprocess.Popen(words, stdin=pipe, stdout=pipe, text=True) as program:
        kept, dropped = program.stdout.readline().split()
        eventually(lambda: lone.ask("why", dropped)["state"] == "gone")
        assert lone.ask("why", kept)["state"] == "live"


@pytest.mark.parametrize(
    ("call", "error"),
    [
        ("t.atomically(total.get, timeout=0.1)", "Timeout"),
        ("t.snapshot(timeout=0.1).__enter__()", "Timeout"),
        ("t.feed(timeout=0.1)", "Timeout"),
        ("t.resolve(id, timeout=0.1)", "InDoubt"),
        ("t.resolve_with_results(id, timeout=0.1)", "InDoubt"),
    ],
)
@pytest.mark.parametrize("first", ["", "from gevent import monkey; monkey.patch_all()"])
def test_a_childs_first_call_keeps_to_its_limit_while_no_node_answers(lone, first, call, error):
    script = f"""if True:
        {first}
        import os, sys, tessel
        t = tessel.connect(sys.argv[1])
        total = t.counter()
        try:
            t.atomically(lambda tx: (total.add(tx, 1), tx.after_commit(sys.exit)))
        except tessel.InDoubt as doubt:
            print(id := doubt.id, flush=True)
        input()
        if os.fork() == 0:
            try:
                {call}
            except Exception as error:
                print(type(error).__name__, flush=True)
            input()
            print(t.atomically(total.get, timeout=90), flush=True)
            os._exit(0)
    """
    words, pipe = [sys.executable, "-c", script, lone.address], subprocess.PIPE
    with subprocess.Popen(words, stdin=pipe, stdout=pipe, text=True) as program:
        assert program.stdout.readline()
        with lone.paused():
            print(file=program.stdin, flush=True)
            assert program.stdout.readline() == error + "\n"
        print(file=program.stdin, flush=True)
        assert program.stdout.readline() == "1\n"


def outlast_garbage(cluster, t):
    garbage = t.var(0).id
    eventually(lambda: cluster.ask("why", garbage)["state"] == "gone")


def read_later(t, var, go):
    go.wait()
    assert t.atomically(var.read) == "kept"


def test_ctrl_c_interrupts_a_parked_call(t):
    bag = t.bag()

    def body(tx):
        threading.Timer(0.3, os.kill, (os.getpid(), signal.SIGINT)).start()
        bag.take(tx)

    with pytest.raises(KeyboardInterrupt) as raised:
        t.atomically(body)
    assert not isinstance(raised.value, tessel.InDoubt)
    t.atomically(bag.put, 1)
    assert t.atomically(bag.take) == 1


@pytest.mark.parametrize("ending", ["timeout", "ctrl-c"])
def test_giving_up_on_a_commit_leaves_a_doubt_that_resolves(lone, ending):
    with tessel.connect(lone.address) as t:
        total = t.counter()

        def interrupt_once_sent(tx):
            total.add(tx, 1)
            threading.Timer(1, os.kill, (os.getpid(), signal.SIGINT)).start()

        with lone.paused(), pytest.raises(tessel.InDoubt) as raised:
            if ending == "timeout":
                t.atomically(total.add, 1, timeout=1)
            t.atomically(interrupt_once_sent)
        assert not isinstance(raised.value, tessel.Error)
        assert isinstance(raised.value, KeyboardInterrupt) == (ending == "ctrl-c")
        assert t.resolve(raised.value.id) == t.atomically(total.get)


def test_the_outcome_of_a_process_that_is_gone_is_dropped_and_then_called_forgotten(lone):
    script = """if True:
        import os, sys, tessel
        t = tessel.connect(sys.argv[1])
        total = t.lookup("total")
        print(flush=True)
        input()
        try:
            t.atomically(total.add, 1, timeout=0.3)
        except tessel.InDoubt as doubt:
            print(doubt.id, flush=True)
        input()
        os._exit(0)
    """
    words, pipe = [sys.executable, "-c", script, lone.address], subprocess.PIPE
    with tessel.connect(lone.address) as t:
        t.register("total", total := t.counter())
        with subprocess.Popen(words, stdin=pipe, stdout=pipe, text=True) as program:
            program.stdout.readline()
            with lone.paused():
                print(file=program.stdin, flush=True)
                doubt = program.stdout.readline().strip()
            eventually(lambda: t.atomically(total.get) == 1)
            for _ in range(15):
                outlast_garbage(lone, t)
            assert t.resolve(doubt)
            print(file=program.stdin, flush=True)
        with pytest.raises(tessel.Forgotten) as raised:
            eventually(lambda: not t.resolve(doubt))
        assert not isinstance(raised.value, tessel.Error)
    with pytest.raises(subprocess.CalledProcessError) as failed:
        lone.ask("resolve", doubt)
    assert json.loads(failed.value.output.splitlines()[0])["outcome"] == "forgotten"


def test_a_deadline_ends_a_read_that_is_not_answered(lone):
    with tessel.connect(lone.address) as t:
        var = t.var(0)
        with lone.paused(), pytest.raises(tessel.Timeout):
            t.atomically(var.read, timeout=0.3)


def test_every_acknowledged_insert_is_there_once_though_the_node_is_killed(tmp_path):
    with ExitStack() as stack:
        cluster = stack.enter_context(cluster_of(3, tmp_path))
        t = stack.enter_context(tessel.connect(cluster.address))
        map, total, acknowledged = t.map(), t.counter(host=t.hosts()[1]), []

        def work(keys):
            for key in keys:
                before, _ = t.atomically(
                    lambda tx, key: (map.insert(tx, key, 1), total.add(tx)), key
                )
                acknowledged.append(before)

        threads = stack.enter_context(ThreadPoolExecutor(4))
        calls = [threads.submit(work, range(first, 800, 4)) for first in range(4)]
        eventually(lambda: len(acknowledged) > 100)
        os.kill(cluster.nodes[0]["pid"], signal.SIGKILL)
        for call in calls:
            call.result()
        assert acknowledged == [None] * 800
        assert sorted(t.atomically(map.items)) == [(key, 1) for key in range(800)]
        assert t.atomically(lambda tx: (map.len(tx), total.get(tx))) == (800, 800)


def test_a_blocking_worker_imports_nothing_heavy():
    script = "import sys, tessel; assert not {'asyncio', 'typing', 'pickle'} & {*sys.modules}"
    subprocess.run([sys.executable, "-c", script], check=True)
