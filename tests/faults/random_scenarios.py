"""Combinations of faults that are drawn from the seed.

In each round, nodes of two pairs and aggregators fail at one moment, and return in a random order.
One of them may have an old disk, and one leaf may have had the only copies before.
"""

from __future__ import annotations

import random
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from tests.faults.availability_checks import check_outage
from tests.faults.disk_scenarios import save_running_disk, write_every_partition
from tests.faults.experiment import Experiment
from tests.faults.injection import Fault, freeze, hold_fault, isolate, kill
from tests.faults.relational_scenarios import RelationalWorkload

# Around the timeouts for a veto, a failover, a silent aggregator and a missing partner.
FAULT_SECONDS = (0, 0, 0.3, 0.8, 2, 5)
AGGREGATOR_FAULT_PROBABILITIES = (0, 0.2, 0.5, 1)


@dataclass
class Round:
    leaf: str
    partner: str
    # The partner is killed first, and `leaf` acknowledges writes alone.
    is_solo: bool
    old_disk_node: str | None
    is_disk_saved_first: bool
    # By node, the fault and its duration in seconds.
    faults: dict[str, tuple[Fault, float]]

    def __str__(self) -> str:
        faults = (f"{f.__name__} {name} {seconds} s" for name, (f, seconds) in self.faults.items())
        only_copy = self.leaf if self.is_solo else None
        return f"only copy: {only_copy}; old disk: {self.old_disk_node}; {', '.join(faults)}"


def draw_round(
    generator: random.Random,
    pairs: Sequence[tuple[str, str]],
    aggregators: Sequence[str],
    kinds: Sequence[Fault],
) -> Round:
    leaf, partner = generator.sample(pairs[0], 2)
    others = [name for pair in pairs[1:] for name in pair]
    probabilities = {leaf: 0.9, partner: 0.8} | dict.fromkeys(others, 0.3)
    probabilities |= dict.fromkeys(aggregators, generator.choice(AGGREGATOR_FAULT_PROBABILITIES))
    # A common cause, such as a power loss, kills all of them.
    kinds = generator.choice([kinds, [kill]])
    faults = {
        name: (generator.choice(kinds), generator.choice(FAULT_SECONDS))
        for name, probability in probabilities.items()
        if generator.random() < probability
    }
    is_solo = generator.random() < 0.4
    old_disk_node = generator.choice([leaf, leaf, generator.choice([*others, *aggregators]), None])
    for name in filter(None, (old_disk_node, partner if is_solo else None)):
        faults[name] = (kill, generator.choice(FAULT_SECONDS))
    # The leaf then has the time to look for evidence without its partner.
    if partner in faults and generator.random() < 0.5:
        faults[partner] = (faults[partner][0], max(FAULT_SECONDS) + 2)
    return Round(leaf, partner, is_solo, old_disk_node, generator.random() < 0.5, faults)


def prepare_round(run: Experiment, plan: Round) -> None:
    cluster = run.cluster
    is_disk_saved_first = plan.is_disk_saved_first or not plan.is_solo
    if plan.old_disk_node and is_disk_saved_first:
        save_running_disk(cluster, plan.old_disk_node)
        cluster.wait_until_healthy()
    if plan.is_solo:
        cluster.kill_nodes([plan.partner])
    hold_fault(run, 0.7)
    if plan.old_disk_node and not is_disk_saved_first:
        save_running_disk(cluster, plan.old_disk_node)
        hold_fault(run, 0.5)
    if plan.is_solo and plan.old_disk_node == plan.leaf:
        write_every_partition(run)


def run_round(run: Experiment, plan: Round) -> None:
    """Returns once every node runs again, with a disk from which the cluster must recover."""
    cluster, endings = run.cluster, dict[str, Callable[[], None]]()
    running = cluster.find_running(plan.faults)
    cluster.freeze(running)
    for name in running:
        fault = plan.faults[name][0]
        endings[name] = fault(cluster, [name])
    cluster.resume(name for name in running if plan.faults[name][0] is isolate)
    needs_current_disk = plan.is_solo and plan.old_disk_node == plan.leaf
    if needs_current_disk:
        cluster.swap_disks(plan.leaf)
    elif plan.old_disk_node:
        cluster.restore_disk(plan.old_disk_node)

    def end_fault(name: str) -> None:
        time.sleep(plan.faults[name][1])
        endings[name]() if name in endings else cluster.start_node(name)

    with ThreadPoolExecutor(len(cluster.nodes)) as pool:
        list(pool.map(end_fault, plan.faults))
    if needs_current_disk:
        time.sleep(1)
        restart = kill(cluster, [plan.leaf])
        cluster.restore_disk(plan.leaf)
        restart()


def combine_faults(run: Experiment, round_count: int) -> None:
    cluster, pairs, workload = run.cluster, run.choose_pairs(2), RelationalWorkload(run)
    kinds: list[Fault] = [kill, freeze, isolate] if cluster.network else [kill, freeze]
    with (
        run.record([leaf for pair in pairs for leaf in pair], cluster.aggregators),
        workload.run_clients(cluster.aggregators[:3]),
    ):
        run.expected.allows_unknown_outcomes = True
        for _ in range(round_count):
            plan = draw_round(run.random, pairs, cluster.aggregators, kinds)
            run.result.notes.append(f"{time.strftime('%T')} {plan}")
            prepare_round(run, plan)
            run_round(run, plan)
            run.restart_outage_clock()
            run.wait_for_service()
            run.result.violations += check_outage(time.monotonic() - run.outage_start)
            cluster.wait_until_healthy()
    workload.check_tables()
