"""Plans follow sampled statistics and parameter values, and recover from wrong estimates."""

import re

import pytest

from tests.cluster.harness import query, wait_until

SELLER_COUNT = 2000
ITEM_COUNT = 30_000
JOIN = "FROM seller s JOIN item i ON i.seller_id = s.id"


def create_tables(connection):
    """Seller 0 has a third of the items, and every 1,000th row is closed."""
    query(connection, "CREATE DATABASE statistics")
    query(connection, "USE statistics")
    columns = "id INT PRIMARY KEY, state VARCHAR(8), KEY (state), code INT UNIQUE"
    query(connection, f"CREATE TABLE seller ({columns})")
    query(connection, f"CREATE TABLE item ({columns}, seller_id INT, KEY (seller_id))")
    rows = [(i, "open" if i % 1000 != 7 else "closed", -i) for i in range(ITEM_COUNT)]
    items = [(*row, i // 3 % SELLER_COUNT if i % 3 else 0) for i, row in enumerate(rows)]
    connection.cursor().executemany("INSERT INTO seller VALUES (%s, %s, %s)", rows[:SELLER_COUNT])
    connection.cursor().executemany("INSERT INTO item VALUES (%s, %s, %s, %s)", items)


@pytest.fixture(scope="module")
def analyzed_connection(cluster):
    with cluster.connect() as connection:
        create_tables(connection)
        result = query(connection, "ANALYZE TABLE seller, item")
        assert [row[1:] for row in result] == [("analyze", "status", "OK")] * 2
        yield connection
        query(connection, "DROP DATABASE statistics")


def explain_query(connection, sql):
    """Returns the totals of one run, and the estimated rows of each table."""
    lines = [line for (line,) in query(connection, f"EXPLAIN ANALYZE {sql}")]
    text = " ".join(line for line in lines if line.startswith(("Statistics", "Total")))
    return {name: int(value) for name, value in re.findall(r"(\w+)=(\d+)", text)}


def count_plans_and_rows_read(connection):
    sql = "SELECT SUM(total_rows_read) FROM information_schema.statement_statistics"
    row_count = query(connection, f"{sql} WHERE db = 'statistics'")[0][0]
    return int(query(connection, "SHOW STATUS LIKE 'Plan_cache_misses'")[0][1]), row_count


def test_statistics_appear_without_analyze_table_or_a_master(start_cluster):
    cluster = start_cluster(aggregators=2, leaves=2, partitions=8, threads=1)
    with cluster.connect(1) as connection:
        create_tables(connection)
        query(connection, "SET GLOBAL auto_master_election = OFF")
        cluster.kill_node("aggregator-0")
        sql = f"SELECT 1 {JOIN} LIMIT 1"
        wait_until(lambda: "item" in explain_query(connection, sql), "the statistics")
        estimates = explain_query(connection, sql)
        assert estimates["item"] == pytest.approx(ITEM_COUNT, rel=0.2)
        assert estimates["seller"] == pytest.approx(SELLER_COUNT, rel=0.2)


def test_routed_statement_uses_no_statistics(analyzed_connection):
    assert "item" not in explain_query(analyzed_connection, f"SELECT 1 {JOIN} WHERE i.id = 5")


def test_each_class_of_parameter_values_has_a_cached_plan(analyzed_connection):
    sql = f"SELECT COUNT(*) {JOIN} WHERE s.state = %s AND i.state = %s"
    for expected_plan_count in [2, 0]:
        earlier_plan_count, earlier_row_count = count_plans_and_rows_read(analyzed_connection)
        assert query(analyzed_connection, sql, ["closed", "open"]) == [(20,)]
        assert query(analyzed_connection, sql, ["open", "closed"]) == [(30,)]
        plan_count, row_count = count_plans_and_rows_read(analyzed_connection)
        assert plan_count - earlier_plan_count == expected_plan_count
        assert row_count - earlier_row_count < 200


def test_new_statistics_replace_a_cached_plan(connection):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, KEY (a), KEY (b))")
    for keys in [range(500), range(500, 10_000)]:
        connection.cursor().executemany("INSERT INTO t (id) VALUES (%s)", keys)
        for expected_plan_count in [1, 0]:
            query(connection, "ANALYZE TABLE t")
            earlier_count = count_plans_and_rows_read(connection)[0]
            assert query(connection, "SELECT id FROM t WHERE a = 1 AND b = 2") == []
            assert count_plans_and_rows_read(connection)[0] - earlier_count == expected_plan_count


@pytest.mark.parametrize(
    ("sql", "row_count", "max_rows_read"),
    [
        ("SELECT * FROM item WHERE code = -7 OR state = 'closed' OR id = 8", 31, 100),
        ("SELECT * FROM item WHERE state = 'open' AND state IN ('closed', 'new')", 0, 16),
        ("SELECT * FROM item WHERE code > -10 FOR UPDATE", 10, 100),
        ("SELECT * FROM seller WHERE id < 3 AND code NOT IN (SELECT seller_id FROM item)", 2, 100),
        ("SELECT code IN (SELECT seller_id FROM item) FROM seller WHERE id < 3", 3, 100),
        (f"SELECT s.id, i.code {JOIN} ORDER BY s.id LIMIT 5", 5, 500),
        # The estimate of the limit is wrong, so the lookups of seller 0 are repeated.
        (f"SELECT s.id, COUNT(*) {JOIN} GROUP BY s.id ORDER BY s.id LIMIT 2", 2, 2 * ITEM_COUNT),
    ],
)
def test_query_reads_few_rows(analyzed_connection, sql, row_count, max_rows_read):
    totals = explain_query(analyzed_connection, sql)
    assert totals["rows"] == row_count
    assert totals["rows_read"] <= max_rows_read


def test_skip_scan_and_not_null_range_read_few_rows(connection):
    query(connection, "CREATE TABLE t (a INT, b INT, c INT, KEY (a, b), KEY (c))")
    rows = [(i % 3 or None, i // 3, i if i < 5 else None) for i in range(10_000)]
    connection.cursor().executemany("INSERT INTO t VALUES (%s, %s, %s)", rows)
    query(connection, "ANALYZE TABLE t")
    for sql, expected in [
        ("SELECT a FROM t WHERE b = 7 ORDER BY a", [None, 1, 2]),
        ("SELECT SUM(b) FROM t WHERE c IS NOT NULL", [2]),
        ("SELECT MIN(c) FROM t", [0]),
    ]:
        assert [value for (value,) in query(connection, sql)] == expected
        assert explain_query(connection, sql)["rows_read"] < 500


def test_repeated_lookup_returns_each_match_once(analyzed_connection):
    sql = f"SELECT s.id, COUNT(i.state) {JOIN} GROUP BY s.id ORDER BY s.id LIMIT 2"
    assert any("match limit" in line for (line,) in query(analyzed_connection, f"EXPLAIN {sql}"))
    assert query(analyzed_connection, sql) == [(0, ITEM_COUNT // 3 + 10), (1, 10)]


def test_correlated_subquery_switches_to_a_hash_table(analyzed_connection):
    # No histogram applies to the condition, and the guess is 30 rows.
    code = "SELECT code FROM seller s WHERE s.id = i.seller_id"
    sql = f"SELECT SUM(seller_id + ({code})), COUNT(*) FROM item i WHERE id + code = 0"
    assert query(analyzed_connection, sql) == [(0, ITEM_COUNT)]
    assert explain_query(analyzed_connection, sql)["calls"] < 200
