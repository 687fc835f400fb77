import contextlib
import json
import os
import re
import signal
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest

from bench.phase_report import print_report, read_sample, subtract_samples
from tests.cluster.harness import (
    BUILD_DIRECTORY,
    HOST,
    REPOSITORY_DIRECTORY,
    TWINLEAF,
    Marketplace,
    query,
    run_program,
    wait_until,
)
from tests.cluster.operations.test_deployment import run_node
from tests.conftest import FIRST_PORT


def get_url(cluster, node_name, path):
    return f"http://{HOST}:{cluster.get_node(node_name)['http_port']}{path}"


def fetch_text(url):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
        return response.read().decode()


def fetch_metrics(cluster, node_name):
    lines = fetch_text(get_url(cluster, node_name, "/metrics")).splitlines()
    samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return {name.removeprefix("twinleaf_"): float(value) for name, value in samples}


def render_status_page(cluster, node_name, profile_directory):
    return run_program(
        "chromium",
        *["--no-sandbox"] * (os.geteuid() == 0),
        "--headless",
        "--disable-gpu",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        f"--user-data-dir={profile_directory}",
        "--virtual-time-budget=500",
        "--dump-dom",
        get_url(cluster, node_name, "/"),
    )


def test_health_endpoints(cluster):
    for name in ("aggregator-1", "leaf-0"):
        assert fetch_text(get_url(cluster, name, "/health/live")) == "live\n"
        assert fetch_text(get_url(cluster, name, "/health/ready")) == "ready\n"


def fetch_reason(url):
    try:
        return fetch_text(url)
    except urllib.error.HTTPError as error:
        return error.read().decode()


def expect_readiness(url, timeout_seconds):
    wait_until(lambda: fetch_reason(url) == "ready\n", "readiness", timeout_seconds)


@pytest.mark.parametrize("is_simultaneous", [True, False])
def test_aggregator_that_reaches_no_node_is_not_ready(start_cluster, is_simultaneous):
    cluster = start_cluster(aggregators=2, leaves=2, partitions=2)
    url = get_url(cluster, "aggregator-1", "/health/ready")
    # Between sequential failures, aggregator-1 can be elected and declare leaf-0 down.
    names = ("aggregator-0", "leaf-0", "leaf-1")
    for name in names if is_simultaneous else ():
        cluster.signal_node(name, signal.SIGSTOP)
    for name in names:
        cluster.kill_node(name)
    wait_until(lambda: "neither a master nor a leaf" in fetch_reason(url), "the check to fail", 20)
    cluster.start_node("leaf-0")
    expect_readiness(url, 60)


def test_aggregator_is_ready_once_a_leaf_that_was_declared_down_returns(start_cluster):
    cluster = start_cluster(aggregators=2, leaves=2, partitions=2)
    url = get_url(cluster, "aggregator-1", "/health/ready")
    cluster.kill_node("leaf-0")
    with cluster.connect(1) as connection:
        sql = "SELECT 1 FROM information_schema.cluster_events WHERE kind = 'leaf_failed'"
        wait_until(lambda: query(connection, sql), "the failure of leaf-0")
    for name in ("aggregator-0", "leaf-1"):
        cluster.kill_node(name)
    wait_until(lambda: "neither a master nor a leaf" in fetch_reason(url), "the check to fail")
    cluster.start_node("leaf-0")
    expect_readiness(url, 5)


def test_metrics_count_statements(cluster, connection):
    name = 'statement_duration_seconds_count{class="write"}'
    query(connection, "CREATE TABLE items (id INT PRIMARY KEY)")
    initial_count = fetch_metrics(cluster, "aggregator-0")[name]
    query(connection, "INSERT INTO items VALUES (1)")
    assert fetch_metrics(cluster, "aggregator-0")[name] == initial_count + 1


def test_passwords_and_literals_are_in_no_log_or_http_answer(cluster, connection):
    query(connection, "CREATE USER private_account IDENTIFIED BY 'private password'")
    query(connection, "CREATE TABLE private_table (a VARCHAR(20) DEFAULT 'private default')")
    query(connection, "INSERT INTO private_table VALUES ('private value'), ('private value')")
    for statement in ("ALTER TABLE private_table ADD UNIQUE (a)", "SELEC 'private value'"):
        with pytest.raises(pymysql.MySQLError, match="private value"):
            query(connection, statement)
    with pytest.raises(pymysql.MySQLError):
        cluster.connect(user="root", password="private guess")
    for name, path in (
        ("aggregator-0", "/status.json"),
        ("aggregator-0", "/phases.json"),
        ("aggregator-0", "/metrics"),
        ("leaf-0", "/metrics"),
    ):
        assert "private" not in fetch_text(get_url(cluster, name, path))
    for log_path in cluster.directory.glob("*.log"):
        assert "private " not in log_path.read_text(errors="replace")


def test_json_log_escapes_its_messages(tmp_path):
    path = tmp_path / 'a "file"'
    arguments = [
        f"--data-dir={tmp_path}",
        f"--listen={HOST}:{FIRST_PORT + 100}",
        f"--secret-file={path}",
    ]
    command = [TWINLEAF, "leaf", "--json-log", *arguments]
    log = subprocess.run(command, capture_output=True, text=True, check=False).stderr
    record = json.loads(log.splitlines()[-1])
    assert set(record) == {"time", "level", "thread", "message"}
    assert str(path) in record["message"]


@pytest.mark.parametrize("file_name", ["prometheus-alerts.yml", "grafana-dashboard.json"])
def test_alert_rules_and_dashboard_use_existing_metrics(cluster, file_name):
    rules = (REPOSITORY_DIRECTORY / "packaging" / file_name).read_text()
    names = {name.split("{")[0] for name in fetch_metrics(cluster, cluster.find_master())}
    names.update(fetch_metrics(cluster, "leaf-0"))
    # This one has samples only while a leaf is slow.
    names.add("slow_leaf_delay_seconds")
    assert set(re.findall(r"twinleaf_(\w+)", rules)) - names == set()


def test_page_metrics_and_report_name_a_leaf_that_pauses(start_cluster, tmp_path, capsys):
    cluster = start_cluster(aggregators=1, leaves=4, partitions=8)
    marketplace = Marketplace(cluster)
    marketplace.load()
    node = cluster.get_node("aggregator-0")
    nodes = ({"aggregator-0": f"{HOST}:{node['http_port']}"}, {"aggregator-0": node["pid"]})
    first_sample = read_sample(*nodes)
    first_metrics = fetch_metrics(cluster, "aggregator-0")

    def pause_leaf_and_check_metrics():
        cluster.signal_node("leaf-1", signal.SIGSTOP)
        time.sleep(0.15)
        cluster.signal_node("leaf-1", signal.SIGCONT)
        time.sleep(0.15)
        name = 'slow_leaf_delay_seconds{leaf="leaf-1",phase="leaf_queue"}'
        return fetch_metrics(cluster, "aggregator-0").get(name, 0) > 0.015

    run = marketplace.start_run("--rate=400", "--connections=100", "--duration=100", "--warmup=0")
    try:
        wait_until(pause_leaf_and_check_metrics, "the metrics to name leaf-1")
    finally:
        marketplace.finish_run(run, interrupt=True)
    page = render_status_page(cluster, "aggregator-0", tmp_path)
    assert re.search(r'id="verdict"[^>]*>[^<]*leaf-1 is slow: [^<]*mostly leaf queue', page)
    assert "<span>leaf-1</span><span>slow</span>" in page
    assert re.search(r'<path class="leaf_queue" d="M[^"]*V\d\d?\.\dH', page)

    metrics = fetch_metrics(cluster, "aggregator-0")
    queue_seconds = {
        name: metrics[name] - first_metrics[name]
        for name in metrics
        if name.startswith("leaf_phase_seconds_total") and "leaf_queue" in name
    }
    assert '"leaf-1"' in max(queue_seconds, key=queue_seconds.get)

    print_report([subtract_samples(read_sample(*nodes), first_sample)], seconds=1)
    assert re.search(r"^- leaf-1: .* more leaf_queue than", capsys.readouterr().out, re.M)


def test_page_and_metrics_follow_a_failover(start_cluster, tmp_path):
    cluster = start_cluster(aggregators=2, leaves=4, partitions=16)
    page = render_status_page(cluster, "aggregator-1", tmp_path)
    assert "All partitions serve with two copies" in page
    assert page.count('class="pair healthy"') == 2

    def has_failed_over():
        metrics = fetch_metrics(cluster, "aggregator-1")
        return (metrics["partitions_single_copy"], metrics["partitions_unavailable"]) == (8, 0)

    cluster.kill_node("leaf-0")
    wait_until(has_failed_over, "the metrics to show the failover")
    assert fetch_metrics(cluster, cluster.find_master())['leaf_up{leaf="leaf-0"}'] == 0
    page = render_status_page(cluster, "aggregator-1", tmp_path)
    assert "8 partitions on a single copy" in page
    assert page.count('class="pair degraded"') == 1
    assert "<span>leaf-0</span><span>down</span>" in page
    assert "leaf-0: leaf failed" in page


def test_page_names_failed_nodes_that_hold_no_partitions(start_cluster, tmp_path):
    cluster = start_cluster(aggregators=3, leaves=2, spares=1, partitions=4)
    with cluster.connect() as connection:
        sql = "SELECT name FROM information_schema.leaves WHERE assignment = 'spare'"
        [(spare,)] = query(connection, sql)
    for name in ("aggregator-2", spare):
        cluster.kill_node(name)
    wait_until(cluster.find_master, "a master")
    page = render_status_page(cluster, "aggregator-1", tmp_path)
    assert re.search(rf'id="verdict"[^>]*class="degraded">[^<]*aggregator-2, {spare} down', page)
    assert "<span>leaf down</span>" in page


def test_request_is_counted_with_its_duration(cluster, connection, database):
    def count_requests():
        report = json.loads(fetch_text(get_url(cluster, "aggregator-0", "/status.json")))
        leaves = [leaf for pair in report["pairs"] for leaf in pair]
        return report["sample_seconds"], sum(leaf["request_count"] for leaf in leaves)

    def count_requests_in_next_sample():
        sample_seconds = count_requests()[0]
        wait_until(lambda: count_requests()[0] != sample_seconds, "a new sample")
        return count_requests()[1]

    def update_row():
        with cluster.connect(database=database) as waiter:
            query(waiter, "UPDATE t SET n = n * 2 + 1 WHERE id = 1")

    waiter_count = 20
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY, n BIGINT)")
    query(connection, "INSERT INTO t VALUES (1, 0)")
    query(connection, "BEGIN")
    query(connection, "SELECT n FROM t WHERE id = 1 FOR UPDATE")
    first_count = count_requests_in_next_sample()
    with ThreadPoolExecutor(waiter_count) as executor:
        updates = [executor.submit(update_row) for _ in range(waiter_count)]
        sql = "SELECT COUNT(*) FROM information_schema.processlist WHERE info LIKE 'UPDATE t%'"
        wait_until(lambda: query(connection, sql) == [(waiter_count,)], "the lock waits")
        waiting_count = count_requests_in_next_sample()
        query(connection, "COMMIT")
    for update in updates:
        update.result()
    assert waiting_count - first_count < waiter_count
    assert count_requests_in_next_sample() - waiting_count >= waiter_count


def test_refused_requests_do_not_count_as_served(start_cluster):
    cluster = start_cluster(aggregators=3, leaves=2, partitions=2)
    cluster.wait_for_voters()
    with cluster.connect(2) as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, "CREATE TABLE shop.items (id INT PRIMARY KEY)")
        # Without a master, leaf-1 cannot drop its replica, and refuses all writes.
        for name in ("aggregator-0", "aggregator-1", "leaf-0"):
            cluster.kill_node(name)

        def fetch_report():
            return json.loads(fetch_text(get_url(cluster, "aggregator-2", "/status.json")))

        def count_requests_in_next_sample():
            sample_seconds = fetch_report()["sample_seconds"]
            wait_until(lambda: fetch_report()["sample_seconds"] != sample_seconds, "a new sample")
            return sum(leaf["request_count"] for leaf in fetch_report()["pairs"][0])

        wait_until(lambda: fetch_report()["unavailable_partition_count"] == 2, "the outage")
        first_count = count_requests_in_next_sample()
        for item_id in range(100):
            with pytest.raises(pymysql.MySQLError, match="1213"):
                query(connection, f"INSERT INTO shop.items VALUES ({item_id})")
        assert count_requests_in_next_sample() - first_count < 10


def test_aggregator_that_has_not_joined_reports_no_cluster_metrics():
    http_address = f"{HOST}:{FIRST_PORT + 102}"
    options = [f"--listen={HOST}:{FIRST_PORT + 100}", f"--mysql-listen={HOST}:{FIRST_PORT + 101}"]
    options += [f"--http-listen={http_address}", f"--join={HOST}:{FIRST_PORT + 103}"]

    def try_fetch_metrics():
        with contextlib.suppress(urllib.error.URLError):
            return fetch_text(f"http://{http_address}/metrics")

    with (
        tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory,
        run_node("aggregator", directory, *options),
    ):
        metrics = wait_until(try_fetch_metrics, "the metrics")
    assert "twinleaf_connections " in metrics
    assert "twinleaf_partitions_unavailable" not in metrics
