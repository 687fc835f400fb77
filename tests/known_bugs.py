"""Marks for the tests of open bugs, which the README lists under "Known issues"."""

import pytest


class KnownBugError(AssertionError):
    """The failure of the one assertion that shows an open bug."""


def known_bug(reason: str, *, is_deterministic: bool = True) -> pytest.MarkDecorator:
    """Expects the test to fail in `assert_known_bug_fixed`. Any other failure fails the test."""
    return pytest.mark.xfail(reason=reason, raises=KnownBugError, strict=is_deterministic)


def assert_known_bug_fixed(condition: object, message: str) -> None:
    """Asserts the `condition` that an open bug violates."""
    if not condition:
        raise KnownBugError(message)
