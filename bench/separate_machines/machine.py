"""The nodes of one machine of a cluster whose machines all have the same options."""

from __future__ import annotations

import contextlib
import os
import secrets
import signal
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from bench.phase_report import Sample, fetch_json, read_sample
from bench.process_statistics import read_cpu_seconds
from tests.cluster.harness import TWINLEAF, TWINLEAF_BENCH, run_program, wait_until

PARTITIONS_PER_LEAF = 16


def create_credentials(directory: Path) -> None:
    directory.mkdir(mode=0o700, parents=True)
    for name in ("secret", "root-password"):
        (directory / name).write_text(secrets.token_hex(16))
    run_program(
        *("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"),
        *("-nodes", "-subj", "/CN=twinleaf", "-keyout", directory / "server.key"),
        *("-out", directory / "server.pem"),
    )


@dataclass(frozen=True)
class Machine:
    """Runs one aggregator if `index` is below `aggregator_count`, and otherwise some leaves."""

    index: int
    hosts: list[str]
    aggregator_count: int
    aggregator_thread_count: int
    leaves_per_machine: int
    memory_limit: str
    base_port: int
    credentials_directory: Path
    data_directory: Path
    output_directory: Path

    @property
    def host(self) -> str:
        return self.hosts[self.index]

    @property
    def is_aggregator(self) -> bool:
        return self.index < self.aggregator_count

    @property
    def http_address(self) -> str:
        return f"{self.host}:{self.base_port + 1}"

    @property
    def mysql_addresses(self) -> list[str]:
        return [f"{host}:{self.base_port}" for host in self.hosts[: self.aggregator_count]]

    @property
    def node_names(self) -> list[str]:
        if self.is_aggregator:
            return [f"aggregator-{self.index}"]
        first_index = (self.index - self.aggregator_count) * self.leaves_per_machine
        return [f"leaf-{first_index + i}" for i in range(self.leaves_per_machine)]

    def start_nodes(self) -> None:
        """Creates the cluster on machine 0, and waits there until all partitions are healthy."""
        self.output_directory.mkdir(parents=True, exist_ok=True)
        self.data_directory.mkdir(parents=True, exist_ok=True)
        leaf_count = (len(self.hosts) - self.aggregator_count) * self.leaves_per_machine
        if self.index == 0:
            run_program(
                TWINLEAF,
                "init",
                f"--data-dir={self.data_directory / self.node_names[0]}",
                f"--partitions={PARTITIONS_PER_LEAF * leaf_count}",
                f"--leaves={leaf_count}",
                f"--secret-file={self.credentials_directory}/secret",
                f"--root-password-file={self.credentials_directory}/root-password",
            )
        for name in self.node_names:
            self.start_node(name)
        if self.index == 0:
            wait_until(self.is_cluster_healthy, "a healthy cluster", timeout_seconds=180)

    def start_node(self, name: str) -> None:
        first_node_port = self.base_port + 2
        command = [
            TWINLEAF,
            "aggregator" if self.is_aggregator else "leaf",
            f"--name={name}",
            f"--data-dir={self.data_directory / name}",
            f"--listen={self.host}:{first_node_port + self.node_names.index(name)}",
            f"--secret-file={self.credentials_directory}/secret",
            f"--memory-limit={self.memory_limit}",
            f"--threads={self.aggregator_thread_count if self.is_aggregator else 1}",
            *(f"--join={host}:{first_node_port}" for host in self.hosts[:3]),
        ]
        if self.is_aggregator:
            command += [
                f"--mysql-listen={self.mysql_addresses[self.index]}",
                f"--http-listen={self.http_address}",
                f"--tls-certificate={self.credentials_directory}/server.pem",
                f"--tls-key={self.credentials_directory}/server.key",
                "--require-tls",
            ]
        with (self.output_directory / f"{name}.log").open("a") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        # Another thread reads the file during a restart.
        temporary_path = self.data_directory / f"{name}.new"
        temporary_path.write_text(str(process.pid))
        temporary_path.replace(self.data_directory / f"{name}.pid")

    def get_pid(self, name: str) -> int:
        return int((self.data_directory / f"{name}.pid").read_text())

    def signal_node(self, name: str, signal_number: int) -> None:
        """Does nothing if the node has exited, also if another process has its id now."""
        pid = self.get_pid(name)
        with contextlib.suppress(ProcessLookupError, FileNotFoundError):
            if f"={self.data_directory / name}\0" in Path(f"/proc/{pid}/cmdline").read_text():
                os.kill(pid, signal_number)

    def kill_nodes(self) -> None:
        for name in self.node_names:
            self.signal_node(name, signal.SIGKILL)

    def read_node_cpu_seconds(self) -> dict[str, float]:
        return {name: read_cpu_seconds(self.get_pid(name)) for name in self.node_names}

    def fetch_status(self) -> dict[str, Any]:
        """Returns the status page's data from this machine's aggregator."""
        return fetch_json(f"http://{self.http_address}/status.json")

    def read_phase_sample(self) -> Sample:
        http_addresses = {self.node_names[0]: self.http_address} if self.is_aggregator else {}
        return read_sample(http_addresses, {name: self.get_pid(name) for name in self.node_names})

    def is_cluster_healthy(self) -> bool:
        try:
            status = self.fetch_status()
        except OSError:
            return False
        return not (status["unavailable_partition_count"] or status["single_copy_partition_count"])

    def is_master(self) -> bool:
        return self.is_aggregator and any(
            node["is_master"] and node["name"] in self.node_names
            for node in self.fetch_status()["aggregators"]
        )

    def make_client_command(self, action: str, *arguments: str) -> list[str]:
        """Returns a command of twinleaf-bench that connects to this machine's aggregator."""
        return [
            *(TWINLEAF_BENCH, "marketplace", action),
            f"--tls-ca={self.credentials_directory}/server.pem",
            f"--hosts={self.mysql_addresses[self.index]}",
            f"--reconnect-hosts={','.join(self.mysql_addresses)}",
            f"--password={(self.credentials_directory / 'root-password').read_text()}",
            f"--ledger={self.data_directory}/ledger-{self.index}",
            f"--instance={self.index}",
            *arguments,
        ]
