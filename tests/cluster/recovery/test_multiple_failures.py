"""The service that remains while several nodes are down."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest

from tests.cluster.harness import RETRYABLE_ERROR, query, wait_until
from tests.known_bugs import assert_known_bug_fixed, known_bug

ACCESS_DENIED_ERROR = 1045
LOCK_WAIT_TIMEOUT_ERROR = 1205
OUTCOME_UNKNOWN_ERROR = 1180
UNKNOWN_TABLE_ERROR = 1146
READ_TIMEOUT_ERROR = 2013
FAILOVER_SECONDS = 10


def get_error_number(connection, sql, expected_numbers=(RETRYABLE_ERROR,)):
    """Returns 0 if `sql` succeeds. An error outside `expected_numbers` is raised."""
    try:
        query(connection, sql)
    except pymysql.MySQLError as error:
        if error.args[0] not in expected_numbers:
            raise
        return error.args[0]
    return 0


def create_items(cluster):
    """Creates shop.items, and returns for each leaf the id of a row whose primary it is."""

    def has_each_leaf_a_primary():
        nodes = cluster.get_status()["nodes"]
        return all(node.get("primary_count") for node in nodes if node["name"].startswith("leaf"))

    wait_until(has_each_leaf_a_primary, "the placement of the partitions")
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, "CREATE TABLE shop.items (id INT PRIMARY KEY, stock INT)")
        primaries = {row[0]: row[2] for row in query(connection, "SHOW PARTITIONS")}
        row_ids = {}
        for row_id in range(32):
            query(connection, f"INSERT INTO shop.items VALUES ({row_id}, 0)")
            plan = str(query(connection, f"EXPLAIN SELECT * FROM shop.items WHERE id = {row_id}"))
            row_ids[primaries[int(plan.partition("partitions=")[2][0])]] = row_id
        return row_ids


def make_update(row_id):
    return f"UPDATE shop.items SET stock = stock + 1 WHERE id = {row_id}"


def expect_write_after_failover(cluster, aggregator_index, row_id):
    deadline = time.monotonic() + FAILOVER_SECONDS
    errors = (RETRYABLE_ERROR, LOCK_WAIT_TIMEOUT_ERROR, OUTCOME_UNKNOWN_ERROR, READ_TIMEOUT_ERROR)
    with cluster.connect(aggregator_index, read_timeout=FAILOVER_SECONDS) as connection:
        while number := get_error_number(connection, make_update(row_id), errors):
            assert_known_bug_fixed(
                time.monotonic() < deadline, f"the write still gets error {number}"
            )
            time.sleep(0.1)


def kill_master_without_election(cluster):
    with cluster.connect(0) as connection:
        query(connection, "SET GLOBAL auto_master_election = OFF")
        if cluster.find_master() != "aggregator-0":
            query(connection, "AGGREGATOR SET AS MASTER")
    cluster.kill_node("aggregator-0")


@known_bug("journal/bugs/open/service-without-master.md")
def test_partner_serves_its_own_partitions_without_a_master(start_cluster):
    cluster = start_cluster(leaves=2, partitions=2)
    row_ids = create_items(cluster)
    kill_master_without_election(cluster)
    cluster.kill_node("leaf-0")
    expect_write_after_failover(cluster, 1, row_ids["leaf-1"])


@known_bug("journal/bugs/open/service-without-master.md")
def test_unknown_table_is_reported_without_most_voters(start_cluster):
    cluster = start_cluster(leaves=2, partitions=2)
    create_items(cluster)
    kill_master_without_election(cluster)
    for name in ("aggregator-1", "leaf-0"):
        cluster.kill_node(name)
    with cluster.connect(2) as connection:
        errors = (UNKNOWN_TABLE_ERROR, RETRYABLE_ERROR)
        number = get_error_number(connection, "SELECT * FROM shop.absent", errors)
    assert_known_bug_fixed(number == UNKNOWN_TABLE_ERROR, f"the statement gets error {number}")


@known_bug("journal/bugs/open/service-without-master.md")
def test_explicit_value_without_unique_key_needs_no_master(start_cluster):
    cluster = start_cluster(partitions=4)
    row_ids = create_items(cluster)
    with cluster.connect(1) as connection:
        query(
            connection,
            "CREATE TABLE shop.events (id INT AUTO_INCREMENT, tenant INT,"
            " PRIMARY KEY (id, tenant), SHARD KEY (tenant))",
        )
        pair = ("leaf-0", cluster.get_node("leaf-0")["partner"])
        kill_master_without_election(cluster)
        for name in pair:
            cluster.kill_node(name)
            del row_ids[name]
        insert = f"INSERT INTO shop.events VALUES (100, {min(row_ids.values())})"
        number = get_error_number(connection, insert)
    assert_known_bug_fixed(number == 0, f"an INSERT on the healthy pair gets error {number}")


def kill_leaf_and_two_aggregators(cluster):
    """Returns the id of a row on the remaining leaf."""
    row_id = create_items(cluster)["leaf-1"]
    cluster.kill_node("leaf-0")
    with cluster.connect() as connection:
        wait_until(lambda: get_error_number(connection, make_update(row_id)) == 0, "the failover")
    kill_master_without_election(cluster)
    cluster.kill_node("aggregator-1")
    return row_id


@known_bug("journal/bugs/open/single-leaf-needs-evidence.md")
def test_solo_leaf_serves_without_most_witnesses(start_cluster):
    cluster = start_cluster(leaves=2, partitions=2)
    expect_write_after_failover(cluster, 2, kill_leaf_and_two_aggregators(cluster))


@pytest.mark.parametrize(
    "witness_count",
    [3, pytest.param(2, marks=known_bug("journal/bugs/open/restarted-one-of-two-witnesses.md"))],
)
def test_solo_leaf_serves_with_a_restarted_witness_and_no_quorum(start_cluster, witness_count):
    cluster = start_cluster(aggregators=witness_count, leaves=2, partitions=2)
    row_id = kill_leaf_and_two_aggregators(cluster)
    cluster.start_node("aggregator-1")
    expect_write_after_failover(cluster, 1, row_id)


@known_bug("journal/bugs/open/single-leaf-needs-evidence.md", is_deterministic=False)
def test_one_returned_leaf_serves_after_an_aggregator_restart(start_cluster):
    cluster = start_cluster(leaves=2, partitions=2)
    row_ids = create_items(cluster)
    cluster.signal_node("leaf-1", signal.SIGSTOP)
    for name in ("leaf-0", "leaf-1", "aggregator-2"):
        cluster.kill_node(name)
    for name in ("aggregator-2", "leaf-0"):
        cluster.start_node(name)
    expect_write_after_failover(cluster, 0, row_ids["leaf-0"])


@known_bug("journal/bugs/open/locks-after-pair-and-aggregator-loss.md", is_deterministic=False)
def test_healthy_pair_frees_the_rows_of_a_commit_that_lost_its_aggregator(start_cluster):
    cluster = start_cluster(partitions=4)
    row_ids = create_items(cluster)
    pair = ("leaf-0", cluster.get_node("leaf-0")["partner"])
    with cluster.connect(2, autocommit=False) as writer, ThreadPoolExecutor() as executor:
        query(writer, "UPDATE shop.items SET stock = 5")
        for name in pair:
            cluster.signal_node(name, signal.SIGSTOP)
            del row_ids[name]
        executor.submit(writer.commit)
        # The healthy pair prepares within this time, and the aggregator gives up only after 3 s.
        time.sleep(0.3)
        for name in ("aggregator-2", *pair):
            cluster.kill_node(name)
    expect_write_after_failover(cluster, 0, min(row_ids.values()))


@known_bug("journal/bugs/open/slow-refusals.md", is_deterministic=False)
def test_write_to_a_lost_pair_fails_fast(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, partitions=2, threads=1)
    update = make_update(create_items(cluster)["leaf-0"])
    with cluster.connect(read_timeout=5) as connection:
        for name in ("leaf-0", "leaf-1"):
            cluster.signal_node(name, signal.SIGSTOP)
        errors = (RETRYABLE_ERROR, OUTCOME_UNKNOWN_ERROR, READ_TIMEOUT_ERROR)
        number = get_error_number(connection, update, errors)
    for name in ("leaf-0", "leaf-1"):
        cluster.kill_node(name)
    assert_known_bug_fixed(number != READ_TIMEOUT_ERROR, "the write has no answer after 5 s")


@pytest.mark.parametrize("privilege", ["SELECT", "SUPER"])
def test_cut_off_aggregator_refuses_a_dropped_account(start_cluster, privilege):
    cluster = start_cluster(aggregators=2, leaves=2, partitions=2)
    with cluster.connect() as connection:
        query(connection, "CREATE USER former IDENTIFIED BY 'password'")
        query(connection, f"GRANT {privilege} ON *.* TO former")
        cluster.signal_node("aggregator-1", signal.SIGSTOP)
        wait_until(
            lambda: "aggregator_failed" in str(query(connection, "SHOW CLUSTER EVENTS")),
            "its failure",
        )
        query(connection, "DROP USER former")
    for name in ("aggregator-0", "leaf-0", "leaf-1"):
        cluster.kill_node(name)
    cluster.signal_node("aggregator-1", signal.SIGCONT)
    with pytest.raises(pymysql.MySQLError) as refusal:
        cluster.connect(1, user="former", password="password")
    assert refusal.value.args[0] in (ACCESS_DENIED_ERROR, RETRYABLE_ERROR)
    cluster.connect(1).close()
