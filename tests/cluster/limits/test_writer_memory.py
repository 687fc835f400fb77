"""The writers other than clients keep all nodes within their memory limit, with large rows."""

from tests.cluster.harness import query, wait_until, write_with_retries
from tests.cluster.operations.test_log_archive import wait_until_archived
from tests.cluster.recovery.test_forced_recovery import lose_writes

MEMORY_LIMIT = 192 << 20
# Two copies of the rows exceed the limit.
ROW_COUNT = 32
ROW_SIZE = 4_000_000
SUMMARY = "SELECT COUNT(*), SUM(LENGTH(body)) FROM shop.t"
ALL_ROWS = [(ROW_COUNT, ROW_COUNT * ROW_SIZE)]


def start_small_cluster(start_cluster, **options):
    defaults = {"aggregators": 1, "leaves": 2, "threads": 1, "partitions": 4}
    return start_cluster(memory_limit=MEMORY_LIMIT, **(defaults | options))


def assert_within_limit(cluster, names=("aggregator-0", "leaf-0", "leaf-1")):
    peaks = {name: cluster.get_peak_memory(name) / MEMORY_LIMIT for name in names}
    assert max(peaks.values()) <= 1, peaks


def create_large_rows(connection):
    query(connection, "CREATE DATABASE shop")
    columns = "id INT PRIMARY KEY, slug INT UNIQUE, time DATETIME, body LONGBLOB"
    query(connection, f"CREATE TABLE shop.t ({columns})")
    for row_id in range(ROW_COUNT):
        values = f"{row_id}, {row_id}, '2020-01-01', REPEAT('x', {ROW_SIZE})"
        write_with_retries(connection, f"INSERT INTO shop.t VALUES ({values})")


def test_expiration_of_large_rows(start_cluster):
    cluster = start_small_cluster(start_cluster)
    with cluster.connect() as connection:
        create_large_rows(connection)
        query(connection, "ALTER TABLE shop.t TTL = time + INTERVAL 1 DAY")
        wait_until(lambda: not query(connection, "SELECT slug FROM shop.t"), "the expiration")
    assert_within_limit(cluster)


def test_backup_and_restore_of_large_rows(start_cluster):
    cluster = start_small_cluster(start_cluster)
    with cluster.connect() as connection:
        create_large_rows(connection)
        query(connection, "BACKUP DATABASE shop TO 'shop'")
        query(connection, "DROP DATABASE shop")
        query(connection, "RESTORE DATABASE shop FROM 'shop'")
        assert query(connection, SUMMARY) == ALL_ROWS
    assert_within_limit(cluster)


def test_restore_of_a_lost_pair_with_large_rows(start_cluster):
    cluster = start_small_cluster(start_cluster, leaves=4, aggregators=3)
    pair = ("leaf-0", "leaf-1")
    with cluster.connect() as connection:
        query(connection, "SET GLOBAL log_archive = 'log'")
        create_large_rows(connection)
        wait_until_archived(connection)
        for name in pair:
            cluster.kill_node(name)
            cluster.erase_node(name)
        for name in pair:
            cluster.start_node(name)
        wait_until(lambda: len(query(connection, "SHOW LEAVES")) == 6, "the new leaves to join")
        query(connection, "REMOVE LEAF %s, %s FORCE", pair)
        cluster.wait_until_redundant()
        assert query(connection, SUMMARY) == ALL_ROWS
    assert_within_limit(cluster)


def test_repair_of_large_rows(start_cluster):
    cluster = start_small_cluster(start_cluster, leaves=4, partitions=8, witness_log_limit=0)
    with cluster.connect() as connection:
        create_large_rows(connection)
        lost_leaf = query(connection, "SHOW PARTITIONS")[0][3]
        with lose_writes(cluster):
            for row_id in range(ROW_COUNT):
                move = f"UPDATE shop.t SET id = id + 100 WHERE id = {row_id}"
                write_with_retries(connection, move)
        assert query(connection, SUMMARY) == ALL_ROWS
    assert_within_limit(cluster, {"aggregator-0", *(f"leaf-{i}" for i in range(4))} - {lost_leaf})
