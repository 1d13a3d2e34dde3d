"""Runs the stages of scripts/test and scripts/check side by side, and reports on them.

A stage is a shell command, which can use the functions of build.sh and tools.sh. It starts once the
stages that it needs have passed. Its output goes to a file in target/stages, and the table of all
their times to target/stage-times, which keeps one file for each run.
"""

import asyncio
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve()
LOGS = TARGET / "stages"
CORES = len(os.sched_getaffinity(0))
#: What is shown of a stage that passed: its test runner's closing lines, and what it left out.
CLOSING = re.compile(r"^(test result: ok\. [1-9]|\d+ passed|ok\s+\S+\s+(\d|\(cached)|SKIPPED)")
#: How many lines of a stage that failed are repeated at the very end.
LAST_LINES = 12

Stage = asyncio.Future[bool]


class Slots:
    """A limit on what runs at once. Stages take their slots in the order in which they ask."""

    def __init__(self, count: int) -> None:
        self.count, self.free, self.turn = count, asyncio.Semaphore(count), asyncio.Lock()

    @asynccontextmanager
    async def take(self, count: int) -> AsyncIterator[None]:
        async with self.turn:
            for _ in range(count):
                await self.free.acquire()
        yield
        for _ in range(count):
            self.free.release()


@dataclass
class Kind:
    """Stages of one kind share slots, and a command that sets their priority."""

    slots: Slots
    prefix: str = ""
    width: int = 1


#: Set-up and builds that others wait for. They leave the cores and the disk to real processes.
BUILD = Kind(Slots(max(2, CORES // 4)), "nice -n 15 ionice -c 3")
#: Work that no delay can fail. It runs only on cores that nothing else wants.
SPARE = Kind(Slots(max(2, CORES // 2)), "chrt --idle 0 ionice -c 3")
#: The same, for stages that can use every core. As one of them ends, the others fill the machine.
WIDE = Kind(Slots(3), SPARE.prefix)
#: Real processes, which have time limits.
REAL = Kind(Slots(max(1, CORES // 6)))
#: The same, for a stage that needs the machine's cores. No other real processes run beside it.
ALONE = Kind(REAL.slots, width=REAL.slots.count)

began, stages, rows = time.monotonic(), list[Stage](), list[tuple[str, str, str]]()
#: The stages that run alone.
crowds = list[Stage]()


def log_of(name: str) -> Path:
    return LOGS / (re.sub(r"\W+", "-", name) + ".log")


def shell(command: str) -> list[str]:
    return ["sh", "-euc", f". scripts/lib/build.sh; . scripts/lib/tools.sh; {command}"]


def execute(name: str, kind: Kind, command: str) -> tuple[bool, float]:
    """Returns whether the command passed, and the seconds of CPU that it took."""
    with log_of(name).open("w") as log:
        words = [*kind.prefix.split(), *shell(command)]
        child = subprocess.Popen(words, cwd=ROOT, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    _, child.returncode, usage = os.wait4(child.pid, 0)
    return child.returncode == 0, usage.ru_utime + usage.ru_stime


def stage(name: str, kind: Kind, command: str, *needs: Stage) -> Stage:
    async def run() -> bool:
        if not all([await need for need in needs]):
            rows.append(("NOT RUN", name, ""))
            return False
        async with kind.slots.take(kind.width):
            start = time.monotonic()
            has_passed, cpu = await asyncio.to_thread(execute, name, kind, command)
        times = f"{time.monotonic() - start:5.0f} s, from {start - began:4.0f} s, CPU {cpu:5.0f} s"
        rows.append(("ok" if has_passed else "FAILED", name, times))
        lines = log_of(name).read_text(errors="replace").splitlines()
        print(line_of(*rows[-1]), *filter(CLOSING.match, lines), sep="\n", flush=True)
        return has_passed

    stages.append(asyncio.create_task(run()))
    if kind is ALONE:
        crowds.append(stages[-1])
    return stages[-1]


def one_by_one(kind: Kind, work: Iterator[tuple[str, str]]) -> None:
    """Takes each name and command from `work` only when it can start, and not beside a crowd."""

    async def run() -> bool:
        while True:
            await asyncio.gather(*crowds)
            if (each := next(work, None)) is None:
                return True
            await stage(each[0], kind, each[1])

    stages.extend(asyncio.create_task(run()) for _ in range(kind.slots.count))


def line_of(verdict: str, name: str, times: str) -> str:
    return f"{verdict:8}{name:51} {times}"


def test_programs(packages: str) -> Iterator[tuple[str, str]]:
    """The name and the command of each test program that `build` has made."""
    for line in (LOGS / f"{packages}.json").read_text().splitlines():
        unit = json.loads(line)
        if unit.get("executable") and unit["profile"]["test"]:
            folder, (sort, *_) = Path(unit["manifest_path"]).parent, unit["target"]["kind"]
            name = (
                unit["target"]["name"] if sort == "test" else f"({sort} {unit['target']['name']})"
            )
            command = f"cd {shlex.quote(str(folder))}; {shlex.quote(unit['executable'])}"
            yield f"{folder.relative_to(ROOT)} {name}", command


def tests_of(program: str) -> list[str]:
    """The names of the tests that a command from `test_programs` runs."""
    listed = subprocess.check_output(["sh", "-c", f"{program} --list"], text=True)
    names = re.findall(r"^(\S+): test$", listed, re.MULTILINE)
    assert names, f"{program} has no tests"
    return names


def build(packages: str, kind: Kind, targets: str = "--all-targets", *needs: Stage) -> Stage:
    """Builds the programs and the tests of `shipped`, `sabotaged` or `seeds`."""
    flags = f"{targets} --message-format json-render-diagnostics"
    command = f'{packages} build {flags} >"$target/stages/{packages}.json"'
    return stage(f"build {packages}", kind, command, *needs)


def after(need: Stage, add_stages: Callable[[], None], *others: Stage) -> None:
    """Adds stages once `need` has passed, and the `others` have ended."""

    async def run() -> bool:
        await asyncio.gather(*others)
        if has_passed := await need:
            add_stages()
        return has_passed

    stages.append(asyncio.create_task(run()))


def last_lines(name: str) -> list[str]:
    """The end of a stage's output, after its first panic if it has one."""
    lines = list(filter(str.strip, log_of(name).read_text(errors="replace").splitlines()))
    earlier, last = lines[:-LAST_LINES], lines[-LAST_LINES:]
    panics = (earlier[at : at + 3] for at, line in enumerate(earlier) if "panicked at" in line)
    return next(panics, []) + last


def keep_table(total: str) -> Path:
    path = TARGET / "stage-times" / f"{time.strftime('%F-%H%M%S')}-{Path(sys.argv[0]).name}.txt"
    path.parent.mkdir(exist_ok=True)
    load = f"The load was {os.getloadavg()[2]:.0f} in the last quarter of an hour."
    path.write_text("".join(f"{line_of(*row)}\n" for row in rows) + f"{total} {load}\n")
    return path


def main(add_stages: Callable[[], None]) -> None:
    async def run() -> None:
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(2 * CORES + 8))
        add_stages()
        for each in stages:  # The list grows meanwhile.
            await each

    shutil.rmtree(LOGS, ignore_errors=True)
    LOGS.mkdir(parents=True)
    os.environ["PATH"] = f"{TARGET}/venv/bin:{os.environ['PATH']}"
    os.environ["TESSEL_BUILD"] = f"{TARGET}/debug"
    # Incremental builds inline less, so the tests would run slower. They also take over 10 GB.
    os.environ["CARGO_INCREMENTAL"] = "0"
    asyncio.run(run())
    bad = [row for row in rows if row[0] != "ok"]
    for _, name, _ in (row for row in bad if row[0] == "FAILED"):
        print(f"\n{'=' * 20} {name} failed: {log_of(name)} {'=' * 20}")
        print(log_of(name).read_text(errors="replace"))
    print()
    # An excerpt from the end of this output then names the cause of each failure.
    for verdict, name, times in bad:
        print(line_of(verdict, name, times))
        if verdict == "FAILED":
            print(*(f"    {line[:300]}" for line in last_lines(name)), sep="\n")
    total = f"It took {time.monotonic() - began:.0f} s on {CORES} cores."
    print(f"{total} The logs are in {LOGS}, and the times in {keep_table(total)}.")
    print(f"stages: {len(rows) - len(bad)} passed, {len(bad)} failed")
    sys.exit(bool(bad))
