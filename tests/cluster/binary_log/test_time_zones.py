"""Values that depend on a time zone are equal in a source and its replica, or a step fails."""

import pymysql
import pytest

from tests.cluster.binary_log.replica import (
    assert_equal_rows,
    follow_server,
    get_position,
    run_gtid_server,
    run_with_setting,
    wait_for_channel_error,
    wait_for_replica,
)
from tests.cluster.binary_log.test_channel_differences import run_statements
from tests.cluster.harness import query
from tests.conftest import FIRST_PORT

BERLIN = "time_zone = 'Europe/Berlin'"
# In UTC. Both are 02:30 in Berlin.
FIRST_INSTANT = "2024-10-27 00:30:00"
SECOND_INSTANT = "2024-10-27 01:30:00"
REPEATED_TIME_ERROR = "time_zone repeats"
ORDERS_TABLE = (
    "CREATE TABLE t (id INT, n INT, created TIMESTAMP, shipped TIMESTAMP,"
    " created_time DATETIME AS (created) STORED, shipped_time DATETIME AS (shipped) {})"
)


def create_payments(connection, definitions=""):
    run_statements(
        connection,
        "SET time_zone = '+00:00', sql_mode = 'STRICT_ALL_TABLES'",
        "CREATE TABLE t (id INT PRIMARY KEY, created TIMESTAMP DEFAULT '2020-01-01',"
        f" paid TIMESTAMP(6), due DATETIME, amount INT {definitions})",
        f"INSERT INTO t (id, paid, due) VALUES (1, '{SECOND_INSTANT}', '2024-07-01'),"
        " (2, NULL, NULL), (3, 0, NULL), (4, '2024-10-27 00:59:59.999999', NULL),"
        " (5, '2024-10-27 02:00:00', NULL)",
    )


def move_to_first_instant(connection, database):
    query(connection, f"UPDATE {database}.t SET paid = %s WHERE id = 1", FIRST_INSTANT)


@pytest.mark.parametrize(
    ("definitions", "change"),
    [
        ("", "ADD day DATE AS (DATE(created)) STORED"),
        ("", "MODIFY due TIMESTAMP"),
        ("", "MODIFY created DATETIME"),
        ("", "ADD added TIMESTAMP DEFAULT (FROM_UNIXTIME(1000)), MODIFY amount BIGINT"),
        ("", "ADD CHECK (created > '2000-01-01')"),
        ("", "ADD copy TIMESTAMP DEFAULT (created)"),
        (", day DATE AS (DATE(created)) STORED", "MODIFY amount BIGINT"),
        (", CHECK (HOUR(created) < 5)", "CHANGE paid settled TIMESTAMP(6), MODIFY amount BIGINT"),
    ],
)
def test_logged_copy_of_a_repeated_time_is_refused(
    connection, database, replica, definitions, change
):
    create_payments(connection, definitions)
    statement = f"ALTER TABLE {database}.t {change}"
    with pytest.raises(pymysql.Error, match=REPEATED_TIME_ERROR):
        run_with_setting(connection, BERLIN, statement)
    move_to_first_instant(connection, database)
    run_with_setting(connection, f"{BERLIN}, sql_mode = 'STRICT_ALL_TABLES'", statement)
    wait_for_replica(replica, connection)
    assert_equal_rows(connection, replica, database)


def test_other_logged_changes_keep_a_repeated_time(connection, database, replica):
    create_payments(connection)
    for setting, change in [
        (BERLIN, "MODIFY amount BIGINT"),
        (BERLIN, "ADD CHECK (amount > 0)"),
        (f"{BERLIN}, timestamp = 1700000000", "ADD a TIMESTAMP DEFAULT NOW()"),
        (f"{BERLIN}, timestamp = 1700000000", "ADD e TIMESTAMP DEFAULT (NOW())"),
        (BERLIN, "ADD b INT AS (id + 1) STORED"),
        (BERLIN, "ADD c INT AS (MINUTE(created))"),
        ("time_zone = '+01:00'", "ADD day DATE AS (DATE(created)) STORED"),
        (BERLIN, "ADD KEY (paid), ADD d INT"),
        (BERLIN, "MODIFY paid DATETIME(6)"),
    ]:
        setting += ", sql_mode = 'STRICT_ALL_TABLES'"
        run_with_setting(connection, setting, f"ALTER TABLE {database}.t {change}")
        wait_for_replica(replica, connection)
        assert_equal_rows(connection, replica, database)


def add_columns_during_repeated_hour(server, database):
    run_statements(server, "CREATE TABLE t (at TIMESTAMP)", "INSERT INTO t VALUES ('2020-01-01')")
    for index, default in enumerate(["(NOW())", "NOW()", f"'{SECOND_INSTANT}+00:00'"]):
        # Each statement has its own table, because a later copy would move the added value.
        query(server, f"CREATE TABLE t{index} SELECT * FROM t")
        run_with_setting(
            server,
            f"timestamp = UNIX_TIMESTAMP('{SECOND_INSTANT}+00:00'), {BERLIN}",
            f"ALTER TABLE {database}.t{index} ADD added TIMESTAMP DEFAULT {default},"
            " ADD day DATE AS (DATE(at)) STORED",
        )


def test_replica_gets_the_instant_of_an_added_default(connection, database, replica):
    add_columns_during_repeated_hour(connection, database)
    wait_for_replica(replica, connection)
    assert_equal_rows(connection, replica, database)


def test_channel_gets_the_instant_of_an_added_default(source, connection, database):
    add_columns_during_repeated_hour(source, database)
    wait_for_replica(connection, source)
    assert_equal_rows(source, connection, database)


def check_channel_stops_at_repeated_time(source, connection, database, setting):
    setting += ", sql_mode = 'STRICT_ALL_TABLES'"
    for change in ["ADD KEY (paid)", "ADD note TEXT", "MODIFY amount TEXT"]:
        wait_for_replica(connection, source)
        assert_equal_rows(source, connection, database)
        run_with_setting(source, setting, f"ALTER TABLE {database}.t {change}")
    assert REPEATED_TIME_ERROR in wait_for_channel_error(connection, source)


def test_channel_stops_at_copy_of_a_repeated_time(source, connection, database):
    create_payments(source)
    check_channel_stops_at_repeated_time(source, connection, database, BERLIN)
    move_to_first_instant(connection, database)
    query(connection, "START REPLICA")
    wait_for_replica(connection, source)
    assert_equal_rows(source, connection, database)


@pytest.mark.parametrize("instant", [FIRST_INSTANT, SECOND_INSTANT])
def test_channel_stops_at_copy_of_a_repeated_system_time(start_cluster, monkeypatch, instant):
    cluster = start_cluster(aggregators=1, leaves=2, partitions=2)
    monkeypatch.setenv("TZ", "CET-1CEST,M3.5.0,M10.5.0/3")
    with run_gtid_server(FIRST_PORT + 897) as source, cluster.connect() as connection:
        query(connection, "SET GLOBAL gtid_purged = %s", get_position(source)[2])
        follow_server(connection, source, "")
        run_statements(source, "CREATE DATABASE shop", "USE shop")
        create_payments(source)
        query(source, "UPDATE t SET paid = '2024-10-26 23:59:59.999999' WHERE id IN (1, 4)")
        setting = "time_zone = SYSTEM, sql_mode = 'STRICT_ALL_TABLES'"
        run_with_setting(source, setting, "ALTER TABLE shop.t MODIFY amount BIGINT")
        query(source, "UPDATE t SET paid = %s WHERE id = 1", instant)
        check_channel_stops_at_repeated_time(source, connection, "shop", "time_zone = SYSTEM")


@pytest.mark.parametrize("kind", ["STORED", "VIRTUAL"])
@pytest.mark.parametrize(
    ("key", "update"),
    [
        ("id", "UPDATE t SET shipped = '2024-05-03'"),
        ("id, created_time", "UPDATE t SET shipped = '2024-05-03'"),
        ("id", "INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE shipped = '2024-05-03'"),
    ],
)
def test_update_computes_all_values_in_its_time_zone(
    connection, database, replica, kind, key, update
):
    statements = [
        ORDERS_TABLE.format(f"{kind}, PRIMARY KEY ({key})"),
        "SET time_zone = '+09:00'",
        "INSERT INTO t (id, created) VALUES (1, '2024-05-02 05:00')",
        "SET time_zone = '+00:00'",
        update,
    ]
    run_statements(connection, *statements)
    wait_for_replica(replica, connection)
    assert_equal_rows(connection, replica, database)
    run_statements(replica, "DROP TABLE t", *statements)
    assert_equal_rows(connection, replica, database)


def test_log_names_a_rare_time_zone(connection, database, replica):
    run_statements(
        connection,
        ORDERS_TABLE.format("STORED"),
        "SET time_zone = 'America/Havana'",
        "INSERT INTO t (created, shipped) VALUES ('2024-03-08 12:00', '2024-03-10 01:30')",
        "SET time_zone = '+00:00'",
    )
    wait_for_replica(replica, connection)
    assert_equal_rows(connection, replica, database)


def test_virtual_value_of_another_time_zone_leaves_stored_values(connection, database, replica):
    run_statements(
        connection,
        ORDERS_TABLE.format("STORED, PRIMARY KEY (id)"),
        "SET time_zone = '+09:00'",
        "INSERT INTO t (id, created) VALUES (1, '2024-05-02 05:00')",
        "SET time_zone = '+00:00'",
        "ALTER TABLE t ADD created_hour INT AS (HOUR(created))",
        "UPDATE t SET n = 1",
    )
    wait_for_replica(replica, connection)
    assert_equal_rows(connection, replica, database)


def create_row_of_two_time_zones(connection, database, replica):
    run_statements(
        connection,
        "CREATE TABLE t (id INT, n INT, created TIMESTAMP,"
        " key_time DATETIME AS (created) STORED, PRIMARY KEY (id, key_time))",
        "INSERT INTO t (id, created) VALUES (1, '2024-05-02 05:00')",
    )
    wait_for_replica(replica, connection)
    # An unlogged change keeps the key, so the row has values of two time zones.
    for server in (connection, replica):
        run_with_setting(
            server,
            "sql_log_bin = 0, time_zone = '+09:00'",
            f"ALTER TABLE {database}.t ADD other_time DATETIME AS (created) STORED",
        )


@pytest.mark.parametrize("statement", ["DELETE FROM t", "UPDATE t SET other_time = DEFAULT"])
def test_replica_finds_a_row_of_two_time_zones_by_its_key(connection, database, replica, statement):
    create_row_of_two_time_zones(connection, database, replica)
    run_with_setting(
        replica,
        "sql_log_bin = 0, time_zone = '+00:00'",
        f"ALTER TABLE {database}.t ALGORITHM = COPY",
    )
    query(connection, statement)
    wait_for_replica(replica, connection)
    assert_equal_rows(connection, replica, database)


def test_row_that_no_time_zone_gives_stops_the_replica(connection, database, replica):
    create_row_of_two_time_zones(connection, database, replica)
    # With workers, the status has only the coordinator's message.
    run_statements(replica, "STOP REPLICA", "SET GLOBAL replica_parallel_workers = 0")
    run_statements(replica, "START REPLICA", "SET GLOBAL replica_parallel_workers = DEFAULT")
    query(connection, "UPDATE t SET n = 1")
    assert "no time zone gives the STORED values" in wait_for_channel_error(replica, connection)
