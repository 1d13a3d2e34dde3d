"""Python's richer types, as the plain ones that MessagePack has, and back.

A stored value does not say what class it came from, so reading one never runs code of the writer's
choosing, and Rust sees an ordinary struct. The reader gives the type, as an annotation.

Three rules keep a value from changing by accident:

- A write is accepted only if it reads back equal (`checking`).
- A write drops no stored field that its type lacks (`unknown`, `losses` and `guard`).
- A field that the body did not change is stored as it was (`unchanged`).
"""

from .checking import check_write
from .losses import read as revive
from .parts import Pairs, frozen
from .storing import mark_of, simplifier_of, trial_simplifier_of, type_of

__all__ = [
    "Pairs",
    "check_write",
    "frozen",
    "mark_of",
    "revive",
    "simplifier_of",
    "trial_simplifier_of",
    "type_of",
]

#: Its name in 0.2, by which a script that compares releases finds it in either.
check_unions = check_write
