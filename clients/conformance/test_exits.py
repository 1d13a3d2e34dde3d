"""What a program held is reclaimed once it has exited, though no node runs on its machine."""

import os
import subprocess
import sys

import pytest
from clusters import PATIENCE, cluster_of
from harness import Driver


class Leak(Exception):
    """A variable has outlived the only program that held it."""


def check_exit(language, last_commands, folder):
    with (
        cluster_of(1, folder, TESSEL_RECLAIM_EVERY="0.1") as cluster,
        Driver(language, TESSEL_MACHINE_ID="elsewhere") as driver,
    ):
        driver.ask("connect", cluster.address)
        _, var = driver.ask("let", "x", ["atomically", ["new.var", 0]])
        for command in last_commands:
            driver.ask(*command)
        driver.process.stdin.close()
        assert driver.process.wait(PATIENCE) == 0
        cluster.outlast_garbage()
        if cluster.ask("why", var)["state"] != "gone":
            raise Leak(var)


@pytest.mark.parametrize("language", ["java", "typescript"])
@pytest.mark.parametrize("last_commands", [[], [["close"]]])
def test_a_program_that_exits_lets_go_of_its_variables(language, last_commands, tmp_path):
    check_exit(language, last_commands, tmp_path)


#: This calls C's `fork` and `exit`, as a Rust program would, so Python's own hooks do not run. The
#: C hook is registered before the connection is made, and waits for a thread that makes a call.
LEAVER = """
import ctypes, os, sys, tessel, threading
libc = ctypes.PyDLL(None)
last_call = threading.Thread(target=lambda: print(t.atomically(var.read), flush=True))
hook = ctypes.PYFUNCTYPE(None)(lambda: last_call.start() or last_call.join())
if sys.argv[2] == "hook":
    libc.__cxa_atexit(hook, None, None)
t = tessel.connect(sys.argv[1])
var = t.var(7)
print(var.id, flush=True)
if sys.argv[2] == "daemon" and libc.fork() == 0:
    os.closerange(3, 1000)
    libc.read(0, b" ", 1)
    libc._exit(0)
libc.exit(0)
"""


@pytest.mark.parametrize("how", ["alone", "hook", "daemon"])
def test_an_exit_says_goodbye_unless_a_forked_child_has_the_handles(how, tmp_path):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    environment = os.environ | {"TESSEL_MACHINE_ID": "elsewhere"}
    with cluster_of(1, tmp_path, TESSEL_RECLAIM_EVERY="0.1") as cluster:
        command = [sys.executable, "-c", LEAVER, cluster.address, how]
        with subprocess.Popen(command, env=environment, **pipes) as program:
            var = program.stdout.readline().strip()
            assert how != "hook" or program.stdout.readline() == "7\n"
            assert program.wait(PATIENCE) == 0
            cluster.outlast_garbage()
            assert (cluster.ask("why", var)["state"] == "gone") == (how != "daemon")


def test_a_go_program_that_closes_its_client_lets_go_of_the_handles_it_has_dropped(tmp_path):
    check_exit("go", [["let", "x", 0], ["close"]], tmp_path)


@pytest.mark.xfail(strict=True, raises=Leak, reason="Go runs no code at exit")
def test_known_issue_a_go_program_that_exits_lets_go_of_its_variables(tmp_path):
    check_exit("go", [["close"]], tmp_path)
