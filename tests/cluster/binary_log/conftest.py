import pytest

from tests.cluster.binary_log.replica import (
    follow_cluster,
    follow_server,
    get_position,
    run_gtid_server,
)
from tests.cluster.harness import query
from tests.conftest import FIRST_PORT, run_cluster
from tests.differential.reference import MYSQLD


@pytest.fixture(scope="module")
def cluster():
    """A cluster with a binary log and 4 parallel streams that the tests of a module share."""
    with run_cluster(FIRST_PORT + 700, leaves=2, threads=2, partitions=8) as logging_cluster:
        with logging_cluster.connect() as connection:
            query(connection, "SET GLOBAL binlog_parallel_streams = 4, GLOBAL log_bin = ON")
        yield logging_cluster


@pytest.fixture(scope="module")
def mysql():
    """A connection to a MySQL 8.4 server with GTIDs."""
    if not MYSQLD.exists():
        pytest.skip(f"needs MySQL 8.4 at {MYSQLD}")
    with run_gtid_server(FIRST_PORT + 898) as connection:
        yield connection


@pytest.fixture
def source(mysql, connection, database):
    """A connection to `database` in a MySQL server that the cluster follows."""
    query(mysql, f"CREATE DATABASE {database} CHARACTER SET utf8mb4")
    mysql.select_db(database)
    query(connection, "SET GLOBAL gtid_purged = %s", "+" + get_position(mysql)[2])
    follow_server(connection, mysql, "")
    yield mysql
    query(connection, "STOP REPLICA")
    query(connection, "RESET REPLICA ALL")


@pytest.fixture
def replica(cluster, connection, database, mysql):
    """A MySQL server with an empty `database` that follows the cluster for one test."""
    query(mysql, f"CREATE DATABASE {database}")
    mysql.select_db(database)
    missing_gtids = "CONCAT('+', GTID_SUBTRACT(%s, @@gtid_executed))"
    query(mysql, f"SET GLOBAL gtid_purged = {missing_gtids}", get_position(connection)[2])
    follow_cluster(mysql, cluster, 0)
    yield mysql
    query(mysql, "STOP REPLICA")
    query(mysql, "RESET REPLICA ALL")
