"""Replies that S3's documentation allows, injected by a proxy in front of MinIO."""

import contextlib
import http.client
import os
import threading
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pymysql
import pytest

from tests.cluster.harness import HOST, query, wait_until
from tests.cluster.s3_server import BUCKET
from tests.conftest import FIRST_PORT

PROXY_PORT = FIRST_PORT + 895


def is_completion(request):
    return request.command == "POST" and "uploadId=" in request.path


def make_error_reply(status, code):
    return status, [], f"<Error><Code>{code}</Code></Error>".encode()


@contextlib.contextmanager
def run_proxy(monkeypatch, create_reply):
    """`create_reply` gets each request and a function that forwards it.

    It returns the status, the headers and the body, or None to close the connection.
    """
    endpoint = os.environ["TWINLEAF_S3_ENDPOINT"]

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def handle_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            reply = create_reply(self, lambda: self.forward_request(body))
            if reply is None:
                self.close_connection = True
                return
            status, headers, content = reply
            self.send_response_only(status)
            for name, value in headers:
                if name.lower() not in ("content-length", "transfer-encoding"):
                    self.send_header(name, value)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        def forward_request(self, body):
            upstream = http.client.HTTPConnection(endpoint.removeprefix("http://"))
            with contextlib.closing(upstream):
                upstream.request(self.command, self.path, body, dict(self.headers))
                response = upstream.getresponse()
                return response.status, response.getheaders(), response.read()

        do_GET = do_PUT = do_POST = do_DELETE = handle_request  # noqa: N815

    with ThreadingHTTPServer((HOST, PROXY_PORT), Handler) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        monkeypatch.setenv("TWINLEAF_S3_ENDPOINT", f"http://{HOST}:{PROXY_PORT}")
        try:
            yield
        finally:
            proxy.shutdown()


def create_multipart_table(connection):
    query(connection, "CREATE DATABASE shop")
    query(connection, "CREATE TABLE shop.t (id INT PRIMARY KEY, body LONGBLOB)")
    for row_id in range(16):
        query(connection, f"INSERT INTO shop.t VALUES ({row_id}, X'{os.urandom(500_000).hex()}')")


def test_base_copy_is_repeated_after_a_completion_without_a_result(
    s3_server, start_cluster, monkeypatch
):
    completion_paths: list[str] = []

    def create_reply(request, forward_request):
        if not is_completion(request):
            return forward_request()
        reply = forward_request() if completion_paths else (200, [], b"  ")
        completion_paths.append(request.path)
        return reply

    with run_proxy(monkeypatch, create_reply):
        cluster = start_cluster(aggregators=1, leaves=2, partitions=1)
        with cluster.connect() as connection:
            create_multipart_table(connection)
            query(connection, f"SET GLOBAL log_archive = 's3://{BUCKET}/log'")
            wait_until(
                lambda: sum("/copy-" in path for path in completion_paths) == 2,
                "the second base copy",
            )


def test_backup_and_restore_repeat_requests_after_transient_replies(
    s3_server, start_cluster, monkeypatch
):
    failures = {
        "part": [make_error_reply(400, "RequestTimeout"), *[make_error_reply(503, "SlowDown")] * 4],
        "completion": [make_error_reply(200, "InternalError"), (200, [], b" <CompleteMultipartUp")],
        "read": [None, make_error_reply(500, "InternalError")] * 2,
    }
    request_counts: Counter[str] = Counter()

    def create_reply(request, forward_request):
        if "/aborted/" in request.path and is_completion(request):
            return make_error_reply(404, "NoSuchUpload")
        if "/rows-" not in request.path or request.path.endswith("uploads="):
            return forward_request()
        kind = {"PUT": "part", "POST": "completion", "GET": "read"}.get(request.command, "")
        if failures.get(kind):
            return failures[kind].pop(0)
        request_counts[kind] += 1
        reply = forward_request()
        # The reply to the completion that succeeds is lost.
        return None if kind == "completion" and request_counts[kind] == 1 else reply

    with run_proxy(monkeypatch, create_reply):
        cluster = start_cluster(aggregators=1, leaves=2, partitions=1)
        with cluster.connect() as connection:
            create_multipart_table(connection)
            query(connection, f"BACKUP DATABASE shop TO 's3://{BUCKET}/base'")
            query(connection, f"RESTORE DATABASE copy FROM 's3://{BUCKET}/base'")
            rows = "SELECT id, MD5(body) FROM {}.t ORDER BY id"
            assert query(connection, rows.format("copy")) == query(connection, rows.format("shop"))
            with pytest.raises(pymysql.MySQLError, match="NoSuchUpload"):
                query(connection, f"BACKUP DATABASE shop TO 's3://{BUCKET}/aborted'")
    assert not any(failures.values())
    assert request_counts["completion"] == 2


def test_backup_that_succeeds_has_a_readable_manifest(s3_server, start_cluster, monkeypatch):
    put_replies = [make_error_reply(200, "InternalError")]

    def create_reply(request, forward_request):
        if request.command == "PUT" and request.path.endswith("/base/manifest") and put_replies:
            return put_replies.pop()
        status, headers, body = forward_request()
        is_cut = request.command == "GET" and request.path.endswith("/cut/manifest.tmp")
        return status, headers, body[:-1] if is_cut else body

    with run_proxy(monkeypatch, create_reply):
        cluster = start_cluster(aggregators=1, leaves=2, partitions=1)
        with cluster.connect() as connection:
            query(connection, "CREATE DATABASE shop")
            query(connection, f"BACKUP DATABASE shop TO 's3://{BUCKET}/base'")
            query(connection, f"RESTORE DATABASE copy FROM 's3://{BUCKET}/base'")
            with pytest.raises(pymysql.MySQLError, match="manifest fails its checksum"):
                query(connection, f"BACKUP DATABASE shop TO 's3://{BUCKET}/cut'")
    assert not put_replies
