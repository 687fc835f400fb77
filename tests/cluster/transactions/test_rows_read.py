"""Tests plans by the rows that they read, of tables with 20,000 rows."""

import pymysql
import pytest
from pymysql.constants import ER

from tests.cluster.harness import HOST

ROW_COUNT = 20_000
# A statement, and the most rows that it may read for each partition.
CASES = [
    ("SELECT * FROM payments WHERE status = 'paid' AND customer = 77", 5),
    ("SELECT * FROM payments WHERE status = 'failed' AND customer > 5", 5),
    ("SELECT * FROM payments WHERE customer > 5 AND created >= 19990", 10),
    ("UPDATE payments SET amount = amount WHERE status = 'paid' AND customer = 77", 5),
    ("SELECT * FROM payments WHERE customer = 77 OR created = 500", 5),
    ("DELETE FROM payments WHERE customer = -1 OR created = -1", 10),
    ("SELECT * FROM payments WHERE 7 IS NULL OR customer = 7", 5),
    ("SELECT COUNT(*) FROM payments WHERE status NOT IN ('paid', 'refunded')", 10),
    ("SELECT * FROM payments WHERE status = 'paid' AND id > 15000 ORDER BY id LIMIT 5", 6),
    ("SELECT * FROM payments WHERE status = 'paid' ORDER BY created DESC LIMIT 5", 10),
    ("SELECT * FROM payments WHERE status = 'failed' ORDER BY created DESC LIMIT 5", 10),
    ("SELECT MIN(created), MAX(created) FROM payments", 2),
    ("SELECT DISTINCT status FROM payments", 30),
    ("SELECT status, MAX(id) FROM payments GROUP BY status", 30),
    ("SELECT customer, COUNT(*) FROM payments GROUP BY customer ORDER BY customer LIMIT 5", 12),
    ("SELECT * FROM payments p JOIN customers c ON c.id = p.customer ORDER BY p.id LIMIT 5", 100),
    ("SELECT id FROM customers WHERE name LIKE 'name1234%'", 2),
    ("SELECT * FROM customers WHERE email BETWEEN 'user1234' AND 'user1235'", 5),
    ("SELECT * FROM customers ORDER BY email DESC LIMIT 5", 100),
    ("SELECT 1 FROM customers WHERE name LIKE 'name12%' AND id IN (SELECT id FROM payments)", 300),
    ("SELECT 1 FROM customers WHERE id = 7 AND id NOT IN (SELECT customer FROM payments)", 2),
    (
        "SELECT id FROM payments p WHERE EXISTS "
        "(SELECT 1 FROM customers c WHERE c.id = p.customer AND c.email = 'user77')",
        2,
    ),
    (
        "SELECT * FROM (SELECT customer, RANK() OVER (PARTITION BY customer ORDER BY id) n "
        "FROM payments) ranked WHERE customer = 77 AND n = 1",
        2,
    ),
    (
        "WITH RECURSIVE r AS (SELECT 1 n UNION ALL SELECT p.created FROM r "
        "JOIN payments p ON p.created = r.n + 1 WHERE r.n < 5) SELECT * FROM r",
        2,
    ),
]


@pytest.fixture(scope="module")
def cursor(cluster):
    port = cluster.mysql_ports[0]
    with pymysql.connect(host=HOST, port=port, user="root", autocommit=True) as connection:
        cursor = connection.cursor()
        cursor.execute("CREATE DATABASE rows_read")
        cursor.execute("USE rows_read")
        cursor.execute(
            "CREATE TABLE customers (id INT PRIMARY KEY, email VARCHAR(20) UNIQUE, "
            "name VARCHAR(20) COLLATE utf8mb4_unicode_ci, KEY (name))"
        )
        cursor.execute(
            "CREATE TABLE payments (id INT PRIMARY KEY, status VARCHAR(10), customer INT NOT NULL, "
            "created INT, amount INT, KEY (status), KEY (customer), KEY (created))"
        )
        keys = range(ROW_COUNT)
        statuses = ["failed", *["refunded"] * 49, *["paid"] * 950]
        cursor.executemany(
            "INSERT INTO customers VALUES (%s, %s, %s)",
            [(key, f"user{key}", f"name{key}") for key in keys],
        )
        cursor.executemany(
            "INSERT INTO payments VALUES (%s, %s, %s, %s, %s)",
            [(key, statuses[key % 1000], key % 5000, key, 10) for key in keys],
        )
        yield cursor
        cursor.execute("DROP DATABASE rows_read")


def get_total_rows_read(cursor) -> int:
    """Includes the row for the shapes beyond a thread's 1,000, which other tests can reach."""
    cursor.execute(
        "SELECT SUM(total_rows_read) FROM information_schema.statement_statistics "
        "WHERE db = 'rows_read' OR statement IS NULL"
    )
    return int(cursor.fetchone()[0])


def measure_query(cursor, sql: str) -> dict[str, int]:
    cursor.execute(f"EXPLAIN ANALYZE {sql}")
    fields = (field.split("=") for field in cursor.fetchall()[-1][0].split()[1:])
    return {name: int(value) for name, value in fields}


@pytest.mark.parametrize(("sql", "max_rows_per_partition"), CASES)
def test_statement_reads_few_rows(cursor, sql, max_rows_per_partition):
    partition_count = measure_query(cursor, "SELECT MAX(id) FROM payments")["partitions"]
    earlier_count = get_total_rows_read(cursor)
    cursor.execute(sql)
    row_count = get_total_rows_read(cursor) - earlier_count
    assert 0 < row_count <= max_rows_per_partition * partition_count


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT * FROM payments WHERE id = 5", (1, 1, 1)),
        ("SELECT * FROM payments WHERE id = -5", (0, 0, 1)),
        ("SELECT * FROM customers WHERE email = 'user5'", (1, 2, 2)),
        ("SELECT * FROM payments", (ROW_COUNT, ROW_COUNT, 1)),
        ("SELECT id FROM payments ORDER BY amount LIMIT 1", (1, ROW_COUNT, 1)),
    ],
)
def test_explain_analyze_counts_rows_and_calls(cursor, sql, expected):
    totals = measure_query(cursor, sql)
    assert (totals["rows"], totals["rows_read"], totals["calls"]) == expected


@pytest.mark.parametrize(
    "condition", ["customer = 77 OR created = 500", "status = 'paid' AND customer < 78"]
)
def test_alternative_index_locks_its_ranges_and_no_others(cluster, cursor, condition):
    port = cluster.mysql_ports[0]
    with pymysql.connect(host=HOST, port=port, user="root", database="rows_read") as holder:
        holder.cursor().execute(f"SELECT * FROM payments WHERE {condition} FOR UPDATE")
        cursor.execute("SET innodb_lock_wait_timeout = 1")
        assert cursor.execute("SELECT * FROM payments WHERE id = 78 FOR UPDATE NOWAIT") == 1
        with pytest.raises(pymysql.OperationalError) as error:
            cursor.execute("INSERT INTO payments VALUES (-1, 'paid', 77, 0, 0)")
        assert error.value.args[0] == ER.LOCK_WAIT_TIMEOUT
        holder.rollback()


def test_explain_analyze_refuses_writes(cursor):
    with pytest.raises(pymysql.NotSupportedError):
        cursor.execute("EXPLAIN ANALYZE DELETE FROM payments")
