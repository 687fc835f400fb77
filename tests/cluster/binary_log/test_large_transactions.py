"""Transactions that are larger than the memory of an aggregator."""

from tests.cluster.binary_log.replica import (
    assert_equal_rows,
    follow_cluster,
    get_position,
    read_log,
    wait_for_replica,
)
from tests.cluster.harness import query


def test_replica_gets_transactions_that_exceed_memory(start_cluster, mysql):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2, memory_limit="128MiB")
    with cluster.connect() as connection:
        query(connection, "SET GLOBAL log_bin = ON")
        query(connection, "CREATE DATABASE shop")
        query(
            connection, "CREATE TABLE shop.t (id INT PRIMARY KEY, code INT UNIQUE, body MEDIUMTEXT)"
        )
        values = ",".join(f"({i}, {i})" for i in range(500))
        query(connection, f"INSERT INTO shop.t (id, code) VALUES {values}")
        follow_cluster(mysql, cluster, 0)
        for statement in [
            "UPDATE shop.t SET body = REPEAT(MD5(id), 3125)",
            "UPDATE shop.t SET code = code + 1000 WHERE id % 4 = 0",
            "DELETE FROM shop.t WHERE id % 10 <> 0",
        ]:
            old_number = int(get_position(connection)[2].rsplit("-", 1)[1])
            query(connection, statement)
            assert get_position(connection)[2].endswith(f"-{old_number + 1}")
        wait_for_replica(mysql, connection)
        assert_equal_rows(connection, mysql, "shop")


def test_transaction_with_many_small_branches_gets_a_position(start_cluster):
    cluster = start_cluster(
        aggregators=1, leaves=2, threads=1, partitions=512, memory_limit="128MiB"
    )
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, "CREATE TABLE shop.t (id INT PRIMARY KEY, body MEDIUMTEXT)")
        query(
            connection, "INSERT INTO shop.t (id) VALUES " + ",".join(f"({i})" for i in range(5000))
        )
        query(connection, "SET GLOBAL log_bin = ON")
        query(connection, "UPDATE shop.t SET body = REPEAT('x', 10000)")
        assert get_position(connection)[2].endswith(":1")


def test_abandoned_readers_do_not_fill_the_memory_of_a_leaf(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, memory_limit="256MiB")
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, "CREATE TABLE shop.t (id INT PRIMARY KEY, body TEXT)")
        query(connection, "SET GLOBAL log_bin = ON")
        file_name, offset, _ = get_position(connection)
        for first_id in range(0, 8000, 1000):
            values = ",".join(f"({first_id + i}, REPEAT('x', 6000))" for i in range(1000))
            query(connection, f"INSERT INTO shop.t VALUES {values}")
    initial_memory = cluster.get_peak_memory("leaf-0")
    for _ in range(50):
        read_log(cluster.mysql_ports[0], file_name, f"--stop-position={offset + 1}")
    assert cluster.get_peak_memory("leaf-0") - initial_memory < 100 << 20
