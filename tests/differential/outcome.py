"""Runs a statement on a server and compares what two servers answered."""

from __future__ import annotations

import math
import re
import unicodedata
from collections.abc import Sequence
from dataclasses import dataclass, field

import pymysql
from pymysql.constants import FIELD_TYPE, FLAG

from tests.cluster.harness import HOST
from tests.differential.binary_protocol import Parameter, PreparedStatement, Result, Row

BINARY_COLLATION = 63
FIRST_CLIENT_ERROR = 2000
LAST_CLIENT_ERROR = 2999
# Widths and lengths are not compared, only what decides how a driver decodes a value.
TYPE_CLASSES = {
    **dict.fromkeys(
        [FIELD_TYPE.TINY, FIELD_TYPE.SHORT, FIELD_TYPE.INT24, FIELD_TYPE.LONG], "integer"
    ),
    **dict.fromkeys([FIELD_TYPE.LONGLONG, FIELD_TYPE.YEAR], "integer"),
    **dict.fromkeys([FIELD_TYPE.FLOAT, FIELD_TYPE.DOUBLE], "double"),
    **dict.fromkeys([FIELD_TYPE.DATETIME, FIELD_TYPE.TIMESTAMP], "datetime"),
    FIELD_TYPE.NEWDECIMAL: "decimal",
    FIELD_TYPE.DATE: "date",
    FIELD_TYPE.TIME: "time",
    FIELD_TYPE.BIT: "bit",
    FIELD_TYPE.JSON: "json",
    FIELD_TYPE.NULL: "null",
}
# MySQL's type, Twinleaf's type for the same digits, and the statements in which they can differ.
EQUIVALENT_TYPES = {
    ("integer", "decimal(0)"): "FLOOR|CEILING",
    ("binary", "integer"): r"(MIN|MAX)\((IF|CASE).*\?",
}


@dataclass(frozen=True)
class Statement:
    sql: str
    # Set if the statement defines the order of all rows.
    is_ordered: bool = False
    # Set if a server may return any of the strings that a collation treats as equal.
    folds_text: bool = False
    # Set if later statements test nothing without this one, so it must succeed.
    is_setup: bool = False
    # Set for "SELECT id, expression FROM t". No plan changes the digits of its numbers.
    is_projection: bool = False
    # Set for "SELECT id FROM t WHERE condition" if MySQL's optimizer can round its constant.
    has_folded_condition: bool = False
    # Set for "c IN (a, b)" or "c BETWEEN a AND b" if MySQL may convert only one of the items.
    has_partly_converted_list: bool = False
    # Set if the statement is prepared.
    parameters: Sequence[Parameter] | None = None


@dataclass
class Outcome:
    error: int = 0
    message: str = ""
    types: list[str] = field(default_factory=list)
    rows: list[Row] = field(default_factory=list)
    affected_rows: int = 0
    # Set if a column that the metadata declares NOT NULL holds NULL.
    violates_not_null: bool = False


def connect(port: int) -> pymysql.Connection:
    """Returns a connection whose results are the bytes of the text protocol."""
    return pymysql.connect(
        host=HOST,
        port=port,
        user="root",
        autocommit=True,
        charset="utf8mb4",
        use_unicode=False,
        conv={},
        read_timeout=120,
    )


def fetch_result(
    connection: pymysql.Connection, sql: str, parameters: Sequence[Parameter] | None
) -> Result:
    if parameters is not None:
        with PreparedStatement(connection, sql) as statement:
            return statement.execute(parameters)
    with connection.cursor() as cursor:
        cursor.execute(sql)
        if cursor.description is None:
            return Result([], [], cursor.rowcount)
        return Result(cursor._result.fields, list(cursor.fetchall()))


def execute(
    connection: pymysql.Connection, sql: str, parameters: Sequence[Parameter] | None = None
) -> Outcome:
    """Returns an error of the server as an outcome, and raises one of the connection."""
    try:
        result = fetch_result(connection, sql, parameters)
    except pymysql.MySQLError as error:
        if FIRST_CLIENT_ERROR <= error.args[0] <= LAST_CLIENT_ERROR:
            raise ConnectionError(f"{error} in {sql} {parameters or ''}") from error
        return Outcome(error=error.args[0], message=error.args[1])
    outcome = Outcome(rows=result.rows, affected_rows=result.affected_rows)
    for index, column in enumerate(result.columns):
        string_class = "binary" if column.charsetnr == BINARY_COLLATION else "text"
        type_class = TYPE_CLASSES.get(column.type_code, string_class)
        scale = f"({column.scale})" if type_class == "decimal" else ""
        outcome.types.append(type_class + scale)
        if column.flags & FLAG.NOT_NULL and any(row[index] is None for row in outcome.rows):
            outcome.violates_not_null = True
    return outcome


def normalize_cell(
    cell: bytes | None, type_class: str, statement: Statement
) -> tuple[float, bytes]:
    if cell is None:
        return (-math.inf, b"")
    if type_class == "double":
        return (float(cell), b"")
    if type_class == "time" and not cell.strip(b"-0:."):
        return (0, cell.removeprefix(b"-"))  # MySQL has a negative zero, which equals zero.
    if type_class.startswith("decimal") and b"." in cell and not statement.is_projection:
        # MySQL pads the result of CASE to its declared scale only in a temporary table.
        return (0, cell.rstrip(b"0").rstrip(b"."))
    if statement.folds_text and type_class == "text":
        text = unicodedata.normalize("NFD", cell.decode(errors="replace").casefold())
        letters = (character for character in text if not unicodedata.combining(character))
        cell = "".join(letters).encode().rstrip(b" ")
    return (0, cell)


def is_equivalent_type(statement: Statement, expected: str, actual: str) -> bool:
    pattern = EQUIVALENT_TYPES.get((expected, actual))
    return expected == actual or bool(pattern and re.search(pattern, statement.sql))


def find_difference(statement: Statement, expected: Outcome, actual: Outcome) -> str | None:
    """Returns a description of the first difference, or None."""
    if statement.is_setup and expected.error:
        return f"the setup failed on the reference server: {expected.message}"
    if expected.error != actual.error:
        return (
            f"expected error {expected.error} {expected.message!r}, "
            f"got {actual.error} {actual.message!r}"
        )
    if expected.affected_rows != actual.affected_rows:
        return f"expected {expected.affected_rows} affected rows, got {actual.affected_rows}"
    if actual.violates_not_null:
        return "a column that is declared NOT NULL holds NULL"
    if len(expected.rows) != len(actual.rows):
        return f"expected {len(expected.rows)} rows, got {len(actual.rows)}"
    has_value = [
        any(cell is not None for cell in cells) for cells in zip(*expected.rows, strict=True)
    ]
    for is_compared, expected_type, actual_type in zip(
        has_value, expected.types, actual.types, strict=False
    ):
        if is_compared and not is_equivalent_type(statement, expected_type, actual_type):
            return f"expected the types {expected.types}, got {actual.types}"

    def normalize(outcome: Outcome) -> list[tuple[list[tuple[float, bytes]], Row]]:
        rows = [
            (
                [normalize_cell(*pair, statement) for pair in zip(row, outcome.types, strict=True)],
                row,
            )
            for row in outcome.rows
        ]
        return rows if statement.is_ordered else sorted(rows, key=lambda pair: pair[0])

    # The order of additions changes the last digits of a floating-point sum.
    tolerance = 0 if statement.is_projection else 1e-9
    for (expected_cells, expected_row), (actual_cells, actual_row) in zip(
        normalize(expected), normalize(actual), strict=True
    ):
        for left, right in zip(expected_cells, actual_cells, strict=True):
            is_close = math.isclose(left[0], right[0], rel_tol=tolerance, abs_tol=tolerance)
            if left[1] != right[1] or not is_close:
                return f"expected the row {expected_row}, got {actual_row}"
    return None
