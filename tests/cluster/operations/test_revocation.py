"""An account statement applies to all open sessions, or warns of the aggregator that lacks it."""

import signal

import pymysql
from pymysql.constants import COMMAND

from tests.cluster.harness import query


def test_dropped_account_reads_nothing_through_a_removed_aggregator(start_cluster):
    cluster = start_cluster(aggregators=3, leaves=2, partitions=2)
    with cluster.connect() as root:
        for statement in (
            *("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)"),
            *("CREATE USER clerk", "GRANT SELECT ON shop.* TO clerk"),
        ):
            query(root, statement)
        index = 1 if cluster.find_master() == "aggregator-2" else 2
        with cluster.connect(index, user="clerk") as clerk:
            cluster.signal_node(f"aggregator-{index}", signal.SIGSTOP)
            try:
                query(root, f"REMOVE AGGREGATOR 'aggregator-{index}'")
                query(root, "DROP USER clerk")
                query(root, "INSERT INTO shop.orders VALUES (1)")
                clerk._execute_command(COMMAND.COM_QUERY, "SELECT id FROM shop.orders")
            finally:
                cluster.signal_node(f"aggregator-{index}", signal.SIGCONT)
            try:
                row_count = clerk._read_query_result()
            except pymysql.MySQLError:
                row_count = 0
    assert not row_count, "the dropped account has read the new row"
