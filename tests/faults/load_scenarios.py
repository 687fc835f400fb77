"""Scenarios with bulk loads and with AUTO_INCREMENT values."""

from __future__ import annotations

import contextlib
import itertools
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pymysql

from tests.cluster.harness import RETRYABLE_ERROR, query
from tests.faults.experiment import Experiment
from tests.faults.history import DUPLICATE_KEY_ERROR
from tests.faults.injection import (
    NO_MASTER_ERROR,
    hold_fault,
    inject_random_faults,
    kill,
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
        accounts = itertools.cycle([*run.plan.monitored, *run.plan.others[:256]])
        with path.open("w") as output:
            for row_id in range(FILE_ROW_COUNT):
                print(next(accounts), row_id, "x" * FILE_PAYLOAD_BYTES, sep="\t", file=output)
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
