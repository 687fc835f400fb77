"""Scenarios in which nodes fail while sessions hold table locks."""

from __future__ import annotations

import time
from functools import partial

import pymysql

from tests.cluster.harness import RETRYABLE_ERROR, query
from tests.faults.availability_checks import PROMISED_OUTAGE_SECONDS
from tests.faults.client import get_error_code
from tests.faults.experiment import Experiment
from tests.faults.history import CONNECTION_ERROR
from tests.faults.injection import Fault, hold_fault, inject_random_faults, repeat_steps

LOCK_WAIT_TIMEOUT_ERROR = 1205
LOST_LOCK_ERROR = 1152
ROW_COUNT = 64
# The next whole second above the 2 s within which a lock ends. The simulator tests that bound.
MAX_RELEASE_SECONDS = 3


def create_table(run: Experiment) -> None:
    run.run_sql(f"CREATE TABLE {run.database}.locked (id INT PRIMARY KEY, n INT)")
    rows = ",".join(f"({key}, 0)" for key in range(ROW_COUNT))
    run.run_sql(f"INSERT INTO {run.database}.locked VALUES {rows}")


def connect(run: Experiment, aggregator: str) -> pymysql.Connection:
    return run.cluster.connect(run.cluster.aggregators.index(aggregator), database=run.database)


def read_total(holder: pymysql.Connection) -> int:
    deadline = time.monotonic() + PROMISED_OUTAGE_SECONDS
    while True:
        try:
            return int(query(holder, "SELECT SUM(n) FROM locked")[0][0])
        except pymysql.MySQLError as error:
            if error.args[0] != RETRYABLE_ERROR or time.monotonic() > deadline:
                raise
            time.sleep(0.05)


def hold_locks_through_faults(run: Experiment, seconds: float) -> None:
    """No write takes effect and no lock is lost, while a pair's leaves and the master fail."""
    pair, master = run.choose_pair(), run.cluster.wait_for_master()

    def write(aggregator: str) -> None:
        try:
            with connect(run, aggregator) as connection:
                query(connection, "SET lock_wait_timeout = 1")
                query(connection, "UPDATE locked SET n = n + 1")
        except (pymysql.MySQLError, OSError) as error:
            expected_codes = (LOCK_WAIT_TIMEOUT_ERROR, RETRYABLE_ERROR, CONNECTION_ERROR)
            if get_error_code(error) not in expected_codes:
                run.report("unexpected error", f"a write through {aggregator}: {error}")

    with run.record(pair, [master]):
        create_table(run)
        writers = [partial(write, name) for name in (master, run.healthy_aggregators[-1])]
        with repeat_steps(writers, 0.01), connect(run, run.healthy_aggregators[0]) as holder:
            for sql in ("LOCK TABLES locked READ", "LOCK TABLES locked WRITE"):
                time.sleep(0.2)
                query(holder, sql)
                expected_total = read_total(holder)
                inject_random_faults(run, list(pair), master, seconds / 2)
                if (total := read_total(holder)) != expected_total:
                    run.report("write under a lock", f"{sql}: {total}, expected {expected_total}")
                query(holder, "UNLOCK TABLES")
            # The master can demote a leaf for its repeated pauses a second after the last one.
            hold_fault(run, 3)
            if read_total(holder) == expected_total:
                run.report("lock not released", "no write after UNLOCK TABLES", is_safety=False)


def fail_lock_holder(run: Experiment, fault: Fault) -> None:
    """The lock of an unresponsive aggregator ends, and its holder gets only errors afterwards."""
    (aggregator,) = run.choose_children(1)
    with run.record(aggregators=[aggregator]):
        create_table(run)
        with connect(run, aggregator) as holder, connect(run, run.healthy_aggregators[0]) as writer:
            query(holder, "LOCK TABLES locked WRITE")
            query(writer, f"SET lock_wait_timeout = {MAX_RELEASE_SECONDS}")
            end_fault = fault(run.cluster, [aggregator])
            start_time = time.monotonic()
            try:
                query(writer, "UPDATE locked SET n = 1 WHERE id = 0")
            except pymysql.MySQLError as error:
                run.report("lock not released", str(error), is_safety=False)
            run.result.figures["lock_wait_s"] = time.monotonic() - start_time
            hold_fault(run, 1)
            end_fault()
            for sql in ("UPDATE locked SET n = 2", "UNLOCK TABLES", "SELECT 1"):
                try:
                    query(holder, sql)
                    run.report("lost lock not reported", sql)
                except pymysql.MySQLError as error:
                    if error.args[0] != LOST_LOCK_ERROR:
                        run.report("unexpected error", f"{sql}: {error}")
