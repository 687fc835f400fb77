"""Marks for the tests of open bugs, which docs/known-issues.md lists."""

import pytest


class KnownBugError(AssertionError):
    """The failure of the one assertion that shows an open bug."""


def known_bug(journal_path: str, *, is_deterministic: bool = True) -> pytest.MarkDecorator:
    """Expects the test to fail in `assert_known_bug_fixed`. Any other failure fails the test.

    `journal_path` names the bug's file in journal/bugs/open, which `make lint` checks.
    """
    return pytest.mark.xfail(reason=journal_path, raises=KnownBugError, strict=is_deterministic)


def assert_known_bug_fixed(condition: object, message: str) -> None:
    """Asserts the `condition` that an open bug violates."""
    if not condition:
        raise KnownBugError(message)
