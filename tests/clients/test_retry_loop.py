"""Runs the retry loop of docs/guide/shard-keys.md on a mock pool and a mock clock."""

import contextlib
import itertools
import random
import re
import threading
from unittest import mock

import pymysql
import pytest

from tests.cluster.harness import REPOSITORY_DIRECTORY, RETRYABLE_ERROR


class MockApplication:
    """Is both the connection pool and the module `time` of the loop."""

    def __init__(self):
        self.now = 0.0
        self.is_connection_used = False
        self.attempt_count = 0
        text = (REPOSITORY_DIRECTORY / "docs/guide/shard-keys.md").read_text()
        modules = {
            module.__name__: module for module in (contextlib, itertools, threading, pymysql)
        }
        self._names = {**modules, "time": self, "random": random.Random(1)}
        exec(re.findall(r"```python\n(.*?)```", text, re.DOTALL)[0], self._names)

    def monotonic(self):
        return self.now

    def sleep(self, seconds):
        assert not self.is_connection_used
        self.now += seconds

    @contextlib.contextmanager
    def connection(self):
        self.is_connection_used = True
        try:
            yield mock.Mock(["begin", "commit"])
        finally:
            self.is_connection_used = False

    def run_failing_transaction(self, number, message):
        def fail(_):
            self.attempt_count += 1
            raise pymysql.OperationalError(number, message)

        with pytest.raises(pymysql.OperationalError):
            self._names["run_transaction"](self, fail)


def test_failover_is_retried_for_ten_seconds():
    application = MockApplication()
    application.run_failing_transaction(RETRYABLE_ERROR, "partition 1 is unavailable")
    assert application.now > 10
    assert application.attempt_count < 50


def test_overload_is_retried_twice_and_within_the_budget():
    application = MockApplication()
    application.run_failing_transaction(RETRYABLE_ERROR, "[overload] try again later")
    assert application.attempt_count == 3
    for _ in range(1000):
        application.run_failing_transaction(RETRYABLE_ERROR, "[overload] try again later")
    assert 1070 < application.attempt_count < 1140


def test_unknown_outcome_is_not_retried():
    application = MockApplication()
    application.run_failing_transaction(1180, "the outcome is unknown")
    assert application.attempt_count == 1
