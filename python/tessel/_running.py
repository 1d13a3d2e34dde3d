"""Whether the caller is inside a transaction's body, and whether an error came from outside it."""

from __future__ import annotations

import _signal  # type: ignore[import-not-found]  # `signal.getsignal` is far slower.
from contextvars import ContextVar
from types import CodeType

from ._errors import Retry
from ._typing import TYPE_CHECKING

if TYPE_CHECKING:
    from ._attempt import Attempt

#: The attempt whose body this thread or task is in, or was started from.
running: ContextVar[Attempt | None] = ContextVar("running", default=None)


def in_body() -> bool:
    attempt = running.get()
    return attempt is not None and not attempt._ended


def is_from_signal(error: BaseException) -> bool:
    """Whether a signal's handler raised `error`, or gevent threw it into a waiting greenlet.

    What a body raises is discarded with a branch or an attempt that has retried. But a handler will
    not raise its error again when the body reruns, so that must end the call.
    """
    if isinstance(error, Retry):
        return False
    codes, trace = set(), error.__traceback__
    while trace:
        codes.add(id(trace.tb_frame.f_code))
        if not trace.tb_next and _is_greenlet_switch(trace.tb_frame.f_code):
            return True
        trace = trace.tb_next
    for handler in filter(callable, map(_signal.getsignal, range(1, _signal.NSIG))):
        function = getattr(handler, "func", handler)  # It may be a `partial`.
        for it in (function, type(function).__call__):
            if id(getattr(it, "__code__", None)) in codes:
                return True
    return False


def _is_greenlet_switch(code: CodeType) -> bool:
    return "gevent" in code.co_filename and code.co_name.endswith("switch")
