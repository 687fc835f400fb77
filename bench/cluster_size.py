"""Times the statements whose cost can grow with the cluster instead of with their rows.

Run it against clusters of different sizes, and compare the columns.
"""

import argparse
import itertools
import multiprocessing
import random
import statistics
import tempfile
import time

import pymysql

RETRYABLE_ERROR = 1213
ROW_COUNT = 10_000
POINT_READ = "SELECT * FROM item WHERE id = {key}"
TWO_READS = [POINT_READ, "SELECT * FROM item WHERE id = {other_key}"]
READ_COMMITTED = "READ COMMITTED"
REPEATABLE_READ = "REPEATABLE READ"
# By name: the isolation level, and the statements of one operation.
OPERATIONS = {
    "point read": (READ_COMMITTED, [POINT_READ]),
    "one read, READ COMMITTED": (READ_COMMITTED, ["BEGIN", POINT_READ, "COMMIT"]),
    "one read, REPEATABLE READ": (REPEATABLE_READ, ["BEGIN", POINT_READ, "COMMIT"]),
    "two reads, READ COMMITTED": (READ_COMMITTED, ["BEGIN", *TWO_READS, "COMMIT"]),
    "two reads, REPEATABLE READ": (REPEATABLE_READ, ["BEGIN", *TWO_READS, "COMMIT"]),
    "20 ms apart, REPEATABLE READ": (
        REPEATABLE_READ,
        ["BEGIN", TWO_READS[0], "DO SLEEP(0.02)", TWO_READS[1], "COMMIT"],
    ),
    "one read, CONSISTENT SNAPSHOT": (
        REPEATABLE_READ,
        ["START TRANSACTION WITH CONSISTENT SNAPSHOT", POINT_READ, "COMMIT"],
    ),
    "lookup by a global index": (READ_COMMITTED, ["SELECT * FROM item WHERE code = {key}"]),
    "lookup by a local index": (READ_COMMITTED, ["SELECT * FROM item WHERE owner = {key}"]),
    "update by primary key": (
        READ_COMMITTED,
        ["UPDATE item SET price = {serial} WHERE id = {key}"],
    ),
    "update by a local index": (
        READ_COMMITTED,
        ["UPDATE item SET price = {serial} WHERE owner = {key}"],
    ),
    "update of a reference row": (
        READ_COMMITTED,
        ["UPDATE currency SET rate = {serial} WHERE id = 1"],
    ),
    "CREATE and DROP TABLE": (
        READ_COMMITTED,
        ["CREATE TABLE t (id INT PRIMARY KEY)", "DROP TABLE t"],
    ),
}
# By name: the rows of one statement, and the number of statements.
LOADS = {
    "INSERT of 1,000 rows": (1_000, 20),
    "INSERT of 30,000 rows": (30_000, 3),
    "LOAD DATA of 1,000,000 rows": (1_000_000, 1),
}
SCHEMA = [
    "DROP DATABASE IF EXISTS cluster_size",
    "CREATE DATABASE cluster_size",
    "USE cluster_size",
    "CREATE TABLE item (id INT PRIMARY KEY, code INT UNIQUE, owner INT, price INT, KEY (owner))",
    "CREATE REFERENCE TABLE currency (id INT PRIMARY KEY, rate INT)",
    "INSERT INTO currency VALUES (1, 0)",
    "INSERT INTO item VALUES " + ", ".join(str((key, key, key, 0)) for key in range(ROW_COUNT)),
]


def open_cursor(arguments: argparse.Namespace) -> pymysql.cursors.Cursor:
    connection = pymysql.connect(
        host=arguments.host,
        port=arguments.port,
        user="root",
        password=arguments.password,
        autocommit=True,
        local_infile=True,
    )
    return connection.cursor()


def run_writer(arguments: argparse.Namespace, seed: int) -> None:
    cursor, generator = open_cursor(arguments), random.Random(seed)
    while True:
        key = generator.randrange(arguments.key_count)
        cursor.execute(f"UPDATE cluster_size.item SET price = price - 1 WHERE id = {key}")


def measure_load(cursor: pymysql.cursors.Cursor, name: str) -> float:
    """Fills an empty table, and returns the rows per second."""
    row_count, statement_count = LOADS[name]
    cursor.execute("CREATE TABLE loaded (id INT PRIMARY KEY, owner INT, price INT)")
    seconds = 0.0
    for first_key in range(0, row_count * statement_count, row_count):
        rows = [f"{key},{key},0" for key in range(first_key, first_key + row_count)]
        with tempfile.NamedTemporaryFile("w") as file:
            if name.startswith("INSERT"):
                sql = f"INSERT INTO loaded VALUES ({'),('.join(rows)})"
            else:
                print(*rows, sep="\n", file=file, flush=True)
                sql = f"LOAD DATA LOCAL INFILE '{file.name}' INTO TABLE loaded"
                sql += " FIELDS TERMINATED BY ','"
            start_time = time.monotonic()
            check_row_count(name, cursor.execute(sql), row_count)
            seconds += time.monotonic() - start_time
    cursor.execute("DROP TABLE loaded")
    return row_count * statement_count / seconds


def check_row_count(statement: str, row_count: int, expected: int) -> None:
    if row_count != expected:
        raise RuntimeError(f"row_count of {statement} is {row_count}, expected {expected}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--host", default="127.0.0.1")
    parser.add_argument("--port", type=int, required=True)
    parser.add_argument("--password", default="", help="of root")
    parser.add_argument("--seconds", type=float, default=2, help="for each operation")
    parser.add_argument(
        "--key-count",
        type=int,
        default=ROW_COUNT,
        help="the rows that are used; few keep their partitions busy",
    )
    parser.add_argument(
        "--writer-count", type=int, default=0, help="clients that update those rows"
    )
    parser.add_argument("--filter", default="", help="a part of the names of the operations to run")
    arguments = parser.parse_args()
    generator, serials = random.Random(1), itertools.count(1)
    cursor = open_cursor(arguments)
    for sql in SCHEMA:
        cursor.execute(sql)
    for seed in range(arguments.writer_count):
        multiprocessing.Process(target=run_writer, args=(arguments, seed), daemon=True).start()
    for name, (level, statements) in OPERATIONS.items():
        if arguments.filter not in name:
            continue
        cursor.execute(f"SET SESSION TRANSACTION ISOLATION LEVEL {level}")
        durations, retry_count = [], 0
        deadline = time.monotonic() + arguments.seconds
        while (start_time := time.monotonic()) < deadline:
            key, other_key = generator.sample(range(arguments.key_count), 2)
            try:
                for sql in statements:
                    row_count = cursor.execute(
                        sql.format(key=key, other_key=other_key, serial=next(serials))
                    )
                    if sql.startswith(("SELECT", "UPDATE")):
                        check_row_count(sql, row_count, 1)
            except pymysql.OperationalError as error:
                if error.args[0] != RETRYABLE_ERROR:
                    raise
                retry_count += 1
            durations.append(time.monotonic() - start_time)
        print(
            f"{name:32} p50 {1000 * statistics.median(durations):7.2f} ms, "
            f"mean {1000 * statistics.mean(durations):7.2f} ms, "
            f"error 1213 in {retry_count} of {len(durations)}",
            flush=True,
        )
    for name in LOADS:
        if arguments.filter in name:
            print(f"{name:32} {measure_load(cursor, name):,.0f} rows/s", flush=True)


if __name__ == "__main__":
    main()
