"""A PostgreSQL primary and two standbys. A commit waits until either standby has flushed it."""

import os
import pwd
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

# The servers listen only on sockets in their own folder, so these ports clash with nothing.
PRIMARY = 5432
STANDBYS = {"second": 5433, "third": 5434}
STARTING_SECONDS = 120

SETTINGS = """
listen_addresses = ''
unix_socket_directories = '{folder}'
max_connections = {connections}
shared_buffers = 2GB
max_wal_size = 16GB
synchronous_commit = on
synchronous_standby_names = 'ANY 1 (second, third)'
autovacuum_naptime = 2s
"""


@contextmanager
def running(programs: Path, parent: str | None, connections: int) -> Iterator[str]:
    """Gives the folder of the primary's socket. At the end it stops and deletes the servers."""
    with ExitStack() as stack:
        made = tempfile.TemporaryDirectory(prefix="orders-postgres-", dir=parent)
        folder = os.path.abspath(stack.enter_context(made))
        options: dict[str, Any] = {"cwd": folder, "stdout": subprocess.PIPE, "text": True}
        if os.getuid() == 0:  # PostgreSQL refuses to run as root.
            nobody = pwd.getpwnam("nobody")
            os.chown(folder, nobody.pw_uid, nobody.pw_gid)
            options |= {"user": nobody.pw_uid, "group": nobody.pw_gid, "extra_groups": []}
        primary = f"host={folder} port={PRIMARY} user=postgres"

        def run(program: str, *args: str, check: bool = True) -> str:
            return subprocess.run([programs / program, *args], check=check, **options).stdout

        def serve(name: str, port: int) -> None:
            log = stack.enter_context(Path(folder, f"{name}.log").open("w"))
            command = [programs / "postgres", "-D", name, "-p", str(port)]
            server = stack.enter_context(subprocess.Popen(command, stderr=log, **options))
            stack.callback(server.send_signal, signal.SIGQUIT)

        def wait_for(what: str, is_ready: Callable[[], bool]) -> None:
            deadline = time.monotonic() + STARTING_SECONDS
            while not is_ready():
                if time.monotonic() > deadline:
                    logs = "".join(log.read_text() for log in Path(folder).glob("*.log"))
                    raise TimeoutError(f"{what} did not start:\n{logs}")
                time.sleep(0.1)

        run("initdb", "-D", "first", "-U", "postgres", "-A", "trust", "--no-locale", "--no-sync")
        with Path(folder, "first/postgresql.conf").open("a") as settings:
            settings.write(SETTINGS.format(folder=folder, connections=connections + 10))
        serve("first", PRIMARY)
        wait_for(
            "the primary", lambda: "accepting" in run("pg_isready", "-d", primary, check=False)
        )
        for name, port in STANDBYS.items():
            source = f"{primary} application_name={name}"
            run("pg_basebackup", "-D", name, "-R", "-C", "-S", name, "-c", "fast", "-d", source)
            serve(name, port)
        quorum = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'"
        wait_for("the standbys", lambda: run("psql", "-XAt", "-d", primary, "-c", quorum) == "2\n")
        yield folder
