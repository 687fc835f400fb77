"""Scenarios with the log archive and a standby cluster."""

from __future__ import annotations

import itertools
import shutil
import time
from datetime import UTC, datetime

import pymysql

from tests.cluster.harness import Cluster, query
from tests.cluster.standby import wait_until_applied
from tests.faults.experiment import Experiment
from tests.faults.history import Kind, Observation, Operation
from tests.faults.injection import inject_random_faults

MAX_PORTS_PER_NODE = 3


def check_promoted_state(run: Experiment, connection: pymysql.Connection) -> None:
    """The state joins the history as one read, which starts at the time that the standby names."""
    query(connection, "SET time_zone = '+00:00'")
    query(connection, "PROMOTE STANDBY")
    note = query(connection, "SHOW WARNINGS")[0][2]
    state_time = datetime.fromisoformat(note.rpartition(" of ")[2]).replace(tzinfo=UTC)
    now = time.monotonic()
    start = now - (time.time() - state_time.timestamp())
    keys = (*run.plan.monitored, *itertools.chain(*run.plan.groups))
    read = Operation(Kind.READ, keys, run.healthy_aggregators[0], start, now)
    accounts = f"{run.database}.accounts"
    rows = query(connection, f"SELECT id, write_ids FROM {accounts} WHERE id IN {keys}")
    read.observations = tuple(Observation.from_list(*row) for row in rows)
    run.add_operation(read)
    total = query(connection, f"SELECT COUNT(*), SUM(balance) FROM {accounts}")
    if total[0][1] != 0:
        run.report("inconsistent standby", f"it has the count and balance {total}")


def promote_standby(run: Experiment, seconds: float) -> None:
    """The standby follows the archive during random faults, and is promoted as they end."""
    cluster, pair, master = run.cluster, run.choose_pair(), run.cluster.wait_for_master()
    standby = Cluster(
        cluster.directory / "standby",
        cluster.base_port + MAX_PORTS_PER_NODE * len(cluster.nodes),
        aggregators=1,
        leaves=2,
        threads=1,
        memory_limit="512MiB",
        partitions=cluster.get_status()["partition_count"],
    )
    with cluster.share_backup_directory(), standby, standby.connect() as connection:
        link = standby.directory / "aggregator-0/backups"
        shutil.rmtree(link, ignore_errors=True)
        link.symlink_to(cluster.directory / master / "backups")
        run.run_sql(f"SET GLOBAL log_archive = '{run.database}'")
        query(connection, f"START STANDBY FROM '{run.database}'")
        wait_until_applied(connection)
        with run.record(pair, [master]):
            wait_until_applied(connection)
            inject_random_faults(run, list(pair), master, seconds)
            check_promoted_state(run, connection)
        if len(ranges := run.run_sql("SHOW LOG ARCHIVE")) != 1:
            run.report("gap in the log archive", str(ranges))
        run.run_sql("SET GLOBAL log_archive = ''")
    for excerpt in standby.find_crashes():
        run.report("standby crash", excerpt)
    shutil.rmtree(standby.directory)
