"""The binary log of a transaction that is large for the aggregator's memory."""

import pymysql

from tests.cluster.binary_log.replica import get_position
from tests.cluster.harness import query
from tests.known_bugs import assert_known_bug_fixed, known_bug

OUT_OF_MEMORY = 1041


@known_bug("journal/bugs/open/binary-log-stops-at-large-transaction.md")
def test_large_transaction_gets_a_position(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2, memory_limit="128MiB")
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, "CREATE TABLE shop.t (id INT PRIMARY KEY, body MEDIUMTEXT)")
        query(
            connection, "INSERT INTO shop.t (id) VALUES " + ",".join(f"({i})" for i in range(500))
        )
        query(connection, "SET GLOBAL log_bin = ON")
        old_position = get_position(connection)
        query(connection, "UPDATE shop.t SET body = REPEAT('x', 100000)")
        try:
            assert get_position(connection) != old_position
        except pymysql.MySQLError as error:
            assert_known_bug_fixed(error.args[0] != OUT_OF_MEMORY, str(error))
            raise
