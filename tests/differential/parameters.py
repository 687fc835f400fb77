"""Replaces literals of a statement by parameters, in the wire types that drivers use for them."""

import dataclasses
import random
import re

from tests.differential.binary_protocol import Parameter
from tests.differential.outcome import Statement

REPLACEMENT_PROBABILITY = 0.7
DATA_STATEMENT_PREFIXES = ("SELECT", "WITH", "INSERT", "REPLACE", "UPDATE", "DELETE")
STRING_TYPES = ("VARCHAR", "VAR_STRING", "STRING")
INTEGER_BIT_COUNTS = {"TINY": 8, "SHORT": 16, "LONG": 32, "LONGLONG": 64}

# The first alternative matches the numbers and strings that are no values.
TOKEN_PATTERN = re.compile(
    r"""(?P<verbatim>/\*.*?\*/ | x'\w*' | (?:DECIMAL|CHAR|DATETIME|NTILE|NOW)\([\d,]+\)
        | \d+\ (?:PRECEDING|FOLLOWING) | LEAD\([\w.]+,\ \d+
        | BY\ (?:(?:COUNT\(\*\)|\d+)(?:\ DESC)?(?:,\ )?)+ | IS\ +(?:NOT\ )?NULL)
      | (?P<prefix>\b(?:DATE|TIME|TIMESTAMP|_binary))?'(?P<string>[^']*)'
      | (?P<number>(?<![\w.])-?\d+(?:\.\d+)?(?:e-?\d+)?)
      | \bNULL\b""",
    re.VERBOSE,
)


def list_number_parameters(text: str) -> list[Parameter]:
    """Returns the representations of a numeric literal, the most usual one first."""
    if "e" in text:
        fits_float = abs(float(text)) < 1e38
        return [Parameter("DOUBLE", text), Parameter("FLOAT" if fits_float else "DOUBLE", text)]
    fractions = [Parameter("NEWDECIMAL", text), Parameter("DOUBLE", text)]
    if "." in text:
        return fractions
    number = int(text)
    integers = [
        Parameter(name, text, is_unsigned)
        for is_unsigned in (False, True)
        for name, bit_count in INTEGER_BIT_COUNTS.items()
        if number.bit_length() < bit_count + is_unsigned and not (is_unsigned and number < 0)
    ]
    return integers + fractions


def list_string_parameters(prefix: str | None, text: str) -> list[Parameter]:
    """The same for a quoted literal."""
    names = {None: STRING_TYPES, "_binary": ["STRING"], "TIMESTAMP": ["DATETIME", "TIMESTAMP"]}
    decoded = text.replace("\\0", "\0").replace("\\\\", "\\")
    return [Parameter(name, decoded) for name in names.get(prefix, [str(prefix)])]


def depends_on_preparation(sql: str, literal: re.Match[str]) -> bool:
    """Returns whether MySQL's answer for this parameter changes when it prepares `sql` again."""
    reads_time = re.search(r"(HOUR|MINUTE|SECOND|TIME|TIME_FORMAT)(\(| FROM)|AS TIME", sql)
    is_date_and_time = (literal["string"] or literal["number"]) in (
        "01:02:03",
        "1024e0",
    ) or "TIME(6)" in sql
    is_validated = literal["string"] is not None and "JSON_VALID(" in sql[: literal.start()]
    mixes_collations = re.search(r"CASE '[^']*' WHEN $", sql[: literal.start()])
    return bool((reads_time and is_date_and_time) or is_validated or mixes_collations)


def exceeds_year(sql: str, literal: re.Match[str]) -> bool:
    """Returns whether MySQL would compare a YEAR column with only the low bits of the parameter."""
    number = re.match(r"\s*-?\d+", literal["string"] or literal["number"] or "")
    return "/* YEAR" in sql and number is not None and not 0 <= int(number[0]) < 2**16


def extract_parameters(
    statement: Statement, generator: random.Random, is_mistyped: bool = False
) -> Statement:
    if statement.is_setup or not statement.sql.startswith(DATA_STATEMENT_PREFIXES):
        return statement
    if re.search(r" IN \(.*/\* TIME\b", statement.sql):
        return statement  # MySQL's scans miss rows for a list of TIME parameters.
    # PHP sends only strings, Go and Node send some, and JDBC sends none.
    string_probability = generator.choice([0, 0.5, 1])
    parameters = []

    def replace_literal(match: re.Match[str]) -> str:
        if match["verbatim"] or generator.random() > REPLACEMENT_PROBABILITY:
            return match[0]
        if depends_on_preparation(statement.sql, match) or exceeds_year(statement.sql, match):
            return match[0]
        if is_mistyped and match[0].startswith("TIME'-"):
            return match[0]  # As a number, such a parameter loses its sign in MySQL.
        if match[0] == "NULL":
            parameters.append(Parameter("NULL"))
            return "?"
        candidates = (
            list_number_parameters(match["number"])
            if match["number"]
            else list_string_parameters(match["prefix"], match["string"])
        )
        if generator.random() < string_probability:
            text = candidates[0].text.removesuffix("e0")
            parameters.append(Parameter(generator.choice(STRING_TYPES), text))
        else:
            parameters.append(generator.choice([candidates[0], generator.choice(candidates)]))
        return "?"

    sql = TOKEN_PATTERN.sub(replace_literal, statement.sql)
    return dataclasses.replace(statement, sql=sql, parameters=tuple(parameters))
