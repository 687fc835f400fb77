"""The checker distinguishes the results of CHECK REPLICAS."""

from tests.faults.replica_checks import check_replicas


def test_only_different_copies_violate_safety_and_are_kept(tmp_path):
    saved_path = tmp_path / "partition-3-check-lsn-9"
    saved_path.write_bytes(b"rows")
    report = "5 rows at LSN 9, checksum 00000000000000ab"
    rows = [
        (0, "equal", f"leaf-0: {report}; leaf-1: {report}"),
        (1, "single copy", f"the second copy is catching up; leaf-0: {report}"),
        (2, "failed", "a leaf is down"),
        (3, "different", f"leaf-0: {report}, saved to {saved_path}; leaf-1: {report}, not saved"),
    ]
    violations = list(check_replicas(rows, tmp_path / "output"))
    assert [(violation.check, violation.is_safety) for violation in violations] == [
        ("single copy", False),
        ("copies not compared", False),
        ("copies differ", True),
    ]
    assert (tmp_path / "output/leaf-0-partition-3-check-lsn-9").read_bytes() == b"rows"
