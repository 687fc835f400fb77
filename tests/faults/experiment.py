"""Runs the clients around one scenario's faults, and checks their history."""

from __future__ import annotations

import contextlib
import dataclasses
import gzip
import itertools
import json
import random
import re
import time
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

from tests.cluster.harness import query
from tests.faults import availability_checks
from tests.faults.availability_checks import PROMISED_OUTAGE_SECONDS, Expectation
from tests.faults.client import Client, create_tables
from tests.faults.fault_cluster import FaultCluster
from tests.faults.history import FinalState, Operation, Outcome, Violation
from tests.faults.replica_checks import check_replicas
from tests.faults.safety_checks import check_safety
from tests.faults.workload import SCENARIO_CLIENT_INDEX, KeyPlan, Workload, assign_roles

WARMUP_SECONDS = 1
COOLDOWN_SECONDS = 0.5

ClientType = TypeVar("ClientType", bound=Client)


@dataclass
class Result:
    scenario: str
    operation_count: int = 0
    figures: dict[str, float] = field(default_factory=dict)
    error_counts: dict[int, int] = field(default_factory=dict)
    violations: list[Violation] = field(default_factory=list)


def map_keys_to_partitions(
    cluster: FaultCluster, key_count: int, key_type: str = "INT"
) -> list[int]:
    """Returns the partition of each key. It is the same in every table with such a key."""
    with cluster.connect() as connection:
        table = f"routing.by_{key_type.lower()}"
        query(connection, "CREATE DATABASE IF NOT EXISTS routing")
        query(connection, f"CREATE TABLE IF NOT EXISTS {table} (id {key_type} PRIMARY KEY)")
        sql = f"EXPLAIN SELECT id FROM {table} WHERE id = %s"
        plans = (str(query(connection, sql, key)) for key in range(key_count))
        return [int(re.findall(r"partitions=(\d+)", plan)[0]) for plan in plans]


def read_final_state(cluster: FaultCluster, database: str) -> FinalState:
    with cluster.connect(database=database) as connection:
        lists = {key: ids for key, ids in query(connection, "SELECT id, write_ids FROM accounts")}
        payments = query(connection, "SELECT id, serial FROM payments")
        return FinalState(
            lists, sorted(row[0] for row in payments), sorted(row[1] for row in payments)
        )


class Experiment:
    """The interface of a scenario. It has its own database, named `database`."""

    def __init__(
        self,
        name: str,
        database: str,
        cluster: FaultCluster,
        key_partitions: Sequence[int],
        seed: int,
        process_count: int,
    ):
        self.cluster = cluster
        self.database = database
        self.random = random.Random(f"{seed} {name}")
        self.result = Result(name)
        self.expected = Expectation()
        self.final_state = FinalState({})
        self.plan = KeyPlan([], [], [])
        self.healthy_aggregators = list(cluster.aggregators)
        self.fault_time = self.outage_start = 0.0
        self.first_map_version = 0
        self._key_partitions = key_partitions
        self._process_count = process_count
        self._clients: list[Client] = []
        self._client_indexes = itertools.count(SCENARIO_CLIENT_INDEX)
        self._operations: list[Operation] = []

    def choose_pairs(self, pair_count: int) -> list[tuple[str, str]]:
        nodes = self.cluster.get_status()["nodes"]
        pairs = [
            (node["name"], node["partner"])
            for node in nodes
            if node.get("partner") and node["name"] < node["partner"] and node["primary_count"]
        ]
        chosen = self.random.sample(pairs, min(pair_count, len(pairs)))
        return [(a, b) if self.random.random() < 0.5 else (b, a) for a, b in chosen]

    def choose_pair(self) -> tuple[str, str]:
        return self.choose_pairs(1)[0]

    def choose_children(self, count: int) -> list[str]:
        """Returns aggregators that are not the master, and leaves one such aggregator out."""
        master = self.cluster.wait_for_master()
        children = [name for name in self.cluster.aggregators if name != master]
        return self.random.sample(children, min(count, len(children) - 1))

    def find_keys(self, leaves: Collection[str], key_type: str | None = None) -> set[int]:
        """Returns the keys whose primary is one of `leaves`, after a conversion to `key_type`."""
        partitions = self._key_partitions
        if key_type:
            partitions = map_keys_to_partitions(self.cluster, len(partitions), key_type)
        sql = "SELECT partition_id, primary_leaf FROM information_schema.cluster_partitions"
        primaries = {row[0]: row[1] for row in self.run_sql(sql)}
        return {key for key, p in enumerate(partitions) if primaries[p] in leaves}

    def run_sql(self, sql: str) -> list[tuple]:
        return self.cluster.run_sql(self.healthy_aggregators[0], sql)

    def create_client(self, aggregator: str) -> Client:
        return self.create_client_of_type(Client, aggregator)

    def create_client_of_type(self, client_type: type[ClientType], aggregator: str) -> ClientType:
        """Returns a client for the scenario's own operations, which join the history."""
        index, port = next(self._client_indexes), self.cluster.get_mysql_port(aggregator)
        client = client_type(index, aggregator, port, self.database)
        self._clients.append(client)
        return client

    def add_operation(self, operation: Operation) -> None:
        self._operations.append(operation)

    def find_operations(self, outcome: Outcome) -> list[Operation]:
        return [operation for operation in self._operations if operation.outcome == outcome]

    def report(self, check: str, detail: str, is_safety: bool = True) -> None:
        self.result.violations.append(Violation(check, detail, is_safety))

    def restart_outage_clock(self) -> None:
        """Marks the end of a fault during which no service is promised."""
        self.outage_start = time.monotonic()

    def wait_for_service(self) -> None:
        """Returns once each monitored key has taken a write, or the promise is broken."""
        client = self.create_client(self.healthy_aggregators[0])
        deadline = time.monotonic() + PROMISED_OUTAGE_SECONDS + 1
        for key in self.plan.monitored:
            client.append(key)
            while client.operations[-1].outcome != Outcome.OK and time.monotonic() < deadline:
                time.sleep(0.02)
                client.append(key)

    @contextlib.contextmanager
    def record(
        self, leaves: Collection[str] = (), aggregators: Sequence[str] = ()
    ) -> Iterator[None]:
        """Runs the clients while the body injects and ends faults of these nodes."""
        cluster = self.cluster
        self.healthy_aggregators = [a for a in cluster.aggregators if a not in aggregators]
        self.healthy_aggregators = self.healthy_aggregators or list(aggregators)
        self.expected = Expectation(self.find_keys(leaves), aggregators)
        target_keys = self.expected.affected_keys or self.find_keys(self.choose_pair())
        self.plan = KeyPlan.choose(self.random, len(self._key_partitions), target_keys)
        with cluster.connect() as connection:
            create_tables(connection, self.database, len(self._key_partitions))
        roles = assign_roles(self.plan, self.healthy_aggregators, aggregators)
        self.first_map_version = cluster.get_status()["map_version"]
        workload = Workload(roles, self._connect, self._process_count, self.random.getrandbits(32))
        try:
            time.sleep(WARMUP_SECONDS)
            self.fault_time = self.outage_start = time.monotonic()
            yield
            cluster.wait_until_healthy()
            healthy_map_version = cluster.get_status()["map_version"]
            self.wait_for_service()
            time.sleep(COOLDOWN_SECONDS)
        finally:
            end_time = time.monotonic()
            self._operations += workload.stop()
            for client in self._clients:
                self._operations += client.operations
                client.close()
        self.final_state = read_final_state(cluster, self.database)
        self._check(end_time)
        self._check_demotions([*leaves, *aggregators])
        self._check_dropped_replicas(healthy_map_version)

    def save_evidence(self, path: Path) -> None:
        """Writes the history as JSON lines: the fault's time, the final state, the operations."""
        with gzip.open(path, "wt", compresslevel=1) as file:
            print(json.dumps({"fault_time": self.fault_time}), file=file)
            operations = sorted(self._operations, key=lambda operation: operation.start)
            print(json.dumps(dataclasses.asdict(self.final_state)), file=file)
            for operation in operations:
                print(json.dumps(dataclasses.asdict(operation)), file=file)

    def measure_longest_wait(self) -> float:
        return availability_checks.measure_longest_wait(
            self._operations, self.expected.affected_aggregators, self.fault_time
        )

    def _connect(self, index: int, aggregator: str) -> Client:
        return Client(index, aggregator, self.cluster.get_mysql_port(aggregator), self.database)

    def _check_demotions(self, faulty_nodes: Collection[str]) -> None:
        for node, detail in self.run_sql(
            "SELECT node, detail FROM information_schema.cluster_events"
            " WHERE kind IN ('leaf_failed', 'leaf_degraded', 'aggregator_degraded')"
            f" AND map_version > {self.first_map_version}"
        ):
            if node not in faulty_nodes:
                self.report("false promotion", f"{node} {detail}", is_safety=False)

    def _check_dropped_replicas(self, healthy_map_version: int) -> None:
        """CHECK REPLICAS waits for a dropped replica, so its result does not show the drop."""
        for node, detail in self.run_sql(
            "SELECT node, detail FROM information_schema.cluster_events"
            f" WHERE kind = 'replica_dropped' AND map_version > {healthy_map_version}"
        ):
            self.report("single copy", f"{node} {detail}", is_safety=False)

    def _check(self, end_time: float) -> None:
        operations, result = self._operations, self.result
        result.operation_count = len(operations)
        result.error_counts = dict(Counter(op.error_code for op in operations if op.error_code))
        result.figures["outage_s"] = outage_seconds = availability_checks.measure_outage(
            operations, self.plan.monitored, self.outage_start, end_time
        )
        healthy = [op for op in operations if op.aggregator in self.healthy_aggregators]
        if refusals := availability_checks.measure_refusals(healthy, self.plan.monitored):
            result.figures["refusal_p99_ms"] = 1000 * refusals[len(refusals) * 99 // 100]
            result.figures["refusal_max_ms"] = 1000 * refusals[-1]
        result.violations += [
            *check_safety(operations, self.final_state),
            *availability_checks.check_errors(operations, self.expected),
            *availability_checks.check_fencing(operations, self.expected),
            *availability_checks.check_outage(outage_seconds),
        ]
        output_directory = self.cluster.directory / f"{self.database}-different-copies"
        result.violations += check_replicas(self.run_sql("CHECK REPLICAS"), output_directory)
