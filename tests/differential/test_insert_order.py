"""INSERT ... SELECT without ORDER BY takes its rows in the order that MySQL does."""

import pymysql
import pytest

from tests.cluster.harness import query

# More rows than a result that is sorted implicitly.
EVENTS = [(index, index * 7 % 400, f"s{index}") for index in range(1200)]
SETUP = [
    "DROP DATABASE IF EXISTS insert_order",
    "CREATE DATABASE insert_order",
    "USE insert_order",
    "CREATE TABLE events (id INT PRIMARY KEY, order_id INT, status VARCHAR(10))",
    "INSERT INTO events VALUES " + ", ".join(map(str, EVENTS)),
    "CREATE TABLE known (id INT PRIMARY KEY)",
    "INSERT INTO known VALUES " + ", ".join(f"({index})" for index in range(0, 400, 2)),
    "CREATE TABLE orders (id INT PRIMARY KEY, status TEXT)",
    "CREATE TABLE numbered (number INT AUTO_INCREMENT PRIMARY KEY, id INT, status TEXT)",
]
SCAN = "SELECT order_id, status FROM events"
SOURCES = {
    "scan": SCAN,
    "limit": f"{SCAN} LIMIT 900",
    "subquery": f"{SCAN} WHERE order_id IN (SELECT id FROM known)",
    "join": f"{SCAN} JOIN known ON known.id = order_id",
    "outer-join": f"{SCAN} LEFT JOIN known ON known.id = order_id",
    "union": f"SELECT * FROM ({SCAN} WHERE id >= 500 UNION ALL {SCAN} WHERE id < 500) AS parts",
}
WRITES = {
    "replace": "REPLACE INTO orders {}",
    "ignore": "INSERT IGNORE INTO orders {}",
    "upsert": (
        "INSERT INTO orders {} "
        "ON DUPLICATE KEY UPDATE orders.status = CONCAT(orders.status, VALUES(status))"
    ),
}


def get_stored_rows(port, statements):
    with pymysql.connect(host="127.0.0.1", port=port, user="root", autocommit=True) as connection:
        return [query(connection, statement) for statement in SETUP + statements][-1]


@pytest.mark.parametrize("write", WRITES)
@pytest.mark.parametrize("source", SOURCES)
def test_duplicates_are_resolved_as_in_mysql(source, write, mysql_port, cluster):
    statements = [WRITES[write].format(SOURCES[source]), "SELECT * FROM orders ORDER BY id"]
    expected_rows = get_stored_rows(mysql_port, statements)
    assert get_stored_rows(cluster.mysql_ports[0], statements) == expected_rows


def test_generated_ids_follow_the_source(mysql_port, cluster):
    statements = [
        f"INSERT INTO numbered (id, status) {SCAN}",
        "SELECT status FROM numbered ORDER BY number",
    ]
    expected_rows = get_stored_rows(mysql_port, statements)
    assert get_stored_rows(cluster.mysql_ports[0], statements) == expected_rows
