"""Statements that must spill, or else stay within the memory limit."""

import pytest

from tests.cluster.harness import query, write_with_retries
from tests.cluster.limits.test_function_limits import OUT_OF_MEMORY
from tests.cluster.recovery.test_multiple_failures import get_error_number
from tests.faults.heavy_clients import measure_peak_memory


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


def run_within_limit(cluster, connection, statement, run=query):
    """Returns the result of `run`, and asserts that the aggregator keeps to its limit."""
    with measure_peak_memory(cluster) as peaks:
        rows = run(connection, statement)
    assert peaks["aggregator-0"] <= 1, peaks
    return rows


def create_documents(connection, row_count, body_size):
    columns = "id INT PRIMARY KEY, slug INT UNIQUE, n INT, body LONGTEXT"
    key = "FOREIGN KEY (n) REFERENCES numbers (n) ON DELETE CASCADE"
    query(connection, f"CREATE TABLE documents ({columns}, GLOBAL KEY (n), {key})")
    for index in range(row_count):
        values = f"{index}, {index}, 1, REPEAT('x', {body_size})"
        write_with_retries(connection, f"INSERT INTO documents VALUES ({values})")


@pytest.mark.parametrize(("column_count", "value_size"), [(200, 1_000_000), (4000, 32_000)])
def test_wide_json_table_is_refused_at_the_budget(small_cluster, shop, column_count, value_size):
    query(shop, f"SET @document = JSON_ARRAY(REPEAT('x', {value_size}))")
    columns = ", ".join(f"c{index} JSON PATH '$'" for index in range(column_count))
    statement = f"SELECT COUNT(c1) FROM JSON_TABLE(@document, '$' COLUMNS ({columns})) j"
    with measure_peak_memory(small_cluster) as peaks:
        assert get_error_number(shop, statement, [OUT_OF_MEMORY]) == OUT_OF_MEMORY
    assert peaks["aggregator-0"] <= 1, peaks


def test_temporary_tables_count_the_members_of_their_types(shop):
    members = ",".join(f"'m{index}'" for index in range(15_000))
    statements = (f"CREATE TEMPORARY TABLE t{index} (c ENUM({members}))" for index in range(100))
    assert any(get_error_number(shop, statement, [OUT_OF_MEMORY]) for statement in statements)
    query(shop, "DROP TABLE t0, t1, t2, t3, t4, t5, t6, t7, t8, t9")
    query(shop, f"CREATE TEMPORARY TABLE t0 (c ENUM({members}))")


def test_long_result_of_key_lookups_is_not_held_in_memory(small_cluster, shop):
    create_documents(shop, 1, 1_000_000)
    query(shop, "CREATE TABLE t (a INT, b INT, id INT, PRIMARY KEY (a, b), SHARD KEY (a))")
    query(shop, "INSERT INTO t SELECT 1, n, 0 FROM numbers")
    statement = "SELECT b, body FROM t JOIN documents USING (id) WHERE a = 1"
    rows = run_within_limit(small_cluster, shop, statement)
    assert sorted((b, len(body)) for b, body in rows) == [(b, 1_000_000) for b in range(200)]


def test_long_argument_of_a_lookup_is_not_copied_for_all_partitions_at_once(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, partitions=64, memory_limit="128MiB")
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, "USE shop")
        query(
            connection, "CREATE TABLE t (id INT PRIMARY KEY, hash INT, body LONGBLOB, KEY (hash))"
        )
        for index in range(4):
            values = f"{index}, 0, REPEAT('{index % 2}', 2000000)"
            write_with_retries(connection, f"INSERT INTO t VALUES ({values})")
        subquery = "SELECT SUM(u.id) FROM t u WHERE u.hash = t.hash AND u.body = t.body"
        statement = f"SELECT ({subquery}) FROM t WHERE id = 1"
        assert run_within_limit(cluster, connection, statement)[0][0] == 1 + 3


@pytest.mark.parametrize(
    ("statement", "remaining_count"),
    [
        ("DELETE FROM documents", 0),
        ("DELETE FROM numbers WHERE n = 1", 0),
        (
            "INSERT INTO documents (id, slug) SELECT n, n FROM numbers WHERE n < 60 "
            "ON DUPLICATE KEY UPDATE slug = VALUES(slug)",
            60,
        ),
    ],
    ids=["delete", "cascade", "upsert"],
)
def test_writes_prefetch_large_rows_within_the_limit(
    small_cluster, shop, statement, remaining_count
):
    create_documents(shop, 60, 2_000_000)
    key = "FOREIGN KEY (id) REFERENCES documents (id)"
    query(shop, f"CREATE TABLE notes (id INT PRIMARY KEY, {key})")
    run_within_limit(small_cluster, shop, statement, write_with_retries)
    assert query(shop, "SELECT COUNT(*) FROM documents")[0][0] == remaining_count


def test_load_and_restore_of_a_fulltext_index_with_long_keys(small_cluster, shop, tmp_path):
    row_count = 240
    words = " ".join(f"w{index:03}" for index in range(500))
    # The rows without words make the file long enough for a load through sorted runs.
    lines = [f"{index}\t{index}\t{'.' * 20_000}\n" for index in range(900)]
    lines += [f"0\t{index:x<750}\t{words}\n" for index in range(row_count)]
    path = tmp_path / "pages.txt"
    path.write_text("".join(lines))
    keys = "PRIMARY KEY (site, url), SHARD KEY (site), FULLTEXT (body)"
    query(shop, f"CREATE TABLE pages (site INT, url VARCHAR(750), body TEXT, {keys})")
    with small_cluster.connect(local_infile=True) as loader:
        load = f"LOAD DATA LOCAL INFILE '{path}' INTO TABLE shop.pages"
        run_within_limit(small_cluster, loader, load)
    query(shop, "BACKUP DATABASE shop TO 'pages'")
    run_within_limit(small_cluster, shop, "RESTORE DATABASE copy FROM 'pages'")
    for database in ("shop", "copy"):
        for word in ("w000", "w250", "w499"):
            search = f"SELECT COUNT(*) FROM {database}.pages WHERE MATCH (body) AGAINST ('{word}')"
            assert query(shop, search)[0][0] == row_count


def test_long_keys_of_a_view_are_not_in_the_list_of_table_files(small_cluster, shop):
    key_size = 500_000
    query(shop, "CREATE TABLE t (id INT PRIMARY KEY, body LONGBLOB)")
    for index in range(40):
        body = f"CONCAT({index}, REPEAT('x', {key_size}))"
        write_with_retries(shop, f"INSERT INTO t VALUES ({index}, {body})")
    query(shop, "CREATE MATERIALIZED VIEW v AS SELECT body, COUNT(*) n FROM t GROUP BY body")
    # A leaf keeps these lists in memory.
    sizes = [path.stat().st_size for path in small_cluster.directory.glob("leaf-*/*/rows/tables")]
    assert max(sizes) < key_size
