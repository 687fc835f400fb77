"""What the healthy pair serves and reports while the pair of partition 0 is lost."""

import pymysql
import pytest

from tests.cluster.harness import HOST, RETRYABLE_ERROR, query, wait_until
from tests.cluster.recovery.test_multiple_failures import (
    READ_TIMEOUT_ERROR,
    create_items,
    get_error_number,
    make_update,
)
from tests.conftest import FIRST_PORT, run_cluster

QUERY_TIMEOUT_ERROR = 3024


@pytest.fixture(scope="module")
def connection_and_child_id():
    """The only row of shop.children is on the healthy pair, and its parent on the lost one."""
    with run_cluster(FIRST_PORT, leaves=4, partitions=8) as cluster:
        row_ids = create_items(cluster)
        with cluster.connect(database="shop") as connection:
            pair = query(connection, "SHOW PARTITIONS")[0][2:4]
            child_id = next(row_id for leaf, row_id in row_ids.items() if leaf not in pair)
            key = "FOREIGN KEY (item_id) REFERENCES items (id)"
            query(connection, f"CREATE TABLE children (id INT PRIMARY KEY, item_id INT, {key})")
            query(connection, f"INSERT INTO children VALUES ({child_id}, {row_ids[pair[0]]})")
            query(connection, "CREATE REFERENCE TABLE rates SELECT 7 AS rate")
            query(connection, "SET GLOBAL log_bin = ON")
            for leaf in pair:
                cluster.kill_node(leaf)
            sql = "SELECT SUM(state = 'unavailable') FROM information_schema.cluster_partitions"
            wait_until(lambda: query(connection, sql) == [(4,)], "the loss of the pair")
            wait_until(lambda: not get_error_number(connection, make_update(child_id)), "a write")
            yield connection, child_id


def test_child_is_deleted_without_its_parent(connection_and_child_id):
    connection, child_id = connection_and_child_id
    assert get_error_number(connection, f"DELETE FROM children WHERE id = {child_id}") == 0


def test_shared_lock_of_a_reference_table_uses_a_healthy_copy(connection_and_child_id):
    connection, child_id = connection_and_child_id
    query(connection, "BEGIN")
    assert query(connection, "SELECT rate FROM rates FOR SHARE") == [(7,)]
    query(connection, make_update(child_id))
    query(connection, "COMMIT")


def test_cluster_is_not_said_to_survive_every_loss(connection_and_child_id):
    connection, _ = connection_and_child_id
    sql = "SELECT DISTINCT is_loss_survivable FROM information_schema.failure_domains"
    assert query(connection, sql) == [("NO",)]


def test_read_of_gtid_executed_obeys_max_execution_time(connection_and_child_id):
    port = connection_and_child_id[0].port
    with pymysql.connect(host=HOST, port=port, user="root", read_timeout=3) as connection:
        query(connection, "SET max_execution_time = 100")
        errors = [QUERY_TIMEOUT_ERROR, READ_TIMEOUT_ERROR, RETRYABLE_ERROR]
        number = get_error_number(connection, "SELECT @@gtid_executed", errors)
    assert number != READ_TIMEOUT_ERROR
