"""A channel outlasts ordinary events of its cluster, and its status is true."""

import contextlib
import select
import socket
import struct
import uuid

import pymysql
import pytest
from pymysql.constants import COMMAND

from tests.cluster.binary_log.replica import (
    assert_equal_rows,
    follow_server,
    get_position,
    get_status_row,
    wait_for_channel_error,
    wait_for_replica,
)
from tests.cluster.harness import HOST, query, wait_until
from tests.cluster.operations import test_online_maintenance
from tests.cluster.recovery.test_forced_recovery import lose_writes
from tests.cluster.s3_server import BUCKET
from tests.cluster.standby import wait_until_applied
from tests.conftest import FIRST_PORT

deployment = test_online_maintenance.deployment


def follow_from_present(connection, source):
    query(connection, "SET GLOBAL gtid_purged = %s", get_position(source)[2])
    follow_server(connection, source, "")


def assert_channel_applies_changes(connection, source):
    database = f"shop_{uuid.uuid4().hex}"
    query(source, f"CREATE DATABASE {database}")
    query(source, f"CREATE TABLE {database}.t AS SELECT 1 AS id")
    assert wait_for_channel_error(connection, source) == ""
    assert_equal_rows(source, connection, database)


def list_dump_ids(source):
    sessions = query(source, "SHOW PROCESSLIST")
    return {row[0] for row in sessions if row[1] == "reader" and "Dump" in row[4]}


def get_lag(connection):
    return get_status_row(connection, "SHOW REPLICA STATUS")["Seconds_Behind_Source"]


def test_channel_stops_after_force_until_it_is_created_again(start_cluster, mysql):
    cluster = start_cluster(leaves=4, partitions=8, witness_log_limit=0)
    with cluster.connect() as connection:
        follow_from_present(connection, mysql)
        query(mysql, "CREATE DATABASE shop")
        query(mysql, "CREATE TABLE shop.t (id INT NOT NULL)")
        wait_for_replica(connection, mysql)
        query(connection, "ALTER TABLE shop.t ADD SHARD KEY (id)")
        # Half of the rows are lost. The others would be repeated if their GTID is lost too.
        with lose_writes(cluster):
            query(mysql, f"INSERT INTO shop.t VALUES {', '.join(f'({n})' for n in range(32))}")
            wait_for_replica(connection, mysql)
        query(mysql, "INSERT INTO shop.t VALUES (32)")
        assert "forced recovery" in wait_for_channel_error(connection, mysql)
        assert query(connection, "SELECT id FROM shop.t GROUP BY id HAVING COUNT(*) > 1") == []
        with pytest.raises(pymysql.MySQLError, match="forced recovery"):
            query(connection, "START REPLICA")
        query(connection, "RESET REPLICA ALL")
        follow_from_present(connection, mysql)
        assert_channel_applies_changes(connection, mysql)


@pytest.mark.parametrize(
    ("statement", "reason"),
    [("DROP USER operator", "no longer exists"), ("REVOKE ALL ON *.* FROM operator", "denied")],
)
def test_channel_stops_without_its_account(cluster, source, connection, statement, reason):
    query(connection, "STOP REPLICA")
    query(connection, "CREATE USER operator")
    query(connection, "GRANT ALL ON *.* TO operator")
    with cluster.connect(user="operator") as session:
        query(session, "START REPLICA")
    query(connection, statement)
    query(source, "CREATE TABLE t (id INT)")
    assert reason in wait_for_channel_error(connection, source)
    query(connection, "DROP USER IF EXISTS operator")
    query(connection, "START REPLICA")
    assert_channel_applies_changes(connection, source)


@pytest.mark.usefixtures("source")
def test_active_role_suffices_to_stop_a_channel(cluster, connection):
    for statement in (
        *("CREATE ROLE administration", "GRANT ALL ON *.* TO administration"),
        *("CREATE USER operator", "GRANT administration TO operator"),
    ):
        query(connection, statement)
    with cluster.connect(user="operator") as session:
        query(session, "SET ROLE administration")
        query(session, "STOP REPLICA")
    assert "Yes" not in query(connection, "SHOW REPLICA STATUS")[0]
    query(connection, "DROP USER operator, administration")


@pytest.mark.usefixtures("s3_server")
def test_promoted_standby_continues_with_its_own_account_of_that_name(start_cluster, mysql):
    clusters = [start_cluster(aggregators=1, leaves=2, partitions=2) for _ in range(2)]
    with clusters[0].connect() as primary, clusters[1].connect() as standby:
        for connection in (primary, standby):
            query(connection, "CREATE USER operator")
            query(connection, "GRANT ALL ON *.* TO operator")
        query(primary, f"SET GLOBAL log_archive = 's3://{BUCKET}/log'")
        with clusters[0].connect(user="operator") as session:
            follow_from_present(session, mysql)
        wait_until(lambda: query(primary, "SHOW LOG ARCHIVE"), "the archive")
        query(standby, f"START STANDBY FROM 's3://{BUCKET}/log'")
        wait_until_applied(standby)
        query(standby, "PROMOTE STANDBY")
        assert_channel_applies_changes(standby, mysql)


def test_channel_reconnects_after_a_rotation_of_the_secret(deployment, mysql):
    secret_path = deployment.directory / "secret"
    secondary_path = deployment.directory / "secret.secondary"

    def reload_nodes():
        for name in test_online_maintenance.NODES:
            deployment.reload_node(name)

    with deployment.connect() as connection:
        follow_from_present(connection, mysql)
        assert_channel_applies_changes(connection, mysql)
        secondary_path.write_text(test_online_maintenance.NEW_SECRET)
        reload_nodes()
        secret_path.write_text(test_online_maintenance.NEW_SECRET)
        secondary_path.write_text(test_online_maintenance.OLD_SECRET)
        reload_nodes()
        query(connection, "ALTER INSTANCE ROTATE PASSWORD KEY")
        secondary_path.unlink()
        reload_nodes()
        for session_id in list_dump_ids(mysql):
            with contextlib.suppress(pymysql.OperationalError):  # An earlier test's can end.
                query(mysql, f"KILL {session_id}")
        assert_channel_applies_changes(connection, mysql)


def capture_server_id(listener, source_port):
    """Relays a connection to the source up to its request for the log, which has its server id."""
    with listener.accept()[0] as client, socket.create_connection((HOST, source_port)) as server:
        while True:
            for sender in select.select([client, server], [], [])[0]:
                data = sender.recv(1 << 16)
                assert data, "the connection has ended before its request"
                if sender is client and data[3:5] == bytes([0, COMMAND.COM_BINLOG_DUMP_GTID]):
                    return struct.unpack_from("<I", data, 7)[0]
                (server if sender is client else client).sendall(data)


def test_channel_outlasts_a_connection_with_its_server_id(source, connection):
    """An aggregator that resumes after a takeover makes such a connection, or meets one."""

    def connect_channel(user, port):
        query(connection, "STOP REPLICA")
        options = "SOURCE_USER = %s, SOURCE_PASSWORD = '', SOURCE_PORT = %s, SOURCE_SSL = 0"
        query(connection, f"CHANGE REPLICATION SOURCE TO {options}", (user, port))
        query(connection, "START REPLICA")

    with socket.create_server((HOST, FIRST_PORT + 896)) as listener:
        listener.settimeout(60)
        connect_channel("root", FIRST_PORT + 896)
        server_id = capture_server_id(listener, source.port)
    connect_channel("root", source.port)
    assert_channel_applies_changes(connection, source)
    file_name, offset, _ = get_position(source)
    with pymysql.connect(host=HOST, port=source.port, user="root") as rival:
        query(rival, "SET @source_binlog_checksum = 'NONE'")
        request = struct.pack("<IHI", offset, 0, server_id) + file_name.encode()
        rival._execute_command(COMMAND.COM_BINLOG_DUMP, request)
        rival._read_packet()
        # The source ends this connection in turn when the channel reconnects.
        rival._read_timeout = 30
        with pytest.raises(pymysql.MySQLError, match="same server_uuid"):
            while True:
                rival._read_packet()
    assert_channel_applies_changes(connection, source)


def test_blocked_channel_reports_its_lag(source, connection, cluster, database):
    query(source, "CREATE TABLE t (id INT PRIMARY KEY)")
    query(source, "INSERT INTO t VALUES (1)")
    wait_for_replica(connection, source)
    wait_until(lambda: get_lag(connection) == 0, "no lag")
    with cluster.connect(database=database, autocommit=False) as holder:
        query(holder, "SELECT id FROM t FOR UPDATE")
        query(source, "DELETE FROM t")
        wait_until(lambda: (get_lag(connection) or 0) >= 2, "a lag", 20)
    wait_until(lambda: get_lag(connection) == 0, "no lag")
    assert query(connection, "SELECT id FROM t") == []


def test_transaction_of_many_narrow_rows_stays_within_the_memory_limit(start_cluster, mysql):
    cluster = start_cluster(aggregators=1, leaves=2, partitions=2, memory_limit="128MiB")
    query(mysql, "CREATE DATABASE narrow")
    query(mysql, "CREATE TABLE narrow.n (n INT PRIMARY KEY)")
    query(mysql, f"INSERT INTO narrow.n VALUES {', '.join(f'({n})' for n in range(700))}")
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE narrow")
        follow_from_present(connection, mysql)
        query(mysql, "CREATE TABLE narrow.t (id MEDIUMINT PRIMARY KEY)")
        query(mysql, "INSERT INTO narrow.t SELECT a.n * 700 + b.n FROM narrow.n a, narrow.n b")
        wait_for_replica(connection, mysql)
        assert query(connection, "SELECT COUNT(*) FROM narrow.t")[0] == (700 * 700,)
    assert cluster.get_peak_memory("aggregator-0") < 128 << 20


def test_gtid_purged_accepts_the_sets_of_many_servers(start_cluster):
    gtids = ",\n".join(f"{uuid.UUID(int=index + 1)}:1-123456789:tag:5" for index in range(200))
    with start_cluster(aggregators=1, leaves=2, partitions=2).connect() as connection:
        query(connection, "SET GLOBAL gtid_purged = %s", gtids)
        assert query(connection, "SELECT @@gtid_purged")[0][0] == gtids


def test_channel_follows_the_views_of_another_cluster(start_cluster, cluster, connection, database):
    with start_cluster(aggregators=1, leaves=2, partitions=2).connect() as follower:
        query(follower, f"CREATE DATABASE {database}")
        query(follower, "SET GLOBAL gtid_purged = %s", get_position(connection)[2])
        options = "SOURCE_HOST = %s, SOURCE_PORT = %s, SOURCE_USER = 'root'"
        query(follower, f"CHANGE REPLICATION SOURCE TO {options}", (HOST, cluster.mysql_ports[0]))
        query(follower, "START REPLICA")
        query(connection, "CREATE TABLE t AS SELECT 1 AS id")
        query(connection, "CREATE VIEW v AS SELECT id + 1 AS next_id FROM t")
        wait_for_replica(follower, connection)
        assert_equal_rows(connection, follower, database)
