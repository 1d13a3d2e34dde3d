"""Runs the conformance suite's expressions on the Python package. README.md defines them."""

import asyncio
import dataclasses
import gc
import inspect
import json
import sys
from datetime import datetime, timezone
from decimal import Decimal
from uuid import UUID

import pydantic

import tessel
import tessel.aio


class Thrown(Exception):
    """An error that a body raises itself."""


@dataclasses.dataclass
class Stock:
    """The record that `older` reads."""

    count: int
    parts: list["Stock"]


@dataclasses.dataclass(kw_only=True)
class Bin:
    """A key that `relist` reads."""

    site: str | None = None
    aisle: int


async def relist(tx, map, keys, route):
    kinds = {"text": str, "float": float, "instant": datetime, "uuid": UUID, "bin": Bin}
    map = map.of(kinds[keys], int)
    if route == "scan":
        entries = [it async for it in tx.scan(map)]
    else:
        entries = await map.items(tx) if route == "entries" else (await map.page(tx))[0]
    return [[value, await map.get(tx, key, -1)] for key, value in entries]


async def older(tx, source, target):
    match source:
        case tessel.TVar():
            stock = await source.of(Stock).read(tx)
        case tessel.TMap():
            stock = await source.of(int, Stock).wait_for(tx, 0)
        case _:
            stock = await source.of(Stock).take(tx)
    stock = dataclasses.replace(stock, count=stock.count + 1)
    match target:
        case tessel.TVar():
            target.of(Stock).write(tx, stock)
        case tessel.TMap():
            await target.of(int, Stock).insert(tx, 0, stock)
        case tessel.TBag():
            target.of(Stock).put(tx, stock)
        case _:
            target.add(tx, stock.count)


class Parcel(pydantic.BaseModel):
    """The record that `take_parcel` reads."""

    count: int
    weight: float
    tags: list[str]
    seal: bytes
    parts: list["Parcel"]


class RoomyParcel(Parcel, extra="allow"):
    parts: list["RoomyParcel"]  # type: ignore[assignment]


async def take_parcel(tx, bag, has_place):
    Driver.parcel = await bag.of(RoomyParcel if has_place else Parcel).take(tx)


def put_parcel(tx, bag):
    old = Driver.parcel
    bag.of(type(old)).put(tx, type(old)(**dict(old) | {"count": old.count + 1}))


class Driver:
    t = kept_tx = parcel = None
    variables, notes, commands, feeds = {}, [], {}, {}


async def evaluate(tx, expression):
    if not isinstance(expression, list):
        return expression
    name, *args = expression
    if name in FORMS:
        return await FORMS[name](tx, *args)
    values = [await evaluate(tx, arg) for arg in args]
    result = FUNCTIONS[name](tx, *values) if name in FUNCTIONS else operate(tx, name, *values)
    return await result if inspect.isawaitable(result) else result


def branch(expression):
    return lambda tx, *_: evaluate(tx, expression)


async def attempt(tx, expression):
    try:
        return await evaluate(tx, expression)
    except Exception as error:
        return type(error).__name__


async def repeat(tx, times, expression):
    for i in range(times):
        Driver.variables["i"] = i
        await evaluate(tx, expression)


class On:
    """A `tx` that makes its variables on another host."""

    def __init__(self, tx, host):
        self.tx, self.host = tx, host

    def __getattr__(self, maker):
        return lambda *args: getattr(self.tx, maker)(*args, host=self.host)


async def on(tx, host, expression):
    return await evaluate(On(tx, await evaluate(tx, host)), expression)


async def unawaited(tx, expression):
    name, *args = expression
    operate(tx, name, *[await evaluate(tx, arg) for arg in args])


async def snapshot(_, expression, lifetime=None):
    async with Driver.t.snapshot(lifetime=lifetime) as s:
        return await evaluate(s, expression)


async def scan(tx, collection):
    return [item async for item in tessel.aio.Snapshot.scan(tx, collection)]


FORMS = {
    "snapshot": snapshot,
    "atomically": lambda _, body, timeout=None: Driver.t.atomically(branch(body), timeout=timeout),
    "other_code": lambda _, body: Driver.t.atomically(lambda tx: evaluate(tx, body)),
    "named": lambda _, name, body: Driver.t.atomically(tessel.named(name, branch(body))),
    "or_else": lambda tx, *branches: tx.or_else(*map(branch, branches)),
    "catch": lambda tx, body, handler: tx.catch(branch(body), branch(handler), Thrown),
    "try": attempt,
    "together": lambda tx, *args: asyncio.gather(*(evaluate(tx, arg) for arg in args)),
    "in_thread": lambda tx, body: asyncio.to_thread(lambda: asyncio.run(evaluate(tx, body))),
    "repeat": repeat,
    "on": on,
    "with_kept_tx": lambda _, expression: evaluate(Driver.kept_tx, expression),
    "unawaited": unawaited,
}


def let(_, name, value):
    Driver.variables[name] = value
    return value


def forget(_, name):
    del Driver.variables[name]
    gc.collect()


def fail(_):
    raise Thrown


def cyclic(_):
    value = []
    value.append(value)
    return value


async def await_notes(_, count):
    while len(Driver.notes) < count:
        await asyncio.sleep(0.005)


async def connect(_, *addresses):
    Driver.t = await tessel.aio.connect(addresses)


async def found(operation):
    """A value that may be absent, as a list of one or none."""
    return [] if (value := await operation) is None else [value]


async def get_many(tx, map, *keys):
    return [[] if it is ... else [it] for it in await map.get_many(tx, keys, ...)]


async def load(_, map, count, keys, *values):
    entries = ((i % keys, values[i * len(values) // count]) for i in range(count))
    await Driver.t.load(map, entries, progress=Driver.notes.append)


def plain(it):
    return [it.lease, it.tries, it.job] if isinstance(it, tessel.Claim) else it


async def claim(tx, queue, seconds):
    return plain(await queue.claim(tx, seconds))


async def claim_id(tx, queue, seconds):
    return (await queue.claim(tx, seconds)).id


def plain_job(it):
    job = None if it.error else it.job
    return [it.id, it.state, job, it.priority, it.group, it.tries, it.due is not None, it.reason]


async def job_by_id(tx, queue, id):
    return (job := await queue.job(tx, id)) and plain_job(job)


async def job_counts(tx, queue):
    it = await queue.counts(tx)
    return [it.ready, it.delayed, it.leased, it.dead]


async def page_of_jobs(tx, queue, *args):
    jobs, cursor = await queue.page(tx, *args)
    return [[plain_job(job) for job in jobs], cursor]


async def only_claim(_, queue, seconds, timeout):
    return plain(await Driver.t.atomically(queue.claim, seconds, timeout=timeout))


async def resolved(_, id):
    results = await Driver.t.resolve_with_results(id)
    return results and [plain(it.get()) for it in results]


async def open_feed(_, slot, name, of):
    Driver.feeds[slot] = await Driver.t.feed(name, of)


async def read_feed(_, slot, count):
    transactions = [await anext(Driver.feeds[slot]) for _ in range(count)]
    return [[[c.op, c.key, c.field, c.value, c.old] for c in it.changes] for it in transactions]


def frozen(key):
    return tuple(map(frozen, key)) if isinstance(key, list) else key


FUNCTIONS = {
    "do": lambda _, *values: values[-1],
    "list": lambda _, *items: list(items),
    "map": lambda _, *parts: dict(zip(map(frozen, parts[::2]), parts[1::2], strict=True)),
    "int": lambda _, text: int(text),
    "bytes": lambda _, text: bytes.fromhex(text),
    "set": lambda _, *items: set(items),
    "float": lambda _, text: float(text),
    "instant": lambda _, text: datetime.fromisoformat(text),
    "decimal": lambda _, text: Decimal(text),
    "cyclic": cyclic,
    "unstorable": lambda _: print,
    "get": lambda _, name: Driver.variables[name],
    "let": let,
    "forget": forget,
    "release": forget,
    "plus": lambda _, a, b: a + b,
    "equal": lambda _, a, b: a == b,
    "item": lambda _, items, index: items[index],
    "count": lambda _, items: len(items),
    "note": lambda _, note: Driver.notes.append(note),
    "await_notes": await_notes,
    "notes": lambda _: list(Driver.notes),
    "reset": lambda _: Driver.notes.clear() or Driver.variables.clear(),
    "cancel": lambda _, id: Driver.commands[id].cancel() and None,
    "use_identity": lambda _, folder: tessel.use_identity(folder),
    "connect": connect,
    "close": lambda _: Driver.t.close(),
    "hosts": lambda _: Driver.t.hosts(),
    "new_host": lambda _: Driver.t.new_host(),
    "resolve": lambda _, id: Driver.t.resolve(id),
    "export": lambda _, handle, seconds: Driver.t.export(handle, seconds),
    "import": lambda _, text: Driver.t.import_(text),
    "host_of": lambda _, handle: handle.host,
    "at": lambda _, array, index: array[index],
    "length": lambda _, array: len(array),
    "capacity": lambda _, queue: queue.capacity,
    "delay": lambda _, seconds: tessel.Delay(seconds),
    "seconds": lambda _, seconds: seconds,
    "after": lambda _, seconds: seconds,
    "at_time": lambda _, seconds: datetime.fromtimestamp(seconds, timezone.utc),
    "max_tries": lambda _, queue: queue.max_tries,
    "dead_letters": lambda _, queue: queue.dead_letters,
    "fail": fail,
    "retry": lambda tx: tx.retry(),
    "check": lambda tx, condition: tx.check(condition),
    "attempt": lambda tx: tx.attempt,
    "reason": lambda tx: tx.reason,
    "keep_tx": lambda tx: setattr(Driver, "kept_tx", tx.unchecked()),
    "after_commit": lambda tx, note: tx.after_commit(Driver.notes.append, note),
    "failing_action": lambda tx: tx.after_commit(fail, None),
    "increase": lambda tx, var, amount: var.modify(tx, lambda value: value + amount),
    "wrap": lambda tx, var: var.modify(tx, lambda value: [value]),
    "older": older,
    "relist": relist,
    "take_parcel": take_parcel,
    "put_parcel": put_parcel,
    "scan": scan,
    "position": lambda tx: tx.position(),
    "feed.open": open_feed,
    "feed.read": read_feed,
    "feed.position": lambda _, slot: Driver.feeds[slot].position(),
    "feed.save": lambda _, slot, position: Driver.feeds[slot].save(position),
    "feed.save_in": lambda tx, slot, position: Driver.feeds[slot].save_in(tx, position),
    "feed.seek": lambda _, slot, position: Driver.feeds[slot].seek(position),
    "feed.close": lambda _, slot: Driver.feeds[slot].close(),
    "feed.drop": lambda _, name: Driver.t.drop_feed(name),
    "wait_out": lambda tx, delay: delay.wait(tx),
    "lookup_bag": lambda tx, name: tx.lookup(name, tessel.TBag),
    "read_vars": lambda tx, *cells: tx.read_many(cells),
    "read_counters": lambda tx, *cells: tx.read_many(cells),
    "new.bounded_queue": lambda tx, capacity: tx.queue(capacity),
    "new.broadcast_chan": lambda tx: tx.chan(broadcast=True),
    "timer.due": lambda tx, timer: found(timer.due(tx)),
    "lease.expires": lambda tx, lease: found(lease.expires(tx)),
    "work-queue.claim": claim,
    "only_claim": only_claim,
    "claim_id": claim_id,
    "result_id": lambda _, later: later.get().id,
    "work-queue.submit": lambda tx, queue, job, options: queue.submit(tx, job, **options),
    "work-queue.job": job_by_id,
    "work-queue.counts": job_counts,
    "work-queue.page": page_of_jobs,
    "take_later": lambda tx, *sources: tx.take_later(*sources),
    "take_stock_later": lambda tx, bag: tx.take_later(bag.of(Stock)),
    "claim_later": lambda tx, seconds, *queues: tx.claim_later(*queues, seconds=seconds),
    "add_later": lambda tx, var, amount, path, min, max: var.add_later(
        tx, amount, field=path, min=min, max=max
    ),
    "job_of": lambda _, claim: claim,
    "result": lambda _, later: plain(later.get()),
    "keep_result": lambda _, later: later.get() and None,
    "untyped": lambda _, later: later.of().get(),
    "resolved": resolved,
    "get_many": get_many,
    "insert_many": lambda tx, map, entries: map.insert_many(tx, entries),
    "load": load,
    "alter": lambda _, map, options: Driver.t.alter(map, **options),
    "schema": lambda _, *parts: dict(
        zip(("indexes", "counters", "numbers", "partition_by"), parts, strict=False)
    ),
    "range": lambda _, options: options,
    "only": lambda _, map, fields: map.only(*fields),
    "new.ordered_map": lambda tx, schema: tx.ordered_map(**schema),
    "new.spread_ordered_map": lambda tx, hosts, schema: tx.spread_ordered_map(hosts, **schema),
    "ordered-map.range": lambda tx, map, range: map.range(tx, **range),
    "ordered-map.range_page": lambda tx, map, range: map.range_page(tx, **range),
    "ordered-map.first": lambda tx, map, range: found(map.first(tx, **range)),
    "ordered-map.last": lambda tx, map, range: found(map.last(tx, **range)),
    "map.expires": lambda tx, map, key: found(map.expires(tx, key)),
    "map.entries": lambda tx, map: map.items(tx),
    "map.get": lambda tx, map, key: found(map.get(tx, key)),
    "map.insert": lambda tx, map, key, value: found(map.insert(tx, key, value)),
    "map.remove": lambda tx, map, key: found(map.remove(tx, key)),
}


def operate(tx, name, *args):
    kind, verb = name.split(".")
    if kind in ("new", "name"):
        return getattr(tx, verb)(*args)
    return getattr(args[0], verb)(tx, *args[1:])


def render(value):
    match value:
        case list() | tuple():
            return ["list", *map(render, value)]
        case dict():
            return ["map", *(render(part) for entry in value.items() for part in entry)]
        case bytes():
            return ["bytes", value.hex()]
        case tessel.Handle():
            return ["handle", value.id]
        case datetime():
            return value.timestamp()
        case tessel.Delay() | tessel.Later():
            return None
    return value


async def run(id, expression):
    try:
        reply = {"value": render(await evaluate(None, expression))}
    except tessel.InDoubt as doubt:
        reply = {"error": "InDoubt", "message": doubt.id}
    except tessel.PartlyLoaded as failure:
        kind = f"PartlyLoaded by {type(failure.cause).__name__}"
        reply = {"error": kind, "message": " ".join(failure.in_doubt)}
    except tessel.PartlyAltered as failure:
        reply = {"error": "PartlyAltered", "message": " ".join(failure.in_doubt)}
    except asyncio.CancelledError:
        reply = {"error": "Cancelled", "message": ""}
    except Exception as error:
        kind = "Misuse" if isinstance(error, IndexError) else type(error).__name__
        reply = {"error": kind, "message": str(error)}
    print(json.dumps({"id": id} | reply), flush=True)
    del Driver.commands[id]


async def main():
    while line := await asyncio.to_thread(sys.stdin.readline):
        id, expression = json.loads(line)
        Driver.commands[id] = asyncio.create_task(run(id, expression))


asyncio.run(main())
