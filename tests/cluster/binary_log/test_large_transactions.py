"""Transactions that are larger than the memory of an aggregator."""

import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.cluster.binary_log.replica import (
    assert_equal_rows,
    follow_cluster,
    get_position,
    read_log,
    wait_for_replica,
)
from tests.cluster.harness import query
from tests.known_bugs import assert_known_bug_fixed, known_bug

LARGE_JSON_STRING = """CONCAT('"', REPEAT('a', 15000000), '"')"""


def test_replica_gets_transactions_that_exceed_memory(start_cluster, mysql):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2, memory_limit="128MiB")
    with cluster.connect() as connection:
        query(connection, "SET GLOBAL log_bin = ON")
        query(connection, "CREATE DATABASE shop")
        query(
            connection, "CREATE TABLE shop.t (id INT PRIMARY KEY, code INT UNIQUE, body MEDIUMTEXT)"
        )
        values = ",".join(f"({i}, {i})" for i in range(500))
        query(connection, f"INSERT INTO shop.t (id, code) VALUES {values}")
        follow_cluster(mysql, cluster, 0)
        for statement in [
            "UPDATE shop.t SET body = REPEAT(MD5(id), 3125)",
            "UPDATE shop.t SET code = code + 1000 WHERE id % 4 = 0",
            "DELETE FROM shop.t WHERE id % 10 <> 0",
        ]:
            old_number = int(get_position(connection)[2].rsplit("-", 1)[1])
            query(connection, statement)
            assert get_position(connection)[2].endswith(f"-{old_number + 1}")
        wait_for_replica(mysql, connection)
        assert_equal_rows(connection, mysql, "shop")


def test_transaction_with_many_small_branches_gets_a_position(start_cluster):
    cluster = start_cluster(
        aggregators=1, leaves=2, threads=1, partitions=512, memory_limit="128MiB"
    )
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, "CREATE TABLE shop.t (id INT PRIMARY KEY, body MEDIUMTEXT)")
        query(
            connection, "INSERT INTO shop.t (id) VALUES " + ",".join(f"({i})" for i in range(5000))
        )
        query(connection, "SET GLOBAL log_bin = ON")
        query(connection, "UPDATE shop.t SET body = REPEAT('x', 10000)")
        assert get_position(connection)[2].endswith(":1")


def test_abandoned_readers_do_not_fill_the_memory_of_a_leaf(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, memory_limit="256MiB")
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, "CREATE TABLE shop.t (id INT PRIMARY KEY, body TEXT)")
        query(connection, "SET GLOBAL log_bin = ON")
        file_name, offset, _ = get_position(connection)
        for first_id in range(0, 8000, 1000):
            values = ",".join(f"({first_id + i}, REPEAT('x', 6000))" for i in range(1000))
            query(connection, f"INSERT INTO shop.t VALUES {values}")
    initial_memory = cluster.get_peak_memory("leaf-0")
    for _ in range(50):
        read_log(cluster.mysql_ports[0], file_name, f"--stop-position={offset + 1}")
    assert cluster.get_peak_memory("leaf-0") - initial_memory < 100 << 20


def start_small_cluster_with_log(start_cluster):
    """Returns the cluster, and the file and the offset at which 40 MB of rows start."""
    cluster = start_cluster(
        aggregators=1, leaves=2, threads=2, partitions=16, memory_limit="256MiB"
    )
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, "CREATE TABLE shop.t (id INT PRIMARY KEY, body TEXT)")
        query(connection, "SET GLOBAL log_bin = ON")
        file_name, offset, _ = get_position(connection)
        for first_id in range(0, 40000, 5000):
            values = ",".join(f"({first_id + i}, REPEAT('x', 960))" for i in range(5000))
            query(connection, f"INSERT INTO shop.t VALUES {values}")
    return cluster, file_name, offset


def test_frequent_readers_keep_a_leaf_within_its_memory_limit(start_cluster):
    cluster, file_name, offset = start_small_cluster_with_log(start_cluster)
    option = f"--stop-position={offset + 1}"
    with ThreadPoolExecutor(16) as executor:
        port = cluster.mysql_ports[0]
        reads = [executor.submit(read_log, port, file_name, option) for _ in range(160)]
    # Refusing some readers would be a valid way to keep the limit.
    assert any(read.exception() is None for read in reads)
    assert max(cluster.get_peak_memory(leaf) for leaf in ("leaf-0", "leaf-1")) <= 256 << 20


def test_readers_whose_cursors_are_dropped_get_the_same_events(start_cluster, tmp_path):
    cluster, file_name, _ = start_small_cluster_with_log(start_cluster)

    def compute_checksum(index):
        read_log(cluster.mysql_ports[0], file_name, "--raw", f"--result-file={tmp_path}/{index}-")
        paths = sorted(tmp_path.glob(f"{index}-*"))
        events = b"".join(path.read_bytes() for path in paths)
        for path in paths:
            path.unlink()
        return len(events), zlib.crc32(events)

    expected_checksum = compute_checksum(0)
    assert expected_checksum[0] > 38_000_000
    with ThreadPoolExecutor(16) as executor:
        reads = [executor.submit(compute_checksum, index) for index in range(16)]
    # The aggregator refuses readers when its own memory is short.
    assert {read.result() for read in reads if read.exception() is None} == {expected_checksum}


@pytest.mark.parametrize(
    ("column_type", "value"),
    [
        pytest.param("LONGBLOB", LARGE_JSON_STRING, id="bytes"),
        pytest.param("JSON", LARGE_JSON_STRING, id="document"),
        pytest.param(
            "JSON",
            f"""CONCAT('{{"', REPEAT('k', 600000), '": ', {LARGE_JSON_STRING}, '}}')""",
            id="long_key",
            marks=known_bug("journal/bugs/open/binary-log-converts-indivisible-values.md"),
        ),
    ],
)
def test_large_row_keeps_an_aggregator_within_its_memory_limit(
    start_cluster, tmp_path, column_type, value
):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2, memory_limit="1GiB")
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, f"CREATE TABLE shop.t (id INT PRIMARY KEY, n INT, body {column_type})")
        query(connection, "INSERT INTO shop.t VALUES (1, 0, NULL)")
        query(connection, f"UPDATE shop.t SET body = {value}")
        query(connection, "SET GLOBAL log_bin = ON")
        file_name, _, _ = get_position(connection)
        initial_memory = cluster.get_peak_memory("aggregator-0")
        query(connection, "UPDATE shop.t SET n = 1 WHERE id = 1")
    read_log(cluster.mysql_ports[0], file_name, "--raw", f"--result-file={tmp_path}/")
    assert (tmp_path / file_name).stat().st_size > 30_000_000
    growth = cluster.get_peak_memory("aggregator-0") - initial_memory
    assert_known_bug_fixed(growth < 50 << 20, f"the peak has grown by {growth >> 20} MiB")


def test_replica_gets_rows_with_large_values(cluster, connection, database, mysql):
    query(
        connection,
        "CREATE TABLE t (id INT PRIMARY KEY, n INT UNIQUE, bytes LONGBLOB, document JSON,"
        " words MEDIUMTEXT CHARSET latin1, at TIMESTAMP NULL,"
        " label VARCHAR(40) AS (CONCAT(at, LEFT(words, 1))) STORED)",
    )
    query(mysql, "STOP REPLICA")
    query(mysql, "RESET REPLICA ALL")
    follow_cluster(mysql, cluster, 0)
    document = "CONCAT('[', REPEAT('{\"a\": 1.5}, ', 100000), '1]')"
    for statement in [
        "SET time_zone = '+09:00'",
        "INSERT INTO t (id, n, bytes) VALUES (1, 1, REPEAT(0xff, 9000000)), (2, 2, 'a')",
        f"UPDATE t SET document = {document}, words = REPEAT('é', 600000), at = '2020-01-01'",
        "UPDATE t SET n = n + 2, bytes = REPEAT('b', 1048576 - id + 1)",
        "UPDATE t SET document = JSON_OBJECT('a', document, 'b', JSON_ARRAY(words, at)),"
        " words = CONCAT('a', REPEAT('€é', 700000))",
        "DELETE FROM t WHERE id = 2",
        "SET time_zone = DEFAULT",
    ]:
        query(connection, statement)
        wait_for_replica(mysql, connection)
        select = f"SELECT id, n, MD5(bytes), MD5(document), MD5(words), label FROM {database}.t"
        assert sorted(query(mysql, select)) == sorted(query(connection, select))
