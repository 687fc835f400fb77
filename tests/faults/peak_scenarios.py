"""Three failures while the marketplace keeps every leaf 80% busy and its clients retry.

A leaf stalls for 4 s, a leaf dies, and the master dies during a promotion. The point reads are
costly, so that a leaf serves about 7,500 statements/s, and needs over 3 s for one statement of each
of 25,000 connections.
"""

from __future__ import annotations

import json
import math
import signal
import statistics
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from tests.cluster.harness import Marketplace, wait_until
from tests.faults.experiment import Experiment
from tests.faults.fault_cluster import FaultCluster
from tests.faults.injection import STALL_SECONDS

UTILIZATION = 0.8
# From about 10 on, the reads leave the leaf's event loop for its scan threads.
READ_COST = 6
POINT_READ_SHARE = 0.6


@dataclass
class Window:
    """An interval in which `running_leaf_count` leaves of the pair should serve."""

    name: str
    running_leaf_count: int
    start_unix_time: float
    end_unix_time: float
    granted_cpu_share: float


class LeafThreadTimer:
    """Measures the first leaf thread of `leaf`, from now on."""

    def __init__(self, cluster: FaultCluster, leaf: str):
        tasks = Path(f"/proc/{cluster.get_pid(leaf)}/task").iterdir()
        self._task = next(task for task in tasks if (task / "comm").read_text() == "shard-0\n")
        self._start_times = self._read_times()

    def get_cpu_seconds(self) -> float:
        return self._read_times()[0] - self._start_times[0]

    def get_granted_share(self) -> float:
        """Returns for which share of its runnable time the thread had a core."""
        return self.get_cpu_seconds() / max(1e-9, sum(self._read_times()) - sum(self._start_times))

    def _read_times(self) -> list[float]:
        """Returns the seconds on a core and in a run queue."""
        return [int(field) / 1e9 for field in (self._task / "schedstat").read_text().split()[:2]]


def observe_window(
    run: Experiment, name: str, leaves: list[str], delay_seconds: float, seconds: float = 3
) -> Window:
    """Returns after `delay_seconds` and the window's `seconds`."""
    time.sleep(delay_seconds)
    timer, start_time = LeafThreadTimer(run.cluster, leaves[0]), time.time()
    time.sleep(seconds)
    return Window(name, len(leaves), start_time, time.time(), timer.get_granted_share())


def inject_failures(run: Experiment, leaf: str, partner: str, master: str) -> list[Window]:
    cluster = run.cluster
    time.sleep(0.5)
    timer = LeafThreadTimer(cluster, partner)
    time.sleep(1.5)
    run.result.figures["utilization_percent"] = 100 * timer.get_cpu_seconds() / 1.5
    cluster.freeze([leaf])
    # The failover takes 0.7 s.
    windows = [observe_window(run, "stall", [partner], 1.7, STALL_SECONDS - 1.7)]
    cluster.resume([leaf])
    windows.append(observe_window(run, "recovery", [partner, leaf], 5))

    cluster.kill_nodes([leaf])
    windows.append(observe_window(run, "leaf_death", [partner], 2))
    restart_time = time.monotonic()
    cluster.start_node(leaf)
    cluster.wait_until_healthy()
    run.result.figures["rejoin_s"] = time.monotonic() - restart_time

    cluster.signal_node(leaf, signal.SIGKILL)
    time.sleep(0.01)
    cluster.kill_nodes([master])
    death_time = time.monotonic()
    wait_until(lambda: not cluster.get_node(leaf).get("primary_count", 1), "the promotion")
    run.result.figures["promotion_without_master_s"] = time.monotonic() - death_time
    windows.append(observe_window(run, "master_death", [partner], 1))
    return windows


def count_operations(seconds: list[dict[str, Any]], category: str, result: str) -> float:
    return statistics.fmean(second["operations"][category][result] for second in seconds)


def check_goodput(
    run: Experiment, report: dict[str, Any], window: Window, leaf_capacity: float, min_share: float
) -> None:
    """`leaf_capacity` is in point reads per second of a leaf thread that never waits for a core."""
    first_index = math.ceil(window.start_unix_time - report["start_unix_time"])
    end_index = math.floor(window.end_unix_time - report["start_unix_time"])
    seconds = report["timeline"][first_index:end_index]
    pair_count = len(run.cluster.leaves) // 2
    offered = count_operations(seconds, "point_reads", "offered")
    capacity = window.running_leaf_count * leaf_capacity * window.granted_cpu_share
    expected = min(offered / pair_count, capacity)
    # The other pairs should serve all of their load, so each read that they lose counts here.
    served = count_operations(seconds, "point_reads", "succeeded") - offered * (1 - 1 / pair_count)
    run.result.figures[f"{window.name}_goodput_percent"] = 100 * served / expected
    run.result.figures[f"{window.name}_checkout_percent"] = (
        100
        * count_operations(seconds, "checkouts", "succeeded")
        / count_operations(seconds, "checkouts", "offered")
    )
    if served < min_share * expected:
        detail = f"{window.name}: {served:.0f} reads/s, expected {min_share:.0%} of {expected:.0f}"
        run.report("collapse", detail, is_safety=False)


def fail_at_peak(
    run: Experiment, connection_count: int, retry_policy: str, min_share: float
) -> None:
    """The pair serves `min_share` of what it could, and no leaf without a fault is failed over."""
    cluster, (leaf, partner) = run.cluster, run.choose_pair()
    master = cluster.wait_for_master()
    marketplace = Marketplace(cluster)
    marketplace.load()
    options = ["--protocol=text", f"--read-cost={READ_COST}"]
    with run.record([leaf, partner], [master]):
        timers = [LeafThreadTimer(cluster, name) for name in cluster.leaves]
        calibration = marketplace.run(
            *options, f"--connections={128 * len(timers)}", "--duration=3"
        )
        read_count = calibration["operations"]["point_reads"]["succeeded"]
        leaf_capacity = read_count / sum(timer.get_cpu_seconds() for timer in timers)
        read_rate = UTILIZATION * leaf_capacity * sum(timer.get_granted_share() for timer in timers)
        run.result.figures["offered_per_s"] = rate = read_rate / POINT_READ_SHARE
        load = marketplace.start_run(
            *options,
            *(f"--connections={connection_count}", f"--rate={rate}", "--duration=600"),
            *(f"--retry-policy={retry_policy}", "--pool-timeout=1"),
        )
        try:
            windows = inject_failures(run, leaf, partner, master)
        finally:
            report = marketplace.finish_run(load, interrupt=True)
            (cluster.directory / f"{run.database}-load.json").write_text(json.dumps(report))
        cluster.start_nodes([leaf, master])
    for window in windows:
        check_goodput(run, report, window, leaf_capacity, min_share)
    failures = run.run_sql(
        "SELECT node, detail FROM information_schema.cluster_events"
        f" WHERE kind IN ('leaf_failed', 'leaf_degraded') AND map_version > {run.first_map_version}"
    )
    run.result.figures["leaf_failure_count"] = len(failures)
    if [node for node, _ in failures] != [leaf] * 3:
        run.report("false promotion", f"{failures}, expected 3 failures of {leaf}", is_safety=False)
    for kind in ("outcome_unknown", "other"):
        if count := report["errors"][kind]:
            run.report("unexpected error", f"the marketplace got {count} errors of the kind {kind}")
    marketplace.verify()


PEAK_SCENARIOS: dict[str, Callable[[Experiment], None]] = {
    "peak": partial(fail_at_peak, connection_count=25_000, retry_policy="all", min_share=0.9),
    "peak-retry-budget": partial(
        fail_at_peak, connection_count=25_000, retry_policy="budget", min_share=0.9
    ),
    # A shared machine's speed can change by a third after the calibration. The simulations of
    # tests/simulation/overload check the exact shares.
    "peak-small": partial(fail_at_peak, connection_count=12_000, retry_policy="all", min_share=0.6),
}
