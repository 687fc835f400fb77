"""Runs the marketplace on a cluster of separate machines, with TLS and with node failures.

The program controls only the machine on which it runs. Run each step on all machines at once, with
a tool such as pssh, and with the same options except --index. docs/performance.md has the steps.
For a rehearsal on one machine, use hosts such as 127.0.0.1 and 127.0.0.2. Unknown options are
passed to twinleaf-bench.
"""

from __future__ import annotations

import argparse
import subprocess
from pathlib import Path

from bench.separate_machines.machine import Machine, create_credentials
from bench.separate_machines.measurement import Fault, Run, record_run
from bench.separate_machines.summary import print_summary

STEPS = ("credentials", "start", "load", "run", "verify", "kill", "summarize")


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("step", choices=STEPS)
    parser.add_argument("--hosts", default="", help="comma-separated; the aggregators' are first")
    parser.add_argument("--index", type=int, default=0, help="of this machine in --hosts")
    parser.add_argument("--aggregators", type=int, default=40)
    parser.add_argument("--aggregator-threads", type=int, default=3)
    parser.add_argument("--leaves-per-machine", type=int, default=5)
    parser.add_argument("--memory-limit", default="2GiB", help="of each node")
    parser.add_argument("--port", type=int, default=7000, help="the first port of each machine")
    parser.add_argument("--credentials-directory", type=Path, default=Path("build/credentials"))
    parser.add_argument("--data-directory", type=Path, default=Path("/var/tmp/twinleaf-machine"))
    parser.add_argument("--output-directory", type=Path, default=Path("build/separate-machines"))
    parser.add_argument("--name", default="run", help="the prefix of a run's output files")
    parser.add_argument(
        "--start-time", type=float, help="the Unix time at which the warm-up starts"
    )
    parser.add_argument("--warmup", type=int, default=10)
    parser.add_argument("--duration", type=int, default=300)
    parser.add_argument("--rate", type=float, default=1_200_000)
    parser.add_argument("--connections", type=int, default=100_000)
    parser.add_argument(
        "--faults",
        type=Fault.parse,
        nargs="*",
        default=[],
        metavar="ACTION:NODE:START:END",
        help="such as stop:leaf-3:30:34 or kill:master:60:90, in seconds after the warm-up",
    )
    parser.add_argument("--step-seconds", type=int, default=10, help="of the summary's timeline")
    options, client_arguments = parser.parse_known_args()
    if options.step == "run" and options.start_time is None:
        parser.error("the step 'run' needs --start-time")
    if options.step not in ("credentials", "summarize") and not options.hosts:
        parser.error(f"the step '{options.step}' needs --hosts")
    return options, client_arguments


def main() -> None:
    options, client_arguments = parse_arguments()
    machine = Machine(
        index=options.index,
        hosts=options.hosts.split(","),
        aggregator_count=options.aggregators,
        aggregator_thread_count=options.aggregator_threads,
        leaves_per_machine=options.leaves_per_machine,
        memory_limit=options.memory_limit,
        base_port=options.port,
        credentials_directory=options.credentials_directory,
        data_directory=options.data_directory,
        output_directory=options.output_directory,
    )
    match options.step:
        case "credentials":
            create_credentials(options.credentials_directory)
        case "start":
            machine.start_nodes()
        case "load" | "verify":
            if machine.index < (1 if options.step == "load" else machine.aggregator_count):
                command = machine.make_client_command(options.step, *client_arguments)
                raise SystemExit(subprocess.call(command))
        case "run":
            run = Run(
                name=options.name,
                start_unix_time=options.start_time + options.warmup,
                warmup_seconds=options.warmup,
                duration_seconds=options.duration,
                rate=options.rate,
                connection_count=options.connections,
                faults=options.faults,
                client_arguments=client_arguments,
            )
            record_run(machine, run)
        case "kill":
            machine.kill_nodes()
        case "summarize":
            print_summary(options.output_directory, options.name, options.step_seconds)


if __name__ == "__main__":
    main()
