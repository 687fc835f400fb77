from pathlib import Path

import pytest

from tests.models.spin import count_violations

# A complete search with the replacement of a witness is too long for the test suite.
SAME_WITNESSES = "REPLACES_WITNESS=0"
SAME_AGGREGATOR_BOOT = "RESTARTS_AGGREGATOR=0"


def test_restart_rule_is_safe(tmp_path: Path) -> None:
    assert count_violations("restart.pml", tmp_path, SAME_WITNESSES) == 0


@pytest.mark.parametrize(
    "macro",
    [
        "TRUST_SILENCE",
        "NO_VOTERS",
        "NO_WITNESS_WAIT",
        "NO_READ_QUORUM",
        "NO_SYNC_BEFORE_WITNESS",
        "NO_DROP_EPOCH",
        "NO_JOINT_QUORUM",
        "NO_RESTART_VERSION",
        "NO_PAUSED_AGGREGATOR",
        "NO_LINK_FENCE",
    ],
)
def test_each_safeguard_is_needed(tmp_path: Path, macro: str) -> None:
    bound = SAME_AGGREGATOR_BOOT if macro == "NO_JOINT_QUORUM" else SAME_WITNESSES
    assert count_violations("restart.pml", tmp_path, bound, macro) > 0


def test_two_disks_of_one_leaf_need_the_fork_check(tmp_path: Path) -> None:
    assert count_violations("continuation.pml", tmp_path) == 0
    assert count_violations("continuation.pml", tmp_path, "NO_FORK_CHECK") > 0
