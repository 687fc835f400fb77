"""An aggregator that cannot confirm its schema does not claim that a name is unknown."""

import pymysql
import pytest

from tests.cluster.harness import RETRYABLE_ERROR, query

UNKNOWN_COLUMN_ERROR = 1054


def test_unknown_column_is_retryable_without_a_master_and_most_voters(start_cluster):
    cluster = start_cluster(aggregators=2, leaves=2)
    master = cluster.find_master()
    with cluster.connect(1 if master == "aggregator-0" else 0) as connection:
        query(connection, "SET GLOBAL auto_master_election = OFF")
        query(connection, "CREATE DATABASE shop")
        query(connection, "CREATE TABLE shop.items (id INT PRIMARY KEY)")
        with pytest.raises(pymysql.MySQLError) as confirmed:
            query(connection, "SELECT price FROM shop.items")
        cluster.kill_node(master)
        assert query(connection, "SELECT id FROM shop.items") == []
        for name in ("leaf-0", "leaf-1"):
            cluster.kill_node(name)
        with pytest.raises(pymysql.MySQLError, match="Unknown column 'price'") as unconfirmed:
            query(connection, "SELECT price FROM shop.items")
        assert confirmed.value.args[0] == UNKNOWN_COLUMN_ERROR
        assert unconfirmed.value.args[0] == RETRYABLE_ERROR
