"""Short programs that close connections, fork and exit while they have handles.

`handles.py PROGRAM ADDRESSES OTHER_CLUSTER` runs one of them. Each makes a variable, does something
to its connection, and waits for many collections. It then prints "kept" if it can still read the
variable through its handle, and otherwise what went wrong.
"""

import asyncio
import contextlib
import multiprocessing
import multiprocessing.util  # Its exit hook, which joins children, then runs after Tessel's.
import os
import random
import signal
import subprocess
import sys
import threading
import time

from load import persist

import tessel
import tessel.aio

VALUE = "an order that was saved"
LINGER = 18  # A worker reports the handles that it has dropped every 10 s.


def connect():
    return persist(tessel.connect, sys.argv[2].split(","))


def new_variable(t):
    return persist(t.var, VALUE, host=random.choice(t.hosts()[:3]))


def report(read, t=None):
    try:
        found = persist((t or connect()).atomically, read)
    except tessel.Error as error:
        found = error
    print("kept" if found == VALUE else repr(found), flush=True)


def report_later(read, t=None):
    time.sleep(LINGER)
    report(read, t)


def close_during_a_call():
    def call():
        with contextlib.suppress(tessel.Error):
            t.atomically(lambda tx: time.sleep(0.6))

    with connect() as t:
        order = new_variable(t)
        (thread := threading.Thread(target=call)).start()
        time.sleep(0.3)
    thread.join()
    report_later(order.read)


def close_with_parked_tasks():
    async def program():
        async with await tessel.aio.connect(sys.argv[2].split(",")) as t:
            order, jobs = await t.var(VALUE), await t.queue()
            consumers = [asyncio.create_task(t.atomically(jobs.pop)) for _ in range(50)]
            await asyncio.sleep(0.5)
        await asyncio.gather(*consumers, return_exceptions=True)
        return order

    report_later(persist(lambda: asyncio.run(program())).read)


def derive_after_close():
    with connect() as t:
        jobs = persist(t.work_queue, 1)
        persist(t.atomically, jobs.put, VALUE)
        persist(t.atomically, jobs.claim, 0)
        persist(t.atomically, jobs.dead_letters.peek)
    dead_letters = jobs.dead_letters
    del jobs
    report_later(dead_letters.peek)


def pause_after_closing_another():
    t = connect()
    with connect() as other:
        orders = [persist(other.var, VALUE, host=host) for host in other.hosts()[:5]]
        time.sleep(0.5)
    time.sleep(2)
    waker = subprocess.Popen(["sh", "-c", f"sleep {LINGER}; kill -CONT {os.getpid()}"])
    os.kill(os.getpid(), signal.SIGSTOP)
    waker.wait()
    report(lambda tx: min(tx.read_many(orders)), t)


def export_late():
    async def program():
        async with await tessel.aio.connect(sys.argv[2].split(",")) as t:
            exporting = t.export(await t.var(VALUE), 2 * LINGER)
            await asyncio.sleep(LINGER)
            return await t.import_(await exporting)

    report(persist(lambda: asyncio.run(program())).read)


def fork_and_exit():
    t = connect()
    order = new_variable(t)
    if not os.fork():
        report_later(order.read, t)


def fork_after_close():
    with connect() as t:
        order = new_variable(t)
    if not os.fork():
        report_later(order.read)


def fork_beside_another_cluster():
    with connect() as t:
        order = new_variable(t)
    other = persist(tessel.connect, sys.argv[3])
    if not os.fork():
        report_later(order.read)
    return other


def read_in_child(t, order):
    report_later(order.read, t)


def spawn_and_exit():
    """Returns its own handle, which the program keeps, as the sender of a pickle must."""
    t = connect()
    order = new_variable(t)
    multiprocessing.get_context("spawn").Process(target=read_in_child, args=(t, order)).start()
    return t, order


# Each program, and the promise that it tests.
PROGRAMS = {
    "close_during_a_call": "R5",
    "close_with_parked_tasks": "R5",
    "derive_after_close": "R5",
    "pause_after_closing_another": "R5",
    "export_late": "R4",
    "fork_and_exit": "R7",
    "fork_after_close": "R7",
    "fork_beside_another_cluster": "R7",
    "spawn_and_exit": "R7",
}

if __name__ == "__main__":
    kept_until_exit = globals()[sys.argv[1]]()
