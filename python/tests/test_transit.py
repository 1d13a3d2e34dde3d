"""A pickle of `multiprocessing` keeps its variable until it is received, or no one is left."""

import os
import signal
import subprocess
import sys
import time
from contextlib import contextmanager

import pytest
from conftest import PATIENCE, eventually
from test_interpreter import output_of

import tessel._keeper

#: The parent has not imported the package by the time that it is sent a handle.
PROGRAM = """
import multiprocessing, os, signal, sys

address, method, ending = sys.argv[1:]

def send(line):
    import tessel
    var = tessel.connect(address).var("kept")
    id = var.id
    line.put([var, var])
    del var
    print(id, flush=True)
    if ending == "killed":
        os.kill(os.getpid(), signal.SIGKILL)
    if ending == "lives":
        signal.pause()

if __name__ == "__main__":
    context = multiprocessing.get_context(method)
    line = context.SimpleQueue()
    sender = context.Process(target=send, args=[line], daemon=True)
    sender.start()
    if ending != "lives":
        sender.join()
    input()
    var, _ = line.get()
    import tessel
    t = tessel.connect(address)
    print(t.atomically(var.read), flush=True)
    del var, _
    input()
"""


@contextmanager
def sent(cluster, folder, method, ending):
    """Gives the receiver, and the id of a variable that is waiting for it in a pipe."""
    (script := folder / "program.py").write_text(PROGRAM)
    command = [sys.executable, script, cluster.address, method, ending]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, **pipes, start_new_session=True) as program:
        try:
            yield program, program.stdout.readline().strip()
        finally:
            os.killpg(program.pid, signal.SIGKILL)


@pytest.mark.parametrize("ending", ["lives", "exits", "killed"])
@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver"])
def test_a_variable_is_kept_until_it_is_received_and_no_longer(lone, tmp_path, method, ending):
    with sent(lone, tmp_path, method, ending) as (program, id):
        program.send_signal(signal.SIGSTOP)
        lone.outlast_garbage()
        assert not lone.is_collected(id)
        program.send_signal(signal.SIGCONT)
        print(file=program.stdin, flush=True)
        assert program.stdout.readline() == "kept\n"
        eventually(lambda: lone.is_collected(id))


def test_one_that_is_never_received_is_reclaimed_once_the_program_has_gone(lone, tmp_path):
    with sent(lone, tmp_path, "fork", "exits") as (_, id):
        assert not lone.is_collected(id)
    eventually(lambda: lone.is_collected(id))


POOL = """
import multiprocessing, os, signal, sys, tessel
t = tessel.connect(sys.argv[1])

def make():
    print(flush=True)
    os.kill(os.getppid(), signal.SIGSTOP)
    return t.var("kept")

with multiprocessing.get_context("fork").Pool(1) as pool:
    print(t.atomically(pool.apply(make).read))
"""


def test_a_pools_result_is_kept_while_its_caller_is_paused(lone):
    command = [sys.executable, "-c", POOL, lone.address]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as program:
        try:
            program.stdout.readline()
            for _ in range(2):
                lone.outlast_garbage()
        finally:
            program.send_signal(signal.SIGCONT)
        assert program.communicate(timeout=PATIENCE)[0] == "kept\n"


#: It forks while the queue's thread is at one step of its first send.
FORKING = """
import multiprocessing, sys, threading, time, tessel
address, step = sys.argv[1:]
t, context = tessel.connect(address), multiprocessing.get_context("fork")
line, is_at_step = context.Queue(), threading.Event()

def pause(frame, _, called):
    if step in (frame.f_globals["__name__"], getattr(called, "__name__", None)):
        sys.setprofile(None)
        is_at_step.set()
        time.sleep(0.5)

threading.setprofile(pause)
line.put(t.var("kept"))
is_at_step.wait()
child = context.Process(target=lambda: print(t.atomically(line.get().read)), daemon=True)
child.start()
child.join(30)
"""


@pytest.mark.parametrize("step", ["tessel._family", "fork_exec"])
def test_a_child_that_is_forked_during_the_first_send_receives_it(lone, step):
    assert output_of(FORKING, lone.address, step) == "kept\n"


EMBEDDED = """
import sys
import time
sys.executable = sys.argv[2] or None
import logging, multiprocessing, tessel
logging.disable()
t, (near, far) = tessel.connect(sys.argv[1]), multiprocessing.Pipe()
near.send(t.var("kept"))
print(t.atomically(far.recv().read))
"""


@pytest.mark.parametrize("name", ["", "server"])
def test_a_program_that_embeds_python_is_not_started_again_as_a_keeper(lone, tmp_path, name):
    (server := tmp_path / "server").write_text(f"#!/bin/sh\ntouch {tmp_path}/started")
    server.chmod(0o755)
    assert output_of(EMBEDDED, lone.address, server if name else "") == "kept\n"
    assert not (tmp_path / "started").exists()


DETACHED = """
import multiprocessing, os, signal, sys, time
address, method, channel, *steps = sys.argv[1:]

def receive(get, is_detached):
    os.setsid()
    is_detached.set()
    while not os.path.exists(__file__ + ".go"):
        time.sleep(0.01)
    import tessel
    print(tessel.connect(address).atomically(get().read))

def start():
    context.Process(target=receive, args=[get, is_detached]).start()
    is_detached.wait()

def put_one(put):
    import tessel
    with tessel.connect(address) as t:
        put(t.var("kept"))

def send():
    put_one(put)

def delegate():
    (sender := context.Process(target=put_one, args=[put])).start()
    sender.join()

if __name__ == "__main__":
    context = multiprocessing.get_context(method)
    line, (near, far), is_detached = context.SimpleQueue(), context.Pipe(), context.Event()
    put, get = (line.put, line.get) if channel == "queue" else (near.send, far.recv)
    for step in steps:
        globals()[step]()
    os.killpg(0, signal.SIGKILL)
"""


def received_by_detached_child(lone, folder, *arguments):
    (script := folder / "program.py").write_text(DETACHED)
    command = [sys.executable, script, lone.address, *arguments]
    pipes = {"stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, **pipes, start_new_session=True) as program:
        try:
            program.wait()
            time.sleep(2 * tessel._keeper._CHECK_SECONDS)
            lone.outlast_garbage()
        finally:
            (folder / "program.py.go").touch()
        return program.communicate(timeout=PATIENCE)[0]


def test_a_child_in_a_session_of_its_own_may_receive_what_its_dead_parent_sent(lone, tmp_path):
    assert received_by_detached_child(lone, tmp_path, "fork", "queue", "start", "send") == "kept\n"


@pytest.mark.parametrize("channel, sending", [("queue", "send"), ("pipe", "delegate")])
@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver"])
def test_so_may_one_that_was_started_after_the_send(lone, tmp_path, method, channel, sending):
    assert received_by_detached_child(lone, tmp_path, method, channel, sending, "start") == "kept\n"
