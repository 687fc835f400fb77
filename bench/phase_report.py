"""Prints where the time of a run has gone, from the aggregators' /phases.json and from /proc."""

from __future__ import annotations

import contextlib
import json
import statistics
import urllib.request
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

# What read_sample() returns, or the difference of two of them. It can be stored as JSON.
Sample = dict[str, Any]

STATEMENT_CLASSES = ("read", "write", "commit")
ACTIVITIES = {
    "Computing": ("planning", "aggregator_execution", "leaf_execution"),
    "Sending": ("network", "client_wait"),
    "On disk": ("disk_read", "log_sync"),
    "Waiting in queues": ("aggregator_queue", "leaf_queue"),
    "Waiting for others": ("lock_wait", "replication", "cluster_wait"),
}
THREAD_KINDS = {"sql": "SQL thread", "shard": "Leaf thread"}
NAMED_NODE_COUNT = 3


@dataclass(frozen=True)
class Totals:
    """A number of statements or requests, and their microseconds in each phase."""

    count: float
    microseconds: dict[str, float]

    @staticmethod
    def sum_rows(rows: Iterable[Sequence[float]], phases: Sequence[str]) -> Totals:
        """Each of `rows` has a count, and then the microseconds of each of `phases`."""
        count, *microseconds = map(sum, zip(*rows, [0] * (1 + len(phases)), strict=True))
        return Totals(count, dict(zip(phases, microseconds, strict=True)))

    def get_mean_milliseconds(self, phases: Iterable[str] | None = None) -> float:
        total = sum(self.microseconds[phase] for phase in phases or self.microseconds)
        return total / 1000 / self.count if self.count else 0


def fetch_json(url: str) -> dict[str, Any]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, timeout=10) as response:
        return dict(json.load(response))


def read_thread_nanoseconds(pid: int) -> dict[str, list[int]]:
    """Returns how long each thread of THREAD_KINDS has run, and has waited for a core."""
    threads = {}
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            name = (task / "comm").read_text().strip()
            if name.partition("-")[0] in THREAD_KINDS:
                threads[name] = list(map(int, (task / "schedstat").read_text().split()[:2]))
    return threads


def read_sample(http_addresses: Mapping[str, str], pids: Mapping[str, int]) -> Sample:
    """Reads the counters of aggregators and of local nodes. It omits those that do not answer."""
    aggregators = {}
    for name, address in http_addresses.items():
        with contextlib.suppress(OSError):
            aggregators[name] = fetch_json(f"http://{address}/phases.json")
    threads = {
        f"{node_name} {thread_name}": nanoseconds
        for node_name, pid in pids.items()
        for thread_name, nanoseconds in read_thread_nanoseconds(pid).items()
    }
    return {"aggregators": aggregators, "threads": threads}


def subtract_rows(
    later: Sequence[Sequence[int]], earlier: Sequence[Sequence[int]]
) -> list[list[int]]:
    """If a counter has decreased, its node has restarted, and `later` is the whole difference."""
    differences = [
        [new - old for new, old in zip(*rows, strict=True)]
        for rows in zip(later, earlier, strict=False)
    ]
    is_continued = differences and all(min(row) >= 0 for row in differences)
    return differences if is_continued else [list(row) for row in later]


def subtract_named_rows(
    later: Mapping[str, list[int]], earlier: Mapping[str, list[int]]
) -> dict[str, list[int]]:
    return {
        name: subtract_rows([row], [earlier[name]] if name in earlier else [])[0]
        for name, row in later.items()
    }


def subtract_samples(later: Sample, earlier: Sample) -> Sample:
    aggregators = {}
    for name, report in later["aggregators"].items():
        old = earlier["aggregators"].get(name, {"statements": {}, "leaves": {}})
        aggregators[name] = {
            "phases": report["phases"],
            "statements": {
                kind: subtract_rows(buckets, old["statements"].get(kind, []))
                for kind, buckets in report["statements"].items()
            },
            "leaves": subtract_named_rows(report["leaves"], old["leaves"]),
        }
    threads = subtract_named_rows(later["threads"], earlier["threads"])
    return {"aggregators": aggregators, "threads": threads}


def select_ranks(buckets: Sequence[Totals], first: float, last: float) -> Totals:
    """Returns the statements between two quantiles. A bucket that is cut counts in proportion."""
    total_count = sum(bucket.count for bucket in buckets)
    rows = []
    start = 0.0
    for bucket in buckets:
        count = min(start + bucket.count, last * total_count) - max(start, first * total_count)
        if count > 0:
            rows.append([count, *(t * count / bucket.count for t in bucket.microseconds.values())])
        start += bucket.count
    return Totals.sum_rows(rows, list(buckets[0].microseconds))


def print_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    print(f"\n| {' | '.join(header)} |\n{'|---' * len(header)}|")
    for row in rows:
        print(f"| {' | '.join(row)} |")


def format_milliseconds(milliseconds: float) -> str:
    return f"{milliseconds:.3f}" if milliseconds < 10 else f"{milliseconds:.1f}"


def print_statement_phases(buckets_by_class: Mapping[str, Sequence[Totals]]) -> None:
    columns = {
        f"{kind.capitalize()}: {label}": select_ranks(buckets, first, last)
        for kind, buckets in buckets_by_class.items()
        for label, first, last in (("typical", 0.45, 0.55), ("slowest 1%", 0.99, 1))
    }

    def format_row(label: str, phases: Iterable[str]) -> list[str]:
        means = (totals.get_mean_milliseconds(phases) for totals in columns.values())
        return [label, *map(format_milliseconds, means)]

    all_phases = list(next(iter(columns.values())).microseconds)
    rows = [
        format_row(phase, [phase])
        for phase in all_phases
        if any(totals.microseconds[phase] for totals in columns.values())
    ]
    print_table(["Phase, ms", *columns], [*rows, format_row("**Total**", all_phases)])


def print_activities(
    buckets_by_class: Mapping[str, Sequence[Totals]], seconds: float, round_trip_ms: float | None
) -> None:
    columns = [select_ranks(buckets, 0, 0.9) for buckets in buckets_by_class.values()]
    rates = (sum(bucket.count for bucket in one) / seconds for one in buckets_by_class.values())
    rows = [
        ["Statements/s, of all", *(f"{rate:.0f}" for rate in rates)],
        ["Mean, ms", *(format_milliseconds(one.get_mean_milliseconds()) for one in columns)],
    ]
    if round_trip_ms is not None:
        limits = (
            one.get_mean_milliseconds(ACTIVITIES["Computing"]) + round_trip_ms for one in columns
        )
        label = "Limit without syncs: computing and one bare round trip, ms"
        rows.append([label, *map(format_milliseconds, limits)])
    for activity, phases in ACTIVITIES.items():
        shares = (
            one.get_mean_milliseconds(phases) / one.get_mean_milliseconds() for one in columns
        )
        rows.append([f"{activity}, %", *(f"{100 * share:.0f}" for share in shares)])
    print_table(["The fastest 90%", *map(str.capitalize, buckets_by_class)], rows)


def format_node_spread(label: str, values: Mapping[str, float], precision: int) -> list[str]:
    ordered = sorted(values.values())
    figures = (
        statistics.median(ordered),
        ordered[int(0.9 * (len(ordered) - 1) + 0.5)],
        ordered[-1],
    )
    last_name = max(values, key=values.__getitem__)
    return [label, *(f"{figure:.{precision}f}" for figure in figures), last_name]


def list_spread_rows(label: str, nodes: Mapping[str, Totals], seconds: float) -> list[list[str]]:
    def compute_means(phases: Iterable[str] | None) -> dict[str, float]:
        return {name: totals.get_mean_milliseconds(phases) for name, totals in nodes.items()}

    rates = {name: totals.count / seconds for name, totals in nodes.items()}
    return [
        format_node_spread(f"**{label}**, each second", rates, 0),
        format_node_spread("Mean, ms", compute_means(None), 3),
        *(
            format_node_spread(phase, compute_means([phase]), 3)
            for phase in next(iter(nodes.values())).microseconds
            if max(compute_means([phase]).values()) >= 0.0005
        ),
    ]


def list_thread_rows(threads: Mapping[str, Sequence[int]], seconds: float) -> list[list[str]]:
    rows = []
    for prefix, label in THREAD_KINDS.items():
        for index, state in enumerate(("running", "waiting for a core")):
            percents = {
                name: nanoseconds[index] / 1e7 / seconds
                for name, nanoseconds in threads.items()
                if name.rpartition(" ")[2].startswith(prefix)
            }
            if percents:
                rows.append(format_node_spread(f"**{label}** {state}, %", percents, 0))
    return rows


def print_slowest_nodes(nodes: Mapping[str, Totals]) -> None:
    """Names the phase in which each of the slowest nodes differs most from the median node."""
    median_count = statistics.median(totals.count for totals in nodes.values())
    median_means = {
        phase: statistics.median(one.get_mean_milliseconds([phase]) for one in nodes.values())
        for phase in next(iter(nodes.values())).microseconds
    }
    names = sorted(nodes, key=lambda name: -nodes[name].get_mean_milliseconds())
    for name in names[: min(NAMED_NODE_COUNT, len(names) // 2)]:
        totals = nodes[name]
        excess, phase = max(
            (totals.get_mean_milliseconds([phase]) - mean, phase)
            for phase, mean in median_means.items()
        )
        print(
            f"- {name}: {format_milliseconds(totals.get_mean_milliseconds())} ms, with "
            f"{format_milliseconds(excess)} ms more {phase} than the median node, "
            f"at {totals.count / median_count:.2f} times its rate."
        )


def print_report(
    differences: Sequence[Sample], seconds: float, round_trip_ms: float | None = None
) -> None:
    """Prints Markdown tables. Each of `differences` covers `seconds` on other nodes."""
    reports = {name: one for sample in differences for name, one in sample["aggregators"].items()}
    if not reports:
        raise ValueError("no aggregator has reported its phases")
    phases = next(iter(reports.values()))["phases"]
    buckets_by_class = {}
    for kind in STATEMENT_CLASSES:
        rows_by_bucket = zip(*(one["statements"][kind] for one in reports.values()), strict=True)
        buckets = [Totals.sum_rows(rows, phases) for rows in rows_by_bucket]
        if any(bucket.count for bucket in buckets):
            buckets_by_class[kind] = buckets
    if not buckets_by_class:
        raise ValueError("the aggregators have run no read, write or commit")
    print_statement_phases(buckets_by_class)
    print_activities(buckets_by_class, seconds, round_trip_ms)

    aggregator_rows = {
        name: [row for kind in STATEMENT_CLASSES for row in report["statements"][kind]]
        for name, report in reports.items()
    }
    leaf_rows = defaultdict(list)
    for report in reports.values():
        for name, row in report["leaves"].items():
            leaf_rows[name].append(row)
    tiers = {}
    for label, rows_by_node in (
        ("Statements of an aggregator", aggregator_rows),
        ("Round trips to a leaf", leaf_rows),
    ):
        nodes = {name: Totals.sum_rows(rows, phases) for name, rows in rows_by_node.items()}
        if busy_nodes := {name: totals for name, totals in nodes.items() if totals.count}:
            tiers[label] = busy_nodes
    threads = {name: one for sample in differences for name, one in sample["threads"].items()}
    print_table(
        ["Across the nodes", "Median", "90%", "Last", "The last one"],
        [
            *(row for tier in tiers.items() for row in list_spread_rows(*tier, seconds)),
            *list_thread_rows(threads, seconds),
        ],
    )
    print("\nWhy the last ones were last:")
    for nodes in tiers.values():
        print_slowest_nodes(nodes)
