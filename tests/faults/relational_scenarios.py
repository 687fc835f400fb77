"""Runs relational clients beside the common workload, and checks their tables afterwards."""

from __future__ import annotations

import contextlib
import itertools
import random
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from functools import partial

from tests.cluster.harness import query
from tests.faults.experiment import Experiment
from tests.faults.history import Kind, Outcome
from tests.faults.injection import inject_random_faults, repeat_steps
from tests.faults.relational_client import ALL_CHECKS, TABLES, RelationalClient, draw_statement
from tests.faults.safety_checks import check_applied_counts

STEPS = (
    [RelationalClient.change_rows] * 5
    + [RelationalClient.check_snapshot] * 2
    + [RelationalClient.issue_invoice] * 3
)


class RelationalWorkload:
    def __init__(self, run: Experiment):
        self._run = run
        self._clients: list[RelationalClient] = []

    @contextlib.contextmanager
    def run_clients(self, aggregators: Sequence[str]) -> Iterator[None]:
        """Use it inside `record`."""
        run, steps = self._run, []
        for table in TABLES:
            run.run_sql(f"CREATE TABLE {run.database}.{table}")
        for step, aggregator in zip(STEPS, itertools.cycle(aggregators)):
            self._clients.append(run.create_client_of_type(RelationalClient, aggregator))
            generator = random.Random(run.random.random())
            steps.append(partial(step, self._clients[-1], generator, run.plan.groups[0]))
        with repeat_steps(steps, 0.01):
            yield

    def check_tables(self) -> None:
        """Call it after `record`."""
        run = self._run
        with run.cluster.connect(database=run.database) as connection:
            invoice_counts = Counter(row[0] for row in query(connection, "SELECT id FROM invoices"))
            for check, template in ALL_CHECKS.items():
                template = template.replace("= ?", "IN (#)")
                if rows := query(
                    connection, draw_statement(template, run.random, run.plan.groups[0])
                ):
                    run.report(check, f"{rows} in the final state")
        operations = [operation for client in self._clients for operation in client.operations]
        violations = [violation for client in self._clients for violation in client.violations]
        for operation in operations:
            if operation.kind == Kind.INVOICE:
                violations += check_applied_counts(operation, [invoice_counts[operation.write_id]])
        run.result.violations += violations
        run.result.figures["invoice_count"] = invoice_counts.total()
        run.result.figures["relational_count"] = sum(
            operation.kind == Kind.RELATIONAL and operation.outcome == Outcome.OK
            for operation in operations
        )


def change_related_rows(run: Experiment, seconds: float) -> None:
    pair, master = run.choose_pair(), run.cluster.wait_for_master()
    workload = RelationalWorkload(run)
    with run.record(pair, [master]), workload.run_clients([*run.healthy_aggregators[:2], master]):
        time.sleep(2)
        inject_random_faults(run, list(pair), master, seconds)
    workload.check_tables()
