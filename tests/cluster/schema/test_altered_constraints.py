"""Constraints and defaults hold for the rows that ALTER TABLE changes."""

import pymysql
import pytest

from tests.cluster.harness import query


def test_padding_of_a_parent_key_leaves_no_orphan(connection):
    query(connection, "CREATE TABLE p (id INT PRIMARY KEY, k BINARY(4) UNIQUE)")
    query(connection, "CREATE TABLE c (k BINARY(4), FOREIGN KEY (k) REFERENCES p (k))")
    query(connection, "INSERT INTO p VALUES (1, 'abcd')")
    query(connection, "INSERT INTO c VALUES ('abcd')")
    with pytest.raises(pymysql.MySQLError, match="1833"):
        query(connection, "ALTER TABLE p MODIFY k BINARY(8)")
    assert query(connection, "SELECT p.id FROM c JOIN p USING (k)") == [(1,)]

    query(connection, "SET foreign_key_checks = 0")
    for table in "pc":
        query(connection, f"ALTER TABLE {table} MODIFY k BINARY(8)")
    assert query(connection, "SELECT p.id, LENGTH(k) FROM c JOIN p USING (k)") == [(1, 8)]


def test_wider_column_keeps_its_check(connection):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY, d DATETIME, CHECK (LENGTH(d) = 19))")
    query(connection, "INSERT INTO t VALUES (1, '2020-01-01')")
    with pytest.raises(pymysql.MySQLError, match="3819"):
        query(connection, "ALTER TABLE t MODIFY d DATETIME(3)")
    assert query(connection, "SELECT LENGTH(d) FROM t") == [(19,)]


def test_added_default_reads_another_added_column(connection):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY)")
    query(connection, "INSERT INTO t VALUES (1)")
    columns = "ADD z INT DEFAULT (y * 2), ADD y INT DEFAULT (id + 1) AFTER id"
    query(connection, f"ALTER TABLE t {columns}")
    assert query(connection, "SELECT z FROM t") == [(4,)]


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE TABLE p (k BIGINT PRIMARY KEY)",
        "CREATE TABLE p LIKE other",
        "CREATE TABLE p (PRIMARY KEY (k)) SELECT * FROM other",
        "RENAME TABLE other TO p",
    ],
)
def test_new_parent_must_match_the_keys_that_name_it(connection, statement):
    query(connection, "SET foreign_key_checks = 0")
    query(connection, "CREATE TABLE c (k INT, FOREIGN KEY (k) REFERENCES p (k))")
    query(connection, "CREATE TABLE other (k BIGINT PRIMARY KEY)")
    with pytest.raises(pymysql.MySQLError, match="3780"):
        query(connection, statement)
