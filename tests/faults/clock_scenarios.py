"""Scenarios with enough REPEATABLE READ transactions to run the cluster clock."""

from __future__ import annotations

import random
import time
from collections.abc import Sequence
from functools import partial

from tests.cluster.harness import wait_until
from tests.faults.client import Client
from tests.faults.experiment import Experiment
from tests.faults.injection import Fault, hold_fault, repeat_steps

READER_COUNT = 4


def write_and_read_snapshot(
    writer: Client, reader: Client, generator: random.Random, groups: Sequence[Sequence[int]]
) -> None:
    """Starts snapshots directly after a write that another aggregator has acknowledged."""
    group = generator.choice(groups)
    writer.transfer_in_one_statement(sorted(generator.sample(group, 2)), 1)
    reader.read_in_transaction(group)
    reader.start_unused_snapshots(20)


def fail_clock_server(run: Experiment, faults: Sequence[Fault]) -> None:
    """For each fault, fails the server of a running generation, and then a leaf in the next one."""
    cluster, (leaf, partner) = run.cluster, run.choose_pair()
    server = cluster.find_designated_clock_server()

    def wait_for_server(names: Sequence[str]) -> None:
        wait_until(lambda: any(map(cluster.is_clock_server, names)), f"a cluster clock on {names}")

    with run.record([leaf, partner], [server]):
        aggregators = cluster.aggregators
        steps = [
            partial(
                write_and_read_snapshot,
                run.create_client(aggregators[index % len(aggregators)]),
                run.create_client(aggregators[(index - 1) % len(aggregators)]),
                random.Random(run.random.random()),
                run.plan.groups,
            )
            for index in range(READER_COUNT)
        ]
        with repeat_steps(steps, pause_seconds=0.002):
            for fault in faults:
                wait_for_server([server])
                time.sleep(0.5)
                end_server_fault = fault(cluster, [server])
                wait_for_server(run.healthy_aggregators)
                end_leaf_fault = fault(cluster, [leaf])
                hold_fault(run, 1)
                end_leaf_fault()
                end_server_fault()
                cluster.wait_until_healthy()
