"""Recovery of a pair that holds many times its memory."""

from __future__ import annotations

import time
from concurrent.futures import ThreadPoolExecutor

from tests.cluster.harness import wait_until
from tests.faults.experiment import Experiment
from tests.faults.injection import erase, hold_fault, retry_sql

ROW_BYTES = 4096
BATCH_ROW_COUNT = 256
BATCH_COUNT = 2048
SPACE_RETURN_TIMEOUT_SECONDS = 60


def load_large_table(run: Experiment, database: str, keys: list[int]) -> None:
    """Stores 2 GiB of incompressible rows in the partitions of `keys`."""
    run.run_sql(f"CREATE DATABASE {database}")
    run.run_sql(
        f"CREATE TABLE {database}.payloads (account INT, id INT, payload BLOB,"
        " PRIMARY KEY (account, id), SHARD KEY (account))"
    )
    payload = f"CONCAT({','.join(['RANDOM_BYTES(1024)'] * (ROW_BYTES // 1024))})"

    def insert_batch(batch_index: int) -> None:
        key = keys[batch_index % len(keys)]
        first_id = batch_index * BATCH_ROW_COUNT
        rows = ",".join(f"({key},{first_id + i},{payload})" for i in range(BATCH_ROW_COUNT))
        retry_sql(run, f"INSERT INTO {database}.payloads VALUES {rows}")

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(insert_batch, range(BATCH_COUNT)))


def refill_large_leaf(run: Experiment) -> None:
    """Neither the refill nor the failback may cause an error, and a drop returns the space."""
    cluster, pair, database = run.cluster, run.choose_pair(), f"{run.database}_large"
    # Few keys, so that a partition has many files.
    keys = sorted(min(run.find_keys([leaf])) for leaf in pair)
    load_large_table(run, database, keys)
    restart = erase(cluster, pair[:1])
    wait_until(lambda: not run.find_keys(pair[:1]), "the failover")
    cluster.wait_until_available()
    with run.record(pair):
        run.expected.affected_keys = ()
        restart()
        cluster.wait_until_redundant()
        cluster.wait_until_healthy()
        hold_fault(run)
    table_bytes = ROW_BYTES * BATCH_ROW_COUNT * BATCH_COUNT
    limits = {leaf: cluster.measure_row_store_bytes(leaf) - 0.95 * table_bytes for leaf in pair}
    start = time.monotonic()
    run.run_sql(f"DROP DATABASE {database}")
    wait_until(
        lambda: all(
            cluster.measure_row_store_bytes(leaf) < limit for leaf, limit in limits.items()
        ),
        "the space of the dropped table",
        SPACE_RETURN_TIMEOUT_SECONDS,
    )
    run.result.figures["space_return_s"] = time.monotonic() - start
