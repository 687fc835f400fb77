"""An INSERT with many rows, which is planned by row shapes, equals one INSERT for each row."""

import random

import pymysql
import pytest

from tests.cluster.harness import query

COLUMNS = "(id INT PRIMARY KEY, amount DECIMAL(30,4) DEFAULT 7, label VARCHAR(40), ratio DOUBLE)"


def draw_value(generator):
    number = generator.randrange(1000)
    return generator.choice(
        [
            "NULL",
            "DEFAULT",
            "TRUE",
            "id + 1",
            f"{number}",
            f"-{number}",
            f"{number}.5",
            f"- {number}.125 /* ( */",
            f"{number}e-2",
            f"'{number}'",
            f"_binary '{number}'",
            f"{number} * 2",
            f"{2**63 + number}",
            f"{2**64 + number}",
        ]
    )


@pytest.fixture
def connection(cluster, database):
    with cluster.connect(database=database) as opened:
        query(opened, f"CREATE TABLE t {COLUMNS}")
        yield opened


@pytest.mark.parametrize("tail", ["", " ON DUPLICATE KEY UPDATE label = VALUES(amount);"])
def test_rows_of_many_shapes(connection, tail):
    generator = random.Random(1)
    keys = [key % 700 if tail else key for key in range(1000)]
    rows = [f"({key},{draw_value(generator)},{draw_value(generator)},-{key}.5)" for key in keys]
    query(connection, f"INSERT INTO t VALUES {','.join(rows)}{tail}")
    query(connection, f"CREATE TABLE expected {COLUMNS}")
    for index in range(0, len(rows), 20):
        query(connection, f"INSERT INTO expected VALUES {','.join(rows[index : index + 20])}{tail}")
    actual = query(connection, "SELECT * FROM t ORDER BY id")
    assert len(actual) == len(set(keys))
    assert actual == query(connection, "SELECT * FROM expected ORDER BY id")


def test_literals_that_cannot_be_parameters(connection):
    rows = [f"({key},1,'a' '{key}',1)" for key in range(500)]
    query(connection, f"INSERT INTO t VALUES {','.join(rows)}")
    assert query(connection, "SELECT COUNT(*) FROM t WHERE label = CONCAT('a', id)") == [(500,)]


@pytest.mark.parametrize(
    ("last_row", "message"),
    [("(500,'many','a',1)", "'amount' at row 501"), ("(500,1)", "value count at row 501")],
)
def test_error_names_the_original_row(connection, last_row, message):
    rows = "".join(f"({key},'1','a',1)," for key in range(500))
    with pytest.raises(pymysql.MySQLError, match=message):
        query(connection, f"INSERT INTO t VALUES {rows}{last_row}")
    assert query(connection, "SELECT COUNT(*) FROM t") == [(0,)]
