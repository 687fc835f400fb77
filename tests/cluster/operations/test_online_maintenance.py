"""Upgrades, rollbacks and credential rotation of a loaded cluster fail no statement."""

import contextlib
import itertools
import signal
import ssl
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest

from tests.cluster.harness import BUILD_DIRECTORY, HOST, TWINLEAF, query, run_program, wait_until
from tests.conftest import FIRST_PORT

NEXT_RELEASE = str(BUILD_DIRECTORY / "twinleaf-next")
AGGREGATORS = ["aggregator-0", "aggregator-1"]
NODES = [*AGGREGATORS, "leaf-0", "leaf-1"]
MYSQL_PORT = FIRST_PORT + 960
NODE_PORT = FIRST_PORT + 970
OLD_SECRET = "the first cluster secret"
NEW_SECRET = "the second cluster secret"
# An aggregator that stops closes its connections between two transactions.
CONNECTION_ERRORS = (1053, 2003, 2006, 2013)


class Deployment:
    """Nodes with a secret and a certificate, each of which can run either release."""

    def __init__(self, directory):
        self.directory = directory
        self.processes = {}

    def create_certificate(self):
        run_program(
            *"openssl req -x509 -newkey rsa:2048 -nodes -keyout key -out certificate".split(),
            *f"-subj /CN=twinleaf -addext subjectAltName=IP:{HOST}".split(),
            cwd=self.directory,
        )
        return ssl.create_default_context(cafile=self.directory / "certificate")

    def start_node(self, name, program=TWINLEAF):
        index = NODES.index(name)
        arguments = (
            f"{name.split('-')[0]} --name={name} --data-dir={name} --threads=1 --secret-file=secret"
            f" --memory-limit=512MiB --listen={HOST}:{NODE_PORT + index}"
            f" --join={HOST}:{NODE_PORT} --join={HOST}:{NODE_PORT + 1}"
        )
        if name in AGGREGATORS:
            arguments += f" --mysql-listen={HOST}:{MYSQL_PORT + index}"
            arguments += " --tls-certificate=certificate --tls-key=key"
        with open(self.directory / f"{name}.log", "a") as log:
            command = [program, *arguments.split()]
            self.processes[name] = subprocess.Popen(command, cwd=self.directory, stderr=log)

    def stop_node(self, name):
        self.processes[name].terminate()
        assert self.processes[name].wait(120) == 0

    def restart_node(self, name, program=TWINLEAF):
        self.stop_node(name)
        self.start_node(name, program)
        self.wait_until_healthy()

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def reload_node(self, name, expected_message="reloaded the credentials"):
        count = self.read_log(name).count(expected_message)
        self.processes[name].send_signal(signal.SIGHUP)
        wait_until(lambda: self.read_log(name).count(expected_message) > count, expected_message)

    def connect(self, index=0, **options):
        defaults = {"user": "root", "password": "root password", "autocommit": True}
        return pymysql.connect(host=HOST, port=MYSQL_PORT + index, **{**defaults, **options})

    def run_query(self, sql, index=0, **options):
        with self.connect(index, **options) as connection:
            return query(connection, sql)

    def wait_until_healthy(self):
        def is_healthy(index):
            try:
                return all("healthy" in row for row in self.run_query("SHOW PARTITIONS", index))
            except pymysql.OperationalError:
                return False

        wait_until(lambda: is_healthy(0) and is_healthy(1), "two copies of each partition")

    def count_upgraded_nodes(self):
        nodes = self.run_query("SHOW LEAVES") + self.run_query("SHOW AGGREGATORS")
        return sum("next" in node and "online" in node for node in nodes)


@pytest.fixture
def deployment(tmp_path):
    (tmp_path / "secret").write_text(OLD_SECRET)
    (tmp_path / "password").write_text("root password")
    run_program(
        TWINLEAF,
        *"init --data-dir=aggregator-0 --partitions=4 --leaves=2".split(),
        *"--secret-file=secret --root-password-file=password".split(),
        cwd=tmp_path,
    )
    deployment = Deployment(tmp_path)
    deployment.create_certificate()
    try:
        for name in NODES:
            deployment.start_node(name)
        deployment.wait_until_healthy()
        yield deployment
    finally:
        for process in deployment.processes.values():
            process.kill()
            process.wait()


class Workload:
    """Clients that write to several partitions in each transaction, and retry no statement."""

    def __init__(self, deployment):
        self.deployment = deployment
        self.is_stopped = threading.Event()
        self.ready_indexes = {0, 1}  # Stands for a load balancer's health check.
        self.committed_ids = []
        self.clients = []
        self.next_ids = itertools.count(1)

    def begin_transaction(self, connection, index):
        """Returns the connection, which is a new one if its aggregator has closed the former."""
        while True:
            try:
                index = index if index in self.ready_indexes else 1 - index
                connection = connection or self.deployment.connect(index)
                query(connection, "BEGIN")
                return connection
            except pymysql.MySQLError as error:
                if error.args[0] not in CONNECTION_ERRORS:
                    raise
                connection, index = None, 1 - index

    def run_client(self, index):
        connection = None
        while not self.is_stopped.is_set():
            connection = self.begin_transaction(connection, index)
            row_id = next(self.next_ids)
            query(connection, f"INSERT INTO d.t VALUES ({row_id})")
            query(connection, f"INSERT INTO d.t VALUES ({-row_id})")
            count_query = f"SELECT COUNT(*) FROM d.t WHERE id IN ({row_id}, {-row_id})"
            assert query(connection, count_query) == [(2,)]
            query(connection, "COMMIT")
            self.committed_ids.extend([row_id, -row_id])

    def wait_for_progress(self):
        expected_count = len(self.committed_ids) + 100

        def has_progress():
            for client in self.clients:
                assert not client.done(), client.result()
            return len(self.committed_ids) >= expected_count

        wait_until(has_progress, "further commits")

    def restart_node(self, name, program=TWINLEAF):
        self.ready_indexes = {0, 1} - {NODES.index(name)}
        self.deployment.restart_node(name, program)
        self.ready_indexes = {0, 1}
        self.wait_for_progress()


@contextlib.contextmanager
def run_workload(deployment):
    deployment.run_query("CREATE DATABASE d")
    deployment.run_query("CREATE TABLE d.t (id INT PRIMARY KEY)")
    workload = Workload(deployment)
    with ThreadPoolExecutor(4) as executor:
        workload.clients = [executor.submit(workload.run_client, index % 2) for index in range(4)]
        try:
            workload.wait_for_progress()
            yield workload
        finally:
            workload.is_stopped.set()
    for client in workload.clients:
        client.result()
    rows = deployment.run_query("SELECT id FROM d.t ORDER BY id")
    assert [row[0] for row in rows] == sorted(workload.committed_ids)


def expect_error(code):
    return pytest.raises(pymysql.MySQLError, match=rf"^\({code},")


def test_upgrade_rollback_and_finalization_fail_no_statement(deployment):
    def read_map_format_version():
        return (deployment.directory / "leaf-0/control/map").read_bytes()[8]

    with run_workload(deployment) as workload:
        old_version = read_map_format_version()
        for name in NODES:
            workload.restart_node(name, NEXT_RELEASE)
        for name in NODES:
            workload.restart_node(name, TWINLEAF)
        for name in NODES[:-1]:
            workload.restart_node(name, NEXT_RELEASE)
        with pytest.raises(pymysql.MySQLError, match=NODES[-1]):
            deployment.run_query("FINALIZE UPGRADE")
        workload.restart_node(NODES[-1], NEXT_RELEASE)
        wait_until(lambda: deployment.count_upgraded_nodes() == len(NODES), "the new releases")
        assert read_map_format_version() == old_version
        deployment.run_query("FINALIZE UPGRADE")
        workload.wait_for_progress()
        for name in ("aggregator-0", "leaf-0"):
            workload.restart_node(name, NEXT_RELEASE)
        wait_until(lambda: read_map_format_version() > old_version, "the map's new format")
    deployment.stop_node("leaf-0")
    deployment.start_node("leaf-0", TWINLEAF)
    assert deployment.processes["leaf-0"].wait(60) != 0
    assert "a finalized upgrade cannot be rolled back" in deployment.read_log("leaf-0")


def test_secret_rotates_while_nodes_restart(deployment):
    secret_path = deployment.directory / "secret"
    secondary_path = deployment.directory / "secret.secondary"
    with run_workload(deployment) as workload:
        secondary_path.write_text("short")
        deployment.reload_node("leaf-0", "holds 5 characters")
        secondary_path.write_text(NEW_SECRET)
        for name in NODES:
            deployment.reload_node(name)
        secret_path.write_text(NEW_SECRET)
        secondary_path.write_text(OLD_SECRET)
        # These two offer the new secret, and the other nodes the old one.
        for name in ("leaf-0", "aggregator-0"):
            workload.restart_node(name)
        for name in NODES:
            deployment.reload_node(name)
        deployment.run_query("ALTER INSTANCE ROTATE PASSWORD KEY")
        secondary_path.unlink()
        for name in NODES:
            deployment.reload_node(name)
        workload.restart_node("leaf-1")
    deployment.stop_node("leaf-1")
    secret_path.write_text(OLD_SECRET)
    (deployment.directory / "leaf-1.log").unlink()
    deployment.start_node("leaf-1")
    wait_until(lambda: "the same secret" in deployment.read_log("leaf-1"), "the refusal")


def test_certificates_passwords_and_account_limits_change_online(deployment):
    tls = deployment.create_certificate()
    with pytest.raises(pymysql.MySQLError, match="CERTIFICATE_VERIFY_FAILED"):
        deployment.connect(ssl=tls)
    deployment.run_query("ALTER INSTANCE RELOAD TLS")
    deployment.reload_node("aggregator-1")
    (deployment.directory / "key").write_text("damaged")
    with expect_error(3888):
        deployment.run_query("ALTER INSTANCE RELOAD TLS")
    for index in (0, 1):
        assert deployment.run_query("SELECT 1", index, ssl=tls) == [(1,)]

    deployment.run_query("CREATE USER shop IDENTIFIED BY 'old'")
    deployment.run_query("ALTER USER shop IDENTIFIED BY 'new' RETAIN CURRENT PASSWORD")
    connections = [deployment.connect(1, user="shop", password=text) for text in ("old", "new")]
    with expect_error(3895):
        deployment.run_query("ALTER USER shop IDENTIFIED BY '' RETAIN CURRENT PASSWORD")
    deployment.run_query("ALTER USER shop DISCARD OLD PASSWORD")
    with expect_error(1045):
        deployment.connect(1, user="shop", password="old")

    deployment.run_query("ALTER USER shop WITH MAX_USER_CONNECTIONS 2")
    with expect_error(1226):
        deployment.connect(1, user="shop", password="new")
    with expect_error(1227):
        query(connections[0], "ALTER USER shop WITH MAX_USER_CONNECTIONS 0")
    connections.pop().close()

    def try_login():
        with contextlib.suppress(pymysql.OperationalError):
            return deployment.run_query("SELECT 1", 1, user="shop", password="new")

    wait_until(try_login, "the release of the closed connection")
    deployment.run_query("ALTER USER shop ACCOUNT LOCK")
    with expect_error(3118):
        deployment.connect(user="shop", password="new")
    with expect_error(1396):
        deployment.run_query("ALTER USER root ACCOUNT LOCK")
