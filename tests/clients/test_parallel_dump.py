"""Each lock mode of the dump tools gives one consistent state while transfers run."""

import contextlib
import re
from functools import partial

import pytest

from tests.cluster.harness import HOST, query, run_program
from tests.faults.injection import repeat_steps
from tests.known_bugs import assert_known_bug_fixed, known_bug

TABLES = ["cash", "receivable", "revenue", "tax"]
DUMP_COUNT = 5


def transfer(connection, key):
    query(connection, "BEGIN")
    for table, amount in ((TABLES[key], 10**key), (TABLES[key - 1], -(10**key))):
        query(connection, f"UPDATE {table} SET cents = cents + {amount} WHERE id = {key}")
    query(connection, "COMMIT")


@pytest.fixture
def transfers(cluster, database, connection):
    """Moves amounts between the tables, through all aggregators. Their total stays 0."""
    keys = range(len(TABLES))
    for table in TABLES:
        query(connection, f"CREATE TABLE {table} (id INT PRIMARY KEY, cents BIGINT NOT NULL)")
        query(connection, f"INSERT INTO {table} VALUES " + ",".join(f"({key},0)" for key in keys))
    with contextlib.ExitStack() as stack:
        writers = [
            cluster.connect(key % len(cluster.mysql_ports), database=database) for key in keys
        ]
        steps = [partial(transfer, stack.enter_context(writers[key]), key) for key in keys]
        with repeat_steps(steps, 0):
            yield


def check_total(dump):
    values = [int(value) for value in re.findall(r"\(\d+,(-?\d+)\)", dump)]
    assert len(values) == len(TABLES) ** 2 and sum(values) == 0, values


@pytest.mark.usefixtures("transfers")
@pytest.mark.parametrize(
    "options",
    [[], ["--lock-all-tables"], ["--trx-consistency-only"], ["--less-locking"]],
    ids=str,
)
def test_mydumper_writes_one_state(cluster, database, tmp_path, options):
    address = ["-h", HOST, "-P", str(cluster.mysql_ports[0]), "-u", "root"]
    for index in range(DUMP_COUNT):
        output_directory = tmp_path / str(index)
        run_program("mydumper", *address, *options, "-B", database, "-o", str(output_directory))
        check_total("".join(path.read_text() for path in output_directory.glob("*.sql")))


@known_bug("journal/bugs/open/mydumper-omits-columns.md")
def test_mydumper_writes_a_column_with_a_default_expression(
    cluster, database, connection, tmp_path
):
    query(connection, "CREATE TABLE t (name TEXT, created DATETIME DEFAULT CURRENT_TIMESTAMP)")
    query(connection, "INSERT INTO t VALUES ('first', '2001-02-03')")
    address = ["-h", HOST, "-P", str(cluster.mysql_ports[0]), "-u", "root"]
    run_program("mydumper", *address, "-B", database, "-o", tmp_path)
    dump = "".join(path.read_text() for path in tmp_path.glob("*.sql"))
    assert "first" in dump
    assert_known_bug_fixed("2001-02-03" in dump, "the dump lacks the value of `created`")


@pytest.mark.usefixtures("transfers")
@pytest.mark.parametrize("program", ["mysqldump", "mariadb-dump"])
@pytest.mark.parametrize("option", ["--lock-tables", "--lock-all-tables"])
def test_mysqldump_writes_one_state(cluster, database, program, option):
    address = ["-h", HOST, "-P", str(cluster.mysql_ports[0]), "-u", "root"]
    for _ in range(DUMP_COUNT):
        check_total(run_program(program, "--no-defaults", *address, option, database))
