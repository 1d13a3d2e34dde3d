"""Keeps each order of the map named `orders` in PostgreSQL, also after it has expired from the map.

    pip install 'psycopg[binary]'
    python examples/order_archive.py postgresql://localhost/shop

The rows and the feed's position change in one PostgreSQL transaction. So each change is applied
exactly once, and this program, PostgreSQL or any node can be killed at any moment.

What `jsonb` cannot hold becomes an object whose key begins with `$`, such as `{"$bytes": "HEX"}`.
A map's key that is not plain text becomes `$` and its JSON.
"""

import hashlib
import json
import math
import sys
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from typing import Any

import psycopg
from psycopg.types.json import Jsonb

import tessel

CONSUMER = "order-archive"
SCHEMA = """
    create table if not exists orders (
        key jsonb primary key,
        record jsonb not null,
        changes bigint not null default 1,
        is_live boolean not null default true
    );
    create table if not exists orders_progress (position text not null);
"""
PUT = """
    insert into orders (key, record) values (%s, %s) on conflict (key) do update
    set record = excluded.record, changes = orders.changes + 1, is_live = true
"""
PUT_REMOVED = """
    insert into orders (key, record, is_live) values (%s, %s, false) on conflict (key) do update
    set record = excluded.record where not orders.is_live
"""
# PostgreSQL cannot index a key of much over this many bytes.
KEY_BYTES = 1000

Database = psycopg.Connection[tuple[Any, ...]]


def as_json(value: Any) -> Any:
    """Any value that Tessel can store, in a form that `jsonb` takes and no other value has."""
    match value:
        case str() if "\0" in value:
            return {"$text": value.encode().hex()}
        case float() if not math.isfinite(value):
            return {"$f64": str(value)}
        case None | bool() | int() | float() | str():
            return value
        case bytes():
            return {"$bytes": value.hex()}
        case list() | tuple():
            return [as_json(item) for item in value]
        case Mapping():
            return {name_of(key): as_json(item) for key, item in value.items()}
    return {"$ref": value.id}  # Only a handle is left.


def name_of(key: Any) -> str:
    is_plain = isinstance(key, str) and not key.startswith("$") and "\0" not in key
    return key if is_plain else "$" + json.dumps(as_json(key))


def record_of(read: Callable[[], Any]) -> Jsonb:
    """Another language may store what Python cannot hold, such as a map with the keys 1 and 1.0."""
    try:
        return Jsonb(as_json(read()))
    except tessel.WrongType as error:
        print(f"An order is archived without its record, since {error}", file=sys.stderr)
        return Jsonb({"$unreadable": as_json(str(error))})


def key_of(key: Any) -> Jsonb:
    text = json.dumps(plain := as_json(key), sort_keys=True).encode()
    return Jsonb(plain if len(text) <= KEY_BYTES else {"$sha256": hashlib.sha256(text).hexdigest()})


def apply(db: Database, change: tessel.Change) -> None:
    key = key_of(change.key)
    if change.op == "remove":
        db.execute("update orders set is_live = false where key = %s", (key,))
    elif change.field is not None:
        field = Jsonb({name_of(change.field): change.value})
        update = "update orders set record = record || %s, changes = changes + 1 where key = %s"
        db.execute(update, (field, key))
    elif change.op == "set":
        db.execute(PUT, (key, record_of(lambda: change.value)))


def store(db: Database, transactions: Iterable[tessel.Transaction], position: str) -> None:
    with db.transaction(), db.pipeline():
        for transaction in transactions:
            for change in transaction.changes:
                apply(db, change)
        db.execute("update orders_progress set position = %s", (position,))


def load(t: tessel.Tessel, db: Database, orders: tessel.TMap[Any, Any], feed: tessel.Feed) -> str:
    """Adds all the orders up to a snapshot to those in the table, and returns its position."""
    with db.transaction():
        db.execute("update orders set is_live = false where is_live")
        with t.snapshot() as snapshot:
            rows = ((key_of(key), Jsonb(as_json(record))) for key, record in snapshot.scan(orders))
            db.cursor().executemany(PUT, rows)
            position = snapshot.position()
        # Only the feed has the orders that went before the snapshot, as in an interrupted load.
        while feed.position() < position:
            earlier = (it for it in poll(feed) if it.position <= position)
            for change in (it for each in earlier for it in each.changes if it.op == "remove"):
                db.execute(PUT_REMOVED, (key_of(change.key), record_of(lambda it=change: it.old)))
        db.execute("update orders_progress set position = %s", (position,))
    return position


def poll(feed: tessel.Feed) -> list[tessel.Transaction]:
    with suppress(tessel.Timeout):
        return feed.next(timeout=0.5)
    return []


def begin(t: tessel.Tessel, db: Database, orders: tessel.TMap[Any, Any]) -> None:
    """Drops the consumer only if it has lapsed. The position stays empty until a load ends."""
    try:
        with t.feed(CONSUMER, orders) as feed:
            poll(feed)
    except tessel.FeedLost:
        t.drop_feed(CONSUMER)
    db.execute("insert into orders_progress values ('')")


def follow(t: tessel.Tessel, db: Database) -> None:
    # A killed run's last commit may still be on its way. Its session has this lock until then.
    db.execute("select pg_advisory_lock(hashtext(%s))", (CONSUMER,))
    db.execute(SCHEMA)
    orders = t.wait_for("orders")
    saved = db.execute("select position from orders_progress").fetchone()
    if not saved:
        begin(t, db, orders)
    try:
        # The consumer must exist before the snapshot, so that the hosts keep all that follows that.
        with t.feed(CONSUMER, orders) as feed:
            feed.seek(saved[0] if saved and saved[0] else load(t, db, orders, feed))
            while True:
                transactions = feed.next()
                store(db, transactions, transactions[-1].position)
                feed.save(transactions[-1].position)  # The hosts may now drop these changes.
    except tessel.FeedLost as error:
        # To go on from a snapshot would silently leave out the orders that have come and gone.
        sys.exit(
            f"The archive may lack some orders, since {error}. "
            "To go on without them, empty the table `orders_progress`."
        )


def main(url: str) -> None:
    with tessel.connect() as t:
        while True:
            try:
                with psycopg.connect(url, autocommit=True) as db:
                    follow(t, db)
            except (psycopg.OperationalError, tessel.Unreachable, tessel.SnapshotLost) as error:
                print(f"Trying again, since {error}", file=sys.stderr)
            time.sleep(1)


if __name__ == "__main__":
    main(sys.argv[1])
