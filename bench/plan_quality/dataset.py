"""A parcel service, whose sizes, frequent values and skew differ with the seed."""

from __future__ import annotations

import datetime
import itertools
import random
from collections.abc import Callable
from dataclasses import dataclass, field

Value = int | str | None

FIRST_TIME = datetime.datetime(2026, 1, 1)
SECONDS_PER_YEAR = 365 * 24 * 3600
STATES = ["open", "closed", "held", "lost", "queued", "void"]


@dataclass
class Table:
    """The first column is `id`, which is unique. `parents` has the table of each foreign key."""

    name: str
    keys: str
    types: dict[str, str] = field(default_factory=dict)
    values: dict[str, list[Value]] = field(default_factory=dict)
    parents: dict[str, Table] = field(default_factory=dict)
    shard_key: str = ""
    is_reference: bool = False

    def format_definition(self, is_sharded: bool) -> str:
        elements = [f"{name} {column_type}" for name, column_type in self.types.items()]
        elements.append(self.keys)
        if is_sharded and self.shard_key:
            elements.append(f"SHARD KEY ({self.shard_key})")
        kind = "REFERENCE TABLE" if is_sharded and self.is_reference else "TABLE"
        return f"CREATE {kind} {self.name} ({', '.join(elements)})"


class TableBuilder:
    def __init__(self, generator: random.Random, table: Table, mean_row_count: float):
        self.table = table
        self._random = generator
        self._row_count = max(2, round(mean_row_count * generator.uniform(0.5, 1.5)))
        self.add_column("id", "BIGINT NOT NULL", lambda index: index + 1)

    def add_column(self, name: str, column_type: str, make_value: Callable[[int], Value]) -> None:
        self.table.types[name] = column_type
        self.table.values[name] = [make_value(index) for index in range(self._row_count)]

    def add_skewed_column(
        self, name: str, column_type: str, values: list[Value], exponent: float
    ) -> None:
        """The frequencies of `values`, in a random order, follow Zipf's law."""
        weights = (rank**-exponent for rank in range(1, len(values) + 1))
        chosen = self._random.choices(
            self._random.sample(values, len(values)),
            cum_weights=list(itertools.accumulate(weights)),
            k=self._row_count,
        )
        self.add_column(name, column_type, chosen.__getitem__)

    def add_parent(self, name: str, parent: Table) -> None:
        self.table.parents[name] = parent
        exponent = self._random.uniform(0.4, 1.1)
        self.add_skewed_column(name, "BIGINT NOT NULL", parent.values["id"], exponent)

    def add_attributes(self) -> Table:
        """Adds a state, a code, an amount, an ascending time and a mostly NULL time."""
        generator = self._random

        def make_time(index: int) -> str:
            seconds = SECONDS_PER_YEAR * index // self._row_count + generator.randrange(86400)
            return str(FIRST_TIME + datetime.timedelta(seconds=seconds))

        self.add_skewed_column("state", "VARCHAR(8) NOT NULL", [*STATES], generator.uniform(2, 4))
        self.add_column(
            "code", "VARCHAR(16) NOT NULL", lambda index: f"c{generator.getrandbits(20):05x}{index}"
        )
        self.add_column("amount", "INT NOT NULL", lambda _: int(generator.lognormvariate(6, 1.5)))
        self.add_column("created_at", "DATETIME NOT NULL", make_time)
        self.add_column(
            "closed_at",
            "DATETIME",
            lambda index: make_time(index) if generator.random() < 0.03 else None,
        )
        return self.table


def generate_tables(generator: random.Random, scale: float) -> list[Table]:
    """Returns about 130,000 rows for each unit of `scale`."""

    def build_table(table: Table, row_count: float, **parents: Table) -> Table:
        builder = TableBuilder(generator, table, row_count)
        for name, parent in parents.items():
            builder.add_parent(name, parent)
        return builder.add_attributes()

    zones = build_table(Table("zones", "PRIMARY KEY (id)", is_reference=True), 40)
    depots = build_table(
        Table("depots", "PRIMARY KEY (id), UNIQUE (code), KEY (zone_id)"), 400, zone_id=zones
    )
    senders = build_table(
        Table("senders", "PRIMARY KEY (id), UNIQUE (code), KEY (state), KEY (zone_id, amount)"),
        8000 * scale,
        zone_id=zones,
    )
    parcel_keys = (
        "PRIMARY KEY (id), KEY (sender_id), KEY (depot_id, created_at), KEY (state, created_at), "
        "KEY (created_at), KEY (code)"
    )
    parcels = build_table(
        Table("parcels", parcel_keys), 35000 * scale, sender_id=senders, depot_id=depots
    )
    scan_keys = "PRIMARY KEY (parcel_id, id), KEY (id), KEY (depot_id), KEY (closed_at)"
    scans = build_table(
        Table("scans", scan_keys, shard_key="parcel_id"),
        65000 * scale,
        parcel_id=parcels,
        depot_id=depots,
    )
    invoice_keys = "PRIMARY KEY (sender_id, id), UNIQUE (id), KEY (state), KEY (amount)"
    invoices = build_table(
        Table("invoices", invoice_keys, shard_key="sender_id"), 20000 * scale, sender_id=senders
    )
    claims = build_table(
        Table("claims", "PRIMARY KEY (id), KEY (parcel_id), KEY (state), KEY (created_at)"),
        2000 * scale,
        parcel_id=parcels,
    )
    return [zones, depots, senders, parcels, scans, invoices, claims]
