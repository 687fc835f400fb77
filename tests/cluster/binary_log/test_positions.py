"""Positions, streams, privileges and retention, as mysqlbinlog and connectors see them."""

import re
from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest

from tests.cluster.binary_log.replica import get_position, list_gtid_numbers, read_log
from tests.cluster.binary_log.test_migration import dump_database, load_dump
from tests.cluster.harness import query, wait_until

DECODED_ROWS = ("--verbose", "--base64-output=DECODE-ROWS")
# Of Debezium, Maxwell and mysql-binlog-connector-java, with the last value of the first row.
CONNECTOR_STATEMENTS = {
    "SHOW GLOBAL VARIABLES LIKE 'binlog_format'": "ROW",
    "SHOW GLOBAL VARIABLES LIKE 'binlog_row_image'": "FULL",
    "SHOW GLOBAL VARIABLES LIKE 'binlog_row_metadata'": "FULL",
    "SHOW GLOBAL VARIABLES LIKE 'GTID_MODE'": "ON",
    "show global variables like 'binlog_checksum'": "CRC32",
    "show global variables like 'gtid_purged'": "",
    "SHOW VARIABLES LIKE 'log_bin'": "ON",
    "SHOW VARIABLES LIKE 'log_slave_updates'": "ON",
    "SHOW VARIABLES LIKE 'enforce_gtid_consistency'": "ON",
    "SHOW VARIABLES LIKE 'read_only'": "OFF",
    "SELECT @@global.gtid_purged": "",
    "SELECT @@server_id > 0": 1,
    "SELECT GTID_SUBTRACT(CONCAT(@@server_uuid, ':1-9:10'), CONCAT(@@server_uuid, ':3-9'))"
    " = CONCAT(@@server_uuid, ':1-2:10')": 1,
}


def read_since(cluster, position, *options, aggregator_index=1, user="root"):
    file_name, offset, _ = position
    port = cluster.mysql_ports[aggregator_index]
    return read_log(port, file_name, f"--start-position={offset}", *options, user=user)


def test_connector_statements(connection):
    for statement, expected_value in CONNECTOR_STATEMENTS.items():
        assert query(connection, statement)[0][-1] == expected_value, statement
    file_name, offset, gtids = get_position(connection)
    assert query(connection, "SHOW MASTER STATUS")[0][-1] == gtids
    assert query(connection, "SELECT @@global.gtid_executed") == [(gtids,)]
    assert {row[0]: row[1] for row in query(connection, "SHOW BINARY LOGS")}[file_name] >= offset


@pytest.mark.parametrize("takes_lock", [False, True])
def test_log_continues_a_snapshot_with_counters_in_order(cluster, connection, database, takes_lock):
    query(connection, "CREATE TABLE counter (id INT PRIMARY KEY, n INT NOT NULL)")
    query(connection, "CREATE TABLE item (id INT PRIMARY KEY)")
    query(connection, "INSERT INTO counter VALUES (1, 0)")

    def add_items(client_index):
        with cluster.connect(client_index % 3, database=database) as client:
            for index in range(60):
                query(client, "BEGIN")
                query(client, "INSERT INTO item VALUES (%s)", 100 * client_index + index)
                query(client, "UPDATE counter SET n = n + 1 WHERE id = 1")
                query(client, "COMMIT")

    with ThreadPoolExecutor(6) as executor:
        results = executor.map(add_items, range(6))
        wait_until(lambda: query(connection, "SELECT n FROM counter")[0][0], "the first commit")
        if takes_lock:
            query(connection, "FLUSH TABLES WITH READ LOCK")
        query(connection, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
        position = get_position(connection)
        query(connection, "UNLOCK TABLES")
        [(snapshot_count,)] = query(connection, "SELECT n FROM counter")
        list(results)
    values = re.findall(r"@2=(\d+)", read_since(cluster, position, *DECODED_ROWS))
    assert [int(value) for value in values[0::2]] == list(range(snapshot_count, 360))
    assert [int(value) for value in values[1::2]] == list(range(snapshot_count + 1, 361))


def test_log_omits_the_writes_of_a_session_without_sql_log_bin(cluster, connection, database):
    rows = ", ".join(f"('omitted{index}', 0)" for index in range(20))
    query(connection, "CREATE TABLE t (name VARCHAR(20) PRIMARY KEY, n INT)")
    position = get_position(connection)
    for statement in [
        "SET sql_log_bin = 0",
        "INSERT INTO t VALUES ('omitted', 0)",
        f"INSERT INTO t VALUES {rows}",
        "UPDATE t SET n = n + 1 WHERE name = 'omitted'",
        "BEGIN",
        "DELETE FROM t WHERE n = 0",
        "COMMIT",
        "CREATE TABLE omitted_copy AS SELECT * FROM t",
        "ALTER TABLE omitted_copy ADD id INT AUTO_INCREMENT PRIMARY KEY",
        f"BACKUP DATABASE {database} TO '{database}'",
        f"RESTORE TABLE t AS omitted_backup FROM '{database}'",
        "SET sql_log_bin = 1",
    ]:
        query(connection, statement)
    assert get_position(connection)[2] == position[2]
    query(connection, "INSERT INTO t VALUES ('logged', 0)")
    text = read_since(cluster, position, *DECODED_ROWS)
    assert "@1='logged'" in text
    assert "omitted" not in text.replace(database, "")


@pytest.mark.parametrize("is_logged", [True, False])
def test_sql_log_bin_applies_to_loads(cluster, connection, database, tmp_path, is_logged):
    path = tmp_path / "rows.txt"
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY, body TEXT)")
    position = get_position(connection)
    with cluster.connect(database=database, local_infile=True) as loader:
        query(loader, "SET sql_log_bin = %s", is_logged)
        for start in (0, 1000):
            path.write_text("".join(f"{start + index}\t{'a' * 40_000}\n" for index in range(500)))
            query(loader, "LOAD DATA LOCAL INFILE %s INTO TABLE t", str(path))
    jobs = query(connection, "SHOW SCHEMA JOBS")
    assert ("LOAD DATA", database) in [job[1:3] for job in jobs]
    assert (get_position(connection)[2] != position[2]) == is_logged


def test_log_has_the_rows_of_a_dump(cluster, connection):
    query(connection, "CREATE TABLE t (name VARCHAR(9))")
    position = get_position(connection)
    query(connection, "SET sql_log_bin = 0")
    query(connection, "SET GLOBAL gtid_purged = %s", "+" + position[2])
    query(connection, "INSERT INTO t VALUES ('dumped')")
    assert "@1='dumped'" in read_since(cluster, position, *DECODED_ROWS)


def test_log_has_the_rows_of_a_dump_whose_gtids_are_a_comment(cluster, connection, database):
    query(connection, "CREATE TABLE t AS SELECT 'dumped' AS name")
    dump = dump_database(connection.port, database, "--set-gtid-purged=COMMENTED")
    assert "SQL_LOG_BIN= 0" in dump
    position = get_position(connection)
    load_dump(connection.port, dump + "SET sql_log_bin = 0; INSERT INTO t VALUES ('after');")
    assert re.findall(r"@1='(\w+)'", read_since(cluster, position, *DECODED_ROWS)) == ["dumped"]


def test_sql_log_bin_needs_super_and_no_transaction(cluster, connection):
    query(connection, "CREATE USER application")
    try:
        with (
            cluster.connect(user="application") as application,
            pytest.raises(pymysql.MySQLError, match="1227"),
        ):
            query(application, "SET sql_log_bin = 0")
    finally:
        query(connection, "DROP USER application")
    query(connection, "BEGIN")
    with pytest.raises(pymysql.MySQLError, match="1694"):
        query(connection, "SET sql_log_bin = 0")


def test_aggregators_serve_the_same_files(cluster, connection, tmp_path):
    first_file, _, _ = get_position(connection)
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY, b LONGBLOB)")
    for row_id in range(20):
        query(connection, "INSERT INTO t VALUES (%s, REPEAT('a', 1000000))", row_id)
    assert get_position(connection)[0] > first_file
    contents = set()
    for port in cluster.mysql_ports:
        read_log(port, first_file, "--raw", f"--result-file={tmp_path}/")
        contents.add((tmp_path / first_file).read_bytes())
    sizes = {row[0]: row[1] for row in query(connection, "SHOW BINARY LOGS")}
    assert [len(content) for content in contents] == [sizes[first_file]]


def test_parallel_streams_divide_the_rows_and_repeat_the_statements(cluster, connection):
    positions = {}
    for user in (f"reader_stream_{index}" for index in range(1, 5)):
        query(connection, f"CREATE USER {user}")
        query(connection, f"GRANT REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO {user}")
        with cluster.connect(user=user) as reader:
            positions[user] = get_position(reader)
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY)")
    query(connection, f"INSERT INTO t VALUES {','.join(f'({i})' for i in range(100))}")
    row_ids = []
    for user, position in positions.items():
        text = read_since(cluster, position, *DECODED_ROWS, user=user)
        assert text.count("CREATE TABLE `t`") == 1
        assert len(list_gtid_numbers(text)) == 2
        row_ids += map(int, re.findall(r"@1=(\d+)", text))
    assert sorted(row_ids) == list(range(100))


def test_reading_needs_privileges(cluster, connection):
    query(connection, "CREATE USER analyst")
    query(connection, "GRANT SELECT ON *.* TO analyst")
    with pytest.raises(RuntimeError, match="REPLICATION SLAVE"):
        read_since(cluster, get_position(connection), user="analyst")
    with (
        cluster.connect(user="analyst") as analyst,
        pytest.raises(pymysql.MySQLError, match="REPLICATION CLIENT"),
    ):
        get_position(analyst)


def test_invalid_positions_are_refused(cluster, connection):
    file_name, offset, _ = get_position(connection)
    for position in ((file_name, 5), (file_name, offset + 1000), (file_name[:-3] + "999", 4)):
        with pytest.raises(RuntimeError, match="No event starts at position"):
            read_since(cluster, (*position, ""))


def test_files_expire_and_a_new_log_refuses_old_positions(start_cluster):
    cluster = start_cluster(aggregators=2, leaves=2)
    with cluster.connect() as connection:
        assert query(connection, "SHOW BINARY LOG STATUS") == []
        query(connection, "SET GLOBAL log_bin = ON, GLOBAL binlog_expire_logs_seconds = 1")
        first_position = get_position(connection)
        query(connection, "CREATE DATABASE d")
        query(connection, "CREATE TABLE d.t (b LONGBLOB)")
        for _ in range(6):
            query(connection, "INSERT INTO d.t VALUES (REPEAT('a', 3000000))")
        wait_until(lambda: query(connection, "SELECT @@gtid_purged")[0][0], "the first purge")
        last_position = get_position(connection)
        with pytest.raises(RuntimeError, match="Could not find first log file name"):
            read_since(cluster, first_position)
        query(connection, "SET GLOBAL log_bin = OFF")
        assert query(connection, "SELECT @@log_bin, @@gtid_mode") == [(0, "OFF")]
        query(connection, "SET GLOBAL log_bin = ON")
        with pytest.raises(RuntimeError, match="Could not find first log file name"):
            read_since(cluster, last_position)


def test_position_after_a_document_of_many_elements_needs_little_memory(start_cluster):
    cluster = start_cluster(aggregators=2, leaves=2)
    with cluster.connect(0) as writer, cluster.connect(1) as reader:
        query(writer, "CREATE DATABASE d")
        query(writer, "CREATE TABLE d.t (samples JSON)")
        query(writer, "SET GLOBAL log_bin = ON")
        initial_memory = cluster.get_peak_memory("aggregator-1")
        query(writer, "INSERT INTO d.t VALUES (CONCAT('[', REPEAT('0,', 3000000), '0]'))")
        get_position(reader)
    # It can encode the row for the index and for the position. A parsed document takes 240 MB.
    assert cluster.get_peak_memory("aggregator-1") - initial_memory < 170 << 20


def test_snapshot_of_debezium_has_the_rows_of_its_position(cluster, connection, database):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY)")
    with cluster.connect(database=database, autocommit=False) as connector:
        for statement in (
            "SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ",
            "FLUSH TABLES WITH READ LOCK",
            "SHOW BINARY LOG STATUS",
            "SELECT schema_name FROM information_schema.schemata",
            "UNLOCK TABLES",
        ):
            query(connector, statement)
        query(connection, "INSERT INTO t VALUES (1)")
        assert query(connector, "SELECT id FROM t") == []


def test_output_of_mysqlbinlog_uses_no_database_before_its_creation(cluster, connection):
    position = get_position(connection)
    query(connection, "CREATE DATABASE replayed")
    preceding_text, statement, _ = read_since(cluster, position).partition("CREATE DATABASE")
    assert statement
    assert "use `replayed`" not in preceding_text
