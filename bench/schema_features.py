"""Times full-text search, generated columns and temporary tables beside MySQL 8.4.

Usage: python3 -m bench.schema_features [--rows 2000 300000]
It starts its own servers, alternates between them, and checks that their answers are equal.
"""

import argparse
import itertools
import random
import statistics
import string
import tempfile
import time
from pathlib import Path

import pymysql

from tests.cluster.harness import HOST, Cluster, query
from tests.differential.reference import run_mysql

VOCABULARY_SIZE = 50_000
WORDS_PER_ROW = 40
MYSQL_OPTIONS = (
    "--innodb-buffer-pool-size=4G",
    "--innodb-flush-log-at-trx-commit=1",
    "--local-infile",
)


def write_rows(path: Path, row_count: int, vocabulary: list[str]) -> None:
    """The frequencies of the words follow Zipf's law."""
    generator = random.Random(1)
    weights = list(itertools.accumulate(1 / rank for rank in range(1, len(vocabulary) + 1)))
    with path.open("w") as file:
        for key in range(row_count):
            words = generator.choices(vocabulary, cum_weights=weights, k=WORDS_PER_ROW)
            file.write(f"{key}\tUser{key}@Example.com\t{key % 1000}\t{' '.join(words)}\n")


def list_steps(path: Path, words: list[str]) -> list[tuple[str, int, list[str]]]:
    """Returns the name, the number of repetitions and the statements of each step."""

    def search(text: str, mode: str = "") -> list[str]:
        match = f"MATCH (body) AGAINST ('{text}' {mode})"
        return [f"SELECT COUNT(*) FROM (SELECT id, price FROM t WHERE {match} LIMIT 10) best"]

    boolean = "IN BOOLEAN MODE"
    definition = "(id INT PRIMARY KEY, email VARCHAR(60), price INT, body TEXT)"
    drop_temporary = "DROP TEMPORARY TABLE s"
    return [
        ("", 1, [f"CREATE TABLE t {definition}", f"LOAD DATA LOCAL INFILE '{path}' INTO TABLE t"]),
        ("add a full-text index", 1, ["CREATE FULLTEXT INDEX words ON t (body)"]),
        ("search a rare word", 20, search(words[20_000])),
        ("search two medium words", 20, search(f"{words[500]} {words[900]}")),
        ("search a frequent word", 5, search(words[20])),
        ("search +rare +frequent", 5, search(f"+{words[20_000]} +{words[20]}", boolean)),
        ("search a prefix", 20, search(f"{words[700][:3]}*", boolean)),
        ("search a phrase", 5, search(f'"{words[30]} {words[40]}"', boolean)),
        ("update an indexed text", 100, ["UPDATE t SET body = REVERSE(body) WHERE id = 7"]),
        ("", 1, ["DROP INDEX words ON t"]),
        ("add a stored column", 1, ["ALTER TABLE t ADD gross INT AS (price * 2) STORED"]),
        ("add a virtual column", 1, ["ALTER TABLE t ADD net INT AS (price - 1)"]),
        ("add an expression index", 1, ["CREATE INDEX by_email ON t ((LOWER(email)))"]),
        (
            "search an expression",
            100,
            ["SELECT id FROM t WHERE LOWER(email) = 'user7@example.com'"],
        ),
        (
            "temporary table of 3 rows",
            100,
            [
                "CREATE TEMPORARY TABLE s (id INT PRIMARY KEY)",
                "INSERT INTO s VALUES (1), (2), (3)",
                "SELECT SUM(gross) FROM s JOIN t USING (id)",
                drop_temporary,
            ],
        ),
        (
            "temporary table of all rows",
            1,
            [
                "CREATE TEMPORARY TABLE s SELECT id, net FROM t",
                "SELECT SUM(net) FROM s",
                drop_temporary,
            ],
        ),
    ]


def run_steps(
    port: int, steps: list[tuple[str, int, list[str]]]
) -> tuple[dict[str, float], list[object]]:
    """Returns the median milliseconds of each named step, and all results."""
    times = {}
    results: list[object] = []
    with pymysql.connect(
        host=HOST, port=port, user="root", autocommit=True, local_infile=True
    ) as connection:
        query(connection, "CREATE DATABASE d")
        connection.select_db("d")
        for name, repetition_count, statements in steps:
            durations = []
            for _ in range(repetition_count):
                start_time = time.monotonic()
                results += [query(connection, statement) for statement in statements]
                durations.append(1000 * (time.monotonic() - start_time))
            if name:
                times[name] = statistics.median(durations)
        query(connection, "DROP DATABASE d")
    return times, results


def compare_servers(
    ports: dict[str, int], steps: list[tuple[str, int, list[str]]], run_count: int
) -> None:
    runs: dict[str, list[dict[str, float]]] = {server: [] for server in ports}
    expected_results = None
    for _, (server, port) in itertools.product(range(run_count), ports.items()):
        times, results = run_steps(port, steps)
        expected_results = expected_results or results
        assert results == expected_results, f"{server} has other results"
        runs[server].append(times)
    for name in times:
        columns = [sorted(run[name] for run in runs[server]) for server in ports]
        print(f"{name}: {' | '.join(f'{values[0]:.2f}-{values[-1]:.2f}' for values in columns)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=13306)
    parser.add_argument("--rows", type=int, nargs="+", default=[2000, 300_000])
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    generator = random.Random(0)
    words = [
        "".join(generator.choices(string.ascii_lowercase, k=generator.randint(5, 9)))
        for _ in range(VOCABULARY_SIZE)
    ]
    ports = {"MySQL": options.base_port + 500, "Twinleaf": options.base_port}
    with (
        tempfile.TemporaryDirectory() as directory,
        run_mysql(ports["MySQL"], *MYSQL_OPTIONS),
        Cluster(
            Path(directory) / "cluster",
            options.base_port,
            aggregators=1,
            leaves=2,
            threads=4,
            partitions=32,
            memory_limit="4GiB",
        ),
    ):
        path = Path(directory) / "rows.tsv"
        for row_count in options.rows:
            write_rows(path, row_count, words)
            print(f"{row_count} rows, milliseconds of {' | '.join(ports)}")
            compare_servers(ports, list_steps(path, words), options.runs)


if __name__ == "__main__":
    main()
