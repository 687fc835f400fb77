from pathlib import Path

import pytest

from tests.models.spin import count_violations

# A search with all faults and two recoveries is too long for the test suite.
ONE_RECOVERY = ("LAST_EPOCH=1",)
TWO_RECOVERIES = ("HAS_STALE_DISK=0", "FULL_WITNESS_COUNT=0")
NO_FULL_WITNESS = (*ONE_RECOVERY, "FULL_WITNESS_COUNT=0")
NO_STALE_DISK = (*ONE_RECOVERY, "HAS_STALE_DISK=0")
RESTART_OF_SUCCESSOR = ("HAS_STALE_DISK=0", "FULL_WITNESS_COUNT=1", "RECOVERS_FIRST_LEAF=0")

SAFEGUARD_BOUNDS = {
    "NO_WRITE_QUORUM": NO_FULL_WITNESS,
    "NO_LOCAL_SYNC": NO_FULL_WITNESS,
    "NO_LEASE": NO_FULL_WITNESS,
    "NO_LEASE_WAIT": NO_FULL_WITNESS,
    "NO_WITNESS_FENCE": NO_FULL_WITNESS,
    "NO_VOTER_FENCE": NO_FULL_WITNESS,
    "NO_EPOCH_AT_BOOT": NO_FULL_WITNESS,
    "NO_READ_QUORUM": NO_FULL_WITNESS,
    "NO_VERIFICATION": NO_FULL_WITNESS,
    "NO_VERIFICATION_AT_LOG_END": ONE_RECOVERY,
    "NO_GAP_CHECK": NO_STALE_DISK,
    "NO_SYNC_BEFORE_POSITION": NO_STALE_DISK,
    "NO_TRUNCATION": TWO_RECOVERIES,
    "NO_EPOCH_COMPARISON": TWO_RECOVERIES,
    "NO_SYNC_BEFORE_CONFIRMATION": RESTART_OF_SUCCESSOR,
}


@pytest.mark.parametrize("bounds", [ONE_RECOVERY, TWO_RECOVERIES, RESTART_OF_SUCCESSOR])
def test_recovery_from_witnesses_is_safe(tmp_path: Path, bounds: tuple[str, ...]) -> None:
    assert count_violations("witness_log.pml", tmp_path, *bounds) == 0


@pytest.mark.parametrize("macro", SAFEGUARD_BOUNDS)
def test_each_safeguard_is_needed(tmp_path: Path, macro: str) -> None:
    assert count_violations("witness_log.pml", tmp_path, *SAFEGUARD_BOUNDS[macro], macro) > 0
