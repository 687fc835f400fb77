"""Open bugs in which a channel's tables or status differ from those of its MySQL source."""

import time
import uuid

import pytest
from pymysql.constants import ER

from tests.cluster.binary_log.replica import (
    follow_server,
    get_position,
    get_status_row,
    run_with_setting,
    wait_for_replica,
)
from tests.cluster.harness import query, wait_until
from tests.cluster.recovery.test_forced_recovery import lose_writes
from tests.cluster.recovery.test_multiple_failures import get_error_number
from tests.known_bugs import assert_known_bug_fixed, known_bug

MALFORMED_GTID_SET_ERROR = 1772


def wait_for_channel_error(connection, source):
    """Returns the error at which the channel has stopped, or "" once it has caught up."""
    gtids = get_position(source)[2]

    def get_final_status():
        status = get_status_row(connection, "SHOW REPLICA STATUS")
        arguments = (gtids, status["Executed_Gtid_Set"])
        has_caught_up = query(connection, "SELECT GTID_SUBSET(%s, %s)", arguments) == [(1,)]
        return status if has_caught_up or status["Last_SQL_Error"] else None

    return wait_until(get_final_status, "the channel to catch up or stop")["Last_SQL_Error"]


def assert_channel_stops_or_has_equal_rows(connection, source, sql):
    if not wait_for_channel_error(connection, source):
        expected, actual = query(source, sql), query(connection, sql)
        assert_known_bug_fixed(actual == expected, f"the rows are {actual} instead of {expected}")


@known_bug("journal/bugs/open/channel-repeats-rows-after-force.md", is_deterministic=False)
def test_channel_neither_repeats_nor_skips_rows_after_force(start_cluster, mysql):
    cluster = start_cluster(leaves=4, partitions=8, witness_log_limit=0)
    with cluster.connect() as connection:
        query(connection, "SET GLOBAL gtid_purged = %s", get_position(mysql)[2])
        follow_server(connection, mysql, "")
        query(mysql, "CREATE DATABASE shop")
        query(mysql, "CREATE TABLE shop.t (id INT NOT NULL)")
        wait_for_replica(connection, mysql)
        query(connection, "ALTER TABLE shop.t ADD SHARD KEY (id)")
        # Half of the rows are lost. The others are repeated if their GTID is lost too.
        with lose_writes(cluster):
            query(mysql, f"INSERT INTO shop.t VALUES {', '.join(f'({n})' for n in range(32))}")
            wait_for_replica(connection, mysql)
        query(mysql, "INSERT INTO shop.t VALUES (32)")

        def has_stopped():
            return get_status_row(connection, "SHOW REPLICA STATUS")["Last_SQL_Error"]

        # A lost GTID can stay missing, so only the last row shows that the channel has caught up.
        last_row = "SELECT id FROM shop.t WHERE id = 32"
        wait_until(lambda: has_stopped() or query(connection, last_row), "the last row")
        [(count,)] = query(connection, "SELECT COUNT(*) FROM shop.t")
        assert_known_bug_fixed(has_stopped() or count == 33, f"the table has {count} of 33 rows")


@known_bug("journal/bugs/open/channel-drops-session-settings.md")
@pytest.mark.parametrize(
    ("setting", "change"),
    [
        ("lc_time_names = de_DE", "ADD month_name VARCHAR(20) DEFAULT (MONTHNAME(day))"),
        ("sql_mode = PAD_CHAR_TO_FULL_LENGTH", "MODIFY code VARCHAR(9)"),
    ],
    ids=["locale", "padding"],
)
def test_schema_change_gives_the_values_of_the_source(
    source, connection, database, setting, change
):
    query(source, "CREATE TABLE t (id INT PRIMARY KEY, code CHAR(5), day DATE)")
    query(source, "INSERT INTO t VALUES (1, 'a', '2024-03-03')")
    run_with_setting(source, setting, f"ALTER TABLE {database}.t {change}")
    assert_channel_stops_or_has_equal_rows(connection, source, "SELECT * FROM t")


@known_bug("journal/bugs/open/channel-changes-logged-values.md")
@pytest.mark.parametrize(
    ("assignment", "expression"),
    [
        ("body = JSON_ARRAY(CAST(7 AS UNSIGNED))", "JSON_TYPE(body->'$[0]')"),
        ("position = NULL", "position"),
    ],
    ids=["json-number", "null-number"],
)
def test_channel_stores_the_logged_value(source, connection, assignment, expression):
    query(
        source,
        "CREATE TABLE t (id INT PRIMARY KEY, position INT AUTO_INCREMENT NULL UNIQUE, body JSON)",
    )
    query(source, "INSERT INTO t (id) VALUES (1)")
    wait_for_replica(connection, source)
    query(source, f"UPDATE t SET {assignment}")
    assert_channel_stops_or_has_equal_rows(connection, source, f"SELECT {expression} FROM t")


@known_bug("journal/bugs/open/cutover-reuses-generated-ids.md", is_deterministic=False)
def test_ids_of_deleted_rows_are_not_generated_again(source, connection):
    query(source, "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY)")
    wait_for_replica(connection, source)
    # The backlog is usually applied as one batch.
    query(connection, "STOP REPLICA")
    for _ in range(20):
        query(source, "INSERT INTO t VALUES ()")
        query(source, "DELETE FROM t")
    query(connection, "START REPLICA")
    wait_for_replica(connection, source)
    query(connection, "INSERT INTO t VALUES ()")
    new_id = connection.insert_id()
    assert_known_bug_fixed(new_id > 20, f"the id {new_id} was generated again")


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param(
            f"INSERT INTO t VALUES (1, '{'[' * 100}{']' * 100}')",
            id="deep-document",
            marks=known_bug("journal/bugs/open/channel-stops-at-json-document.md"),
        ),
        pytest.param(
            "TRUNCATE mysql.time_zone_leap_second",
            id="mysql-database",
            marks=known_bug("journal/bugs/open/channel-stops-at-mysql-database.md"),
        ),
    ],
)
def test_channel_continues_after_an_ordinary_statement(source, connection, statement):
    query(source, "CREATE TABLE t (id INT PRIMARY KEY, body JSON)")
    wait_for_replica(connection, source)
    query(source, statement)
    message = wait_for_channel_error(connection, source)
    assert_known_bug_fixed(not message, f"the channel has stopped: {message}")


@known_bug("journal/bugs/open/channel-of-dropped-account.md")
def test_status_is_shown_without_the_account_that_started_the_channel(cluster, source, connection):
    query(connection, "STOP REPLICA")
    query(connection, "CREATE USER administrator")
    query(connection, "GRANT ALL ON *.* TO administrator")
    with cluster.connect(user="administrator") as session:
        query(session, "START REPLICA")
    query(connection, "DROP USER administrator")
    number = get_error_number(connection, "SHOW REPLICA STATUS", [ER.TABLEACCESS_DENIED_ERROR])
    assert_known_bug_fixed(number == 0, f"SHOW REPLICA STATUS gets error {number}")


@known_bug("journal/bugs/open/channel-lag-stays-zero.md", is_deterministic=False)
def test_blocked_channel_reports_its_lag(source, connection, cluster, database):
    query(source, "CREATE TABLE t (id INT PRIMARY KEY)")
    query(source, "INSERT INTO t VALUES (1)")
    wait_for_replica(connection, source)
    with cluster.connect(database=database, autocommit=False) as holder:
        query(holder, "SELECT id FROM t FOR UPDATE")
        query(source, "DELETE FROM t")
        time.sleep(3)
        lag = get_status_row(connection, "SHOW REPLICA STATUS")["Seconds_Behind_Source"]
    wait_for_replica(connection, source)
    assert_known_bug_fixed(lag != 0, "Seconds_Behind_Source is 0 at a lag of 3 s")


@known_bug("journal/bugs/open/gtid-purged-refuses-sets.md")
@pytest.mark.parametrize(
    ("server_count", "suffix", "error_number"),
    [
        (1, "tag:1", MALFORMED_GTID_SET_ERROR),
        (96, "1-123456789", ER.WRONG_VALUE_FOR_VAR),
    ],
    ids=["tag", "many-servers"],
)
def test_gtid_purged_accepts_a_set_of_mysql(start_cluster, server_count, suffix, error_number):
    cluster = start_cluster(aggregators=1, leaves=2, partitions=2)
    gtids = ",".join(f"{uuid.UUID(int=index + 1)}:{suffix}" for index in range(server_count))
    with cluster.connect() as connection:
        number = get_error_number(connection, f"SET GLOBAL gtid_purged = '{gtids}'", [error_number])
    assert_known_bug_fixed(number == 0, f"the statement gets error {number}")
