"""The production topology on one machine: 40 aggregators, 200 leaves and 3,200 partitions."""

import os

import pytest

from tests.cluster.operations.test_marketplace import run_through_leaf_failure


@pytest.mark.skipif(os.cpu_count() < 8, reason="240 processes need 8 cores to keep their leases")
def test_workload_verifies_through_a_leaf_failure(start_cluster):
    cluster = start_cluster(aggregators=40, leaves=200, memory_limit="64MiB")
    assert cluster.get_status()["partition_count"] == 3200
    run_through_leaf_failure(cluster)
