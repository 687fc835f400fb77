"""Compares the copies of each partition after a scenario."""

from __future__ import annotations

import re
import shutil
from collections.abc import Iterable, Iterator
from pathlib import Path

from tests.faults.history import Violation

SAVED_COPY_PATTERN = re.compile(r"([^\s:]+): \d+ rows [^;]*, saved to ([^;]+)")


def check_replicas(rows: Iterable[tuple], output_directory: Path) -> Iterator[Violation]:
    """Checks the rows of CHECK REPLICAS, which has waited for the copies that were catching up.

    The files in which the leaves have saved different copies are copied to `output_directory`,
    because a later scenario can erase a leaf's disk.
    """
    for partition_id, result, detail in rows:
        description = f"partition {partition_id}: {detail}"
        if result == "different":
            output_directory.mkdir(exist_ok=True)
            for leaf, path in SAVED_COPY_PATTERN.findall(detail):
                shutil.copy(path, output_directory / f"{leaf}-{Path(path).name}")
            yield Violation("copies differ", description)
        elif result == "single copy":
            yield Violation("single copy", description, is_safety=False)
        elif result != "equal":
            yield Violation("copies not compared", description, is_safety=False)
