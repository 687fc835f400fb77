"""Scenarios with old, damaged, stalled and full disks, and with power losses."""

from __future__ import annotations

import time
from collections.abc import Collection

from tests.cluster.harness import query, wait_until
from tests.faults.disk import Disk
from tests.faults.experiment import Experiment
from tests.faults.fault_cluster import FaultCluster
from tests.faults.injection import (
    STALL_SECONDS,
    erase,
    freeze,
    hold_fault,
    kill,
    retry_sql,
)

COPIED_ROW_COUNT = 131072
COPIED_ROW_BYTES = 4096


def write_every_partition(run: Experiment) -> None:
    """Makes a saved disk old in all partitions. The others could rightly serve from it."""
    retry_sql(run, f"CREATE REFERENCE TABLE {run.database}.marker (id INT PRIMARY KEY)")
    retry_sql(run, f"INSERT INTO {run.database}.marker VALUES (1)")


def save_running_disk(cluster: FaultCluster, leaf: str) -> None:
    resume = freeze(cluster, [leaf])
    cluster.save_disk(leaf)
    resume()


def restart_with_old_disk(
    run: Experiment, is_partner_down: bool, is_same_epoch: bool, is_partner_first: bool = False
) -> None:
    """The leaf is in sync when it stops, and returns at once with a copy of its earlier disk."""
    cluster, (leaf, partner) = run.cluster, run.choose_pair()
    with run.record([leaf, partner]):
        # The freeze is too short for a failover, so the partitions keep their epochs.
        end_fault = (freeze if is_same_epoch else kill)(cluster, [leaf])
        cluster.save_disk(leaf)
        end_fault()
        cluster.wait_until_healthy()
        hold_fault(run, 1)
        write_every_partition(run)
        if is_partner_first:
            cluster.freeze([leaf, partner])
            cluster.kill_nodes([partner])
            time.sleep(0.15)
        cluster.kill_nodes(cluster.find_running([leaf, partner] if is_partner_down else [leaf]))
        cluster.restore_disk(leaf)
        cluster.start_node(leaf)
        if is_partner_down:
            run.expected.allows_unknown_outcomes = True
            time.sleep(5)
            run.restart_outage_clock()
            cluster.start_node(partner)
        hold_fault(run, 1)


def promote_dropped_partner(run: Experiment) -> None:
    """The leaf outlives its partner, becomes the only in-sync copy, and returns with an old disk.

    The witnesses have no records and an aggregator has restarted, so nothing shows that the
    partner has every acknowledged write. The partitions refuse service until an operator gives the
    leaf up. That must lose nothing here, because no aggregator could reach the leaf.
    """
    cluster, (leaf, partner) = run.cluster, run.choose_pair()

    def count_unavailable_sole_copies() -> int:
        sql = (
            "SELECT COUNT(*) FROM information_schema.cluster_partitions WHERE state = 'unavailable'"
            f" AND primary_leaf = '{leaf}' AND is_replica_in_sync = 'NO'"
        )
        return int(run.run_sql(sql)[0][0])

    aggregators = run.choose_children(1)
    with cluster.limit_witness_logs(0), run.record([leaf, partner], aggregators):
        save_running_disk(cluster, leaf)
        cluster.wait_until_healthy()
        hold_fault(run, 1)
        write_every_partition(run)
        run.expected.allows_unknown_outcomes = True
        cluster.cut([leaf], cluster.aggregators, both_ways=True)
        cluster.kill_nodes([partner])
        wait_until(count_unavailable_sole_copies, f"the copies of {partner} to be dropped")
        cluster.kill_nodes([leaf])
        cluster.heal()
        kill(cluster, aggregators)()
        cluster.restore_disk(leaf)
        cluster.start_nodes([leaf, partner])
        time.sleep(STALL_SECONDS)
        run.result.figures["forced_partitions"] = partition_count = count_unavailable_sole_copies()
        if not partition_count:
            run.report("partitions serve without an operator", leaf)
        run.restart_outage_clock()
        restart = kill(cluster, [leaf])
        time.sleep(1)
        run.run_sql(f"DETACH LEAF '{leaf}' FORCE")
        run.expected.lost_commit_decision_time = time.monotonic()
        restart()
        run.run_sql(f"ATTACH LEAF '{leaf}'")
        hold_fault(run, 1)


def restart_everything_with_old_disk(run: Experiment) -> None:
    """All processes die. A leaf returns with an old disk, and its partner much later."""
    cluster, (leaf, partner) = run.cluster, run.choose_pair()
    with run.record(cluster.leaves, cluster.aggregators):
        save_running_disk(cluster, leaf)
        cluster.wait_until_healthy()
        hold_fault(run, 1)
        cluster.kill_nodes(cluster.nodes)
        cluster.restore_disk(leaf)
        cluster.start_nodes([name for name in cluster.nodes if name != partner])
        time.sleep(2 * STALL_SECONDS)
        run.restart_outage_clock()
        cluster.start_node(partner)


def restart_one_leaf_of_pair(run: Experiment, is_solo: bool) -> None:
    """The leaf has its own disk, and must serve without its partner and without an operator.

    With `is_solo`, it has the only copy and every process dies. Otherwise only the pair does.
    """
    cluster, (leaf, partner) = run.cluster, run.choose_pair()
    leaves, aggregators = (
        (cluster.leaves, cluster.aggregators) if is_solo else ([leaf, partner], [])
    )
    with run.record(leaves, aggregators):
        run.expected.allows_unknown_outcomes = True
        if is_solo:
            cluster.kill_nodes([partner])
            hold_fault(run, STALL_SECONDS)
        cluster.kill_nodes(cluster.find_running(leaves + aggregators))
        names = [name for name in leaves + aggregators if name != partner]
        cluster.start_nodes(names)
        run.outage_start = max(map(cluster.get_start_time, names))
        hold_fault(run, 1)
        cluster.start_node(partner)


def fail_witnesses(run: Experiment) -> None:
    """While a leaf has the only copies, other nodes fail one after another."""
    cluster, pairs = run.cluster, run.choose_pairs(3)
    aggregators = run.choose_children(2)
    with run.record([leaf for pair in pairs for leaf in pair], aggregators):
        restart = kill(cluster, pairs[0][:1])
        hold_fault(run, 1)
        for name in [leaf for leaf, _ in pairs[1:]] + aggregators:
            end_fault = run.random.choice([kill, freeze])(cluster, [name])
            hold_fault(run, 1)
            end_fault()
        restart()


def restart_solo_leaf_with_old_disk(run: Experiment, restarts_aggregators: bool = False) -> None:
    """The only in-sync copy and the witnesses lack acknowledged writes, so it must not serve."""
    cluster, (stale_leaf, leaf) = run.cluster, run.choose_pair()
    aggregators = cluster.aggregators if restarts_aggregators else []
    with cluster.limit_witness_logs(0), run.record([stale_leaf, leaf], aggregators):
        run.expected.allows_unknown_outcomes = True
        cluster.kill_nodes([stale_leaf])
        hold_fault(run, 1)
        save_running_disk(cluster, leaf)
        hold_fault(run, 1)
        write_every_partition(run)
        cluster.kill_nodes([leaf])
        if restarts_aggregators:
            kill(cluster, cluster.aggregators)()
        current_disk = (cluster.directory / leaf).rename(cluster.directory / f"{leaf}.current")
        (cluster.directory / leaf).mkdir()
        cluster.restore_disk(leaf)
        cluster.start_node(leaf)
        time.sleep(STALL_SECONDS)
        cluster.kill_nodes(cluster.find_running([leaf]))
        cluster.erase_node(leaf)
        current_disk.rename(cluster.directory / leaf)
        run.restart_outage_clock()
        cluster.start_nodes([leaf, stale_leaf])


def measure_copy_rate(run: Experiment) -> None:
    """A leaf with an empty disk gets incompressible rows from a partner that serves meanwhile."""
    cluster, (leaf, partner) = run.cluster, run.choose_pair()
    table, keys = f"{run.database}_large.payloads", sorted(run.find_keys([leaf, partner]))
    with cluster.connect() as connection:
        query(connection, f"CREATE DATABASE {run.database}_large")
        query(
            connection,
            f"CREATE TABLE {table} (account INT, id INT, payload BLOB, PRIMARY KEY (account, id),"
            " SHARD KEY (account))",
        )
        for first_id in range(0, COPIED_ROW_COUNT, 256):
            rows = ",".join(
                f"({keys[row_id % len(keys)]}, {row_id},"
                f" x'{run.random.randbytes(COPIED_ROW_BYTES).hex()}')"
                for row_id in range(first_id, first_id + 256)
            )
            query(connection, f"INSERT INTO {table} VALUES {rows}")
    with run.record([leaf, partner]):
        restart = erase(cluster, [leaf])
        hold_fault(run, 1)
        start = time.monotonic()
        restart()
        cluster.wait_until_redundant()
        megabytes = COPIED_ROW_COUNT * COPIED_ROW_BYTES / 1e6
        run.result.figures["copy_MB_per_s"] = megabytes / (time.monotonic() - start)
    run.run_sql(f"DROP DATABASE {run.database}_large")


def damage_files(run: Experiment, pattern: str) -> None:
    """Overwrites the middle of the written part of each of a stopped leaf's matching files."""
    cluster, (leaf, partner) = run.cluster, run.choose_pair()
    with run.record([leaf, partner]):
        cluster.kill_nodes([leaf])
        for path in (cluster.directory / leaf).glob(pattern):
            if written_size := len(path.read_bytes().rstrip(b"\0")):
                with path.open("r+b") as file:
                    file.seek(written_size // 2 // 4096 * 4096 + 8)
                    file.write(run.random.randbytes(32))
        cluster.start_node(leaf)
        hold_fault(run)
        cluster.wait_until_healthy()
        # The repaired leaf now has to serve all of the pair's rows alone.
        cluster.kill_nodes([partner])
        hold_fault(run, 1)
        cluster.start_node(partner)


def stall_disk(run: Experiment) -> None:
    leaf, partner = run.choose_pair()
    with run.cluster.use_separate_disk([leaf]) as disk, run.record([leaf, partner]), disk.stall():
        hold_fault(run, STALL_SECONDS)


def fill_disk(run: Experiment) -> None:
    """The log is allocated in advance, so the leaf fails only once it needs a new file."""
    cluster, (leaf, partner) = run.cluster, run.choose_pair()
    with cluster.use_separate_disk([leaf]) as disk, run.record([leaf, partner]):
        table = f"{run.database}.large_rows"
        run.run_sql(f"CREATE TABLE {table} (id INT PRIMARY KEY, payload MEDIUMTEXT)")
        with disk.fill():
            deadline = time.monotonic() + 20
            while cluster.find_running([leaf]) and time.monotonic() < deadline:
                key = run.random.choice(run.plan.monitored)
                retry_sql(run, f"REPLACE INTO {table} VALUES ({key}, REPEAT('x', 500000))")
            hold_fault(run, 1)
            cluster.kill_nodes(cluster.find_running([leaf]))
        cluster.start_node(leaf)


def fill_disk_of_solo_leaf(run: Experiment) -> None:
    """The leaf exits on its full disk just after a short stall has dropped its partner."""
    cluster, (leaf, partner) = run.cluster, run.choose_pair()
    with cluster.use_separate_disk([leaf]) as disk, run.record([leaf, partner]):
        cluster.freeze([partner])
        hold_fault(run, 1)
        with disk.fill():
            # The leaf cannot save this version of the map.
            run.run_sql(f"CREATE DATABASE {run.database}_unsaved")
            wait_until(lambda: not cluster.find_running([leaf]), f"{leaf} to exit")
            cluster.resume([partner])
            hold_fault(run, 1)
        cluster.start_node(leaf)


def fail_disk(run: Experiment) -> None:
    """All I/O fails while the leaf runs. It returns with what it had synced."""
    cluster, (leaf, partner) = run.cluster, run.choose_pair()
    with cluster.use_separate_disk([leaf]) as disk, run.record([leaf, partner]):
        disk.shut_down()
        hold_fault(run)
        if cluster.find_running([leaf]):
            run.report("leaf runs without its disk", leaf)
            cluster.kill_nodes([leaf])
        disk.unmount()
        disk.mount()
        cluster.start_node(leaf)


def cut_power(cluster: FaultCluster, disk: Disk, names: Collection[str]) -> None:
    cluster.freeze(names)
    disk.shut_down()
    cluster.kill_nodes(names)
    disk.unmount()
    disk.mount()


def cut_power_of_pair(run: Experiment, is_solo: bool) -> None:
    """With `is_solo`, one leaf has been down for a while, so the other has the only copy."""
    cluster, pair = run.cluster, run.choose_pair()
    with cluster.use_separate_disk(pair) as disk, run.record(pair):
        run.expected.allows_unknown_outcomes = True
        if is_solo:
            cluster.kill_nodes(pair[:1])
        hold_fault(run, 1.5)
        cut_power(cluster, disk, cluster.find_running(pair))
        run.restart_outage_clock()
        cluster.start_nodes(pair)


def cut_power_of_aggregators_and_pair(run: Experiment) -> None:
    """All voters lose power just after a failover, which the map must still show afterwards."""
    cluster, pair = run.cluster, run.choose_pair()
    names = [*cluster.aggregators, *pair]
    with cluster.use_separate_disk(names) as disk, run.record(pair, cluster.aggregators):
        cluster.kill_nodes(pair[:1])
        hold_fault(run, 0.1)
        cut_power(cluster, disk, cluster.find_running(names))
        run.restart_outage_clock()
        cluster.start_nodes(names)
