"""Reads the resource use of server processes from /proc."""

import contextlib
import os
import re
from pathlib import Path


def read_cpu_seconds(pid: int) -> float:
    """Returns the CPU time of a process and of all its children, running or reaped."""
    children_path = Path(f"/proc/{pid}/task/{pid}/children")
    try:
        while True:
            children = children_path.read_text().split()
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            own_seconds = sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")
            child_seconds = sum(read_cpu_seconds(int(child)) for child in children)
            # A child that was reaped meanwhile is missing from both sums, or is in both.
            if children_path.read_text().split() == children:
                return own_seconds + child_seconds
    except OSError:
        return 0


def read_memory_bytes(pid: int, field: str) -> int:
    """Returns a field of /proc/PID/status or of /proc/PID/smaps_rollup, such as VmHWM or Pss."""
    text = "".join(Path(f"/proc/{pid}/{name}").read_text() for name in ("status", "smaps_rollup"))
    match = re.search(rf"^{field}:\s+(\d+) kB", text, re.M)
    assert match is not None
    return int(match[1]) * 1024


def read_thread_cpu_seconds(pid: int) -> list[tuple[str, float]]:
    """Returns each thread's name and CPU time, which is exact also for a nearly idle thread."""
    threads = []
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            nanoseconds = int((task / "schedstat").read_text().split()[0])
            threads.append(((task / "comm").read_text().strip(), nanoseconds / 1e9))
    return threads
