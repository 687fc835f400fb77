"""Starts nodes one by one with the commands of docs/operations/operations.md."""

import contextlib
import os
import signal
import subprocess
import tempfile
from pathlib import Path

import pymysql
import pytest

from tests.cluster.harness import BUILD_DIRECTORY, HOST, TWINLEAF, query, run_program, wait_until
from tests.conftest import FIRST_PORT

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


def test_string_of_the_configuration_can_have_a_number_sign(tmp_path):
    (tmp_path / "twinleaf.toml").write_text('[init]\ndata-dir = "data#1"\n')
    run_program(TWINLEAF, "--config=twinleaf.toml", "init", "--partitions=2", cwd=tmp_path)
    names = [path.name for path in tmp_path.iterdir() if path.is_dir()]
    assert names == ["data#1"]


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("memory-limit = 64GiB", "line 2: invalid TOML"),
        ("threads = 1.5", "line 2: leaf.threads is not a string, integer or boolean"),
        ("thread = 1", "leaf.thread"),
    ],
)
def test_error_of_the_configuration_names_its_cause(tmp_path, line, message):
    (tmp_path / "twinleaf.toml").write_text(f"[leaf]\n{line}\n")
    with pytest.raises(RuntimeError, match=message):
        run_program(TWINLEAF, "--config=twinleaf.toml", "leaf", cwd=tmp_path)


def test_node_reads_its_section_and_survives_a_reload_during_its_start(tmp_path):
    with tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory:
        run_program(TWINLEAF, "init", f"--data-dir={directory}", "--partitions=2")
        pipe_path, log_path = tmp_path / "twinleaf.toml", tmp_path / "log"
        os.mkfifo(pipe_path)
        command = [TWINLEAF, f"--config={pipe_path}", "aggregator"]
        with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as process:
            try:
                with pipe_path.open("w") as pipe:  # Opens once the node reads its options.
                    process.send_signal(signal.SIGHUP)
                    pipe.write(f"""
                        [aggregator]  # A comment.
                        data-dir = "{directory}"
                        listen = "{SEED_ADDRESS}"
                        mysql-listen = "{HOST}:{MYSQL_PORT}"
                        join = [
                          "{SEED_ADDRESS}",  # Its own address.
                        ]
                        memory-limit = 268_435_456
                        threads = 1
                        [leaf]
                        json-log = true
                    """)
                wait_until(
                    lambda: process.poll() is not None or "reloaded" in log_path.read_text(),
                    "the reload",
                )
                assert process.poll() is None, log_path.read_text()
                assert not log_path.read_text().startswith("{")
            finally:
                process.kill()
