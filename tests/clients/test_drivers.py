"""Runs the programs in programs/, which use one driver each with its default options."""

import json
import os
import shutil
from pathlib import Path

from tests.cluster.harness import BUILD_DIRECTORY, query, run_program

PROGRAM_DIRECTORY = Path(__file__).parent / "programs"


def test_go(login):
    environment = {
        **os.environ,
        "GO111MODULE": "off",
        "GOPATH": "/usr/share/gocode",
        "GOCACHE": str(BUILD_DIRECTORY / "go-cache"),
    }
    run_program("go", "run", PROGRAM_DIRECTORY / "go_client.go", *login, env=environment)


def test_jdbc(login):
    driver = "/usr/share/java/mariadb-java-client.jar"
    run_program("java", "-cp", driver, PROGRAM_DIRECTORY / "JdbcClient.java", *login)


def run_node_program(name, *arguments):
    prefix = BUILD_DIRECTORY / "node-clients" / name
    prefix.mkdir(parents=True, exist_ok=True)
    for file_name in ("package.json", "package-lock.json", name):
        shutil.copy(PROGRAM_DIRECTORY / file_name, prefix)
    run_program("npm", "ci", "--prefer-offline", "--no-audit", "--ignore-scripts", cwd=prefix)
    return run_program("node", prefix / name, *arguments)


def test_node(login):
    run_node_program("node_client.js", *login)


def test_zongji_reads_the_binary_log(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2)
    with cluster.connect() as connection:
        query(connection, "SET GLOBAL log_bin = ON")
    key = {"id": 4_000_000_000, "kind": "b"}
    changed_row = {**key, "document": {"ü": [1, True]}}
    assert json.loads(run_node_program("zongji_client.mjs", cluster.mysql_ports[0])) == [
        ["writerows", {**key, "price": "-1.50", "day": "2024-02-29"}],
        ["updaterows", {"before": {**key, "document": None}, "after": changed_row}],
        ["deleterows", changed_row],
    ]


def test_php(login):
    run_program("php", PROGRAM_DIRECTORY / "php_client.php", *login)
