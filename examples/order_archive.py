"""Keeps each order of the map named `orders` in PostgreSQL, also after it has expired from the map.

    pip install 'psycopg[binary]'
    python examples/order_archive.py postgresql://localhost/shop

The rows and the feed's position change in one PostgreSQL transaction. So each change is applied
exactly once, and this program, PostgreSQL or any node can be killed at any moment.
"""

import sys
import time
from collections.abc import Iterable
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

Database = psycopg.Connection[tuple[Any, ...]]


def apply(db: Database, change: tessel.Change) -> None:
    key = Jsonb(change.key)
    if change.op == "remove":
        db.execute("update orders set is_live = false where key = %s", (key,))
    elif change.field is not None:
        field = Jsonb({change.field: change.value})
        update = "update orders set record = record || %s, changes = changes + 1 where key = %s"
        db.execute(update, (field, key))
    elif change.op == "set":
        db.execute(PUT, (key, Jsonb(change.value)))


def store(db: Database, transactions: Iterable[tessel.Transaction], position: str) -> None:
    with db.transaction(), db.pipeline():
        for transaction in transactions:
            for change in transaction.changes:
                apply(db, change)
        db.execute("update orders_progress set position = %s", (position,))


def load(t: tessel.Tessel, db: Database, orders: tessel.TMap[Any, Any]) -> str:
    """Adds the orders of a snapshot to those in the table, and returns the snapshot's position."""
    with db.transaction(), t.snapshot() as snapshot:
        db.execute("update orders set is_live = false where is_live")
        rows = ((Jsonb(key), Jsonb(record)) for key, record in snapshot.scan(orders))
        db.cursor().executemany(PUT, rows)
        position = snapshot.position()
        db.execute("insert into orders_progress values (%s)", (position,))
    return position


def follow(t: tessel.Tessel, db: Database) -> None:
    # A killed run's last commit may still be on its way. Its session has this lock until then.
    db.execute("select pg_advisory_lock(hashtext(%s))", (CONSUMER,))
    db.execute(SCHEMA)
    orders = t.wait_for("orders")
    saved = db.execute("select position from orders_progress").fetchone()
    if not saved:
        t.drop_feed(CONSUMER)
    try:
        # The consumer must exist before the snapshot, so that the hosts keep all that follows that.
        with t.feed(CONSUMER, orders) as feed:
            feed.seek(saved[0] if saved else load(t, db, orders))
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
