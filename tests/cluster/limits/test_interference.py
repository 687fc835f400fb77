"""Large and planned operations neither fail nor delay other clients."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymysql.constants import COMMAND

from tests.cluster.harness import query, wait_until
from tests.cluster.recovery.test_multiple_failures import (
    create_items,
    get_error_number,
    make_update,
)
from tests.faults.heavy_clients import measure_peak_memory


def test_snapshot_reads_its_own_write_after_a_move(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, partitions=2)
    row_id = create_items(cluster)["leaf-0"]
    select = f"SELECT stock FROM shop.items WHERE id = {row_id}"
    with cluster.connect() as client, cluster.connect() as operator:
        query(client, "CREATE INDEX stock ON shop.items (stock)")
        query(client, "SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        query(client, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
        query(operator, "DETACH LEAF 'leaf-0'")
        query(operator, "UPDATE shop.items SET stock = 5")
        assert query(client, select) == [(0,)]
        query(client, make_update(row_id))
        assert query(client, select) == [(6,)]
        by_index = "SELECT id, stock FROM shop.items FORCE INDEX (stock) WHERE stock > 0"
        assert query(client, by_index) == [(row_id, 6)]


def test_backup_is_not_overtaken_by_a_later_job(cluster, database, connection):
    def run_statement(sql):
        with cluster.connect(database=database) as client:
            query(client, sql)

    def count_running_jobs():
        jobs = query(connection, "SHOW SCHEMA JOBS")
        return sum(database in job and "running" in job for job in jobs)

    for table in ("a", "b"):
        query(connection, f"CREATE TABLE {table} (id INT PRIMARY KEY, n INT)")
    with (
        ThreadPoolExecutor() as executor,
        cluster.connect(database=database, autocommit=False) as first_writer,
        cluster.connect(database=database, autocommit=False) as second_writer,
    ):
        # An open transaction keeps the job of its table running.
        query(first_writer, "INSERT INTO a VALUES (1, 1)")
        query(second_writer, "INSERT INTO b VALUES (1, 1)")
        earlier_job = executor.submit(run_statement, "CREATE INDEX n ON a (n)")
        wait_until(lambda: count_running_jobs() == 1, "the earlier job")
        backup = executor.submit(run_statement, f"BACKUP DATABASE {database} TO '{database}'")
        wait_until(lambda: count_running_jobs() == 2, "the queued backup")
        executor.submit(run_statement, "CREATE INDEX later ON b (n)")
        wait_until(
            lambda: "INDEX later" in str(query(connection, "SHOW PROCESSLIST")), "the later job"
        )
        first_writer.commit()
        earlier_job.result()
        backup.result(timeout=60)


def test_killed_aggregator_leaves_no_unfinished_table(start_cluster):
    cluster = start_cluster(aggregators=2, leaves=2, partitions=2)
    create_items(cluster)
    with (
        cluster.connect(database="shop") as observer,
        cluster.connect(1, database="shop") as creator,
        ThreadPoolExecutor() as executor,
    ):
        with cluster.connect(database="shop", autocommit=False) as blocker:
            query(blocker, "DELETE FROM items")
            executor.submit(query, creator, "CREATE TABLE report SELECT * FROM items")
            running_jobs = "SHOW SCHEMA JOBS WHERE state IN ('running', 'rolling_back')"
            wait_until(lambda: query(observer, running_jobs), "the unfinished table")
            cluster.kill_node("aggregator-1")
        # The unfinished table is hidden only while its job runs.
        wait_until(lambda: not query(observer, running_jobs), "the end of its job")
        wait_until(lambda: query(observer, "SHOW TABLES") == [("items",)], "its removal")


@pytest.mark.parametrize(
    "row_count", [pytest.param(20000, id="streams"), pytest.param(3000, id="single-replies")]
)
def test_unread_fan_outs_keep_to_the_memory_limit(start_cluster, row_count):
    cluster = start_cluster(aggregators=1, leaves=24, threads=3, memory_limit="128MiB")
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE heavy")
        query(connection, "CREATE TABLE heavy.t (id INT PRIMARY KEY, payload BLOB)")
        for start in range(0, row_count, 500):
            rows = ",".join(f"({start + index}, SPACE(4000))" for index in range(500))
            sql = f"REPLACE INTO heavy.t VALUES {rows}"
            wait_until(lambda sql=sql: get_error_number(connection, sql) == 0, "the rows")
    with measure_peak_memory(cluster) as peaks, contextlib.ExitStack() as stack:
        for client in [stack.enter_context(cluster.connect()) for _ in range(600)]:
            client._execute_command(COMMAND.COM_QUERY, "SELECT * FROM heavy.t")
        time.sleep(3)
    assert max(peaks.values()) <= 1, f"fractions of the limit: {peaks}"
