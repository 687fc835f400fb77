"""Heavy clients get right answers or refusals within the memory limit.

The gaps that they cause are timings, which the fault checker measures.
"""

import pytest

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
