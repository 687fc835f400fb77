"""An aggregator that cannot confirm its schema does not claim that a name is unknown."""

import pymysql
import pytest

from tests.cluster.harness import RETRYABLE_ERROR, query

UNKNOWN_COLUMN_ERROR = 1054
NO_MASTER_ERROR = 1290


def test_unknown_column_is_retryable_without_a_master(start_cluster):
    cluster = start_cluster(aggregators=2, leaves=2)
    master = cluster.find_master()
    with cluster.connect(1 if master == "aggregator-0" else 0) as connection:
        query(connection, "SET GLOBAL auto_master_election = OFF")
        query(connection, "CREATE DATABASE shop")
        query(connection, "CREATE TABLE shop.items (id INT PRIMARY KEY)")
        with pytest.raises(pymysql.MySQLError) as confirmed:
            query(connection, "SELECT price FROM shop.items")
        cluster.kill_node(master)
        with pytest.raises(pymysql.MySQLError, match="Unknown column 'price'") as unconfirmed:
            query(connection, "SELECT price FROM shop.items")
        assert confirmed.value.args[0] == UNKNOWN_COLUMN_ERROR
        assert unconfirmed.value.args[0] == RETRYABLE_ERROR
        assert query(connection, "SELECT id FROM shop.items") == []


def test_load_that_needs_a_job_names_the_missing_master(start_cluster, tmp_path):
    cluster = start_cluster(aggregators=2, leaves=2, threads=1, memory_limit="128MiB")
    master = cluster.find_master()
    path = tmp_path / "rows.tsv"
    path.write_text("".join(f"0\t{index}\t{'x' * 1000}\n" for index in range(40_000)))
    with cluster.connect(1 if master == "aggregator-0" else 0, local_infile=True) as connection:
        query(connection, "SET GLOBAL auto_master_election = OFF")
        query(connection, "CREATE DATABASE shop")
        query(
            connection,
            "CREATE TABLE shop.items (tenant INT, id INT, payload TEXT,"
            " PRIMARY KEY (tenant, id), SHARD KEY (tenant))",
        )
        cluster.kill_node(master)
        with pytest.raises(pymysql.MySQLError, match="too large for one transaction") as refusal:
            query(connection, f"LOAD DATA LOCAL INFILE '{path}' INTO TABLE shop.items")
        assert refusal.value.args[0] == NO_MASTER_ERROR
        assert query(connection, "SELECT id FROM shop.items") == []
