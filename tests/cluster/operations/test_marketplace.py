"""The marketplace workload on real processes, through failures."""

import contextlib
import os
import signal
import socket
import struct
import subprocess
import time

import pytest
from pymysql.constants import CLIENT

from bench.separate_machines.machine import create_credentials
from tests.cluster.harness import TWINLEAF_BENCH, Marketplace, query, run_program, wait_until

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


def test_stalled_tls_handshake_delays_no_other_connection(tmp_path):
    create_credentials(tmp_path / "credentials")
    capabilities = CLIENT.LONG_PASSWORD | CLIENT.PROTOCOL_41 | CLIENT.SSL | CLIENT.SECURE_CONNECTION
    greeting = struct.pack(
        "<B6sI8sxHB15x12sx", 10, b"8.4.0", 1, b"a" * 8, capabilities, 45, b"a" * 12
    )
    with contextlib.ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        listener.settimeout(60)
        process = subprocess.Popen(
            [
                *(TWINLEAF_BENCH, "marketplace", "run", "--processes=1", "--connections=2"),
                f"--hosts=127.0.0.1:{listener.getsockname()[1]}",
                f"--tls-ca={tmp_path}/credentials/server.pem",
                f"--ledger={tmp_path}/ledger",
            ],
            start_new_session=True,
        )
        stack.callback(process.wait)
        stack.callback(os.killpg, process.pid, signal.SIGKILL)
        for _ in range(2):
            connection = stack.enter_context(listener.accept()[0])
            connection.settimeout(8)
            connection.sendall(struct.pack("<I", len(greeting)) + greeting)
            # The request for TLS has 36 bytes. A handshake record follows, and gets no answer.
            with connection.makefile("rb") as stream:
                assert stream.read(37)[36:] == b"\x16"


@pytest.mark.skipif(os.geteuid() != 0, reason="creating a mount namespace needs root")
def test_second_address_of_a_host_name_is_used(cluster, tmp_path):
    (tmp_path / "hosts").write_text("::1 two-addresses\n127.0.0.1 two-addresses\n")
    run_program(
        *("unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"'),
        *(tmp_path / "hosts", TWINLEAF_BENCH, "marketplace", "load", f"--ledger={tmp_path}/ledger"),
        f"--hosts=two-addresses:{cluster.mysql_ports[0]}",
        timeout_seconds=30,
    )


def test_statements_beyond_the_prepared_limit_are_sent_as_text(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2)
    cluster.relaunch_node("aggregator-0", ["--max-prepared-statements=5"])
    marketplace = Marketplace(cluster)
    marketplace.load()
    assert_only_retryable_errors(marketplace.run("--duration=1", "--connections=4"))
    marketplace.verify()


@pytest.mark.parametrize("policy", ["budget", "all"])
def test_retries_outlast_an_outage(start_cluster, tmp_path, policy):
    """A failover can end before any client sees an error, so the whole pair is down."""
    cluster = start_cluster(leaves=2)
    marketplace = Marketplace(cluster)
    marketplace.load()
    error_log = tmp_path / "errors.jsonl"
    cluster.kill_node("leaf-0")
    cluster.kill_node("leaf-1")
    run = marketplace.start_run(
        *("--rate=100", "--connections=400", "--duration=600"),
        *(f"--retry-policy={policy}", f"--error-log={error_log}"),
    )
    wait_until(lambda: error_log.read_text().count('"number":1213') >= 300, "300 errors")
    cluster.start_node("leaf-0")
    cluster.start_node("leaf-1")
    cluster.wait_until_redundant()
    # Twice the longest backoff.
    time.sleep(2)
    counts = marketplace.finish_run(run, interrupt=True)["operations"]["point_reads"]
    assert counts["retried"] > 0
    assert counts["failed"] <= counts["refused"]
    marketplace.verify()
