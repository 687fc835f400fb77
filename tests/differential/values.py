"""The column types and the literals that generated statements use."""

from dataclasses import dataclass


@dataclass(frozen=True)
class ColumnType:
    definition: str
    kind: str  # A key of LITERALS.
    values: tuple[str, ...]
    is_indexable: bool = True


def split(text: str) -> tuple[str, ...]:
    return tuple(item.strip("\n") for item in text.split("; "))


SMALL_INTEGERS = split("0; 1; 2; 3; 4; 5; 7; 10; 12; 31; 100")
INTEGERS = SMALL_INTEGERS + split("-1; -2; -7; -100")
DECIMALS = split("0.00; 0.5; 1.00; 1.5; 2.5; -2.5; 3.14; -0.07; 10.25; 99.99; 1234.56; -1234.5")
# Binary fractions, whose sums do not depend on the order of the additions.
DOUBLES = split("0e0; 0.5e0; 1e0; 1.5e0; 2.5e0; -2.5e0; -0.125e0; 3e0; 1024e0; 100.75e0")
TEXTS = split(
    "''; 'a'; 'A'; 'a '; 'ab'; 'aB'; 'abc'; 'b'; 'é'; 'E'; 'ß'; 'ss'; 'Zoë'; 'a b c'; 'a,b'; "
    "'a_c'; '50%'; ' x'; '10'; '9'; '日本'"
)
DATES = split(
    "'2024-02-29'; '2023-12-31'; '2024-01-01'; '2021-01-03'; '2000-01-31'; '1999-12-27'; "
    "'2024-03-31'; '1971-06-15'"
)
DATETIMES = split(
    "'2024-02-29 00:00:00'; '2023-12-31 23:59:59'; '2024-01-01 12:30:45'; '2021-01-03 01:02:03'; "
    "'2000-01-31 13:00:00.25'; '1999-12-27 23:59:59.5'; '2024-03-31 08:15:00.123456'"
)
TIMES = split("'00:00:00'; '01:02:03'; '12:30:45.5'; '23:59:59'; '-01:30:00'; '100:00:01.25'")
DOCUMENTS = split(
    """'1'; '-2.5'; '"a"'; 'null'; 'true'; '[]'; '{}'; '[1, 2, 3]'; '[1, [2, "a"], {"a": 1}]'; """
    """'{"a": 1, "b": "x"}'; '{"bb": [1, 2], "a": {"b": null, "a": 2.0}}'"""
)
BYTES = split("_binary''; _binary'a'; _binary'A'; _binary'a '; _binary'ab'; _binary'a\\0'")

LITERALS = {
    "integer": INTEGERS,
    "decimal": DECIMALS,
    "double": DOUBLES,
    "text": TEXTS,
    "binary": BYTES,
    "date": tuple(f"DATE{value}" for value in DATES),
    "datetime": tuple(f"TIMESTAMP{value}" for value in DATETIMES),
    "time": tuple(f"TIME{value}" for value in TIMES),
    "json": tuple(f"CAST({value} AS JSON)" for value in DOCUMENTS),
}

# Types for which no generated query overflows or mixes collations.
ORDINARY_TYPES = (
    ColumnType("INT", "integer", INTEGERS),
    ColumnType("BIGINT", "integer", INTEGERS),
    ColumnType("TINYINT", "integer", INTEGERS),
    ColumnType("DECIMAL(10,2)", "decimal", DECIMALS),
    ColumnType("DECIMAL(30,5)", "decimal", DECIMALS),
    ColumnType("DOUBLE", "double", DOUBLES),
    ColumnType("VARCHAR(20)", "text", TEXTS),
    ColumnType("CHAR(8)", "text", TEXTS),
    ColumnType("TEXT", "text", TEXTS, is_indexable=False),
    ColumnType("VARBINARY(8)", "binary", BYTES),
    ColumnType("DATE", "date", DATES),
    ColumnType("DATETIME", "datetime", DATETIMES),
    ColumnType("DATETIME(3)", "datetime", DATETIMES),
    ColumnType("TIMESTAMP(6)", "datetime", DATETIMES),
    ColumnType("TIME(2)", "time", TIMES),
)

ALL_TYPES = (
    *ORDINARY_TYPES,
    ColumnType("BIGINT", "integer", split("9223372036854775807; -9223372036854775808; 0; 3")),
    ColumnType("BIGINT UNSIGNED", "integer", split("18446744073709551615; 0; 1; 5; 4294967296")),
    ColumnType("SMALLINT UNSIGNED", "integer", SMALL_INTEGERS),
    ColumnType("MEDIUMINT", "integer", INTEGERS),
    ColumnType("YEAR", "integer", split("1999; 2024; 2155")),
    ColumnType("BIT(9)", "bit", SMALL_INTEGERS),
    ColumnType("DECIMAL(50,10)", "decimal", (*DECIMALS, "1234567890123456789012345678901234.5")),
    ColumnType("DECIMAL(5,0) UNSIGNED", "decimal", SMALL_INTEGERS),
    ColumnType("DOUBLE", "double", split("1e15; 1e-7; 0.1e0; -1.2345e15; 123456789.125e0")),
    ColumnType("FLOAT", "double", DOUBLES),
    ColumnType("ENUM('b', 'a', 'abc')", "text", split("'a'; 'b'; 'abc'")),
    ColumnType("SET('b', 'a', 'c')", "text", split("''; 'a'; 'a,b'; 'c,b'")),
    ColumnType("BINARY(3)", "binary", BYTES),
    ColumnType("TIME", "time", TIMES),
    ColumnType("JSON", "json", DOCUMENTS, is_indexable=False),
)

COLLATIONS = split(
    "utf8mb4_0900_ai_ci; utf8mb4_0900_ai_ci; utf8mb4_bin; utf8mb4_general_ci; utf8mb4_unicode_ci"
)

# The clocks of Lord Howe Island change by 30 minutes.
DAYLIGHT_SAVING_ZONES = split("Europe/Berlin; America/New_York; Australia/Lord_Howe")

# Literals that many column types must round, truncate or refuse.
BOUNDARY_LITERALS = split(
    "NULL; 127; 128; -129; 255; 65536; 8388608; 2147483648; 9223372036854775808; "
    "18446744073709551616; 69; 70; 1900; 20240229; 20230229; 240229; "
    "20240229123045; 20240229123045.678; 123045; 0.4; -0.4; 99999999.995; 1e40; 1e300; "
    "'1.5'; ' 12 '; '12abc'; 'abc '; '.5'; '+3'; '2'; 'B'; 'a,x'; "
    "'abcdefghijklmnopqrstuvwxyz'; 'ab                        '; '2024-2-9'; '24-02-29'; "
    "'2024/02/29 1:2:3'; '20240229'; '2024-02-29 10:00:00+02:00'; "
    "'2023-02-29'; '2024-13-01'; '2024-00-10'; '0000-00-00'; '2024-02-29x1'; "
    "'2024-02-29x'; '1969-12-31 23:59:59'; '2038-01-19 03:14:08'; '9999-12-31 23:59:59'; "
    "'1 10:00'; '10:20'; '839:00:00'; '10:60:00'; '😀'; x'41'; x'ff'; '{\"a\":}'; TRUE"
)
