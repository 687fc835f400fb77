"""Names with special characters stay text in the nodes' logs and on the HTTP port."""

import html
import json
import re

from tests.cluster.harness import HOST, query, wait_until
from tests.cluster.operations.test_deployment import run_node
from tests.cluster.operations.test_monitoring import fetch_text, get_url, render_status_page
from tests.cluster.operations.test_outgoing_tls import SMALL_CLUSTER
from tests.special_names import FRAGMENTS, create_named_objects, drop_databases, generate_names

FORGED_LINE = "\nforged"
MARKUP = ("<u>", "</script>", "&amp;", "}", FORGED_LINE)
SAMPLE_PATTERN = re.compile(r'twinleaf_\w+(\{(\w+="([^"\\]|\\["\\n])*",?)+\})? \S+')


def assert_no_forged_line(cluster):
    """Requires that a log has a name with FORGED_LINE, and that no line starts within a name."""
    lines = "".join(path.read_text() for path in cluster.directory.glob("*.log")).splitlines()
    assert any("forged" in line for line in lines)
    assert [line for line in lines if not re.match(r"\[?\d{4}-\d\d-\d\d", line)] == []


def test_names_of_objects_start_no_line_of_the_log(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    with cluster.connect() as connection:
        query(connection, "SET GLOBAL slow_query_log = ON, GLOBAL log_bin = ON")
        query(connection, "SET long_query_time = 0")
        for name in generate_names(seed=6, name_count=3, fragments=(*FRAGMENTS, "\r")):
            create_named_objects(connection, name + FORGED_LINE)
            drop_databases(connection, [name + FORGED_LINE])
    cluster.stop()
    assert_no_forged_line(cluster)


def test_node_names_and_failure_domains_stay_text(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)
    name, domain = (generate_names(seed, 1, FRAGMENTS + MARKUP)[0] for seed in (7, 8))
    # The domain of the only aggregator is critical, so the report lists it.
    cluster.relaunch_node("aggregator-0", [f"--failure-domain={domain}"])
    address, seed_address = (
        f"{HOST}:{cluster.base_port + 50}",
        cluster.get_node("leaf-0")["address"],
    )
    options = (f"--name={name}", f"--listen={address}", f"--join={seed_address}", "--spare")
    report_url = get_url(cluster, "aggregator-0", "/status.json")
    metrics_url = get_url(cluster, "aggregator-0", "/metrics")

    def has_both_names():
        report = json.loads(fetch_text(report_url))
        event_nodes = [event["node"] for event in report["events"]]
        return name in event_nodes and domain in report["critical_failure_domains"]

    with run_node("leaf", cluster.directory / "spare", *options):
        wait_until(has_both_names, "the report to have the node name and the failure domain")
        wait_until(lambda: "forged" in fetch_text(metrics_url), "the metrics of the spare leaf")
        metrics = fetch_text(metrics_url)
        page = render_status_page(cluster, "aggregator-0", tmp_path)

    samples = [line for line in metrics.splitlines() if not line.startswith("# ")]
    assert [line for line in samples if not SAMPLE_PATTERN.fullmatch(line)] == []
    # The escape sequences of a label are a subset of those of JSON.
    labels = re.findall(r'^twinleaf_leaf_up\{leaf=(".*")\} ', metrics, re.MULTILINE)
    assert name in map(json.loads, labels)

    assert f"<span>{html.escape(name, quote=False)}</span>" in page
    assert "<u>" not in re.sub(r'title="[^"]*"', "", page)

    cluster.stop()
    assert_no_forged_line(cluster)
