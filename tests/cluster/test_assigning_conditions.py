"""The locks of queries whose conditions assign user variables."""

from tests.cluster.harness import query

CLAIM_JOB = "SELECT id FROM jobs WHERE (@id := id) ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"


def test_skip_locked_leaves_later_rows_to_other_workers(cluster, database, connection):
    query(connection, "CREATE TABLE jobs (id INT PRIMARY KEY)")
    query(connection, "INSERT INTO jobs VALUES (1), (2), (3), (4)")
    query(connection, "BEGIN")
    assert query(connection, CLAIM_JOB) == [(1,)]
    with cluster.connect(database=database) as other:
        assert query(other, CLAIM_JOB) == [(2,)]
    query(connection, "ROLLBACK")
