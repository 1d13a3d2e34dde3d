"""Connections that are made and closed while other threads are at work."""

import multiprocessing
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import PATIENCE

import tessel


@pytest.mark.parametrize("is_parked", [True, False])
def test_close_stops_the_programs_node_beside_another_threads_call(tmp_path, is_parked):
    has_begun, may_end = threading.Event(), threading.Event()

    def consume(tx):
        has_begun.set()
        if not is_parked:
            may_end.wait()
        return queue.pop(tx)

    with ThreadPoolExecutor(1) as pool:
        with tessel.open(tmp_path) as t:
            queue = t.queue()
            call = pool.submit(t.atomically, consume)
            has_begun.wait()
        try:
            tessel.open(tmp_path).close()
        finally:
            may_end.set()
    assert isinstance(call.exception(), tessel.Closed)


def test_a_child_can_make_calls_though_it_was_forked_as_other_threads_connected(t, cluster):
    count, is_done = t.counter(), threading.Event()
    bins = t.atomically(lambda tx: [tx.var(n) for n in range(1000)])

    def serve():
        while not is_done.is_set():
            with tessel.connect(cluster.address) as own:
                own.atomically(bins[0].read)

    with ThreadPoolExecutor(4) as pool:
        try:
            servers = [pool.submit(serve) for _ in range(4)]
            for _ in range(200):
                child = multiprocessing.get_context("fork").Process(
                    target=t.atomically, args=[count.add]
                )
                child.start()
                child.join(PATIENCE)
                child.kill()
                assert child.exitcode == 0
        finally:
            is_done.set()
    assert not any(it.exception() for it in servers)
