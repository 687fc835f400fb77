"""Two zones hold the data, and a witness-only leaf at a third site lets either of them fail."""

import signal

import pytest

from tests.cluster.harness import Marketplace, query, wait_until
from tests.cluster.operations.test_monitoring import fetch_metrics

WITNESS = "leaf-4"


def list_fatal_domains(connection):
    sql = "SELECT name FROM information_schema.failure_domains WHERE is_loss_survivable = 'NO'"
    return [name for (name,) in query(connection, sql)]


def assign_zones(cluster):
    """Returns the nodes of each zone: two aggregators, and one leaf of each pair."""
    zones = {"east": [], "west": []}
    for node in cluster.get_status()["nodes"]:
        name = node["name"]
        is_western = (
            name in ("aggregator-1", "aggregator-3") or node.get("partner") in zones["east"]
        )
        zone = "west" if is_western else "east"
        cluster.relaunch_node(name, [f"--failure-domain={zone}"])
        if name != WITNESS:
            zones[zone].append(name)
        cluster.wait_until_redundant()
    return zones


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_service_survives_the_loss_of_the_zone_of_the_master(start_cluster, signal_number):
    cluster = start_cluster(aggregators=4, leaves=4, spares=1, partitions=8)
    zones = assign_zones(cluster)
    with cluster.connect() as connection:
        wait_until(lambda: len(query(connection, "SHOW FAILURE DOMAINS")) == 2, "two zones")
        wait_until(lambda: len(list_fatal_domains(connection)) == 1, "a zone with most voters")
        cluster.relaunch_node(WITNESS, ["--failure-domain=third", "--witness-only"])
        wait_until(lambda: not list_fatal_domains(connection), "a voter at the third site")
        sql = "SELECT assignment, is_voter FROM information_schema.leaves WHERE name = %s"
        assert query(connection, sql, WITNESS) == [("witness", "YES")]
    master = wait_until(cluster.find_master, "a master")
    wait_until(
        lambda: fetch_metrics(cluster, master)["failure_domains_critical"] == 0, "the metric"
    )
    lost_names = next(names for names in zones.values() if master in names)
    ports = [
        port for i, port in enumerate(cluster.mysql_ports) if f"aggregator-{i}" not in lost_names
    ]
    marketplace = Marketplace(cluster, ports=ports)
    marketplace.load()
    run = marketplace.start_run("--rate=1000", "--duration=600")
    try:
        for name in lost_names:
            cluster.signal_node(name, signal_number)
        sql = "SELECT DISTINCT state FROM information_schema.cluster_partitions"
        with cluster.connect(cluster.mysql_ports.index(ports[0])) as connection:
            wait_until(lambda: query(connection, sql) == [("single copy",)], "the failovers")
    finally:
        marketplace.finish_run(run, interrupt=True)
    assert not any(marketplace.run("--rate=1000", "--duration=1")["errors"].values())
    marketplace.verify()
    if signal_number == signal.SIGSTOP:
        for name in lost_names:
            cluster.kill_node(name)
