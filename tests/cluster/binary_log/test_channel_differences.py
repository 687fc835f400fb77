"""A channel gives its tables the rows of its MySQL source, or stops with the reason."""

import json

import pytest

from tests.cluster.binary_log.replica import (
    assert_equal_rows,
    follow_server,
    get_position,
    get_status_row,
    run_gtid_server,
    run_with_setting,
    wait_for_channel_error,
    wait_for_replica,
)
from tests.cluster.binary_log.test_migration import ignore_schema_changes
from tests.cluster.binary_log.test_mysql_replica import (
    OFFSET_TEXT_CHANGES,
    OFFSET_TEXT_STATEMENTS,
    ZONED_TABLE_CHANGES,
    ZONED_TABLE_STATEMENTS,
)
from tests.cluster.harness import query, wait_until
from tests.conftest import FIRST_PORT
from tests.known_bugs import assert_known_bug_fixed, known_bug

TABLE_STATEMENTS = [
    "CREATE TABLE t (id INT PRIMARY KEY, number INT UNIQUE, code CHAR(5), day DATE, note TEXT)",
    "INSERT INTO t VALUES (1, NULL, 'a', '2024-03-03', '2020-02-31'), (2, 5, 'b', NULL, NULL)",
]


def run_statements(connection, *statements):
    for statement in statements:
        query(connection, statement)


@pytest.mark.parametrize(
    ("setting", "change", "reason"),
    [
        ("lc_time_names = de_DE", "ADD name TEXT DEFAULT (MONTHNAME(day))", "lc_time_names"),
        ("sql_mode = PAD_CHAR_TO_FULL_LENGTH", "MODIFY code VARCHAR(9)", "PAD_CHAR"),
        ("sql_mode = HIGH_NOT_PRECEDENCE", "ADD flag INT AS (NOT id BETWEEN -5 AND 5)", "HIGH_NOT"),
        ("sql_mode = TIME_TRUNCATE_FRACTIONAL", "ADD due TIME DEFAULT '1:2:3.7'", "TIME_TRUNCATE"),
        ("sql_mode = ALLOW_INVALID_DATES", "MODIFY note DATE", "ALLOW_INVALID_DATES"),
        ("NAMES cp1251", "ADD city CHAR(9) DEFAULT 'Zürich'", "character_set_client"),
        ("character_set_connection = latin1", "ADD city CHAR(9) DEFAULT 'Łódź'", "_connection"),
        ("character_set_connection = latin1", "ADD city CHAR(9) DEFAULT _latin1'é'", "_connection"),
        ("character_set_connection = utf8mb3", "ADD icon CHAR(9) DEFAULT '🌳'", "_connection"),
        (
            "default_collation_for_utf8mb4 = utf8mb4_general_ci",
            "ADD city TEXT CHARSET utf8mb4",
            "default_collation_for_utf8mb4",
        ),
        ("@unused = 0", "ADD position INT AUTO_INCREMENT UNIQUE", "AUTO_INCREMENT"),
        ("@unused = 0", "MODIFY number INT AUTO_INCREMENT", "AUTO_INCREMENT"),
        ("@unused = 0", "ADD session_id INT DEFAULT (CONNECTION_ID())", "session_id"),
    ],
)
def test_schema_change_that_would_give_other_values_stops_the_channel(
    source, connection, database, setting, change, reason
):
    run_statements(source, *TABLE_STATEMENTS)
    run_with_setting(source, setting, f"ALTER TABLE {database}.t {change}")
    assert reason in wait_for_channel_error(connection, source)


def test_schema_change_that_its_settings_do_not_affect_is_applied(source, connection, database):
    run_statements(source, *TABLE_STATEMENTS, "CREATE TABLE unfilled (n INT)")
    for setting, change in [
        ("lc_time_names = de_DE", "t ADD a INT DEFAULT (MONTH(day))"),
        ("sql_mode = PAD_CHAR_TO_FULL_LENGTH", "t MODIFY code CHAR(9), MODIFY a BIGINT"),
        ("sql_mode = HIGH_NOT_PRECEDENCE", "t ADD b INT AS (number IS NOT NULL) NOT NULL"),
        ("sql_mode = TIME_TRUNCATE_FRACTIONAL", "t ADD c DATETIME DEFAULT NOW()"),
        ("sql_mode = 'ANSI,TRADITIONAL,ALLOW_INVALID_DATES'", "t ADD d DATE"),
        ("NAMES cp1251", "t ADD e CHAR(9) DEFAULT 'Bern'"),
        ("NAMES latin1 COLLATE latin1_german2_ci", "t ADD f CHAR(9) DEFAULT 'Zürich'"),
        ("character_set_connection = utf8mb3", "t ADD k CHAR(9) DEFAULT 'Zürich'"),
        ("character_set_connection = latin1", "t ADD l CHAR(9) DEFAULT 'Zürich'"),
        ("@unused = 0", "t ADD g CHAR(9) /*!80400 DEFAULT '/*!80400' */ /*!90000 UNIQUE */"),
        (
            "sql_mode = ''",
            "t ADD h CHAR(1) DEFAULT '', ADD i TEXT DEFAULT '', ADD j JSON DEFAULT ''",
        ),
        ("@unused = 0", "t MODIFY id INT AUTO_INCREMENT"),
        (
            "default_collation_for_utf8mb4 = utf8mb4_general_ci",
            "t ADD m TEXT CHARSET utf8mb4 NULL COLLATE utf8mb4_bin,"
            " CHARACTER SET utf8mb4 ENGINE = InnoDB COLLATE utf8mb4_bin",
        ),
        ("@unused = 0", "unfilled ADD id INT AUTO_INCREMENT PRIMARY KEY"),
    ]:
        run_with_setting(source, setting, f"ALTER TABLE {database}.{change}")
    wait_for_replica(connection, source)
    assert_equal_rows(source, connection, database)


@pytest.mark.parametrize("new_type", ["BLOB", "TEXT", "TINYTEXT CHARSET latin1"])
def test_conversion_of_bits_to_a_blob_is_applied(source, connection, database, new_type):
    run_statements(
        source,
        "CREATE TABLE t (a BIT(8), b BIT(9), c BIT(64))",
        "INSERT INTO t VALUES (49, 305, 0x4142), (0, 1, 0), (NULL, NULL, NULL)",
        f"ALTER TABLE t MODIFY a {new_type}, MODIFY b {new_type}, MODIFY c {new_type}",
    )
    wait_for_replica(connection, source)
    assert_equal_rows(source, connection, database)


def test_system_time_zone_without_a_fixed_offset_stops_a_conversion(start_cluster, monkeypatch):
    cluster = start_cluster(aggregators=1, leaves=2, partitions=2)
    monkeypatch.setenv("TZ", "CET-1CEST,M3.5.0,M10.5.0/3")
    with run_gtid_server(FIRST_PORT + 897) as source, cluster.connect() as connection:
        query(connection, "SET GLOBAL gtid_purged = %s", get_position(source)[2])
        follow_server(connection, source, "")
        run_statements(
            source,
            "SET time_zone = SYSTEM",
            "CREATE DATABASE shop",
            "CREATE TABLE shop.t (id INT, day DATETIME DEFAULT NOW())",
            "INSERT INTO shop.t VALUES (1, '2024-07-01')",
            "ALTER TABLE shop.t ADD changed TIMESTAMP DEFAULT NOW()",
            "ALTER TABLE shop.t MODIFY id BIGINT",
            "ALTER TABLE shop.t ADD is_new INT AS (changed IS NULL) STORED",
            "ALTER TABLE shop.t ADD price INT DEFAULT 2, ADD total INT AS (price * 3) STORED",
            "ALTER TABLE shop.t ADD created DATETIME DEFAULT (UTC_TIMESTAMP())",
            "ALTER TABLE shop.t ADD epoch BIGINT DEFAULT (UNIX_TIMESTAMP())",
            "ALTER TABLE shop.t ADD due TIMESTAMP DEFAULT '2030-01-01 00:00:00+02:00'",
            "ALTER TABLE shop.t ADD added DATETIME DEFAULT CURRENT_TIMESTAMP",
            # The last second of standard time, and the first one of daylight saving time.
            "SET timestamp = 1711846799",
            "ALTER TABLE shop.t ADD winter DATETIME DEFAULT CURRENT_TIMESTAMP",
            "SET timestamp = 1711846800",
            "ALTER TABLE shop.t ADD summer DATETIME DEFAULT CURRENT_TIMESTAMP",
            "SET timestamp = 1719786600",
            "ALTER TABLE shop.t ADD today DATE DEFAULT (CURRENT_DATE)",
            "SET time_zone = '+00:00', timestamp = DEFAULT",
        )
        wait_for_replica(connection, source)
        assert_equal_rows(source, connection, "shop")
        for change in [
            "ADD ends DATETIME DEFAULT '2030-01-01 00:00:00+02:00'",
            "MODIFY day TIMESTAMP",
        ]:
            run_with_setting(source, "time_zone = SYSTEM", f"ALTER TABLE shop.t {change}")
            assert "time_zone = SYSTEM" in wait_for_channel_error(connection, source)
            query(connection, "SET GLOBAL gtid_purged = %s", "+" + get_position(source)[2])
            query(connection, "START REPLICA")
        query(source, "USE shop")
        for change in OFFSET_TEXT_CHANGES:
            run_statements(source, "DROP TABLE t", *OFFSET_TEXT_STATEMENTS)
            run_with_setting(source, "time_zone = SYSTEM", f"ALTER TABLE shop.t {change}")
            assert "time_zone = SYSTEM" in wait_for_channel_error(connection, source)
            query(connection, "SET GLOBAL gtid_purged = %s", "+" + get_position(source)[2])
            query(connection, "START REPLICA")


@pytest.mark.parametrize(
    "constraint",
    [
        "CHECK (HOUR(at) IN (23, 0))",
        pytest.param(
            "UNIQUE KEY ((DATE(at)))",
            marks=known_bug("journal/bugs/open/channel-computes-virtual-values-in-utc.md"),
        ),
    ],
)
def test_row_that_meets_a_constraint_in_its_time_zone_is_applied(
    source, connection, database, constraint
):
    query(source, f"CREATE TABLE t (at TIMESTAMP, {constraint})")
    insertion = f"INSERT INTO {database}.t VALUES ('2020-01-01 23:00'), ('2020-01-02')"
    run_with_setting(source, "time_zone = '+09:00'", insertion)
    error = wait_for_channel_error(connection, source)
    assert_known_bug_fixed(not error, error)
    assert_equal_rows(source, connection, database)


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""])
@pytest.mark.parametrize(
    "element",
    [
        "number INT AS (code + 0)",
        "number TINYINT AS (id * 100), KEY (number)",
        "prefix CHAR(1) AS (code)",
        "day DATE AS (code)",
        "KEY ((code + 0))",
        "CHECK (code > 0)",
    ],
)
def test_row_about_which_an_expression_warns_is_applied(source, connection, database, element, key):
    query(source, f"CREATE TABLE t (id INT {key}, code CHAR(5), body JSON, {element})")
    for statement in [
        "INSERT INTO {} (id, code, body) VALUES (1, '1', NULL), (2, '2x', '[1]'), (3, '3x', NULL)",
        "UPDATE {} SET code = '4x' WHERE id = 2",
        "DELETE FROM {} WHERE id = 3",
    ]:
        run_with_setting(source, "sql_mode = ''", statement.format(f"{database}.t"))
        wait_for_replica(connection, source)
    assert_equal_rows(source, connection, database)


@pytest.mark.parametrize("column", ["amount TINYINT", "twice TINYINT AS (amount * 2)"])
def test_value_beyond_its_column_stops_the_channel_beside_a_warning(
    source, connection, database, column
):
    query(
        source,
        "CREATE TABLE t (code TEXT, amount INT, number INT AS (code + 0),"
        " twice INT AS (amount * 2))",
    )
    wait_for_replica(connection, source)
    query(connection, f"ALTER TABLE t MODIFY {column}")
    insertion = f"INSERT INTO {database}.t (code, amount) VALUES ('1x', 1), ('2x', 300)"
    run_with_setting(source, "sql_mode = ''", insertion)
    assert f"for column '{column.split()[0]}'" in wait_for_channel_error(connection, source)
    assert query(connection, "SELECT * FROM t") == []


def test_documents_keep_the_types_of_their_scalars(source, connection):
    scalars = [
        "CAST(7 AS UNSIGNED)",
        "CAST(-7 AS DECIMAL(5))",
        "CAST(5000000000 AS SIGNED)",
        "7e0",
        "CAST('1:2:3' AS TIME)",
        "created",
        "flags",
        "bytes",
        "'_json_value \\'\\t\\\\'",
    ]
    run_statements(
        source,
        "CREATE TABLE t (created TIMESTAMP, flags BIT(9), bytes BLOB, body JSON)",
        "INSERT INTO t VALUES ('2020-01-02', 5, 'a', NULL)",
        f"UPDATE t SET body = JSON_OBJECT('b', JSON_ARRAY({', '.join(scalars)}), 'aa', 1)",
        "UPDATE t SET flags = 6",
    )
    wait_for_replica(connection, source)
    types = ", ".join(f"JSON_TYPE(body->'$.b[{index}]')" for index in range(len(scalars)))
    select = f"SELECT body, {types} FROM t"
    assert query(connection, select) == query(source, select)


@pytest.mark.parametrize(
    "document",
    ["[" * 100 + "]" * 100, json.dumps([{"a": 1, "b": [2.5]}] * 100_000)],
    ids=["deep", "many-objects"],
)
def test_large_document_is_applied(source, connection, database, document):
    query(source, "CREATE TABLE t (id INT PRIMARY KEY, body JSON)")
    query(source, "INSERT INTO t VALUES (1, %s)", document)
    wait_for_replica(connection, source)
    assert_equal_rows(source, connection, database)


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""])
def test_stored_columns_get_the_logged_values(source, connection, database, key):
    query(
        source,
        f"CREATE TABLE t (id INT {key}, created TIMESTAMP, day DATE AS (DATE(created)) STORED,"
        " share VARCHAR(20) AS (id / 3) STORED, year INT AS (YEAR(day)), KEY (day))",
    )
    for setting, statement in [
        ("time_zone = '+09:00'", "INSERT INTO {} (id, created) VALUES (1, '2020-01-01 2:00')"),
        ("div_precision_increment = 9", "INSERT INTO {} (id, created) VALUES (2, '2020-01-01')"),
        ("time_zone = '-09:00'", "UPDATE {} SET created = '2021-12-31 22:00' WHERE id = 2"),
    ]:
        run_with_setting(source, setting, statement.format(f"{database}.t"))
        wait_for_replica(connection, source)
        assert_equal_rows(source, connection, database)
    query(connection, "INSERT INTO t (id, created) VALUES (3, '2022-02-02')")
    assert query(connection, "SELECT id FROM t WHERE day = '2022-02-02'") == [(3,)]


def test_null_in_an_auto_increment_column_stops_the_channel(source, connection):
    query(source, "CREATE TABLE t (id INT PRIMARY KEY, position INT AUTO_INCREMENT NULL UNIQUE)")
    run_statements(source, "INSERT INTO t VALUES (1, 5)", "UPDATE t SET position = NULL")
    assert "NULL in the AUTO_INCREMENT column" in wait_for_channel_error(connection, source)


def test_invalid_date_beside_an_invalid_enum_stops_the_channel(source, connection, database):
    query(source, "CREATE TABLE t (id INT PRIMARY KEY, kind ENUM('a'), day DATE)")
    insertion = f"INSERT INTO {database}.t VALUES (1, 'z', '2020-02-31')"
    run_with_setting(source, "sql_mode = ALLOW_INVALID_DATES", insertion)
    assert "invalid ENUM value" in wait_for_channel_error(connection, source)


def test_rounded_virtual_value_beside_an_invalid_enum_is_applied(source, connection, database):
    query(source, "CREATE TABLE t (id INT, kind ENUM('a'), share DECIMAL(5, 1) AS (id / 3))")
    query(source, "INSERT IGNORE INTO t (id, kind) VALUES (1, 'z')")
    assert not wait_for_channel_error(connection, source)
    assert_equal_rows(source, connection, database)


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""])
def test_limits_of_a_float_with_a_scale_are_applied(source, connection, database, key):
    for statement in [
        f"CREATE TABLE t (id INT {key}, price FLOAT(8, 2), latitude FLOAT(10, 6))",
        "INSERT INTO t VALUES (1, 999999.99, -9999.999999), (2, -999999.99, 9999.999999)",
        "UPDATE t SET id = 3 WHERE id = 1",
        "DELETE FROM t WHERE id = 2",
    ]:
        query(source, statement)
        assert not wait_for_channel_error(connection, source)
    assert_equal_rows(source, connection, database)


def test_rows_are_changed_after_a_reduction_of_their_scale(source, connection, database):
    run_statements(
        source,
        "CREATE TABLE t (id INT PRIMARY KEY, price DOUBLE(10, 4), n INT)",
        "INSERT INTO t VALUES (1, 1.2345, 0), (2, 2.3412, 0)",
        "ALTER TABLE t MODIFY price DOUBLE(10, 2)",
        "UPDATE t SET n = 1",
        "DELETE FROM t WHERE id = 2",
    )
    assert not wait_for_channel_error(connection, source)
    assert_equal_rows(source, connection, database)


def test_reduction_of_a_scale_rounds_as_at_the_source(source, connection):
    run_statements(
        source,
        "CREATE TABLE t (price DOUBLE(10, 4), n INT)",
        "INSERT INTO t VALUES (1.2345, 0), (2.3412, 0), (3.4523, 0)",
    )
    for statement in (
        "ALTER TABLE t MODIFY price DOUBLE(10, 2)",
        "DELETE FROM t WHERE price > 3",
        "ALTER TABLE t MODIFY price DOUBLE(10, 1), MODIFY n BIGINT",
    ):
        run_statements(source, statement)
        assert not wait_for_channel_error(connection, source)
        select = "SELECT ROUND(price * 1e4) FROM t ORDER BY price"
        assert query(connection, select) == query(source, select), statement


def test_stored_column_is_equal_after_changes_in_other_time_zones(source, connection, database):
    run_statements(source, *ZONED_TABLE_STATEMENTS)
    for index, change in enumerate([*ZONED_TABLE_CHANGES, "ADD copied INT, ALGORITHM = COPY"]):
        setting = f"time_zone = '+01:{index:02}'"
        run_with_setting(source, setting, f"ALTER TABLE {database}.t {change}")
        wait_for_replica(connection, source)
        select = "SELECT local_time, local_minute FROM t"
        assert query(connection, select) == query(source, select), change


def test_rebuild_that_changes_a_stored_key_stops_the_channel(source, connection, database):
    query(source, "CREATE TABLE t (n INT, at TIMESTAMP, day DATE AS (DATE(at)) STORED PRIMARY KEY)")
    setting = "time_zone = '+09:00'"
    run_with_setting(source, setting, f"INSERT INTO {database}.t (at) VALUES ('2020-01-01')")
    run_with_setting(source, setting, f"ALTER TABLE {database}.t MODIFY n BIGINT")
    assert not wait_for_channel_error(connection, source)
    run_with_setting(source, "time_zone = '+00:00'", f"ALTER TABLE {database}.t MODIFY n INT")
    assert "generated column in a primary" in wait_for_channel_error(connection, source)


@pytest.mark.parametrize(
    ("target_type", "source_type", "exact_value", "changed_value"),
    [
        ("VARCHAR(3)", "VARCHAR(9)", "'éé '", "'éé   '"),
        ("TINYTEXT", "TEXT", "'a '", "RPAD('a', 300, ' ')"),
    ],
)
def test_value_that_its_column_would_change_stops_the_channel(
    source, connection, target_type, source_type, exact_value, changed_value
):
    query(source, f"CREATE TABLE t (c {target_type})")
    ignore_schema_changes(connection, source)
    query(source, f"ALTER TABLE t MODIFY c {source_type}")
    query(source, f"INSERT INTO t VALUES ({exact_value})")
    wait_for_replica(connection, source)
    query(source, f"INSERT INTO t VALUES ({changed_value})")
    assert "cannot store exactly" in wait_for_channel_error(connection, source)


@pytest.mark.parametrize(
    ("change", "reason"),
    [
        ("ALTER TABLE t MODIFY kind ENUM('b', 'a')", "another type"),
        ("ALTER TABLE t MODIFY low INT AFTER high", "another position"),
        ("DROP TABLE t; CREATE TABLE t (kind ENUM('a'), high INT, low INT)", "another position"),
    ],
)
def test_omitted_change_of_an_order_stops_the_channel_at_the_next_row(
    source, connection, database, change, reason
):
    query(source, "CREATE TABLE t (kind ENUM('a', 'b'), low INT, high INT)")
    ignore_schema_changes(connection, source)
    run_statements(source, *change.split(";"), "INSERT INTO t SET kind = 'a', low = 1, high = 2")
    assert reason in wait_for_channel_error(connection, source)
    query(connection, "START REPLICA")
    assert reason in wait_for_channel_error(connection, source)
    run_statements(connection, *change.split(";"), "START REPLICA")
    wait_for_replica(connection, source)
    assert_equal_rows(source, connection, database)


def test_omitted_change_of_an_order_can_be_made_later(source, connection, database):
    query(source, "CREATE TABLE t (id INT, kind ENUM('a', 'b'))")
    ignore_schema_changes(connection, source)
    change = "ALTER TABLE t MODIFY kind ENUM('b', 'a') FIRST"
    query(source, change)
    wait_until(
        lambda: (
            "another type" in get_status_row(connection, "SHOW REPLICA STATUS")["Last_IO_Error"]
        ),
        "the channel to report the difference",
    )
    query(connection, change)
    wait_for_replica(connection, source)
    query(source, "INSERT INTO t VALUES ('a', 1)")
    wait_for_replica(connection, source)
    assert_equal_rows(source, connection, database)


def test_ids_of_deleted_rows_are_not_generated_again(source, connection):
    query(source, "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY)")
    run_statements(source, "BEGIN", "INSERT INTO t VALUES (), (), ()", "DELETE FROM t", "COMMIT")
    wait_for_replica(connection, source)
    query(connection, "STOP REPLICA")
    query(connection, "INSERT INTO t VALUES ()")
    assert connection.insert_id() > 3


def test_schema_changes_of_system_databases_are_omitted(source, connection, database):
    run_statements(
        source,
        "CREATE TABLE t (id INT)",
        "TRUNCATE mysql.time_zone_leap_second",
        "CREATE TABLE IF NOT EXISTS `mysql`.`probe` (location POINT, id INT)",
        "CREATE INDEX by_id ON mysql.probe (id)",
        "CREATE PROCEDURE sys.probe() SELECT 1",
        "DROP PROCEDURE IF EXISTS sys.probe",
        "USE mysql",
        "RENAME TABLE probe TO sys.probe",
        f"ALTER TABLE {database}.t ADD amount INT",
        f"INSERT INTO {database}.t VALUES (1, 2)",
    )
    wait_for_replica(connection, source)
    assert_equal_rows(source, connection, database)
    query(source, f"ALTER TABLE sys.probe RENAME TO {database}.probe")
    assert "sys" in wait_for_channel_error(connection, source)


def test_tagged_transactions_are_applied_once_and_can_be_skipped(source, connection, database):
    setting = "gtid_next = 'AUTOMATIC:Admin_1'"
    run_with_setting(source, setting, f"CREATE TABLE {database}.t (id INT)")
    run_with_setting(source, setting, f"INSERT INTO {database}.t VALUES (1)")
    wait_for_replica(connection, source)
    query(connection, "STOP REPLICA")
    run_with_setting(source, setting, f"INSERT INTO {database}.t VALUES (2)")
    [(server_uuid,)] = query(source, "SELECT @@server_uuid")
    query(connection, "SET GLOBAL gtid_purged = %s", f"+{server_uuid}:admin_1:3")
    run_with_setting(source, setting, f"INSERT INTO {database}.t VALUES (3)")
    query(connection, "START REPLICA")
    wait_for_replica(connection, source)
    assert query(connection, "SELECT id FROM t ORDER BY id") == [(1,), (3,)]
    status = get_status_row(connection, "SHOW REPLICA STATUS")
    assert status["Executed_Gtid_Set"] == get_position(source)[2]
