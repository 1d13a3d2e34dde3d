"""Things that must not keep garbage."""

import asyncio
import os
import subprocess
import sys

from conftest import PATIENCE, Cluster, cluster_of
from machines import expect_within, known_issue, machines

import tessel
import tessel.aio


def test_an_array_lets_go_of_a_fill_that_no_element_has(lone):
    with tessel.connect(lone.address) as t:
        fill = t.map()
        cells, id = t.array(2, fill).of(), fill.id
        t.atomically(lambda tx: [cells[at].write(tx, tx.map()) for at in range(2)])
        del fill
        lone.outlast_garbage()
        expect_within(3, "it is reclaimed", lambda: lone.is_collected(id))


def test_a_snapshot_and_a_new_leader_keep_no_unrelated_garbage(tmp_path):
    with (
        machines(3, tmp_path, "--reclaim-every", "1") as cluster,
        tessel.connect(cluster.address) as t,
    ):
        host = t.new_host()
        cluster.ask("move", str(host), "--to", "1")
        with t.snapshot():
            scrap = t.var(0, host=host)
            cluster.ask("move", str(host), "--to", "2")
            id = scrap.id
            del scrap
            expect_within(20, "it is reclaimed", lambda: cluster.is_collected(id))


TAKES_AND_PAUSES = """
import os, signal, sys, tessel
t = tessel.connect(sys.argv[1])
batches = t.lookup("batches")
batch = t.atomically(lambda tx: tx.take_later(batches)).get()
os.kill(os.getpid(), signal.SIGSTOP)
"""


def test_what_a_paused_worker_has_got_by_a_deferred_take_leaves_memory(lone):
    with tessel.connect(lone.address) as t:
        t.register("batches", batches := t.queue())
        # A worker that is slow to pause has had its outcome forgotten, so several take a turn.
        for _ in range(10):
            t.atomically(batches.push, batch := t.var(0))
            id = batch.id
            del batch
            with subprocess.Popen([sys.executable, "-c", TAKES_AND_PAUSES, lone.address]) as worker:
                try:
                    assert os.WIFSTOPPED(os.waitpid(worker.pid, os.WUNTRACED)[1])
                    lone.outlast_garbage()
                    expect_within(10, "it is dormant", lambda id=id: lone.is_collected(id))
                finally:
                    worker.kill()


@known_issue
def test_known_issue_a_cancelled_opening_of_a_feed_leaves_no_consumer(tmp_path):
    def has_no_stray():
        return '"position":null' not in cluster.output("feed", "--list", "--timeout", str(PATIENCE))

    async def cancel_openings():
        async with await tessel.aio.connect(cluster.address) as t:
            # An opening waits for the paused host, and some have by then told the other.
            for turn in range(10):
                with Cluster(cluster.nodes[1:]).paused():
                    openings = [asyncio.create_task(t.feed(f"{turn}-{it}")) for it in range(8)]
                    await asyncio.sleep(1 + turn)
                    for opening in openings:
                        opening.cancel()
                    await asyncio.wait(openings, timeout=1)
                await asyncio.gather(*openings, return_exceptions=True)
                expect_within(3, "the hosts keep nothing for it", has_no_stray)

    with cluster_of(2, tmp_path) as cluster:
        asyncio.run(cancel_openings())
