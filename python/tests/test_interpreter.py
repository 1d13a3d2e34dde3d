"""The package leaves the interpreter's signals alone, and can be called while that shuts down."""

import subprocess
import sys

import pytest
from conftest import PATIENCE

import tessel  # noqa: F401


def output_of(program, *arguments):
    """What a program prints. It must succeed, and report no error."""
    command = [sys.executable, "-c", program, *arguments]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
    assert (ended.returncode, ended.stderr) == (0, "")
    return ended.stdout


#: The finalizer is not Python code, so its signal stays pending as one from outside would.
COLLECTING = """
import _thread, asyncio, gc, signal, sys, tessel.aio
signal.signal(signal.SIGINT, signal.default_int_handler)
class Garbage:
    __del__ = _thread.interrupt_main
def collect(tx=None):
    gc.collect()
    garbage = Garbage()
    garbage.cycle = garbage
    del garbage
    try:
        gc.collect()
        print("lost")
    except KeyboardInterrupt:
        print("interrupted")
async def main():
    signal.signal(signal.SIGINT, signal.default_int_handler)
    async with await tessel.aio.connect(sys.argv[1]) as t:
        await t.atomically(collect)
collect()
asyncio.run(main())
"""


def test_ctrl_c_during_a_garbage_collection_is_not_lost(cluster):
    assert output_of(COLLECTING, cluster.address) == "interrupted\n" * 2


#: C's `exit` destroys its thread's local values, and then runs the hooks on that thread.
IN_A_C_HOOK = """
import asyncio, ctypes, sys, tessel, tessel.aio
t = tessel.connect(sys.argv[1])
var = t.var(t.var(6))
def add(tx):
    return tx.var(var.read(tx).modify(tx, lambda it: it + 1))
def call():
    t.atomically(var.read)
    return t.atomically(t.atomically(add, timeout=90).read)
def give_up():
    try:
        t.atomically(t.counter(0).take, timeout=0.1)
    except tessel.Timeout:
        return 7
def connect():
    t.close()
    with tessel.connect(sys.argv[1]) as other:
        return other.atomically(other.atomically(add).read)
def open():
    with tessel.open(sys.argv[3]) as node:
        return node.atomically(node.var(7).read)
def drop():
    tessel.connect(sys.argv[1]).var(0)
    return 7
async def in_asyncio():
    async with await tessel.aio.connect(sys.argv[1]) as other:
        return await other.atomically((await other.var(7)).read, timeout=90)
def poll():
    return asyncio.run(in_asyncio())
libc = ctypes.PyDLL(None)
hook = ctypes.PYFUNCTYPE(None)(lambda: print(globals()[sys.argv[2]](), flush=True))
libc.__cxa_atexit(hook, None, None)
libc.exit(0)
"""


@pytest.mark.parametrize("what", ["call", "give_up", "connect", "open", "drop", "poll"])
def test_a_c_exit_hook_can_use_tessel(cluster, what, tmp_path):
    assert output_of(IN_A_C_HOOK, cluster.address, what, tmp_path) == "7\n"


IN_A_FINALIZER = """
import sys, tessel
class Last:
    def __init__(self):
        self.t = tessel.connect(sys.argv[1])
        self.var = self.t.var(7)
    def __del__(self, tessel=tessel, write=__import__("os").write, address=sys.argv[1]):
        for use in (lambda: self.t.atomically(self.var.read), lambda: tessel.connect(address)):
            try:
                use()
            except tessel.Closed:
                write(1, b"closed ")
        self.t.close()
last = Last()
"""


def test_a_call_late_in_the_shutdown_is_refused(cluster):
    assert output_of(IN_A_FINALIZER, cluster.address) == "closed " * 2


@pytest.mark.parametrize("later", ["atexit.register(run)", "Thread(target=run_last).start()"])
def test_asyncio_can_connect_once_the_main_thread_has_ended(cluster, later):
    program = """if True:
        import asyncio, atexit, sys, tessel.aio
        from threading import Thread, main_thread
        async def main():
            async with await tessel.aio.connect(sys.argv[1]) as t:
                print(await t.atomically((await t.var(7)).read))
        run = lambda: asyncio.run(main())
        run_last = lambda: main_thread().join() or run()
        """
    assert output_of(program + later, cluster.address) == "7\n"


def test_the_warning_of_a_dropped_coroutine_names_the_programs_own_line():
    async def forgotten():
        pass

    with pytest.warns(RuntimeWarning, match="forgotten' was never awaited") as caught:
        forgotten()
    assert [it.filename for it in caught] == [__file__]


UNDER_GEVENT = """
from gevent import monkey
monkey.patch_all()
import gevent, os, sys, tessel
t = tessel.connect(sys.argv[1])
bag = t.bag()
def hand_over():
    takers = [gevent.spawn(t.atomically, bag.take) for _ in range(50)]
    gevent.sleep(0.1)
    for item in range(50):
        t.atomically(bag.put, item)
    return sorted(it.get() for it in takers) == list(range(50))
with gevent.Timeout(0.1, False):
    t.atomically(bag.take)
print(hand_over(), flush=True)
if not (child := os.fork()):
    print(hand_over(), flush=True)
    os._exit(0)
os.waitpid(child, 0)
"""


def test_under_gevent_a_parked_call_lets_other_greenlets_run(cluster):
    assert output_of(UNDER_GEVENT, cluster.address) == "True\n" * 2
