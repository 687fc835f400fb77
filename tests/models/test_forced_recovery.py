"""Checks models/forced_recovery.pml, and that it fails without each safeguard."""

from pathlib import Path

import pytest

from tests.models.spin import count_violations

MODEL = "forced_recovery.pml"


def test_force_splits_and_revives_no_commit_silently(tmp_path: Path) -> None:
    assert count_violations(MODEL, tmp_path) == 0


@pytest.mark.parametrize(
    "safeguard",
    [
        "FREEZE_AT_START",
        "SURVIVOR_FREEZE",
        "WITHHELD_ANSWER",
        "EXPIRY_MARK",
        "LOG_SEARCH",
        "GAP_REPORT",
        "PREPARED_RULE",
        "REGISTRY",
        "REGISTRY_SEAL",
    ],
)
def test_each_safeguard_is_needed(tmp_path: Path, safeguard: str) -> None:
    assert count_violations(MODEL, tmp_path, f"WITHOUT_{safeguard}") > 0
