"""The class of each kind of handle."""

from ._jobs import Lease, TTimer, TWorkQueue
from ._kinds import (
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
from ._ordered import TOrderedMap

#: By the number that a stored handle has for its kind.
CLASSES = (
    TVar,
    TCounter,
    TBag,
    TQueue,
    TArray,
    TArray,
    TMap,
    TMVar,
    TChan,
    TSem,
    TBoundedBag,
    TTimer,
    TWorkQueue,
    Lease,
    TMap,
    TSpreadArray,
    TSpreadArray,
    TCopied,
    TRecordMap,
    TOrderedMap,
)
