"""Replays schema statements, and compares the results with those that MySQL gave.

A transcript has statements on lines that start with "> ", each followed by its rows or its error
number. To record the files again from a MySQL server on the loopback interface, run
`python3 -m tests.cluster.schema.test_schema_transcripts PORT`.
"""

import contextlib
import itertools
import sys
from pathlib import Path

import pymysql
import pytest

from tests.cluster.harness import HOST, query

TRANSCRIPT_PATHS = sorted((Path(__file__).parent / "transcripts").glob("*.txt"))


def format_value(value):
    if isinstance(value, bytes):
        return value.decode(errors="backslashreplace")
    return "NULL" if value is None else str(value)


def run_statement(connection, statement):
    try:
        return ["|".join(map(format_value, row)) for row in query(connection, statement)]
    except pymysql.MySQLError as error:
        return [f"error {error.args[0]}"]


def replay(path, connections):
    """Sends consecutive statements to different servers, so that a stale schema would show."""
    query(connections[0], "DROP DATABASE IF EXISTS transcript")
    query(connections[0], "CREATE DATABASE transcript COLLATE utf8mb4_0900_ai_ci")
    for connection in connections:
        query(connection, "USE transcript")
    statements = [line[2:] for line in path.read_text().splitlines() if line.startswith("> ")]
    lines = []
    for statement, connection in zip(statements, itertools.cycle(connections)):
        lines.append(f"> {statement}")
        for target in connections if statement.startswith("SET") else [connection]:
            lines += run_statement(target, statement)
    return "\n".join(lines) + "\n"


@pytest.mark.parametrize("path", TRANSCRIPT_PATHS, ids=lambda path: path.stem)
def test_results_equal_those_of_mysql(cluster, path):
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(cluster.connect(index)) for index in range(3)]
        assert replay(path, connections) == path.read_text()


if __name__ == "__main__":
    for transcript_path in TRANSCRIPT_PATHS:
        with pymysql.connect(
            host=HOST, port=int(sys.argv[1]), user="root", autocommit=True, charset="utf8mb4"
        ) as reference:
            transcript_path.write_text(replay(transcript_path, [reference]))
