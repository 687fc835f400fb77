"""Shows that MySQL contradicts itself where the differential test avoids or repeats a statement."""

import pytest

from tests.differential.binary_protocol import Parameter
from tests.differential.outcome import Statement, connect, execute
from tests.differential.runner import (
    compare_with_each_item,
    execute_for_each_row,
    move_condition_to_select_list,
)


@pytest.fixture(scope="module")
def mysql(mysql_port):
    with connect(mysql_port) as connection:
        for sql in (
            "CREATE DATABASE reference_faults",
            "USE reference_faults",
            "CREATE TABLE t (id INT PRIMARY KEY, n TINYINT, u DECIMAL(5,0) UNSIGNED, day DATE)",
            "INSERT INTO t VALUES (1, NULL, 0, 20240101), (2, -7, 1, 20240102), "
            "(3, NULL, 2, 20240103)",
        ):
            assert not execute(connection, sql).error
        yield connection


def test_an_earlier_row_overwrites_a_temporal_literal(mysql):
    statement = Statement("SELECT id, IFNULL(n, TIME'12:30:45') FROM t")
    rows = execute(mysql, statement.sql).rows
    assert rows[2] == (b"3", b"-7:30:45")
    assert execute_for_each_row(mysql, statement, rows).rows[2] == (b"3", b"12:30:45")


def test_where_returns_a_row_for_which_its_condition_is_false(mysql):
    sql = "SELECT id FROM t WHERE u <= -0.4"
    assert execute(mysql, sql).rows == [(b"1",)]
    assert execute(mysql, move_condition_to_select_list(sql)).rows == []


def test_a_partly_converted_range_ignores_its_upper_bound(mysql):
    assert len(execute(mysql, "SELECT id FROM t WHERE day BETWEEN 1 AND '2024-01-01'").rows) == 3


def test_a_partly_converted_list_misses_its_valid_item(mysql):
    sql = "SELECT c FROM (SELECT day c FROM t) t WHERE c IN (1, 20240101) /* DATE */"
    assert execute(mysql, sql).rows == []
    assert execute(mysql, compare_with_each_item(sql)).rows == [(b"2024-01-01",)]


def test_a_time_parameter_loses_its_sign_as_a_number(mysql):
    sql = "SELECT CAST(? AS SIGNED), CAST(TIME'-01:30:00' AS SIGNED)"
    assert execute(mysql, sql, [Parameter("TIME", "-01:30:00")]).rows == [(b"13000", b"-13000")]
