"""Measures reads of cached, unlocked rows while the disk of a solo leaf and its witness stalls.

Other connections meanwhile run the marketplace and read uncached rows. The script fails if a cached
read fails or waits for the end of a stall. Run `/usr/bin/python3 -m bench.slow_disk` as root from
the repository's root.
"""

from __future__ import annotations

import argparse
import contextlib
import random
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pymysql

from bench.file_cache import evict_files
from tests.cluster.harness import Cluster, Marketplace, create_large_table, query
from tests.faults.disk import Disk
from tests.faults.namespaces import enter_new_namespaces

DISK_BYTES = 4 << 30
ROW_COUNT = 32
# A full row cache does not admit a row at its first read.
MIN_READ_COUNT = 20 * ROW_COUNT
READER_COUNT = 8
# After this time beyond a stall's duration, a read counts as waiting for the disk.
READ_TIMEOUT_SECONDS = 3


def time_reads(connection: pymysql.Connection, seconds: float) -> list[float]:
    """Reads all rows in turn for `seconds`, and returns the sorted latencies."""
    latencies: list[float] = []
    end_time = time.monotonic() + seconds
    while (start_time := time.monotonic()) < end_time or len(latencies) < MIN_READ_COUNT:
        key = len(latencies) % ROW_COUNT
        if (rows := query(connection, f"SELECT a FROM t WHERE id = {key}")) != [(key,)]:
            raise RuntimeError(f"row {key} has the values {rows}")
        latencies.append(time.monotonic() - start_time)
    return sorted(latencies)


def read_uncached_rows(cluster: Cluster, scale: int, stop: threading.Event) -> None:
    with cluster.connect(database="marketplace") as connection:
        while not stop.wait(0.01):
            key = random.randrange(scale * 10_000)
            with contextlib.suppress(pymysql.OperationalError):
                query(connection, f"SELECT * FROM order_lines WHERE customer_id = {key}")


def measure_stall(label: str, disk: Disk, connection: pymysql.Connection, seconds: float) -> bool:
    """Returns whether all reads have succeeded during the stall."""
    with ThreadPoolExecutor(1) as pool, disk.stall():
        reads = pool.submit(time_reads, connection, seconds)
        is_blocked = bool(wait([reads], seconds + READ_TIMEOUT_SECONDS).not_done)
    if is_blocked or reads.exception():
        print(f"{label}: {reads.exception() or 'a read has waited for the disk'}", flush=True)
        return False
    latencies = reads.result()
    p99, maximum = latencies[len(latencies) * 99 // 100] * 1000, latencies[-1] * 1000
    print(f"{label}: {len(latencies)} reads, p99 {p99:.1f} ms, max {maximum:.1f} ms", flush=True)
    return True


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--scale", type=int, default=10, help="of the marketplace")
    add("--rate", type=int, default=10_000, help="of the marketplace")
    add("--stalls", type=int, default=25, help="of each kind")
    add("--duration", type=float, default=0.4, help="seconds of a stall")
    add("--port", type=int, default=7000)
    add("--directory", default="/var/tmp", help="gets a temporary directory for the disk's image")
    options = parser.parse_args()
    enter_new_namespaces()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.directory)))
        # While the file system that holds its image stalls, a device completes no request.
        device = Disk(directory / "device", 2 * DISK_BYTES)
        stack.callback(device.remove)
        file_system = Disk(device.directory / "file-system", DISK_BYTES)
        stack.callback(file_system.remove)
        layout = {"aggregators": 1, "leaves": 2, "threads": 2}
        cluster = stack.enter_context(
            Cluster(file_system.directory / "data", options.port, memory_limit="128MiB", **layout)
        )
        marketplace = Marketplace(cluster, options.scale)
        marketplace.load()
        connection = stack.enter_context(cluster.connect(database="marketplace"))
        create_large_table(connection, ROW_COUNT)
        cluster.kill_node("leaf-1")
        cluster.wait_until_available()
        run = marketplace.start_run(f"--rate={options.rate}", "--duration=86400")
        stack.callback(marketplace.finish_run, run, interrupt=True)
        stack.enter_context(evict_files(lambda: cluster.directory.glob("leaf-0/*/rows/*.sst")))
        pool, stop = stack.enter_context(ThreadPoolExecutor(READER_COUNT)), threading.Event()
        stack.callback(stop.set)
        for _ in range(READER_COUNT):
            pool.submit(read_uncached_rows, cluster, options.scale, stop)
        results = []
        for label, disk in [("device", device), ("file system", file_system)] * options.stalls:
            query(connection, "UPDATE t SET filler = RAND()")  # Puts the rows in the memtable too.
            time_reads(connection, 0)
            results.append(measure_stall(f"a stalled {label}", disk, connection, options.duration))
            time.sleep(0 if results[-1] else options.duration)
    if not all(results):
        raise SystemExit(f"reads were held up in {results.count(False)} of {len(results)} stalls")


if __name__ == "__main__":
    main()
