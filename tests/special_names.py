"""Seeded names and values with quotes, comment delimiters, line breaks and non-ASCII text."""

import random
from collections.abc import Sequence
from typing import Any

import pymysql

from tests.cluster.harness import query

# The mysql client removes a backslash before a line feed, also from MySQL's own dumps.
FRAGMENTS = ("*/", "/*", "*", "/", "`", "'", '"', "\\", " \n", "-- ", "#", ";", "é", "語")


def generate_names(seed: int, name_count: int, fragments: Sequence[str] = FRAGMENTS) -> list[str]:
    """Returns names of 6 random `fragments`, except that the last one has each fragment once."""
    generator = random.Random(seed)
    samples = [generator.choices(fragments, k=6) for _ in range(name_count - 1)]
    samples.append(generator.sample(fragments, len(fragments)))
    return ["".join(sample) + "x" for sample in samples]


def quote_identifier(name: str) -> str:
    return "`" + name.replace("`", "``") + "`"


def drop_databases(connection: pymysql.Connection, names: Sequence[str]) -> None:
    for name in names:
        query(connection, f"DROP DATABASE IF EXISTS {quote_identifier(name)}")


def create_named_objects(connection: pymysql.Connection, name: str) -> None:
    """Creates and selects a database in which each name, comment and value contains `name`."""
    identifier, text = quote_identifier(name), connection.escape(name)
    child, view, check, foreign_key = (quote_identifier(name + suffix) for suffix in "cvkf")
    for statement in (
        f"CREATE DATABASE {identifier}",
        f"USE {identifier}",
        f"CREATE TABLE {identifier} ({identifier} VARCHAR(64) PRIMARY KEY COMMENT {text},"
        f" plain VARCHAR(64) DEFAULT {text}, computed VARCHAR(64) DEFAULT (CONCAT({text}, '')),"
        f" generated_text VARCHAR(64) AS (CONCAT({identifier}, '')),"
        f" member_name ENUM('a', {text}) DEFAULT {text}, member_names SET('a', {text}),"
        f" KEY {identifier} (plain) COMMENT {text}, SHARD KEY ({identifier}),"
        f" CONSTRAINT {check} CHECK (plain = {text})) COMMENT {text}",
        f"CREATE TABLE {child} (id INT PRIMARY KEY, {identifier} VARCHAR(64))",
        f"ALTER TABLE {child} ADD CONSTRAINT {foreign_key} FOREIGN KEY ({identifier})"
        f" REFERENCES {identifier} ({identifier}), COMMENT {text}",
        f"CREATE VIEW {view} AS SELECT {identifier}, {text} AS literal FROM {identifier}",
        f"INSERT INTO {identifier} ({identifier}, member_names) VALUES ({text}, {text})",
        f"INSERT INTO {child} VALUES (1, {text})",
    ):
        query(connection, statement)


def describe_named_objects(connection: pymysql.Connection, name: str) -> dict[str, Any]:
    """Returns the names, comments, defaults and rows in the database of `create_named_objects`."""
    selections = {
        "TABLES": "TABLE_NAME, TABLE_COMMENT",
        # Only in MySQL does the column of a view have the comment of its source.
        "COLUMNS": "TABLE_NAME, COLUMN_NAME, IF(RIGHT(TABLE_NAME, 1) = 'v', '', COLUMN_COMMENT)",
        "STATISTICS": "TABLE_NAME, INDEX_NAME, COLUMN_NAME, INDEX_COMMENT",
        "TABLE_CONSTRAINTS": "TABLE_NAME, CONSTRAINT_NAME, CONSTRAINT_TYPE",
    }
    description = {}
    for table, columns in selections.items():
        statement = f"SELECT {columns} FROM information_schema.{table} WHERE TABLE_SCHEMA = %s"
        description[table] = sorted(query(connection, statement, name))
    database = quote_identifier(name)
    for suffix in ("", "c", "v"):
        table = f"{database}.{quote_identifier(name + suffix)}"
        description[table] = sorted(query(connection, f"SELECT * FROM {table}"), key=repr)
    return description


def insert_default_row(connection: pymysql.Connection, name: str) -> None:
    """Evaluates the defaults, members and check of the main table of `create_named_objects`."""
    identifier = quote_identifier(name)
    statement = f"INSERT INTO {identifier}.{identifier} ({identifier}, member_names) VALUES ('', 2)"
    query(connection, statement)
