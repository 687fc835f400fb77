"""Host names for the processes of this network and mount namespace. No packet leaves it."""

from __future__ import annotations

import contextlib
import socket
from collections.abc import Iterator
from pathlib import Path

from tests.cluster.harness import HOST, run_program
from tests.faults.fault_cluster import FaultCluster

DNS_PORT = 53


@contextlib.contextmanager
def use_mock_resolver(cluster: FaultCluster) -> Iterator[Path]:
    """Yields the hosts file. Any name that it lacks goes to a DNS server that never answers."""
    assert cluster.network
    with contextlib.ExitStack() as stack:
        stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind((HOST, DNS_PORT))
        for name, text in (("resolv.conf", f"nameserver {HOST}\n"), ("hosts", "")):
            (cluster.directory / name).write_text(text)
            run_program("mount", "--bind", cluster.directory / name, f"/etc/{name}")
            stack.callback(run_program, "umount", "--lazy", f"/etc/{name}")
        yield cluster.directory / "hosts"
