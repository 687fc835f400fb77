"""Runs of the fault checker on small clusters, with every scenario that has ever failed.

Each violation counts, so `make test` runs these while no other tests load the machine.
"""

import json
import os
import subprocess
import sys

import pytest

from tests.cluster.harness import REPOSITORY_DIRECTORY, run_program
from tests.conftest import FIRST_PORT
from tests.faults.availability_checks import LOST_COMMIT_CHECK
from tests.known_bugs import assert_known_bug_fixed, known_bug

# The known stalls last under 1 s. A gap that exceeds the target of a failover is a new bug.
MAX_KNOWN_GAP_SECONDS = 2

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="creating namespaces needs root")


def run_scenarios(scenarios, output_directory, options=()):
    """Returns the names of the violated checks, and the checker's output."""
    results_path = output_directory / "results.json"
    layout = ["--aggregators=6", "--leaves=6", f"--base-port={FIRST_PORT + 100}"]
    load = ["--rate=1000", "--client-processes=2"]
    process = subprocess.run(
        [
            sys.executable,
            "-m",
            "tests.faults",
            *layout,
            *load,
            *options,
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
    completed = [result["scenario"] for result in results if result["operation_count"]]
    assert completed == scenarios, output
    return {violation["check"] for result in results for violation in result["violations"]}, output


@pytest.mark.parametrize(
    "scenarios",
    [
        pytest.param(
            ["disk-full", "disk-no-compaction-space", "disk-full-solo-leaf"],
            id="full-disks",
            marks=needs_root,
        ),
        pytest.param(["force-split-commit", "force-revived-commit"], id="forced-transactions"),
        pytest.param(
            [
                "leaf-old-disk",
                "promotion-master-kill-10ms",
                "aggregator-freeze",
                "everything-kill",
                "leaf-starved",
            ],
            id="processes",
        ),
        pytest.param(
            ["everything-kill-old-disk", "solo-leaf-old-disk-new-aggregators"], id="old-disks"
        ),
        pytest.param(
            ["solo-leaf-lost", "solo-leaf-stale-image", "solo-leaf-full-witnesses"], id="witnesses"
        ),
        pytest.param(
            ["solo-leaf-freeze", "solo-leaf-isolate", "solo-leaf-image-from-pair"],
            id="returning-solo-leaves",
            marks=needs_root,
        ),
        pytest.param(
            [
                "stall-with-stale-routing",
                "leaf-cut-from-aggregators",
                "power-solo-leaf",
                "dns-timeout",
            ],
            id="links-and-disks",
            marks=needs_root,
        ),
        pytest.param(
            ["promotion-master-freeze-600ms", "ten-leaves-kill", "pair-freeze", "rebalance"],
            id="other-partitions",
        ),
        pytest.param(["large-transactions-with-faults", "bulk-load"], id="large-statements"),
        pytest.param(["table-locks", "table-lock-holder-freeze"], id="table-locks"),
        pytest.param(["standby"], id="standby"),
        pytest.param(["clock-server-faults"], id="cluster-clock"),
    ],
)
def test_history_keeps_the_promises(scenarios, tmp_path):
    checks, output = run_scenarios(scenarios, tmp_path)
    assert not checks, output


@pytest.mark.parametrize(
    "scenarios",
    [
        pytest.param(["disk-full", "power-solo-leaf"], id="disks", marks=needs_root),
        pytest.param(
            [
                "leaf-old-disk",
                "everything-kill",
                "solo-leaf-lost",
                "solo-leaf-stale-image",
                "rebalance",
            ],
            id="recovery",
        ),
        pytest.param(["large-transactions-with-faults", "bulk-load"], id="large-statements"),
    ],
)
def test_history_keeps_the_promises_on_rocksdb(scenarios, tmp_path, monkeypatch):
    """Upgraded clusters keep that engine."""
    monkeypatch.setenv("TWINLEAF_STORAGE_ENGINE", "rocksdb")
    checks, output = run_scenarios(scenarios, tmp_path)
    assert not checks, output


def test_cluster_survives_three_failures_at_peak_load(tmp_path):
    options = ["--aggregators=4", "--leaves=2", "--memory-limit=2GiB", "--client-processes=1"]
    checks, output = run_scenarios(["peak-small"], tmp_path, options)
    assert not checks, output


@needs_root
@known_bug("journal/bugs/open/locks-after-pair-and-aggregator-loss.md", is_deterministic=False)
def test_forced_promotion_keeps_the_promises(tmp_path):
    checks, output = run_scenarios(["leaf-old-disk-forced"], tmp_path)
    assert checks <= {LOST_COMMIT_CHECK}, output
    assert_known_bug_fixed(not checks, output)


@needs_root
def test_cached_reads_continue_while_the_disk_stalls(tmp_path):
    options = ["--stalls=4", "--scale=6", f"--port={FIRST_PORT}", f"--directory={tmp_path}"]
    run_program(sys.executable, "-m", "bench.slow_disk", *options, cwd=REPOSITORY_DIRECTORY)


@known_bug("journal/bugs/open/stalls-on-240-nodes.md", is_deterministic=False)
@pytest.mark.parametrize(
    "scenario",
    [
        "heavy-idle-transactions",
        "heavy-unread-results",
        "heavy-batch-lookups",
        "heavy-sorts",
        "heavy-locking-reads",
        "heavy-functions",
        "heavy-large-rows",
    ],
)
def test_heavy_client_disturbs_no_others(scenario, tmp_path):
    checks, output = run_scenarios([scenario], tmp_path)
    assert checks <= ({"gap", "slow statement"} if scenario == "heavy-sorts" else {"gap"}), output
    result, *_ = json.loads((tmp_path / "results.json").read_text())
    assert result["figures"]["outage_s"] < MAX_KNOWN_GAP_SECONDS, output
    assert_known_bug_fixed(not checks, output)
