"""Runs the work of `tessel bench orders` on PostgreSQL, and prints the result as JSON.

It starts a primary and two standbys, and needs the package asyncpg. With --rust, the program in
../postgres makes the calls.
"""

import argparse
import asyncio
import json
import multiprocessing
import random
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from subprocess import PIPE
from threading import Barrier, Event

import asyncpg
from postgres_result import Call, Contents, Line, Lots, checks, figures
from postgres_servers import PRIMARY, STARTING_SECONDS, running
from workload import MAX_LINES, MAX_UNITS, Customers, Request, key_of, now, offer

START = 1_000_000_000
# One idle picker of each process polls. NOTIFY would make the orders commit one at a time.
POLL_SECONDS = 0.002

SCHEMA = f"""
CREATE TABLE settings (max_units int NOT NULL);
INSERT INTO settings VALUES ({MAX_UNITS});
CREATE TABLE lots (
    sku int, lot int, expires int NOT NULL, count bigint NOT NULL CHECK (count >= 0),
    PRIMARY KEY (sku, lot)
);
CREATE TABLE orders (key text PRIMARY KEY, lines int[], picks int NOT NULL DEFAULT 0);
CREATE TABLE jobs (id bigserial PRIMARY KEY, key text NOT NULL, leased_until timestamptz);
CREATE INDEX ON jobs (id) WHERE leased_until IS NULL;
"""
SETTING = "SELECT max_units FROM settings"
INSERT = "INSERT INTO orders (key) VALUES ($1) ON CONFLICT DO NOTHING RETURNING true"
LINES = "SELECT lines FROM orders WHERE key = $1"
READY = "SELECT id FROM jobs WHERE leased_until IS NULL ORDER BY id LIMIT 1"
TAKE = """
UPDATE lots SET count = count - $2
WHERE sku = $1 AND lot = (SELECT lot FROM lots WHERE sku = $1 ORDER BY expires LIMIT 1)
RETURNING lot
"""
STORE = """
WITH stored AS (UPDATE orders SET lines = $2 WHERE key = $1) INSERT INTO jobs (key) VALUES ($1)
"""
CLAIM = """
UPDATE jobs SET leased_until = now() + interval '1 hour'
WHERE id = (
    SELECT id FROM jobs WHERE leased_until IS NULL ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED
)
RETURNING id, key
"""
PICK = """
WITH finished AS (DELETE FROM jobs WHERE id = $1 AND leased_until > now() RETURNING key)
UPDATE orders SET picks = picks + 1 FROM finished WHERE orders.key = finished.key
"""


async def place(db: asyncpg.Connection, key: str, request: Request) -> tuple[list[Line], bool]:
    """Returns the order's lines, and whether it is new. Call it in a transaction."""
    max_units = await db.fetchval(SETTING)
    if not await db.fetchval(INSERT, key):
        return lines_of(await db.fetchval(LINES, key)), False
    lines = []
    # Rows are locked in the order of their SKUs, or else busy ones would deadlock.
    for sku, units in sorted(request.wanted):
        if units > max_units:
            raise ValueError(f"{key} asks for too many units")
        lines.append((sku, await db.fetchval(TAKE, sku, units), units))
    await db.execute(STORE, key, [number for line in lines for number in line])
    return lines, True


def lines_of(stored: list[int]) -> list[Line]:
    return list(zip(stored[::3], stored[1::3], stored[2::3], strict=True))


class Worker:
    """Makes one process's calls, and records what each one did."""

    def __init__(self, pool: asyncpg.Pool, all_placed: Event) -> None:
        self.pool, self.all_placed = pool, all_placed
        self.calls: list[Call] = []
        self.polling = asyncio.Lock()
        self.is_drained = False

    async def place(self, request: Request, due: int) -> None:
        key = key_of(request.worker, request.count)
        async with self.pool.acquire() as db, db.transaction():
            lines, is_new = await place(db, key, request)
            sent = now()
        self.calls.append(Call("submit" if is_new else "look", key, due, sent, now(), lines))

    async def pick_all(self) -> None:
        while job := await self.pool.fetchrow(CLAIM) or await self.poll():
            claimed = now()
            self.calls.append(Call("claim", job["key"], claimed, claimed, claimed, []))
            await self.pool.execute(PICK, job["id"])
            self.calls.append(Call("pick", job["key"], claimed, claimed, now(), []))

    async def poll(self) -> asyncpg.Record | None:
        """Waits for a job, unless none will ever come."""
        while not self.is_drained:
            # The turn passes on before the claim commits, so that claims can overlap.
            async with self.polling:
                await self.wait_for_job()
            if job := await self.pool.fetchrow(CLAIM):
                return job
        return None

    async def wait_for_job(self) -> None:
        while not self.is_drained:
            is_last = self.all_placed.is_set()
            if await self.pool.fetchval(READY):
                return
            self.is_drained = is_last
            await asyncio.sleep(POLL_SECONDS)


async def keep_session(db: asyncpg.Connection) -> None:
    """Replaces the pool's reset, which would add a round trip to every call."""


def rate_of_one(options: argparse.Namespace) -> float | None:
    return options.rate and options.rate / ((options.workers + 1) // 2)


def work(
    options: argparse.Namespace, folder: str, number: int, ready: Barrier, all_placed: Event
) -> tuple[list[Call], int]:
    """Even-numbered processes place orders, and the others pick. Also returns when it began."""
    customers = Customers(options.skus, options.seed, number)
    in_flight = options.in_flight

    async def run() -> tuple[list[Call], int]:
        async with asyncpg.create_pool(
            host=folder,
            port=PRIMARY,
            user="postgres",
            min_size=in_flight,
            max_size=in_flight,
            reset=keep_session,
        ) as pool:
            worker = Worker(pool, all_placed)
            ready.wait(STARTING_SECONDS)
            began = now()
            if number % 2:
                await asyncio.gather(*(worker.pick_all() for _ in range(in_flight)))
            else:
                end = began + (options.warm_up + options.seconds) * 1_000_000
                await offer(customers, worker.place, began, end, in_flight, rate_of_one(options))
            return worker.calls, began

    return asyncio.run(run())


def work_in_rust(
    options: argparse.Namespace, folder: str, number: int, ready: Barrier, all_placed: Event
) -> tuple[list[Call], int]:
    """As `work`. The header of ../postgres/src/main.rs says what the two exchange."""
    sql = {"setting": SETTING, "insert": INSERT, "lines": LINES, "take": TAKE, "store": STORE}
    plan = vars(options) | {
        "server": f"host={folder} port={PRIMARY} user=postgres",
        "worker": number,
        "seconds": options.warm_up + options.seconds,
        "rate": rate_of_one(options),
        "poll_seconds": POLL_SECONDS,
        "sql": sql | {"ready": READY, "claim": CLAIM, "pick": PICK},
    }
    command = [options.rust, json.dumps(plan, default=str)]
    with subprocess.Popen(command, stdin=PIPE, stdout=PIPE, text=True) as rust:
        assert rust.stdin and rust.stdout
        rust.stdout.readline()
        ready.wait(STARTING_SECONDS)
        print(file=rust.stdin, flush=True)
        if number % 2:
            all_placed.wait()
        calls, began = json.loads(rust.communicate()[0])
    return [Call(kind, key, *times, lines=lines_of(it)) for kind, key, *times, it in calls], began


def run_workers(options: argparse.Namespace, folder: str) -> tuple[list[Call], range]:
    """Returns every call, and the measured time."""
    with multiprocessing.Manager() as manager, ProcessPoolExecutor(options.workers) as processes:
        ready, all_placed = manager.Barrier(options.workers), manager.Event()
        run = work_in_rust if options.rust else work
        workers = [
            processes.submit(run, options, folder, number, ready, all_placed)
            for number in range(options.workers)
        ]
        try:
            began = min(placer.result()[1] for placer in workers[::2])
        finally:
            all_placed.set()
        start = began + options.warm_up * 1_000_000
        calls = [call for worker in workers for call in worker.result()[0]]
        return calls, range(start, start + options.seconds * 1_000_000)


def make_lots(skus: int, seed: int) -> Lots:
    """A SKU has 2 to 6 lots, which all expire on different days."""
    rng = random.Random(seed)
    return {
        (sku, lot): (day, START)
        for sku in range(skus)
        for lot, day in enumerate(rng.sample(range(1000), rng.randint(2, 6)))
    }


async def load(folder: str, lots: Lots) -> str:
    """Returns the server's version."""
    db = await asyncpg.connect(host=folder, port=PRIMARY, user="postgres")
    await db.execute(SCHEMA)
    await db.copy_records_to_table("lots", records=[key + lot for key, lot in lots.items()])
    await db.execute("VACUUM ANALYZE lots, settings")
    await db.execute("CHECKPOINT")
    await db.close()
    return db.get_settings().server_version


async def read_back(folder: str) -> Contents:
    db = await asyncpg.connect(host=folder, port=PRIMARY, user="postgres")
    lots, orders = await db.fetch("TABLE lots"), await db.fetch("TABLE orders")
    jobs = await db.fetchval("SELECT count(*) FROM jobs")
    await db.close()
    return Contents(
        {(sku, lot): (expires, count) for sku, lot, expires, count in lots},
        {key: (lines_of(lines), picks) for key, lines, picks in orders},
        jobs,
    )


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    flag = parser.add_argument
    flag("--workers", type=int, default=16, help="processes, half of them pickers")
    flag("--in-flight", type=int, default=16, help="each one's connections")
    flag("--skus", type=int, default=100_000)
    flag("--seconds", type=int, default=10)
    flag("--warm-up", type=int, default=2)
    flag("--rate", type=float, help="orders a second (default: as fast as they can)")
    flag("--seed", type=int, default=random.getrandbits(32))
    flag("--rust", metavar="PROGRAM", help="have this build of ../postgres make the calls")
    flag("--dir", help="where to make the servers' folder")
    flag("--programs", type=Path, help="PostgreSQL's bin folder (default: ask pg_config)")
    options = parser.parse_args()
    if options.workers < 2 or options.skus < MAX_LINES:
        parser.error(f"it needs at least 2 workers and {MAX_LINES} SKUs")
    if options.programs is None:
        options.programs = Path(subprocess.getoutput("pg_config --bindir"))
    return options


def main() -> int:
    options = parse_options()
    print(f"seed {options.seed}", file=sys.stderr)
    lots = make_lots(options.skus, options.seed)
    connections = options.workers * options.in_flight
    with running(options.programs.resolve(), options.dir, connections) as folder:
        version = asyncio.run(load(folder, lots))
        calls, window = run_workers(options, folder)
        claims = checks(lots, calls, asyncio.run(read_back(folder)))
    ok = all(claims.values()) and bool(calls)
    result = {"ok": ok, "postgres": version, **vars(options), **figures(calls, window)}
    print(json.dumps(result | {"checks": claims}, default=str))
    return 0 if ok else 1


if __name__ == "__main__":
    sys.exit(main())
