"""Starts nodes one by one with the commands of docs/operations/operations.md."""

import contextlib
import subprocess
import tempfile
from pathlib import Path

import pymysql

from tests.cluster.harness import BUILD_DIRECTORY, HOST, TWINLEAF, query, run_program, wait_until
from tests.conftest import FIRST_PORT
from tests.known_bugs import assert_known_bug_fixed, known_bug

MYSQL_PORT = FIRST_PORT + 100
SEED_ADDRESS = f"{HOST}:{MYSQL_PORT + 1}"
PARTITION_COUNT = 24
ROW_COUNT = 500


@contextlib.contextmanager
def run_node(role, data_directory, *options):
    command = [TWINLEAF, role, f"--data-dir={data_directory}", "--memory-limit=64MiB", *options]
    with subprocess.Popen([*command, "--threads=2"]) as process:
        try:
            yield
        finally:
            exit_code = process.poll()
            process.kill()
    assert exit_code is None


def try_connect():
    with contextlib.suppress(pymysql.OperationalError):
        return pymysql.connect(host=HOST, port=MYSQL_PORT, user="root", autocommit=True)


def wait_until_balanced(connection, leaf_count):
    share = PARTITION_COUNT // leaf_count
    sql = "SELECT primary_count, replica_count, stale_copy_count FROM information_schema.leaves"
    wait_until(lambda: query(connection, sql) == [(share, share, 0)] * leaf_count, "the balance")


def test_racks_that_join_in_turn_end_balanced_with_partners_apart():
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY)))
        first = directory / "aggregator"
        run_program(TWINLEAF, "init", f"--data-dir={first}", f"--partitions={PARTITION_COUNT}")
        options = (f"--listen={SEED_ADDRESS}", f"--mysql-listen={HOST}:{MYSQL_PORT}")
        stack.enter_context(run_node("aggregator", first, *options))
        connection = stack.enter_context(wait_until(try_connect, "the aggregator"))

        def start_rack(rack):
            for index in (2 * rack, 2 * rack + 1):
                listen = f"--listen={HOST}:{MYSQL_PORT + 2 + index}"
                options = (listen, f"--join={SEED_ADDRESS}", f"--failure-domain=rack-{rack}")
                stack.enter_context(run_node("leaf", directory / f"leaf-{index}", *options))
            wait_until_balanced(connection, 2 * rack + 2)

        start_rack(0)
        query(connection, "CREATE DATABASE d")
        query(connection, "CREATE TABLE d.t (id INT PRIMARY KEY)")
        values = ", ".join(f"({number})" for number in range(ROW_COUNT))
        query(connection, f"INSERT INTO d.t VALUES {values}")
        start_rack(1)
        start_rack(2)

        assert query(connection, "SELECT COUNT(*) FROM d.t") == [(ROW_COUNT,)]
        leaves = query(
            connection, "SELECT name, partner, failure_domain FROM information_schema.leaves"
        )
        domains = {name: domain for name, _, domain in leaves}
        assert all(domains[partner] != domain for _, partner, domain in leaves)


@known_bug("journal/bugs/open/configuration-is-not-toml.md")
def test_string_of_the_configuration_can_have_a_number_sign(tmp_path):
    (tmp_path / "twinleaf.toml").write_text('[init]\ndata-dir = "data#1"\n')
    run_program(TWINLEAF, "--config=twinleaf.toml", "init", "--partitions=2", cwd=tmp_path)
    names = [path.name for path in tmp_path.iterdir() if path.is_dir()]
    assert_known_bug_fixed(names == ["data#1"], f"the data directory is {names}")
