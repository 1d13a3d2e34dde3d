"""A doubt is passed on by a `gather` or a `TaskGroup` that has cancelled its call."""

import asyncio
import gc
import importlib
import subprocess
import sys
import weakref
from types import SimpleNamespace
from unittest import mock

import pytest
from conftest import PATIENCE
from test_aio import asynchronous
from test_attempts import LIMITS, hanging_after_commit

import tessel

HAS_GROUPS = hasattr(asyncio, "TaskGroup")


async def await_(work):
    await work


async def gathered(work):
    await asyncio.gather(asyncio.Future(), work)


async def gathered_with_exceptions(work):
    await asyncio.gather(asyncio.Future(), work, return_exceptions=True)


async def gathered_with_a_failure(work):
    async def fail():
        try:
            await asyncio.Future()
        finally:
            raise KeyError

    await asyncio.gather(fail(), await_(work))


async def limited(work):
    await asyncio.wait_for(work, PATIENCE)


async def grouped(work):
    async with asyncio.TaskGroup() as group:
        group.create_task(await_(work))
        group.create_task(asyncio.sleep(PATIENCE))


async def in_a_groups_body(work):
    async with asyncio.TaskGroup():
        await work


async def cancelled_anew(work):
    try:
        await work
    except asyncio.CancelledError:
        asyncio.current_task().cancel()
        await asyncio.sleep(0)


async def turns():
    for _ in range(10):
        await asyncio.sleep(0)


WAYS = [gathered, gathered_with_exceptions, limited, *[grouped, in_a_groups_body] * HAS_GROUPS]


async def started(work):
    task = asyncio.ensure_future(work)
    await turns()
    return task


@pytest.mark.parametrize("outer", [*WAYS, gathered_with_a_failure])
@pytest.mark.parametrize("inner", WAYS)
@asynchronous
async def test_a_doubt_passes_through_any_nesting(t, outer, inner, cluster):
    for limit in LIMITS:
        with pytest.raises(tessel.InDoubt) as raised:
            await limit(await started(outer(inner(await hanging_after_commit(t)))), 0.001)
        assert type(raised.value) is tessel.InDoubt and await t.resolve(raised.value.id)


@pytest.mark.parametrize("limit", LIMITS)
@asynchronous
async def test_a_timeout_shows_a_doubt_whose_cleaning_up_was_cancelled_too(t, limit, cluster):
    with pytest.raises(tessel.InDoubt):
        await limit(await started(cancelled_anew(await hanging_after_commit(t))), 0.001)


@pytest.mark.parametrize("way", WAYS)
@asynchronous
async def test_a_cancellation_stays_one_and_shows_only_a_real_doubt(t, way, cluster):
    empty = await t.counter(0)
    for work, is_doubt in (await hanging_after_commit(t), True), (t.atomically(empty.take), False):
        task = await started(way(work))
        task.cancel()
        with pytest.raises(asyncio.CancelledError) as raised:
            await gathered(task)
        assert task.cancelled() and isinstance(raised.value, tessel.InDoubt) == is_doubt


@pytest.mark.parametrize("inner", WAYS)
@asynchronous
async def test_a_gather_shows_a_doubt_without_waiting_for_a_task_to_clean_up(t, inner, cluster):
    may_end = asyncio.Event()

    async def clean_up_after(work):
        try:
            await work
        finally:
            await may_end.wait()

    slow = await started(clean_up_after(await hanging_after_commit(t)))
    middle = await started(inner(slow))
    with pytest.raises(tessel.InDoubt):
        await asyncio.wait_for(await started(gathered(middle)), 0.001)
    may_end.set()
    await asyncio.wait([slow, middle])


@asynchronous
async def test_the_doubts_of_several_calls_are_all_shown(t, cluster):
    calls = [await hanging_after_commit(t) for _ in range(2)]
    with pytest.raises(tessel.InDoubt) as raised:
        await asyncio.wait_for(asyncio.gather(*calls), 0.001)
    assert [await t.resolve(id) for id in raised.value.ids] == [True, True]
    with pytest.raises(tessel.Misuse):
        await t.resolve(raised.value.id)


@pytest.mark.skipif(not HAS_GROUPS, reason="`TaskGroup` came with Python 3.11")
@asynchronous
async def test_a_group_that_fails_shows_the_doubt_of_a_call_that_it_cancelled(t, cluster):
    with pytest.raises(Exception) as raised:
        async with asyncio.TaskGroup() as group:
            group.create_task(await_(await hanging_after_commit(t)))
            await turns()
            raise KeyError
    assert list(map(type, raised.value.exceptions)) == [KeyError, tessel.InDoubt]


@asynchronous
async def test_a_gather_returns_the_doubt_of_a_call_that_was_cancelled_by_itself(t, cluster):
    call = await hanging_after_commit(t)
    call.cancel()
    [result] = await asyncio.gather(call, return_exceptions=True)
    assert isinstance(result, tessel.aio.Cancelled)


def test_a_gather_ends_as_soon_as_ever_in_a_program_that_makes_no_call():
    program = """if True:
        import asyncio, tessel.aio
        async def main():
            cancelled = asyncio.Future()
            cancelled.cancel()
            try:
                await asyncio.gather(cancelled, asyncio.Future())
            except asyncio.CancelledError:
                print(turns)
        async def count():
            global turns
            turns, task = 0, asyncio.create_task(main())
            while not task.done():
                turns += 1
                await asyncio.sleep(0)
        asyncio.run(count())"""
    plain = program.replace(", tessel.aio", "")
    outputs = [subprocess.check_output([sys.executable, "-c", it]) for it in (program, plain)]
    assert outputs[0] == outputs[1] != b""


def test_a_gather_times_out_as_usual_over_deeply_nested_coroutines():
    async def nested(depth, may_end):
        if depth:
            return await nested(depth - 1, may_end)
        try:
            await asyncio.Future()
        finally:
            await may_end.wait()

    async def main():
        may_end = asyncio.Event()
        deep = await started(nested(600, may_end))
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(await started(gathered(deep)), 0.001)
        may_end.set()

    asyncio.run(main())


def cancel_after_commit(tx, scope):
    tx.after_commit(scope.cancel)
    tx.after_commit(asyncio.Event().wait)


@asynchronous
async def test_a_cancel_scope_of_anyio_does_not_swallow_a_doubt(t, cluster):
    anyio = pytest.importorskip("anyio")
    with pytest.raises(tessel.InDoubt), anyio.CancelScope() as scope:
        await t.atomically(cancel_after_commit, scope)


@asynchronous
async def test_a_task_group_of_anyio_does_not_hide_a_doubt(t, cluster):
    anyio = pytest.importorskip("anyio")
    with pytest.raises(tessel.InDoubt):
        async with anyio.create_task_group() as group:
            group.start_soon(t.atomically, cancel_after_commit, group.cancel_scope)


async def grouped_by_anyio(work):
    async with pytest.importorskip("anyio").create_task_group() as group:
        group.start_soon(await_, work)
        group.start_soon(asyncio.sleep, PATIENCE)


@pytest.mark.parametrize("inner", [await_, grouped_by_anyio, *WAYS])
@asynchronous
async def test_a_doubt_passes_through_a_task_group_of_anyio_to_any_limit(t, inner, cluster):
    for limit in LIMITS:
        work = await started(grouped_by_anyio(inner(await hanging_after_commit(t))))
        with pytest.raises(tessel.InDoubt) as raised:
            await limit(work, 0.001)
        assert type(raised.value) is tessel.InDoubt and await t.resolve(raised.value.id)


@asynchronous
async def test_a_group_of_anyio_that_fails_shows_the_doubts_of_its_tasks(t, cluster):
    with pytest.raises(Exception) as raised:
        async with pytest.importorskip("anyio").create_task_group() as group:
            for _ in range(2):
                group.start_soon(await_, await hanging_after_commit(t))
            await turns()
            raise KeyError
    failure, doubt = raised.value.exceptions
    assert (type(failure), len(doubt.ids)) == (KeyError, 2)


@asynchronous
async def test_a_group_of_anyio_says_nothing_of_a_doubt_that_its_task_has_caught(t, cluster):
    async def pay(scope):
        try:
            await t.atomically(cancel_after_commit, scope)
        except tessel.InDoubt:
            pass
        await asyncio.sleep(PATIENCE)

    async with pytest.importorskip("anyio").create_task_group() as group:
        group.start_soon(pay, group.cancel_scope)


class EarlyScope:
    def __init__(self):
        self._tasks = set()

    def __exit__(self, kind, error, traceback):
        return isinstance(error, asyncio.CancelledError) and self._uncancel(error)

    def _uncancel(self, error):
        return True


def early_anyio(has_tasks):
    """What matters of anyio before version 4.6. Its groups have their own `_tasks` after 4.1."""

    class Group:
        def __init__(self):
            self.cancel_scope, self._exceptions = Scope(), []

        def tasks(self):
            return self.cancel_scope._tasks

        async def __aexit__(self, *error):
            ignore_exception = self.cancel_scope.__exit__(*error)
            for task in list(self.tasks()):
                await asyncio.wait([task])
                self.tasks().remove(task)
            return self._exceptions or ignore_exception

    class LaterGroup(Group):
        def __init__(self):
            super().__init__()
            self._tasks = set()

        def tasks(self):
            return self._tasks

    Scope = type("Scope", (EarlyScope,), {})
    return SimpleNamespace(TaskGroup=LaterGroup if has_tasks else Group, CancelScope=Scope)


@pytest.mark.parametrize("has_tasks", [False, True])
@asynchronous
async def test_a_group_of_an_early_anyio_shows_a_doubt_and_is_not_kept(
    t, has_tasks, monkeypatch, cluster
):
    monkeypatch.setitem(sys.modules, "anyio._backends._asyncio", backend := early_anyio(has_tasks))
    group, task = backend.TaskGroup(), await started(await_(await hanging_after_commit(t)))
    group.tasks().add(task)
    task.cancel()
    [doubt] = await group.__aexit__(None, None, None)
    assert await t.resolve(doubt.id)
    scope = weakref.ref(group.cancel_scope)
    del group
    gc.collect()
    assert scope() is None


@asynchronous
async def test_a_cancel_scope_of_an_early_anyio_swallows_all_but_a_doubt(t, monkeypatch, cluster):
    monkeypatch.setitem(sys.modules, "anyio._backends._asyncio", backend := early_anyio(True))
    scope, task = backend.CancelScope(), await hanging_after_commit(t)
    leave = scope.__exit__  # A `with` statement looks this up before its block runs.
    task.cancel()
    await asyncio.wait([task])
    assert not leave(None, tessel.aio.Cancelled("id"), None)
    assert leave(None, asyncio.CancelledError(), None)


@asynchronous
async def test_a_call_is_refused_under_anyio_3(t, monkeypatch, cluster):
    count = await t.counter(0)
    with monkeypatch.context() as patch, pytest.raises(tessel.Misuse, match="upgrade to anyio 4"):
        version_3 = SimpleNamespace(ExceptionGroup=BaseException)
        patch.setitem(sys.modules, "anyio", version_3)
        patch.setitem(sys.modules, "anyio._backends._asyncio", version_3)
        await t.atomically(count.add)
    assert await t.atomically(count.get) == 0


@asynchronous
async def test_the_first_use_of_anyio_3_is_refused_while_a_call_runs(
    t, tmp_path, monkeypatch, cluster
):
    (tmp_path / "anyio/_backends").mkdir(parents=True)
    (tmp_path / "anyio/__init__.py").write_text("ExceptionGroup = BaseException")
    (tmp_path / "anyio/_backends/_asyncio.py").touch()
    task = await hanging_after_commit(t)
    with monkeypatch.context() as patch, mock.patch.dict(sys.modules):
        patch.syspath_prepend(tmp_path)
        for name in [it for it in sys.modules if it.partition(".")[0] == "anyio"]:
            del sys.modules[name]
        with pytest.raises(RuntimeError, match="upgrade to anyio 4"):
            importlib.import_module("anyio._backends._asyncio")
    with pytest.raises(tessel.InDoubt):
        await asyncio.wait_for(task, 0.01)
