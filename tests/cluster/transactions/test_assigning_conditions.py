"""The locks of queries that claim a row by an assignment, an extreme or a subquery."""

import pytest

from tests.cluster.harness import query

CLAIM_JOB = "SELECT id FROM jobs WHERE (@id := id) ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"


@pytest.mark.parametrize("sql", [CLAIM_JOB, "SELECT MIN(id) FROM jobs FOR UPDATE SKIP LOCKED"])
def test_skip_locked_leaves_later_rows_to_other_workers(sql, cluster, database, connection):
    query(connection, "CREATE TABLE jobs (id INT PRIMARY KEY)")
    query(connection, "INSERT INTO jobs VALUES (1), (2), (3), (4)")
    query(connection, "BEGIN")
    assert query(connection, sql) == [(1,)]
    with cluster.connect(database=database) as other:
        assert query(other, sql) == [(2,)]
    query(connection, "ROLLBACK")


def test_timestamp_from_a_subquery_locks_only_up_to_the_limit(cluster, database, connection):
    keys = "PRIMARY KEY (shop, due, id), SHARD KEY (shop)"
    query(connection, f"CREATE TABLE jobs (shop INT, due TIMESTAMP, id INT, {keys})")
    query(connection, "INSERT INTO jobs VALUES (1, '2024-05-01', 1), (1, '2024-05-01', 2)")
    query(connection, "SET time_zone = '+01:00', autocommit = 0")
    condition = "shop = 1 AND due = (SELECT TIMESTAMP'2024-05-01 01:00:00')"
    claim = f"SELECT id FROM jobs WHERE {condition} ORDER BY id LIMIT 1 FOR UPDATE"
    assert query(connection, claim) == [(1,)]
    with cluster.connect(database=database) as other:
        assert query(other, "SELECT id FROM jobs FOR UPDATE SKIP LOCKED") == [(2,)]
    query(connection, "ROLLBACK")
