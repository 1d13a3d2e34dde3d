"""Ordered maps that have the order of release 0.3, and `tessel rebuild`."""

import json
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from decimal import Decimal
from itertools import count
from pathlib import Path

import pytest
from conftest import BUILD, PATIENCE, ROOT, Cluster

import tessel
from tessel._native import Reference

STORED = ROOT / "crates/tessel-cli/tests/releases/0.3"


@dataclass
class Lot:
    price: Decimal


@contextmanager
def restored(file: Path, folder: Path) -> Iterator[tuple[Cluster, tessel.Tessel]]:
    command = [BUILD / "tessel", "up", "--nodes", "3", "--dir", folder, "--json", "--restore", file]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as up:
        try:
            cluster = Cluster(json.loads(up.stdout.readline())["nodes"])
            with tessel.connect(cluster.address) as t:
                yield cluster, t
        finally:
            up.terminate()


def old_maps(cluster: Cluster) -> list[str]:
    status = cluster.ask("upgrade", "status")
    assert status["has_all_maps"]
    return status["old_ordered_maps"]


def make_old(t: tessel.Tessel, name: str, prices: list[str]):
    """A map of lots, whose layout lacks the list of numbers, as those of release 0.3 do."""
    t.register(name, lots := t.spread_ordered_map(indexes={"price": ["price"]}))
    layout = tessel.TVar(Reference(b"\0" + lots._reference.__getnewargs__()[0][1:]))
    t.atomically(layout.modify, lambda it: it[:2])
    t.load(lots, {key: {"price": price} for key, price in enumerate(prices)})
    return lots


def keys_by_price(t: tessel.Tessel, lots) -> list[int]:
    return [key for key, _ in t.atomically(lots.range, index="price")]


@pytest.mark.parametrize("file", ["backup", "dump.jsonl"])
def test_the_stored_map_of_release_0_3_is_named_until_it_has_the_present_order(file, tmp_path):
    with restored(STORED / file, tmp_path) as (cluster, t):
        ordered = t.atomically(t.lookup("depot").read)[1][0]
        before = t.atomically(ordered.range, index="sku")
        paths = old_maps(cluster)
        assert len(paths) == (file == "backup")
        for path in paths:
            assert cluster.ask("rebuild", path)["rebuilt"]
        assert old_maps(cluster) == []
        assert t.atomically(ordered.range, index="sku") == before and len(before) == 6


def test_a_dump_keeps_the_old_order_of_text_that_may_be_numbers(lone, tmp_path):
    with tessel.connect(lone.address) as t:
        make_old(t, "fractions", ["9.5", "10"])
        make_old(t, "digits", ["9", "10"])
    dump = tmp_path / "dump.jsonl"
    dump.write_bytes(subprocess.check_output([BUILD / "tessel", "dump", "--address", lone.address]))
    with restored(dump, tmp_path / "restored") as (cluster, t):
        assert sorted(old_maps(cluster)) == ["digits", "fractions"]
        for name in ["digits", "fractions"]:
            with pytest.raises(tessel.Misuse, match="index `price`.*`tessel rebuild`"):
                keys_by_price(t, t.lookup(name))
            for flag, keys in [("--text", [1, 0]), ("--number", [0, 1])]:
                cluster.ask("rebuild", name, flag, "price")
                assert keys_by_price(t, t.lookup(name)) == keys


def test_a_rebuild_that_is_killed_harms_no_writer_and_no_consumer(lone):
    with tessel.connect(lone.address) as t, tessel.connect(lone.address) as idle:
        lots = make_old(t, "lots", [f"{key}.5" for key in range(20_000)]).of(int, Lot)
        idle.atomically((stale := idle.lookup("lots", int, Lot)).get, 0)
        written, is_done = [], threading.Event()

        def write() -> None:
            for key in count(20_000):
                t.atomically(lots.insert, key, Lot(Decimal(key)))
                written.append(key)
                if is_done.wait(0.005):
                    return

        with t.feed(None, lots) as feed:
            (writer := threading.Thread(target=write)).start()
            command = lone._command("rebuild", "lots", "--number", "price")
            try:
                for step in range(40):
                    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as rebuild:
                        try:
                            # A freeze that has outlived its command refuses the next for a while.
                            if rebuild.wait(0.02 * 1.5 ** min(step, 20)) == 0:
                                break
                        except subprocess.TimeoutExpired:
                            rebuild.kill()
                    t.atomically(lots.insert, -1, Lot(Decimal(-1 - step)), timeout=PATIENCE)
            finally:
                is_done.set()
                writer.join()
            idle.atomically(stale.insert, -1, Lot(Decimal("-0.5")))
            assert keys_by_price(t, lots) == [-1, *range(20_000), *written]
            assert t.atomically(lots.first, index="price", start=Decimal(9))[0] == 9
            followed = []
            for transaction in feed:
                followed += [it.key for it in transaction.changes if it.key >= 0]
                if transaction.changes[0].value == {"price": "-0.5"}:
                    break
            assert followed == written


def test_get_and_watch_show_a_map_whose_orders_are_refused(lone: Cluster) -> None:
    with tessel.connect(lone.address) as t:
        lots = make_old(t, "lots", ["9.5", "10"])
        shown = lone.ask("get", "lots")["value"]
        assert [key for key, _ in shown["first"]] == [0, 1] and "unordered" not in shown
        assert "tessel rebuild" in shown["indexes"]["price"]["unordered"]

        t.load(lots, {day: {"price": "1"} for day in ["+12031-05-01", "2031-05-01"]})
        with subprocess.Popen(lone._command("watch", "lots", "-n2"), stdout=subprocess.PIPE) as it:
            first = json.loads(it.stdout.readline())
            assert first == lone.ask("get", "lots") and len(first["value"]["first"]) == 4
            assert "its keys" in first["value"]["unordered"]
            t.atomically(lots.insert, 2, {"price": "3"})
            assert json.loads(it.stdout.readline()) == lone.ask("get", "lots")
