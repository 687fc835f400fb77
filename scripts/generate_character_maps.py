"""Writes src/types/character_maps from the answers of a MySQL 8.4 server.

Usage: python3 -m scripts.generate_character_maps PORT
It starts the server on that loopback port. Weights are a stored format, so they must not change.
"""

import struct
import sys
from collections.abc import Iterator
from pathlib import Path

from tests.cluster.harness import REPOSITORY_DIRECTORY, query
from tests.differential.outcome import connect
from tests.differential.reference import run_mysql

OUTPUT_DIRECTORY = Path(REPOSITORY_DIRECTORY, "src/types/character_maps")
CODE_POINT_COUNT = 0x110000
SURROGATES = range(0xD800, 0xE000)
HANGUL_SYLLABLES = range(0xAC00, 0xD7A4)
PAGE_SIZE = 256
UCA_COLLATIONS = {
    "uca400": "utf8mb4_unicode_ci",
    "uca520": "utf8mb4_unicode_520_ci",
    "uca900": "utf8mb4_0900_ai_ci",
}

# The values of every code point.
CharacterMap = list[tuple[int, ...]]


def evaluate_for_all_characters(port: int, function: str, collation: str) -> list[bytes]:
    """`function` has {} for the character. A surrogate gets the result of U+FFFD."""
    code_point = f"IF(n BETWEEN {SURROGATES[0]} AND {SURROGATES[-1]}, 0xFFFD + 0, n)"
    character = f"CONVERT(CHAR({code_point} USING utf32) USING utf8mb4) COLLATE {collation}"
    with connect(port) as connection:
        rows = query(
            connection,
            "WITH RECURSIVE b (v) AS (SELECT 0 UNION ALL SELECT v + 1 FROM b WHERE v < 255), "
            "c (n) AS (SELECT x.v << 16 | y.v << 8 | z.v FROM b x, b y, b z WHERE x.v <= 16) "
            f"SELECT HEX({function.format(character)}) FROM c ORDER BY n",
        )
    return [bytes.fromhex(text.decode() if isinstance(text, bytes) else text) for (text,) in rows]


def read_weights(port: int, collation: str) -> CharacterMap:
    strings = evaluate_for_all_characters(port, "WEIGHT_STRING({})", collation)
    return [struct.unpack(f">{len(string) // 2}H", string) for string in strings]


def read_case_map(port: int, function: str, collation: str) -> CharacterMap:
    # MySQL cuts a result that has more bytes than its argument, so the argument is padded.
    expression = f"CONVERT(LEFT({function}(CONCAT({{}}, '    ')), 1) USING utf32)"
    strings = evaluate_for_all_characters(port, expression, collation)
    return [(int.from_bytes(string),) for string in strings]


def select_level(weights: tuple[int, ...], level: int) -> tuple[int, ...]:
    """A zero separates the levels of `weights`."""
    bounds = [-1, *(index for index, weight in enumerate(weights) if weight == 0), len(weights)]
    return weights[bounds[level] + 1 : bounds[level + 1]]


def mark_implicit_pages(weights: CharacterMap) -> CharacterMap:
    """Gives 1 to the pages of characters whose weights MySQL computes instead of storing them."""

    def is_implicit(code_point: int) -> bool:
        match weights[code_point]:
            case (0xFFFD,):
                return code_point > 0xFFFF
            case (base, offset) if base >= 0xFB00:
                return offset == code_point & 0x7FFF | 0x8000
        return code_point in HANGUL_SYLLABLES

    marks: CharacterMap = []
    for start in range(0, CODE_POINT_COUNT, PAGE_SIZE):
        marks += [(int(all(map(is_implicit, range(start, start + PAGE_SIZE)))),)] * PAGE_SIZE
    return marks


def format_runs(values: CharacterMap) -> Iterator[str]:
    def count_run(start: int, step: int) -> int:
        first, end = values[start], start + 1
        while end < len(values) and values[end] == (
            *first[:-1],
            *(last + step * (end - start) for last in first[-1:]),
        ):
            end += 1
        return end - start

    start = 0
    while start < len(values):
        length, step = max((count_run(start, step), step) for step in (0, 1))
        yield " ".join(f"{number:x}" for number in (start, step, *values[start])) + "\n"
        start += length


def generate_maps(port: int) -> Iterator[tuple[str, CharacterMap]]:
    yield "general", read_weights(port, "utf8mb4_general_ci")
    for name, collation in UCA_COLLATIONS.items():
        weights = read_weights(port, collation)
        yield name, weights
        yield f"{name}_implicit", mark_implicit_pages(weights)
        for function in ("upper", "lower"):
            yield f"{name}_{function}", read_case_map(port, function, collation)
    all_levels = read_weights(port, "utf8mb4_0900_as_cs")
    for level, name in enumerate(["uca900_secondary", "uca900_tertiary"], start=1):
        yield name, [select_level(weights, level) for weights in all_levels]


def main() -> None:
    port = int(sys.argv[1])
    with run_mysql(port):
        for name, values in generate_maps(port):
            (OUTPUT_DIRECTORY / f"{name}.txt").write_text("".join(format_runs(values)))


if __name__ == "__main__":
    main()
