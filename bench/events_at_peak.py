"""Measures the marketplace's latency while a leaf fails and returns, and during maintenance.

For each event it lists the seconds, counted from the event's start, in which a p99 was over its
limit or a statement failed. Run `/usr/bin/python3 -m bench.events_at_peak` from the repository's
root.
"""

from __future__ import annotations

import itertools
import time
from collections.abc import Callable
from typing import Any

from bench.comparison.workloads import is_within_limits
from bench.marketplace_pair import (
    SURVIVOR,
    TIMEOUT_SECONDS,
    VICTIM,
    MarketplacePair,
    create_parser,
    start_pair,
    summarize_run,
)
from tests.cluster.harness import Marketplace, wait_until


def restart_victim(pair: MarketplacePair) -> None:
    with pair.use_cores_of(VICTIM):
        pair.cluster.start_node(VICTIM)
    pair.cluster.wait_until_redundant(TIMEOUT_SECONDS)


def kill_victim(pair: MarketplacePair) -> None:
    pair.cluster.kill_node(VICTIM)
    pair.cluster.wait_until_available()


def rebuild_victim(pair: MarketplacePair) -> None:
    pair.cluster.erase_node(VICTIM)
    restart_victim(pair)


def wait_for_failback(pair: MarketplacePair) -> None:
    def is_balanced() -> bool:
        return len({pair.cluster.get_node(n)["primary_count"] for n in (VICTIM, SURVIVOR)}) == 1

    wait_until(is_balanced, "the failback", TIMEOUT_SECONDS)


def restart_survivor(pair: MarketplacePair) -> None:
    # Of three voters, one that is down and one that has restarted leave no quorum.
    wait_until(lambda: not pair.cluster.get_node(VICTIM)["is_voter"], "the removal of a voter")
    pair.cluster.kill_node(SURVIVOR)
    with pair.use_cores_of(SURVIVOR):
        pair.cluster.start_node(SURVIVOR)
    pair.cluster.wait_until_available()


def build_index(pair: MarketplacePair) -> None:
    pair.system.run_sql("CREATE INDEX payments_by_amount ON payments (amount)", "marketplace")
    pair.system.run_sql("DROP INDEX payments_by_amount ON payments", "marketplace")


def back_up_database(pair: MarketplacePair) -> None:
    pair.system.run_sql(f"BACKUP DATABASE marketplace TO 'peak-{time.time_ns()}'")


EVENTS: dict[str, Callable[[MarketplacePair], None]] = {
    "kill": kill_victim,
    "rebuild": rebuild_victim,
    "restart": restart_victim,
    "failback": wait_for_failback,
    "solo-restart": restart_survivor,
    "index": build_index,
    "backup": back_up_database,
}
DEFAULT_EVENTS = ["kill", "rebuild", "failback", "kill", "solo-restart", "restart", "failback"]


def describe_seconds(timeline: list[dict[str, Any]]) -> str:
    ranges = []
    for is_within, group in itertools.groupby(
        range(len(timeline)), lambda index: is_within_limits(timeline[index])
    ):
        indexes = list(group)
        if not is_within:
            ranges.append(f"{indexes[0]}-{indexes[-1] + 1}")
    read, write = (max(s[kind]["p99_ms"] for s in timeline) for kind in ("reads", "writes"))
    error_count = sum(sum(second["errors"].values()) for second in timeline)
    return (
        f"over the limits in [{', '.join(ranges)}] of {len(timeline)} s; "
        f"the worst p99 is {read:.1f}/{write:.1f} ms; {error_count} errors"
    )


def main() -> None:
    parser = create_parser(__doc__)
    add = parser.add_argument
    add("--rate", type=int, default=100_000)
    add("--events", nargs="+", choices=EVENTS, default=DEFAULT_EVENTS)
    add("--pause", type=int, default=15, help="seconds after an event, except before a failback")
    add("--victim-cores", type=int, default=5, help="stand for the machine of the leaf that fails")
    options = parser.parse_args()
    with start_pair(options, options.victim_cores) as pair:
        for prepare in (kill_victim, restart_victim, wait_for_failback):
            prepare(pair)  # Moves the victim to its own cores.
        run = pair.start_run(options.rate, TIMEOUT_SECONDS)
        start_times, durations = [], []
        try:
            for index, name in enumerate(options.events):
                if name != "failback":
                    time.sleep(options.pause if index else options.warmup)
                start_times.append(time.time())
                EVENTS[name](pair)
                durations.append(time.time() - start_times[-1])
            time.sleep(options.pause)
        finally:
            report = Marketplace.finish_run(run, interrupt=True)
        timeline = report["timeline"]
        bounds = [*(int(t - report["start_unix_time"]) for t in start_times), len(timeline)]
        for index, name in enumerate(options.events):
            seconds = timeline[bounds[index] : max(bounds[index] + 1, bounds[index + 1])]
            print(f"{name} took {durations[index]:.1f} s: {describe_seconds(seconds)}")
        print(f"the whole run: {summarize_run(report)}", flush=True)


if __name__ == "__main__":
    main()
