"""Reads the resource use of server processes from /proc."""

import contextlib
import os
import re
from collections import Counter
from collections.abc import Iterable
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


def read_thread_nanoseconds(pids: Iterable[int]) -> Counter[str]:
    """Returns the CPU time of the running threads, by their name without its number."""
    times: Counter[str] = Counter()
    for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()):
        with contextlib.suppress(OSError):
            name = (task / "comm").read_text().rstrip("-0123456789\n")
            times[name] += int((task / "schedstat").read_text().split()[0])
    return times


def read_memory_bytes(pid: int, field: str) -> int:
    """Returns a field of /proc/PID/status or of /proc/PID/smaps_rollup, such as VmHWM or Pss."""
    text = "".join(Path(f"/proc/{pid}/{name}").read_text() for name in ("status", "smaps_rollup"))
    match = re.search(rf"^{field}:\s+(\d+) kB", text, re.M)
    assert match is not None
    return int(match[1]) * 1024
