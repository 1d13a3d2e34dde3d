"""Spans for transactions and their attempts, as OpenTelemetry's own library records them."""

import asyncio

import pytest
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import SimpleSpanProcessor
from opentelemetry.sdk.trace.export.in_memory_span_exporter import InMemorySpanExporter

import tessel
import tessel.aio


@pytest.fixture
def traced():
    exporter, provider = InMemorySpanExporter(), TracerProvider()
    provider.add_span_processor(SimpleSpanProcessor(exporter))
    tessel.use_tracer(tracer := provider.get_tracer("shop"))
    yield tracer, exporter
    tessel.use_tracer(None)


def pick(tx, cluster, door):
    def enter(is_open):
        if not is_open:
            cluster.ask("set", door.id, "true")
            tx.retry()
        return False

    return door.modify(tx, enter)


def call_blocking(address, *args):
    with tessel.connect(address) as t:
        t.atomically(*args)


def call_async(address, *args):
    async def call():
        async with await tessel.aio.connect(address) as t:
            await t.atomically(*args)

    asyncio.run(call())


@pytest.mark.parametrize("call", [call_blocking, call_async])
def test_each_attempt_is_a_span_inside_its_transaction_and_its_caller(cluster, t, traced, call):
    tracer, exporter = traced
    door = t.var(False)
    exporter.clear()
    with tracer.start_as_current_span("order"):
        call(cluster.address, pick, cluster, door)
    first, second, whole, order = exporter.get_finished_spans()
    assert [list(span.attributes.values()) for span in (first, second, whole)] == [
        [1, "first", "stopped"],
        [2, "woken", "returned"],
        ["pick", 2, "committed"],
    ]
    assert (first.parent, second.parent, whole.parent) == (
        whole.context,
        whole.context,
        order.context,
    )

    exporter.clear()
    with pytest.raises(ZeroDivisionError):
        call(cluster.address, lambda tx: 1 / 0)
    attempt, whole = exporter.get_finished_spans()
    assert [span.attributes["tessel.outcome"] for span in (attempt, whole)] == ["failed"] * 2
    assert whole.events[0].attributes["exception.type"] == "ZeroDivisionError"


def test_a_tracer_that_fails_does_not_make_a_commit_look_like_a_failure(t, traced, caplog):
    class Broken:
        def start_as_current_span(self, name, attributes):
            return self

        def __enter__(self):
            return None

        def __exit__(self, *_):
            raise OSError("the collector is down")

    count = t.counter()
    tessel.use_tracer(Broken())
    t.atomically(count.add, 1)
    assert t.atomically(count.get) == 1
    assert "the tracer failed" in caplog.text


def test_a_span_names_the_key_of_a_conflict(cluster, t, traced):
    _, exporter = traced
    steady, price = t.var(1), t.var(1)

    def order(tx):
        total = steady.read(tx) + price.read(tx)
        if tx.attempt == 1:
            cluster.ask("set", price.id, "2")
        steady.write(tx, total)

    t.atomically(tessel.named("order", order))
    whole = exporter.get_finished_spans()[-1].attributes
    [key] = whole["tessel.conflicts"]
    assert (whole["tessel.body"], cluster.ask("get", key)["value"]) == ("order", 2)
