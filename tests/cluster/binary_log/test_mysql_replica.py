"""A MySQL 8.4 replica has the same definitions and rows after each kind of change."""

import json
import re
from concurrent.futures import ThreadPoolExecutor, wait

import pymysql
import pytest
from pymysql.constants import ER

from tests.cluster.binary_log.replica import (
    assert_equal_rows,
    follow_cluster,
    get_position,
    get_status_row,
    read_log,
    run_gtid_server,
    wait_for_replica,
)
from tests.cluster.harness import query, wait_until
from tests.cluster.recovery.test_multiple_failures import get_error_number
from tests.conftest import FIRST_PORT
from tests.known_bugs import assert_known_bug_fixed, known_bug

LARGE_DOCUMENT = json.dumps({"long": "x" * 70_000, "numbers": [1, -70_000, 2**40], "flag": True})
VALUES_BY_TYPE = {
    "TINYINT": ["-128", "127"],
    "SMALLINT UNSIGNED": ["65535", "0"],
    "MEDIUMINT": ["-8388608", "8388607"],
    "INT": ["-2147483648", "1"],
    "BIGINT UNSIGNED": ["18446744073709551615", "0"],
    "YEAR": ["0", "1901", "2155"],
    "BIT(1)": ["1", "0"],
    "BIT(17)": ["65537", "2"],
    "BIT(64)": ["18446744073709551615", "256"],
    "DECIMAL(5,5)": ["-0.00001", "0"],
    "DECIMAL(18,0)": ["999999999999999999", "-1"],
    "DECIMAL(65,30)": ["-12345678901234567890123456789012345.123456789012345678901234567891", "1"],
    "FLOAT": ["1.5", "-3e38"],
    "DOUBLE": ["1e-300", "0.1"],
    "DATE": ["'0000-00-00'", "'9999-12-31'"],
    "DATETIME": ["'0000-00-00'", "'2024-02-29 23:59:59'"],
    "DATETIME(3)": ["'1000-01-01 00:00:00.001'"],
    "TIMESTAMP(6) NULL": ["'0000-00-00'", "'2038-01-19 03:14:07.999999'"],
    "TIME": ["'-838:59:59'", "'00:00:01'"],
    "TIME(1)": ["'-00:00:00.1'", "'-01:00:01'", "'100:00:00.9'"],
    "TIME(4)": ["'-12:34:56.7891'"],
    "TIME(6)": ["'-00:00:01.000001'", "'-00:00:02'", "'12:00:00.5'"],
    "CHAR(3)": ["'ä😀'", "''"],
    "CHAR(255)": ["REPEAT('😀', 255)"],
    "BINARY(4)": ["0x0100"],
    "VARCHAR(63)": ["'a '"],
    "VARCHAR(64)": ["REPEAT('😀', 64)"],
    "VARCHAR(255) CHARACTER SET latin1": ["'Grüße €'"],
    "TINYTEXT": ["'x'"],
    "TEXT CHARACTER SET latin1": ["REPEAT('é', 300)"],
    "MEDIUMBLOB": ["REPEAT(0xff, 70000)"],
    "LONGTEXT": ["''"],
    "ENUM('a','b')": ["'b'", "'invalid'"],
    f"ENUM({','.join(repr(f'e{i}') for i in range(300))})": ["'e299'"],
    f"SET({','.join(repr(f's{i}') for i in range(40))})": ["'s0,s39'", "''"],
    "SET('x','y')": ["'y'"],
    "JSON": [
        f"'{LARGE_DOCUMENT}'",
        """'[null, false, -1, 1.5, 18446744073709551615, {"bb": {}, "a": []}]'""",
        "JSON_ARRAY(-12.50, DATE '2020-01-02', TIME '-01:02:03', TIMESTAMP '2020-01-02 03:04:05')",
    ],
}
DERIVED_VALUE_CHANGES = """
CREATE TABLE g (a INT, v INT AS (a + 1), t TEXT, s CHAR(9) AS (UPPER(t)) STORED, FULLTEXT (t))
INSERT INTO g (a, t) VALUES (1, 'oak'), (2, 'elm'), (3, NULL)
UPDATE g SET a = a + 1 WHERE MATCH (t) AGAINST ('oak')
ALTER TABLE g ADD KEY e ((a * 2)), ADD KEY (s) INVISIBLE
ALTER TABLE g MODIFY s CHAR(9) AS (CONCAT(t, '!')) STORED
ALTER TABLE g ADD w INT AS (v * 2), MODIFY a DECIMAL(9)
CREATE TEMPORARY TABLE scratch SELECT a FROM g
INSERT INTO g (a) SELECT DISTINCT a + 10 FROM scratch
DROP TEMPORARY TABLE scratch
DELETE FROM g WHERE t = 'elm'
ALTER TABLE g ADD PRIMARY KEY (a), DROP KEY e, ALTER INDEX s VISIBLE
UPDATE g SET t = 'pine'
"""
SCHEMA_CHANGES = """
CREATE TABLE t (id INT PRIMARY KEY, a INT NOT NULL, b VARCHAR(9), GLOBAL KEY (b), SHARD KEY (id))
INSERT INTO t VALUES (1, 10, 'x'), (2, 20, 'y'), (3, 30, NULL)
ALTER TABLE t ADD c INT DEFAULT 7 AFTER id, ADD d DATETIME(6) NOT NULL DEFAULT NOW(6)
UPDATE t SET a = a + 1
ALTER TABLE t CHANGE a amount DECIMAL(9,2) NOT NULL FIRST, DROP b, ADD UNIQUE u (amount)
UPDATE t SET amount = amount + 10 ORDER BY amount DESC
ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (id, amount), COMMENT 'it''s'
UPDATE t SET id = id + 10
ALTER TABLE t ADD CHECK (c > 0), RENAME COLUMN d TO created, RENAME INDEX u TO v
CREATE REFERENCE TABLE parent (id INT PRIMARY KEY)
CREATE TABLE child (parent_id INT, FOREIGN KEY (parent_id) REFERENCES parent (id) ON DELETE CASCADE)
INSERT INTO parent VALUES (1), (2)
INSERT INTO child VALUES (1), (1), (2), (2)
DELETE FROM parent WHERE id = 1
DELETE FROM child LIMIT 1
RENAME TABLE parent TO swap, child TO parent, swap TO child
ALTER TABLE parent DROP FOREIGN KEY parent_ibfk_1
CREATE TABLE copy AS SELECT id, amount FROM t
CREATE VIEW total AS SELECT SUM(amount) AS amount FROM copy
TRUNCATE TABLE copy
INSERT INTO copy VALUES (5, 5)
DROP VIEW total
DROP TABLE copy, parent
""".strip().splitlines()


@pytest.fixture(scope="module")
def replica(cluster, mysql):
    follow_cluster(mysql, cluster, 1)
    return mysql


@pytest.fixture
def compare_replica(replica, connection, database):
    def compare():
        wait_for_replica(replica, connection)
        assert_equal_rows(connection, replica, database)

    return compare


def describe_tables(connection, database):
    lines = []
    for name, _ in query(
        connection, f"SHOW FULL TABLES FROM {database} WHERE Table_type != 'VIEW'"
    ):
        text = query(connection, f"SHOW CREATE TABLE {database}.{name}")[0][1]
        lines += re.findall(r"^  (`.*?),?$", text, re.MULTILINE)
        lines += re.findall(r"(?<!SHARD )KEY .*?\)|CONSTRAINT `\w+`|COMMENT=", text)
    return lines


def create_table_of_all_types(connection):
    query(connection, "SET sql_mode = ''")
    columns = ", ".join(f"c{index} {name}" for index, name in enumerate(VALUES_BY_TYPE))
    query(connection, f"CREATE TABLE t (id INT, {columns})")
    for index in range(4):
        row = (
            values[index] if index < len(values) else "NULL" for values in VALUES_BY_TYPE.values()
        )
        query(connection, f"INSERT IGNORE INTO t VALUES ({index}, {', '.join(row)})")


def test_generated_columns_fulltext_indexes_and_temporary_tables(connection, compare_replica):
    for statement in DERIVED_VALUE_CHANGES.strip().splitlines():
        query(connection, statement)
        compare_replica()


def test_all_types(connection, compare_replica):
    create_table_of_all_types(connection)
    compare_replica()
    # Without a primary key, the replica finds each row by all of its old values.
    query(connection, "UPDATE t SET id = id + 10")
    compare_replica()


def test_schema_changes(connection, database, replica, compare_replica):
    for statement in SCHEMA_CHANGES:
        query(connection, statement)
        compare_replica()
        assert describe_tables(connection, database) == describe_tables(replica, database)
    query(connection, f"DROP DATABASE {database}")
    wait_for_replica(replica, connection)
    assert query(replica, "SHOW DATABASES LIKE %s", database) == []


@pytest.mark.parametrize(
    ("columns", "change"),
    [
        ("id INT PRIMARY KEY, v INT", "ADD n INT AUTO_INCREMENT UNIQUE"),
        ("id INT, v INT, KEY (id)", "ADD n INT AUTO_INCREMENT PRIMARY KEY"),
        ("id INT PRIMARY KEY, v INT, n INT, KEY (n)", "MODIFY n INT AUTO_INCREMENT"),
        ("id INT PRIMARY KEY, v INT", "ADD n DATETIME(6) DEFAULT (NOW(6) + INTERVAL 1 DAY)"),
    ],
)
def test_added_column_with_computed_values(
    cluster, connection, database, compare_replica, columns, change
):
    query(connection, f"CREATE TABLE t ({columns})")
    query(connection, f"INSERT INTO t (id, v) VALUES {','.join(f'({i}, 0)' for i in range(500))}")
    with cluster.connect(2, database=database) as operator, ThreadPoolExecutor() as executor:
        job = executor.submit(query, operator, f"ALTER TABLE t {change}")
        row_id = 0
        while not job.done():
            row_id += 2
            for statement in (
                f"UPDATE t SET v = 1 WHERE id = {row_id}",
                f"DELETE FROM t WHERE id = {row_id + 1}",
                f"INSERT INTO t (id, v) VALUES ({row_id + 500}, 0)",
            ):
                try:
                    query(connection, statement)
                except pymysql.OperationalError as error:
                    if error.args[0] != ER.LOCK_DEADLOCK:
                        raise
        job.result()
    compare_replica()


def test_added_column_with_a_random_default_is_refused(connection, compare_replica):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY)")
    query(connection, "INSERT INTO t VALUES (1), (2)")
    with pytest.raises(pymysql.OperationalError, match=r"1674.*column 'u'"):
        query(connection, "ALTER TABLE t ADD u CHAR(36) DEFAULT (UUID())")
    query(connection, "ALTER TABLE t ADD u CHAR(36)")
    query(connection, "ALTER TABLE t MODIFY u CHAR(36) DEFAULT (UUID())")
    query(connection, "UPDATE t SET u = UUID()")
    compare_replica()


def test_exchanged_unique_keys(connection, compare_replica):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY, u INT UNIQUE)")
    query(connection, "INSERT INTO t VALUES (1, 1), (2, 2)")
    query(connection, "BEGIN")
    for row_id, value in ((1, 3), (2, 1), (1, 2)):
        query(connection, "UPDATE t SET u = %s WHERE id = %s", (value, row_id))
    query(connection, "COMMIT")
    compare_replica()


def test_writes_during_schema_changes(cluster, connection, database, compare_replica):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY, n INT NOT NULL)")
    query(connection, f"INSERT INTO t VALUES {','.join(f'({i}, 0)' for i in range(500))}")

    def change_schema():
        with cluster.connect(2, database=database) as operator:
            for change in (
                "ADD a INT DEFAULT 1 FIRST",
                "MODIFY n DECIMAL(9,1)",
                "ADD KEY (n), DROP a",
            ):
                query(operator, f"ALTER TABLE t {change}")

    with ThreadPoolExecutor() as executor:
        changes = executor.submit(change_schema)
        write_count = 0
        while not changes.done():
            write_count += 1
            query(connection, "UPDATE t SET n = n + 1 WHERE id = %s", write_count % 500)
            query(connection, "INSERT INTO t (id, n) VALUES (%s, 1)", -write_count)
        changes.result()
    compare_replica()


def test_large_rows_and_transactions(connection, compare_replica):
    query(
        connection, "CREATE TABLE t (k INT, id INT, b LONGBLOB, PRIMARY KEY (k, id), SHARD KEY (k))"
    )
    for row_id in range(12):
        query(connection, "INSERT INTO t VALUES (1, %s, REPEAT('a', 1500000))", row_id)
    query(connection, "INSERT INTO t VALUES (2, 0, REPEAT('b', 9000000))")
    query(connection, "UPDATE t SET b = CONCAT(b, 'c') WHERE k = 2")  # An event of two packets.
    query(connection, "UPDATE t SET b = IF(id = 5, CONCAT(b, 'd'), 'small') WHERE k = 1")
    compare_replica()


def test_load_and_restore(cluster, connection, database, compare_replica, tmp_path):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(20), n INT, KEY (n))")
    query(connection, "CREATE REFERENCE TABLE r (id INT PRIMARY KEY)")
    query(connection, "INSERT INTO r VALUES (1), (2)")
    path = tmp_path / "rows.tsv"
    path.write_text("".join(f"{index}\t{index:020}\t{index % 7}\n" for index in range(210_000)))
    with cluster.connect(database=database, local_infile=True) as loader:
        query(loader, f"LOAD DATA LOCAL INFILE '{path}' INTO TABLE t")
    assert any("LOAD DATA" in job for job in query(connection, "SHOW SCHEMA JOBS"))
    query(connection, "DELETE FROM t WHERE id < 10")
    compare_replica()
    query(connection, "TRUNCATE TABLE t")
    query(connection, "INSERT INTO t VALUES (1, 'a', 1), (2, 'b', 2)")
    query(connection, f"BACKUP DATABASE {database} TO '{database}'")
    query(connection, f"DROP DATABASE {database}")
    query(connection, f"RESTORE DATABASE {database} FROM '{database}'")
    compare_replica()


def test_restored_table_has_its_rows(connection, database, compare_replica):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY, n INT, KEY (n))")
    query(connection, f"INSERT INTO t VALUES {','.join(f'({i}, {i})' for i in range(100))}")
    query(connection, f"BACKUP DATABASE {database} TO '{database}'")
    query(connection, f"RESTORE TABLE t AS copy FROM '{database}'")
    query(connection, "DELETE FROM copy WHERE id < 10")
    compare_replica()


@pytest.mark.parametrize(
    ("column_type", "change"),
    [
        ("DATETIME", "MODIFY c TIMESTAMP NULL DEFAULT '2020-01-01 00:00:00'"),
        ("DATETIME", "ADD d TIMESTAMP NULL DEFAULT (c)"),
        ("TIMESTAMP NULL", "MODIFY c CHAR(19), ADD d TIMESTAMP NULL DEFAULT CURRENT_TIMESTAMP"),
        ("TIMESTAMP NULL", "ADD d DATE AS (DATE(c)) STORED"),
        ("TIME", "MODIFY c DATETIME"),
        ("DATETIME", "MODIFY id INT AUTO_INCREMENT"),
    ],
)
def test_schema_change_has_the_settings_of_its_session(
    connection, database, replica, compare_replica, column_type, change
):
    query(connection, f"CREATE TABLE t (id INT PRIMARY KEY, c {column_type})")
    query(connection, "INSERT INTO t VALUES (0, '2024-01-01 22:00:00')")
    query(
        connection,
        "SET time_zone = '+09:00', timestamp = 1600016400, sql_mode = 'NO_AUTO_VALUE_ON_ZERO'",
    )
    query(connection, f"ALTER TABLE t {change}")
    query(connection, "SET time_zone = DEFAULT")
    compare_replica()
    defaults = f"SELECT DEFAULT(c) FROM {database}.t"
    assert query(connection, defaults) == query(replica, defaults)


def test_replica_needs_no_named_time_zone_that_a_change_does_not_use(connection, compare_replica):
    query(connection, "CREATE TABLE t (id INT, n INT, created TIMESTAMP NULL)")
    query(connection, "SET time_zone = 'Asia/Tokyo'")
    query(connection, "ALTER TABLE t MODIFY n CHAR(20), ADD twice INT AS (2 * id) STORED")
    compare_replica()


def test_view_has_the_database_and_collation_of_its_session(connection, database, compare_replica):
    query(connection, "CREATE TABLE t AS SELECT 1 AS id")
    query(connection, "SET NAMES utf8mb4 COLLATE utf8mb4_bin")
    statement = f"CREATE OR REPLACE VIEW {database}.v AS SELECT id, 'a' = 'A' AS is_equal FROM t"
    query(connection, statement)
    compare_replica()
    query(connection, f"CREATE DATABASE {database}_other")
    query(connection, f"USE {database}_other")
    query(connection, "CREATE TABLE t AS SELECT 2 AS id")
    query(connection, statement)
    compare_replica()


@pytest.mark.usefixtures("mysql")
def test_replica_of_an_earlier_log_is_refused(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2)
    with cluster.connect() as connection, run_gtid_server(FIRST_PORT + 897) as replica:
        query(connection, "SET GLOBAL log_bin = ON")
        query(connection, "CREATE DATABASE first_log")
        follow_cluster(replica, cluster, 0)
        wait_for_replica(replica, connection)
        query(replica, "STOP REPLICA")
        query(connection, "SET GLOBAL log_bin = OFF")
        query(connection, "SET GLOBAL log_bin = ON")
        query(connection, "CREATE DATABASE second_log")
        query(replica, "START REPLICA")
        with pytest.raises(AssertionError, match="has been turned off"):
            wait_for_replica(replica, connection)
        # This is the position of a new snapshot.
        query(replica, "SET GLOBAL gtid_purged = %s", "+" + get_position(connection)[2])
        follow_cluster(replica, cluster, 0)
        query(connection, "CREATE DATABASE after_snapshot")
        wait_for_replica(replica, connection)


def test_added_default_beside_updates_of_its_input(cluster, connection, database, replica):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY, price INT)")
    query(connection, f"INSERT INTO t VALUES {', '.join(f'({n}, 0)' for n in range(500))}")
    with cluster.connect(database=database) as session, ThreadPoolExecutor() as pool:
        change = pool.submit(query, session, "ALTER TABLE t ADD doubled INT DEFAULT (price * 2)")
        for row_id in range(500):
            query(connection, "BEGIN")
            get_error_number(connection, f"UPDATE t SET price = 1 WHERE id = {row_id}")
            # The open transaction delays each step of the job.
            is_done = bool(wait([change], timeout=0.02).done)
            get_error_number(connection, "COMMIT")
            if is_done:
                break
        change.result()
    wait_for_replica(replica, connection)
    sql = f"SELECT SUM(doubled) FROM {database}.t"
    assert query(replica, sql) == query(connection, sql)


@pytest.mark.parametrize("key", ["PRIMARY KEY (id)", "PRIMARY KEY (id, day)", "KEY (day)"])
def test_generated_values_have_the_time_zone_of_their_writer(connection, compare_replica, key):
    query(
        connection,
        "CREATE TABLE t (id INT, n INT, created TIMESTAMP, day DATE AS (DATE(created)) STORED,"
        f" text CHAR(19) AS (created) STORED, {key})",
    )
    for index, time_zone in enumerate(["+09:00", "-03:30", "+05:21", "Europe/Berlin", "+00:00"]):
        query(connection, "SET time_zone = %s", time_zone)
        # In Berlin, these rows have different offsets.
        query(
            connection,
            "INSERT INTO t (id, created) VALUES (%s, '2020-07-05 00:30'), (%s, '2020-01-05 23:30')",
            (2 * index, 2 * index + 1),
        )
        query(connection, "UPDATE t SET n = 1 WHERE id = %s", 2 * index - 1)
    query(connection, "DELETE FROM t WHERE id = 2")
    compare_replica()


def test_checks_have_the_time_zone_of_their_writer(connection, compare_replica):
    query(connection, "CREATE TABLE t (id INT, created TIMESTAMP, CHECK (HOUR(created) < 6))")
    for time_zone in ["+09:00", "-09:00"]:
        query(connection, "SET time_zone = %s", time_zone)
        query(connection, "INSERT INTO t VALUES (1, '2020-01-05 02:00'), (2, NULL)")
    query(connection, "DELETE FROM t WHERE id = 2")
    query(connection, "SET time_zone = DEFAULT")
    compare_replica()


def test_replica_can_have_its_own_auto_increment_index(
    connection, database, replica, compare_replica
):
    query(
        connection, "CREATE TABLE t (tenant INT, id INT AUTO_INCREMENT, PRIMARY KEY (tenant, id))"
    )
    query(connection, "INSERT INTO t (tenant) VALUES (1)")
    compare_replica()
    name = query(replica, f"SHOW INDEX FROM {database}.t WHERE Key_name != 'PRIMARY'")[0][2]
    query(replica, f"ALTER TABLE {database}.t RENAME KEY `{name}` TO by_id")
    for change in [
        "RENAME COLUMN id TO code",
        "MODIFY code BIGINT AUTO_INCREMENT",
        *["ADD KEY k (code)", "DROP KEY k"] * 2,
    ]:
        query(connection, f"ALTER TABLE t {change}")
    compare_replica()


@pytest.mark.parametrize(
    ("time_zone", "statement"),
    [
        pytest.param("+09:00", "ALTER TABLE t MODIFY n BIGINT", id="rebuild"),
        pytest.param("Europe/Berlin", "UPDATE t SET ends = '2020-07-05'", id="two-offsets"),
        pytest.param(
            "Australia/Lord_Howe",
            "INSERT INTO t (id, starts, ends) VALUES (2, '2020-07-05', '2020-01-05'),"
            " (3, '2020-07-05', NULL)",
            id="two-offsets-and-one",
        ),
    ],
)
def test_replica_keeps_local_dates(connection, database, replica, time_zone, statement):
    query(connection, "SET time_zone = %s", time_zone)
    query(
        connection,
        "CREATE TABLE t (id INT PRIMARY KEY, n INT, starts TIMESTAMP, ends TIMESTAMP,"
        " local_start DATETIME AS (starts) STORED, local_end DATETIME AS (ends) STORED)",
    )
    query(connection, "INSERT INTO t (id, starts) VALUES (1, '2020-01-05')")
    query(connection, statement)
    wait_for_replica(replica, connection)
    sql = f"SELECT local_start, local_end FROM {database}.t"
    assert sorted(query(replica, sql), key=repr) == sorted(query(connection, sql), key=repr)


ZONED_TABLE_STATEMENTS = [
    "CREATE TABLE parent (id INT PRIMARY KEY)",
    "CREATE TABLE t (id INT PRIMARY KEY, n INT, code VARCHAR(10), kind ENUM('a'), at TIMESTAMP,"
    " local_time DATETIME AS (at) STORED, local_minute INT AS (MINUTE(local_time)) STORED)",
    "INSERT INTO t (id, at) VALUES (1, '2020-01-05')",
]
OFFSET_TEXT_STATEMENTS = [
    "CREATE TABLE t (words VARCHAR(30), body JSON)",
    "INSERT INTO t VALUES ('2024-01-01T10:00:00+02:00', JSON_OBJECT('at', words))",
]
OFFSET_TEXT_CHANGES = [
    "MODIFY words DATETIME",
    "ADD at DATETIME AS (body->>'$.at') STORED",
    "ADD at DATETIME DEFAULT (words)",
]
# MySQL copies the table for about every second one.
ZONED_TABLE_CHANGES = [
    "MODIFY n BIGINT",
    "MODIFY code VARCHAR(20), MODIFY kind ENUM('a', 'b'), ADD a DATETIME DEFAULT NOW()",
    "MODIFY code VARCHAR(100)",
    "MODIFY code VARCHAR(100) COLLATE utf8mb4_bin FIRST, ADD KEY (n)",
    "ADD b INT DEFAULT (id + 1)",
    "ADD c TIMESTAMP NULL DEFAULT '2020-01-01', DROP b",
    "ADD CHECK (n > 0)",
    "ADD d INT AS (id + 1)",
    "ADD e INT AS (id + 1) STORED",
    "ADD parent_id INT",
    "ADD FOREIGN KEY (parent_id) REFERENCES parent (id)",
    "DROP PRIMARY KEY",
    "ADD PRIMARY KEY (id)",
    "CONVERT TO CHARACTER SET utf8mb4",
    "CONVERT TO CHARACTER SET latin1",
]


def test_stored_column_is_equal_after_changes_in_other_time_zones(connection, database, replica):
    for statement in ZONED_TABLE_STATEMENTS:
        query(connection, statement)
    for index, change in enumerate([*ZONED_TABLE_CHANGES, "ALGORITHM = COPY"]):
        query(connection, f"SET time_zone = '+01:{index:02}'")
        query(connection, f"ALTER TABLE t {change}")
        wait_for_replica(replica, connection)
        select = f"SELECT local_time, local_minute FROM {database}.t"
        assert query(replica, select) == query(connection, select), change


def test_doubles_are_equal_after_a_reduction_of_their_scale(connection, database, replica):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY, price DOUBLE(10, 4))")
    query(connection, "INSERT INTO t VALUES (1, 1.2345)")
    for clauses, expected in [
        ("DOUBLE(10, 3)", 12345),
        ("DOUBLE(10, 2), ALGORITHM = COPY", 12300),
        ("DOUBLE(10, 1), ADD CHECK (id > 0)", 12000),
    ]:
        query(connection, f"ALTER TABLE t MODIFY price {clauses}")
        wait_for_replica(replica, connection)
        select = f"SELECT ROUND(price * 1e4) FROM {database}.t"
        assert query(replica, select) == query(connection, select) == [(expected,)], clauses


@pytest.mark.parametrize("change", OFFSET_TEXT_CHANGES)
def test_text_with_an_offset_is_converted_in_the_time_zone_of_the_change(
    connection, compare_replica, change
):
    for statement in ["SET time_zone = '+09:00'", *OFFSET_TEXT_STATEMENTS]:
        query(connection, statement)
    query(connection, f"ALTER TABLE t {change}")
    compare_replica()


@pytest.mark.parametrize("constraint", ["CHECK (DATE(at) = day)", "UNIQUE KEY ((DATE(at)))"])
def test_added_constraint_has_the_time_zone_of_its_session(connection, compare_replica, constraint):
    insertion = (
        "INSERT INTO t VALUES ('2020-{0}-01 23:00', '2020-{0}-01'), ('2020-{0}-02', '2020-{0}-02')"
    )
    for statement in [
        "SET time_zone = '+09:00'",
        "CREATE TABLE t (at TIMESTAMP, day DATE)",
        insertion.format(1),
        f"ALTER TABLE t ADD {constraint}",
        insertion.format(2),
        "SET time_zone = DEFAULT",
    ]:
        query(connection, statement)
    compare_replica()


def test_rebuild_keeps_a_stored_key_or_is_refused(connection, compare_replica):
    query(connection, "SET time_zone = '+09:00'")
    query(
        connection,
        "CREATE TABLE t (n INT, at TIMESTAMP, day DATE AS (DATE(at)) STORED PRIMARY KEY)",
    )
    query(connection, "INSERT INTO t (at) VALUES ('2020-01-01')")
    query(connection, "ALTER TABLE t MODIFY n BIGINT")
    query(connection, "SET time_zone = DEFAULT")
    with pytest.raises(pymysql.MySQLError, match="generated column in a primary"):
        query(connection, "ALTER TABLE t MODIFY n INT")
    compare_replica()


PARENT = "CREATE TABLE parent (id INT PRIMARY KEY, title TEXT, body TEXT)"
NAMED_CONSTRAINTS = (
    "(id INT PRIMARY KEY, CONSTRAINT positive CHECK (id > 0),"
    " CONSTRAINT to_parent FOREIGN KEY (id) REFERENCES parent (id))"
)
BACKUP = "BACKUP DATABASE {database} TO '{database}'"
CHANGES_BY_NAME = {
    "referenced-column": [
        "CREATE TABLE child (id INT PRIMARY KEY)",
        PARENT,
        "ALTER TABLE child ADD FOREIGN KEY (id) REFERENCES parent (id)",
        "ALTER TABLE parent RENAME COLUMN id TO code",
    ],
    "two-fulltext-indexes": [
        PARENT,
        "ALTER TABLE parent ADD FULLTEXT (title), ADD FULLTEXT (body)",
    ],
    "replaced-column": [
        "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, c INT, UNIQUE k (a), KEY by_c (c))",
        "ALTER TABLE t DROP c, ADD c BIGINT, ADD KEY by_c (c)",
        "ALTER TABLE t DROP a, RENAME COLUMN b TO a, ADD UNIQUE k (a)",
        "ALTER TABLE t DROP KEY k, DROP KEY by_c",
    ],
    "time-in-primary-key": [
        "CREATE TABLE t (id INT PRIMARY KEY)",
        "INSERT INTO t VALUES (1)",
        "ALTER TABLE t ADD c DATETIME NOT NULL DEFAULT NOW(), DROP PRIMARY KEY,"
        " ADD PRIMARY KEY (id, c)",
    ],
    "view-renamed-with-its-table": [
        PARENT,
        "CREATE VIEW v AS SELECT id FROM parent",
        "RENAME TABLE parent TO old_parent, v TO old_v",
        "RENAME TABLE old_parent TO parent",
    ],
    "auto-increment-without-index": [
        "CREATE TABLE t (tenant INT, id INT AUTO_INCREMENT, PRIMARY KEY (tenant, id))",
        "INSERT INTO t (tenant) VALUES (1), (2)",
        "ALTER TABLE t ADD KEY k (id)",
        "ALTER TABLE t DROP KEY k",
    ],
    "repeated-constraint-names": [
        PARENT,
        *(f"CREATE TABLE {name} {NAMED_CONSTRAINTS}" for name in "abc"),
        "CREATE TABLE copy LIKE a",
        "RENAME TABLE b TO d, parent TO other_parent",
        "DROP TABLE a",
        "ALTER TABLE c DROP CHECK positive",
        "ALTER TABLE d DROP FOREIGN KEY to_parent",
        "ALTER TABLE c DROP FOREIGN KEY to_parent",
    ],
    "long-row": [
        "CREATE TABLE t (id INT, a VARCHAR(10000) DEFAULT 'x', b VARCHAR(9000),"
        " c VARBINARY(50000))",
        "INSERT INTO t VALUES (1, REPEAT('a', 10000), 'b', 0xff)",
        "UPDATE t SET b = 'c'",
        "ALTER TABLE t DROP c, DROP b",
        "UPDATE t SET a = 'd'",
    ],
    "restored-views": [
        PARENT,
        "CREATE TABLE former (id INT)",
        "CREATE VIEW stale AS SELECT id FROM former",
        "CREATE MATERIALIZED VIEW total AS SELECT COUNT(*) AS n FROM parent",
        "CREATE VIEW ids AS SELECT id FROM parent",
        "CREATE VIEW a_report AS SELECT id, n FROM ids, total",
        "DROP TABLE former",
        "INSERT INTO parent (id) VALUES (1)",
        BACKUP,
        "DROP DATABASE {database}",
        "RESTORE DATABASE {database} FROM '{database}'",
        "DROP VIEW {database}.stale",
    ],
    "restored-constraints": [
        PARENT,
        f"CREATE TABLE t {NAMED_CONSTRAINTS}",
        "ALTER TABLE t ADD CHECK (id < 9)",
        "INSERT INTO parent (id) VALUES (1)",
        "INSERT INTO t VALUES (1)",
        BACKUP,
        "RESTORE TABLE t AS copy FROM '{database}'",
        "RENAME TABLE t TO damaged",
        "RESTORE TABLE t FROM '{database}'",
        "DROP TABLE damaged",
    ],
}


@pytest.mark.parametrize("name", CHANGES_BY_NAME)
def test_replica_accepts_the_logged_changes(connection, database, compare_replica, name):
    for statement in CHANGES_BY_NAME[name]:
        query(connection, statement.format(database=database))
    compare_replica()


def test_expired_rows_leave_the_replica(connection, compare_replica):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY, at DATETIME) TTL = at + INTERVAL 1 DAY")
    query(connection, "INSERT INTO t VALUES (1, '2020-01-01'), (2, '9000-01-01')")
    wait_until(lambda: query(connection, "SELECT id FROM t") == [(2,)], "the row to expire")
    compare_replica()


@known_bug("journal/bugs/open/numbering-truncates-table-of-replica.md")
def test_replica_keeps_its_rows_while_they_are_numbered(connection, database, compare_replica):
    query(connection, "CREATE TABLE t AS SELECT 1 AS n")
    file_name, offset, _ = get_position(connection)
    query(connection, "ALTER TABLE t ADD id INT AUTO_INCREMENT PRIMARY KEY")
    compare_replica()
    text = read_log(connection.port, file_name, f"--start-position={offset}")
    assert_known_bug_fixed("TRUNCATE TABLE `t`" not in text, f"the log truncates {database}.t")


def test_invalid_view_has_the_same_error_on_the_replica(connection, database, replica):
    for statement in CHANGES_BY_NAME["view-renamed-with-its-table"][:3]:
        query(connection, statement)
    wait_for_replica(replica, connection)
    errors = set()
    for server in (connection, replica):
        with pytest.raises(pymysql.MySQLError, match="1356") as error:
            query(server, f"SELECT * FROM {database}.old_v")
        errors.add(error.value.args)
    assert len(errors) == 1


@pytest.mark.parametrize(
    ("length", "expected_type"), [(65477, "varbinary(65477)"), (65478, "blob")]
)
def test_row_is_adapted_only_beyond_the_limit_of_mysql(
    connection, database, replica, compare_replica, length, expected_type
):
    query(
        connection,
        f"CREATE TABLE t (a VARBINARY({length}), b INT, c DECIMAL(12,2), d DATETIME(3), e TEXT,"
        " f JSON, g CHAR(3), h ENUM('x'), i BIT(9))",
    )
    query(connection, "INSERT INTO t (a) VALUES ('a')")
    compare_replica()
    assert describe_tables(replica, database)[0].split()[1] == expected_type


@pytest.mark.parametrize(
    ("length", "expected_type"), [(145, "binary(255)"), (146, "varbinary(256)")]
)
def test_record_is_adapted_only_beyond_the_limit_of_innodb(
    connection, database, replica, compare_replica, length, expected_type
):
    columns = ", ".join(f"c{index} BINARY(255)" for index in range(31))
    definition = f"({columns}, last BINARY({length}), words CHAR(99), n INT, kind ENUM('a'))"
    query(connection, f"CREATE TABLE t {definition}")
    query(connection, "INSERT INTO t (c0, c30, last) VALUES ('a', 'b', 'c')")
    compare_replica()
    assert describe_tables(replica, database)[0].split()[1] == expected_type
    if expected_type != "binary(255)":
        with pytest.raises(pymysql.MySQLError, match="1118"):
            query(replica, f"CREATE TABLE {database}.unadapted {definition}")


def test_adapted_record_keeps_its_padding(connection, compare_replica):
    columns = ", ".join(f"c{index} BINARY(250)" for index in range(40))
    query(connection, f"CREATE TABLE t (code BINARY(42) DEFAULT 'x', {columns}, KEY (c0))")
    query(connection, "INSERT INTO t (c0) VALUES ('a')")
    query(connection, "ALTER TABLE t MODIFY code BINARY(50), ADD added BINARY(50) NOT NULL")
    query(connection, "UPDATE t SET c1 = 'b'")
    compare_replica()


@known_bug("journal/bugs/open/definition-exceeds-limits-of-replica.md")
def test_replica_accepts_more_text_columns_than_innodb(connection, replica):
    wait_for_replica(replica, connection)
    query(connection, f"CREATE TABLE t ({', '.join(f'c{i} TEXT' for i in range(200))})")
    try:
        wait_for_replica(replica, connection)
    except AssertionError:
        number = get_status_row(replica, "SHOW REPLICA STATUS")["Last_SQL_Errno"]
        # The other tests need the replica to skip the change.
        query(replica, "STOP REPLICA")
        missing = "GTID_SUBTRACT(%s, @@gtid_executed)"
        query(
            replica, f"SET GLOBAL gtid_purged = CONCAT('+', {missing})", get_position(connection)[2]
        )
        query(replica, "START REPLICA")
        assert_known_bug_fixed(number != 1118, f"the replica stops with error {number}")
        raise
