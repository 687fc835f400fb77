"""A channel keeps all nodes within their memory limit."""

from tests.cluster.binary_log.replica import wait_for_replica
from tests.cluster.binary_log.test_channel_operation import follow_from_present
from tests.cluster.harness import query
from tests.cluster.limits.test_writer_memory import (
    ALL_ROWS,
    ROW_COUNT,
    SUMMARY,
    assert_within_limit,
    create_large_rows,
    start_small_cluster,
)


def test_channel_applies_large_rows(start_cluster, mysql):
    cluster = start_small_cluster(start_cluster)
    with cluster.connect() as connection:
        follow_from_present(connection, mysql)
        create_large_rows(mysql)
        for row_id in range(ROW_COUNT):
            query(mysql, f"UPDATE shop.t SET slug = slug + 100 WHERE id = {row_id}")
        wait_for_replica(connection, mysql)
        assert query(connection, SUMMARY + " WHERE slug >= 100") == ALL_ROWS
    assert_within_limit(cluster)
