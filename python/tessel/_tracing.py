"""Spans for transactions and their attempts, through an OpenTelemetry tracer or one like it."""

from __future__ import annotations

from collections.abc import Callable
from contextlib import AbstractContextManager

from ._errors import InDoubt, Retry
from ._typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from ._attempt import Attempt
    from ._native import Call

_tracer: Any = None


def use_tracer(tracer: Any) -> None:
    """Has each transaction of this process, and each of its attempts, make a span. None stops that.

    `tracer` is an OpenTelemetry `Tracer`, or any object whose `start_as_current_span(name,
    attributes=...)` is a context manager that gives a span with `set_attribute(key, value)`.

    `tessel.transaction` has the attributes `tessel.body`, `tessel.attempts` and `tessel.outcome`,
    which is `committed`, `in doubt` or `failed`. After conflicts, `tessel.conflicts` has the key of
    each, as its variable's id with an index or a hash. Inside it, `tessel.attempt` has
    `tessel.number`, `tessel.reason` and `tessel.outcome`, which says how the body ended:
    `returned`, `failed`, or `stopped` by a retry or a conflict. If the tracer raises, that is
    logged and goes no further.
    """
    global _tracer
    _tracer = tracer


class Trace:
    """The spans of one call. As a context manager, it is the span of the whole."""

    __slots__ = ("_attempts", "_call", "_open", "_tracer")

    def __init__(self, body: Callable[..., Any], call: Call) -> None:
        self._tracer, self._attempts, self._call = _tracer, 0, call
        self._open: list[tuple[AbstractContextManager[Any], Any] | None] = []
        if self._tracer is not None:
            name = getattr(body, "__qualname__", None) or type(body).__qualname__
            self._start("tessel.transaction", {"tessel.body": name})

    def start_attempt(self, tx: Attempt) -> None:
        if self._tracer is not None:
            self._attempts = tx.attempt
            self._start("tessel.attempt", {"tessel.number": tx.attempt, "tessel.reason": tx.reason})

    def end_attempt(self, error: BaseException | None) -> None:
        if self._tracer is not None:
            failure = "stopped" if isinstance(error, Retry) else "failed"
            # An attempt's error may never reach the caller, so only the transaction reports one.
            self._end({"tessel.outcome": "returned" if error is None else failure}, None)

    def __enter__(self) -> Trace:
        return self

    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        if self._tracer is None:
            return
        if len(self._open) > 1:  # The body was interrupted.
            self._end({"tessel.outcome": "failed"}, None)
        failure = "in doubt" if isinstance(error, InDoubt) else "failed"
        outcome = "committed" if error is None else failure
        attributes = {"tessel.attempts": self._attempts, "tessel.outcome": outcome}
        if conflicts := self._call.conflicts():
            attributes["tessel.conflicts"] = conflicts.split()
        self._end(attributes, error)

    def _start(self, name: str, attributes: dict[str, Any]) -> None:
        try:
            manager = self._tracer.start_as_current_span(name, attributes=attributes)
            self._open.append((manager, manager.__enter__()))
        except Exception:
            self._open.append(None)
            _report_failure()

    def _end(self, attributes: dict[str, Any], error: BaseException | None) -> None:
        if (started := self._open.pop()) is None:
            return
        manager, span = started
        try:
            try:
                for key, value in attributes.items():
                    span.set_attribute(key, value)
            finally:
                if error is None:
                    manager.__exit__(None, None, None)
                else:
                    manager.__exit__(type(error), error, error.__traceback__)
        except Exception:
            _report_failure()


def _report_failure() -> None:
    """Only log a tracer's failure. Raising would tell the caller that a transaction which committed
    was not applied."""
    import logging

    logging.getLogger("tessel").exception("the tracer failed")
