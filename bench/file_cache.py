"""Keeps data files out of the operating system's cache, as if they exceeded the machine."""

import contextlib
import os
import threading
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

EVICTION_PERIOD_SECONDS = 0.5


@contextlib.contextmanager
def evict_files(list_paths: Callable[[], Iterable[Path]]) -> Iterator[None]:
    """Evicts the files twice a second while the body runs."""
    stop_event = threading.Event()

    def run_evictions() -> None:
        while not stop_event.is_set():
            for path in list_paths():
                with contextlib.suppress(FileNotFoundError), path.open() as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            stop_event.wait(EVICTION_PERIOD_SECONDS)

    thread = threading.Thread(target=run_evictions)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()
