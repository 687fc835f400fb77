"""Runs the MySQL server whose answers are the reference."""

import bisect
import contextlib
import datetime
import getpass
import subprocess
import tempfile
import zoneinfo
from collections.abc import Iterator

import pymysql

from tests.cluster.harness import (
    BUILD_DIRECTORY,
    HOST,
    REPOSITORY_DIRECTORY,
    run_program,
    wait_until,
)
from tests.differential.outcome import connect
from tests.differential.values import DAYLIGHT_SAVING_ZONES

# MySQL 9.6 is no reference: it drops some NULL groups, and rounds quotients earlier. Install 8.4:
#     TOOLS_DIRECTORY=build/mysql8 scripts/install-tools mysql-server=8.4
MYSQLD = REPOSITORY_DIRECTORY / "build/mysql8/bin/mysqld"


def accepts_connections(port: int) -> bool:
    try:
        connect(port).close()
    except pymysql.OperationalError:
        return False
    return True


def find_transitions(zone_name: str) -> list[tuple[int, int]]:
    """Returns the Unix time and the new UTC offset of each change in the range of TIMESTAMP."""
    zone = zoneinfo.ZoneInfo(zone_name)

    def get_offset(unix_time: int) -> int:
        offset = datetime.datetime.fromtimestamp(unix_time, zone).utcoffset()
        return int(offset.total_seconds()) if offset else 0

    week = 7 * 24 * 3600
    transitions = [(-week, get_offset(-week))]
    for start in range(0, 2**31 - week, week):
        offset = get_offset(start + week)
        if offset != transitions[-1][1]:
            times = range(start, start + week)
            index = bisect.bisect(times, 0, key=lambda time: get_offset(time) != transitions[-1][1])
            transitions.append((start + index, offset))
    return transitions


def load_time_zones(port: int) -> None:
    """Does the work of mysql_tzinfo_to_sql, which the server's package lacks."""
    with connect(port) as connection, connection.cursor() as cursor:
        cursor.execute("USE mysql")
        for zone_id, name in enumerate([*DAYLIGHT_SAVING_ZONES, "America/Havana"], start=1):
            transitions = find_transitions(name)
            offsets = list(dict.fromkeys(offset for _, offset in transitions))
            tables: dict[str, list[tuple[object, ...]]] = {
                "time_zone": [(zone_id, "N")],
                "time_zone_name": [(name, zone_id)],
                "time_zone_transition_type": [
                    (zone_id, index, offset, 0, "") for index, offset in enumerate(offsets)
                ],
                "time_zone_transition": [
                    (zone_id, time, offsets.index(offset)) for time, offset in transitions
                ],
            }
            for table, rows in tables.items():
                cursor.execute(f"INSERT INTO {table} VALUES {', '.join(map(str, rows))}")


@contextlib.contextmanager
def run_mysql(port: int, *options: str) -> Iterator[None]:
    """Runs an empty server on loopback."""
    with tempfile.TemporaryDirectory(prefix="mysql-", dir=BUILD_DIRECTORY) as directory:
        command = [
            str(MYSQLD),
            "--no-defaults",
            f"--user={getpass.getuser()}",
            f"--datadir={directory}",
            "--innodb-flush-log-at-trx-commit=0",
            "--skip-log-bin",
            "--performance-schema=OFF",
        ]
        run_program(*command, "--initialize-insecure")
        command += [
            f"--bind-address={HOST}",
            f"--port={port}",
            "--socket=mysql.sock",
            "--mysqlx=OFF",
            # A background thread would otherwise change statistics, and so plans, at any time.
            "--innodb-stats-auto-recalc=OFF",
            "--default-time-zone=+00:00",
            *options,
        ]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            try:
                wait_until(lambda: accepts_connections(port), "mysqld to accept connections")
                load_time_zones(port)
                yield
            finally:
                process.kill()
