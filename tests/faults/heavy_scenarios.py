"""Scenarios in which the only fault is a demanding client."""

from __future__ import annotations

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pymysql

from tests.cluster.harness import RETRYABLE_ERROR
from tests.faults.experiment import Experiment
from tests.faults.heavy_clients import (
    HEAVY_LOADS,
    HeavyClients,
    measure_peak_memory,
    read_memory_limit,
)
from tests.faults.injection import inject_random_faults, retry_sql

MAX_GAP_SECONDS = 0.25
# Under a lower --memory-limit, the program and the minimum budgets exceed the limit.
MIN_ENFORCED_MEMORY_LIMIT = 128 << 20
WIDE_ROW_COUNT = 3000


def run_heavy_load(run: Experiment, load: Callable[[HeavyClients], None]) -> None:
    """Other clients see no error, failover or long gap, and no node exceeds its memory limit."""
    with run.record(), measure_peak_memory(run.cluster) as peaks:
        clients = HeavyClients(run.cluster, run.database)
        load(clients)
    figures = run.result.figures
    figures["peak_memory_percent"] = 100 * max(peaks.values())
    figures["refused_count"] = clients.outcomes.total() - clients.outcomes[0]
    if figures["outage_s"] > MAX_GAP_SECONDS:
        run.report("gap", f"{figures['outage_s']:.2f} s beside a heavy client", is_safety=False)
    for description in clients.slow_statements:
        run.report("slow statement", description, is_safety=False)
    for node, fraction in peaks.items():
        if fraction > max(1, MIN_ENFORCED_MEMORY_LIMIT / read_memory_limit(run.cluster)):
            run.report("memory", f"{node} reached {fraction:.0%} of its limit", is_safety=False)
    run.run_sql(f"DROP TABLE {run.database}.small, {run.database}.wide")


def update_many_rows(run: Experiment, seconds: float) -> None:
    """A transaction that is logged in parts is atomic, on one partition and on several."""
    pair, master, table = run.choose_pair(), run.cluster.wait_for_master(), f"{run.database}.wide"
    with run.record(pair, [master]), ThreadPoolExecutor() as pool:
        tenants = sorted(run.expected.affected_keys)[:2]
        run.run_sql(
            f"CREATE TABLE {table} (tenant INT, id INT, n INT, payload LONGBLOB,"
            " PRIMARY KEY (tenant, id), KEY (n), SHARD KEY (tenant))"
        )
        for tenant in tenants:
            sizes = [1_500_000] + [2500] * (WIDE_ROW_COUNT - 1)
            rows = [f"({tenant}, {index}, 0, SPACE({size}))" for index, size in enumerate(sizes)]
            run.run_sql(f"INSERT INTO {table} VALUES {','.join(rows)}")
        faults = pool.submit(inject_random_faults, run, list(pair), master, seconds)
        update_counts = dict.fromkeys(tenants, 0)
        while not faults.done():
            chosen = run.random.sample(tenants, run.random.randint(1, len(tenants)))
            try:
                run.run_sql(
                    f"UPDATE {table} SET n = n + 1 WHERE tenant IN ({','.join(map(str, chosen))})"
                )
            except pymysql.MySQLError as error:
                if error.args[0] != RETRYABLE_ERROR:
                    raise
            else:
                update_counts.update({tenant: update_counts[tenant] + 1 for tenant in chosen})
        faults.result()
    expected_groups = [(tenant, count, WIDE_ROW_COUNT) for tenant, count in update_counts.items()]
    for index_name in ("PRIMARY", "n"):
        groups = retry_sql(
            run,
            f"SELECT tenant, n, COUNT(*) FROM {table} FORCE INDEX ({index_name}) WHERE n >= 0"
            " GROUP BY tenant, n ORDER BY tenant",
        )
        if groups != expected_groups:
            run.report("partial transaction", f"{index_name}: {groups}, expected {expected_groups}")
    run.result.figures["update_count"] = sum(update_counts.values())
    if not any(update_counts.values()):
        run.report("no progress", "no large UPDATE committed", is_safety=False)
    run.run_sql(f"DROP TABLE {table}")


HEAVY_SCENARIOS: dict[str, Callable[[Experiment], None]] = {
    **{f"heavy-{name}": partial(run_heavy_load, load=load) for name, load in HEAVY_LOADS.items()},
    "large-transactions-with-faults": partial(update_many_rows, seconds=10),
}
