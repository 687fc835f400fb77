"""Consumers of the binary log, and the comparison of their state with the source's."""

import contextlib
import re
from collections.abc import Iterator
from typing import Any

import pymysql

from tests.cluster.harness import HOST, Cluster, query, run_program, wait_until
from tests.differential.reference import run_mysql


def get_status_row(connection: pymysql.Connection, statement: str) -> dict[str, Any]:
    with connection.cursor(pymysql.cursors.DictCursor) as cursor:
        cursor.execute(statement)
        return dict(cursor.fetchone() or {})


def get_position(connection: pymysql.Connection) -> tuple[str, int, str]:
    """Returns the file, the offset and the executed GTIDs."""
    [(file_name, offset, _, _, gtids)] = query(connection, "SHOW BINARY LOG STATUS")
    return file_name, offset, gtids


def read_log(port: int, file_name: str, *options: str, user: str = "root") -> str:
    """Returns the output of mysqlbinlog, from `file_name` to the present."""
    command = ["mysqlbinlog", "--no-defaults", "-R", f"-h{HOST}", f"-P{port}", f"-u{user}"]
    return run_program(*command, "--to-last-log", *options, file_name, errors="replace")


def list_gtid_numbers(log_text: str) -> list[int]:
    return [int(number) for number in re.findall(r"GTID_NEXT= '[-0-9a-f]+:(\d+)'", log_text)]


@contextlib.contextmanager
def run_gtid_server(port: int) -> Iterator[pymysql.Connection]:
    """Runs an empty MySQL server that can be a source and a replica."""
    options = ["--gtid-mode=ON", "--enforce-gtid-consistency=ON", f"--server-id={port}"]
    with (
        run_mysql(port, *options, "--log-bin=binlog", "--sync-binlog=0"),
        pymysql.connect(host=HOST, port=port, user="root", autocommit=True) as connection,
    ):
        yield connection


def follow_cluster(replica: pymysql.Connection, cluster: Cluster, aggregator_index: int) -> None:
    query(replica, "STOP REPLICA")
    query(
        replica,
        "CHANGE REPLICATION SOURCE TO SOURCE_HOST = %s, SOURCE_PORT = %s, SOURCE_USER = 'root',"
        " SOURCE_AUTO_POSITION = 1, SOURCE_CONNECT_RETRY = 1, SOURCE_HEARTBEAT_PERIOD = 0.2",
        (HOST, cluster.mysql_ports[aggregator_index]),
    )
    query(replica, "START REPLICA")


def follow_server(connection: pymysql.Connection, source: pymysql.Connection, channel: str) -> None:
    query(source, "CREATE USER IF NOT EXISTS reader IDENTIFIED BY 'pass word'")
    query(source, "GRANT REPLICATION SLAVE ON *.* TO reader")
    query(
        connection,
        "CHANGE REPLICATION SOURCE TO SOURCE_HOST = %s, SOURCE_PORT = %s, SOURCE_USER = 'reader',"
        " SOURCE_PASSWORD = 'pass word', SOURCE_SSL = 1, SOURCE_AUTO_POSITION = 1 FOR CHANNEL %s",
        (HOST, source.port, channel),
    )
    query(connection, "START REPLICA FOR CHANNEL %s", channel)


def run_with_setting(server: pymysql.Connection, setting: str, statement: str) -> None:
    with pymysql.connect(host=HOST, port=server.port, user="root", autocommit=True) as session:
        query(session, f"SET {setting}")
        query(session, statement)


def wait_for_replica(
    replica: pymysql.Connection, source: pymysql.Connection, channel: str = ""
) -> None:
    """Waits until `replica` has all that `source` has committed. Fails if it reports an error."""
    gtids = get_position(source)[2]

    def has_caught_up() -> bool:
        status = get_status_row(replica, f"SHOW REPLICA STATUS FOR CHANNEL '{channel}'")
        assert status["Replica_SQL_Running"] == "Yes", status["Last_SQL_Error"]
        assert status["Replica_IO_Running"] != "No", status["Last_IO_Error"]
        arguments = (gtids, status["Executed_Gtid_Set"])
        return query(replica, "SELECT GTID_SUBSET(%s, %s)", arguments) == [(1,)]

    wait_until(has_caught_up, f"the replica to apply {gtids}", timeout_seconds=300)


def wait_for_channel_error(connection: pymysql.Connection, source: pymysql.Connection) -> str:
    """Returns the error at which the channel has stopped, or "" once it has caught up."""
    gtids = get_position(source)[2]

    def get_final_status() -> dict[str, Any]:
        status = get_status_row(connection, "SHOW REPLICA STATUS")
        arguments = (gtids, status["Executed_Gtid_Set"])
        has_caught_up = query(connection, "SELECT GTID_SUBSET(%s, %s)", arguments) == [(1,)]
        return status if has_caught_up or status["Last_SQL_Error"] else {}

    return str(wait_until(get_final_status, "the channel to catch up or stop")["Last_SQL_Error"])


def assert_equal_rows(left: pymysql.Connection, right: pymysql.Connection, database: str) -> None:
    tables = query(left, f"SHOW FULL TABLES FROM {database}")
    assert tables == query(right, f"SHOW FULL TABLES FROM {database}")
    for name, _ in tables:
        left_rows, right_rows = (
            sorted(map(repr, query(connection, f"SELECT * FROM {database}.`{name}`")))
            for connection in (left, right)
        )
        differences = [row[:300] for row in sorted(set(left_rows) ^ set(right_rows))[:4]]
        assert (len(left_rows), differences) == (len(right_rows), []), name
