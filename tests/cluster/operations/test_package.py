"""The Debian package, unpacked outside the checkout, runs the main job from its configuration."""

import contextlib
import shlex
import subprocess

import pymysql

from tests.cluster.harness import BUILD_DIRECTORY, HOST, query, run_program, wait_until
from tests.conftest import FIRST_PORT


def read_unit_command(root, role):
    unit = (root / f"lib/systemd/system/twinleaf-{role}.service").read_text()
    line = next(line for line in unit.splitlines() if line.startswith("ExecStart="))
    words = shlex.split(line.removeprefix("ExecStart="))
    return [f"{root}{word}" if word.startswith("/") else word for word in words]


def is_serving(port):
    try:
        with pymysql.connect(host=HOST, port=port, user="root") as connection:
            return {row[1] for row in query(connection, "SHOW PARTITIONS")} == {"healthy"}
    except pymysql.OperationalError:
        return False


def test_unpacked_package_runs_the_marketplace(tmp_path):
    run_program("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", tmp_path)
    root = tmp_path / "root"
    run_program("dpkg", "--extract", next(tmp_path.glob("*.deb")), root)
    for name in ("prometheus-alerts.yml", "grafana-dashboard.json"):
        assert (root / "usr/share/doc/twinleaf/packaging" / name).exists()
    port = FIRST_PORT + 100
    configuration = root / "etc/twinleaf/twinleaf.toml"
    text = configuration.read_text().replace("/var/lib/twinleaf", str(tmp_path))
    for offset, default_port in enumerate((3306, 4406, 4407, 4480, 4481)):
        text = text.replace(f':{default_port}"', f':{port + offset}"')
    configuration.write_text(text)

    program = root / "usr/bin/twinleaf"
    run_program(program, "init", "--data-dir", tmp_path / "aggregator", "--partitions", 8)
    second_leaf = [f"--data-dir={tmp_path}/second-leaf", f"--listen={HOST}:{port + 5}"]
    commands = [
        read_unit_command(root, "aggregator"),
        read_unit_command(root, "leaf"),
        [program, "leaf", *second_leaf, f"--join={HOST}:{port + 1}"],
    ]
    with contextlib.ExitStack() as stack:
        for command in commands:
            process = stack.enter_context(subprocess.Popen([*command, "--threads=1"], cwd=tmp_path))
            stack.callback(process.kill)
        wait_until(lambda: is_serving(port), "the partitions to serve")
        bench = [root / "usr/bin/twinleaf-bench", "marketplace"]
        for action in ("load", "run", "verify"):
            output = run_program(
                *bench, action, f"--hosts={HOST}:{port}", "--duration=1", cwd=tmp_path
            )
    assert "0 violations" in output
