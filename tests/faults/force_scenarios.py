"""Scenarios in which FORCE accepts a stale disk image, and so loses acknowledged writes.

The common workload allows no loss, so it runs only afterwards. These scenarios have their own
clients, whose transactions each insert rows into several partitions.
"""

from __future__ import annotations

import contextlib
import itertools
import re
import time
from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

import pymysql

from tests.cluster.harness import RETRYABLE_ERROR, query, wait_until
from tests.faults.disk_scenarios import save_running_disk
from tests.faults.experiment import Experiment
from tests.faults.injection import STALL_SECONDS, repeat_steps, retry_sql

CLIENT_COUNT = 48
ROWS_PER_TRANSFER = 2
ACKNOWLEDGED = 0
COMMITTED_IN_DOUBT = "in_doubt_committed"


class ReportedChange(NamedTuple):
    transfer: int
    outcome: str
    partition_id: int


class ForcedImage(NamedTuple):
    leaf: str
    partner: str
    # The transfers that were acknowledged before the image of `leaf` was taken.
    saved_transfers: set[int]


class TransferHistory:
    """The error code, or ACKNOWLEDGED, that each transfer has got from `aggregator`."""

    def __init__(self, run: Experiment):
        self.aggregator = run.choose_children(1)[0]
        self.results: dict[int, int] = {}
        self._run = run
        self._database = f"{run.database}_transfers"
        self._transfer_ids = itertools.count()
        self._first_map_version = run.cluster.get_status()["map_version"]
        retry_sql(run, f"CREATE DATABASE {self._database}")
        retry_sql(run, f"CREATE TABLE {self._database}.entries (id INT PRIMARY KEY, transfer INT)")

    @contextlib.contextmanager
    def record(self) -> Iterator[None]:
        cluster = self._run.cluster
        with contextlib.ExitStack() as stack:
            index = cluster.aggregators.index(self.aggregator)
            connections = [stack.enter_context(cluster.connect(index)) for _ in range(CLIENT_COUNT)]
            with repeat_steps([partial(self._insert_transfer, each) for each in connections], 0):
                wait_until(lambda: len(self.results) > 1000, "the first transfers")
                yield

    def list_transfers(self, result: int) -> set[int]:
        return {transfer for transfer, code in self.results.copy().items() if code == result}

    def check(self, image: ForcedImage) -> None:
        run = self._run
        sql = f"SELECT transfer, COUNT(*) FROM {self._database}.entries GROUP BY transfer"
        row_counts = {row[0]: row[1] for row in retry_sql(run, sql)}
        whole = {transfer for transfer, count in row_counts.items() if count == ROWS_PER_TRANSFER}
        cut, changes = row_counts.keys() - whole, self._list_reported_changes()
        # Every other outcome claims that a part of the transaction is missing.
        reported = {each.transfer for each in changes if each.outcome != COMMITTED_IN_DOUBT}
        in_doubt = {each.transfer for each in changes if each.outcome == COMMITTED_IN_DOUBT}
        # Only a promoted partner can have refused a prepare record that the image has.
        unverified_ids = self._list_unverified_partitions()
        if unverified_ids and not self._was_partner_promoted(image.leaf, image.partner):
            run.report("needless doubt", f"unverified_writes without a failover of {image.leaf}")
        unverified = {each.transfer for each in changes if each.partition_id in unverified_ids}
        refused = self.list_transfers(RETRYABLE_ERROR)
        run.result.figures.update(cut_transfers=len(cut), refused_transfers=len(refused))
        for check, transfers in {
            "split commit": image.saved_transfers - whole,
            "revived commit": refused & row_counts.keys(),
            "unreported cut transaction": cut - reported,
            "wrongly reported transaction": (reported - cut) | (in_doubt - whole),
            "needless doubt": in_doubt - unverified,
        }.items():
            if transfers:
                run.report(check, f"{len(transfers)} transfers, such as {min(transfers)}")

    def _insert_transfer(self, connection: pymysql.Connection) -> None:
        transfer = next(self._transfer_ids)
        first_id = ROWS_PER_TRANSFER * transfer
        rows = ", ".join(f"({first_id + index}, {transfer})" for index in range(ROWS_PER_TRANSFER))
        try:
            query(connection, f"INSERT INTO {self._database}.entries VALUES {rows}")
            self.results[transfer] = ACKNOWLEDGED
        except pymysql.MySQLError as error:
            self.results[transfer] = error.args[0]
            time.sleep(0.05)

    def _list_reported_changes(self) -> list[ReportedChange]:
        tables = self._run.run_sql(
            "SELECT table_name FROM information_schema.tables"
            " WHERE table_schema = 'twinleaf_recovery'"
        )
        return [
            ReportedChange(int(row_image.split()[-1]), outcome, partition_id)
            for (table,) in tables
            for row_image, outcome, partition_id in retry_sql(
                self._run,
                f"SELECT row_image, outcome, partition_id FROM twinleaf_recovery.{table}"
                f" WHERE table_schema = '{self._database}'",
            )
        ]

    def _list_unverified_partitions(self) -> set[int]:
        # The column PARTITIONS has all forced partitions, and only DETAIL the unverified ones.
        findings = self._run.run_sql(
            "SELECT detail FROM information_schema.data_loss WHERE kind = 'unverified_writes'"
            " AND force_id = (SELECT MAX(force_id) FROM information_schema.data_loss)"
        )
        return {
            partition_id
            for (detail,) in findings
            for first, last in re.findall(r"(\d+)(?:-(\d+))?", detail.partition(" predates ")[0])
            for partition_id in range(int(first), int(last or first) + 1)
        }

    def _was_partner_promoted(self, leaf: str, partner: str) -> bool:
        """Returns whether the master has declared `leaf` down while `partner` counted as up.

        When both are killed, that depends on which failure the master detects first.
        """
        events = self._run.run_sql(
            "SELECT node, kind FROM information_schema.cluster_events"
            f" WHERE map_version > {self._first_map_version} AND node IN ('{leaf}', '{partner}')"
            f" AND kind IN ('leaf_failed', 'node_recovered') ORDER BY map_version, node = '{leaf}'"
        )
        is_partner_up = True
        for node, kind in events:
            if node == partner:
                is_partner_up = kind == "node_recovered"
            elif kind == "leaf_failed" and is_partner_up:
                return True
        return False


def force_saved_disk(run: Experiment, leaf: str, partner: str) -> None:
    """Continues the stopped pair from the saved disk of `leaf`."""
    cluster = run.cluster
    map_version = cluster.get_status()["map_version"]

    def has_event(kind: str) -> bool:
        sql = (
            f"SELECT kind FROM information_schema.cluster_events WHERE map_version > {map_version}"
        )
        return (kind,) in run.run_sql(sql)

    cluster.restore_disk(leaf)
    cluster.start_node(leaf)
    wait_until(partial(has_event, "service_refused"), f"{leaf} to refuse service")
    retry_sql(run, f"ATTACH LEAF '{leaf}' FORCE")
    wait_until(partial(has_event, "constraints_validated"), "the end of the repair")
    cluster.erase_node(partner)
    cluster.start_node(partner)
    cluster.wait_until_healthy()


def lose_commit_records(run: Experiment, history: TransferHistory) -> ForcedImage:
    """The image has only the prepare records of its last acknowledged transfers."""
    cluster, pair = run.cluster, run.choose_pair()
    with history.record():
        cluster.freeze(pair[:1])
        saved_transfers = history.list_transfers(ACKNOWLEDGED)
        save_running_disk(cluster, pair[0])
        cluster.wait_until_healthy()
        time.sleep(2)  # The other participants delete the outcomes.
        cluster.kill_nodes(pair)
        force_saved_disk(run, *pair)
    return ForcedImage(pair[0], pair[1], saved_transfers)


def lose_withdrawals(run: Experiment, history: TransferHistory) -> ForcedImage:
    """The pair withdraws votes after the image, because another pair has died with its prepares."""
    cluster, (pair, other_pair) = run.cluster, run.choose_pairs(2)
    with history.record():
        # The primaries on the other leaf sync their prepare records, and wait for their replicas.
        cluster.freeze(other_pair[:1])
        time.sleep(0.15)
        cluster.kill_nodes(other_pair)
        saved_transfers = history.list_transfers(ACKNOWLEDGED)
        save_running_disk(cluster, pair[0])
        time.sleep(STALL_SECONDS)
        # The aggregator would repeat the aborts.
        cluster.kill_nodes([*pair, history.aggregator])
    cluster.start_nodes([*other_pair, history.aggregator])
    force_saved_disk(run, *pair)
    return ForcedImage(pair[0], pair[1], saved_transfers)


def force_stale_image(
    run: Experiment, fault: Callable[[Experiment, TransferHistory], ForcedImage]
) -> None:
    with run.cluster.limit_witness_logs(0):
        history = TransferHistory(run)
        history.check(fault(run, history))
        with run.record():
            pass


FORCE_SCENARIOS: dict[str, Callable[[Experiment], None]] = {
    "force-split-commit": partial(force_stale_image, fault=lose_commit_records),
    "force-revived-commit": partial(force_stale_image, fault=lose_withdrawals),
}
