"""A data directory that the bugs of release 0.4.0 have damaged opens, and can be repaired.

`python3 -m tests.cluster.operations.test_damaged_data` wrote the archive with that release's
binaries in TWINLEAF_BUILD_DIRECTORY.
"""

import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.cluster.harness import Cluster, query, wait_until
from tests.cluster.operations.test_stored_formats import (
    ARCHIVE_DIRECTORY,
    archive_cluster,
    open_archive,
)
from tests.conftest import FIRST_PORT

ARCHIVE_PATH = ARCHIVE_DIRECTORY / "damaged-data/0.4.0.tar.xz"
DAMAGE = """
CREATE TABLE purchases (id INT PRIMARY KEY, total INT, quantity INT, twice INT DEFAULT (total * 2),
  created TIMESTAMP, day DATE AS (DATE(created)) STORED);
SET time_zone = '+09:00';
INSERT INTO purchases (id, total, quantity, twice, created) VALUES (1, 2, 3, 0, '2020-01-02');
ALTER TABLE purchases ADD price DECIMAL(14, 8) AS (total / quantity) STORED, ADD KEY (price);
ALTER TABLE purchases MODIFY twice INT AS (total * 2) STORED;
CREATE MATERIALIZED VIEW revenue AS SELECT SUM(price) AS total FROM purchases;

CREATE TABLE items (id INT PRIMARY KEY, name VARCHAR(9), length INT AS (LENGTH(name)));
INSERT INTO items (id, name) VALUES (1, 'a');
UPDATE (SELECT 5 AS id) d LEFT JOIN items ON items.id = d.id SET name = 'b';

CREATE UNSHARDED TABLE users (id INT PRIMARY KEY);
CREATE TABLE messages (sender INT REFERENCES users (id) ON DELETE SET NULL,
  recipient INT NOT NULL REFERENCES users (id) ON DELETE CASCADE, SHARD KEY (sender));
INSERT INTO users VALUES (0), (1), (2), (3), (4), (5), (6), (7);
INSERT INTO messages SELECT id - 1, id FROM users WHERE id > 0;
DELETE FROM users ORDER BY id
"""
GENERATED_VALUES_QUERY = "SELECT CONCAT_WS(',', price, twice, day) FROM purchases"


def test_damaged_data_opens_and_generated_values_are_computed_again():
    with open_archive(ARCHIVE_PATH) as (cluster, _), cluster.connect(database="shop") as connection:
        assert query(connection, GENERATED_VALUES_QUERY) == [("0.66670000,0,2020-01-02",)]
        # The queries and repairs of docs/upgrading.md.
        assert query(connection, "SELECT name FROM items WHERE HEX(id) IS NULL") == [("b",)]
        orphan_condition = "recipient NOT IN (SELECT id FROM users)"
        assert query(connection, f"SELECT * FROM messages WHERE {orphan_condition}")
        [(duplicate_name,)] = query(connection, r"SHOW TABLES LIKE '%#duplicate\_%'")
        query(connection, f"RENAME TABLE `{duplicate_name}` TO other_orders")
        sources = query(connection, "SELECT * FROM orders UNION SELECT * FROM other_orders")
        assert sorted(sources) == [("renamed",), ("restored",)]

        query(connection, "FINALIZE UPGRADE")
        ended_jobs = (
            "SELECT table_name, state FROM information_schema.schema_jobs WHERE state <> 'running'"
            " AND operation = 'UPGRADE GENERATED VALUES' ORDER BY 1"
        )
        wait_until(lambda: len(query(connection, ended_jobs)) == 2, "the end of the upgrade jobs")
        assert query(connection, ended_jobs) == [("items", "succeeded"), ("purchases", "succeeded")]
        assert query(connection, GENERATED_VALUES_QUERY) == [("0.66666667,4,2020-01-02",)]
        assert query(connection, "SELECT id FROM purchases WHERE price = 0.66666667") == [(1,)]
        assert query(connection, "SELECT CONCAT(total) FROM revenue") == [("0.66666667",)]

        query(connection, "DELETE FROM items WHERE HEX(id) IS NULL")
        query(connection, f"DELETE FROM messages WHERE {orphan_condition}")
        assert query(connection, "SELECT * FROM items") == [(1, "a", 1)]
        assert query(connection, "SELECT * FROM messages") == []


def run_upgrade_job(connection, table_name):
    """Finalizes the upgrade, and returns the final state and error of the job of `table_name`."""
    query(connection, "FINALIZE UPGRADE")
    ended_job = (
        "SELECT state, error FROM information_schema.schema_jobs WHERE table_name = %s"
        " AND operation = 'UPGRADE GENERATED VALUES' AND state IN ('succeeded', 'failed')"
    )
    return wait_until(lambda: query(connection, ended_job, [table_name]), "the upgrade job")[0]


def test_upgrade_job_accepts_generated_values_that_ignore_has_adjusted():
    with open_archive(ARCHIVE_PATH) as (cluster, _), cluster.connect(database="shop") as connection:
        query(
            connection,
            "CREATE TABLE notes (id INT PRIMARY KEY, text VARCHAR(9), divisor INT,"
            " prefix VARCHAR(2) AS (text), quotient INT AS (id / divisor),"
            " number INT AS (text + 0), length INT AS (LENGTH(text)) NOT NULL)",
        )
        query(
            connection,
            "INSERT IGNORE INTO notes (id, text, divisor) VALUES (1, '12abc', 0), (2, NULL, 1)",
        )
        assert run_upgrade_job(connection, "notes") == ("succeeded", None)
        rows = query(connection, "SELECT prefix, quotient, number, length FROM notes ORDER BY id")
        assert rows == [("12", None, 12, 5), (None, 2, None, 0)]


def test_upgrade_job_accepts_a_negative_difference_of_unsigned_columns():
    with open_archive(ARCHIVE_PATH) as (cluster, _), cluster.connect(database="shop") as connection:
        query(connection, "CREATE TABLE stock (count INT UNSIGNED, surplus INT AS (count - 3))")
        query(connection, "SET sql_mode = 'NO_UNSIGNED_SUBTRACTION'")
        query(connection, "INSERT INTO stock (count) VALUES (1)")
        assert run_upgrade_job(connection, "stock") == ("succeeded", None)
        assert query(connection, "SELECT surplus FROM stock") == [(-2,)]


def give_two_tables_one_name(cluster, connection):
    for statement in (
        "SET GLOBAL log_archive = 'log'",
        "CREATE TABLE orders (source VARCHAR(9) PRIMARY KEY)",
        "INSERT INTO orders VALUES ('restored')",
        "BACKUP DATABASE shop TO 'first'",
        "RENAME TABLE orders TO new_orders",
        "UPDATE new_orders SET source = 'renamed'",
    ):
        query(connection, statement)
    with ThreadPoolExecutor() as executor, cluster.connect() as restorer:
        restore = executor.submit(query, restorer, "RESTORE TABLE shop.orders FROM 'first'")
        restore_jobs = "SHOW SCHEMA JOBS WHERE operation = 'RESTORE TABLE'"
        wait_until(lambda: query(connection, restore_jobs), "the job of the restore")
        query(connection, "RENAME TABLE new_orders TO orders")
        restore.result()
    query(connection, "SET GLOBAL log_archive = ''")


def write_archive():
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        with (
            Cluster(directory, FIRST_PORT, aggregators=1, leaves=2, partitions=4) as cluster,
            cluster.connect() as connection,
        ):
            query(connection, "CREATE DATABASE shop")
            query(connection, "USE shop")
            give_two_tables_one_name(cluster, connection)
            for statement in DAMAGE.split(";"):
                query(connection, statement)
        archive_cluster(directory, ARCHIVE_PATH)


if __name__ == "__main__":
    write_archive()
