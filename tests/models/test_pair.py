from pathlib import Path

import pytest

from tests.models.spin import count_violations

BOUNDS = ("MAX_EPOCH=3", "MAX_CRASHES=2", "MAX_WRITES=1")


def test_pair_protocol_is_safe(tmp_path: Path) -> None:
    assert count_violations("pair.pml", tmp_path, *BOUNDS) == 0


@pytest.mark.parametrize(
    "macro",
    [
        "NO_LEASE",
        "NO_EPOCH_CHECK",
        "NO_SYNC",
        "NO_IN_SYNC_RULE",
        "NO_RESTART_CHECK",
        "NO_ADMISSION_RULE",
        "NO_ROUTING_CHECK",
    ],
)
def test_each_safeguard_is_needed(tmp_path: Path, macro: str) -> None:
    assert count_violations("pair.pml", tmp_path, *BOUNDS, macro) > 0


def test_removed_aggregator_needs_the_wait_for_the_lease(tmp_path: Path) -> None:
    macros = ("MAX_EPOCH=3", "MAX_CRASHES=0", "REMOVES_AGGREGATOR")
    assert count_violations("pair.pml", tmp_path, *macros) == 0
    assert count_violations("pair.pml", tmp_path, *macros, "NO_REMOVAL_RULE") > 0
