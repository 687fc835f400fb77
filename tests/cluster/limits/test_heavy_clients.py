"""Heavy clients get right answers or refusals within the memory limit.

The gaps that they cause are timings, which the fault checker measures.
"""

import contextlib

import pytest
from pymysql.constants import COMMAND

from tests.cluster.harness import query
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


def test_aggregator_allows_for_what_earlier_clients_left_in_its_caches(start_cluster):
    cluster = start_cluster(
        aggregators=1, leaves=2, threads=1, partitions=16, memory_limit="128MiB"
    )
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE heavy")
    clients = HeavyClients(cluster, "heavy")
    # These fill the plan cache, and the pools of stacks and output buffers.
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(cluster.connect()) for _ in range(900)]
        for index, connection in enumerate(connections):
            delay = f"{'ABS(' * 15}SLEEP(1){')' * 15}"
            sql = f"SELECT {delay} AS c{index}, SPACE(15000)"
            connection._execute_command(COMMAND.COM_QUERY, sql)
        for connection in connections:
            connection._read_query_result()
    with measure_peak_memory(cluster) as peaks:
        clients.transfer_large_rows()
    assert peaks["aggregator-0"] <= 1, peaks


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


def test_joined_writes_visit_every_row_of_a_large_source(connection):
    row_count = 300
    rows = ",".join(f"({index}, {index}, SPACE({index * 10}))" for index in range(row_count))
    for table in ("a", "b"):
        query(connection, f"CREATE TABLE {table} (id INT PRIMARY KEY, n INT, payload LONGBLOB)")
        query(connection, f"INSERT INTO {table} VALUES {rows}")
        query(connection, f"UPDATE {table} SET payload = SPACE(100000) WHERE id % 100 = 99")
    query(connection, "UPDATE a JOIN b USING (id) SET a.n = b.id + 1, b.n = a.id + 2")
    query(connection, "DELETE a, b FROM a JOIN b USING (id) WHERE a.id % 3 > 0")
    for table, offset in (("a", 1), ("b", 2)):
        expected_rows = [(index, index + offset) for index in range(0, row_count, 3)]
        assert query(connection, f"SELECT id, n FROM {table} ORDER BY id") == expected_rows
