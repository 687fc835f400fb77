"""The systems under comparison. Each acknowledges a write only when two servers have it."""

from __future__ import annotations

import os
import shutil
import signal
import subprocess
import time
from abc import ABC, abstractmethod
from pathlib import Path

from bench.process_statistics import read_cpu_seconds
from tests.cluster.harness import HOST, TWINLEAF, Cluster, run_program, wait_until

POSTGRESQL_PROGRAM_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
IDLE_CORE_COUNT = 0.3
IDLE_POLL_SECONDS = 0.25
IDLE_TIMEOUT_SECONDS = 120


class System(ABC):
    """Servers on loopback. They inherit the CPU affinity of the caller of start()."""

    dialect = "mysql"
    user = "root"
    DATA_FILE_PATTERN = "*/*/*.ibd"

    def __init__(self, directory: Path, port: int, memory_mebibytes: int):
        """`memory_mebibytes` is a Twinleaf node's whole limit, and a peer's buffer pool."""
        self.memory_mebibytes = memory_mebibytes
        self.directory = directory
        self.ports = [port]
        self.uses_tls = False
        self.tls_directory = directory.with_name(f"{directory.name}-tls")
        # The server uses the same files as sysbench, which needs these names.
        self._certificate_path = self.tls_directory / "client-cert.pem"
        self._key_path = self.tls_directory / "client-key.pem"
        self._processes: list[subprocess.Popen[bytes]] = []

    def enable_tls(self) -> None:
        """Must precede start(). sysbench must then run in `tls_directory`."""
        self.uses_tls = True
        self.tls_directory.mkdir()
        command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost".split()
        run_program(*command, "-keyout", self._key_path, "-out", self._certificate_path)
        shutil.copy(self._certificate_path, self.tls_directory / "cacert.pem")

    @abstractmethod
    def start(self) -> None: ...

    def stop(self) -> None:
        for process in self._processes:
            process.send_signal(signal.SIGQUIT if self.dialect == "postgresql" else signal.SIGKILL)
            process.wait()

    def get_pids(self) -> list[int]:
        return [process.pid for process in self._processes]

    def list_data_files(self) -> list[Path]:
        return list(self.directory.glob(self.DATA_FILE_PATTERN))

    def get_cpu_seconds(self) -> float:
        return sum(map(read_cpu_seconds, self.get_pids()))

    def run_sql(self, sql: str, database: str = "", port: int = 0) -> str:
        client = ["mariadb", "--no-defaults", "--batch", "--skip-column-names", "--local-infile"]
        address = [f"--host={HOST}", f"--port={port or self.ports[0]}", f"--user={self.user}"]
        return run_program(*client, *address, f"--database={database}", "-e", sql)

    def load_csv(self, database: str, table: str, path: Path) -> None:
        sql = f"LOAD DATA LOCAL INFILE '{path}' INTO TABLE {table} FIELDS TERMINATED BY ','"
        self.run_sql(sql, database)

    def analyze(self, database: str) -> None:  # noqa: B027
        """Updates the planner's statistics after a load, if the system needs a command for it."""

    def get_sysbench_options(self, database: str) -> list[str]:
        ports = ",".join(map(str, self.ports))
        options = {"host": HOST, "port": ports, "user": self.user, "db": database}
        driver = "pgsql" if self.dialect == "postgresql" else "mysql"
        if self.uses_tls and driver == "mysql":
            options["ssl"] = "on"
        return [f"--db-driver={driver}", *(f"--{driver}-{n}={v}" for n, v in options.items())]

    def _spawn(self, *command: object, user: str | None = None) -> None:
        with (self.directory / "servers.log").open("ab") as log:
            arguments = [str(argument) for argument in command]
            self._processes.append(subprocess.Popen(arguments, stdout=log, stderr=log, user=user))

    def _wait_for_result(self, sql: str, expected_text: str, port: int = 0) -> None:
        def has_result() -> bool:
            try:
                return expected_text in self.run_sql(sql, port=port)
            except RuntimeError:
                return False

        wait_until(has_result, f"'{sql}' to return {expected_text}", 120)


def wait_until_idle(systems: list[System]) -> None:
    """Lets replicas and background work catch up, so that they do not slow the next run."""
    deadline = time.monotonic() + IDLE_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        cpu_seconds = sum(system.get_cpu_seconds() for system in systems)
        time.sleep(IDLE_POLL_SECONDS)
        cpu_seconds = sum(system.get_cpu_seconds() for system in systems) - cpu_seconds
        if cpu_seconds < IDLE_CORE_COUNT * IDLE_POLL_SECONDS:
            return


class ProgramCluster(Cluster):
    """A cluster whose `twinleaf` program can come from another build."""

    program = TWINLEAF

    def run_command(self, command: str, *arguments: object) -> str:
        return run_program(self.program, "cluster", command, "--dir", self.directory, *arguments)


class Twinleaf(System):
    """One aggregator and one pair of leaves."""

    dialect = "twinleaf"
    DATA_FILE_PATTERN = "leaf-*/shard-*/rows/*.sst"

    def __init__(
        self,
        directory: Path,
        port: int,
        memory_mebibytes: int,
        aggregator_threads: int,
        leaf_threads: int,
    ):
        super().__init__(directory, port, memory_mebibytes)
        self.cluster = ProgramCluster(
            directory,
            port,
            aggregators=1,
            leaves=2,
            aggregator_threads=aggregator_threads,
            leaf_threads=leaf_threads,
            memory_limit=f"{memory_mebibytes}MiB",
        )
        self._node_names = ["aggregator-0", "leaf-0", "leaf-1"]

    def start(self) -> None:
        """Starts the cluster, or the leaf that kill_leaf() has killed."""
        if "leaf-1" in self._node_names:
            self.cluster.start()
            if self.uses_tls:
                self.cluster.relaunch_node(
                    "aggregator-0",
                    [f"--tls-certificate={self._certificate_path}", f"--tls-key={self._key_path}"],
                )
                self._wait_for_result("SELECT 1", "1")
            return
        self.cluster.start_node("leaf-1")
        self._node_names.append("leaf-1")
        self.cluster.wait_until_redundant(3600)

    def stop(self) -> None:
        self.cluster.stop()

    def kill_leaf(self) -> None:
        """Kills one leaf, excludes it from the CPU time, and waits for the failover."""
        self.cluster.kill_node(self._node_names.pop())
        self.cluster.wait_until_available()

    def get_pids(self) -> list[int]:
        return [self.cluster.get_pid(name) for name in self._node_names]


class Postgresql(System):
    """A primary with a synchronous standby that flushes before it acknowledges."""

    dialect = "postgresql"
    user = "postgres"
    DATA_FILE_PATTERN = "*/base/[0-9]*/[0-9]*"
    SETTINGS = ("max_wal_size=16GB", "max_connections=600", "jit=off")

    def start(self) -> None:
        port = self.ports[0]
        # PostgreSQL refuses to run as root.
        owner = "postgres" if os.geteuid() == 0 else None
        if owner:
            shutil.chown(self.directory, owner)
        programs = POSTGRESQL_PROGRAM_DIRECTORY
        primary, standby = self.directory / "primary", self.directory / "standby"
        settings = [f"--{setting}" for setting in (*self.SETTINGS, "unix_socket_directories=")]
        if self.uses_tls:
            shutil.chown(self._key_path, owner or os.geteuid())
            settings += ["--ssl=on", f"--ssl_cert_file={self._certificate_path}"]
            settings += [f"--ssl_key_file={self._key_path}"]
        server = [programs / "postgres", "-h", HOST, "-B", f"{self.memory_mebibytes}MB", *settings]
        run_program(programs / "initdb", "-U", self.user, "--locale=C", primary, user=owner)
        self._spawn(*server, "-D", primary, "-p", port, "--synchronous_standby_names=*", user=owner)
        self._wait_for_result("SELECT 1", "1")
        source = ["-h", HOST, "-p", port, "-U", self.user, "--checkpoint=fast"]
        run_program(programs / "pg_basebackup", *source, "-R", "-D", standby, user=owner)
        self._spawn(*server, "-D", standby, "-p", port + 1, user=owner)
        self._wait_for_result("SELECT sync_state = 'sync' FROM pg_stat_replication", "t")

    def run_sql(self, sql: str, database: str = "", port: int = 0) -> str:
        address = f"postgresql://{self.user}@{HOST}:{port or self.ports[0]}/{database}"
        return run_program("psql", "-XAt", "--field-separator=\t", "-c", sql, address)

    def load_csv(self, database: str, table: str, path: Path) -> None:
        self.run_sql(f"\\copy {table} FROM '{path}' CSV", database)

    def analyze(self, database: str) -> None:
        self.run_sql("VACUUM ANALYZE", database)


class SemiSynchronousPair(System):
    """MySQL or MariaDB. The replica does not sync its relay log, which favours the peer."""

    COMMON_OPTIONS = (
        f"--bind-address={HOST} --socket=server.sock --performance-schema=OFF --local-infile=ON "
        "--transaction-isolation=READ-COMMITTED --max-connections=1000 --log-bin=binlog "
        "--max-prepared-stmt-count=1000000 --relay-log=relay "
        "--innodb-flush-method=O_DIRECT --innodb-flush-log-at-trx-commit=1 --sync-binlog=1 "
        "--sync-relay-log=0 --binlog-format=ROW --binlog-row-image=MINIMAL --user=root"
    )
    # The longest timeout keeps the primary from falling back to asynchronous replication.
    TIMEOUT_MILLISECONDS = 2**32 - 1

    def _start_pair(self, install: str, server: str, roles: tuple[str, str], follow: str) -> None:
        for index, role_options in enumerate(roles):
            paths = [f"--datadir={self.directory / str(index)}", f"--tmpdir={self.directory}"]
            port = self.ports[0] + index
            run_program(*install.split(), *paths)
            options = f"{server} {self.COMMON_OPTIONS} {role_options} --server-id={index + 1}"
            options += f" --innodb-buffer-pool-size={self.memory_mebibytes}M"
            if self.uses_tls:
                options += f" --ssl-cert={self._certificate_path} --ssl-key={self._key_path}"
            self._spawn(*options.split(), *paths, f"--port={port}")
            self._wait_for_result("SELECT 1", "1", port)
        self.run_sql(follow, port=self.ports[0] + 1)
        self._wait_for_result("SHOW STATUS LIKE 'Rpl_semi_sync_%_clients'", "\t1")


class Mariadb(SemiSynchronousPair):
    def start(self) -> None:
        self._start_pair(
            "mariadb-install-db --no-defaults --auth-root-authentication-method=normal",
            "/usr/sbin/mariadbd --no-defaults --innodb-log-file-size=2G",
            (
                "--rpl-semi-sync-master-enabled --rpl-semi-sync-master-wait-point=AFTER_SYNC "
                f"--rpl-semi-sync-master-timeout={self.TIMEOUT_MILLISECONDS}",
                "--rpl-semi-sync-slave-enabled --slave-parallel-threads=8",
            ),
            f"CHANGE MASTER TO MASTER_HOST='{HOST}', MASTER_PORT={self.ports[0]}, "
            "MASTER_USER='root'; START SLAVE",
        )


class Mysql(SemiSynchronousPair):
    """Needs the mysqld of MySQL 8.4 or 9 on PATH, from conda-forge for example."""

    def start(self) -> None:
        self._start_pair(
            "mysqld --no-defaults --initialize-insecure --user=root",
            "mysqld --no-defaults --mysqlx=OFF --innodb-redo-log-capacity=2G"
            + ("" if self.uses_tls else " --tls-version="),
            (
                "--plugin-load-add=semisync_source.so --rpl-semi-sync-source-enabled "
                f"--rpl-semi-sync-source-timeout={self.TIMEOUT_MILLISECONDS}",
                "--plugin-load-add=semisync_replica.so --rpl-semi-sync-replica-enabled "
                "--log-replica-updates=OFF",
            ),
            f"CHANGE REPLICATION SOURCE TO SOURCE_HOST='{HOST}', SOURCE_PORT={self.ports[0]}, "
            "SOURCE_USER='root', SOURCE_SSL=0; START REPLICA",
        )
