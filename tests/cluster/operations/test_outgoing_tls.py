"""The TLS settings of connections that the cluster opens fail closed."""

import contextlib
import os
import socket
import ssl
import struct
from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest

from tests.cluster import harness
from tests.cluster.harness import HOST, query, run_program, wait_until
from tests.conftest import FIRST_PORT

MOCK_PORT = FIRST_PORT + 880
SMALL_CLUSTER = {"aggregators": 1, "leaves": 2, "partitions": 2, "threads": 1}
CLIENT = pymysql.constants.CLIENT


def exchange_packets(connection, sequence_number, payload):
    with contextlib.suppress(ConnectionError):
        connection.sendall(struct.pack("<I", len(payload) | sequence_number << 24) + payload)
        return connection.recv(4096)
    return b""


def make_greeting(capabilities):
    return (
        b"\x0a8.4.2\0\1\0\0\0" + b"12345678\0"
        + struct.pack("<HBHHB10x", capabilities & 0xFFFF, 255, 2, capabilities >> 16, 21)
        + b"123456789012\0mysql_native_password\0"
    )  # fmt: skip


def test_channel_sends_no_password_to_a_source_without_tls(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    with cluster.connect() as connection, socket.create_server((HOST, MOCK_PORT)) as listener:
        query(
            connection,
            "CHANGE REPLICATION SOURCE TO SOURCE_HOST = %s, SOURCE_PORT = %s,"
            " SOURCE_USER = 'reader', SOURCE_PASSWORD = 'secret', SOURCE_SSL = 1",
            (HOST, MOCK_PORT),
        )
        query(connection, "START REPLICA")
        listener.settimeout(60)
        capabilities = CLIENT.LONG_PASSWORD | CLIENT.PROTOCOL_41 | CLIENT.SECURE_CONNECTION
        for plugin_capability in (CLIENT.PLUGIN_AUTH, 0):
            with listener.accept()[0] as source:
                source.settimeout(60)
                exchange_packets(source, 0, make_greeting(capabilities | plugin_capability))
                assert b"secret" not in exchange_packets(source, 2, b"\xfemysql_clear_password\0")
        wait_until(
            lambda: "does not offer TLS" in query(connection, "SHOW REPLICA STATUS")[0][6],
            "the channel to report the missing TLS",
        )


def accepts_certificate(listener, context):
    """Returns whether the next client of `listener` completes its handshake and sends a request."""
    with listener, listener.accept()[0] as connection, contextlib.suppress(OSError):
        connection.settimeout(60)
        with context.wrap_socket(connection, server_side=True) as stream:
            return bool(stream.recv(1))
    return False


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root for a mount namespace")
def test_s3_ca_file_replaces_the_authorities_of_the_system(start_cluster, tmp_path, monkeypatch):
    system_directory = tmp_path / "system"
    system_directory.mkdir()
    for name, directory in (("private", tmp_path), ("public", system_directory)):
        run_program(
            *f"openssl req -x509 -newkey rsa:2048 -nodes -keyout {tmp_path}/{name}.key".split(),
            *f"-out {directory}/{name}.pem -subj /CN={name}".split(),
            *f"-addext subjectAltName=IP:{HOST}".split(),
        )
    run_program("openssl", "rehash", system_directory)
    (tmp_path / "credentials").write_text("key:secret\n")
    monkeypatch.setenv("TWINLEAF_S3_ENDPOINT", f"https://{HOST}:{MOCK_PORT}")
    monkeypatch.setenv("TWINLEAF_S3_CREDENTIALS_FILE", str(tmp_path / "credentials"))
    monkeypatch.setenv("TWINLEAF_S3_CA_FILE", str(tmp_path / "private.pem"))
    # Only the nodes, in a mount namespace of their own, see `system_directory` as the system's.
    script = f'mount --bind {system_directory} /etc/ssl/certs && exec "$@"'
    with monkeypatch.context() as patch:
        patch.setattr(
            harness,
            "run_program",
            lambda *command: run_program("unshare", "--mount", "sh", "-c", script, "sh", *command),
        )
        cluster = start_cluster(**SMALL_CLUSTER)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(system_directory / "public.pem", tmp_path / "public.key")
    listener = socket.create_server((HOST, MOCK_PORT))
    listener.settimeout(60)
    with cluster.connect() as connection, ThreadPoolExecutor() as executor:
        is_accepted = executor.submit(accepts_certificate, listener, context)
        with pytest.raises(pymysql.MySQLError):
            query(connection, "RESTORE DATABASE shop FROM 's3://bucket/nightly'")
        assert not is_accepted.result()
