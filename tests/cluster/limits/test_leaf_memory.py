"""Work whose memory on a leaf grows with the number of partitions or of clients."""

import contextlib

import pymysql

from tests.cluster.harness import query, write_with_retries
from tests.cluster.limits.test_function_limits import OUT_OF_MEMORY
from tests.faults.heavy_clients import measure_peak_memory


def test_commits_in_all_partitions_stay_within_the_limit(start_cluster):
    options = {"aggregators": 1, "leaves": 2, "threads": 1, "memory_limit": "256MiB"}
    cluster = start_cluster(partitions=2000, **options)
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, "CREATE TABLE shop.counters (id INT PRIMARY KEY, value INT)")
        rows = ", ".join(f"({index}, 0)" for index in range(6000))
        with measure_peak_memory(cluster) as peaks:
            write_with_retries(connection, f"INSERT INTO shop.counters VALUES {rows}")
            for _ in range(20):
                write_with_retries(connection, "UPDATE shop.counters SET value = value + 1")
        assert query(connection, "SELECT SUM(value) FROM shop.counters")[0][0] == 20 * 6000
    assert max(peaks["leaf-0"], peaks["leaf-1"]) <= 1, peaks


def test_paused_scans_are_admitted_by_the_size_of_their_rows(start_cluster):
    """Each scan keeps several rows on its leaf, and all of them get half of the memory budget."""
    cluster = start_cluster(aggregators=1, leaves=2, partitions=1, threads=1, memory_limit="256MiB")
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, "CREATE TABLE shop.images (id INT PRIMARY KEY, data LONGBLOB)")
        for index in range(150):
            values = f"{index * 37 % 150}, REPEAT('x', 500000)"
            write_with_retries(connection, f"INSERT INTO shop.images VALUES ({values})")
    paused_count = 0
    with contextlib.ExitStack() as stack:
        for _ in range(30):
            connection = stack.enter_context(cluster.connect())
            cursor = connection.cursor(pymysql.cursors.SSCursor)
            try:
                cursor.execute("SELECT * FROM shop.images")
                cursor.fetchone()
                paused_count += 1
            except pymysql.MySQLError as error:
                assert error.args[0] == OUT_OF_MEMORY
                break
            # Otherwise the driver would read the remaining rows when it frees the cursor.
            connection._result.unbuffered_active = False
    assert 4 <= paused_count <= 24
