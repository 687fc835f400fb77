"""Transactions that only add to counters share a row, and get the answers of ordinary updates."""

import random
from decimal import Decimal

import pymysql
import pytest

from tests.cluster.harness import query
from tests.differential.binary_protocol import Parameter, PreparedStatement

TRAINING_COUNT = 8
LOCK_WAIT_TIMEOUT = 1205
COLUMNS = (
    "id INT PRIMARY KEY, stock TINYINT NOT NULL, sold TINYINT UNSIGNED, state VARCHAR(8), "
    "balance DECIMAL(4,2), big BIGINT UNSIGNED, CHECK (balance > -50)"
)
ROWS = (
    "(1, 100, 3, 'open', 10.5, 5), (2, -120, NULL, 'open', 95, 9223372036854775800), "
    "(3, 5, 250, 'closed', -45, 18446744073709551610)"
)
UPDATES = [
    "UPDATE {table} SET stock = stock - {n} WHERE id = {id} AND stock >= {n}",
    "UPDATE {table} SET stock = {n} + stock WHERE id = {id} AND 90 > stock AND state = 'open'",
    "UPDATE {table} SET stock = stock - {n}, sold = sold + {n} WHERE id = {id} AND {n} <= stock",
    "UPDATE {table} SET balance = balance + {n}.25 WHERE id = {id} AND sold < 100",
    "UPDATE {table} SET balance = balance - {n} WHERE id = {id}",
    "UPDATE {table} SET stock = stock + {n}.5 WHERE id = {id}",
    "UPDATE {table} SET big = big + {n}, sold = sold - {n} WHERE id = {id}",
]


def get_outcome(connection, sql):
    """Returns the affected rows and the warnings, or the error number."""
    try:
        with connection.cursor() as cursor:
            return cursor.execute(sql), cursor._result.warning_count
    except pymysql.MySQLError as error:
        return error.args[0]


def run_transaction(connection, *statements):
    connection.begin()
    outcomes = [get_outcome(connection, sql) for sql in statements]
    connection.commit()
    return outcomes


@pytest.fixture
def sessions(start_cluster):
    """Two connections to one aggregator thread, which learns for both."""
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=4)
    with cluster.connect() as first, cluster.connect() as second:
        query(first, "CREATE DATABASE shop")
        for session in (first, second):
            session.select_db("shop")
            query(session, "SET innodb_lock_wait_timeout = 1")
        for table in ("item", "expected"):
            query(first, f"CREATE TABLE {table} ({COLUMNS})")
            query(first, f"INSERT INTO {table} VALUES {ROWS}")
        yield first, second


def test_increments_answer_like_ordinary_updates(sessions):
    connection, _ = sessions
    generator = random.Random(1)
    for _ in range(1500):
        steps = [
            (generator.choice(UPDATES), generator.randint(1, 4), generator.randint(-20, 20))
            for _ in range(2)
        ]
        # An autocommit statement never uses increments.
        expected = [
            get_outcome(connection, sql.format(table="expected", id=key, n=amount))
            for sql, key, amount in steps
        ]
        statements = [sql.format(table="item", id=key, n=amount) for sql, key, amount in steps]
        assert run_transaction(connection, *statements) == expected, statements
        rows = query(connection, "SELECT * FROM item ORDER BY id")
        assert rows == query(connection, "SELECT * FROM expected ORDER BY id"), statements


def test_checkouts_share_an_item_until_the_result_is_uncertain(sessions):
    first, second = sessions
    query(first, "CREATE TABLE line (item_id INT, FOREIGN KEY (item_id) REFERENCES item (id))")
    query(first, "UPDATE item SET stock = 44 WHERE id = 1")
    update = "UPDATE item SET stock = stock - {0}, balance = balance + 0.01 WHERE id = 1"
    update += " AND stock >= {0} AND state = 'open'"
    insert = "INSERT INTO line VALUES (1)"
    for _ in range(TRAINING_COUNT):
        assert run_transaction(first, update.format(1), insert) == [(1, 0), (1, 0)]
    first.begin()
    assert get_outcome(first, update.format(30)) == (1, 0)
    assert run_transaction(second, update.format(4), insert) == [(1, 0), (1, 0)]
    assert query(second, "SELECT stock FROM item WHERE id = 1") == [(32,)]
    assert run_transaction(second, update.format(3)) == [LOCK_WAIT_TIMEOUT]
    assert query(first, "SELECT stock, balance FROM item WHERE id = 1") == [(2, Decimal("10.60"))]
    first.commit()


@pytest.mark.parametrize("type_name", ["NEWDECIMAL", "VAR_STRING"])
def test_prepared_increments_share_a_row(sessions, type_name):
    def update_item(session):
        sql = "UPDATE item SET stock = stock + ?, balance = balance + ? * 2 WHERE id = ?"
        with PreparedStatement(session, sql) as statement:
            statement.execute([Parameter(type_name, text) for text in ("-1", "0.25", "1")])

    first, second = sessions
    for _ in range(TRAINING_COUNT):
        first.begin()
        update_item(first)
        first.commit()
    for session in sessions:
        session.begin()
        update_item(session)
    first.commit()
    second.commit()
    assert query(first, "SELECT stock, balance FROM item WHERE id = 1") == [(90, Decimal("15.50"))]


def test_adding_zero_to_a_shared_row_does_not_wait(sessions):
    sale = "UPDATE item SET stock = stock - 1 WHERE id = 1"
    fee = "UPDATE item SET big = big + {} WHERE id = 1"
    for _ in range(TRAINING_COUNT):
        run_transaction(sessions[0], sale, fee.format(1))
    for session in sessions:
        session.begin()
        assert get_outcome(session, sale) == (1, 0)
    for session in sessions:
        assert get_outcome(session, fee.format(0)) == (0, 0)
        session.commit()
    assert query(sessions[0], "SELECT stock, big FROM item WHERE id = 1") == [(90, 13)]


def test_failed_comparison_keeps_its_lock_under_repeatable_read(sessions):
    first, second = sessions
    query(first, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
    first.begin()
    update = "UPDATE item SET stock = stock - 6 WHERE id = 3 AND stock >= 6"
    assert get_outcome(first, update) == (0, 0)
    lock = "SELECT 1 FROM item WHERE id = 3 FOR UPDATE SKIP LOCKED"
    assert query(second, lock) == []
