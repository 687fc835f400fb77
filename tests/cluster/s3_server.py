"""Runs MinIO on loopback, as a real S3-compatible server."""

from __future__ import annotations

import contextlib
import http.client
import subprocess
from pathlib import Path

from tests.cluster.harness import HOST, REPOSITORY_DIRECTORY, wait_until

# Install it with:
#     TOOLS_DIRECTORY=build/minio scripts/install-tools minio-server
MINIO = REPOSITORY_DIRECTORY / "build/minio/bin/minio"
BUCKET = "twinleaf"
ACCESS_KEY = "test-access-key"
SECRET_KEY = "test-secret-key"


class S3Server:
    """A server with one empty bucket. It contacts no other host."""

    def __init__(self, directory: Path, port: int):
        self._directory = directory
        self._port = port
        (directory / "data" / BUCKET).mkdir(parents=True)
        self.credentials_file = directory / "credentials"
        self.credentials_file.write_text(f"{ACCESS_KEY}:{SECRET_KEY}\n")
        self.node_environment = {
            "TWINLEAF_S3_ENDPOINT": f"http://{HOST}:{port}",
            "TWINLEAF_S3_CREDENTIALS_FILE": str(self.credentials_file),
        }

    def __enter__(self) -> S3Server:
        try:
            self.start()
        except BaseException:
            self.stop()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    def start(self) -> None:
        environment = {
            "HOME": str(self._directory),
            "MINIO_ROOT_USER": ACCESS_KEY,
            "MINIO_ROOT_PASSWORD": SECRET_KEY,
            "MINIO_BROWSER": "off",
            "MINIO_CALLHOME_ENABLE": "off",
            "MINIO_UPDATE": "off",
        }
        with (self._directory / "minio.log").open("a") as log:
            self.process = subprocess.Popen(
                [MINIO, "server", "--quiet", "--address", f"{HOST}:{self._port}", "data"],
                cwd=self._directory,
                env=environment,
                stdout=log,
                stderr=log,
            )
        wait_until(self._is_ready, "MinIO to start")

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()

    def count_objects(self, pattern: str) -> int:
        return len(list((self._directory / "data" / BUCKET).glob(pattern)))

    def _is_ready(self) -> bool:
        connection = http.client.HTTPConnection(HOST, self._port, timeout=10)
        with contextlib.closing(connection), contextlib.suppress(OSError):
            connection.request("GET", "/minio/health/cluster")
            return connection.getresponse().status == 200
        return False
