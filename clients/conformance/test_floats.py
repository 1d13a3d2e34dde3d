"""A float that is whole stays a float, which the cases cannot show, since 2.0 == 2 in Python."""

import pytest
from clusters import cluster_of
from harness import Driver
from programs import LANGUAGES

import tessel

FOUND = {"count": 1, "parts": [], "price": 2.0, "sizes": [3.0, 3, {"mass": -4.0}]}
V, M, B, OTHER = (["name.lookup", name] for name in ("v", "m", "b", "other"))


@pytest.mark.parametrize("language", LANGUAGES)
def test_a_whole_float_is_written_back_as_a_float(language, tmp_path):
    def fill(tx):
        made = {"v": tx.var(FOUND), "m": tx.map(), "b": tx.bag(), "other": tx.var(2.0)}
        made["m"].insert(tx, 0, FOUND)
        made["b"].put(tx, FOUND)
        for name, handle in made.items():
            tx.register(name, handle)
        return made.values()

    with (
        cluster_of(1, tmp_path) as cluster,
        Driver(language) as driver,
        tessel.connect(cluster.address) as t,
    ):
        var, entries, bag, other = t.atomically(fill)
        driver.ask("connect", cluster.address)
        driver.ask("atomically", ["var.write", OTHER, ["var.read", OTHER]])
        assert repr(t.atomically(other.read)) == "2.0"

        def check(found, **changed):
            assert repr(sorted(found.items())) == repr(sorted((FOUND | changed).items()))

        # A record that moves takes its floats along, and an integer beside it stays an integer.
        driver.ask("atomically", ["do", ["var.write", V, ["bag.take", B]], ["var.write", OTHER, 2]])
        check(t.atomically(var.read))
        assert repr(t.atomically(other.read)) == "2"

        if language in ("python", "typescript"):
            t.atomically(bag.put, FOUND)
            driver.ask("atomically", ["do", *(["older", it, it] for it in (V, M, B))])
            for found in t.atomically(lambda tx: [var.read(tx), entries.get(tx, 0), bag.take(tx)]):
                check(found, count=2)

        if language == "typescript":
            for place, read in ((V, var.read), (M, lambda tx: entries.get(tx, 0))):
                driver.ask("atomically", ["keep_older", place])
                driver.ask("atomically", ["store_kept", place, 1])
                check(t.atomically(read), count=3)
