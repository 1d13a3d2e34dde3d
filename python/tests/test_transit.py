"""A pickle of `multiprocessing` keeps its variable until it is received, or no one is left."""

import os
import signal
import subprocess
import sys
from contextlib import contextmanager

import pytest
from conftest import PATIENCE, eventually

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
