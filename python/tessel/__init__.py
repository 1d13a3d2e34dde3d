"""Distributed, durable software transactional memory.

Programs on many machines share variables, and change them in transactions that are atomic,
strictly serializable, and on disk when they return. There are no locks to take. A transaction that
cannot go on *retries*, which parks it until something that it read has changed.

    t = tessel.connect("127.0.0.1:7400")
    a, b = t.var(10), t.var(0)

    def move(tx, source, target, count):
        stock = tx.read(source)
        tx.check(stock >= count)
        tx.write(source, stock - count)
        tx.write(target, tx.read(target) + count)

    t.atomically(move, a, b, 3)

A body may run many times, and only its use of `tx` is undone. Keep other effects outside it, or
hand them to `tx.after_commit`. `tessel.aio` is the same for asyncio.
"""

from __future__ import annotations

from . import _classes  # noqa: F401 (The native module finds each handle's class there.)
from ._blocking import Snapshot, Tessel, Tx, connect, open, use_identity
from ._client import named, transactional
from ._errors import (
    BadValue,
    Closed,
    Error,
    FeedLost,
    Forgotten,
    Full,
    InDoubt,
    LeaseLost,
    Misuse,
    NameTaken,
    NotFound,
    Overflow,
    PartlyAltered,
    PartlyLoaded,
    Retry,
    SnapshotLost,
    Timeout,
    TooLarge,
    Undecodable,
    Unreachable,
    WrongType,
)
from ._feed import Change, Feed, Transaction
from ._handle import Handle
from ._jobs import Claim, JobCounts, JobInfo, Lease, TTimer, TWorkQueue
from ._kinds import (
    Delay,
    TArray,
    TBag,
    TBoundedBag,
    TChan,
    TCopied,
    TCounter,
    TMap,
    TMVar,
    TQueue,
    TRecordMap,
    TSem,
    TSpreadArray,
    TVar,
)
from ._later import Later
from ._ordered import Only, TOrderedMap
from ._tracing import use_tracer
from ._values.codecs import register_codec

__all__ = [
    "BadValue",
    "Claim",
    "Later",
    "JobCounts",
    "JobInfo",
    "Lease",
    "LeaseLost",
    "TBoundedBag",
    "TSpreadArray",
    "TTimer",
    "TWorkQueue",
    "Closed",
    "Delay",
    "Error",
    "Change",
    "Feed",
    "FeedLost",
    "Transaction",
    "Forgotten",
    "Full",
    "Handle",
    "InDoubt",
    "Misuse",
    "NameTaken",
    "NotFound",
    "Overflow",
    "PartlyAltered",
    "PartlyLoaded",
    "Retry",
    "Snapshot",
    "SnapshotLost",
    "TArray",
    "TBag",
    "TChan",
    "TCopied",
    "TCounter",
    "TMVar",
    "TMap",
    "TOrderedMap",
    "Only",
    "TQueue",
    "TRecordMap",
    "TSem",
    "TVar",
    "Tessel",
    "Timeout",
    "TooLarge",
    "Tx",
    "Undecodable",
    "Unreachable",
    "WrongType",
    "connect",
    "named",
    "open",
    "register_codec",
    "transactional",
    "use_identity",
    "use_tracer",
]


def __getattr__(name: str) -> object:
    # Importing asyncio would add half as much again to a blocking worker's memory.
    if name == "aio":
        import importlib

        return importlib.import_module("tessel.aio")
    if name == "__version__":
        from importlib import metadata

        return metadata.version("tessel")
    raise AttributeError(f"module 'tessel' has no attribute {name!r}")
