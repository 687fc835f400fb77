"""Scenarios in which aggregators, voters or the master fail."""

from __future__ import annotations

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pymysql

from tests.cluster.harness import RETRYABLE_ERROR
from tests.faults.availability_checks import is_deadlock
from tests.faults.experiment import Experiment
from tests.faults.history import Outcome
from tests.faults.injection import (
    NO_MASTER_ERROR,
    STALL_SECONDS,
    Fault,
    drop_incoming,
    drop_outgoing,
    find_voters,
    freeze,
    hold_fault,
    isolate,
    kill,
    retry_sql,
)


def fail_master_during_promotion(run: Experiment, fault: Fault, delay_seconds: float) -> None:
    cluster, (leaf, partner) = run.cluster, run.choose_pair()
    master, lagging = cluster.wait_for_master(), run.choose_children(2)
    with run.record([leaf, partner], [master, *lagging]):
        # These miss the versions that the master still commits.
        cluster.freeze(lagging)
        if fault is kill:
            cluster.signal_node(leaf, signal.SIGKILL)
        else:
            fault(cluster, [leaf])
        time.sleep(delay_seconds)
        end_master_fault = fault(cluster, [master])
        cluster.resume(lagging)
        hold_fault(run)
        end_master_fault()
        if fault is kill:
            cluster.start_node(leaf)
        else:
            cluster.resume([leaf])


def fail_aggregator(run: Experiment, fault: Fault, is_master: bool = False) -> None:
    """The aggregator has an open transaction, and its clients commit all the time."""
    cluster = run.cluster
    aggregator = cluster.wait_for_master() if is_master else run.choose_children(1)[0]
    with run.record(aggregators=[aggregator]), ThreadPoolExecutor() as pool:
        keys = run.plan.groups[-1][:2]
        pool.submit(run.create_client(aggregator).transfer, keys, 1, hold_seconds=STALL_SECONDS)
        time.sleep(0.1)
        run.fault_time = time.monotonic()
        end_fault = fault(cluster, [aggregator])
        client = run.create_client(run.healthy_aggregators[0])
        client.transfer(keys, 1)
        if client.operations[-1].outcome != Outcome.OK:
            run.report("lock not released", str(client.operations[-1]))
        hold_fault(run, 3)
        end_fault()
    run.result.figures["lock_wait_s"] = run.measure_longest_wait()


def expect_refusal_of_changes(run: Experiment) -> None:
    for sql in (f"CREATE TABLE {run.database}.refused (id INT)", "REBALANCE PARTITIONS"):
        start = time.monotonic()
        try:
            run.run_sql(sql)
            run.report("change without a master", sql)
        except pymysql.MySQLError as error:
            if error.args[0] != NO_MASTER_ERROR:
                run.report("unexpected error", f"{sql}: {error}")
        figures, milliseconds = run.result.figures, 1000 * (time.monotonic() - start)
        figures["change_refusal_ms"] = max(figures.get("change_refusal_ms", 0), milliseconds)


def expect_acceptance_of_changes(run: Experiment) -> None:
    run.run_sql(f"CREATE TABLE {run.database}.refused (id INT)")


def run_without_master(run: Experiment, seconds: float) -> None:
    cluster = run.cluster
    master, (restarted,) = cluster.wait_for_master(), run.choose_children(1)
    run.run_sql("SET GLOBAL auto_master_election = OFF")
    with run.record(aggregators=[master, restarted]):
        cluster.kill_nodes([master])
        time.sleep(1)
        expect_refusal_of_changes(run)
        kill(cluster, [restarted])()
        time.sleep(seconds - 1)
        client = run.create_client(restarted)
        client.transfer(run.plan.groups[0][:2], 1)
        if client.operations[-1].outcome != Outcome.OK:
            run.report("restart without a master", str(client.operations[-1]))
        expect_refusal_of_changes(run)
        run.run_sql("AGGREGATOR SET AS MASTER")
        expect_acceptance_of_changes(run)
        cluster.start_node(master)
    if (new_master := cluster.wait_for_master()) != run.healthy_aggregators[0]:
        run.report("wrong master", f"{new_master}, expected {run.healthy_aggregators[0]}")
    run.run_sql("SET GLOBAL auto_master_election = ON")


def fail_leaf_without_master(run: Experiment) -> None:
    """Without a failover, all partitions of the pair refuse at once and count as unavailable."""
    cluster, (leaf, partner) = run.cluster, run.choose_pair()
    master, partner_keys = cluster.wait_for_master(), run.find_keys([partner])
    expected_count = sum(cluster.get_node(name)["primary_count"] for name in (leaf, partner))
    run.run_sql("SET GLOBAL auto_master_election = OFF")
    with run.record([leaf, partner], [master]):
        run.expected.allows_locked_rows = True
        cluster.kill_nodes([master, leaf])
        time.sleep(1)
        client = run.create_client(run.healthy_aggregators[0])
        client.append(min(partner_keys))
        write = client.operations[-1]
        run.result.figures["write_refusal_ms"] = 1000 * (write.end - write.start)
        if write.error_code != RETRYABLE_ERROR:
            run.report("write not refused", str(write))
        if (count := cluster.get_status()["unavailable_partition_count"]) != expected_count:
            run.report("wrong status", f"{count} unavailable partitions, expected {expected_count}")
        run.restart_outage_clock()
        cluster.start_nodes([master, leaf])
    run.run_sql("SET GLOBAL auto_master_election = ON")


def restart_aggregator_gracefully(run: Experiment) -> None:
    """No client of the master is left with an unknown outcome, and an open transaction commits."""
    cluster = run.cluster
    aggregator = cluster.wait_for_master()
    with run.record(aggregators=[aggregator]), ThreadPoolExecutor() as pool:
        client = run.create_client(aggregator)
        pool.submit(client.transfer, run.plan.groups[-1][:2], 1, hold_seconds=2)
        time.sleep(1)
        cluster.kill_node(aggregator, signal.SIGTERM)
        cluster.start_node(aggregator)
    transfer = client.operations[-1]
    if transfer.outcome != Outcome.OK and not is_deadlock(transfer):
        run.report("transaction broken by a graceful stop", str(transfer))
    for operation in run.find_operations(Outcome.UNKNOWN):
        run.report("unknown outcome", str(operation))


def fail_voter_majority(run: Experiment) -> None:
    voters = find_voters(run.cluster)[:3]
    with run.record(aggregators=voters):
        resume = freeze(run.cluster, voters)
        time.sleep(2)
        expect_refusal_of_changes(run)
        hold_fault(run, STALL_SECONDS)
        resume()
    expect_acceptance_of_changes(run)


def restart_master_with_old_disk(run: Experiment) -> None:
    """The old disk lacks a failover and a table, which must both survive."""
    cluster, (leaf, partner) = run.cluster, run.choose_pair()
    master = cluster.wait_for_master()
    with run.record([leaf, partner], [master]):
        cluster.kill_nodes([master])
        cluster.save_disk(master)
        cluster.start_node(master)
        cluster.wait_until_healthy()
        cluster.run_sql(master, "AGGREGATOR SET AS MASTER")
        sql = f"CREATE TABLE {run.database}.newer (id INT)"
        try:
            run.run_sql(sql)
        except pymysql.MySQLError as error:
            run.report("change refused by a new master", str(error), is_safety=False)
            retry_sql(run, sql)
        cluster.kill_nodes([leaf])
        hold_fault(run, 1)
        cluster.kill_nodes([master])
        cluster.restore_disk(master)
        cluster.start_nodes([master, leaf])
        hold_fault(run)
    cluster.run_sql(master, f"SELECT * FROM {run.database}.newer")


def split_cluster(run: Experiment) -> None:
    """Puts one leaf of each pair, and half of the aggregators, on each side."""
    cluster = run.cluster
    side = [leaf for leaf, _ in run.choose_pairs(len(cluster.leaves))]
    side += run.random.sample(cluster.aggregators, len(cluster.aggregators) // 2)
    with run.record(cluster.leaves, cluster.aggregators):
        cluster.isolate(side)
        time.sleep(STALL_SECONDS)
        run.restart_outage_clock()
        cluster.heal()


def kill_everything(run: Experiment) -> None:
    cluster = run.cluster
    with run.record(cluster.leaves, cluster.aggregators):
        cluster.kill_nodes(cluster.nodes)
        cluster.start_nodes(run.random.sample(cluster.nodes, len(cluster.nodes)))
        # Launching all processes takes seconds on one machine, and the last one can be needed.
        run.outage_start = max(map(cluster.get_start_time, cluster.nodes))


def overlap_faults(run: Experiment, seconds: float) -> None:
    """Several threads fail nodes of two pairs, voters and the master, with no time to recover."""
    cluster = run.cluster
    leaves = [leaf for pair in run.choose_pairs(2) for leaf in pair]
    aggregators = sorted(
        {cluster.wait_for_master(), *find_voters(cluster)[:3]} - set(cluster.leaves)
    )
    faults: list[Fault] = [kill, kill, freeze, isolate, drop_outgoing, drop_incoming]

    def fail_repeatedly(name: str, generator: random.Random) -> None:
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            time.sleep(generator.uniform(0, 4))
            end_fault = generator.choice(faults)(cluster, [name])
            time.sleep(generator.choice([0.01, 0.3, 0.6, 1, 2]))
            end_fault()

    names = leaves + aggregators
    with run.record(leaves, aggregators), ThreadPoolExecutor(len(names)) as pool:
        run.expected.allows_unknown_outcomes = True
        run.expected.allows_locked_rows = True
        list(pool.map(fail_repeatedly, names, [random.Random(run.random.random()) for _ in names]))
        run.restart_outage_clock()
