"""Scenarios with bulk loads and with AUTO_INCREMENT values."""

from __future__ import annotations

import contextlib
import itertools
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial
from pathlib import Path

import pymysql

from tests.cluster.harness import RETRYABLE_ERROR, query
from tests.faults.availability_checks import PROMISED_OUTAGE_SECONDS
from tests.faults.experiment import Experiment
from tests.faults.history import DUPLICATE_KEY_ERROR
from tests.faults.injection import (
    NO_MASTER_ERROR,
    Fault,
    hold_fault,
    inject_random_faults,
    kill,
    make_master,
    repeat_steps,
    retry_sql,
)

# Enough bytes for a schema job on a cluster of any size.
FILE_ROW_COUNT = 70_000
FILE_PAYLOAD_BYTES = 1000


@contextlib.contextmanager
def ignore_refusal() -> Iterator[None]:
    try:
        yield
    except pymysql.MySQLError as error:
        if error.args[0] != RETRYABLE_ERROR:
            raise


def write_file(run: Experiment, path: Path) -> None:
    """Its fields are an account, a row id and a payload."""
    accounts = itertools.cycle([*run.plan.monitored, *run.plan.others[:256]])
    with path.open("w") as output:
        for row_id in range(FILE_ROW_COUNT):
            print(next(accounts), row_id, "x" * FILE_PAYLOAD_BYTES, sep="\t", file=output)


def load_files(run: Experiment, seconds: float) -> None:
    """Each file is in the table and its indexes completely, from its acknowledgement, or never."""
    cluster, pair, master = run.cluster, run.choose_pair(), run.cluster.wait_for_master()
    table, path = f"{run.database}.loaded", cluster.directory / "rows.tsv"
    loaded_files: list[int] = []
    seen_files: set[int] = set()

    def count_rows(index: str) -> None:
        expected_files = list(loaded_files)
        sql = (
            f"SELECT file, COUNT(*) FROM {table} FORCE INDEX ({index}) WHERE file > 0 GROUP BY file"
        )
        with ignore_refusal():
            counts = {row[0]: row[1] for row in cluster.run_sql(run.healthy_aggregators[-1], sql)}
            seen_files.update(counts)
            if counts != dict.fromkeys([*expected_files, *counts], FILE_ROW_COUNT):
                run.report("partial load", f"{index}: {counts}, acknowledged {expected_files}")

    def load_file(file: int, has_duplicate: bool) -> None:
        aggregator_index = cluster.aggregators.index(run.healthy_aggregators[0])
        sql = (
            f"LOAD DATA LOCAL INFILE '{path}' INTO TABLE {table} (account, id, payload)"
            f" SET file = {file}, code = IF(id = 0 AND {has_duplicate}, 0,"
            f" {file * FILE_ROW_COUNT} + id)"
        )
        try:
            with cluster.connect(aggregator_index, local_infile=True) as connection:
                query(connection, sql)
        except pymysql.MySQLError as error:
            is_duplicate = has_duplicate and error.args[0] == DUPLICATE_KEY_ERROR
            if not is_duplicate and error.args[0] not in (NO_MASTER_ERROR, RETRYABLE_ERROR):
                raise
            time.sleep(0.2)
            return
        loaded_files.append(file)
        if has_duplicate:
            run.report("unique value accepted twice", f"file {file}")

    with run.record(pair, [master]), ThreadPoolExecutor() as pool:
        run.run_sql(
            f"CREATE TABLE {table} (account INT, file INT, id INT, code INT UNIQUE, payload TEXT,"
            " PRIMARY KEY (account, id, file), KEY (file), SHARD KEY (account))"
        )
        run.run_sql(f"INSERT INTO {table} VALUES (0, 0, 0, 0, '')")
        write_file(run, path)
        faults = pool.submit(inject_random_faults, run, list(pair), master, seconds)
        file = 0
        with repeat_steps([partial(count_rows, "PRIMARY"), partial(count_rows, "file")], 0.05):
            while file < 2 or not loaded_files or not faults.done():
                file += 1
                load_file(file, has_duplicate=file % 3 == 2)
        faults.result()
    path.unlink()
    for index in ("PRIMARY", "file"):
        count_rows(index)
    if seen_files != set(loaded_files):
        run.report("refused write applied", f"files {seen_files}, acknowledged {loaded_files}")
    codes = tuple(range(0, (file + 1) * FILE_ROW_COUNT, FILE_ROW_COUNT // 100))
    rows = retry_sql(run, f"SELECT code FROM {table} WHERE code IN {codes} AND file > 0")
    if sorted(rows) != [(code,) for code in codes if code // FILE_ROW_COUNT in loaded_files]:
        run.report("index differs from table", f"code of {table}")
    if not run.run_sql(
        "SELECT job_id FROM information_schema.schema_jobs WHERE operation LIKE '%load%'"
        f" AND table_schema = '{run.database}'"
    ):
        run.report("file too small for a schema job", table, is_safety=False)
    run.result.figures.update(load_count=len(loaded_files), refused_count=file - len(loaded_files))
    run.run_sql(f"DROP TABLE {table}")


def interrupt_loads(run: Experiment, is_master_lost: bool) -> None:
    """The table stays usable while a pair, or the master, is lost in the last steps of a load."""
    cluster, pair, master = run.cluster, run.choose_pair(), run.cluster.wait_for_master()
    table, path = f"{run.database}.loaded", cluster.directory / "rows.tsv"
    leaves, aggregators = ([], [master]) if is_master_lost else (list(pair), [])
    progress_sql = (
        "SELECT COUNT(*) FROM information_schema.schema_jobs WHERE operation = 'LOAD DATA'"
        f" AND table_schema = '{run.database}' AND NOT current_task <=> 'copy rows'"
    )

    def load_file(file: int) -> None:
        aggregator_index = cluster.aggregators.index(run.healthy_aggregators[0])
        clauses = f"INTO TABLE {table} (account, id, payload) SET file = {file}"
        with cluster.connect(aggregator_index, local_infile=True) as connection:
            query(connection, f"LOAD DATA LOCAL INFILE '{path}' {clauses}")

    run.run_sql("SET GLOBAL auto_master_election = OFF")
    with run.record(leaves, aggregators), ThreadPoolExecutor() as pool:
        run.expected.allows_unknown_outcomes = not is_master_lost
        run.run_sql(
            f"CREATE TABLE {table} (account INT, file INT, id INT, payload TEXT,"
            " PRIMARY KEY (account, id, file), SHARD KEY (account))"
        )
        write_file(run, path)
        account = next(key for key in run.plan.others if key not in run.expected.affected_keys)
        for file, delay_seconds in enumerate((0, 0.01, 0.03, 0.1), start=1):
            load = pool.submit(load_file, file)
            while not load.done() and run.run_sql(progress_sql) != [(file,)]:
                time.sleep(0.002)
            time.sleep(delay_seconds)
            restart = kill(cluster, leaves + aggregators)
            for sql in (
                f"SELECT COUNT(*) FROM {table} WHERE account = {account}",
                f"INSERT INTO {table} VALUES ({account}, {file}, -1, '')",
            ):
                statement = pool.submit(run.run_sql, sql)
                if wait([statement], PROMISED_OUTAGE_SECONDS).not_done or statement.exception():
                    run.report("table blocked by a load", f"{sql}: {statement}")
            run.restart_outage_clock()
            restart()
            make_master(cluster, master)
            load.result()
            cluster.wait_until_healthy()
            rows = run.run_sql(f"SELECT COUNT(*) FROM {table} WHERE file = {file}")
            if rows != [(FILE_ROW_COUNT + 1,)]:
                run.report("partial load", f"file {file} has {rows} rows")
    path.unlink()
    run.run_sql("SET GLOBAL auto_master_election = ON")
    run.run_sql(f"DROP TABLE {table}")


def insert_beside_lost_pairs(run: Experiment, fault: Fault) -> None:
    """An explicit value and the next generated one are inserted while different pairs are lost.

    With up to three pairs, no allocator is available to both statements.
    """
    cluster, table, pairs = run.cluster, f"{run.database}.serials", run.choose_pairs(3)
    leaves = [leaf for pair in pairs for leaf in pair]
    with run.record(leaves):
        run.expected.allows_unknown_outcomes = True
        run.run_sql(
            f"CREATE TABLE {table} (account INT, id INT AUTO_INCREMENT, KEY (id),"
            " SHARD KEY (account))"
        )
        explicit_value = 0
        for index, pair in enumerate(pairs):
            account, aggregator = min(run.find_keys(pair)), cluster.aggregators[index]
            end_fault = fault(cluster, [leaf for leaf in leaves if leaf not in pair])
            cluster.run_sql(aggregator, f"INSERT INTO {table} VALUES ({account}, NULL)")
            [(value,)] = run.run_sql(f"SELECT id FROM {table} WHERE account = {account}")
            if value <= explicit_value:
                run.report("AUTO_INCREMENT value too low", f"{value} after {explicit_value}")
            explicit_value = value + 100_000
            cluster.run_sql(aggregator, f"INSERT INTO {table} VALUES ({account}, {explicit_value})")
            run.restart_outage_clock()
            end_fault()
            cluster.wait_until_healthy()


def generate_serials(run: Experiment) -> None:
    """Generated values are unique and above every explicit one that was acknowledged before.

    The column has no unique key. Leaves of many pairs fail, because any pair can hold an allocator.
    """
    cluster, table = run.cluster, f"{run.database}.serials"
    pairs = run.choose_pairs(max(1, len(cluster.leaves) // 8))
    generated_values: list[int] = []
    explicit_values = [0]

    def insert_generated(connection: pymysql.Connection) -> None:
        floor = explicit_values[-1]
        with ignore_refusal():
            query(connection, f"INSERT INTO {table} (is_generated) VALUES (TRUE), (TRUE)")
            value = connection.insert_id()
            generated_values.extend((value, value + 1))
            if value <= floor:
                run.report("AUTO_INCREMENT value too low", f"{value}, expected above {floor}")

    def insert_explicit(connection: pymysql.Connection) -> None:
        # This is usually inside a block that another aggregator holds.
        value = max(explicit_values[-1:] + generated_values[-20:]) + 3
        with ignore_refusal():
            query(connection, f"INSERT INTO {table} VALUES ({value}, FALSE)")
            explicit_values.append(value)

    with run.record([leaf for pair in pairs for leaf in pair]), contextlib.ExitStack() as stack:
        run.run_sql(f"CREATE TABLE {table} (id INT AUTO_INCREMENT, is_generated BOOL, KEY (id))")
        steps = [
            partial(step, stack.enter_context(cluster.connect(index % len(cluster.aggregators))))
            for index, step in enumerate([insert_explicit] + [insert_generated] * 6)
        ]
        with repeat_steps(steps, 0.005):
            for leaves in zip(*pairs, strict=True):
                time.sleep(1)
                restart = kill(cluster, leaves)
                hold_fault(run, 1)
                restart()
                cluster.wait_until_healthy()
    rows = run.run_sql(f"SELECT id FROM {table} WHERE is_generated ORDER BY id")
    if len(set(generated_values)) != len(generated_values):
        run.report("duplicate AUTO_INCREMENT value", table)
    if [row[0] for row in rows] != sorted(generated_values):
        run.report("rows differ from the acknowledged inserts", table)
    run.result.figures.update(generated_count=len(rows), explicit_count=len(explicit_values) - 1)
