"""Scenarios with gray failures: a node runs, but its CPU, disk or row store is degraded."""

from __future__ import annotations

import contextlib
import time

from tests.cluster.harness import wait_until
from tests.faults.experiment import Experiment
from tests.faults.injection import hold_fault, repeat_steps, retry_sql

DEMOTION_TARGET_SECONDS = 5
DEMOTION_TIMEOUT_SECONDS = 30
LARGE_ROW_COUNT = 1200
LARGE_ROW_BYTES = 100_000
# Enough for the log and for flushes, but not for a compaction.
FREE_DISK_BYTES = 60 << 20


def starve(
    run: Experiment, name: str, pause_seconds: float, run_seconds: float
) -> contextlib.AbstractContextManager[None]:
    def pause_node() -> None:
        run.cluster.freeze([name])
        time.sleep(pause_seconds)
        run.cluster.resume([name])

    return repeat_steps([pause_node], run_seconds)


def wait_for_demotion(run: Experiment, leaf: str, reason: str) -> float:
    """Returns the wall time of the event that gives `reason`, once `leaf` has no in-sync copy."""
    event_sql = (
        "SELECT TIMESTAMPDIFF(MICROSECOND, '1970-01-01', event_time), detail"
        f" FROM information_schema.cluster_events WHERE map_version > {run.first_map_version}"
        f" AND kind = 'leaf_degraded' AND node = '{leaf}'"
    )
    description = f"the demotion of {leaf}"
    events = wait_until(lambda: run.run_sql(event_sql), description, DEMOTION_TIMEOUT_SECONDS)
    copy_sql = (
        f"SELECT primary_count + replica_count FROM information_schema.leaves WHERE name = '{leaf}'"
    )
    wait_until(lambda: run.run_sql(copy_sql) == [(0,)], description, DEMOTION_TIMEOUT_SECONDS)
    microseconds, detail = events[0]
    if reason not in detail:
        run.report("wrong reason", f"{detail!r}, expected {reason!r}", is_safety=False)
    return int(microseconds) / 1e6


def expect_fast_demotion(run: Experiment, leaf: str, reason: str, start_time: float) -> None:
    seconds = run.result.figures["demotion_s"] = wait_for_demotion(run, leaf, reason) - start_time
    if seconds > DEMOTION_TARGET_SECONDS:
        run.report("slow demotion", f"{seconds:.2f} s", is_safety=False)
    hold_fault(run, 3)
    if not run.cluster.get_node(leaf)["is_degraded"]:
        run.report("early readmission", leaf, is_safety=False)


def starve_leaf(run: Experiment, pause_seconds: float, run_seconds: float) -> None:
    leaf, partner = run.choose_pair()
    with run.record([leaf, partner]), starve(run, leaf, pause_seconds, run_seconds):
        expect_fast_demotion(run, leaf, "starved CPU", time.time() + run_seconds)


def starve_master(run: Experiment) -> None:
    cluster = run.cluster
    master = cluster.wait_for_master()
    with run.record(aggregators=[master]), starve(run, master, 0.35, 0.02):
        wait_until(
            lambda: cluster.wait_for_master() != master, "a new master", DEMOTION_TIMEOUT_SECONDS
        )
        run.result.figures["handover_s"] = time.monotonic() - run.fault_time


def slow_down_disk(run: Experiment) -> None:
    """Each sync waits for the end of a stall that is far too short to count as a failure."""
    leaf, partner = run.choose_pair()
    with run.cluster.use_separate_disk([leaf]) as disk, run.record([leaf, partner]):

        def stall_disk() -> None:
            with disk.stall():
                time.sleep(0.15)

        with repeat_steps([stall_disk], 0):
            expect_fast_demotion(run, leaf, "slow disk", time.time())


def deny_compaction_space(run: Experiment) -> None:
    cluster, (leaf, partner) = run.cluster, run.choose_pair()
    with cluster.use_separate_disk([leaf]) as disk, run.record([leaf, partner]):
        table, key = f"{run.database}.large_rows", run.plan.monitored[0]
        run.run_sql(
            f"CREATE TABLE {table} (account INT, id INT, payload MEDIUMBLOB,"
            " PRIMARY KEY (account, id), SHARD KEY (account))"
        )

        def write_large_row(row_id: int) -> None:
            payload = run.random.randbytes(LARGE_ROW_BYTES).hex()
            retry_sql(run, f"REPLACE INTO {table} VALUES ({key}, {row_id}, x'{payload}')")

        for row_id in range(LARGE_ROW_COUNT):
            write_large_row(row_id)

        def write_compressible_rows() -> None:
            """Their small files overlap all large rows."""
            payload = f"REPEAT('{run.random.random()}', 20000)"
            rows = ", ".join(f"({key}, {row_id}, {payload})" for row_id in (-1, LARGE_ROW_COUNT))
            retry_sql(run, f"REPLACE INTO {table} VALUES {rows}")

        steps = [lambda: disk.limit_free_space(FREE_DISK_BYTES)]
        with disk.fill(FREE_DISK_BYTES), repeat_steps(steps, 0.05):
            log_path = cluster.directory / f"{leaf}.log"
            log_size, deadline = log_path.stat().st_size, time.monotonic() + 60
            while (
                b"No space" not in log_path.read_bytes()[log_size:] and time.monotonic() < deadline
            ):
                write_compressible_rows()
                # These fill the upper levels, until a compaction must rewrite the last one.
                for row_id in run.random.sample(range(LARGE_ROW_COUNT), 2):
                    write_large_row(row_id)
                time.sleep(0.05)
            expect_fast_demotion(run, leaf, "No space", time.time())
    run.run_sql(f"DROP TABLE {table}")
