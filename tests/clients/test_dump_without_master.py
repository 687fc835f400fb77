"""A dump through an aggregator that has lost most voters is complete, or fails."""

import subprocess

from tests.cluster.harness import HOST, query


def dump_after_failures(start_cluster, leaf_names):
    cluster = start_cluster(aggregators=5, leaves=2, partitions=2)
    with cluster.connect(4) as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, "CREATE TABLE shop.payments SELECT 1234 AS amount")
    for name in [*(f"aggregator-{index}" for index in range(4)), *leaf_names]:
        cluster.kill_node(name)
    options = f"--no-defaults -h{HOST} -P{cluster.mysql_ports[4]} -uroot --skip-lock-tables shop"
    return subprocess.run(["mysqldump", *options.split()], capture_output=True, timeout=120)


def test_leaves_confirm_the_list_of_tables(start_cluster):
    dump = dump_after_failures(start_cluster, [])
    assert dump.returncode == 0 and b"(1234)" in dump.stdout, dump.stderr


def test_dump_through_a_cut_off_aggregator_fails(start_cluster):
    dump = dump_after_failures(start_cluster, ["leaf-0", "leaf-1"])
    assert dump.returncode != 0 and b"1213" in dump.stderr, dump.stderr
