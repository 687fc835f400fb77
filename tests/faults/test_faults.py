"""A short run of the fault checker on a small cluster.

It asserts safety and the promised 10 s. Errors on other partitions and false promotions are left to
the full run, because a machine that is busy with other tests can cause them.
"""

import json
import os
import subprocess
import sys

import pytest

from tests.cluster.harness import REPOSITORY_DIRECTORY
from tests.conftest import FIRST_PORT

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="creating namespaces needs root")


@pytest.mark.parametrize(
    "scenarios",
    [
        [
            "leaf-old-disk",
            "promotion-master-kill-10ms",
            "aggregator-freeze",
            "everything-kill",
            "leaf-starved",
        ],
        ["everything-kill-old-disk", "solo-leaf-old-disk-new-aggregators"],
        # Each of these has failed in a full run.
        ["large-transactions-with-faults", "bulk-load"],
        ["heavy-unread-results", "heavy-idle-transactions", "heavy-large-rows"],
        ["rebalance", "pair-freeze", "ten-leaves-kill"],
        ["leaf-kill", "leaf-graceful-restart", "leaf-old-disk-partner-first", "master-old-disk"],
        ["schema-changes", "missed-schema-change", "primary-key", "rebalance-with-faults"],
        pytest.param(["disk-full", "disk-no-compaction-space"], marks=needs_root),
        pytest.param(["overlapping-faults", "random-faults"], marks=needs_root),
        pytest.param(
            [
                "stall-with-stale-routing",
                "leaf-cut-from-aggregators",
                "power-solo-leaf",
                "dns-timeout",
            ],
            marks=needs_root,
        ),
    ],
    ids=[
        "processes",
        "old-disks",
        "large-writes",
        "heavy-clients",
        "many-leaves",
        "restarts",
        "changes",
        "full-disks",
        "combinations",
        "links-and-disks",
    ],
)
def test_history_keeps_the_promises(scenarios, tmp_path):
    results_path = tmp_path / "results.json"
    layout = ["--aggregators=5", "--leaves=4", f"--base-port={FIRST_PORT + 100}"]
    load = ["--rate=0", "--client-processes=2"]
    process = subprocess.run(
        [
            sys.executable,
            "-m",
            "tests.faults",
            *layout,
            *load,
            f"--json={results_path}",
            *scenarios,
        ],
        cwd=REPOSITORY_DIRECTORY,
        capture_output=True,
        text=True,
        check=False,
    )
    output = process.stdout + process.stderr
    assert results_path.exists(), output
    results = json.loads(results_path.read_text())
    violations = [violation for result in results for violation in result["violations"]]
    assert not [violation for violation in violations if violation["is_safety"]], output
    assert [result["scenario"] for result in results if result["operation_count"]] == scenarios
