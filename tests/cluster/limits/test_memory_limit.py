"""Statements that must spill, or else stay within the memory limit."""

import pytest

from tests.cluster.harness import RETRYABLE_ERROR, query, wait_until, write_with_retries
from tests.cluster.limits.test_function_limits import OUT_OF_MEMORY
from tests.cluster.recovery.test_multiple_failures import get_error_number
from tests.faults.heavy_clients import measure_peak_memory
from tests.known_bugs import assert_known_bug_fixed, known_bug


@pytest.fixture
def small_cluster(start_cluster):
    return start_cluster(aggregators=1, leaves=2, partitions=8, memory_limit="128MiB")


@pytest.fixture
def shop(small_cluster):
    """A connection to a database whose table `numbers` has the values from 0 to 199."""
    with small_cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, "USE shop")
        query(connection, "CREATE TABLE numbers (n INT PRIMARY KEY)")
        query(connection, f"INSERT INTO numbers VALUES {', '.join(f'({n})' for n in range(200))}")
        yield connection


@known_bug("journal/bugs/open/uncharged-aggregator-memory.md", is_deterministic=False)
def test_wide_json_table_keeps_the_aggregator_within_its_limit(small_cluster, shop):
    query(shop, "SET @document = JSON_ARRAY(REPEAT('x', 1000000))")
    columns = ", ".join(f"c{index} JSON PATH '$'" for index in range(200))
    statement = f"SELECT COUNT(c1) FROM JSON_TABLE(@document, '$' COLUMNS ({columns})) j"
    with measure_peak_memory(small_cluster) as peaks:
        get_error_number(shop, statement, [OUT_OF_MEMORY])
    assert_known_bug_fixed(peaks["aggregator-0"] <= 1, f"the peaks are {peaks} of the limit")


@known_bug("journal/bugs/open/cascade-does-not-spill.md", is_deterministic=False)
def test_large_cascade_spills(shop):
    key = "FOREIGN KEY (n) REFERENCES numbers (n) ON DELETE CASCADE"
    query(shop, f"CREATE TABLE t (id INT PRIMARY KEY, n INT, body TEXT, LOCAL KEY (n), {key})")
    for start in range(0, 50_000, 5000):
        values = f"{start} + x.n * 200 + y.n, 1, REPEAT('x', 1000)"
        rows = f"SELECT {values} FROM numbers x, numbers y WHERE x.n < 25"
        write_with_retries(shop, f"INSERT INTO t {rows}")
    statement, errors = "DELETE FROM numbers WHERE n = 1", [OUT_OF_MEMORY, RETRYABLE_ERROR]
    [number] = wait_until(
        lambda: {get_error_number(shop, statement, errors)} - {RETRYABLE_ERROR}, "the DELETE"
    )
    assert_known_bug_fixed(number == 0, f"the DELETE gets error {number}")
