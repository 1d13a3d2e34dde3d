"""Keeps a SQLite table equal to the record map named `stock`, for reports to query.

    python examples/stock_table.py stock.db

The table's rows and the feed's position change in one SQLite transaction. So the table is always a
state that the cluster has had, and this program or any node can be killed at any moment.
"""

import sqlite3
import sys
import time
from typing import Any

import tessel

CONSUMER = "stock-table"
SCHEMA = """
    pragma journal_mode = wal;
    create table if not exists stock (bin text primary key, sku text, count integer);
    create table if not exists progress (position text);
"""


def put(db: sqlite3.Connection, key: str, record: dict[str, Any]) -> None:
    db.execute("replace into stock values (?, ?, ?)", (key, record["sku"], record["count"]))


def apply(db: sqlite3.Connection, change: tessel.Change) -> None:
    if change.op == "remove":
        db.execute("delete from stock where bin = ?", (change.key,))
    elif change.field == "count":
        db.execute("update stock set count = ? where bin = ?", (change.value, change.key))
    elif change.field is None:
        put(db, change.key, change.value)


def load(t: tessel.Tessel, db: sqlite3.Connection, stock: tessel.TMap[str, Any]) -> str:
    """Fills the table from a snapshot, and returns the snapshot's position."""
    with db, t.snapshot() as snapshot:
        db.execute("delete from stock")
        for key, record in snapshot.scan(stock):
            put(db, key, record)
        position = snapshot.position()
        db.execute("insert into progress values (?)", (position,))
    return position


def follow(t: tessel.Tessel, db: sqlite3.Connection) -> None:
    stock = t.wait_for("stock")
    saved = db.execute("select position from progress").fetchone()
    if not saved:
        t.drop_feed(CONSUMER)
    # The consumer must exist before the snapshot, so that the hosts keep all that follows that.
    with t.feed(CONSUMER, stock) as feed:
        feed.seek(saved[0] if saved else load(t, db, stock))
        while True:
            transactions = feed.next()
            with db:
                for transaction in transactions:
                    for change in transaction.changes:
                        apply(db, change)
                db.execute("update progress set position = ?", (transactions[-1].position,))
            feed.save(transactions[-1].position)  # The hosts may now drop these changes.


def main(path: str) -> None:
    db = sqlite3.connect(path)
    db.executescript(SCHEMA)
    with tessel.connect() as t:
        while True:
            try:
                follow(t, db)
            except tessel.FeedLost as error:
                print(f"Loading the table again, since {error}.", file=sys.stderr)
                with db:
                    db.execute("delete from progress")
            except (tessel.Unreachable, tessel.SnapshotLost) as error:
                print(f"Trying again, since {error}.", file=sys.stderr)
            time.sleep(1)


if __name__ == "__main__":
    main(sys.argv[1])
