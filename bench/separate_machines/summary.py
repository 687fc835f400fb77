"""Combines the records that all machines have written for one run."""

from __future__ import annotations

import itertools
import json
import re
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from bench.phase_report import print_report

Record = dict[str, Any]
# Indexes in a line of /proc/stat.
IDLE_FIELDS = (3, 4)


def get_quantile(values: Iterable[float], quantile: float) -> float:
    ordered = sorted(values)
    return ordered[int(quantile * (len(ordered) - 1))]


def format_spread(values: list[float]) -> str:
    return f"{statistics.median(values):.1f} (worst machine {max(values):.1f})"


def print_latencies(records: list[Record], reports: list[Record]) -> None:
    for kind in ("reads", "writes", "checkouts", "dashboards"):
        measured = [report[kind] for report in reports if report[kind]["count"]]
        if measured:
            p50, p99 = (
                format_spread([one[key] for one in measured]) for key in ("p50_ms", "p99_ms")
            )
            print(f"{kind}, ms: p50 {p50}, p99 {p99}")
    round_trips = [value for record in records for value in record["round_trip_milliseconds"]]
    print(
        f"bare round trip, ms: p50 {get_quantile(round_trips, 0.5)}, "
        f"p99 {get_quantile(round_trips, 0.99)}"
    )


def print_cpu_use(records: list[Record], statement_count: int) -> None:
    for role in ("aggregator", "leaf"):
        node_seconds: dict[str, float] = defaultdict(float)
        busy_percents = []
        for record in records:
            if record["is_aggregator"] != (role == "aggregator"):
                continue
            samples = record["cpu_samples"]
            for earlier, later in itertools.pairwise(sample["node_seconds"] for sample in samples):
                for name in later:
                    # The time of a restarted node begins at zero.
                    node_seconds[name] += max(0, later[name] - earlier[name])
            first, last = samples[0]["machine_ticks"], samples[-1]["machine_ticks"]
            idle_ticks = sum(last[field] - first[field] for field in IDLE_FIELDS)
            busy_percents.append(100 - 100 * idle_ticks / (sum(last) - sum(first)))
        busiest_name = max(node_seconds, key=node_seconds.__getitem__)
        busiest_cores = node_seconds[busiest_name] / records[0]["run"]["duration_seconds"]
        print(
            f"{role} CPU: {1e6 * sum(node_seconds.values()) / statement_count:.0f} us a statement; "
            f"{busiest_name} {busiest_cores:.2f} cores; "
            f"machines busy, %: {format_spread(busy_percents)}"
        )


def print_timeline(run: Record, reports: list[Record], step_seconds: int) -> None:
    print("second, statements/s, lowest second, read p99 of the median and worst machine, errors")
    for start in range(0, run["duration_seconds"], step_seconds):
        first = run["warmup_seconds"] + start
        timelines = [report["timeline"][first : first + step_seconds] for report in reports]
        rates = [
            sum(one["statement_count"] for one in second) for second in zip(*timelines, strict=True)
        ]
        p99s = [max(second["reads"]["p99_ms"] for second in timeline) for timeline in timelines]
        error_count = sum(
            sum(second["errors"].values()) for timeline in timelines for second in timeline
        )
        print(
            f"{start:4} {statistics.mean(rates):8.0f} {min(rates):8} "
            f"{statistics.median(p99s):6.0f} {max(p99s):6.0f} {error_count:6}"
        )


def print_errors(records: list[Record], errors: list[Record]) -> None:
    """Groups the errors by message, and by whether the partition that they name had a fault."""
    status = next(record["initial_status"] for record in records if "initial_status" in record)
    failed_names = {fault["node_name"] for record in records for fault in record["faults"]}
    pairs = [{leaf["name"] for leaf in pair} for pair in status["pairs"]]
    affected_names = {name for pair in pairs if pair & failed_names for name in pair}

    def classify_partition(match: re.Match[str]) -> str:
        is_affected = status["partitions"][int(match[1])][0] in affected_names
        return "partition (of a failed pair)" if is_affected else "partition (of a HEALTHY pair)"

    groups = defaultdict(list)
    for error in errors:
        message = re.sub(r"[Pp]artition (\d+)", classify_partition, error["message"])
        prefix = "dashboard: " if error["is_dashboard"] else ""
        groups[error["number"], prefix + re.sub(r"\d+", "N", message)].append(error)
    for (number, message), group in sorted(groups.items(), key=lambda item: -len(item[1])):
        seconds = Counter(
            int(one["unix_time"] - records[0]["run"]["start_unix_time"]) for one in group
        )
        p99 = 1000 * get_quantile((error["latency_seconds"] for error in group), 0.99)
        print(
            f"{len(group)} x {number} {message}; p99 {p99:.0f} ms; "
            f"by second {seconds.most_common(4)}"
        )


def print_summary(directory: Path, run_name: str, step_seconds: int) -> None:
    """Reads the files of `run_name` anywhere below `directory`."""
    records = [json.loads(path.read_text()) for path in directory.rglob(f"{run_name}-[0-9]*.json")]
    reports = [record["clients"] for record in records if record["clients"]]
    run = records[0]["run"]
    statement_count = sum(report["statement_count"] for report in reports)
    error_counts = sum((Counter(report["errors"]) for report in reports), Counter[str]())
    print(
        f"{len(records)} machines; offered {run['rate']:.0f}/s, served "
        f"{statement_count / run['duration_seconds']:.0f}/s; errors {dict(error_counts)}; "
        f"{sum(report['exit_code'] != 0 for report in reports)} failed load generators"
    )
    print_latencies(records, reports)
    print_cpu_use(records, statement_count)
    print_timeline(run, reports, step_seconds)
    paths = directory.rglob(f"{run_name}-[0-9]*.errors")
    print_errors(
        records, [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    )
    for event in (event for record in records for event in record.get("events", [])):
        second = event["time_microseconds"] / 1e6 - run["start_unix_time"]
        if second >= -run["warmup_seconds"]:
            print(f"{second:6.1f} s {event['kind']} {event['node']} {event['detail'][:60]}")
    round_trips = [value for record in records for value in record["round_trip_milliseconds"]]
    print_report(
        [record["phases"] for record in records],
        run["duration_seconds"],
        get_quantile(round_trips, 0.5),
    )
