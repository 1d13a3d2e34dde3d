"""What the annotations need of `typing`, without loading it.

With what it imports in turn, that module is a tenth of a blocking worker's memory. Type checkers
see the real thing, and a running program only needs `TVar[Job]` to remember `Job`.
"""

__all__ = [
    "TYPE_CHECKING",
    "Any",
    "Concatenate",
    "Generic",
    "Literal",
    "NoReturn",
    "ParamSpec",
    "TypeVar",
    "overload",
]

TYPE_CHECKING = False

if TYPE_CHECKING:
    from typing import Any, Concatenate, Generic, Literal, NoReturn, ParamSpec, TypeVar, overload
else:
    from types import GenericAlias

    class Generic:
        __slots__ = ()
        __class_getitem__ = classmethod(GenericAlias)

    def overload(first, **_):
        return first

    Any = NoReturn = object
    Concatenate = Literal = Generic
    ParamSpec = TypeVar = overload
