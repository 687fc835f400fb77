"""Logins and TLS on an aggregator that was started as an operator would start it."""

import contextlib
import resource
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest

from tests.cluster.harness import HOST, TWINLEAF, query, run_program, wait_until
from tests.conftest import FIRST_PORT

MYSQL_PORT = FIRST_PORT + 990
NODE_PORT = FIRST_PORT + 991
LEAF_PORT = FIRST_PORT + 992
PASSWORD = "root password"
AGGREGATOR_COMMAND = [
    TWINLEAF,
    *"aggregator --data-dir=data --threads=1 --secret-file=secret".split(),
    *"--tls-certificate=certificate.pem --tls-key=key.pem".split(),
    f"--listen={HOST}:{NODE_PORT}",
    f"--mysql-listen={HOST}:{MYSQL_PORT}",
]
LEAF_COMMAND = [
    TWINLEAF,
    *"leaf --data-dir=leaf --threads=1 --memory-limit=128MiB --secret-file=secret".split(),
    f"--listen={HOST}:{LEAF_PORT}",
    f"--join={HOST}:{NODE_PORT}",
]


@pytest.fixture
def node_directory(tmp_path):
    """Holds a certificate, a secret and the data directory of a new cluster."""
    (tmp_path / "secret").write_text("a secret of sufficient length")
    (tmp_path / "password").write_text(PASSWORD)
    run_program(
        *"openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out certificate.pem".split(),
        *f"-subj /CN=twinleaf -addext subjectAltName=IP:{HOST}".split(),
        cwd=tmp_path,
    )
    run_program(
        TWINLEAF,
        *"init --data-dir=data --partitions=4".split(),
        *"--secret-file=secret --root-password-file=password".split(),
        cwd=tmp_path,
    )
    return tmp_path


def connect(user="root", password=PASSWORD, **options):
    return pymysql.connect(host=HOST, port=MYSQL_PORT, user=user, password=password, **options)


@contextlib.contextmanager
def run_node(directory, *command):
    with open(directory / "log", "a") as log:
        process = subprocess.Popen(command, cwd=directory, stderr=log)
    try:
        yield
    finally:
        process.kill()
        process.wait()


@contextlib.contextmanager
def run_aggregator(directory, *options):
    """Yields PyMySQL's options for verified TLS."""
    tls = {"ssl": {"ca": str(directory / "certificate.pem")}}

    def has_master():
        with contextlib.suppress(pymysql.MySQLError), connect(**tls) as connection:
            return query(connection, "CREATE DATABASE IF NOT EXISTS shop") == []

    # Account changes need a second node.
    with run_node(directory, *AGGREGATOR_COMMAND, *options), run_node(directory, *LEAF_COMMAND):
        wait_until(has_master, "the aggregator to start")
        yield tls


def test_account_changes_need_a_second_node(node_directory):
    def is_refused_by_the_master():
        with pytest.raises(pymysql.MySQLError) as error, connect() as connection:
            query(connection, "CREATE USER clerk")
        return "no other node has reached it" in str(error.value)

    with run_node(node_directory, *AGGREGATOR_COMMAND):
        wait_until(is_refused_by_the_master, "an error that names the missing second node")


def test_hidden_root_cannot_log_in_beside_a_remote_administrator(node_directory):
    with run_aggregator(node_directory), connect() as root:
        query(root, "CREATE USER admin@'192.0.2.1' IDENTIFIED BY 'remote'")
        query(root, "GRANT ALL ON *.* TO admin@'192.0.2.1' WITH GRANT OPTION")
        query(root, "ALTER USER root IDENTIFIED BY ''")
        query(root, "CREATE USER root@localhost IDENTIFIED BY 'local'")
        with pytest.raises(pymysql.OperationalError, match="1045"):
            connect(password="")
        query(root, "ALTER USER admin@'192.0.2.1' ACCOUNT LOCK")
        with connect(password="") as session:
            assert query(session, "SELECT CURRENT_USER()") == [("root@%",)]


def test_process_list_hides_prepared_passwords(cluster, connection):
    def run_statements():
        # A long statement is parsed on another thread, while the process list is served.
        text = f"ALTER USER IF EXISTS nobody IDENTIFIED BY 'private' /* {'x' * 1_000_000} */"
        for _ in range(30):
            query(connection, "PREPARE alteration FROM %s", [text])
            query(connection, "EXECUTE alteration")

    with cluster.connect() as observer, ThreadPoolExecutor() as executor:
        statements = executor.submit(run_statements)
        while not statements.done():
            assert "private" not in str(query(observer, "SHOW FULL PROCESSLIST"))
        statements.result()


def test_required_tls(node_directory):
    with run_aggregator(node_directory, "--require-tls") as tls:
        with pytest.raises(pymysql.MySQLError, match="3159"):
            connect()
        text = "x" * 3_000_000
        with connect(**tls) as connection:
            assert query(connection, "SELECT %s AS a", [text]) == [(text,)]
            status = dict(query(connection, "SHOW STATUS LIKE 'Ssl%'"))
            assert status["Ssl_version"] == "TLSv1.3"
            assert status["Ssl_cipher"].startswith("TLS_")
        for program in ("mysql", "mariadb"):
            options = f"--no-defaults -h{HOST} -P{MYSQL_PORT} -uroot --ssl-ca=certificate.pem"
            output = run_program(
                program,
                *options.split(),
                f"-p{PASSWORD}",
                "--loose-commands",
                "-estatus",
                cwd=node_directory,
            )
            assert "Cipher in use is TLS_" in output


def test_account_that_requires_tls(node_directory):
    with run_aggregator(node_directory) as tls, connect() as root:
        query(root, "CREATE USER clerk IDENTIFIED BY 'clerk password' REQUIRE SSL")
        connect("clerk", "clerk password", **tls).close()
        with pytest.raises(pymysql.MySQLError, match="3159"):
            connect("clerk", "clerk password")
    for path in [node_directory / "log", *(node_directory / "data").rglob("*")]:
        assert path.is_dir() or b"clerk password" not in path.read_bytes()


def test_password_can_be_set_again_after_a_change_of_the_secret(node_directory):
    (node_directory / "secret").write_text("another secret of sufficient length")
    with run_aggregator(node_directory) as tls:
        with pytest.raises(pymysql.MySQLError, match="another cluster secret"):
            connect()
        with pytest.raises(pymysql.MySQLError, match="1045"):
            connect(password="wrong", **tls)
        with connect(**tls) as connection:
            query(connection, "ALTER USER root IDENTIFIED BY %s", [PASSWORD])
        connect().close()


@pytest.mark.parametrize(
    ("options", "message"), [([], "--secret-file"), (["--secret-file=secret"], "a root password")]
)
def test_listening_beyond_loopback_needs_credentials(options, message, node_directory):
    run_program(TWINLEAF, "init", "--data-dir=open", "--partitions=4", cwd=node_directory)
    with pytest.raises(RuntimeError, match=f"beyond loopback, needs {message}"):
        run_program(
            TWINLEAF,
            "aggregator",
            "--data-dir=open",
            f"--listen={HOST}:{NODE_PORT}",
            f"--mysql-listen=192.0.2.1:{MYSQL_PORT}",
            *options,
            cwd=node_directory,
            timeout_seconds=30,
        )


def encrypt_key(directory):
    arguments = "openssl pkey -in key.pem -out encrypted.pem -aes128 -passout pass:phrase".split()
    run_program(*arguments, cwd=directory)
    (directory / "encrypted.pem").replace(directory / "key.pem")


def append_damaged_issuer(directory):
    with open(directory / "certificate.pem", "a") as chain:
        chain.write("-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n")


@pytest.mark.parametrize(
    ("change", "message"),
    [(encrypt_key, "must be unencrypted"), (append_damaged_issuer, "certificate chain")],
)
def test_unusable_tls_files_are_refused_at_the_start(change, message, node_directory):
    change(node_directory)
    with pytest.raises(RuntimeError, match=message):
        run_program(*AGGREGATOR_COMMAND, cwd=node_directory, timeout_seconds=30)


def test_tls_connections_keep_to_the_memory_limit(node_directory):
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    context = ssl.create_default_context(cafile=node_directory / "certificate.pem")
    # The budget is 8 MiB.
    with run_aggregator(node_directory, "--memory-limit=16MiB"), contextlib.ExitStack() as stack:
        first = stack.enter_context(connect(ssl=context))
        with pytest.raises(pymysql.MySQLError, match=r"1040.*--memory-limit"):
            for _ in range(400):
                stack.enter_context(connect(ssl=context))
        assert query(first, "SELECT 1") == [(1,)]
