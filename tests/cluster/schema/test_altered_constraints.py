"""Constraints and defaults hold for the rows that ALTER TABLE changes."""

import contextlib

import pymysql

from tests.cluster.harness import query
from tests.known_bugs import assert_known_bug_fixed, known_bug


@known_bug("a kept foreign key is validated only if its collation changes")
def test_padding_of_a_parent_key_leaves_no_orphan(connection):
    query(connection, "CREATE TABLE p (id INT PRIMARY KEY, k BINARY(4) UNIQUE)")
    query(connection, "CREATE TABLE c (k BINARY(4), FOREIGN KEY (k) REFERENCES p (k))")
    query(connection, "INSERT INTO p VALUES (1, 'abcd')")
    query(connection, "INSERT INTO c VALUES ('abcd')")
    with contextlib.suppress(pymysql.MySQLError):
        query(connection, "ALTER TABLE p MODIFY k BINARY(8)")
    rows = query(connection, "SELECT p.id FROM c JOIN p USING (k)")
    assert_known_bug_fixed(rows == [(1,)], "the child has no parent")


@known_bug("a change in place does not validate existing checks")
def test_wider_column_keeps_its_check(connection):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY, d DATETIME, CHECK (LENGTH(d) = 19))")
    query(connection, "INSERT INTO t VALUES (1, '2020-01-01')")
    with contextlib.suppress(pymysql.MySQLError):
        query(connection, "ALTER TABLE t MODIFY d DATETIME(3)")
    rows = query(connection, "SELECT LENGTH(d) FROM t")
    assert_known_bug_fixed(rows == [(19,)], f"the lengths {rows} violate the check")


@known_bug("new columns are computed by id, not by position")
def test_added_default_reads_another_added_column(connection):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY)")
    query(connection, "INSERT INTO t VALUES (1)")
    columns = "ADD z INT DEFAULT (y * 2), ADD y INT DEFAULT (id + 1) AFTER id"
    query(connection, f"ALTER TABLE t {columns}")
    rows = query(connection, "SELECT z FROM t")
    assert_known_bug_fixed(rows == [(4,)], f"z is {rows}, expected 4")
