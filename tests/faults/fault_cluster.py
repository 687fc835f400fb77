"""A local cluster with the faults that the scenarios combine."""

from __future__ import annotations

import contextlib
import json
import re
import shutil
import signal
import time
from collections.abc import Collection, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from tests.cluster.harness import TWINLEAF, Cluster, query, run_program, wait_until
from tests.faults.disk import Disk
from tests.faults.network import Network

RECOVERY_TIMEOUT_SECONDS = 90
DISK_BYTES_PER_NODE = 512 << 20


class FaultCluster(Cluster):
    """Without a `network`, there are no faults of links or disks."""

    def __init__(self, directory: Path, base_port: int, network: Network | None, **options: Any):
        super().__init__(directory, base_port, **options)
        self.network = network
        self.aggregators: list[str] = []
        self.leaves: list[str] = []
        self._node_ports: dict[str, int] = {}

    @property
    def nodes(self) -> list[str]:
        return self.aggregators + self.leaves

    def start(self) -> None:
        super().start()
        for node in self.get_status()["nodes"]:
            (self.leaves if node["role"] == "leaf" else self.aggregators).append(node["name"])
            self._node_ports[node["name"]] = int(node["address"].rpartition(":")[2])
        if self.network:
            # Each node needs its own group id, which `cluster start` cannot give it.
            self.stop()
            self.network.track_nodes(self._node_ports.values())
            self.start_nodes(self.nodes)
        self.wait_until_healthy()

    def start_node(self, name: str) -> None:
        group = self._node_ports[name] if self.network else None
        run_program(TWINLEAF, "cluster", "start-node", "--dir", self.directory, name, group=group)

    def start_nodes(self, names: Collection[str]) -> None:
        with ThreadPoolExecutor(len(names)) as pool:
            list(pool.map(self.start_node, names))

    def get_start_time(self, name: str) -> float:
        """Returns when the node's process was launched, on the monotonic clock."""
        age_seconds = time.time() - (self.directory / f"{name}.pid").stat().st_mtime
        return time.monotonic() - age_seconds

    def kill_nodes(self, names: Collection[str]) -> None:
        """Freezes all nodes first, so that none outlives another."""
        self.freeze(names)
        for name in names:
            self.signal_node(name, signal.SIGKILL)
        wait_until(lambda: not self.find_running(names), f"{len(names)} nodes to exit")

    def find_running(self, names: Iterable[str]) -> list[str]:
        def is_running(name: str) -> bool:
            process = Path(f"/proc/{self.get_pid(name)}")
            try:
                return len(list((process / "task").iterdir())) > 1 or any(
                    (process / "fd").iterdir()
                )
            except OSError:
                return False

        return [name for name in names if is_running(name)]

    def freeze(self, names: Iterable[str]) -> None:
        for name in names:
            self.signal_node(name, signal.SIGSTOP)

    def resume(self, names: Iterable[str]) -> None:
        for name in names:
            self.signal_node(name, signal.SIGCONT)

    def cut(self, senders: Collection[str], receivers: Collection[str], both_ways: bool) -> None:
        assert self.network
        ports = self._node_ports
        links = {(ports[a], ports[b]) for a in senders for b in receivers if a != b}
        self.network.drop(links | {(b, a) for a, b in links} if both_ways else links)

    def isolate(self, names: Collection[str]) -> None:
        """Cuts all links between `names` and the other nodes. Clients still reach every node."""
        self.cut(names, [name for name in self.nodes if name not in names], both_ways=True)

    def reset_links(self, names: Collection[str], peers: Collection[str]) -> None:
        """Makes `names` and `peers` look to each other as if their processes had exited."""
        assert self.network
        links = {(self._node_ports[a], self._node_ports[b]) for a in names for b in peers}
        self.network.reset(links | {(b, a) for a, b in links})

    def heal(self) -> None:
        if self.network:
            self.network.heal()

    def save_disk(self, name: str) -> None:
        """Copies the data directory of a stopped or frozen node."""
        run_program("cp", "-a", self.directory / name, self.directory / f"{name}.old")

    def restore_disk(self, name: str) -> None:
        shutil.rmtree(self.directory / name)
        (self.directory / f"{name}.old").rename(self.directory / name)

    @contextlib.contextmanager
    def share_backup_directory(self) -> Iterator[None]:
        shared_directory = self.directory / "shared-backups"
        shared_directory.mkdir()
        links = [self.directory / name / "backups" for name in self.aggregators]
        for link in links:
            shutil.rmtree(link, ignore_errors=True)
            link.symlink_to(shared_directory)
        yield
        for link in links:
            link.unlink()
        shutil.rmtree(shared_directory)

    @contextlib.contextmanager
    def limit_witness_logs(self, limit_bytes: int) -> Iterator[None]:
        """Restarts all nodes with that --witness-log-limit, and afterwards with their usual one."""
        layout_path = self.directory / "cluster.json"
        usual_layout = json.loads(layout_path.read_text())

        def restart_with_layout(layout: dict[str, Any]) -> None:
            self.kill_nodes(self.nodes)
            layout_path.write_text(json.dumps(layout))
            self.start_nodes(self.nodes)
            self.wait_until_healthy()

        restart_with_layout({**usual_layout, "witness_log_limit": limit_bytes})
        yield
        restart_with_layout(usual_layout)

    @contextlib.contextmanager
    def use_separate_disk(self, names: Collection[str]) -> Iterator[Disk]:
        """Restarts the nodes on one new disk, and afterwards on their usual one."""
        assert self.network
        disk = Disk(self.directory / "disk", DISK_BYTES_PER_NODE * len(names))
        self.kill_nodes(names)
        for name in names:
            shutil.move(self.directory / name, disk.directory)
            (self.directory / name).symlink_to(disk.directory / name)
        run_program("sync", "--file-system", disk.directory)
        self.start_nodes(names)
        self.wait_until_healthy()
        yield disk
        self.kill_nodes(names)
        for name in names:
            (self.directory / name).unlink()
            shutil.move(disk.directory / name, self.directory)
        disk.remove()
        self.start_nodes(names)
        self.wait_until_healthy()

    def get_mysql_port(self, aggregator: str) -> int:
        return self.mysql_ports[self.aggregators.index(aggregator)]

    def run_sql(self, aggregator: str, sql: str) -> list[tuple[Any, ...]]:
        with self.connect(self.aggregators.index(aggregator)) as connection:
            return query(connection, sql)

    def find_designated_clock_server(self) -> str:
        """Returns the aggregator with the lowest node id."""
        return min(
            self.aggregators,
            key=lambda name: re.findall(r"node (\w{16}) listens on ", self._read_log(name))[-1],
        )

    def is_clock_server(self, aggregator: str) -> bool:
        """Returns whether the aggregator's present process has logged a start, and then no stop."""
        log = self._read_log(aggregator)
        end_offset = max(log.rfind("cluster clock stops"), log.rfind(" listens on "))
        return log.rfind("cluster clock has started") > end_offset

    def wait_for_master(self) -> str:
        master = wait_until(self.find_master, "a master")
        assert master
        return master

    def wait_until_healthy(self) -> None:
        """Waits for a master, all nodes, two copies of each partition, and the failback."""

        def is_healthy() -> bool:
            status = self.get_status()
            nodes = {node["name"]: node for node in status["nodes"]}
            if stopped := [name for name, node in nodes.items() if not node["running"]]:
                raise RuntimeError(f"{stopped} exited; the logs are in {self.directory}")
            return (
                not status["unavailable_partition_count"]
                and not status["single_copy_partition_count"]
                and any(node.get("is_master") for node in nodes.values())
                and not any(node.get("is_down", True) for node in nodes.values())
                and all(
                    abs(node["primary_count"] - nodes[node["partner"]]["primary_count"]) <= 1
                    for node in nodes.values()
                    if node.get("partner")
                )
            )

        wait_until(is_healthy, "the cluster to become healthy", RECOVERY_TIMEOUT_SECONDS)

    def _read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text(errors="replace")
