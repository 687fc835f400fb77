"""The locks of queries whose conditions assign user variables, or that read an extreme."""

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
