from pathlib import Path

import pytest

from tests.models.spin import count_violations


def test_commit_is_atomic(tmp_path: Path) -> None:
    assert count_violations("commit.pml", tmp_path) == 0


def test_survivors_of_a_lost_pair_end_the_transaction(tmp_path: Path) -> None:
    assert count_violations("commit.pml", tmp_path, "LOST_PAIR") == 0


@pytest.mark.parametrize(
    "safeguard",
    [
        "FENCING",
        "RETENTION",
        "EXPIRY_MARK",
        "DURABLE_VOTE",
        "DURABLE_COUNT",
        "DURABLE_WITHDRAWAL",
        "VOTE_RESET",
    ],
)
def test_each_safeguard_is_needed(tmp_path: Path, safeguard: str) -> None:
    assert count_violations("commit.pml", tmp_path, f"WITHOUT_{safeguard}") > 0


@pytest.mark.parametrize("mechanism", ["WITHDRAWAL", "POLL"])
def test_lost_pair_blocks_survivors_without(tmp_path: Path, mechanism: str) -> None:
    assert count_violations("commit.pml", tmp_path, "LOST_PAIR", f"WITHOUT_{mechanism}") > 0


def test_force_keeps_a_transaction_that_the_stale_copy_has_prepared(tmp_path: Path) -> None:
    assert count_violations("commit.pml", tmp_path, "STALE_COPY") == 0
    for macro in ("WITHOUT_STALE_MARK", "WITHOUT_LATE_STALE_MARK"):
        assert count_violations("commit.pml", tmp_path, "STALE_COPY", macro) > 0
