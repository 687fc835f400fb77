"""Runs the marketplace on one pair of leaves whose data is ten times their memory limit.

It kills a leaf, offers fixed rates to the other one, and verifies the data. Run
`/usr/bin/python3 -m bench.larger_than_memory` from the repository's root.
"""

from __future__ import annotations

from bench.comparison.workloads import Stopwatch
from bench.file_cache import evict_files
from bench.marketplace_pair import MarketplacePair, create_parser, start_pair, summarize_run
from tests.cluster.harness import Marketplace


def measure_rate(pair: MarketplacePair, label: str, rate: int, seconds: int) -> None:
    stopwatch = Stopwatch(pair.system)
    report = Marketplace.finish_run(pair.start_run(rate, seconds))
    cpu = stopwatch.stop(sum(second["statement_count"] for second in report["timeline"]))
    print(f"{label}: {summarize_run(report)}, {cpu.cpu_microseconds:.0f} us", flush=True)


def main() -> None:
    parser = create_parser(__doc__)
    add = parser.add_argument
    add("--rates", type=int, nargs="*", default=[100_000], help="0 is a closed loop")
    add("--disk-rates", type=int, nargs="*", default=[60_000], help="with the files evicted")
    add("--duration", type=int, default=300, help="seconds at each rate")
    options = parser.parse_args()
    with start_pair(options) as pair:
        if options.rates or options.disk_rates:
            pair.system.kill_leaf()
        for rate in options.rates:
            measure_rate(pair, "cached files", rate, options.duration)
        with evict_files(pair.system.list_data_files):
            for rate in options.disk_rates:
                measure_rate(pair, "evicted files", rate, options.duration)


if __name__ == "__main__":
    main()
