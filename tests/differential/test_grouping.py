"""Names, types and digits of values after grouping, windows and common tables."""

import pytest

from tests.cluster.harness import query as run_query
from tests.differential.outcome import connect, execute


@pytest.fixture
def connection(cluster, database):
    with connect(cluster.mysql_ports[0]) as raw_connection:
        raw_connection.select_db(database)
        run_query(raw_connection, "CREATE REFERENCE TABLE t (id INT PRIMARY KEY)")
        run_query(raw_connection, "INSERT INTO t VALUES (1)")
        yield raw_connection


@pytest.mark.parametrize(
    ("query", "expected_row"),
    [
        ("SELECT id a, id b FROM t GROUP BY a, b WITH ROLLUP", (b"1", None)),
        ("SELECT SUM(n) + 1 n FROM (SELECT 1 n FROM t) d GROUP BY d.n HAVING n > 1", (b"2",)),
    ],
)
def test_grouping_distinguishes_names_of_one_expression(query, expected_row, connection):
    outcome = execute(connection, query)
    assert not outcome.error
    assert expected_row in outcome.rows, f"{expected_row} is not in {outcome.rows}"


@pytest.mark.parametrize(
    "query",
    [
        "SELECT e FROM levels GROUP BY e WITH ROLLUP HAVING e = 1",
        "SELECT m FROM (SELECT MAX(e) m FROM levels GROUP BY id) d ORDER BY m LIMIT 1",
    ],
)
def test_enum_keeps_its_number_after_grouping(query, connection):
    for statement in (
        "CREATE TABLE levels (id INT PRIMARY KEY, e ENUM('low', 'high'))",
        "INSERT INTO levels VALUES (1, 'low'), (2, 'high')",
    ):
        assert not execute(connection, statement).error
    outcome = execute(connection, query)
    assert not outcome.error
    assert outcome.rows == [(b"low",)], f"the rows are {outcome.rows}"


def test_references_to_a_common_table_have_equal_sums(connection):
    columns = "id INT PRIMARY KEY, seller INT, item INT, amount DOUBLE, KEY (seller, item)"
    for statement in (
        f"CREATE REFERENCE TABLE sales ({columns})",
        "INSERT INTO sales VALUES (1, 1, 3, 0.1), (2, 1, 2, 0.2), (3, 1, 1, 0.3)",
    ):
        assert not execute(connection, statement).error
    outcome = execute(
        connection,
        "WITH r AS (SELECT seller, SUM(amount) total FROM sales GROUP BY seller) "
        "SELECT seller FROM r WHERE seller = 1 AND total = (SELECT MAX(total) FROM r)",
    )
    assert not outcome.error
    assert outcome.rows, "the only seller does not have the highest total"


def test_quotient_equals_its_own_window_average(connection):
    outcome = execute(connection, "SELECT id / 3 = AVG(id / 3) OVER (PARTITION BY id) FROM t")
    assert not outcome.error
    assert outcome.rows == [(b"1",)], "the operands have different digits"


@pytest.mark.parametrize(
    "condition",
    [
        "id / 3 - MAX(id / 3) OVER () > 0",
        "COALESCE(AVG(id), 0) <> MAX(COALESCE(AVG(id), 0)) OVER ()",
    ],
)
def test_nested_quotient_equals_its_window_value(condition, connection):
    assert not execute(connection, "INSERT INTO t (id) VALUES (2), (4)").error
    outcome = execute(connection, f"SELECT {condition} FROM t")
    assert not outcome.error
    assert set(outcome.rows) == {(b"0",)}, "the operands have different digits"
