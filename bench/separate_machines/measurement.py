"""One machine's part of a run: clients, faults, CPU samples and bare network round trips."""

from __future__ import annotations

import contextlib
import itertools
import json
import signal
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from bench.phase_report import Sample, subtract_samples
from bench.separate_machines.machine import Machine

PROBE_PERIOD_SECONDS = 0.02
# Whether the packet is a reply, and the monotonic time at which its request was sent.
PROBE_FORMAT = struct.Struct("?d")


@dataclass(frozen=True)
class Fault:
    """Kills or stops a node at `start_second` of the run, and resumes it at `end_second`."""

    action: str
    node_name: str
    start_second: float
    end_second: float

    @staticmethod
    def parse(text: str) -> Fault:
        action, node_name, start_second, end_second = text.split(":")
        if action not in ("kill", "stop"):
            raise ValueError(f"action is '{action}', expected 'kill' or 'stop'")
        return Fault(action, node_name, float(start_second), float(end_second))


@dataclass(frozen=True)
class Run:
    """The rates and the connection count are those of the whole cluster."""

    name: str
    start_unix_time: float  # The end of the warm-up.
    warmup_seconds: int
    duration_seconds: int
    rate: float
    connection_count: int
    faults: list[Fault]
    client_arguments: list[str]

    def sleep_until(self, second: float) -> None:
        time.sleep(max(0, self.start_unix_time + second - time.time()))


def inject_fault(machine: Machine, run: Run, fault: Fault) -> Fault | None:
    """Returns the fault with its actual node, unless that node is on another machine."""
    run.sleep_until(fault.start_second - 2)
    name = fault.node_name
    if name == "master" and machine.is_master():
        name = machine.node_names[0]
    if name not in machine.node_names:
        return None
    run.sleep_until(fault.start_second)
    machine.signal_node(name, signal.SIGKILL if fault.action == "kill" else signal.SIGSTOP)
    run.sleep_until(fault.end_second)
    if fault.action == "kill":
        machine.start_node(name)
    else:
        machine.signal_node(name, signal.SIGCONT)
    return Fault(fault.action, name, fault.start_second, fault.end_second)


def measure_round_trips(machine: Machine, run: Run) -> list[float]:
    """Echoes UDP probes. An aggregator's machine also probes the leaves' machines in turn."""
    peers = itertools.cycle(machine.hosts[machine.aggregator_count :])
    milliseconds = []
    with socket.socket(type=socket.SOCK_DGRAM) as endpoint:
        endpoint.bind((machine.host, machine.base_port))
        endpoint.settimeout(PROBE_PERIOD_SECONDS)
        run.sleep_until(0)
        next_probe_time = 0.0
        while time.time() < run.start_unix_time + run.duration_seconds:
            if machine.is_aggregator and (now := time.monotonic()) >= next_probe_time:
                next_probe_time = now + PROBE_PERIOD_SECONDS
                endpoint.sendto(PROBE_FORMAT.pack(False, now), (next(peers), machine.base_port))
            with contextlib.suppress(TimeoutError):
                packet, sender = endpoint.recvfrom(PROBE_FORMAT.size)
                is_reply, send_time = PROBE_FORMAT.unpack(packet)
                if is_reply:
                    milliseconds.append(round(1000 * (time.monotonic() - send_time), 2))
                else:
                    endpoint.sendto(PROBE_FORMAT.pack(True, send_time), sender)
    return milliseconds


def sample_cpu(machine: Machine, run: Run) -> list[dict[str, Any]]:
    """Returns the cumulative CPU time of each node, and the machine's ticks, for each second."""
    samples = []
    for second in range(run.duration_seconds + 1):
        run.sleep_until(second)
        ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
        samples.append({"node_seconds": machine.read_node_cpu_seconds(), "machine_ticks": ticks})
    return samples


def measure_phases(machine: Machine, run: Run) -> Sample:
    run.sleep_until(0)
    first_sample = machine.read_phase_sample()
    run.sleep_until(run.duration_seconds)
    return subtract_samples(machine.read_phase_sample(), first_sample)


def run_clients(machine: Machine, run: Run) -> dict[str, Any] | None:
    """Returns the report of this machine's clients. Those of machine 0 request the dashboards."""
    if not machine.is_aggregator:
        return None
    prefix = machine.output_directory / f"{run.name}-{machine.index}"
    command = machine.make_client_command(
        "run",
        "--json",
        f"--start-time={run.start_unix_time - run.warmup_seconds}",
        f"--warmup={run.warmup_seconds}",
        f"--duration={run.duration_seconds}",
        f"--rate={run.rate / machine.aggregator_count}",
        f"--connections={run.connection_count // machine.aggregator_count}",
        f"--dashboard-rate={int(machine.index == 0)}",
        f"--error-log={prefix}.errors",
        *run.client_arguments,
    )
    # Wrong answers fail the program, but its report is still needed.
    result = subprocess.run(command, stdout=subprocess.PIPE, check=False)
    if not result.stdout:
        raise RuntimeError(f"twinleaf-bench exited with {result.returncode} and without a report")
    return dict(json.loads(result.stdout), exit_code=result.returncode)


def record_run(machine: Machine, run: Run) -> None:
    """Performs this machine's part of `run`, and writes NAME-INDEX.json."""
    record: dict[str, Any] = {"run": asdict(run), "is_aggregator": machine.is_aggregator}
    if machine.index == 0:
        record["initial_status"] = machine.fetch_status()
    with ThreadPoolExecutor(3 + len(run.faults)) as executor:
        faults = [executor.submit(inject_fault, machine, run, fault) for fault in run.faults]
        round_trips = executor.submit(measure_round_trips, machine, run)
        cpu_samples = executor.submit(sample_cpu, machine, run)
        phases = executor.submit(measure_phases, machine, run)
        record["clients"] = run_clients(machine, run)
    record["faults"] = [asdict(fault) for future in faults if (fault := future.result())]
    record["round_trip_milliseconds"] = round_trips.result()
    record["cpu_samples"] = cpu_samples.result()
    record["phases"] = phases.result()
    if machine.index == 0:
        with contextlib.suppress(OSError):
            record["events"] = machine.fetch_status()["events"]
    (machine.output_directory / f"{run.name}-{machine.index}.json").write_text(json.dumps(record))
