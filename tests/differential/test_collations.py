"""Compares the order, equality, matching and case mapping of Unicode collations with MySQL's."""

import random

import pytest

from tests.cluster.harness import query
from tests.differential.outcome import connect

SUFFIXES = ["0900_ai_ci", "0900_as_ci", "0900_as_cs", "unicode_ci", "unicode_520_ci", "general_ci"]
# All scripts and symbols, and a sample of the ranges whose weights are computed.
CODE_POINTS = [
    *range(0x3400),
    *range(0x3400, 0xD800, 7),
    *range(0xF900, 0x10000),
    *range(0x10000, 0x20000, 11),
    *range(0x20000, 0x110000, 997),
]
PIECES = "aAáÁbsSßẞoøØæeil· \t\0\u0301\u00a0иЙй🍕🍣가㉮\u1100\u1161豈\uf900\ufffd\uffff_"
QUERIES = [
    "SELECT id FROM texts ORDER BY value, id",
    # MySQL's default plan hashes some equal texts differently.
    "SELECT SQL_BIG_RESULT MIN(id), COUNT(*) FROM texts GROUP BY value ORDER BY 1",
    # MySQL cuts a result that has more bytes than its argument.
    "SELECT id, RTRIM(UPPER(RPAD(value, 20, ' '))), RTRIM(LOWER(RPAD(value, 20, ' '))) "
    "FROM texts ORDER BY id",
    "SELECT id FROM texts WHERE value LIKE 'a%' ORDER BY id",
    "SELECT id, value = previous, value LIKE previous, value LIKE CONCAT('%', previous, '%'), "
    "LOCATE(previous, value), LOCATE('s', value) FROM (SELECT id, value, LAG(value) OVER "
    "(ORDER BY value, id) AS previous FROM texts) neighbors ORDER BY id",
]


def read_answers(port, collation):
    generator = random.Random(1)
    texts = [chr(code_point) for code_point in CODE_POINTS]
    texts += ["".join(generator.choices(PIECES, k=generator.randrange(5))) for _ in range(5000)]
    with connect(port) as connection:
        query(connection, f"CREATE DATABASE {collation} COLLATE {collation}")
        query(connection, f"USE {collation}")
        query(connection, "CREATE TABLE texts (id INT PRIMARY KEY, value VARCHAR(20))")
        rows = ",".join(f"({index}, X'{text.encode().hex()}')" for index, text in enumerate(texts))
        query(connection, f"INSERT INTO texts VALUES {rows}")
        answers = [query(connection, sql) for sql in QUERIES]
        query(connection, f"DROP DATABASE {collation}")
    return answers


@pytest.mark.parametrize("suffix", [*SUFFIXES, "bin", "0900_bin"])
def test_collation_equals_that_of_mysql(suffix, mysql_port, cluster):  # noqa: F811
    expected_answers = read_answers(mysql_port, f"utf8mb4_{suffix}")
    answers = read_answers(cluster.mysql_ports[0], f"utf8mb4_{suffix}")
    for sql, rows, expected_rows in zip(QUERIES, answers, expected_answers, strict=True):
        differences = [pair for pair in zip(rows, expected_rows, strict=True) if pair[0] != pair[1]]
        assert not differences[:5], sql
