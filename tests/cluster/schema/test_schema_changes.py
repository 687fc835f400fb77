"""Online schema changes on real processes, under load and through failures."""

import contextlib
import itertools
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest

from tests.cluster.harness import (
    RETRYABLE_ERROR,
    Marketplace,
    create_large_table,
    query,
    wait_until,
)
from tests.known_bugs import assert_known_bug_fixed, known_bug

LOAD_OPTIONS = ("--rate=1000", "--connections=30", "--duration=600")
ROW_COUNT = 1 << 17
LAST_JOB = (
    "SELECT job_id, state, current_task, processed_row_count FROM information_schema.schema_jobs"
    " WHERE table_schema = DATABASE() ORDER BY job_id DESC LIMIT 1"
)


def wait_for_task(connection, task):
    """Returns the id of the last job once it runs `task`."""

    def find_job():
        job_id, _, current_task, _ = query(connection, LAST_JOB)[0]
        return job_id if (current_task or "").startswith(task) else None

    return wait_until(find_job, f"a schema job to {task}")


def assert_index_matches_rows(connection, table, index, column):
    summary = f"SELECT COUNT(*), SUM(CRC32({column})) FROM {table} {{}} WHERE {column} >= 0"
    through_index = summary.format(f"FORCE INDEX ({index})")
    assert index in str(query(connection, f"EXPLAIN {through_index}"))
    expected = query(connection, summary.format(f"IGNORE INDEX ({index})"))
    assert query(connection, through_index) == expected


def test_changes_under_load_cause_no_error(start_cluster):
    cluster = start_cluster(threads=2, partitions=16)
    marketplace = Marketplace(cluster)
    marketplace.load()
    run = marketplace.start_run(*LOAD_OPTIONS)
    with cluster.connect(1, database="marketplace") as connection:
        for statement in (
            "CREATE INDEX by_revision ON orders (revision)",
            "CREATE UNIQUE GLOBAL INDEX by_order ON payments (order_id, customer_id)",
            "ALTER TABLE inventory MODIFY stock DECIMAL(18) NOT NULL, ADD CHECK (stock >= 0)",
            "ALTER TABLE inventory MODIFY stock BIGINT NOT NULL, ADD KEY by_stock (stock)",
            "ALTER TABLE orders ADD FOREIGN KEY (customer_id) REFERENCES customers (customer_id)",
            "ALTER TABLE inventory ADD note VARCHAR(10) NOT NULL DEFAULT 'none'",
            "ALTER TABLE inventory RENAME COLUMN note TO remark",
            "ALTER TABLE inventory DROP COLUMN remark",
            "DROP INDEX by_order ON payments",
            "CREATE TABLE archive LIKE orders",
            "RENAME TABLE archive TO old_orders",
            "TRUNCATE TABLE old_orders",
        ):
            query(connection, statement)
        report = marketplace.finish_run(run, interrupt=True)
        assert report["checkouts"]["count"] > 0
        assert not any(report["errors"].values()), report["errors"]
        assert_index_matches_rows(connection, "orders", "by_revision", "revision")
        assert_index_matches_rows(connection, "inventory", "by_stock", "stock")
    marketplace.verify()


def test_job_resumes_after_the_master_and_a_leaf_die(start_cluster):
    cluster = start_cluster(threads=2, partitions=16)
    marketplace = Marketplace(cluster, ports=cluster.mysql_ports[1:])
    marketplace.load()
    assert cluster.find_master() == "aggregator-0"
    with (
        cluster.connect(1, database="marketplace") as changer,
        cluster.connect(2, database="marketplace") as observer,
        ThreadPoolExecutor() as executor,
    ):
        create_large_table(changer, ROW_COUNT)
        run = marketplace.start_run(*LOAD_OPTIONS)
        statement = "ALTER TABLE t MODIFY a DECIMAL(10), ADD UNIQUE (a), ADD KEY by_a (a, id)"
        change = executor.submit(query, changer, statement)
        wait_for_task(observer, "rewrite rows")
        cluster.kill_node("aggregator-0")
        wait_for_task(observer, "build index")
        cluster.kill_node("leaf-1")
        change.result()
        marketplace.finish_run(run, interrupt=True)

        assert query(observer, "SELECT COUNT(*) FROM t WHERE a = id") == [(ROW_COUNT,)]
        assert_index_matches_rows(observer, "t", "by_a", "a")
        for value in range(0, ROW_COUNT, 997):
            assert query(observer, f"SELECT id FROM t WHERE a = {value}") == [(value,)]
    marketplace.verify()


def test_primary_key_is_converted_under_writes_while_a_leaf_dies(start_cluster):
    cluster = start_cluster(threads=2, partitions=16)
    row_count = ROW_COUNT // 4
    is_finished = threading.Event()

    # Returns the number of acknowledged increments.
    def increment_rows(first_key):
        update_count = 0
        with cluster.connect(first_key, database="shop") as writer:
            while not is_finished.is_set():
                key = (first_key + 97 * update_count) % row_count
                try:
                    query(writer, f"UPDATE t SET a = a + 1 WHERE id = {key}")
                    update_count += 1
                except pymysql.MySQLError as error:
                    if error.args[0] != RETRYABLE_ERROR:
                        raise
        return update_count

    with cluster.connect(1) as changer, ThreadPoolExecutor() as executor:
        query(changer, "CREATE DATABASE shop")
        query(changer, "USE shop")
        create_large_table(changer, row_count)
        query(changer, "CREATE INDEX by_a ON t (a)")
        update_counts = executor.map(increment_rows, range(3))
        try:
            change = executor.submit(query, changer, "ALTER TABLE t MODIFY id DECIMAL(12)")
            with cluster.connect(2, database="shop") as observer:
                wait_for_task(observer, "build index")
            cluster.kill_node("leaf-1")
            change.result()
        finally:
            is_finished.set()
        expected = [(row_count, sum(update_counts))]
        assert query(changer, "SELECT COUNT(*), SUM(a - id) FROM t") == expected
        assert_index_matches_rows(changer, "t", "by_a", "a")
        for key in range(0, row_count, 997):
            assert query(changer, f"SELECT id FROM t WHERE id = {key}") == [(key,)]


def test_job_never_deadlocks_with_a_writer(cluster, database, connection):
    query(connection, "CREATE TABLE t (s INT, id INT, a INT, PRIMARY KEY (s, id), SHARD KEY (s))")
    query(connection, "INSERT INTO t VALUES " + ",".join(f"(0, {key}, 0)" for key in range(200)))

    is_finished = threading.Event()

    # Each writer locks rows of its own, in the opposite order from the job's scan.
    def write_rows(last_key):
        with cluster.connect(1, database=database) as writer:
            while not is_finished.is_set():
                query(writer, "BEGIN")
                for key in range(last_key, 0, -20):
                    query(writer, f"UPDATE t SET a = a + 1 WHERE s = 0 AND id = {key}")
                query(writer, "COMMIT")

    with ThreadPoolExecutor(4) as executor:
        writes = executor.map(write_rows, (199, 158, 117, 76))
        try:
            for _ in range(10):
                query(connection, "ALTER TABLE t ADD KEY by_a (a), ADD CHECK (a >= 0)")
                query(connection, "DROP INDEX by_a ON t")
        finally:
            is_finished.set()
        list(writes)


def test_foreign_key_validation_causes_no_deadlock_error(cluster, database, connection):
    query(connection, "CREATE TABLE parent (id INT PRIMARY KEY, a INT)")
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY, parent_id INT, a INT)")
    query(connection, "INSERT INTO parent VALUES (0, 0), (1, 0), (2, 0), (3, 0)")
    rows = ",".join(f"({key}, {key % 4}, 0)" for key in range(400))
    query(connection, f"INSERT INTO t VALUES {rows}")
    is_finished = threading.Event()

    # Each writer locks a parent and then its child, in the opposite order from the job.
    def write_rows(parent_id):
        with cluster.connect(1, database=database) as writer:
            for key in itertools.cycle(range(parent_id, 400, 4)):
                if is_finished.is_set():
                    return
                query(writer, "BEGIN")
                query(writer, f"UPDATE parent SET a = a + 1 WHERE id = {parent_id}")
                query(writer, f"UPDATE t SET a = a + 1 WHERE id = {key}")
                query(writer, "COMMIT")

    with ThreadPoolExecutor(4) as executor:
        writes = executor.map(write_rows, range(4))
        try:
            for _ in range(5):
                query(
                    connection, "ALTER TABLE t ADD FOREIGN KEY (parent_id) REFERENCES parent (id)"
                )
                query(connection, "ALTER TABLE t DROP FOREIGN KEY t_ibfk_1")
        finally:
            is_finished.set()
        list(writes)


@pytest.mark.parametrize("cancellation", ["CANCEL SCHEMA JOB {job_id}", "KILL QUERY {thread_id}"])
def test_cancelled_job_restores_the_definition(cluster, database, connection, cancellation):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY, a INT)")
    definition = query(connection, "SHOW CREATE TABLE t")
    with (
        cluster.connect(1, database=database) as changer,
        cluster.connect(2, database=database) as writer,
        ThreadPoolExecutor() as executor,
    ):
        # The job waits for this transaction, but other writers do not wait for the job.
        query(writer, "BEGIN")
        query(writer, "INSERT INTO t VALUES (1, 1)")
        change = executor.submit(query, changer, "ALTER TABLE t ADD b INT, ADD UNIQUE (a)")
        job_id = wait_for_task(connection, "wait for older transactions")
        query(connection, "INSERT INTO t VALUES (2, 2)")
        query(connection, cancellation.format(job_id=job_id, thread_id=changer.thread_id()))
        wait_until(lambda: query(connection, LAST_JOB)[0][1] == "rolling_back", "the rollback")
        query(writer, "COMMIT")
        with pytest.raises(pymysql.MySQLError) as error:
            change.result()
        assert error.value.args[0] == 1317
    wait_until(lambda: query(connection, LAST_JOB)[0][1] == "failed", "the job to end")
    assert query(connection, "SHOW CREATE TABLE t") == definition
    query(connection, "INSERT INTO t VALUES (3, 1)")


def test_concurrent_changes_of_one_table_all_apply(cluster, database, connection):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY)")

    def add_column(number):
        with cluster.connect(number % 3, database=database) as changer:
            query(changer, f"ALTER TABLE t ADD c{number} INT, ADD KEY (c{number})")

    with ThreadPoolExecutor(9) as executor:
        list(executor.map(add_column, range(9)))
    assert len(query(connection, "SHOW INDEX FROM t")) == 10


def test_sharding_clauses_survive_show_create_table(connection):
    for statement in (
        "CREATE TABLE t (a INT PRIMARY KEY, b INT, c INT UNIQUE, GLOBAL KEY (a, c), SHARD KEY (b))",
        "CREATE REFERENCE TABLE t (a INT PRIMARY KEY)",
    ):
        query(connection, statement)
        definition = query(connection, "SHOW CREATE TABLE t")[0][1]
        for clause in ("GLOBAL", "SHARD KEY", "REFERENCE"):
            assert (clause in definition) == (clause in statement)
        query(connection, "DROP TABLE t")
        query(connection, definition)
        assert query(connection, "SHOW CREATE TABLE t")[0][1] == definition
        query(connection, "DROP TABLE t")


def test_creator_of_a_view_needs_to_read_its_tables(cluster, database, connection):
    query(connection, "CREATE TABLE secrets (a INT)")
    query(connection, "CREATE USER view_author IDENTIFIED BY 'password'")
    query(connection, f"GRANT CREATE VIEW ON {database}.* TO view_author")
    with cluster.connect(user="view_author", password="password", database=database) as author:
        with pytest.raises(pymysql.MySQLError) as error:
            query(author, "CREATE VIEW v AS SELECT * FROM secrets")
        assert error.value.args[0] == 1142


def test_show_describes_the_cluster(connection):
    leaves = query(connection, "SHOW LEAVES WHERE state = 'online'")
    assert [row[0] for row in leaves] == [f"leaf-{index}" for index in range(4)]
    assert len(query(connection, "SHOW AGGREGATORS WHERE role = 'master'")) == 1
    assert len(query(connection, "SHOW PARTITIONS WHERE state = 'healthy'")) == 16
    assert query(connection, "SELECT SUM(primary_count) FROM information_schema.leaves") == [(16,)]


def test_lowering_auto_increment_repeats_no_id_of_a_concurrent_insert(
    cluster, database, connection
):
    # Without a unique key of its own, a repeated id would be stored.
    query(connection, "CREATE TABLE t (id BIGINT AUTO_INCREMENT, KEY (id))")
    is_finished = threading.Event()

    def insert_rows(aggregator_index):
        with cluster.connect(aggregator_index, database=database) as writer:
            while not is_finished.is_set():
                query(writer, "INSERT INTO t VALUES (), ()")

    with ThreadPoolExecutor() as executor:
        writers = [executor.submit(insert_rows, index) for index in range(3)]
        try:
            for _ in range(20):
                query(connection, "ALTER TABLE t AUTO_INCREMENT = 1")
        finally:
            is_finished.set()
    for writer in writers:
        writer.result()
    [(row_count, id_count)] = query(connection, "SELECT COUNT(*), COUNT(DISTINCT id) FROM t")
    assert row_count == id_count > 0


@pytest.mark.parametrize(
    ("key", "clauses", "statement"),
    [
        pytest.param(
            "PRIMARY KEY", ["AUTO_INCREMENT = 1"], "INSERT INTO {} VALUES ()", id="insert"
        ),
        pytest.param(
            "PRIMARY KEY",
            ["MODIFY id INT UNSIGNED", "MODIFY id INT"],
            "SELECT * FROM {} WHERE id = {} FOR UPDATE",
            id="locking-read",
        ),
        pytest.param(
            "KEY",
            ["AUTO_INCREMENT = 1"],
            "INSERT INTO {} VALUES ()",
            id="insert-without-unique-key",
            marks=known_bug("journal/bugs/open/lost-pair-during-switch.md", is_deterministic=False),
        ),
    ],
)
def test_table_is_usable_if_a_pair_is_lost_during_a_switch(start_cluster, key, clauses, statement):
    cluster = start_cluster(partitions=4)
    tables = [f"shop.t{index}" for index in range(8)]
    is_finished = threading.Event()

    def run_statement(client, table, row_id):
        try:
            query(client, statement.format(table, row_id))
        except pymysql.MySQLError as error:
            if error.args[0] != RETRYABLE_ERROR:
                raise
            return False
        return True

    def repeat_changes(table):
        # The last change waits for the lost pair.
        with (
            cluster.connect(read_timeout=5) as changer,
            contextlib.suppress(pymysql.MySQLError),
        ):
            while not is_finished.is_set():
                run_statement(changer, table, 0)
                for clause in clauses:
                    query(changer, f"ALTER TABLE {table} {clause}")

    with cluster.connect(1) as connection, ThreadPoolExecutor(len(tables)) as executor:
        query(connection, "CREATE DATABASE shop")
        for table in tables:
            query(connection, f"CREATE TABLE {table} (id INT AUTO_INCREMENT, {key} (id))")
        [pair] = query(connection, "SELECT name, partner FROM information_schema.leaves LIMIT 1")
        process_ids = [cluster.get_pid(name) for name in pair]
        try:
            changes = executor.map(repeat_changes, tables)
            wait_until(
                lambda: query(connection, "SHOW SCHEMA JOBS WHERE operation = 'ALTER TABLE'")[8:],
                "a repeated change",
            )
            for process_id in process_ids:
                os.kill(process_id, signal.SIGKILL)
        finally:
            is_finished.set()
        list(changes)
        for table in tables:
            assert_known_bug_fixed(
                any(run_statement(connection, table, row_id) for row_id in range(40)),
                f"the healthy pair serves no row of {table}",
            )


def test_insert_may_omit_a_column_that_gets_not_null_and_a_default(cluster, database, connection):
    def has_running_job():
        jobs = query(connection, "SHOW SCHEMA JOBS WHERE state = 'running'")
        return any(database in job for job in jobs)

    query(connection, "CREATE TABLE t (id INT PRIMARY KEY, c INT)")
    with (
        cluster.connect(database=database) as changer,
        ThreadPoolExecutor() as executor,
        cluster.connect(database=database, autocommit=False) as blocker,
    ):
        query(blocker, "INSERT INTO t VALUES (1, 1)")
        executor.submit(query, changer, "ALTER TABLE t MODIFY c INT NOT NULL DEFAULT 5")
        wait_until(has_running_job, "the job")
        try:
            query(connection, "INSERT INTO t (id) VALUES (2)")
        except pymysql.MySQLError as error:
            assert error.args[0] == RETRYABLE_ERROR


def test_copies_are_equal_during_an_index_build(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, partitions=2)
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, "USE shop")
        create_large_table(connection, 1 << 15)
    deadline = time.monotonic() + 4

    def repeat_statements(*statements):
        rows = []
        with cluster.connect(database="shop") as session:
            while time.monotonic() < deadline:
                for statement in statements:
                    rows += query(session, statement)
        return rows

    with ThreadPoolExecutor() as pool:
        checks = [pool.submit(repeat_statements, "CHECK REPLICAS") for _ in range(3)]
        repeat_statements("ALTER TABLE t ADD KEY (a)", "ALTER TABLE t DROP KEY a")
        results = {row[1] for check in checks for row in check.result()}
    assert "different" not in results
