"""Replies that S3's documentation allows, injected by a proxy in front of MinIO."""

import http.client
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from tests.cluster.harness import HOST, query, wait_until
from tests.cluster.s3_server import BUCKET
from tests.conftest import FIRST_PORT

PROXY_PORT = FIRST_PORT + 895


def create_proxy(endpoint, completion_paths):
    """The first completion of a multipart upload gets the status 200 without a result."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            is_completion = self.command == "POST" and "uploadId=" in self.path
            if is_completion and not completion_paths:
                status, headers, content = 200, [("Content-Length", "2")], b"  "
            else:
                upstream = http.client.HTTPConnection(endpoint.removeprefix("http://"))
                upstream.request(self.command, self.path, body, dict(self.headers))
                response = upstream.getresponse()
                status, headers, content = response.status, response.getheaders(), response.read()
                upstream.close()
            if is_completion:
                completion_paths.append(self.path)
            self.send_response_only(status)
            for name, value in headers:
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_PUT = do_POST = do_DELETE = forward_request  # noqa: N815

    return ThreadingHTTPServer((HOST, PROXY_PORT), Handler)


def test_base_copy_is_repeated_after_a_completion_without_a_result(
    s3_server, start_cluster, monkeypatch
):
    completion_paths: list[str] = []
    with create_proxy(os.environ["TWINLEAF_S3_ENDPOINT"], completion_paths) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            monkeypatch.setenv("TWINLEAF_S3_ENDPOINT", f"http://{HOST}:{PROXY_PORT}")
            cluster = start_cluster(aggregators=1, leaves=2, partitions=1)
            with cluster.connect() as connection:
                query(connection, "CREATE DATABASE shop")
                query(connection, "CREATE TABLE shop.t (id INT PRIMARY KEY, body LONGBLOB)")
                for row_id in range(16):
                    body = os.urandom(500_000).hex()
                    query(connection, f"INSERT INTO shop.t VALUES ({row_id}, X'{body}')")
                query(connection, f"SET GLOBAL log_archive = 's3://{BUCKET}/log'")
                wait_until(
                    lambda: sum("/copy-" in path for path in completion_paths) == 2,
                    "the second base copy",
                )
        finally:
            proxy.shutdown()
