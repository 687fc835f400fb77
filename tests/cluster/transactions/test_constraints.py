"""Constraints that span partitions hold under concurrent writers while a leaf fails."""

import contextlib
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest

from tests.cluster.harness import RETRYABLE_ERROR, query, wait_until

WORKER_COUNT = 6
DUPLICATE_ENTRY = 1062
ROW_IS_REFERENCED = 1451
NO_REFERENCED_ROW = 1452
CHECK_VIOLATED = 3819

SCHEMA = [
    "CREATE TABLE account (id INT PRIMARY KEY, email VARCHAR(20) UNIQUE, region INT, "
    "KEY (region) GLOBAL)",
    "CREATE TABLE wallet (id INT PRIMARY KEY, owner INT NOT NULL, balance INT CHECK (balance >= 0),"
    " SHARD KEY (owner))",
    "CREATE TABLE parent (id INT PRIMARY KEY)",
    "CREATE TABLE restricted (id INT PRIMARY KEY, parent_id INT, "
    "FOREIGN KEY (parent_id) REFERENCES parent (id))",
    "CREATE TABLE cascaded (id INT PRIMARY KEY, parent_id INT, "
    "FOREIGN KEY (parent_id) REFERENCES parent (id) ON DELETE CASCADE ON UPDATE CASCADE)",
    "CREATE TABLE nulled (id INT PRIMARY KEY, parent_id INT UNIQUE, "
    "FOREIGN KEY (parent_id) REFERENCES parent (id) ON DELETE SET NULL ON UPDATE SET NULL)",
    "CREATE TABLE ticket (id INT AUTO_INCREMENT PRIMARY KEY, token BIGINT)",
    "CREATE TABLE counter (name VARCHAR(20) UNIQUE, total INT)",
]
WALLET_COUNT = 40
INITIAL_BALANCE = 20
CHILD_TABLES = ("restricted", "cascaded", "nulled")


class Worker:
    """Runs random statements through one connection, and records the acknowledged ones."""

    def __init__(self, cluster, index):
        self.connection = cluster.connect(index % len(cluster.mysql_ports), database="shop")
        self.random = random.Random(index)
        self.step_count = 0
        self.tickets = {}
        self.increment_count = 0

    def execute(self, sql, *allowed_errors):
        """Returns the cursor, or None after a retryable or allowed error."""
        cursor = self.connection.cursor()
        try:
            cursor.execute(sql)
        except pymysql.MySQLError as error:
            if error.args[0] not in (RETRYABLE_ERROR, *allowed_errors):
                raise AssertionError(sql) from error
            return None
        return cursor

    def change_account(self):
        key, region = self.random.randrange(40), self.random.randrange(4)
        email = f"'{self.random.choice('aA')}{self.random.randrange(30)}'"
        statements = [
            f"INSERT INTO account VALUES ({key}, {email}, {region})",
            f"REPLACE INTO account VALUES ({key}, {email}, {region})",
            f"UPDATE account SET email = {email}, region = {region} WHERE id = {key}",
            f"UPDATE account SET id = {key} WHERE email = {email}",
            f"DELETE FROM account WHERE email = {email}",
        ]
        self.execute(self.random.choice(statements), DUPLICATE_ENTRY)

    def change_wallets(self):
        source, target = self.random.sample(range(WALLET_COUNT), 2)
        self.execute(f"UPDATE wallet SET owner = {target} WHERE id = {source}")
        # The first condition uses the global index of the primary key, and the second a scan.
        key = self.random.choice(["id", "id + 0"])
        self.execute(
            f"UPDATE wallet SET balance = balance + IF(id = {source}, -15, 15) "
            f"WHERE {key} IN ({source}, {target})",
            CHECK_VIOLATED,
        )

    def change_references(self):
        key, other = self.random.randrange(30), self.random.randrange(30)
        child = self.random.choice(CHILD_TABLES)
        statements = [
            f"INSERT IGNORE INTO parent VALUES ({key})",
            f"DELETE FROM parent WHERE id = {key}",
            f"UPDATE parent SET id = {other} WHERE id = {key}",
            f"REPLACE INTO {child} VALUES ({key}, {other})",
            f"UPDATE {child} SET parent_id = {other} WHERE id = {key}",
            f"UPDATE {child} SET id = {other} WHERE id = {key}",
            f"DELETE FROM restricted WHERE parent_id = {key}",
        ]
        self.execute(
            self.random.choice(statements), DUPLICATE_ENTRY, ROW_IS_REFERENCED, NO_REFERENCED_ROW
        )

    def insert_ticket(self):
        token = self.random.getrandbits(60)
        if self.tickets and self.random.random() < 0.1:
            key = max(self.tickets) + self.random.randrange(1, 50)
            cursor = self.execute(f"INSERT INTO ticket VALUES ({key}, {token})", DUPLICATE_ENTRY)
        else:
            cursor = self.execute(f"INSERT INTO ticket (token) VALUES ({token})")
        if cursor:
            self.tickets[cursor.lastrowid] = token

    def increment_counter(self):
        name = self.step_count // 20
        if self.execute(
            f"INSERT INTO counter VALUES ('{name}', 1) ON DUPLICATE KEY UPDATE total = total + 1"
        ):
            self.increment_count += 1

    def run(self, stop):
        steps = [
            self.change_account,
            self.change_wallets,
            self.change_references,
            self.change_references,
            self.insert_ticket,
            self.increment_counter,
        ]
        with self.connection:
            while not stop.is_set():
                self.random.choice(steps)()
                self.step_count += 1


@contextlib.contextmanager
def run_workers(workers):
    """Yields a function that waits until the workers have made a number of further steps."""
    stop = threading.Event()
    with ThreadPoolExecutor(len(workers)) as pool:
        futures = [pool.submit(worker.run, stop) for worker in workers]

        def count_steps():
            for future in futures:
                if future.done():
                    future.result()
            return sum(worker.step_count for worker in workers)

        def wait_for_steps(step_count):
            target = count_steps() + step_count
            wait_until(lambda: count_steps() >= target, f"{step_count} steps")

        try:
            yield wait_for_steps
        finally:
            stop.set()
    for future in futures:
        future.result()


def check_accounts(connection):
    accounts = query(connection, "SELECT id, email, region FROM account")
    emails = {email.lower(): key for key, email, _ in accounts}
    assert len(emails) == len(accounts) > 0
    for email in (f"a{number}" for number in range(30)):
        found = query(connection, "SELECT id FROM account WHERE email = %s", [email])
        assert found == ([(emails[email],)] if email in emails else [])
    for region in range(4):
        found = query(connection, "SELECT id FROM account WHERE region = %s", [region])
        assert sorted(found) == sorted((key,) for key, _, other in accounts if other == region)


def check_references(connection):
    parents = {None, *(key for (key,) in query(connection, "SELECT id FROM parent"))}
    for child in CHILD_TABLES:
        assert {key for (key,) in query(connection, f"SELECT parent_id FROM {child}")} <= parents


def test_constraints_hold_under_concurrency_and_failover(start_cluster):
    cluster = start_cluster(partitions=16, threads=1)
    with cluster.connect() as connection:
        for statement in ["CREATE DATABASE shop", "USE shop", *SCHEMA]:
            query(connection, statement)
        wallets = ", ".join(f"({key}, {key}, {INITIAL_BALANCE})" for key in range(WALLET_COUNT))
        query(connection, f"INSERT INTO wallet VALUES {wallets}")

    workers = [Worker(cluster, index) for index in range(WORKER_COUNT)]
    with run_workers(workers) as wait_for_steps:
        wait_for_steps(1500)
        cluster.kill_node("leaf-0")
        wait_until(
            lambda: cluster.get_node("leaf-0")["primary_count"] == 0, "the promotion of replicas"
        )
        wait_for_steps(1500)
        cluster.start_node("leaf-0")
        cluster.wait_until_redundant()
        wait_for_steps(500)

    with cluster.connect(database="shop") as connection:
        check_accounts(connection)
        check_references(connection)
        wallets = query(connection, "SELECT id, balance FROM wallet")
        assert sorted(key for key, _ in wallets) == list(range(WALLET_COUNT))
        assert sum(balance for _, balance in wallets) == WALLET_COUNT * INITIAL_BALANCE
        assert min(balance for _, balance in wallets) >= 0
        tickets = sorted(ticket for worker in workers for ticket in worker.tickets.items())
        assert query(connection, "SELECT id, token FROM ticket ORDER BY id") == tickets
        counters = query(connection, "SELECT name, total FROM counter")
        assert len(dict(counters)) == len(counters)
        assert sum(dict(counters).values()) == sum(worker.increment_count for worker in workers)


def test_auto_increment_outlives_a_lost_pair(start_cluster):
    cluster = start_cluster(partitions=16, threads=1)
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, "CREATE TABLE shop.ticket (id SMALLINT AUTO_INCREMENT PRIMARY KEY)")
        partner = cluster.get_node("leaf-0")["partner"]
        cluster.kill_node("leaf-0")
        cluster.kill_node(partner)
        # A write that is sent to a lost pair before the loss is known has an unknown outcome.
        with pytest.raises(pymysql.OperationalError, match="unavailable"):
            query(connection, "SELECT COUNT(*) FROM shop.ticket")
        identifiers = []
        for _ in range(200):
            with connection.cursor() as cursor:
                try:
                    cursor.execute("INSERT INTO shop.ticket VALUES (NULL)")
                    identifiers.append(cursor.lastrowid)
                except pymysql.OperationalError as error:
                    assert error.args[0] == RETRYABLE_ERROR
    # Only the rows that belong to the lost half of the partitions are refused.
    assert len(set(identifiers)) == len(identifiers) > 60


def test_statement_beyond_the_memory_limit_fails_alone(connection):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY)")
    query(connection, "INSERT INTO t VALUES " + ", ".join(f"({key})" for key in range(1000)))
    # The keys of a recursive UNION do not spill.
    anchor = "SELECT CAST(CONCAT(REPEAT(a.id, 1000), b.id) AS BINARY) FROM t a, t b"
    sql = f"WITH RECURSIVE r (text) AS ({anchor} UNION SELECT text FROM r) SELECT COUNT(*) FROM r"
    with pytest.raises(pymysql.OperationalError, match="bytes for buffered rows"):
        query(connection, sql)
    assert query(connection, "SELECT COUNT(*) FROM t") == [(1000,)]
