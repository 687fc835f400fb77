"""The marketplace workload on real processes, through failures."""

import subprocess
import time

import pytest

from tests.cluster.harness import Marketplace, query, wait_until

LOAD_OPTIONS = ("--rate=1000", "--connections=60", "--duration=600")


def assert_only_retryable_errors(report):
    assert report["checkouts"]["count"] > 0
    assert report["dashboards"]["count"] > 0
    assert {kind for kind, count in report["errors"].items() if count} <= {"retryable"}


def wait_for_promotion(cluster, name):
    def is_promoted():
        status = cluster.get_status()
        node = next(node for node in status["nodes"] if node["name"] == name)
        return node["primary_count"] == 0 and status["unavailable_partition_count"] == 0

    wait_until(is_promoted, f"the partitions of {name} to serve on its partner")


def run_through_leaf_failure(cluster, *options):
    marketplace = Marketplace(cluster)
    marketplace.load()
    run = marketplace.start_run(*LOAD_OPTIONS, *options)
    time.sleep(2)
    cluster.kill_node("leaf-1")
    wait_for_promotion(cluster, "leaf-1")
    time.sleep(2)
    cluster.start_node("leaf-1")
    cluster.wait_until_redundant()
    time.sleep(2)
    assert_only_retryable_errors(marketplace.finish_run(run, interrupt=True))
    marketplace.verify()
    return marketplace


def test_leaf_is_killed_and_restarted_under_load(start_cluster):
    cluster = start_cluster(threads=2)
    marketplace = run_through_leaf_failure(cluster)
    # The returned leaf alone must hold everything.
    partner = cluster.get_node("leaf-1")["partner"]
    cluster.kill_node(partner)
    wait_for_promotion(cluster, partner)
    marketplace.verify()


def test_killing_every_process_loses_nothing(start_cluster):
    cluster = start_cluster()
    marketplace = Marketplace(cluster)
    marketplace.load()
    run = marketplace.start_run("--protocol=text", "--duration=600")
    time.sleep(2)
    cluster.stop()
    cluster.start()
    time.sleep(2)
    assert marketplace.finish_run(run, interrupt=True)["checkouts"]["count"] > 0
    marketplace.verify()


NEW_ORDER = "SELECT customer_id, order_id FROM orders WHERE order_id > 3 LIMIT 1"
ORDER_KEY = "WHERE customer_id = {0} AND order_id = {1}"
CORRUPTIONS = {
    "oversold": ["UPDATE inventory SET stock = stock + 1 WHERE item_id = 50"],
    "is incomplete": [f"DELETE FROM payments {ORDER_KEY}"],
    "acknowledged payment": [
        f"DELETE FROM {table} {ORDER_KEY}" for table in ("payments", "orders", "order_lines")
    ],
    "status updates were applied": [f"UPDATE orders SET revision = revision + 1 {ORDER_KEY}"],
    "refused payment": [],
}


@pytest.mark.parametrize("expected_message", CORRUPTIONS)
def test_verify_fails_on_corrupted_data(cluster, expected_message):
    marketplace = Marketplace(cluster)
    marketplace.load()
    marketplace.run("--duration=1", "--connections=4")
    marketplace.verify()
    with cluster.connect(database="marketplace") as connection:
        customer_id, order_id = query(connection, NEW_ORDER)[0]
        for statement in CORRUPTIONS[expected_message]:
            query(connection, statement.format(customer_id, order_id))
    if expected_message == "refused payment":
        ledger = f"twinleaf-ledger-1 0 0 0 0 R {customer_id} {order_id} 0"
        (cluster.directory / "ledger" / "refused.ledger").write_text(ledger)
    result = subprocess.run(marketplace.get_command("verify"), capture_output=True, text=True)
    assert result.returncode != 0
    assert expected_message in result.stdout
