"""The binary log and channels carry the definitions of routines, and the rows that they write."""

from tests.cluster.binary_log.replica import assert_equal_rows, wait_for_replica
from tests.cluster.harness import query

CHANGES = (
    "CREATE TABLE t (id INT PRIMARY KEY, note TEXT)",
    "SET sql_mode = 'ANSI_QUOTES,ONLY_FULL_GROUP_BY,ERROR_FOR_DIVISION_BY_ZERO'",
    'CREATE FUNCTION next_id() RETURNS INT READS SQL DATA RETURN (SELECT COUNT(*) FROM "t")',
    "SET sql_mode = DEFAULT",
    "CREATE PROCEDURE add_row() BEGIN DECLARE id INT DEFAULT next_id();"
    " INSERT INTO t VALUES (id, UUID()); END",
    "CREATE PROCEDURE unused() DO 1",
    *["CALL add_row()"] * 3,
    "ALTER PROCEDURE add_row SQL SECURITY INVOKER COMMENT 'adds a row'",
    "DROP PROCEDURE unused",
    "CREATE SQL SECURITY INVOKER VIEW v AS SELECT id FROM t",
)
DEFINITIONS = (
    "SELECT ROUTINE_NAME, ROUTINE_DEFINITION, SECURITY_TYPE, SQL_MODE, ROUTINE_COMMENT"
    " FROM information_schema.ROUTINES WHERE ROUTINE_SCHEMA = DATABASE() ORDER BY 1"
)


def assert_changes_are_replicated(source, replica, database):
    for statement in CHANGES:
        query(source, statement)
    wait_for_replica(replica, source)
    assert_equal_rows(source, replica, database)
    assert len(query(source, DEFINITIONS)) == 2
    assert query(replica, DEFINITIONS) == query(source, DEFINITIONS)
    assert "SQL SECURITY INVOKER" in query(replica, "SHOW CREATE VIEW v")[0][1]


def test_a_mysql_replica_gets_routines(connection, replica, database):
    assert_changes_are_replicated(connection, replica, database)


def test_a_channel_applies_routines(connection, source, database):
    assert_changes_are_replicated(source, connection, database)
