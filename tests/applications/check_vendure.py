"""Runs an unchanged Vendure on a local cluster and on MySQL, and compares the results.

Usage: python3 -m tests.applications.check_vendure
It installs Vendure from npm into the build directory, so the test suite does not run it.
"""

import os
import shutil
import tempfile
from pathlib import Path

from tests.cluster.harness import BUILD_DIRECTORY, Cluster, query, run_program
from tests.differential.outcome import connect
from tests.differential.reference import run_mysql

DIRECTORY = BUILD_DIRECTORY / "vendure"
FIRST_PORT = int(os.environ.get("TWINLEAF_TEST_PORT", "23000"))


def run_shop(mysql_port: int) -> str:
    with connect(mysql_port) as connection:
        query(connection, "CREATE DATABASE vendure")
    environment = {**os.environ, "VENDURE_DISABLE_TELEMETRY": "true"}
    output = run_program(
        "node", "shop.js", mysql_port, FIRST_PORT + 901, cwd=DIRECTORY, env=environment
    )
    return output.splitlines()[-1]


def main() -> None:
    shutil.copytree(Path(__file__).parent / "vendure", DIRECTORY, dirs_exist_ok=True)
    run_program("npm", "install", "--ignore-scripts", "--no-audit", "--no-fund", cwd=DIRECTORY)
    with run_mysql(FIRST_PORT + 900):
        expected = run_shop(FIRST_PORT + 900)
    with (
        tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory,
        Cluster(
            Path(directory), FIRST_PORT, threads=2, partitions=16, memory_limit="512MiB"
        ) as cluster,
    ):
        actual = run_shop(cluster.mysql_ports[0])
    print(f"MySQL:    {expected}\nTwinleaf: {actual}")
    assert actual == expected


if __name__ == "__main__":
    main()
