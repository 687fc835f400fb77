"""Scenarios with schema changes, backups, rebalancing and writes to many partitions."""

from __future__ import annotations

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import pymysql

from tests.cluster.harness import RETRYABLE_ERROR, query
from tests.faults.experiment import Experiment
from tests.faults.history import DUPLICATE_KEY_ERROR, Kind, Observation, Operation
from tests.faults.injection import (
    hold_fault,
    inject_random_faults,
    make_master,
    retry_sql,
)

CLAIMANT_COUNT = 3


def change_schema(run: Experiment, seconds: float) -> None:
    """Builds and drops indexes and rewrites the tables that the clients write, during faults."""
    pair, master = run.choose_pair(), run.cluster.wait_for_master()
    accounts, payments = f"{run.database}.accounts", f"{run.database}.payments"
    with run.record(pair, [master]), ThreadPoolExecutor() as pool:
        run.expected.has_schema_changes = True
        faults = pool.submit(inject_random_faults, run, list(pair), master, seconds)
        last_write = "last_write CHAR(17) AS (CONCAT('w', HEX(RIGHT(write_ids, 8)))) STORED"
        retry_sql(run, f"ALTER TABLE {accounts} ADD COLUMN {last_write}")
        retry_sql(run, f"CREATE FULLTEXT INDEX words ON {accounts} (last_write)")
        round_count = 0
        while not round_count or not faults.done():
            round_count += 1
            for sql in (
                f"CREATE UNIQUE INDEX by_id_{round_count} ON {payments} (id)",
                f"CREATE INDEX by_balance_{round_count} ON {accounts} (balance)",
                f"ALTER TABLE {accounts} MODIFY balance DECIMAL(12, 0) NOT NULL DEFAULT 0",
                f"ALTER TABLE {accounts} ADD COLUMN token CHAR(36) DEFAULT (uuid())",
                f"ALTER TABLE {accounts} DROP COLUMN token, MODIFY balance INT NOT NULL DEFAULT 0",
            ):
                retry_sql(run, sql)
                if "ADD COLUMN" in sql:
                    token = f"SELECT token FROM {accounts} WHERE id = {run.plan.others[0]}"
                    for aggregator in run.healthy_aggregators:
                        expect_value(run, aggregator, token)
            if round_count > 1:
                retry_sql(run, f"DROP INDEX by_id_{round_count - 1} ON {payments}")
                retry_sql(run, f"DROP INDEX by_balance_{round_count - 1} ON {accounts}")
        faults.result()
    run.result.figures["schema_change_count"] = 7 * round_count
    check_indexes(run, f"by_id_{round_count}", f"by_balance_{round_count}")


def change_keys(run: Experiment, seconds: float, has_faults: bool, is_primary: bool) -> None:
    """Replaces primary keys, or validates foreign keys, of the tables that the clients write."""
    pair, master = run.choose_pair(), run.cluster.wait_for_master()
    accounts, payments = f"{run.database}.accounts", f"{run.database}.payments"
    statements = [
        f"ALTER TABLE {payments} ADD CONSTRAINT payer FOREIGN KEY (account)"
        f" REFERENCES {accounts} (id)",
        f"ALTER TABLE {payments} DROP FOREIGN KEY payer",
    ]
    if is_primary:
        statements = [
            f"ALTER TABLE {payments} DROP PRIMARY KEY, ADD PRIMARY KEY (id, account)",
            f"ALTER TABLE {accounts} MODIFY id DECIMAL(10, 0)",
            f"ALTER TABLE {payments} DROP PRIMARY KEY, ADD PRIMARY KEY (account, id)",
            f"ALTER TABLE {accounts} MODIFY id INT",
        ]
    # A converted shard key puts each row into another partition.
    keys = run.find_keys(pair) | run.find_keys(pair, "DECIMAL" if is_primary else None)
    with run.record(pair, [master] if has_faults else []), ThreadPoolExecutor() as pool:
        run.expected.has_schema_changes = True
        if has_faults:
            run.expected.affected_keys = keys
            end = pool.submit(inject_random_faults, run, list(pair), master, seconds)
        else:
            run.expected.affected_keys = ()
            end = pool.submit(time.sleep, seconds)
        change_count = 0
        while not end.done():
            for sql in statements:
                retry_sql(run, sql)
                change_count += 1
        end.result()
    run.result.figures["schema_change_count"] = change_count


def expect_value(run: Experiment, aggregator: str, sql: str) -> None:
    """`sql` needs an acknowledged schema change, and must give a non-empty value at once."""
    try:
        rows = run.cluster.run_sql(aggregator, sql)
    except pymysql.MySQLError as error:
        run.report("schema change not visible", f"{aggregator}: {error}")
        return
    if not rows or not rows[0][0]:
        run.report("value missing after a schema change", f"{aggregator}: {sql}")


def miss_schema_change(run: Experiment) -> None:
    """An aggregator misses a new table, and returns when there is no master to ask."""
    cluster = run.cluster
    master, (stale,) = cluster.wait_for_master(), run.choose_children(1)
    table = f"{run.database}.missed"
    run.run_sql("SET GLOBAL auto_master_election = OFF")
    with run.record(aggregators=[master, stale]):
        cluster.kill_nodes([stale])
        run.run_sql(f"CREATE TABLE {table} (id INT PRIMARY KEY)")
        run.run_sql(f"INSERT INTO {table} VALUES (1)")
        cluster.kill_nodes([master])
        cluster.start_node(stale)
        expect_value(run, stale, f"SELECT id FROM {table}")
        make_master(cluster, run.healthy_aggregators[0])
        cluster.start_node(master)
    run.run_sql("SET GLOBAL auto_master_election = ON")


def check_indexes(run: Experiment, payment_index: str, balance_index: str) -> None:
    accounts, payments = f"{run.database}.accounts", f"{run.database}.payments"
    expected_ids = run.final_state.payment_ids
    id_list = ",".join(f"'{payment_id}'" for payment_id in expected_ids)
    sql = f"SELECT id FROM {payments} FORCE INDEX ({payment_index}) WHERE id IN ({id_list})"
    if sorted(row[0] for row in run.run_sql(sql)) != expected_ids:
        run.report("index differs from table", f"{payment_index} of {payments}")
    by_table, by_index = (
        sorted(run.run_sql(f"SELECT id, balance FROM {accounts} {clause} WHERE balance > -1000000"))
        for clause in ("FORCE INDEX (PRIMARY)", f"FORCE INDEX ({balance_index})")
    )
    if by_table != by_index:
        run.report("index differs from table", f"{balance_index} of {accounts}")
    expected = sorted(
        run.run_sql(
            f"SELECT id, CONCAT('w', HEX(RIGHT(write_ids, 8))) FROM {accounts}"
            " WHERE write_ids <> ''"
        )
    )
    words = {word for _, word in expected[:200]}  # A longer search needs more memory.
    expected = [row for row in expected if row[1] in words]
    match = f"MATCH (last_write) AGAINST ('{' '.join(words)}')"
    if sorted(run.run_sql(f"SELECT id, last_write FROM {accounts} WHERE {match}")) != expected:
        run.report("index differs from table", f"words of {accounts}")


def rebalance(run: Experiment, fault_seconds: float) -> None:
    """Moves all partitions off a pair and back, for at least `fault_seconds` of faults."""
    pair, master = run.choose_pair(), run.cluster.wait_for_master()
    names = ", ".join(f"'{leaf}'" for leaf in pair)
    with run.record(pair, [master] if fault_seconds else []), ThreadPoolExecutor() as pool:
        keys = run.find_keys(pair)
        faults = pool.submit(inject_random_faults, run, list(pair), master, fault_seconds)
        round_count = 0
        while not round_count or not faults.done():
            round_count += 1
            for sql in (f"REMOVE LEAF {names}", f"ADD LEAF {names}", "REBALANCE PARTITIONS"):
                retry_sql(run, sql)
                # The partitions that return to the pair need not be those that left it.
                keys |= run.find_keys(pair)
        faults.result()
        run.expected.affected_keys = keys if fault_seconds else ()
    run.result.figures["rebalance_count"] = 2 * round_count


def restore_redundancy_elsewhere(run: Experiment) -> None:
    """The copies go to other pairs, and then the survivor is lost too."""
    cluster, pair = run.cluster, run.choose_pair()
    with run.record(pair):
        cluster.kill_nodes(pair[:1])
        hold_fault(run, 1)
        run.run_sql("RESTORE REDUNDANCY")
        cluster.wait_until_redundant()
        cluster.kill_nodes(pair[1:])
        hold_fault(run, 1)
        cluster.start_nodes(pair)
        cluster.wait_until_healthy()
        run.run_sql("REBALANCE PARTITIONS")


def back_up(run: Experiment, seconds: float) -> None:
    """A restored backup joins the history as one read, made while the BACKUP statement ran."""
    pair, master = run.choose_pair(), run.cluster.wait_for_master()
    with run.record(pair, [master]), ThreadPoolExecutor() as pool:
        faults = pool.submit(inject_random_faults, run, list(pair), master, seconds)
        keys = (*run.plan.monitored, *itertools.chain(*run.plan.groups))
        backup_count = 0
        while not faults.done():
            backup_count += 1
            name = f"{run.database}_{backup_count}"
            start = time.monotonic()
            retry_sql(run, f"BACKUP DATABASE {run.database} TO '{name}'")
            read = Operation(Kind.READ, keys, run.healthy_aggregators[0], start, time.monotonic())
            retry_sql(run, f"RESTORE DATABASE {name} FROM '{name}'")
            rows = retry_sql(run, f"SELECT id, write_ids FROM {name}.accounts WHERE id IN {keys}")
            read.observations = tuple(Observation.from_list(*row) for row in rows)
            run.add_operation(read)
            total = retry_sql(run, f"SELECT COUNT(*), SUM(balance) FROM {name}.accounts")
            if total != retry_sql(run, f"SELECT COUNT(*), 0 FROM {run.database}.accounts"):
                run.report("inconsistent backup", f"{name} has the count and balance {total}")
            retry_sql(run, f"DROP DATABASE {name}")
        faults.result()
    run.result.figures["backup_count"] = backup_count


def back_up_in_parallel(run: Experiment, seconds: float) -> None:
    """All aggregators read and write the files, including the master, which fails."""
    with run.cluster.share_backup_directory():
        back_up(run, seconds)


def write_reference_and_unique_rows(run: Experiment, seconds: float) -> None:
    """Clients of different aggregators compete for unique values, and update a reference row."""
    cluster, pair, master = run.cluster, run.choose_pair(), run.cluster.wait_for_master()
    counter, users = f"{run.database}.counter", f"{run.database}.users"
    with run.record(pair, [master]), ThreadPoolExecutor() as pool:
        run.run_sql(f"CREATE REFERENCE TABLE {counter} (id INT PRIMARY KEY, value INT)")
        run.run_sql(f"INSERT INTO {counter} VALUES (0, 0)")
        run.run_sql(f"CREATE TABLE {users} (id INT PRIMARY KEY, email INT UNIQUE)")
        faults = pool.submit(inject_random_faults, run, list(pair), master, seconds)

        def claim_emails(index: int) -> list[tuple[int, int]]:
            aggregator = run.healthy_aggregators[index % len(run.healthy_aggregators)]
            rows = []
            with cluster.connect(cluster.aggregators.index(aggregator)) as connection:
                while not faults.done():
                    email = int(100 * (time.monotonic() - run.fault_time))
                    row = (CLAIMANT_COUNT * email + index, email)
                    try:
                        query(connection, f"INSERT INTO {users} VALUES {row}")
                        rows.append(row)
                    except pymysql.MySQLError as error:
                        if error.args[0] not in (DUPLICATE_KEY_ERROR, RETRYABLE_ERROR):
                            raise
                    time.sleep(0.005)
            return rows

        claims = pool.map(claim_emails, range(CLAIMANT_COUNT))
        update_count = 0
        while not faults.done():
            retry_sql(run, f"UPDATE {counter} SET value = value + 1")
            update_count += 1
            # The join reads the copy of the row in every partition.
            copies = retry_sql(
                run,
                f"SELECT DISTINCT value FROM {run.database}.accounts AS account"
                f" JOIN {counter} AS counter ON counter.id = account.id * 0",
            )
            if copies != [(update_count,)]:
                run.report("reference copies differ", f"{copies}, expected {update_count}")
        faults.result()
        expected_rows = sorted(itertools.chain(*claims))
    if len({email for _, email in expected_rows}) != len(expected_rows):
        run.report("unique value accepted twice", users)
    if difference := set(run.run_sql(f"SELECT id, email FROM {users}")) ^ set(expected_rows):
        run.report("rows differ from the acknowledged inserts", f"{users}: {difference}")
    run.result.figures.update(reference_updates=update_count, unique_rows=len(expected_rows))
