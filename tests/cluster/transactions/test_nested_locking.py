"""The locks of subqueries, derived tables, common tables and views."""

import pytest

from tests.cluster.harness import query
from tests.cluster.transactions.test_locking import LOCK_NOT_AVAILABLE, get_error_number


@pytest.fixture
def transactions(cluster, database):
    with (
        cluster.connect(database=database, autocommit=False) as first,
        cluster.connect(database=database, autocommit=False) as second,
    ):
        query(first, "CREATE TABLE queues (id INT PRIMARY KEY)")
        query(first, "CREATE TABLE jobs (id INT PRIMARY KEY, queue INT)")
        query(first, "CREATE VIEW all_jobs AS SELECT id FROM jobs")
        query(first, "INSERT INTO queues VALUES (1)")
        query(first, "INSERT INTO jobs VALUES (1, 1), (2, 1)")
        first.commit()
        query(second, "SET innodb_lock_wait_timeout = 1")
        yield first, second


@pytest.mark.parametrize("clause", ["FOR SHARE", "FOR UPDATE OF j"])
def test_outer_clause_keeps_that_of_a_derived_table(transactions, clause):
    sql = (
        "SELECT j.id FROM (SELECT * FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) j"
        f" JOIN queues q ON q.id = j.queue {clause}"
    )
    assert [query(connection, sql) for connection in transactions] == [[(1,)], [(2,)]]


@pytest.mark.parametrize(
    ("inner", "outer", "expected"),
    [("FOR UPDATE", "", LOCK_NOT_AVAILABLE), ("", "FOR UPDATE SKIP LOCKED", 0)],
)
def test_only_its_own_clause_locks_the_steps_of_a_recursion(transactions, inner, outer, expected):
    first, second = transactions
    query(
        first,
        "WITH RECURSIVE chain AS (SELECT id FROM jobs WHERE id = 1 UNION ALL SELECT j.id"
        f" FROM chain JOIN jobs j ON j.id = chain.id + 1 {inner}) SELECT * FROM chain {outer}",
    )
    sql = "SELECT id FROM jobs WHERE id = 2 FOR SHARE NOWAIT"
    assert get_error_number(second, sql) == expected


def test_alias_does_not_name_a_table_inside_a_view(transactions):
    first, second = transactions
    query(first, "SELECT * FROM queues AS jobs JOIN all_jobs USING (id) FOR UPDATE OF jobs")
    assert get_error_number(second, "SELECT id FROM jobs FOR UPDATE NOWAIT") == 0


@pytest.mark.parametrize(("mode", "expected"), [("WRITE", LOCK_NOT_AVAILABLE), ("ONLY", 0)])
def test_subquery_of_an_assignment_locks_in_a_writing_transaction(transactions, mode, expected):
    first, second = transactions
    query(first, f"START TRANSACTION READ {mode}")
    query(first, "SET @queue = (SELECT queue FROM jobs WHERE id = 1)")
    assert get_error_number(second, "SELECT id FROM jobs FOR UPDATE NOWAIT") == expected
