"""The statements of administration tools, proxies and reports have MySQL's results."""

import contextlib

import pymysql
import pytest

from tests.cluster.harness import HOST, query
from tests.differential.outcome import connect, execute

SESSION_STATE_CHANGED = 0x4000
# One statement on each line. "LOGIN name" continues in a new session of that account, and
# "RESUME name" in its last one.
SCRIPTS = {
    "roles": """
        CREATE TABLE t (id INT PRIMARY KEY)
        CREATE ROLE r_read, r_write, r_both
        CREATE ROLE r_read
        GRANT SELECT ON tools.* TO r_read
        GRANT INSERT ON tools.t TO r_write
        GRANT r_read, r_write TO r_both
        GRANT r_both TO r_read
        CREATE USER u_a DEFAULT ROLE r_read
        CREATE USER u_b
        CREATE USER u_c DEFAULT ROLE r_missing
        GRANT r_missing TO u_a
        GRANT r_read TO u_missing
        GRANT r_both TO u_a WITH ADMIN OPTION
        SET DEFAULT ROLE r_write TO u_b
        SHOW GRANTS FOR u_a
        SHOW GRANTS FOR u_a USING r_both
        SHOW GRANTS FOR u_b USING r_both
        SELECT FROM_USER, TO_USER, WITH_ADMIN_OPTION FROM mysql.role_edges ORDER BY 1, 2
        SELECT USER, DEFAULT_ROLE_USER FROM mysql.default_roles
        CREATE DEFINER = u_a VIEW v AS SELECT id FROM t
        LOGIN r_read
        LOGIN u_a
        SELECT CURRENT_ROLE()
        INSERT INTO tools.t VALUES (1)
        SET ROLE r_write
        SET ROLE ALL EXCEPT r_read
        INSERT INTO tools.t VALUES (2)
        SELECT CURRENT_ROLE(), id FROM tools.t
        SHOW GRANTS
        GRANT r_read TO u_b
        GRANT r_both TO u_b
        SET DEFAULT ROLE ALL TO u_b
        CREATE ROLE r_own
        SET ROLE NONE
        SELECT CURRENT_ROLE(), id FROM tools.t
        SET ROLE DEFAULT
        SELECT CURRENT_ROLE(), id FROM tools.t
        LOGIN u_b
        SELECT id FROM tools.t
        RESUME root
        SELECT id FROM v
        ALTER USER u_b DEFAULT ROLE ALL
        REVOKE r_read FROM u_a
        SELECT id FROM v
        RESUME u_a
        SELECT CURRENT_ROLE(), id FROM tools.t
        LOGIN u_b
        INSERT INTO tools.t VALUES (3)
        RESUME root
        DROP ROLE r_write
        CREATE ROLE r_write
        GRANT INSERT ON tools.t TO r_write
        RESUME u_b
        INSERT INTO tools.t VALUES (4)
        RESUME root
        DROP USER u_a, u_b, r_read, r_write, r_both
        SELECT COUNT(*) FROM mysql.role_edges
    """,
    "privilege_tables": """
        CREATE TABLE t (id INT PRIMARY KEY)
        CREATE USER u_a, u_b WITH MAX_USER_CONNECTIONS 5
        GRANT PROCESS, SHOW DATABASES ON *.* TO u_a
        GRANT SELECT, LOCK TABLES ON tools.* TO u_b WITH GRANT OPTION
        GRANT INSERT, CREATE VIEW ON tools.t TO u_b
        SELECT Host, Process_priv, Show_db_priv, File_priv FROM mysql.user WHERE user = 'u_a'
        SELECT max_user_connections, account_locked FROM mysql.user WHERE user = 'u_a'
        SELECT * FROM mysql.db WHERE Db = 'tools'
        SELECT User, Table_name, Table_priv, Column_priv FROM mysql.tables_priv WHERE Db = 'tools'
        SELECT * FROM information_schema.USER_PRIVILEGES WHERE GRANTEE LIKE '_u%' ORDER BY 1, 3
        LOGIN u_b
        SELECT * FROM information_schema.USER_PRIVILEGES
        SELECT * FROM information_schema.SCHEMA_PRIVILEGES ORDER BY PRIVILEGE_TYPE
        SELECT * FROM information_schema.TABLE_PRIVILEGES ORDER BY PRIVILEGE_TYPE
        SELECT user FROM mysql.user
        LOGIN u_a
        SHOW DATABASES LIKE 'tools'
        RESUME root
        DROP USER u_a, u_b
    """,
    "absent_stored_programs": "".join(
        f"DROP {kind} IF EXISTS absent\nSHOW WARNINGS\nDROP {kind} tools.absent\n"
        for kind in ("TRIGGER", "PROCEDURE", "FUNCTION", "EVENT")
    ),
    "hash_partitioning": """
        CREATE TABLE t (id INT, shop INT, PRIMARY KEY (id, shop)) PARTITION BY HASH (shop)
        CREATE TABLE u (id INT PRIMARY KEY) PARTITION BY LINEAR KEY () PARTITIONS 4
        INSERT INTO t VALUES (1, 1), (2, 5)
        INSERT INTO u SELECT shop FROM t
        SELECT * FROM t JOIN u ON u.id = t.shop ORDER BY 1
    """,
    "auto_increment_step": """
        CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY)
        SET auto_increment_increment = 10, auto_increment_offset = 3
        INSERT INTO t VALUES (), ()
        INSERT INTO t VALUES ()
        SELECT LAST_INSERT_ID()
        INSERT INTO t VALUES (47)
        INSERT INTO t VALUES ()
        SELECT id FROM t ORDER BY id
    """,
    "signed_subtraction": """
        CREATE TABLE t (id INT PRIMARY KEY, stock INT UNSIGNED)
        INSERT INTO t VALUES (1, 1), (2, 5)
        SELECT id FROM t WHERE stock - 2 < 0
        SET sql_mode = 'NO_UNSIGNED_SUBTRACTION,STRICT_ALL_TABLES'
        SELECT id FROM t WHERE stock - 2 < 0
        SELECT 18446744073709551615 - 1
        UPDATE t SET stock = stock - 2 WHERE id = 1
        UPDATE t SET stock = GREATEST(stock - 2, 0)
        SELECT stock, @@sql_mode FROM t ORDER BY id
    """,
    "update_under_two_aliases": """
        CREATE TABLE t (id INT PRIMARY KEY, n INT, m INT, u INT UNIQUE, KEY (n))
        INSERT INTO t VALUES (1, 10, 0, 1), (2, 20, 0, 2), (3, 30, 0, 3)
    """
    + "".join(
        f"UPDATE {update}\nSELECT ROW_COUNT()\nSELECT * FROM t WHERE n > -99 ORDER BY id\n"
        for update in (
            "t a, t b SET a.n = a.n - 5, b.n = b.n + 5 WHERE a.id = 1 AND b.id = 2",
            "t a, t b SET a.n = b.n, b.n = a.n WHERE a.id = 1 AND b.id = 3",
            "t a, t b SET b.n = b.n + 5, a.n = a.n - 5 WHERE a.id = 1 AND b.id = 1",
            "t a JOIN t b ON a.id + 1 = b.id SET a.n = a.n + 1, a.m = a.n, b.n = b.n * 2",
            "t a LEFT JOIN t b ON a.id + 2 = b.id SET a.n = 1, b.m = a.n",
            "t a, t b SET a.u = b.u, b.u = a.u WHERE a.id = 1 AND b.id = 2",
            "t a, t b SET a.id = 7, b.n = 0 WHERE a.id = 1 AND b.id = 2",
        )
    ),
    "cast_at_time_zone": """
        CREATE TABLE t (id INT PRIMARY KEY, paid TIMESTAMP(2))
        SET time_zone = '+02:00'
        INSERT INTO t VALUES (1, '2024-10-27 01:20:00'), (2, NULL)
        SELECT CAST(paid AT TIME ZONE '+00:00' AS DATETIME(2)) FROM t ORDER BY id
        SELECT CAST(paid AT TIME ZONE INTERVAL '+00:00' AS DATETIME(6)) FROM t ORDER BY id
        SELECT CAST(paid AT TIME ZONE '+00:00' AS DATETIME) FROM t ORDER BY id
        SELECT CAST(paid AT TIME ZONE '+01:00' AS DATETIME) FROM t
        SELECT CAST(id AT TIME ZONE '+00:00' AS DATETIME) FROM t
    """,
    "windows_over_rollup": """
        CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)
        INSERT INTO t VALUES (1, 1, 1), (2, 1, 2), (4, 2, 1), (8, NULL, 1), (16, 4, NULL)
    """
    + "".join(
        f"SELECT a, b, SUM(id), {window} FROM t GROUP BY a, b WITH ROLLUP ORDER BY 1, 2, 3, 4\n"
        for window in (
            "RANK() OVER (ORDER BY SUM(id) DESC)",
            "ROW_NUMBER() OVER ()",
            "COUNT(*) OVER (PARTITION BY a)",
            "SUM(SUM(id)) OVER (PARTITION BY GROUPING(a, b))",
            "SUM(b) OVER (ORDER BY a RANGE BETWEEN 1 PRECEDING AND CURRENT ROW)",
            "LAG(a) OVER (ORDER BY GROUPING(a), a, GROUPING(b), b)",
        )
    ),
    "parsed_weeks": "".join(
        f"SELECT STR_TO_DATE('{year} {week} {day}', '{specifiers} %w')\n"
        for year in range(2017, 2024)
        for week in (0, 1, 53, 54)
        for day in (0, 1, 6)
        for specifiers in ("%X %V", "%x %v", "%Y %U", "%Y %u", "%X %v", "%Y %V")
    ),
    "formatted_numbers": "".join(
        f"SELECT FORMAT(-123456789.5, 2, '{locale}'), FORMAT(1234, 0, '{locale}')\n"
        for locale in ("de_DE", "DE_de", "de_CH", "fr_FR", "en_IN", "sv_SE", "ja_JP", "unknown")
    ),
}


def run_script(ports: list[int], script: str) -> list[tuple[str, object]]:
    """Returns each line with its rows or its error number."""
    outcomes: list[tuple[str, object]] = []
    sessions = {}
    preamble = "LOGIN root\nDROP DATABASE IF EXISTS tools\nCREATE DATABASE tools\nUSE tools\n"
    with contextlib.ExitStack() as stack:
        for line in filter(None, map(str.strip, (preamble + script).splitlines())):
            try:
                if line.startswith(("LOGIN", "RESUME")):
                    command, user = line.split()
                    if command == "LOGIN":
                        port = ports[len(sessions) % len(ports)]
                        sessions[user] = stack.enter_context(
                            pymysql.connect(host=HOST, port=port, user=user, autocommit=True)
                        )
                else:
                    outcomes.append((line, query(sessions[user], line)))
            except pymysql.MySQLError as error:
                outcomes.append((line, error.args[0]))
    return outcomes


@pytest.mark.parametrize("name", SCRIPTS)
def test_script_has_the_results_of_mysql(mysql_port, cluster, name):
    expected = run_script([mysql_port], SCRIPTS[name])
    actual = run_script(cluster.mysql_ports, SCRIPTS[name])
    differences = [pair for pair in zip(actual, expected, strict=True) if pair[0] != pair[1]]
    assert not differences, "\n".join(map(str, differences))


def test_state_changes_are_flagged_as_in_mysql(mysql_port, cluster):
    state_change_entry = b"\x02\x011"

    def list_flags(port: int) -> list[tuple[bool, int | None]]:
        flag = pymysql.constants.CLIENT.SESSION_TRACK
        flags = []
        with pymysql.connect(host=HOST, port=port, user="root", client_flag=flag) as connection:
            for statement in (
                *("SET @a = 1", "SET session_track_state_change = ON", "DO 1", "SET @a = 2"),
                *("SET sql_safe_updates = 1", "PREPARE p FROM 'DO 1'", "BEGIN", "DROP PREPARE p"),
                "COMMIT",
            ):
                connection.query(statement)
                has_entry = state_change_entry in connection._result.message
                # For these, MySQL sets the status flag with an entry of
                # session_track_transaction_info, although that variable is OFF.
                is_boundary = statement in ("BEGIN", "COMMIT")
                status = None if is_boundary else connection.server_status & SESSION_STATE_CHANGED
                flags.append((has_entry, status))
        return flags

    expected = list_flags(mysql_port)
    assert (True, SESSION_STATE_CHANGED) in expected
    assert list_flags(cluster.mysql_ports[0]) == expected


def test_zero_byte_can_end_a_statement(mysql_port, cluster):
    statements = ["SELECT 1\0", "SELECT 1;\0", "SELECT 1 \0; ", "SELECT 1\0\0", "SELECT\0 1"]
    for port in (mysql_port, cluster.mysql_ports[0]):
        with connect(port) as connection:
            errors = [execute(connection, statement).error for statement in statements]
        assert errors == [0, 0, 0, 1064, 1064]


def test_messages_escape_binary_values(mysql_port, cluster):
    def list_messages(port: int) -> list[object]:
        with connect(port) as connection:
            query(connection, "CREATE DATABASE messages")
            query(connection, "USE messages")
            query(connection, "CREATE TABLE t (a BINARY(4) UNIQUE, b BLOB, UNIQUE (b(9)))")
            query(connection, "INSERT INTO t VALUES (0x61ff, 0x00610ac3a9)")
            statements = ["INSERT INTO t (a) VALUES (0x61ff)", "INSERT INTO t (b) SELECT b FROM t"]
            statements.append("SELECT UUID_TO_BIN(0x61ff00)")
            messages = [execute(connection, statement).message for statement in statements]
            query(connection, "SELECT CAST(0x61ff00 AS DATE)")
            return [*messages, query(connection, "SHOW WARNINGS")]

    assert list_messages(cluster.mysql_ports[0]) == list_messages(mysql_port)


def test_computed_results_lack_the_display_width_of_a_boolean(mysql_port, cluster):
    statements = [
        "SELECT status FROM t",
        "SELECT ANY_VALUE(status) FROM t",
        "SELECT status FROM t GROUP BY status WITH ROLLUP",
        "SELECT FIRST_VALUE(status) OVER () FROM t",
        "SELECT * FROM (SELECT NTH_VALUE(status, 2) OVER () FROM t) d",
        "WITH RECURSIVE r AS (SELECT * FROM t UNION SELECT status + 1 FROM r) SELECT * FROM r",
    ]
    for port in (mysql_port, cluster.mysql_ports[0]):
        with connect(port) as connection, connection.cursor() as cursor:
            cursor.execute("CREATE DATABASE widths")
            cursor.execute("USE widths")
            cursor.execute("CREATE TABLE t (status TINYINT(1))")
            for statement in statements:
                cursor.execute(statement)
                _, type_code, _, length, *_ = cursor.description[0]
                is_boolean = (type_code, length) == (pymysql.FIELD_TYPE.TINY, 1)
                assert is_boolean == (statement == statements[0]), statement


def test_short_uuids_ascend_and_differ_between_aggregators(cluster):
    sql = "WITH RECURSIVE n (i) AS (SELECT 1 UNION SELECT i + 1 FROM n WHERE i < 900) "
    numbers = []
    for index in range(len(cluster.mysql_ports)):
        with cluster.connect(index) as connection:
            rows = query(connection, sql + "SELECT UUID_SHORT() FROM n")
        assert rows == sorted(rows)
        numbers += rows
    assert len(set(numbers)) == 900 * len(cluster.mysql_ports)
