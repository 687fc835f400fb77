"""Fixtures for tests that use a running cluster.

TWINLEAF_TEST_PORT is the first port to use; each pytest-xdist worker takes the next 1,000.
"""

import contextlib
import itertools
import os
import shutil
import tempfile
from pathlib import Path

import pytest

from tests.cluster.harness import BUILD_DIRECTORY, REPOSITORY_DIRECTORY, Cluster, query
from tests.cluster.s3_server import MINIO, S3Server
from tests.differential.reference import MYSQLD, run_mysql

WORKER_INDEX = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
FIRST_PORT = int(os.environ.get("TWINLEAF_TEST_PORT", "23000")) + 1000 * WORKER_INDEX
DATABASE_NUMBERS = itertools.count()


def pytest_configure():
    if not os.environ.get("CI"):
        return
    if os.geteuid() != 0:
        raise pytest.UsageError("CI is set, so the fault tests must run, and they need root")
    for program in (MINIO, MYSQLD, REPOSITORY_DIRECTORY / "build/tools/bin/mysql"):
        if not program.exists():
            raise pytest.UsageError(f"CI is set, but {program} is missing; .ci/run installs it")


def pytest_collection_modifyitems(items):
    """Starts the longest modules first, so that parallel workers finish together."""
    names = (
        "heavy_clients",
        "differential",
        "concurrency",
        "input_limits",
        "log_archive",
        "migration",
    )
    items.sort(key=lambda item: item.path.stem.removeprefix("test_") not in names)


@contextlib.contextmanager
def run_cluster(base_port, **options):
    # Below the build directory, because the log needs a file system with direct I/O.
    directory = Path(tempfile.mkdtemp(prefix="cluster-", dir=BUILD_DIRECTORY))
    with Cluster(directory, base_port, **{"memory_limit": "512MiB", **options}) as cluster:
        cluster.wait_for_voters()
        yield cluster
    assert not cluster.find_crashes(), "\n".join(cluster.find_crashes())
    shutil.rmtree(directory)


@pytest.fixture
def start_cluster():
    """Returns a function that starts a cluster for this test alone, for faults and layouts."""
    base_ports = itertools.count(FIRST_PORT + 100, 100)
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(run_cluster(next(base_ports), **options))


@pytest.fixture(scope="module")
def cluster():
    """A healthy cluster of 3 aggregators and 4 leaves that the tests of one module share.

    Which modules run in one worker depends on timing, so they must not share accounts or settings.
    """
    with run_cluster(FIRST_PORT, threads=2, partitions=16) as shared_cluster:
        yield shared_cluster


@pytest.fixture(scope="module")
def mysql_port():
    """The port of an empty MySQL 8.4 server."""
    if not MYSQLD.exists():
        pytest.skip(f"needs MySQL 8.4 at {MYSQLD}")
    with run_mysql(FIRST_PORT + 899):
        yield FIRST_PORT + 899


@pytest.fixture
def s3_server(tmp_path, monkeypatch):
    """A MinIO server, which the nodes that the test starts afterwards use."""
    if not MINIO.exists():
        pytest.skip(f"needs MinIO at {MINIO}")
    with S3Server(tmp_path, FIRST_PORT + 890) as server:
        for name, value in server.node_environment.items():
            monkeypatch.setenv(name, value)
        yield server


@pytest.fixture
def database(cluster):
    """The name of a new, empty database in the cluster of the module."""
    name = f"test_{next(DATABASE_NUMBERS)}"
    with cluster.connect() as connection:
        query(connection, f"CREATE DATABASE {name}")
    return name


@pytest.fixture
def connection(cluster, database):
    """An autocommit connection to `database`."""
    with cluster.connect(database=database) as open_connection:
        yield open_connection
