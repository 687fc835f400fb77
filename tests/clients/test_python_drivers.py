import datetime
import decimal
import threading

import MySQLdb
import pymysql
import pytest

from tests.cluster.harness import HOST, query, wait_until

# Column type, value, and the protocol's type code.
COLUMNS = [
    ("TINYINT", -128, 1),
    ("BIGINT UNSIGNED", 2**64 - 1, 8),
    ("DECIMAL(30, 10)", decimal.Decimal("-12345678901234567890.0123456789"), 246),
    ("DOUBLE", 2.5e-100, 5),
    ("VARCHAR(20)", "it's \\ 😀\0", 253),
    ("TEXT", "x" * 300, 252),
    ("VARBINARY(256)", bytes(range(256)), 253),
    ("BIT(9)", b"\x01\x02", 16),
    ("DATE", datetime.date(2027, 1, 7), 10),
    ("DATETIME(6)", datetime.datetime(2027, 1, 7, 1, 2, 3, 456789), 12),
    ("TIME", datetime.timedelta(hours=100), 11),
    ("YEAR", 2027, 13),
    ("ENUM('a', 'b')", "b", 254),
]


@pytest.mark.parametrize("driver", [pymysql, MySQLdb])
def test_values_round_trip_in_implicit_transactions(driver, login, connection):
    client = driver.connect(host=HOST, charset="utf8mb4", **login._asdict())
    cursor = client.cursor()
    definitions = ", ".join(f"c{index} {column[0]}" for index, column in enumerate(COLUMNS))
    cursor.execute(f"CREATE TABLE items ({definitions})")
    rows = [tuple(column[1] for column in COLUMNS), (None,) * len(COLUMNS)]
    markers = ", ".join(["%s"] * len(COLUMNS))
    assert cursor.executemany(f"INSERT INTO items VALUES ({markers})", rows) == 2
    assert query(connection, "SELECT COUNT(*) FROM items") == [(0,)]
    client.commit()
    client.ping()
    cursor.execute("SELECT * FROM items ORDER BY c0 DESC")
    assert list(cursor.fetchall()) == rows
    assert [field[1] for field in cursor.description] == [column[2] for column in COLUMNS]
    client.close()


def test_affected_rows_follow_the_found_rows_flag(cluster, database, connection):
    query(connection, "CREATE TABLE items (id INT PRIMARY KEY, stock INT)")
    query(connection, "INSERT INTO items VALUES (1, 0), (2, 5)")
    assert connection.cursor().execute("UPDATE items SET stock = 5") == 1
    flag = pymysql.constants.CLIENT.FOUND_ROWS
    with cluster.connect(database=database, client_flag=flag) as other:
        assert other.cursor().execute("UPDATE items SET stock = 5") == 2
        assert other.cursor().execute("UPDATE IGNORE items SET id = 9") == 2
        upsert = "INSERT IGNORE INTO items VALUES (9, 0) ON DUPLICATE KEY UPDATE id = 2"
        assert other.cursor().execute(upsert) == 1
        assert connection.cursor().execute(upsert) == 0
        query(other, "CREATE TABLE parts (item INT REFERENCES items (id))")
        query(other, "INSERT INTO parts SELECT id FROM items")
        assert other.cursor().execute("DELETE IGNORE FROM items") == 0


def test_latin1_client(cluster, database, connection):
    query(connection, "CREATE TABLE items (name VARCHAR(10))")
    with cluster.connect(database=database, charset="latin1") as other:
        query(other, "INSERT INTO items VALUES (%s)", ["é€"])
        assert query(other, "SELECT name FROM items") == [("é€",)]
        query(other, "CREATE TABLE files (contents BLOB)")
        with pytest.raises(pymysql.MySQLError, match="1235.*utf8mb4"):
            query(other, "INSERT INTO files VALUES (%s)", [b"\xff"])
    assert query(connection, "SELECT name FROM items") == [("é€",)]


def test_unsupported_character_set_is_refused(cluster):
    with pytest.raises(pymysql.MySQLError, match="1235.*utf8mb4"):
        cluster.connect(charset="gbk")


def test_client_that_reads_no_answers_is_disconnected(cluster):
    client = cluster.connect()
    query(client, "SET net_write_timeout = 1")
    unknown_commands = b"\x01\x00\x00\x00\x63" * 100_000
    with pytest.raises(ConnectionError):
        for _ in range(1000):
            client._sock.sendall(unknown_commands)


def test_large_result_streams_to_a_slow_client(cluster, database, connection):
    query(connection, "CREATE TABLE items (id INT PRIMARY KEY)")
    connection.cursor().executemany("INSERT INTO items VALUES (%s)", range(500))
    cursor = connection.cursor(pymysql.cursors.SSCursor)
    cursor.execute("SELECT id, REPEAT('x', 100000) FROM items")
    with cluster.connect(database=database) as other:
        assert other.cursor().execute("DELETE FROM items") == 500
    assert sorted(row[0] for row in cursor) == list(range(500))


def test_kill_ends_a_lock_wait_on_another_aggregator(cluster, database, connection):
    query(connection, "CREATE TABLE items (id INT PRIMARY KEY)")
    query(connection, "INSERT INTO items VALUES (1)")
    connection.begin()
    query(connection, "SELECT * FROM items WHERE id = 1 FOR UPDATE")
    error_numbers = []

    def delete_row(waiter):
        with pytest.raises(pymysql.MySQLError) as error:
            query(waiter, "DELETE FROM items WHERE id = 1")
        error_numbers.append(error.value.args[0])

    with cluster.connect(1, database=database) as waiter:
        thread = threading.Thread(target=delete_row, args=[waiter])
        thread.start()
        wait_until(
            lambda: any(
                row[0] == waiter.thread_id() and row[7] == "DELETE FROM items WHERE id = 1"
                for row in query(connection, "SHOW FULL PROCESSLIST")
            ),
            "the DELETE to start",
        )
        query(connection, f"KILL QUERY {waiter.thread_id()}")
        thread.join()
        assert error_numbers == [1317]
        assert query(waiter, "SELECT id FROM items") == [(1,)]


def test_max_execution_time_ends_a_long_query(connection):
    query(connection, "CREATE TABLE items (id INT PRIMARY KEY)")
    connection.cursor().executemany("INSERT INTO items VALUES (%s)", range(1000))
    with pytest.raises(pymysql.MySQLError, match="3024"):
        query(
            connection,
            "SELECT /*+ MAX_EXECUTION_TIME(100) */ SUM(a.id ^ b.id ^ c.id ^ d.id)"
            " FROM items a, items b, items c, items d",
        )


def test_variables_that_connector_j_reads(connection):
    names = """session.auto_increment_increment character_set_client character_set_connection
        character_set_results character_set_server collation_server collation_connection
        init_connect interactive_timeout license lower_case_table_names max_allowed_packet
        net_write_timeout performance_schema sql_mode system_time_zone time_zone
        transaction_isolation wait_timeout session.transaction_read_only""".split()
    (row,) = query(connection, "/* driver */SELECT " + ", ".join(f"@@{name}" for name in names))
    assert None not in row
    query(connection, "SET character_set_results = NULL")
    assert query(connection, "SELECT 'é', @@character_set_results") == [("é", None)]


def test_the_greeting_has_the_flags_of_a_new_session(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, partitions=2, threads=1)
    with cluster.connect() as connection:
        query(connection, "SET GLOBAL sql_mode = 'NO_BACKSLASH_ESCAPES', GLOBAL autocommit = 0")
    port = cluster.mysql_ports[0]
    with pymysql.connect(host=HOST, port=port, user="root", autocommit=None) as client:
        assert not client.get_autocommit()
        with client.cursor() as cursor:
            cursor.execute("SELECT %s", ["O'Brien\\data"])
            assert cursor.fetchone() == ("O'Brien\\data",)


def test_calculated_found_rows_come_from_the_snapshot_of_the_rows(cluster, database, connection):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY)")

    def insert_rows():
        with cluster.connect(1, database=database) as writer:
            for row_id in range(500):
                query(writer, f"INSERT INTO t VALUES ({row_id})")

    thread = threading.Thread(target=insert_rows)
    thread.start()
    counts = []
    while thread.is_alive():
        rows = query(connection, "SELECT SQL_CALC_FOUND_ROWS id FROM t LIMIT 1000")
        counts.append((len(rows), query(connection, "SELECT FOUND_ROWS()")[0][0]))
    assert len(set(counts)) > 1
    assert all(row_count == found_count for row_count, found_count in counts)


def test_only_a_plain_column_has_the_length_of_a_boolean(connection):
    query(connection, "CREATE TABLE levels (level TINYINT(1))")
    with connection.cursor() as cursor:
        cursor.execute("SELECT level, COALESCE(level), MAX(level) OVER () FROM levels")
        assert [column[3] for column in cursor.description] == [1, 4, 4]
