"""Statements on TIMESTAMP values around the hours that daylight saving time skips and repeats."""

import datetime
import random
import zoneinfo
from collections.abc import Iterator

from tests.differential.expressions import CHOICES
from tests.differential.outcome import Statement
from tests.differential.reference import find_transitions
from tests.differential.schema import mark_extension
from tests.differential.values import DAYLIGHT_SAVING_ZONES


class MomentGenerator:
    """Draws instants and local times within 90 minutes of two consecutive changes of the offset."""

    def __init__(self, generator: random.Random, zone_name: str):
        self._random = generator
        self._zone = zoneinfo.ZoneInfo(zone_name)
        start = generator.randrange(-60, -2)
        self._transitions = find_transitions(zone_name)[start : start + 2]

    def generate_unix_time(self) -> int:
        return self._random.choice(self._transitions)[0] + 900 * self._random.randint(-6, 6)

    def generate_text(self, has_offset: bool) -> str:
        """Without an offset, it is a local time that the zone may skip."""
        offset = datetime.timedelta(seconds=self._random.choice(self._transitions)[1])
        zone = self._random.choice([self._zone, datetime.timezone(offset)])
        text = str(datetime.datetime.fromtimestamp(self.generate_unix_time(), zone))
        return f"'{text if has_offset else text[:19]}'"

    def generate_constant(self) -> str:
        return self._random.choice(
            [
                *[self.generate_text(has_offset=False)] * 3,
                f"CAST({self.generate_text(has_offset=True)} AS DATETIME)",
                f"FROM_UNIXTIME({self.generate_unix_time()})",
                "NOW()",
                "(NOW() - INTERVAL 30 MINUTE)",
            ]
        )


def generate_time_zone_statements(generator: random.Random) -> Iterator[Statement]:
    """Only Twinleaf has keys: through an index, MySQL finds one instant for a repeated time."""
    zone_name = generator.choice(DAYLIGHT_SAVING_ZONES)
    moments = MomentGenerator(generator, zone_name)
    keys = mark_extension(", KEY (a), KEY (d)")
    yield Statement(f"SET time_zone = '{zone_name}'")
    yield Statement(
        "CREATE TABLE t (id INT NOT NULL, a TIMESTAMP NULL DEFAULT CURRENT_TIMESTAMP, "
        f"b TIMESTAMP(3) DEFAULT NOW(3) ON UPDATE NOW(3), d DATETIME, UNIQUE (id){keys})"
    )
    for row_id in range(60):
        yield Statement(f"SET timestamp = {moments.generate_unix_time()}")
        instant = moments.generate_text(has_offset=True)
        value = generator.choice(
            [*[moments.generate_constant(), instant] * 3, "DEFAULT", "NULL", "d"]
        )
        modifier = generator.choice(["", "IGNORE"])
        old_id = generator.randint(0, row_id)
        row = f"{moments.generate_constant()}, {value}"
        copy = generator.choice(["a", "b", "COALESCE(a, b)", "IF(id % 2, a, b)"])
        writes = [
            *[f"INSERT {modifier} INTO t (id, d, a) VALUES ({row_id}, {row})"] * 3,
            f"INSERT INTO t (id) VALUES ({old_id}) ON DUPLICATE KEY UPDATE a = {value}",
            f"UPDATE {modifier} t SET a = {value} WHERE id = {old_id}",
            f"UPDATE t SET {generator.choice('ab')} = {copy} WHERE id = {old_id}",
            f"INSERT INTO t (id, a) SELECT {row_id}, {copy} FROM t WHERE id = {old_id}",
        ]
        yield Statement(generator.choice(writes))
        yield Statement("SELECT *, UNIX_TIMESTAMP(a), UNIX_TIMESTAMP(b), UNIX_TIMESTAMP(d) FROM t")
        operand = generator.choice(
            [*"aaabd", "COALESCE(a, b)", "IF(id % 2, a, b)", "GREATEST(a, b)", "LEAST(a, d)"]
        )
        first, second = moments.generate_constant(), moments.generate_constant()
        relation = generator.choice(CHOICES["relation"])
        conditions = [f"{relation} {first}", f"IN ({first}, {second})", f"{relation} d"]
        for condition in [*conditions, f"BETWEEN {first} AND {second}"]:
            yield Statement(f"SELECT id FROM t WHERE {operand} {condition}")
        # In a scan, MySQL applies an offset only when it compares the text with a column.
        text = moments.generate_text(has_offset=True)
        yield Statement(f"SELECT id FROM t WHERE {generator.choice('abd')} {relation} {text}")
        yield Statement("SELECT x.id, y.id FROM t x JOIN t y ON y.a = x.d")
        yield Statement(
            f"SELECT id, UNIX_TIMESTAMP({operand}), CONVERT_TZ({operand}, '{zone_name}', '+00:00') "
            f"FROM t ORDER BY {operand}, id",
            is_ordered=True,
        )
