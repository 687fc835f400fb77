"""Scenarios with shared counters, and with multi-row inserts under scans of many pages."""

from __future__ import annotations

import contextlib
import itertools
import random
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from tests.faults import ledger_checks
from tests.faults.experiment import Experiment
from tests.faults.history import Operation
from tests.faults.injection import inject_random_faults, kill, repeat_steps
from tests.faults.ledger_client import (
    NO_ITEM,
    POSTING_SIZE,
    TABLES,
    VIEWS,
    LedgerClient,
    format_entry,
)

Step = Callable[[LedgerClient, random.Random], None]

HEALTHY_AGGREGATOR_COUNT = 2
TRAINING_COUNT = 10
# Orders that read the stock use this, so that their reads end the sharing of no other order.
READER_SUFFIX = " AND quantity < 1000000000"
LARGE_STOCK = 1_000_000
# The first group is small enough to be read on the leaf thread; the others exceed its cache.
ENTRIES_PER_ACCOUNT = (2, 1000, 16000, 16000)
INSERT_ROW_COUNT = 2000


class Ledger:
    """Runs ledger clients beside the common workload, while a pair and the master fail."""

    def __init__(self, run: Experiment):
        self._run = run
        self._pair, self._master = run.choose_pair(), run.cluster.wait_for_master()
        self._clients: list[LedgerClient] = []

    @contextlib.contextmanager
    def record(self) -> Iterator[None]:
        with self._run.record(self._pair, [self._master]):
            for table in TABLES:
                self._run.run_sql(f"CREATE TABLE {self._run.database}.{table}")
            yield

    def create_client(self) -> LedgerClient:
        aggregators = [*self._run.healthy_aggregators[:HEALTHY_AGGREGATOR_COUNT], self._master]
        aggregator = aggregators[len(self._clients) % len(aggregators)]
        self._clients.append(self._run.create_client_of_type(LedgerClient, aggregator))
        return self._clients[-1]

    def run_steps(self, steps: Sequence[Step], seconds: float, is_pair_lost: bool) -> None:
        run = self._run
        bound_steps = [
            partial(step, self.create_client(), random.Random(run.random.random()))
            for step in steps
        ]
        with repeat_steps(bound_steps, 0.005):
            time.sleep(2)
            inject_random_faults(run, list(self._pair), self._master, seconds)
            if is_pair_lost:
                run.expected.allows_unknown_outcomes = True
                run.expected.allows_locked_rows = True
                restart = kill(run.cluster, [*self._pair, self._master])
                run.restart_outage_clock()
                restart()
                run.cluster.wait_until_healthy()

    def check_entries(self) -> tuple[list[Operation], set[str]]:
        """Returns the history, and the ids of the writes that were applied."""
        run = self._run
        operations = [operation for client in self._clients for operation in client.operations]
        rows = run.run_sql(f"SELECT account, id FROM {run.database}.entries WHERE id <> ''")
        entries = [(row[0], row[1]) for row in rows]
        run.result.violations += ledger_checks.check_entries(operations, entries)
        applied_ids = {write_id for _, write_id in entries}
        run.result.figures["ledger_write_count"] = len(applied_ids)
        return operations, applied_ids


def split_group(run: Experiment, index: int) -> list[int]:
    """Returns a group's accounts, those of the failing pair first."""
    return sorted(run.plan.groups[index], key=lambda key: key not in run.expected.affected_keys)


def train_statements(ledger: Ledger, item: int, account: int) -> None:
    """Commits each form of order until it shares its row."""

    def train(client: LedgerClient, amount: int, suffix: str) -> None:
        for _ in range(TRAINING_COUNT):
            client.order(item, account, amount, suffix=suffix)

    aggregator_count = HEALTHY_AGGREGATOR_COUNT + 1
    trainings = [
        (ledger.create_client(), amount, suffix)
        for amount, suffix in itertools.product((1, -1), ("", READER_SUFFIX))
        for _ in range(aggregator_count)
    ]
    with ThreadPoolExecutor(len(trainings)) as pool:
        list(pool.map(lambda training: train(*training), trainings))
    # A lock wait timeout here means that the scenario would test only exclusive locks.
    with contextlib.ExitStack() as stack:
        for client, _, _ in trainings[:aggregator_count]:
            stack.enter_context(client.reserve_stock(item))


def share_counters(run: Experiment, seconds: float, is_pair_lost: bool) -> None:
    """The first item never runs out, and the others stay near 0."""
    ledger = Ledger(run)
    with ledger.record():
        keys = split_group(run, 0)
        # The failing pair has the stock, the entries, or both.
        accounts = {keys[0]: keys[-1], keys[1]: keys[-2], keys[-3]: keys[2], keys[3]: keys[3]}
        items = list(accounts)
        rows = ",".join(f"({item}, 0)" for item in items)
        run.run_sql(f"INSERT INTO {run.database}.stock VALUES {rows}")
        for view in VIEWS:
            run.run_sql(f"CREATE MATERIALIZED VIEW {run.database}.{view.format(run.database)}")
        ledger.create_client().order(items[0], accounts[items[0]], -LARGE_STOCK)
        train_statements(ledger, items[0], accounts[items[0]])

        def order(client: LedgerClient, generator: random.Random) -> None:
            item = generator.choice(items)
            amount = -generator.randint(1, 12) if generator.random() < 0.3 else None
            amount = amount or generator.randint(1, 6)
            commit, reads_stock = generator.random() < 0.8, generator.random() < 0.05
            suffix = READER_SUFFIX if reads_stock else ""
            client.order(item, accounts[item], amount, commit, reads_stock, suffix)

        def audit(client: LedgerClient, generator: random.Random) -> None:
            client.audit(*generator.choice(list(accounts.items())))

        def audit_views(client: LedgerClient, generator: random.Random) -> None:
            client.audit_views(*generator.choice(list(accounts.items())))

        ledger.run_steps([order] * 18 + [audit] * 3 + [audit_views] * 2, seconds, is_pair_lost)
    operations, applied_ids = ledger.check_entries()
    quantities = {row[0]: row[1] for row in run.run_sql(f"SELECT * FROM {run.database}.stock")}
    run.result.violations += ledger_checks.check_stock(operations, applied_ids, quantities)
    run.result.figures["sold_out_count"] = sum(operation.is_sold_out for operation in operations)


def post_entries(run: Experiment, seconds: float, is_pair_lost: bool) -> None:
    """Postings go between the initial entries, so they change pages that scans have cached."""
    ledger = Ledger(run)
    with ledger.record():
        groups = [split_group(run, index) for index in range(len(ENTRIES_PER_ACCOUNT))]
        initial_counts = {
            account: count
            for group, count in zip(groups, ENTRIES_PER_ACCOUNT, strict=True)
            for account in group
        }
        rows = [
            format_entry(account, position, "", NO_ITEM, 0)
            for account, count in initial_counts.items()
            for position in range(count)
        ]
        for start in range(0, len(rows), INSERT_ROW_COUNT):
            values = ",".join(rows[start : start + INSERT_ROW_COUNT])
            run.run_sql(f"INSERT INTO {run.database}.entries VALUES {values}")

        def post(client: LedgerClient, generator: random.Random) -> None:
            group = generator.choice(groups)
            duplicate = format_entry(generator.choice(group), 0, "", NO_ITEM, 0)
            client.post(
                generator.sample(group, POSTING_SIZE),
                generator.randrange(initial_counts[group[0]]),
                duplicate if generator.random() < 0.2 else "",
            )
            # A scan takes one round only after 16 runs without a conflict.
            if time.monotonic() % 2 < 1:
                time.sleep(generator.uniform(0, 1))

        def lock(client: LedgerClient, generator: random.Random) -> None:
            client.lock_entry(generator.choice(list(initial_counts)))

        def scan_small_group(client: LedgerClient, generator: random.Random) -> None:
            client.scan(generator.choice(groups[:2]))

        def scan(client: LedgerClient, generator: random.Random) -> None:
            client.scan(generator.choice([*groups, ()]))

        steps = [post] * 9 + [lock] * 2 + [scan_small_group] * 3 + [scan] * 3
        ledger.run_steps(steps, seconds, is_pair_lost)
    operations, applied_ids = ledger.check_entries()
    run.result.violations += ledger_checks.check_scans(operations, applied_ids, initial_counts)
    run.result.figures["scan_count"] = sum(operation.total is not None for operation in operations)
    run.run_sql(f"DROP TABLE {run.database}.entries")
