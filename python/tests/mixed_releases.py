"""This build's clients on the last release's nodes, and the reverse.

Pytest collects this file only by name. `scripts/test` runs it once it has built that release.
"""

import json
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest
from conftest import BUILD, PATIENCE, ROOT, eventually
from machines import random_host

import tessel

NEW = BUILD / "tessel"
OLD = Path(os.environ.get("TESSEL_RELEASED", ROOT / "target/released/debug/tessel"))


def run(program: Path, address: str, *words: Any) -> list[Any]:
    """The lines of JSON that a command prints."""
    flags = ["--json", "--address", address, "--timeout", str(PATIENCE)]
    said = subprocess.check_output([program, *map(str, words), *flags], text=True)
    return [json.loads(line) for line in said.splitlines()]


@contextmanager
def nodes(program: Path, folder: Path, addresses: list[str]) -> Iterator[None]:
    processes = [
        subprocess.Popen([program, "node", "--dir", folder / str(index), "--listen", address])
        for index, address in enumerate(addresses)
    ]
    try:
        yield
    finally:
        for process in processes:
            process.kill()
            process.wait()


@pytest.fixture(params=["old nodes", "new nodes", "finalised"])
def address(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[str]:
    """Three nodes that the last release has founded, at one stage of their upgrade."""
    host = random_host()
    addresses = [f"{host}:{port}" for port in (7400, 7401, 7402)]
    with nodes(OLD, tmp_path, addresses):
        subprocess.check_call([OLD, "init", *addresses, "--timeout", str(PATIENCE)])
        run(OLD, addresses[0], "upgrade", "wait")
        if request.param == "old nodes":
            yield addresses[0]
            return
    with nodes(NEW, tmp_path, addresses):
        run(NEW, addresses[0], "upgrade", "wait")
        if request.param == "finalised":
            run(NEW, addresses[0], "upgrade", "finalise")
        yield addresses[0]


def test_each_kind_of_variable_works(address: str) -> None:
    with tessel.connect(address) as t:
        far = t.hosts()[-1]
        cell, count, queue, bag = t.var(1), t.counter(5, host=far), t.queue(host=far), t.bag()
        rate, table, spread = t.copied(t.hosts(), 1), t.map(), t.spread_map(t.hosts())
        records, ordered = t.record_map(["count"]), t.ordered_map(indexes={"size": ["size"]})

        def write(tx: tessel.Tx) -> None:
            cell.write(tx, 2)
            count.take(tx, 3)
            queue.push(tx, "first")
            bag.put(tx, cell)
            rate.write(tx, 2)
            for key, size in [("a", 2), ("b", 1)]:
                for each in (table, spread, records, ordered):
                    each.insert(tx, key, {"count": 1, "size": size})
            table.expire(tx, "a", 0.05)

        t.atomically(write)
        assert t.atomically(lambda tx: [it.read(tx) for it in (cell, count, rate)]) == [2, 2, 2]
        assert t.atomically(queue.pop) == "first"
        assert t.atomically(lambda tx: tx.take_later(bag)).get() == cell
        assert t.atomically(records.get, "b") == {"count": 1, "size": 1}
        assert [key for key, _ in t.atomically(ordered.range, index="size")] == ["b", "a"]
        eventually(lambda: t.atomically(table.get, "a") is None)
        with t.snapshot() as snapshot:
            assert sorted(key for key, _ in snapshot.scan(spread)) == ["a", "b"]


def test_both_releases_page_through_delayed_jobs(address: str) -> None:
    with tessel.connect(address) as t:
        t.register("jobs", jobs := t.work_queue(2))
        # A host keeps these two sorts of delayed job apart, and a listing has to merge them.
        for number in range(25):
            if number % 2:
                t.atomically(jobs.put_later, number, 3600 + 10 * number)
            else:
                t.atomically(jobs.submit, number, due=3600 + 10 * number)
        listed, cursor = t.atomically(jobs.page, "delayed", None, 4)
        while cursor:
            page, cursor = t.atomically(jobs.page, "delayed", cursor, 4)
            listed += page
    assert sorted(it.job for it in listed) == list(range(25))

    for program in (OLD, NEW):
        command = ["jobs", "list", "jobs", "--state=delayed", "--limit=4"]
        [last] = pages = run(program, address, *command)
        while cursor := last["more"].get("delayed"):
            [last] = run(program, address, *command, f"--from={cursor}")
            pages.append(last)
        ids = [job["id"] for page in pages for job in page["jobs"]]
        assert sorted(ids) == sorted(it.id for it in listed)


def test_a_job_is_claimed_and_finished_and_the_last_release_counts_it(address: str) -> None:
    with tessel.connect(address) as t:
        t.register("jobs", jobs := t.work_queue(2))
        t.atomically(jobs.put, "plain")
        t.atomically(jobs.submit, "urgent", priority=1)
        first = t.atomically(lambda tx: tx.claim_later(jobs, seconds=3600)).get()
        second = t.atomically(jobs.claim, 3600)
        assert [first.job, second.job] == ["urgent", "plain"]
        t.atomically(first.lease.finish)
    [counts] = run(OLD, address, "jobs", "count", "jobs")
    assert (counts["ready"], counts["leased"]) == (0, 1)


def test_each_release_reads_what_the_other_writes_and_goes_on_from_its_place_in_the_feed(
    address: str,
) -> None:
    read = ["feed", "dock", "--consumer", "report", "--once"]
    run(OLD, address, "set", "--create", "dock", 0)
    run(OLD, address, *read)
    for value, (writer, reader) in enumerate([(OLD, NEW), (NEW, OLD)] * 2, 1):
        run(writer, address, "set", "dock", value)
        assert run(reader, address, "get", "dock")[0]["value"] == value
        assert [it["changes"][0]["value"] for it in run(reader, address, *read)] == [value]


def test_a_consumer_of_a_copied_variable_can_go_back_to_the_last_release(address: str) -> None:
    with tessel.connect(address) as t:
        t.register("rate", rate := t.copied(t.hosts(), 0))
        read = ["feed", "rate", "--consumer", "report", "--once"]
        run(NEW, address, *read)
        t.atomically(rate.write, 1)
        assert [it["changes"][0]["value"] for it in run(OLD, address, *read)] == [1]


def test_no_release_takes_a_reader_for_a_writer(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    certs, address = tmp_path / "certs", f"{random_host()}:7400"
    subprocess.check_call([NEW, "certs", certs])
    monkeypatch.setenv("TESSEL_TLS", str(certs / "node"))

    def as_reader(program: Path, *words: str) -> subprocess.CompletedProcess[str]:
        command = [program, *words, "--address", address, "--tls", certs / "reader"]
        return subprocess.run(command, capture_output=True, text=True)

    with nodes(OLD, tmp_path, [address]):
        subprocess.check_call([OLD, "init", address, "--timeout", str(PATIENCE)])
        run(OLD, address, "set", "--create", "dock", 1)
        for program in OLD, NEW:
            assert "a reader may only read" in as_reader(program, "set", "dock", "2").stderr
    with nodes(NEW, tmp_path, [address]):
        run(NEW, address, "upgrade", "wait")
        for program in OLD, NEW:
            assert "a reader may only read" in as_reader(program, "set", "dock", "2").stderr
            assert as_reader(program, "get", "dock").stdout == "1\n"


def test_top_shows_calls_through_nodes_of_either_release(address: str) -> None:
    with tessel.connect(address) as t:
        count = t.counter()

        def names() -> list[str]:
            t.atomically(tessel.named("bump", count.add), 1)
            return [call["name"] for call in run(NEW, address, "top")[0]["calls"]]

        eventually(lambda: "bump" in names())


def test_both_releases_read_a_partitioned_map_alike(address: str) -> None:
    with tessel.connect(address) as t:
        t.register("lots", lots := t.spread_ordered_map(partition_by=1))
        t.load(lots, {(sku, 1): sku for sku in range(20)})
        assert run(OLD, address, "get", "lots") == run(NEW, address, "get", "lots")
        assert t.atomically(lots.range, prefix=(7,)) == [((7, 1), 7)]


def test_the_last_release_reads_a_map_that_this_one_has_altered(address: str) -> None:
    with tessel.connect(address) as t:
        t.register("lots", lots := t.spread_ordered_map(indexes={"week": ["week"]}))
        t.atomically(lots.insert, 1, {"day": 2, "week": 3})
        assert t.alter(lots, add_indexes={"day": ["day"]}, hosts=[1])
        assert t.alter(lots, drop_indexes=["week"])
        assert run(OLD, address, "get", "lots") == run(NEW, address, "get", "lots")


@dataclass
class Shop:
    name: str
    region: str = "eu"
    price: str = "1"


def test_an_alteration_by_the_last_release_keeps_the_required_fields(address: str) -> None:
    with tessel.connect(address) as t:
        indexes = {"region": ["region"], "price": ["price"]}
        shops = t.ordered_map(indexes=indexes, numbers=["price"], of=(int, Shop))
        t.register("shops", shops)
        t.load(shops, {1: Shop("a", price="10"), 2: Shop("b", price="9.5")})
    for change in (
        "--add-index=region=region",
        "--add-index=name=name",
        "--rebuild-index=region",
        "--spread",
        "--drop-index=price",
    ):
        run(OLD, address, "alter", "shops", change)
        with tessel.connect(address) as t, pytest.raises(tessel.Misuse, match="field `region`"):
            t.atomically(t.lookup("shops").insert, 3, {"name": "c", "price": "1"})
    assert run(OLD, address, "get", "shops") == run(NEW, address, "get", "shops")

    # That release forgets a number with its last index, and both must then sort the field alike.
    run(OLD, address, "alter", "shops", "--drop-index=region")
    run(OLD, address, "alter", "shops", "--add-index=price=price", "--text=price")
    with tessel.connect(address) as t:
        t.atomically((shops := t.lookup("shops")).insert, 3, {"name": "c", "price": "2"})
        assert [key for key, _ in t.atomically(shops.range, index="price")] == [1, 3, 2]


def test_a_number_that_the_last_release_has_declared_outlives_its_index(address: str) -> None:
    with tessel.connect(address) as t:
        t.register("priced", shops := t.ordered_map().of(int, Shop))
        t.load(shops, {1: Shop("a", price="10"), 2: Shop("b", price="9.5")})
    run(OLD, address, "alter", "priced", "--add-index=price=price", "--number=price")
    run(NEW, address, "alter", "priced", "--drop-index=price")
    with tessel.connect(address) as t:
        t.alter(shops := t.lookup("priced").of(int, Shop), add_indexes={"price": ["price"]})
        assert [key for key, _ in t.atomically(shops.range, index="price")] == [2, 1]


class MissedRecordError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=MissedRecordError)
def test_known_issue_an_index_that_the_last_release_adds_again_is_checked(address: str) -> None:
    indexes = {"region": ["region"]}
    with tessel.connect(address) as t:
        t.register("branches", t.ordered_map(indexes=indexes, of=(int, Shop)))
    run(OLD, address, "alter", "branches", "--drop-index=region")
    with tessel.connect(address) as t:
        t.atomically(t.lookup("branches").insert, 1, {"name": "a"})
    run(OLD, address, "alter", "branches", "--add-index=region=region")
    with tessel.connect(address) as t:
        try:
            t.alter(shops := t.lookup("branches").of(int, Shop), add_indexes=indexes)
        except tessel.Misuse:
            return
        if not t.atomically(shops.range, index="region", equal="eu"):
            raise MissedRecordError
