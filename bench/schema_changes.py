"""Times schema changes while four clients update the table.

Usage: python3 -m bench.schema_changes [--port 3306] [--rows 524288], on a new local cluster.
"""

import argparse
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pymysql

from tests.cluster.harness import HOST, create_large_table, query

WRITER_COUNT = 4
STATEMENTS = (
    "DO SLEEP(3)",
    "CREATE TABLE other (a INT)",
    "ALTER TABLE t ADD COLUMN b INT DEFAULT 1",
    "ALTER TABLE t DROP COLUMN b",
    "CREATE INDEX by_a ON t (a)",
    "DROP INDEX by_a ON t",
    "CREATE UNIQUE INDEX by_a ON t (a)",
    "DROP INDEX by_a ON t",
    "ALTER TABLE t ADD CHECK (a >= 0)",
    "ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES t (id)",
    "ALTER TABLE t DROP FOREIGN KEY t_ibfk_1, DROP KEY a",
    "ALTER TABLE t MODIFY a DECIMAL(12)",
    "ALTER TABLE t MODIFY id BIGINT UNSIGNED",
)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=3306)
    parser.add_argument("--rows", type=int, default=1 << 19, help="a power of two")
    options = parser.parse_args()
    latencies: list[float] = []
    is_finished = threading.Event()

    def connect() -> pymysql.Connection:
        return pymysql.connect(host=HOST, port=options.port, user="root", autocommit=True)

    def update_rows(seed: int) -> None:
        generator = random.Random(seed)
        with connect() as writer:
            while not is_finished.wait(0.001):
                arguments = ("y" * generator.randrange(60), generator.randrange(options.rows))
                start_time = time.monotonic()
                query(writer, "UPDATE schema_benchmark.t SET filler = %s WHERE id = %s", arguments)
                latencies.append(time.monotonic() - start_time)

    with connect() as connection, ThreadPoolExecutor(WRITER_COUNT) as executor:
        query(connection, "CREATE DATABASE schema_benchmark")
        query(connection, "USE schema_benchmark")
        create_large_table(connection, options.rows)
        writes = executor.map(update_rows, range(WRITER_COUNT))
        try:
            for statement in STATEMENTS:
                latencies.clear()
                start_time = time.monotonic()
                query(connection, statement)
                seconds = time.monotonic() - start_time
                slowest_ms = 1000 * max(latencies, default=0)
                print(f"{statement:64} {seconds:7.3f} s, slowest write {slowest_ms:4.0f} ms")
        finally:
            is_finished.set()
        list(writes)  # Raises the error of a failed write.


if __name__ == "__main__":
    main()
