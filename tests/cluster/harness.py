"""Starts local clusters of real processes for tests, and injects faults into them."""

from __future__ import annotations

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, TypeVar

import pymysql
from pymysql.constants import ER

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(
    os.environ.get("TWINLEAF_BUILD_DIRECTORY", REPOSITORY_DIRECTORY / "build/release")
).resolve()
TWINLEAF = str(BUILD_DIRECTORY / "twinleaf")
TWINLEAF_BENCH = str(BUILD_DIRECTORY / "twinleaf-bench")
HOST = "127.0.0.1"
RETRYABLE_ERROR = 1213
READ_TIMEOUT_SECONDS = 120
CRASH_PATTERN = re.compile(r"check failed|\*\*\* SIG|Sanitizer|runtime error:")

T = TypeVar("T")


def wait_until(condition: Callable[[], T], description: str, timeout_seconds: float = 60) -> T:
    """Polls `condition` until its result is true, and returns that result."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_seconds} s for {description}")
        time.sleep(0.05)
    return result


def run_program(*arguments: object, timeout_seconds: float = 600, **options: Any) -> str:
    """Returns the program's standard output, or raises an error that holds all of its output."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(
        command, capture_output=True, text=True, timeout=timeout_seconds, check=False, **options
    )
    if result.returncode != 0:
        raise RuntimeError(
            f"{' '.join(command)} exited with {result.returncode}:\n{result.stdout}{result.stderr}"
        )
    return str(result.stdout)


def query(connection: pymysql.Connection, sql: str, arguments: Any = None) -> list[tuple[Any, ...]]:
    """Runs one statement and returns its rows."""
    with connection.cursor() as cursor:
        cursor.execute(sql, arguments)
        return list(cursor.fetchall())


def write_with_retries(connection: pymysql.Connection, sql: str) -> None:
    """Repeats an idempotent statement while the leaves are overloaded."""

    def try_write() -> bool:
        try:
            query(connection, sql)
        except pymysql.MySQLError as error:
            if error.args[0] != ER.LOCK_DEADLOCK:
                raise
            return False
        return True

    wait_until(try_write, "the leaves to accept a write")


def create_large_table(connection: pymysql.Connection, row_count: int) -> None:
    """Creates the table t with the ids from 0 to `row_count`, a power of two, exclusive."""
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY, a INT, filler VARCHAR(100))")
    query(connection, "INSERT INTO t VALUES (0, 0, REPEAT('x', 60))")
    count = 1
    while count < row_count:
        step = min(count, 1 << 14)
        copy = f"SELECT id + {count}, a + {count}, filler FROM t WHERE id < {step}"
        query(connection, f"INSERT INTO t {copy}")
        count += step


class Cluster:
    """A `twinleaf cluster` directory. `options` are those of `twinleaf cluster start`."""

    def __init__(self, directory: Path, base_port: int, aggregators: int = 3, **options: object):
        self.directory = directory
        self.base_port = base_port
        self.mysql_ports = [base_port + index for index in range(aggregators)]
        self._options: dict[str, object] = {
            "base_port": base_port,
            "aggregators": aggregators,
            **options,
        }

    def __enter__(self) -> Cluster:
        try:
            self.start()
        except BaseException:
            self.stop()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    def run_command(self, command: str, *arguments: object) -> str:
        return run_program(TWINLEAF, "cluster", command, "--dir", self.directory, *arguments)

    def start(self) -> None:
        options = (f"--{name.replace('_', '-')}={value}" for name, value in self._options.items())
        self.run_command("start", *options)

    def stop(self) -> None:
        if (self.directory / "cluster.json").exists():
            self.run_command("stop")

    def get_status(self) -> dict[str, Any]:
        status: dict[str, Any] = json.loads(self.run_command("status", "--json"))
        return status

    def get_node(self, name: str) -> dict[str, Any]:
        return next(node for node in self.get_status()["nodes"] if node["name"] == name)

    def get_pid(self, name: str) -> int:
        return int((self.directory / f"{name}.pid").read_text().split()[0])

    def get_peak_memory(self, name: str) -> int:
        """Returns the highest resident size of a node's process, in bytes."""
        status = Path(f"/proc/{self.get_pid(name)}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) << 10

    def get_stored_size(self, name: str) -> int:
        """Returns the size of a leaf's table files."""
        size = 0
        for path in (self.directory / name).glob("shard-*/rows/*.sst"):
            with contextlib.suppress(FileNotFoundError):
                size += path.stat().st_size
        return size

    def find_master(self) -> str | None:
        masters = (node["name"] for node in self.get_status()["nodes"] if node.get("is_master"))
        return next(masters, None)

    def connect(self, aggregator_index: int = 0, **options: Any) -> pymysql.Connection:
        """Connects as root with autocommit on, unless `options` say otherwise."""
        defaults = {
            "user": "root",
            "autocommit": True,
            "charset": "utf8mb4",
            "read_timeout": READ_TIMEOUT_SECONDS,
        }
        port = self.mysql_ports[aggregator_index]
        return pymysql.connect(host=HOST, port=port, **{**defaults, **options})

    def signal_node(self, name: str, signal_number: int) -> None:
        os.kill(self.get_pid(name), signal_number)

    def kill_node(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        """Sends the signal and waits until the process has exited."""
        tasks = Path(f"/proc/{self.get_pid(name)}/task")
        self.signal_node(name, signal_number)

        def has_exited() -> bool:
            try:
                return len(os.listdir(tasks)) <= 1 and not os.listdir(tasks.parent / "fd")
            except OSError:
                return True

        wait_until(has_exited, f"{name} to exit", 120)

    def start_node(self, name: str) -> None:
        self.run_command("start-node", name)

    def relaunch_node(
        self, name: str, arguments: Sequence[str] = (), prepare: Callable[[], None] | None = None
    ) -> None:
        """Kills a node and starts it with other `arguments`. `prepare` runs in the new process."""
        old_process = Path(f"/proc/{self.get_pid(name)}")
        command = (old_process / "cmdline").read_text().split("\0")[:-1]
        replaced = tuple(text.partition("=")[0] + "=" for text in arguments if "=" in text)
        command = [text for text in command if not text.startswith(replaced)]
        group = old_process.stat().st_gid
        self.kill_node(name)
        with (self.directory / f"{name}.log").open("a") as log:
            pid = subprocess.Popen(
                [*command, *arguments],
                stdout=log,
                stderr=log,
                group=group,
                preexec_fn=prepare,
                start_new_session=True,
            ).pid
        start_time = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19]
        (self.directory / f"{name}.pid").write_text(f"{pid}\n{start_time}\n")
        wait_until(lambda: self.get_node(name).get("map_version"), f"{name} to answer")
        self.wait_until_redundant()

    def erase_node(self, name: str) -> None:
        """Gives a stopped node an empty disk."""
        shutil.rmtree(self.directory / name)

    def wait_until_available(self, timeout_seconds: float = 60) -> None:
        def is_available() -> bool:
            return not self.get_status()["unavailable_partition_count"]

        wait_until(is_available, "every partition to serve", timeout_seconds)

    def wait_until_redundant(self, timeout_seconds: float = 120) -> None:
        def is_redundant() -> bool:
            status = self.get_status()
            return not (
                status["unavailable_partition_count"] or status["single_copy_partition_count"]
            )

        wait_until(is_redundant, "every partition to serve with two copies", timeout_seconds)

    def wait_for_voters(self) -> None:
        """A new cluster can serve while its master is still the only voter."""

        def has_all_voters() -> bool:
            nodes = self.get_status()["nodes"]
            return sum(bool(node.get("is_voter")) for node in nodes) >= (
                5 if len(nodes) >= 5 else 3
            )

        wait_until(has_all_voters, "the voters of a new cluster")

    def find_crashes(self) -> list[str]:
        """Returns the excerpts of node logs that report a failed check or a fatal signal."""
        excerpts = []
        for path in sorted(self.directory.glob("*.log")):
            text = path.read_text(errors="replace")
            if match := CRASH_PATTERN.search(text):
                excerpts.append(f"{path.name}: {text[max(0, match.start() - 200) :][:4000]}")
        return excerpts


class Marketplace:
    """Runs `twinleaf-bench marketplace` against a cluster."""

    def __init__(self, cluster: Cluster, scale: int = 1, ports: Sequence[int] = ()):
        hosts = ",".join(f"{HOST}:{port}" for port in ports or cluster.mysql_ports)
        ledger_directory = cluster.directory / "ledger"
        self._options = [f"--hosts={hosts}", f"--scale={scale}", f"--ledger={ledger_directory}"]

    def get_command(self, action: str, *arguments: str) -> list[str]:
        return [TWINLEAF_BENCH, "marketplace", action, *self._options, *arguments]

    def load(self) -> None:
        run_program(*self.get_command("load"))

    def verify(self) -> None:
        run_program(*self.get_command("verify"))

    def start_run(self, *arguments: str) -> subprocess.Popen[str]:
        """Returns once the load is running. SIGINT ends the run before its --duration."""
        command = self.get_command("run", "--json", *arguments)
        process = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )
        assert process.stderr is not None
        process.stderr.readline()
        return process

    @staticmethod
    def finish_run(process: subprocess.Popen[str], interrupt: bool = False) -> dict[str, Any]:
        """Returns the run's report. Raises an error if the run saw a wrong answer."""
        if interrupt:
            process.send_signal(signal.SIGINT)
        output, progress = process.communicate(timeout=3600)
        if process.returncode != 0:
            raise RuntimeError(f"the run exited with {process.returncode}:\n{progress}{output}")
        report: dict[str, Any] = json.loads(output)
        return report

    def run(self, *arguments: str) -> dict[str, Any]:
        return self.finish_run(self.start_run(*arguments))
