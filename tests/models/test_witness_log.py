from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor

import pytest

from tests.models.spin import count_violations

# A search with all faults and two recoveries is too long for the test suite.
ONE_RECOVERY = ("LAST_EPOCH=1",)
TWO_RECOVERIES = ("HAS_STALE_DISK=0", "FULL_WITNESS_COUNT=0")
NO_FULL_WITNESS = (*ONE_RECOVERY, "FULL_WITNESS_COUNT=0")
NO_STALE_DISK = (*ONE_RECOVERY, "HAS_STALE_DISK=0")
RESTART_OF_SUCCESSOR = ("HAS_STALE_DISK=0", "FULL_WITNESS_COUNT=1", "RECOVERS_FIRST_LEAF=0")
ONE_WITNESS = ("WITNESS_COUNT=1",)
TWO_WITNESSES = ("WITNESS_COUNT=2",)
SEARCH_THREAD_COUNT = 6

SAFE_BOUNDS = [ONE_RECOVERY, TWO_RECOVERIES, RESTART_OF_SUCCESSOR, ONE_WITNESS, TWO_WITNESSES]
SAFEGUARD_BOUNDS = {
    "NO_WRITE_QUORUM": NO_FULL_WITNESS,
    "NO_LOCAL_SYNC": NO_FULL_WITNESS,
    "NO_LEASE": NO_FULL_WITNESS,
    "NO_LEASE_WAIT": NO_FULL_WITNESS,
    "NO_WITNESS_FENCE": NO_FULL_WITNESS,
    "NO_VOTER_FENCE": NO_FULL_WITNESS,
    "NO_FENCE_ON_ALL_WITNESSES": NO_FULL_WITNESS,
    "NO_SECOND_FENCE": ONE_WITNESS,
    "NO_REFUSAL_BEFORE_FENCE": ONE_WITNESS,
    "NO_END_OF_REFUSAL": ONE_WITNESS,
    "NO_EPOCH_AT_BOOT": TWO_WITNESSES,
    "NO_READ_QUORUM": NO_FULL_WITNESS,
    "NO_VERIFICATION": NO_FULL_WITNESS,
    "NO_VERIFICATION_AT_LOG_END": ONE_RECOVERY,
    "NO_GAP_CHECK": NO_STALE_DISK,
    "NO_SYNC_BEFORE_POSITION": NO_STALE_DISK,
    "NO_TRUNCATION": TWO_RECOVERIES,
    "NO_EPOCH_COMPARISON": TWO_RECOVERIES,
    "NO_SYNC_BEFORE_CONFIRMATION": RESTART_OF_SUCCESSOR,
}

Searches = dict[tuple[str, ...], Future[int]]


@pytest.fixture(scope="module")
def searches(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Searches]:
    """Runs all searches in parallel, and yields their violation counts by macros."""
    removals = [(*bounds, macro) for macro, bounds in SAFEGUARD_BOUNDS.items()]
    with ThreadPoolExecutor(SEARCH_THREAD_COUNT) as executor:
        yield {
            macros: executor.submit(
                count_violations, "witness_log.pml", tmp_path_factory.mktemp("search"), *macros
            )
            for macros in SAFE_BOUNDS + removals
        }
        executor.shutdown(cancel_futures=True)


@pytest.mark.parametrize("bounds", SAFE_BOUNDS)
def test_recovery_from_witnesses_is_safe(searches: Searches, bounds: tuple[str, ...]) -> None:
    assert searches[bounds].result() == 0


@pytest.mark.parametrize("macro", SAFEGUARD_BOUNDS)
def test_each_safeguard_is_needed(searches: Searches, macro: str) -> None:
    assert searches[(*SAFEGUARD_BOUNDS[macro], macro)].result() > 0
