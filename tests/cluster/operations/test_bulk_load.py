"""A file that is too large for one transaction is loaded atomically by a schema job."""

import os
import random
from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest

from tests.cluster.harness import query, wait_until

# More than the aggregator reads ahead before it starts a job.
ROW_COUNT = 260_000
CREATE_TABLE = (
    "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, line INT, parity INT, note VARCHAR(9), "
    "UNIQUE (line))"
)


def format_lines(first, end):
    return "".join(f"{line}\t{line % 2}\tnote\n" for line in range(first, end))


def load_file(connection, path, modifier="", clauses="(line, parity, note)"):
    with connection.cursor() as cursor:
        return cursor.execute(f"LOAD DATA LOCAL INFILE '{path}' {modifier} INTO TABLE t {clauses}")


def load_text(cluster, database, directory, text, **options):
    path = directory / f"{hash(text)}.tsv"
    path.write_text(text)
    with cluster.connect(1, database=database, local_infile=True) as connection:
        return load_file(connection, path, **options)


def assert_equal_copies(connection):
    def compare_copies():
        rows = query(connection, "CHECK REPLICAS")
        assert not [row for row in rows if "different" in row]
        return all("equal" in row for row in rows)

    # A comparison fails while a partition moves or a copy is still ingesting.
    wait_until(compare_copies, "a comparison of all partitions")


def count_running_jobs(connection):
    jobs = query(connection, "SHOW SCHEMA JOBS")
    return sum("LOAD DATA" in job and not {"succeeded", "failed"} & set(job) for job in jobs)


class StreamedLoad:
    """Loads from a named pipe, so that a test can act in the middle of the statement."""

    def __init__(self, cluster, database, directory, modifier=""):
        self._modifier = modifier
        self.connection = cluster.connect(1, database=database, local_infile=True)
        self.observer = cluster.connect(0, database=database)
        self._path = directory / "pipe"
        self._pool = ThreadPoolExecutor(1)

    def __enter__(self):
        query(self.observer, CREATE_TABLE)
        os.mkfifo(self._path)
        self._future = self._pool.submit(load_file, self.connection, self._path, self._modifier)
        self._pipe = self._path.open("w")
        self._pipe.write(format_lines(0, ROW_COUNT))
        self._pipe.flush()
        wait_until(lambda: count_running_jobs(self.observer), "the load to start its job")
        return self

    def finish(self, lines=""):
        with self._pipe:
            self._pipe.write(lines)
        return self._future.result()

    def __exit__(self, *_):
        self._pipe.close()
        self._pool.shutdown()
        self.observer.close()


@pytest.mark.parametrize("modifier", ["", "IGNORE"])
def test_rows_appear_at_once_and_outlast_a_failover(start_cluster, tmp_path, modifier):
    cluster = start_cluster(partitions=16, threads=1)
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
    with StreamedLoad(cluster, "shop", tmp_path, modifier) as load:
        assert query(load.observer, "SELECT COUNT(*) FROM t") == [(0,)]
        cluster.kill_node("leaf-0")
        assert load.finish(format_lines(ROW_COUNT, ROW_COUNT + 50_000)) == ROW_COUNT + 50_000
        assert query(load.observer, "SELECT COUNT(*), COUNT(DISTINCT line) FROM t") == [
            (ROW_COUNT + 50_000, ROW_COUNT + 50_000)
        ]
        assert query(load.observer, "SELECT parity FROM t WHERE line = 77777") == [(1,)]
        query(load.observer, "INSERT INTO t (line) VALUES (-1)")


def test_ids_follow_the_order_of_the_file(cluster, database, tmp_path):
    with StreamedLoad(cluster, database, tmp_path) as load:
        assert load.finish() == ROW_COUNT
        assert query(load.observer, "SELECT COUNT(*) FROM t WHERE id = line + 1") == [(ROW_COUNT,)]


def test_duplicate_in_the_last_line_loads_nothing(cluster, database, tmp_path):
    with StreamedLoad(cluster, database, tmp_path) as load:
        with pytest.raises(pymysql.IntegrityError, match="Duplicate entry '5'"):
            load.finish(format_lines(5, 6))
        assert query(load.observer, "SELECT COUNT(*) FROM t") == [(0,)]
        query(load.observer, "INSERT INTO t (line) VALUES (5)")


def test_duplicate_of_a_long_row_names_its_index(cluster, database, connection, tmp_path):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY, body TEXT)")
    text = "".join(f"{row_id}\t{'x' * 20_000}\n" for row_id in [*range(2000), 5])
    with pytest.raises(pymysql.IntegrityError, match=r"for key 't\.PRIMARY' \(while loading lines"):
        load_text(cluster, database, tmp_path, text, clauses="")
    assert query(connection, "SELECT COUNT(*) FROM t") == [(0,)]


def test_concurrent_insert_is_kept(cluster, database, tmp_path):
    with StreamedLoad(cluster, database, tmp_path) as load:
        query(load.observer, "INSERT INTO t (line) VALUES (-1)")
        assert query(load.observer, "SELECT * FROM t WHERE line = 7") == []
        assert load.finish() == ROW_COUNT
        assert query(load.observer, "SELECT COUNT(*), MIN(line) FROM t") == [(ROW_COUNT + 1, -1)]
        assert query(load.observer, "SELECT parity FROM t WHERE line = 7") == [(1,)]


def test_key_of_a_concurrent_insert_fails_the_load(cluster, database, tmp_path):
    with StreamedLoad(cluster, database, tmp_path) as load:
        query(load.observer, "INSERT INTO t (line) VALUES (200000)")
        with pytest.raises(pymysql.IntegrityError, match="Duplicate entry '200000'.*lines"):
            load.finish()
        query(load.observer, "INSERT INTO t (line) VALUES (5)")
        assert query(load.observer, "SELECT line FROM t ORDER BY line") == [(5,), (200000,)]


def test_concurrent_insert_is_kept_and_fails_a_load_with_ignore(cluster, database, tmp_path):
    with StreamedLoad(cluster, database, tmp_path, "IGNORE") as load:
        query(load.observer, "INSERT INTO t (line) VALUES (-1)")
        with pytest.raises(pymysql.OperationalError, match="added rows"):
            load.finish()
        assert query(load.observer, "SELECT line FROM t") == [(-1,)]


def test_killed_connection_releases_the_table(cluster, database, tmp_path):
    with StreamedLoad(cluster, database, tmp_path) as load:
        query(load.observer, f"KILL {load.connection.thread_id()}")
        wait_until(lambda: not count_running_jobs(load.observer), "the job to be rolled back")
        assert query(load.observer, "SELECT COUNT(*) FROM t") == [(0,)]
        query(load.observer, "DROP TABLE t")


def test_appends_are_atomic_beside_readers_and_writers(cluster, database, tmp_path):
    connection = cluster.connect(database=database)
    query(connection, CREATE_TABLE)
    query(connection, "INSERT INTO t (line, parity) VALUES (-1, 0)")
    update_count = 0
    with connection, ThreadPoolExecutor(2) as pool:
        texts = [format_lines(first, first + ROW_COUNT) for first in (0, ROW_COUNT)]
        loads = [pool.submit(load_text, cluster, database, tmp_path, text) for text in texts]
        while not all(load.done() for load in loads):
            query(connection, "UPDATE t SET parity = parity + 1 WHERE line = -1")
            update_count += 1
            assert query(connection, "SELECT COUNT(*) FROM t")[0][0] % ROW_COUNT == 1
        assert [load.result() for load in loads] == [ROW_COUNT, ROW_COUNT]
        assert query(connection, "SELECT parity FROM t WHERE line = -1") == [(update_count,)]
        assert query(connection, "SELECT COUNT(DISTINCT id) FROM t") == [(2 * ROW_COUNT + 1,)]
        assert_equal_copies(connection)


@pytest.mark.parametrize("kind", ["", "REFERENCE"])
def test_shuffled_text_keys_and_session_expressions(cluster, database, tmp_path, kind):
    row_count = 20_000 if kind else ROW_COUNT
    numbers = random.Random(1).sample(range(row_count), row_count)
    text = "".join(f"Key {number}\t{number % 100}\tx\n" for number in numbers)
    options = {"clauses": "(name, size, @unused) SET owner = DATABASE()"}
    with cluster.connect(database=database) as connection:
        query(
            connection,
            f"CREATE {kind} TABLE t (name VARCHAR(20) PRIMARY KEY, size INT, owner TEXT, "
            "created DATETIME(6) DEFAULT NOW(6), KEY (size))",
        )
        with pytest.raises(pymysql.IntegrityError, match=r"(?i)'key 17' for key 't.PRIMARY'"):
            load_text(cluster, database, tmp_path, text + "KEY 17\t0\tx\n", **options)
        with pytest.raises(pymysql.MySQLError, match=f"'size' at line {row_count + 1}"):
            load_text(cluster, database, tmp_path, text + "last\tlarge\tx\n", **options)
        assert load_text(cluster, database, tmp_path, text, **options) == row_count
        assert query(connection, "SELECT COUNT(*) FROM t WHERE size = 7") == [(row_count // 100,)]
        assert query(connection, "SELECT DISTINCT owner FROM t") == [(database,)]
        assert query(connection, "SELECT COUNT(DISTINCT created) FROM t") == [(1,)]


@pytest.mark.parametrize("victim", ["leaf-0", "master"])
def test_failure_while_the_job_waits_for_a_transaction(start_cluster, tmp_path, victim):
    cluster = start_cluster(partitions=8, threads=1)
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
    master = cluster.find_master()
    index = 2 if master == "aggregator-0" else 0
    assert master != "aggregator-1"
    with (
        StreamedLoad(cluster, "shop", tmp_path) as load,
        cluster.connect(index, database="shop") as blocker,
        cluster.connect(index, database="shop") as writer,
        ThreadPoolExecutor(1) as pool,
    ):
        # The job waits for this transaction once its runs are built, and other writers go on.
        query(blocker, "BEGIN")
        query(blocker, "INSERT INTO t (line) VALUES (-1)")
        result = pool.submit(load.finish)
        wait_until(
            lambda: "wait for older transactions" in str(query(writer, "SHOW SCHEMA JOBS")),
            "the job to wait for the transaction",
        )
        for statement in ("BEGIN", "INSERT INTO t (line) VALUES (-2)", "ROLLBACK"):
            query(writer, statement)
        assert query(writer, "SELECT COUNT(*) FROM t") == [(0,)]
        # A restarted leaf has lost the files that it has built.
        node = master if victim == "master" else victim
        cluster.kill_node(node)
        cluster.start_node(node)
        query(blocker, "ROLLBACK")
        assert result.result() == ROW_COUNT
        cluster.wait_until_redundant()
        for name in ("leaf-0", "leaf-1"):
            cluster.kill_node(name)
        for name in ("leaf-0", "leaf-1"):
            cluster.start_node(name)
        cluster.wait_until_redundant()
        assert query(writer, "SELECT COUNT(*) FROM t") == [(ROW_COUNT,)]
        assert_equal_copies(writer)


def test_copy_that_was_away_ingests_from_its_log(start_cluster, tmp_path):
    cluster = start_cluster(partitions=8, threads=1)
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, "USE shop")
        query(connection, CREATE_TABLE)
        cluster.kill_node("leaf-0")
        cluster.wait_until_available()
        assert load_text(cluster, "shop", tmp_path, format_lines(0, ROW_COUNT)) == ROW_COUNT
        query(connection, "DELETE FROM t WHERE line < 100")
        cluster.start_node("leaf-0")
        cluster.wait_until_redundant()
        assert_equal_copies(connection)
