"""Compares the answers of Twinleaf, with one and with many partitions, with those of MySQL."""

import collections

import pytest

from tests.conftest import FIRST_PORT, run_cluster
from tests.differential.runner import run_workload
from tests.differential.workloads import MISTYPED_WORKLOADS

SEEDS = range(5)
# The statements of these seeds that have an unsupported mix of types, as text and when prepared.
MAX_REFUSAL_COUNTS = {
    "coercions": (24, 25),
    "temporal_texts": (0, 0),
    "assignments": (0, 1),
    "keys": (31, 27),
}


@pytest.fixture(scope="module")
def twinleaf_ports(cluster):
    with run_cluster(FIRST_PORT + 900, aggregators=1, leaves=2, partitions=1, threads=1) as small:
        yield [small.mysql_ports[0], cluster.mysql_ports[0]]


@pytest.mark.parametrize("is_prepared", [False, True], ids=["text", "prepared"])
@pytest.mark.parametrize(
    "workload", ["expressions", "assignments", "floats", "time_zones", "queries", "writes"]
)
def test_answers_equal_those_of_mysql(workload, is_prepared, mysql_port, twinleaf_ports):
    reports = [
        report
        for seed in SEEDS
        for report in run_workload(workload, seed, mysql_port, twinleaf_ports, is_prepared)
    ]
    assert not reports, "\n".join(reports)


@pytest.mark.parametrize("is_prepared", [False, True], ids=["text", "prepared"])
@pytest.mark.parametrize("workload", MISTYPED_WORKLOADS)
def test_mistyped_operands_get_the_answer_of_mysql_or_a_refusal(
    workload, is_prepared, mysql_port, twinleaf_ports
):
    refusal_counts = collections.Counter()
    reports = [
        report
        for seed in SEEDS
        for report in run_workload(
            workload, 200 + seed, mysql_port, twinleaf_ports, is_prepared, refusal_counts
        )
    ]
    assert not reports, "\n".join(reports)
    assert refusal_counts.total() <= MAX_REFUSAL_COUNTS[workload][is_prepared], refusal_counts


@pytest.mark.parametrize("workload", ["access_paths", "prefixes", "derived_ranges"])
def test_index_searches_equal_the_table_scans_of_mysql(workload, mysql_port, twinleaf_ports):
    reports = [
        report
        for seed in range(3)
        for report in run_workload(workload, seed, mysql_port, twinleaf_ports)
    ]
    assert not reports, "\n".join(reports)


def test_reports_over_many_rows_equal_those_of_mysql(mysql_port, twinleaf_ports):
    reports = list(run_workload("reports", 0, mysql_port, twinleaf_ports))
    assert not reports, "\n".join(reports)


@pytest.mark.parametrize("workload", ["coercions", "keys", "queries", "writes"])
def test_answers_do_not_depend_on_partitions_or_indexes(workload, twinleaf_ports):
    reference_port, *ports = twinleaf_ports
    reports = [
        report
        for seed in SEEDS
        for report in run_workload(workload, 100 + seed, reference_port, ports)
    ]
    assert not reports, "\n".join(reports)
