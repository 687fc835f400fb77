"""The workloads of the comparison. Each yields a rate and the server CPU time per unit."""

from __future__ import annotations

import argparse
import json
import logging
import os
import random
import re
import time
from abc import ABC, abstractmethod
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from bench.comparison.systems import System
from tests.cluster.harness import HOST, TWINLEAF_BENCH, run_program

READ_P99_LIMIT_MILLISECONDS = 10
WRITE_P99_LIMIT_MILLISECONDS = 20


def is_within_limits(report: dict[str, Any]) -> bool:
    """`report` is that of a `twinleaf-bench` run, or one second of its timeline."""
    return (
        report["reads"]["p99_ms"] <= READ_P99_LIMIT_MILLISECONDS
        and report["writes"]["p99_ms"] <= WRITE_P99_LIMIT_MILLISECONDS
        and not any(report["errors"].values())
    )


@dataclass
class Measurement:
    per_second: float
    cpu_microseconds: float
    # The median latency of each kind of operation, if the workload reports it.
    median_milliseconds: dict[str, float] = field(default_factory=dict)


class Stopwatch:
    """Measures wall time and a system's CPU time from its creation on."""

    def __init__(self, system: System):
        self._system = system
        self._start_cpu_seconds = system.get_cpu_seconds()
        self._start_time = time.monotonic()

    def stop(self, count: int, per_second: float | None = None) -> Measurement:
        seconds = time.monotonic() - self._start_time
        cpu_seconds = self._system.get_cpu_seconds() - self._start_cpu_seconds
        return Measurement(per_second or count / seconds, cpu_seconds * 1e6 / max(count, 1))


class Workload(ABC):
    # Workloads of one database share its data, which prepare() loads once per system.
    database: str

    @abstractmethod
    def prepare(self, system: System, options: argparse.Namespace) -> None: ...

    @abstractmethod
    def measure(self, system: System, options: argparse.Namespace) -> Measurement: ...

    def verify(self, system: System, options: argparse.Namespace) -> None:  # noqa: B027
        """Checks the data after the last measurement."""


class Sysbench(Workload):
    """Runs a sysbench script of this directory, and counts its transactions."""

    COUNT_PATTERN = r"transactions: +(\d+) +\(([\d.]+)"

    def __init__(self, script: str, *arguments: str, **environment: str):
        self._command = ["sysbench", Path(__file__).with_name(script), *arguments]
        self._environment = {**os.environ, **environment}

    def _run(self, system: System, options: argparse.Namespace, *arguments: str) -> str:
        return run_program(
            *self._command,
            *system.get_sysbench_options(self.database),
            f"--db-ps-mode={'disable' if options.text else 'auto'}",
            *arguments,
            env=self._environment,
            cwd=system.tls_directory if system.uses_tls else None,
        )

    def _load(self, system: System, options: argparse.Namespace) -> None:
        self._run(system, options, "prepare")

    def prepare(self, system: System, options: argparse.Namespace) -> None:
        system.run_sql(f"CREATE DATABASE {self.database}")
        self._load(system, options)
        system.analyze(self.database)

    def measure(self, system: System, options: argparse.Namespace) -> Measurement:
        stopwatch = Stopwatch(system)
        arguments = [f"--threads={options.connections}", f"--time={options.duration}", "run"]
        match = re.search(self.COUNT_PATTERN, self._run(system, options, *arguments))
        assert match is not None
        return stopwatch.stop(int(match[1]), float(match[2]))


class Oltp(Sysbench):
    """Counts the statements of one of sysbench's scripts, on 1,000,000 rows with Zipf 0.8 keys."""

    database = "sbtest"
    COUNT_PATTERN = r"queries: +(\d+) +\(([\d.]+)"

    def __init__(self, name: str):
        super().__init__("zipf.lua", "--table-size=1000000", SYSBENCH_SCRIPT=f"oltp_{name}")


class Call(Sysbench):
    """Counts the calls of one function of calls.lua."""

    database = "calls"

    def __init__(self, name: str, size: int = 1):
        super().__init__("calls.lua", f"--call={name}", f"--size={size}")


class Tpcc(Sysbench):
    """Counts the transactions of sysbench-tpcc, in REPEATABLE READ."""

    database = "tpcc"

    def __init__(self) -> None:
        super().__init__("sharded_tpcc.lua")

    def _run(self, system: System, options: argparse.Namespace, *arguments: str) -> str:
        self._environment["LUA_PATH"] = f"{Path(options.tpcc_directory).resolve()}/?.lua"
        return super()._run(system, options, f"--scale={options.warehouses}", *arguments)

    def _load(self, system: System, options: argparse.Namespace) -> None:
        command = "create_sharded" if system.dialect == "twinleaf" else "create"
        self._run(system, options, command)
        self._run(system, options, f"--threads={options.warehouses}", "load")

    def verify(self, system: System, options: argparse.Namespace) -> None:
        output = self._run(system, options, f"--threads={options.warehouses}", "check")
        assert "PASSED" in output and "FAILED" not in output, output


class Marketplace(Workload):
    """Counts statements of a closed loop."""

    database = "marketplace"

    def __init__(self, *arguments: str):
        self._arguments = arguments

    def _run(self, system: System, options: argparse.Namespace, *arguments: str) -> dict[str, Any]:
        output = run_program(
            *(TWINLEAF_BENCH, "marketplace", *arguments, *self._arguments, "--json"),
            f"--hosts={','.join(f'{HOST}:{port}' for port in system.ports)}",
            f"--user={system.user}",
            f"--dialect={system.dialect}",
            f"--scale={options.scale}",
            f"--connections={options.connections}",
            f"--duration={options.duration}",
            f"--seed={random.randrange(2**31)}",
            f"--ledger={system.directory / 'ledger'}",
        )
        report: dict[str, Any] = json.loads(output)
        return report

    def prepare(self, system: System, options: argparse.Namespace) -> None:
        self._run(system, options, "load")
        system.analyze(self.database)

    def measure(self, system: System, options: argparse.Namespace) -> Measurement:
        stopwatch = Stopwatch(system)
        report = self._run(system, options, "run")
        measurement = stopwatch.stop(report["statement_count"], report["statements_per_second"])
        for kind in ("reads", "checkouts"):
            if report[kind]["count"]:
                measurement.median_milliseconds[kind] = report[kind]["p50_ms"]
        return measurement

    def verify(self, system: System, options: argparse.Namespace) -> None:
        self._run(system, options, "verify")


class MarketplaceWithinLimits(Marketplace):
    """Lowers the open-loop rate from the closed loop's until a run meets the p99 limits."""

    RATE_STEP = 0.9
    MAX_PROBE_COUNT = 12

    def measure(self, system: System, options: argparse.Namespace) -> Measurement:
        rate = super().measure(system, options).per_second
        for _ in range(self.MAX_PROBE_COUNT):
            rate *= self.RATE_STEP
            stopwatch = Stopwatch(system)
            report = self._run(system, options, "run", f"--rate={rate}", "--warmup=1")
            read_p99, write_p99 = report["reads"]["p99_ms"], report["writes"]["p99_ms"]
            error_count = sum(report["errors"].values())
            logging.info("%.0f/s: p99 %.1f/%.1f, %d errors", rate, read_p99, write_p99, error_count)
            if is_within_limits(report):
                statement_count = sum(second["statement_count"] for second in report["timeline"])
                return stopwatch.stop(statement_count, report["statements_per_second"])
        return Measurement(0, 0)


class BulkLoad(Workload):
    """Counts the rows of one CSV file that one statement loads."""

    database = "reports"
    REGION_COUNT = 50
    COLUMNS = (
        "id BIGINT PRIMARY KEY, region INT NOT NULL, quantity INT NOT NULL, "
        "amount DECIMAL(10,2) NOT NULL, note VARCHAR(20) NOT NULL"
    )

    def _get_path(self, options: argparse.Namespace) -> Path:
        path = Path(options.directory) / "sales.csv"
        if not path.exists():
            with path.open("w") as file:
                file.writelines(
                    f"{i},{i % self.REGION_COUNT},{i % 7},{i % 997}.{i % 100:02},sale {i}\n"
                    for i in range(options.rows)
                )
        return path

    def prepare(self, system: System, options: argparse.Namespace) -> None:
        system.run_sql(f"CREATE DATABASE {self.database}")

    def measure(self, system: System, options: argparse.Namespace) -> Measurement:
        path = self._get_path(options)
        system.run_sql("DROP TABLE IF EXISTS sales", self.database)
        system.run_sql(f"CREATE TABLE sales ({self.COLUMNS})", self.database)
        stopwatch = Stopwatch(system)
        system.load_csv(self.database, "sales", path)
        measurement = stopwatch.stop(options.rows)
        assert int(system.run_sql("SELECT COUNT(*) FROM sales", self.database)) == options.rows
        return measurement


class Dashboard(BulkLoad):
    """Counts the rows that one grouped aggregate scans, after a run that warms the caches."""

    SQL = "SELECT COUNT(*), region, SUM(amount), AVG(quantity) FROM sales GROUP BY region;"
    # One client runs the query this often, so that the client's start-up time is negligible.
    QUERY_COUNT = 5

    def measure(self, system: System, options: argparse.Namespace) -> Measurement:
        try:
            system.run_sql("SELECT id FROM sales WHERE id = 0", self.database)
        except RuntimeError:
            super().measure(system, options)
        system.analyze(self.database)
        if system.dialect == "postgresql":
            worker_count = options.server_cores - 1
            for sql in (
                f"ALTER DATABASE reports SET max_parallel_workers_per_gather = {worker_count}",
                f"ALTER TABLE sales SET (parallel_workers = {worker_count})",
            ):
                system.run_sql(sql, self.database)
        system.run_sql(self.SQL, self.database)
        stopwatch = Stopwatch(system)
        lines = system.run_sql(self.SQL * self.QUERY_COUNT, self.database).splitlines()
        row_count = options.rows * self.QUERY_COUNT
        measurement = stopwatch.stop(row_count)
        assert sum(int(line.split()[0]) for line in lines) == row_count
        return measurement


OLTP_NAMES = ("point_select", "read_only", "read_write", "write_only", "update_non_index", "insert")
UNSIZED_CALL_NAMES = ("primary_key", "secondary_index", "unique_index", "prepare", "connect")
SIZED_CALL_NAMES = (
    *("range", "in_list", "sort", "group", "join", "subquery", "union", "window"),
    *("insert", "upsert", "update", "delete_and_insert", "lock"),
)
CALLS = {
    **{name: Call(name) for name in UNSIZED_CALL_NAMES},
    **{f"{name}_{size}": Call(name, size) for name in SIZED_CALL_NAMES for size in (10, 1000)},
    "range_100000": Call("range", 100_000),
}
WORKLOADS: dict[str, Workload] = {
    **{name: Oltp(name) for name in OLTP_NAMES},
    "tpcc": Tpcc(),
    "marketplace": Marketplace(),
    "marketplace_without_dashboards": Marketplace("--dashboard-rate=0"),
    "marketplace_within_limits": MarketplaceWithinLimits(),
    "hot_row": Marketplace("--mix=hot-row"),
    "hot_item": Marketplace("--mix=hot-item"),
    "bulk_load": BulkLoad(),
    "dashboard": Dashboard(),
    **CALLS,
}
