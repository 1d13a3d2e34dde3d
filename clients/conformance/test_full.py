"""A node that is nearly out of memory refuses each language's puts, and serves its takes."""

import pytest
from clusters import PATIENCE, cluster_of, eventually
from harness import Driver
from programs import LANGUAGES

import tessel

ITEM = "x" * 500_000


@pytest.mark.parametrize("language", LANGUAGES)
def test_a_put_is_refused_as_full_until_takes_have_made_room(language, tmp_path):
    with (
        cluster_of(1, tmp_path, TESSEL_MEMORY_LIMIT="128MiB") as cluster,
        tessel.connect(cluster.address) as t,
        Driver(language) as driver,
    ):
        t.register("bag", bag := t.bag())
        driver.ask("connect", cluster.address)
        driver.ask("let", "bag", ["atomically", ["name.lookup", "bag"]])

        def put():
            return driver.start(["atomically", ["bag.put", ["get", "bag"], ITEM]])[1].result(
                PATIENCE
            )

        accepted = 0
        while "error" not in (reply := put()) and accepted * len(ITEM) < 128 << 20:
            accepted += 1
        assert reply.get("error") == "Full"
        assert "the memory of node 1 is nearly full" in reply["message"]
        assert t.atomically(bag.len) == accepted > 0
        for _ in range(accepted):
            assert driver.ask("atomically", ["bag.take", ["get", "bag"]]) == ITEM
        eventually(lambda: "error" not in put())
