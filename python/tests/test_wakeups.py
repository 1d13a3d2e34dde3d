"""A parked call reruns only for a change to what it read."""

import threading
from concurrent.futures import ThreadPoolExecutor

from conftest import PATIENCE

import tessel


def test_a_new_expiry_wakes_no_call_that_has_read_only_the_value(lone):
    was_woken = threading.Event()

    def await_new_price(tx):
        is_new = prices.get(tx, "milk") != 2
        if tx.reason == "woken" and not is_new:
            was_woken.set()
        tx.check(is_new)

    with tessel.connect(lone.address) as t, ThreadPoolExecutor(1) as pool:
        prices = t.map()
        t.atomically(prices.insert, "milk", 2)
        parked = pool.submit(t.atomically, await_new_price, timeout=PATIENCE)
        # Only a renewal that comes after the call has parked can wake it.
        for hours in range(1, 100):
            t.atomically(prices.expire, "milk", hours * 3600)
            if was_woken.wait(0.1):
                break
        t.atomically(prices.insert, "milk", 3)
        parked.result()
    assert not was_woken.is_set(), "it was woken to find the same value"
