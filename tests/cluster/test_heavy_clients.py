"""Heavy clients get right answers or refusals within the memory limit.

The gaps that they cause are timings, which the fault checker measures.
"""

import pytest

from tests.cluster.harness import query, wait_until
from tests.faults.heavy_clients import HEAVY_LOADS, HeavyClients, measure_peak_memory


@pytest.mark.parametrize("name", sorted(HEAVY_LOADS.keys() - {"batch-lookups", "functions"}))
def test_nodes_keep_to_the_memory_limit(start_cluster, name):
    cluster = start_cluster(aggregators=1, leaves=2, threads=2, partitions=16)
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE heavy")
    clients = HeavyClients(cluster, "heavy")
    with measure_peak_memory(cluster) as peaks:
        HEAVY_LOADS[name](clients)
    assert max(peaks.values()) <= 1, peaks
    assert clients.outcomes[0] >= 4, clients.outcomes


def test_leaves_keep_to_the_lowest_enforced_memory_limit(start_cluster):
    cluster = start_cluster(
        aggregators=1, leaves=2, threads=1, partitions=16, memory_limit="128MiB"
    )
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE heavy")
    clients = HeavyClients(cluster, "heavy")
    with measure_peak_memory(cluster) as peaks:
        clients.lock_many_rows()
        clients.leave_transactions_open()
    assert max(peaks.values()) <= 1, peaks


def test_unread_fan_outs_keep_to_the_memory_limit(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=24, threads=1, memory_limit="128MiB")
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE heavy")
        clients = HeavyClients(cluster, "heavy")
        with measure_peak_memory(cluster) as peaks:
            clients.leave_results_unread()
        assert max(peaks.values()) <= 1, peaks
        wait_until(lambda: len(query(connection, "SHOW PROCESSLIST")) == 1, "the clients' end")
        # These rows are larger than the first window of a stream.
        query(connection, "UPDATE heavy.wide SET payload = REPEAT(n, 200 * tenant) WHERE id = 0")
        expected_rows = [
            (tenant, row_id, b" " * 4000 if row_id else b"0" * 200 * tenant)
            for tenant in range(500)
            for row_id in range(10)
        ]
        sql = "SELECT tenant, id, payload FROM heavy.wide WHERE id < 10"
        is_concatenation_correct = sorted(query(connection, sql)) == expected_rows
        is_merge_correct = query(connection, f"{sql} ORDER BY tenant, id") == expected_rows
        assert is_concatenation_correct
        assert is_merge_correct


def test_update_holds_each_row_once(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, memory_limit="128MiB")
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE heavy")
        query(
            connection,
            "CREATE TABLE heavy.t (tenant INT, id INT, n INT, payload BLOB,"
            " PRIMARY KEY (tenant, id), SHARD KEY (tenant))",
        )
        for start in range(0, 1600, 400):
            rows = ",".join(f"(0, {start + index}, 0, SPACE(10000))" for index in range(400))
            query(connection, f"INSERT INTO heavy.t VALUES {rows}")
        # Two copies of these 16 MB and their locks exceed the budget of 32 MiB.
        query(connection, "UPDATE heavy.t SET n = n + 1")
        assert query(connection, "SELECT SUM(n) FROM heavy.t") == [(1600,)]
