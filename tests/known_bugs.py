"""Marks for the tests of open bugs, which the README lists under "Known issues"."""

import pytest


class BrokenPromiseError(AssertionError):
    """The failure of the one assertion that shows an open bug."""


def known_bug(reason: str, *, is_deterministic: bool = True) -> pytest.MarkDecorator:
    """Expects the test to fail in `expect_promise`. Any other failure fails the test."""
    return pytest.mark.xfail(reason=reason, raises=BrokenPromiseError, strict=is_deterministic)


def expect_promise(condition: object, message: str) -> None:
    """Asserts the `condition` that an open bug violates."""
    if not condition:
        raise BrokenPromiseError(message)
