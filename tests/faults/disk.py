"""An ext4 file system in a file, which can stall, fill up and lose power."""

from __future__ import annotations

import contextlib
import fcntl
import os
import struct
from collections.abc import Iterator
from pathlib import Path

from tests.cluster.harness import run_program

FIFREEZE = 0xC0045877
FITHAW = 0xC0045878
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


class Disk:
    """Mounted on `directory`, which it creates. Use it only after `enter_new_namespaces`."""

    def __init__(self, directory: Path, size_bytes: int):
        self.directory = directory
        self._image = directory.with_suffix(".image")
        directory.mkdir()
        with self._image.open("wb") as image:
            image.truncate(size_bytes)
        run_program("mkfs.ext4", "-q", "-m", "0", self._image)
        self.mount()

    def mount(self) -> None:
        run_program("mount", "-o", "loop", self._image, self.directory)

    def unmount(self) -> None:
        run_program("umount", self.directory)

    def remove(self) -> None:
        self.unmount()
        self._image.unlink()
        self.directory.rmdir()

    @contextlib.contextmanager
    def stall(self) -> Iterator[None]:
        """Blocks all writes."""
        self._send_request(FIFREEZE)
        try:
            yield
        finally:
            self._send_request(FITHAW)

    def limit_free_space(self, free_bytes: int) -> None:
        """Inside fill(), also takes the space above `free_bytes` that deletions have returned."""
        statistics = os.statvfs(self.directory)
        surplus_bytes = statistics.f_frsize * statistics.f_bavail - free_bytes
        if surplus_bytes > 0:
            with (self.directory / "filler").open("ab") as file:
                os.posix_fallocate(file.fileno(), file.tell(), surplus_bytes)

    @contextlib.contextmanager
    def fill(self, free_bytes: int = 0) -> Iterator[None]:
        """Takes all free space but `free_bytes`."""
        path = self.directory / "filler"
        path.touch()
        if free_bytes:
            self.limit_free_space(free_bytes)
        else:
            with path.open("wb") as file, contextlib.suppress(OSError):
                statistics = os.statvfs(self.directory)
                os.posix_fallocate(file.fileno(), 0, statistics.f_frsize * statistics.f_blocks)
        try:
            yield
        finally:
            path.unlink()

    def shut_down(self) -> None:
        """Fails all further I/O, and drops the data and metadata that were not synced."""
        self._send_request(EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH)

    def _send_request(self, request: int, argument: int = 0) -> None:
        descriptor = os.open(self.directory, os.O_RDONLY)
        try:
            # Without the mount, the request would go to the machine's own file system.
            if os.fstat(descriptor).st_dev == self._image.stat().st_dev:
                raise RuntimeError(f"{self._image} is not mounted on {self.directory}")
            fcntl.ioctl(descriptor, request, struct.pack("I", argument))
        finally:
            os.close(descriptor)
