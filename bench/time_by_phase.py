"""Prints where the time of a running cluster's statements goes, under whatever load it has."""

from __future__ import annotations

import argparse
import json
import time
from pathlib import Path

from bench.phase_report import print_report, read_sample, subtract_samples
from tests.cluster.harness import HOST, TWINLEAF, run_program


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--dir", type=Path, help="of a local cluster; adds its threads' CPU time")
    source.add_argument("--http", nargs="+", metavar="HOST:PORT", help="of each aggregator")
    parser.add_argument("--duration", type=float, default=30, help="in seconds")
    options = parser.parse_args()
    if options.duration <= 0:
        parser.error(f"--duration is {options.duration}, expected a positive number")

    http_addresses = {address: address for address in options.http or ()}
    pids = {}
    if options.dir:
        status = run_program(TWINLEAF, "cluster", "status", f"--dir={options.dir}", "--json")
        for node in json.loads(status)["nodes"]:
            if node["running"]:
                pids[node["name"]] = node["pid"]
            if node["running"] and node["role"] == "aggregator":
                http_addresses[node["name"]] = f"{HOST}:{node['http_port']}"

    start_time = time.monotonic()
    first_sample = read_sample(http_addresses, pids)
    if silent_names := sorted(http_addresses.keys() - first_sample["aggregators"].keys()):
        raise SystemExit(f"no answer to /phases.json from {', '.join(silent_names)}")
    time.sleep(options.duration)
    seconds = time.monotonic() - start_time
    try:
        print_report([subtract_samples(read_sample(http_addresses, pids), first_sample)], seconds)
    except ValueError as error:
        raise SystemExit(error) from error


if __name__ == "__main__":
    main()
