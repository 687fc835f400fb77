"""The faults, and the steps that scenarios share."""

from __future__ import annotations

import contextlib
import threading
import time
from collections.abc import Callable, Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import pymysql

from tests.cluster.harness import RETRYABLE_ERROR
from tests.faults.experiment import Experiment
from tests.faults.fault_cluster import FaultCluster

# Injects a fault into the named nodes, and returns the function that ends it.
Fault = Callable[[FaultCluster, Collection[str]], Callable[[], None]]

NO_MASTER_ERROR = 1290
STALL_SECONDS = 4


def kill(cluster: FaultCluster, names: Collection[str]) -> Callable[[], None]:
    cluster.kill_nodes(names)
    return partial(cluster.start_nodes, names)


def freeze(cluster: FaultCluster, names: Collection[str]) -> Callable[[], None]:
    cluster.freeze(names)
    return partial(cluster.resume, names)


def isolate(cluster: FaultCluster, names: Collection[str]) -> Callable[[], None]:
    cluster.isolate(names)
    return cluster.heal


def drop_outgoing(cluster: FaultCluster, names: Collection[str]) -> Callable[[], None]:
    cluster.cut(names, cluster.nodes, both_ways=False)
    return cluster.heal


def drop_incoming(cluster: FaultCluster, names: Collection[str]) -> Callable[[], None]:
    cluster.cut(cluster.nodes, names, both_ways=False)
    return cluster.heal


def cut_from_aggregators(cluster: FaultCluster, names: Collection[str]) -> Callable[[], None]:
    cluster.cut(names, cluster.aggregators, both_ways=True)
    return cluster.heal


def erase(cluster: FaultCluster, names: Collection[str]) -> Callable[[], None]:
    restart = kill(cluster, names)
    for name in names:
        cluster.erase_node(name)
    return restart


def hold_fault(run: Experiment, seconds: float = 2) -> None:
    """Waits for `seconds` and for service, so that ending the fault is not what ends the outage."""
    time.sleep(seconds)
    run.wait_for_service()


@contextlib.contextmanager
def repeat_steps(steps: Sequence[Callable[[], object]], pause_seconds: float) -> Iterator[None]:
    """Repeats each of `steps` on a thread of its own while the body runs."""
    stop_event = threading.Event()

    def repeat_step(step: Callable[[], object]) -> None:
        while not stop_event.wait(pause_seconds):
            step()

    with ThreadPoolExecutor(len(steps)) as pool:
        results = pool.map(repeat_step, steps)
        try:
            yield
        finally:
            stop_event.set()
        list(results)


def find_voters(cluster: FaultCluster) -> list[str]:
    return [node["name"] for node in cluster.get_status()["nodes"] if node["is_voter"]]


def retry_sql(run: Experiment, sql: str) -> list[tuple[Any, ...]]:
    """Repeats `sql` while it gets an error which means that nothing changed."""
    deadline = time.monotonic() + 30
    while True:
        try:
            return run.run_sql(sql)
        except pymysql.MySQLError as error:
            if (
                error.args[0] not in (NO_MASTER_ERROR, RETRYABLE_ERROR)
                or time.monotonic() > deadline
            ):
                raise
            time.sleep(0.1)


def make_master(cluster: FaultCluster, aggregator: str) -> None:
    deadline = time.monotonic() + 20
    while True:
        try:
            cluster.run_sql(aggregator, "AGGREGATOR SET AS MASTER")
            return
        except pymysql.MySQLError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def inject_random_faults(run: Experiment, leaves: list[str], master: str, seconds: float) -> None:
    """Fails one of `leaves` at a time, and sometimes `master` along with it."""
    cluster = run.cluster
    faults: list[Fault] = [kill, freeze, isolate] if cluster.network else [kill, freeze]
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        end_faults = [run.random.choice(faults)(cluster, [run.random.choice(leaves)])]
        if run.random.random() < 0.5:
            time.sleep(run.random.uniform(0, 0.7))
            end_faults.append(run.random.choice(faults)(cluster, [master]))
        time.sleep(run.random.uniform(0.2, 2))
        for end_fault in end_faults:
            end_fault()
        cluster.wait_until_redundant()
        make_master(cluster, master)
