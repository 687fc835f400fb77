"""Every way to write a row stores the same defaults and generated values as MySQL's INSERT."""

import random

import pymysql
import pytest

from tests.cluster.harness import query

INPUT_COLUMNS = "id INT PRIMARY KEY, total INT, quantity INT, price DECIMAL(6, 2), ratio FLOAT"
INPUT_NAMES = "id, total, quantity, price, ratio"
COMPUTED_VALUES = [
    ("DECIMAL(14, 8)", "total / quantity"),
    ("DOUBLE", "price / quantity"),
    ("VARCHAR(40)", "total / quantity"),
    ("VARCHAR(40)", "COALESCE(total, price)"),
    ("VARCHAR(40)", "ratio"),
    ("ENUM('3', '2', '1')", "quantity"),
    ("INT", "price"),
    ("FLOAT", "IF(total > 0, total / 7, price)"),
    ("BIT(8)", "quantity"),
]
CREATE = "CREATE TABLE t ({inputs}, {columns})"
INSERT = f"INSERT INTO t ({INPUT_NAMES}) VALUES {{rows}}"
LOAD = f"LOAD DATA LOCAL INFILE '{{path}}' INTO TABLE t ({INPUT_NAMES})"
WRITE_PATHS = {
    "values": [CREATE, INSERT],
    "query": [
        "CREATE TABLE source ({inputs})",
        "INSERT INTO source VALUES {rows}",
        CREATE,
        f"INSERT INTO t ({INPUT_NAMES}) SELECT * FROM source",
    ],
    "load": [CREATE, LOAD],
    "load_with_assignments": [
        "CREATE TABLE t ({inputs}, {plain_columns})",
        LOAD + " SET {assignments}",
    ],
    "added_columns": ["CREATE TABLE t ({inputs})", INSERT, "ALTER TABLE t ADD ({columns})"],
    "converted_input": [CREATE, INSERT, "ALTER TABLE t MODIFY quantity INT UNSIGNED"],
    "temporary_table": [
        "CREATE TEMPORARY TABLE t ({inputs})",
        INSERT,
        "ALTER TABLE t ADD ({columns})",
    ],
}


def generate_rows():
    generator = random.Random(1)
    return [
        (
            str(index),
            generator.choice(["NULL", *(str(generator.randint(-999, 999)) for _ in range(4))]),
            str(generator.randint(1, 3)),
            f"{generator.uniform(-99, 99):.2f}",
            f"{generator.uniform(0, 9):.1f}",
        )
        for index in range(40)
    ]


def write_rows(port, statements, clause, path):
    """Returns the rows that `statements` store. `clause` defines a column by its expression."""
    rows = generate_rows()
    path.write_text("".join("\t".join(row).replace("NULL", "\\N") + "\n" for row in rows))
    columns = [(f"c{index}", *value) for index, value in enumerate(COMPUTED_VALUES)]
    parts = {
        "inputs": INPUT_COLUMNS,
        "columns": ", ".join(
            f"{name} {kind} {clause.format(text)}" for name, kind, text in columns
        ),
        "plain_columns": ", ".join(f"{name} {kind}" for name, kind, _ in columns),
        "assignments": ", ".join(f"{name} = {text}" for name, _, text in columns),
        "rows": ", ".join(f"({', '.join(row)})" for row in rows),
        "path": path,
    }
    with pymysql.connect(
        host="127.0.0.1", port=port, user="root", autocommit=True, local_infile=True
    ) as connection:
        query(connection, "DROP DATABASE IF EXISTS write_paths")
        query(connection, "CREATE DATABASE write_paths")
        query(connection, "USE write_paths")
        for statement in statements:
            query(connection, statement.format(**parts))
        return query(connection, "SELECT * FROM t ORDER BY id")


@pytest.mark.parametrize("clause", ["DEFAULT ({})", "AS ({}) STORED"], ids=["default", "generated"])
@pytest.mark.parametrize("write_path", WRITE_PATHS)
def test_write_path_stores_the_values_of_mysql(write_path, clause, mysql_port, cluster, tmp_path):
    path = tmp_path / "rows.tsv"
    expected_rows = write_rows(mysql_port, WRITE_PATHS["values"], clause, path)
    assert (
        write_rows(cluster.mysql_ports[0], WRITE_PATHS[write_path], clause, path) == expected_rows
    )
