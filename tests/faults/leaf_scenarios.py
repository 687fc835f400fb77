"""Scenarios in which leaves die, freeze or are cut off."""

from __future__ import annotations

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial

from tests.cluster.harness import RETRYABLE_ERROR, query
from tests.faults.client import Client
from tests.faults.experiment import Experiment
from tests.faults.injection import (
    STALL_SECONDS,
    Fault,
    find_voters,
    hold_fault,
    repeat_steps,
)

RESET_COUNT = 3


def run_without_fault(run: Experiment) -> None:
    with run.record():
        time.sleep(3)


def fail_leaves(run: Experiment, fault: Fault, pair_count: int = 1, seconds: float = 2) -> None:
    """Fails one leaf in each of `pair_count` pairs."""
    pairs = run.choose_pairs(pair_count)
    with run.record([leaf for pair in pairs for leaf in pair]):
        end_fault = fault(run.cluster, [leaf for leaf, _ in pairs])
        hold_fault(run, seconds)
        end_fault()


def cut_partners(run: Experiment) -> None:
    leaf, partner = run.choose_pair()
    with run.record([leaf, partner]):
        run.cluster.cut([leaf], [partner], both_ways=True)
        hold_fault(run, 3)
        run.cluster.heal()


def cut_leaf_from_master(run: Experiment) -> None:
    leaf, master = run.choose_pair()[0], run.cluster.wait_for_master()
    with run.record(aggregators=[master]):
        run.cluster.cut([leaf], [master], both_ways=True)
        hold_fault(run, STALL_SECONDS)
        run.cluster.heal()


def stall_with_stale_routing(run: Experiment) -> None:
    """The leaf wakes where it reaches only aggregators that never heard of the promotion."""
    cluster, (leaf, partner) = run.cluster, run.choose_pair()
    # With a majority of the voters on the leaf's side, there would be no promotion.
    stale, voters = list[str](), set(find_voters(cluster))
    for name in run.choose_children(len(cluster.aggregators)):
        if len(stale) < 3 and 2 * len(voters & {leaf, name, *stale}) < len(voters):
            stale.append(name)
    old_primary_keys = run.find_keys([leaf])
    with run.record([leaf, partner], stale), ThreadPoolExecutor(64) as pool:
        keys = [key for key in run.plan.monitored if key in old_primary_keys]
        cluster.freeze([leaf])
        cluster.isolate([leaf, *stale])
        hold_fault(run, STALL_SECONDS)
        fence_start = time.monotonic()

        def repeat_read(client: Client, key: int) -> None:
            while time.monotonic() < fence_start + 1.5:
                client.read([key])
                time.sleep(0.005)

        for index, key in enumerate(keys):
            pool.submit(repeat_read, run.create_client(stale[index % len(stale)]), key)
        cluster.resume([leaf])
        for index, key in enumerate(keys):
            pool.submit(run.create_client(stale[index % len(stale)]).append, key)
            time.sleep(1.5 / len(keys))
        run.expected.fenced_intervals.append((fence_start, time.monotonic(), stale))
        cluster.heal()


def reset_leased_primary(run: Experiment, is_witness_cut: bool) -> None:
    """The leaf looks dead at once, but one aggregator reads from it while its lease lasts.

    With `is_witness_cut`, that aggregator cannot learn of the promotion either.
    """
    cluster, (leaf, partner) = run.cluster, run.choose_pair()
    children, voters = run.choose_children(len(cluster.aggregators)), find_voters(cluster)
    witness = min(children, key=lambda name: name in voters)
    old_primary_keys = run.find_keys([leaf])
    with run.record([leaf, partner], [witness]):
        key = next(key for key in run.plan.monitored if key in old_primary_keys)
        reader, writer = run.create_client(witness), run.create_client(run.healthy_aggregators[0])
        peers = [name for name in cluster.nodes if name not in (leaf, witness)]
        for _ in range(RESET_COUNT):
            with repeat_steps([partial(reader.read, [key]), partial(writer.append, key)], 0.002):
                cluster.reset_links([leaf, witness] if is_witness_cut else [leaf], peers)
                hold_fault(run, 1)
                cluster.heal()
            cluster.wait_until_healthy()


def fail_pair(run: Experiment, fault: Fault, seconds: float) -> None:
    pair = run.choose_pair()
    with run.record(pair):
        run.expected.allows_unknown_outcomes = True
        end_fault = fault(run.cluster, pair)
        time.sleep(seconds)
        run.restart_outage_clock()
        end_fault()


def fail_pair_during_commits(run: Experiment, fault: Fault) -> None:
    """Transfers with the pair are refused, and free their rows on other pairs in its absence."""
    cluster, pair, table = run.cluster, run.choose_pair(), f"{run.database}.transfers"
    with run.record(pair), contextlib.ExitStack() as stack, ThreadPoolExecutor(16) as pool:
        run.expected.allows_unknown_outcomes = True
        run.run_sql(f"CREATE TABLE {table} (account INT PRIMARY KEY)")
        lost_keys = sorted(run.expected.affected_keys)[:16]
        healthy_keys = sorted(run.find_keys(set(cluster.leaves) - set(pair)))[:16]
        connections = [stack.enter_context(cluster.connect(autocommit=False)) for _ in lost_keys]
        for connection, *keys in zip(connections, lost_keys, healthy_keys, strict=True):
            query(connection, f"INSERT INTO {table} VALUES (%s), (%s)", keys)
        cluster.freeze(pair)
        commits = [pool.submit(connection.commit) for connection in connections]
        time.sleep(0.1)
        end_fault = fault(cluster, pair)
        for error in (commit.exception() for commit in commits):
            if error is None or error.args[0] != RETRYABLE_ERROR:
                run.report("commit with a lost pair not refused", str(error))
        rows = ",".join(f"({key})" for key in healthy_keys)
        insertion = pool.submit(run.run_sql, f"INSERT INTO {table} VALUES {rows}")
        if wait([insertion], STALL_SECONDS).not_done:
            run.report("rows blocked on another partition", table)
        run.restart_outage_clock()
        end_fault()
    if sorted(row[0] for row in run.run_sql(f"SELECT account FROM {table}")) != healthy_keys:
        run.report("refused write applied", table)


def restart_gracefully(run: Experiment) -> None:
    cluster, pair = run.cluster, run.choose_pair()
    with run.record(pair):
        for leaf in pair:
            cluster.kill_node(leaf, signal.SIGTERM)
            cluster.start_node(leaf)
            cluster.wait_until_healthy()
        run.expected.affected_keys = ()
