"""No size or count that a client chooses ends a node or takes it past its memory limit."""

import contextlib
import itertools
import resource
import signal
import socket
from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest
from pymysql.constants import COMMAND

from tests.cluster.harness import HOST, query
from tests.faults.heavy_clients import measure_peak_memory
from tests.faults.kernel_features import deny_kernel_feature
from tests.known_bugs import assert_known_bug_fixed, known_bug


def require_descriptors(connection_count):
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if descriptor_limit < 2 * connection_count:
        pytest.skip(f"needs {2 * connection_count} descriptors")
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))


def create_wide_table(connection, column_count):
    columns = ", ".join(f"c{index} INT" for index in range(column_count))
    query(connection, "CREATE DATABASE shop")
    query(connection, f"CREATE TABLE shop.items (id INT PRIMARY KEY, {columns})")


def test_programs_of_many_statement_shapes_keep_to_the_limit(start_cluster):
    cluster = start_cluster(aggregators=3, leaves=2, threads=1, partitions=4, memory_limit="128MiB")
    create_wide_table(cluster.connect(), 30)

    def run_shapes(aggregator_index):
        with cluster.connect(aggregator_index) as connection:
            for indexes in itertools.islice(itertools.combinations(range(30), 8), 2000):
                condition = " AND ".join(f"c{index} < 1" for index in indexes)
                order = f"ORDER BY c{aggregator_index} LIMIT 10"
                query(connection, f"SELECT * FROM shop.items WHERE {condition} {order}")

    with measure_peak_memory(cluster) as peaks, ThreadPoolExecutor() as executor:
        list(executor.map(run_shapes, range(3)))
    assert max(peaks.values()) <= 1, peaks


def test_plans_of_short_statements_on_a_wide_table_keep_to_the_limit(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=4, memory_limit="128MiB")
    with cluster.connect() as connection, measure_peak_memory(cluster) as peaks:
        create_wide_table(connection, 1000)
        for index in range(1000):
            query(connection, f"SELECT * FROM shop.items WHERE id = 1 AND c{index} = 1")
    assert max(peaks.values()) <= 1, peaks


def measure_idle_connections(start_cluster, template):
    """Returns the peaks of memory after 600 connections have run `template` with their index."""
    require_descriptors(600)
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=4, memory_limit="128MiB")
    with contextlib.ExitStack() as stack, measure_peak_memory(cluster) as peaks:
        for index in range(600):
            connection = stack.enter_context(cluster.connect())
            try:
                query(connection, template.format(index))
            except pymysql.MySQLError as error:
                assert error.args[0] == 1041
        assert query(connection, "SELECT @small := 1") == [(1,)]
    return peaks


def test_variables_of_idle_connections_keep_to_the_limit(start_cluster):
    assignments = ", ".join(f"@v{index} = REPEAT('x', 30000)" for index in range(8))
    peaks = measure_idle_connections(start_cluster, f"SET {assignments}")
    assert max(peaks.values()) <= 1, peaks


def test_prepared_statements_of_idle_connections_keep_to_the_limit(start_cluster):
    template = "PREPARE named FROM 'DO {} /* " + "x" * 240_000 + " */'"
    peaks = measure_idle_connections(start_cluster, template)
    assert max(peaks.values()) <= 1, peaks


def test_equal_prepared_texts_count_once(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2, memory_limit="128MiB")
    with contextlib.ExitStack() as stack, measure_peak_memory(cluster) as peaks:
        for _ in range(200):
            connection = stack.enter_context(cluster.connect())
            query(connection, "PREPARE named FROM 'SELECT /* " + "x" * 800_000 + " */ 7'")
        assert query(connection, "EXECUTE named") == [(7,)]
    assert max(peaks.values()) <= 1, peaks


def test_session_keeps_no_long_setting_or_error_message(connection):
    with pytest.raises(pymysql.MySQLError, match="1231.*the limit is 4096"):
        query(connection, "SET optimizer_switch = REPEAT('a', 4097)")
    with pytest.raises(pymysql.MySQLError):
        connection.select_db("é" * 100_000)
    assert len(query(connection, "SHOW ERRORS")[0][2].encode()) <= 8192


def test_concurrent_loads_keep_to_the_limit(start_cluster, tmp_path):
    cluster = start_cluster(aggregators=1, leaves=2, partitions=128, memory_limit="256MiB")
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, "CREATE TABLE shop.notes (note TEXT)")
    path = tmp_path / "notes.txt"
    path.write_text(("x" * 1000 + "\n") * 60_000)

    def load_file(_):
        with cluster.connect(local_infile=True) as connection:
            try:
                query(connection, f"LOAD DATA LOCAL INFILE '{path}' INTO TABLE shop.notes")
            except pymysql.MySQLError as error:
                assert error.args[0] in (1041, 1197)

    with measure_peak_memory(cluster) as peaks, ThreadPoolExecutor(6) as executor:
        list(executor.map(load_file, range(6)))
    assert peaks["aggregator-0"] <= 1, peaks


def test_overlapping_range_locks_keep_to_the_limit(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2, memory_limit="128MiB")
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(
            connection,
            "CREATE TABLE shop.items (id INT, day INT, PRIMARY KEY (id, day), SHARD KEY (id))",
        )
    ids = ", ".join(str(2 * index) for index in range(15_000))
    with contextlib.ExitStack() as stack, measure_peak_memory(cluster) as peaks:
        for _ in range(400):
            holder = stack.enter_context(cluster.connect(autocommit=False))
            query(holder, "SELECT id FROM shop.items FOR SHARE")
        reader = stack.enter_context(cluster.connect(autocommit=False))
        assert query(reader, f"SELECT id FROM shop.items WHERE id IN ({ids}) FOR SHARE") == []
    assert max(peaks.values()) <= 1, peaks


@pytest.mark.parametrize(
    "template", ["SELECT 1 FROM (SELECT 1) AS {}", "SAVEPOINT {}", "PREPARE '{}' FROM 'SELECT 1'"]
)
def test_long_identifiers_are_refused(connection, template):
    query(connection, template.format("a" * 1024))
    with pytest.raises(pymysql.MySQLError, match="1059"):
        query(connection, template.format("a" * 1025))


def test_chain_of_windows_does_not_overflow_the_stack(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2)
    ranks = ", ".join(f"RANK() OVER (ORDER BY a + {index})" for index in range(40))
    tables = ", ".join(f"c{i + 1} AS (SELECT GREATEST({ranks}) a FROM c{i})" for i in range(40))
    text = f"WITH c0 AS (SELECT 1 a UNION ALL SELECT 2), {tables} SELECT a FROM c40"
    with cluster.connect() as connection:
        try:
            assert query(connection, text)
        except pymysql.MySQLError as error:
            assert error.args[0] == 1436


@pytest.mark.parametrize(
    ("start", "part"),
    [
        (b"GET /health/live HTTP/1.1\r\n", b"a: b\r\n" * 10_000),
        (
            b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n",
            b"100000\r\n%s\r\n" % bytes(1 << 20),
        ),
    ],
    ids=["headers", "chunks"],
)
def test_large_http_request_keeps_to_the_limit(start_cluster, start, part):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2, memory_limit="128MiB")
    address = (HOST, cluster.get_node("leaf-0")["http_port"])
    with (
        measure_peak_memory(cluster) as peaks,
        socket.create_connection(address) as stream,
        contextlib.suppress(ConnectionError),
    ):
        for data in [start, *[part] * 200]:
            stream.sendall(data)
    assert max(peaks.values()) <= 1, peaks


def test_connections_beyond_the_epoll_limit_are_closed(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2)
    cluster.relaunch_node("aggregator-0", prepare=lambda: deny_kernel_feature("many epoll watches"))
    with cluster.connect() as connection, contextlib.ExitStack() as stack:
        with pytest.raises(pymysql.OperationalError):
            for _ in range(150):
                stack.enter_context(cluster.connect())
        assert query(connection, "SELECT 1") == [(1,)]


def test_slow_http_clients_do_not_queue_up_before_a_health_check(cluster):
    address = (HOST, cluster.get_node("leaf-0")["http_port"])
    with contextlib.ExitStack() as stack:
        # At one second each, four threads would need 100 s.
        for _ in range(400):
            stack.enter_context(socket.create_connection(address)).sendall(b"GET /")
        check = stack.enter_context(socket.create_connection(address, timeout=30))
        check.sendall(b"GET /health/live HTTP/1.1\r\n\r\n")
        assert check.recv(100).startswith(b"HTTP/1.1 200")


def test_long_pattern_of_show_is_refused(connection):
    assert query(connection, f"SHOW TABLES LIKE '{'a' * 65535}'") == []
    with pytest.raises(pymysql.MySQLError, match="1059"):
        query(connection, f"SHOW TABLES LIKE '{'a' * 65536}'")


def test_plans_with_large_definitions_keep_to_the_limit(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2, memory_limit="128MiB")
    columns = ", ".join(f"c{index} TEXT DEFAULT ('{'a' * 20_000}')" for index in range(8))
    with cluster.connect() as connection, measure_peak_memory(cluster) as peaks:
        query(connection, "CREATE DATABASE shop")
        query(connection, f"CREATE TABLE shop.items (id INT PRIMARY KEY, {columns})")
        for index in range(800):
            query(connection, f"INSERT /* {index} */ INTO shop.items (id) SELECT 1 WHERE 0")
    assert max(peaks.values()) <= 1, peaks


@pytest.mark.parametrize(("count", "depth"), [(400, 190), (8000, 0)], ids=["deep", "many"])
def test_waiting_statements_keep_to_the_limit(start_cluster, count, depth):
    require_descriptors(count)
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2, memory_limit="128MiB")
    with contextlib.ExitStack() as stack, measure_peak_memory(cluster) as peaks:
        holder, *clients = [stack.enter_context(cluster.connect()) for _ in range(count)]
        query(holder, "DO GET_LOCK('name', 60)")
        for index, client in enumerate(clients):
            sql = f"SELECT {'(' * depth}SLEEP(600){')' * depth} AS c{index if depth else 0}"
            client._execute_command(COMMAND.COM_QUERY, sql)
        if depth == 0:
            with pytest.raises(pymysql.MySQLError, match=r"1213.*--memory-limit"):
                clients[-1]._read_query_result()
            for sql in ("COMMIT", "SHOW WARNINGS", f"KILL {clients[0].thread_id()}"):
                query(clients[-1], sql)
        assert query(holder, "SELECT RELEASE_LOCK('name')") == [(1,)]
    assert max(peaks.values()) <= 1, peaks


def test_short_statements_are_admitted_beside_waiting_ones(start_cluster):
    require_descriptors(8000)
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2, memory_limit="128MiB")
    with contextlib.ExitStack() as stack, measure_peak_memory(cluster) as peaks:
        holder, other, *clients = [stack.enter_context(cluster.connect()) for _ in range(8000)]
        create_wide_table(holder, 1)
        query(holder, "BEGIN")
        query(holder, "INSERT INTO shop.items VALUES (2, 0)")
        for client in clients[:6000]:
            client._execute_command(COMMAND.COM_QUERY, "SELECT SLEEP(600)")
        with pytest.raises(pymysql.MySQLError, match=r"1213.*--memory-limit"):
            client._read_query_result()
        query(other, "INSERT INTO shop.items VALUES (1, 7)")
        with pytest.raises(pymysql.MySQLError, match=r"1213.*--memory-limit"):
            query(other, "DELETE FROM shop.items WHERE id = 2")
        # More arrive together than the reserve holds.
        cluster.signal_node("aggregator-0", signal.SIGSTOP)
        for client in clients[-300:]:
            client._execute_command(COMMAND.COM_QUERY, "SELECT c0 FROM shop.items WHERE id = 1")
        cluster.signal_node("aggregator-0", signal.SIGCONT)
        assert all(client._read_query_result() == 1 for client in clients[-300:])
    assert max(peaks.values()) <= 1, peaks


def test_waiting_scans_of_many_partitions_keep_to_the_limit(start_cluster):
    require_descriptors(2500)
    cluster = start_cluster(
        aggregators=1, leaves=8, threads=1, partitions=1024, memory_limit="128MiB"
    )
    with contextlib.ExitStack() as stack, measure_peak_memory(cluster) as peaks:
        other, *clients = [stack.enter_context(cluster.connect()) for _ in range(2500)]
        query(other, "CREATE DATABASE shop")
        query(other, "CREATE TABLE shop.notes (id INT PRIMARY KEY, note TEXT)")
        rows = ",".join(f"({index}, SPACE(4000))" for index in range(2000))
        query(other, f"INSERT INTO shop.notes VALUES {rows}")
        for client in clients:
            client._execute_command(COMMAND.COM_QUERY, "SELECT * FROM shop.notes")
        other.ping(reconnect=False)
    assert peaks["aggregator-0"] <= 1, peaks


def test_incomplete_logins_keep_to_the_limit(start_cluster):
    require_descriptors(5000)
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2, memory_limit="128MiB")
    with contextlib.ExitStack() as stack, measure_peak_memory(cluster) as peaks:
        for _ in range(5000):
            stream = stack.enter_context(socket.create_connection((HOST, cluster.mysql_ports[0])))
            with contextlib.suppress(ConnectionError):
                stream.recv(1000)
                stream.sendall(b"\x00\xff\x00\x01" + bytes(16_000))
    assert max(peaks.values()) <= 1, peaks


def test_program_holds_members_and_long_constants_once(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2, memory_limit="128MiB")
    members = [f"'America/Argentina/City_{index}'" for index in range(1500)]
    rows = ",".join(f"({index}, {members[index % 1500]})" for index in range(3000))
    conditions = " OR ".join(f"x + id = {index}" for index in range(3000))
    with cluster.connect() as connection, measure_peak_memory(cluster) as peaks:
        query(connection, "CREATE DATABASE shop")
        connection.select_db("shop")
        query(connection, f"CREATE TABLE t (id INT, zone ENUM({','.join(members)}), note TEXT)")
        query(connection, f"CREATE VIEW v AS SELECT id, note = '{'a' * 30_000}' AS x FROM t")
        query(connection, "INSERT INTO t VALUES (7, 8, 'b'), (2999, 1, REPEAT('a', 30000))")
        assert query(connection, f"SELECT id FROM t WHERE (id, zone) IN ({rows})") == [(7,)]
        assert query(connection, f"SELECT id FROM v WHERE {conditions}") == [(7,)]
    assert max(peaks.values()) <= 1, peaks


def test_long_chain_of_named_windows_is_refused(connection):
    def make_query(count):
        windows = ", ".join(f"w{index + 1} AS (w{index})" for index in range(count))
        return f"SELECT RANK() OVER w{count} FROM (SELECT 1) AS t WINDOW w0 AS (), {windows}"

    assert query(connection, make_query(126)) == [(1,)]
    with pytest.raises(pymysql.MySQLError, match="3170"):
        query(connection, make_query(20_000))


@pytest.mark.parametrize(
    ("kind", "definition"),
    [
        ("VIEW", f"AS SELECT '{'a' * 200_000}' AS a"),
        ("TABLE", "LIKE shop.items"),
    ],
    ids=["views", "tables"],
)
def test_large_catalog_keeps_to_the_limit(start_cluster, kind, definition):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2, memory_limit="128MiB")
    with cluster.connect() as connection, measure_peak_memory(cluster) as peaks:
        create_wide_table(connection, 1000)
        with pytest.raises(pymysql.MySQLError, match=r"1041.*catalog.*--memory-limit"):
            for index in range(100):
                query(connection, f"CREATE {kind} shop.large{index} {definition}")
        assert index >= 20
        query(connection, "CREATE TABLE IF NOT EXISTS shop.items (id INT)")
        query(connection, "INSERT INTO shop.items (id) VALUES (1)")
        query(connection, f"DROP {kind} shop.large0")
        query(connection, f"CREATE {kind} shop.large0 {definition}")
    assert max(peaks.values()) <= 1, peaks


def restart_with_memory_limit(cluster, old_bytes, new_bytes):
    cluster.stop()
    path = cluster.directory / "cluster.json"
    path.write_text(path.read_text().replace(str(old_bytes), str(new_bytes)))
    cluster.run_command("start")


@known_bug("journal/bugs/open/catalog-exceeds-memory-limit.md")
def test_catalog_of_many_columns_keeps_to_a_lowered_limit(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2, memory_limit="1GiB")
    with cluster.connect() as connection:
        create_wide_table(connection, 1000)
        for index in range(175):
            query(connection, f"CREATE TABLE shop.t{index} LIKE shop.items")
    restart_with_memory_limit(cluster, 1 << 30, 64 << 20)
    with cluster.connect() as connection, measure_peak_memory(cluster) as peaks:
        query(connection, "DROP TABLE shop.t0")
    assert_known_bug_fixed(max(peaks.values()) <= 1, f"peak memory per limit: {peaks}")


def test_catalog_keeps_to_a_lowered_limit(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2, memory_limit="512MiB")
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        for index in range(45):
            query(connection, f"CREATE VIEW shop.v{index} AS SELECT '{'a' * 260_000}' AS a")
    restart_with_memory_limit(cluster, 512 << 20, 128 << 20)
    with cluster.connect() as connection, measure_peak_memory(cluster) as peaks:
        query(connection, "DROP VIEW shop.v0")
    assert max(peaks.values()) <= 1, peaks
    for name in peaks:
        assert "the catalog takes up to" in (cluster.directory / f"{name}.log").read_text()


@pytest.mark.parametrize(
    ("columns", "row_count"),
    [
        (",".join(f"c{index} INT" for index in range(300)), 30_000),
        (f"c VARCHAR(9000) DEFAULT '{'a' * 8000}'", 6000),
    ],
    ids=["wide", "default"],
)
def test_load_of_keys_allows_for_the_other_columns(start_cluster, tmp_path, columns, row_count):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=4, memory_limit="128MiB")
    path = tmp_path / "keys.txt"
    path.write_text("".join(f"{index}\n" for index in range(row_count)))
    with cluster.connect(local_infile=True) as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, f"CREATE TABLE shop.t (id INT PRIMARY KEY, {columns})")
        query(connection, f"LOAD DATA LOCAL INFILE '{path}' INTO TABLE shop.t (id)")
        assert query(connection, "SELECT COUNT(*) FROM shop.t") == [(row_count,)]


def test_extreme_doubles_are_rounded_to_fit_a_text_column(connection):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY, text VARCHAR(9))")
    query(connection, "INSERT INTO t VALUES (1, 1.7976931348623157e308), (2, 1.23456789e-310)")
    assert query(connection, "SELECT text FROM t ORDER BY id") == [("1.798e308",), ("1.23e-310",)]
