"""Random interleavings of transactions must have outcomes that MySQL allows."""

import pytest

from tests.concurrency.runner import run_seed
from tests.concurrency.scenario import MYSQL, READ_TEMPLATES, TWINLEAF, Dialect


@pytest.mark.parametrize("seed", range(8))
def test_histories_are_possible_in_mysql(seed, cluster, mysql_port):
    reports = list(run_seed(seed, 60, TWINLEAF, cluster.mysql_ports, mysql_port))
    assert not reports, "\n\n".join(reports)


def test_histories_on_ten_leaves_are_possible_in_mysql(start_cluster, mysql_port):
    cluster = start_cluster(aggregators=1, leaves=10, partitions=10, threads=1)
    reports = list(run_seed(1, 200, TWINLEAF, cluster.mysql_ports, mysql_port))
    assert not reports, "\n\n".join(reports)


def test_checker_accepts_the_histories_of_mysql(mysql_port):
    reports = list(run_seed(0, 100, MYSQL, [mysql_port], mysql_port))
    assert not reports, "\n\n".join(reports)


def test_checker_rejects_mysql_without_gap_locks(mysql_port):
    dialect = Dialect(False, ("READ COMMITTED",), READ_TEMPLATES)
    assert list(run_seed(0, 100, dialect, [mysql_port], mysql_port))
