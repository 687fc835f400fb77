"""Scenarios in which a leaf serves without its partner and then loses writes that it has made."""

from __future__ import annotations

import time

from tests.faults.disk_scenarios import save_running_disk, write_every_partition
from tests.faults.experiment import Experiment
from tests.faults.injection import STALL_SECONDS, Fault, hold_fault


def expect_event(run: Experiment, kind: str, node: str) -> None:
    if not run.run_sql(
        f"SELECT 1 FROM information_schema.cluster_events WHERE kind = '{kind}'"
        f" AND node = '{node}' AND map_version > {run.first_map_version}"
    ):
        run.report("missing event", f"{kind} of {node}", is_safety=False)


def lose_solo_leaf(run: Experiment, fault: Fault) -> None:
    """The stale partner returns, and must serve all writes without the leaf and an operator."""
    cluster, (stale_leaf, solo_leaf) = run.cluster, run.choose_pair()
    with run.record([stale_leaf, solo_leaf]):
        cluster.kill_nodes([stale_leaf])
        hold_fault(run, 1.5)
        end_fault = fault(cluster, [solo_leaf])
        cluster.start_node(stale_leaf)
        hold_fault(run, 1)
        end_fault()
    expect_event(run, "recovered_from_witnesses", stale_leaf)


def recover_stale_disk_image(run: Experiment, is_older_than_witness_log: bool) -> None:
    """The solo leaf returns with an image of its disk. It needs its partner only for an old one."""
    cluster, (stale_leaf, solo_leaf) = run.cluster, run.choose_pair()
    with run.record([stale_leaf, solo_leaf]):
        if is_older_than_witness_log:
            save_running_disk(cluster, solo_leaf)
            cluster.wait_until_healthy()
            write_every_partition(run)
        cluster.kill_nodes([stale_leaf])
        hold_fault(run, 1)
        if not is_older_than_witness_log:
            save_running_disk(cluster, solo_leaf)
            hold_fault(run, 1)
            write_every_partition(run)
        cluster.kill_nodes([solo_leaf])
        cluster.restore_disk(solo_leaf)
        cluster.start_nodes([solo_leaf, stale_leaf] if is_older_than_witness_log else [solo_leaf])
        hold_fault(run, 1)
        if not is_older_than_witness_log:
            cluster.start_node(stale_leaf)


def fill_witnesses(run: Experiment, log_limit_bytes: int) -> None:
    """Writes continue on one disk, so the stale partner must wait for the solo leaf."""
    cluster, (stale_leaf, solo_leaf) = run.cluster, run.choose_pair()
    with cluster.limit_witness_logs(log_limit_bytes):
        with run.record([stale_leaf, solo_leaf]):
            run.expected.allows_unknown_outcomes = True
            cluster.kill_nodes([stale_leaf])
            hold_fault(run, 1.5)
            cluster.kill_nodes([solo_leaf])
            cluster.start_node(stale_leaf)
            time.sleep(STALL_SECONDS)
            run.restart_outage_clock()
            cluster.start_node(solo_leaf)
        expect_event(run, "witness_log_gap", solo_leaf)
