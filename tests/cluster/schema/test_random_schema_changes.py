"""Random sequences of ALTER TABLE, BACKUP and RESTORE keep every constraint, as MySQL judges it."""

import contextlib
import random
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest

from tests.cluster.harness import HOST, query, wait_until
from tests.cluster.schema.schema_generator import CHILD, PARENT, SchemaGenerator

SEED_COUNT = 12
# The first and the last of these seeds create a foreign key with ON UPDATE CASCADE.
NO_PAD_SEEDS = range(18, 22)
STEP_COUNT = 30
WRITES_PER_STEP = 6
ORPHAN_ERROR = 1452
# MySQL refuses to convert a column of a foreign key even if no row would lose its parent, and
# refuses a row that references its own secondary key. It then only has to find no orphan.
CONSERVATIVE_ERRORS = (1832, 1833, ORPHAN_ERROR)
PARENT_KEY_PATTERN = re.compile(r",\n  (CONSTRAINT `to_parent` [^,\n]*)")


def connect_to_mysql(port):
    return pymysql.connect(host=HOST, port=port, user="root", autocommit=True, charset="utf8mb4")


def get_error_number(connection, statement):
    """Runs `statement`, and returns 0 if it succeeds."""
    try:
        query(connection, statement)
    except pymysql.MySQLError as error:
        return error.args[0]
    return 0


@contextlib.contextmanager
def disable_foreign_key_checks(connection):
    query(connection, "SET foreign_key_checks = 0")
    yield
    query(connection, "SET foreign_key_checks = 1")


def dump_table(connection, table):
    [(_, definition)] = query(connection, f"SHOW CREATE TABLE {table}")
    return definition, query(connection, f"SELECT * FROM {table} ORDER BY id")


def load_table(reference, table, definition, rows):
    """MySQL tests the unique keys and the checks, but no foreign key."""
    query(reference, f"USE {table.partition('.')[0]}")
    with disable_foreign_key_checks(reference):
        query(reference, f"DROP TABLE {table}")
        query(reference, definition)
        for row in rows:
            query(reference, f"INSERT INTO {table} VALUES %s", [row])


def list_orphans(connection):
    [(_, definition)] = query(connection, f"SHOW CREATE TABLE {CHILD}")
    query(connection, "USE children")
    orphans = []
    for column, parent, key in re.findall(r"KEY \((\S+)\) REFERENCES (\S+) \((\S+)\)", definition):
        parents = f"SELECT * FROM {parent} AS p WHERE p.{key} = c.{column}"
        condition = f"{column} IS NOT NULL AND NOT EXISTS ({parents})"
        orphans += query(connection, f"SELECT * FROM {CHILD} AS c WHERE {condition}")
    return orphans


class Comparison:
    """Runs each statement on both servers. For MySQL, a dump stands for a backup."""

    def __init__(self, connection, reference):
        self._connection = connection
        self._reference = reference
        self._backups = {}

    def execute(self, statement):
        actual = get_error_number(self._connection, statement)
        if actual == ORPHAN_ERROR and "COLLATE" in statement:
            self._assert_refused_or_leaves_orphans(statement)
            return
        expected = get_error_number(self._reference, statement)
        if actual == 0 and expected in CONSERVATIVE_ERRORS:
            with disable_foreign_key_checks(self._reference):
                expected = get_error_number(self._reference, statement)
        print(f"{statement}; -- {actual}")
        # A statement with several problems may report any of them.
        assert (actual == 0) == (expected == 0), f"{statement}: error {actual}, expected {expected}"

    def _assert_refused_or_leaves_orphans(self, statement):
        """MySQL tests no foreign key when it changes the collation of both its columns."""
        dump = dump_table(self._reference, CHILD)
        assert get_error_number(self._reference, statement) or list_orphans(self._reference)
        load_table(self._reference, CHILD, *dump)

    def back_up(self, table, name):
        query(self._connection, f"BACKUP DATABASE {table.partition('.')[0]} TO '{name}'")
        self._backups[table] = (name, *dump_table(self._reference, table))

    def restore(self, table):
        name, definition, rows = self._backups[table]
        database = table.partition(".")[0]
        print(f"-- RESTORE {name}")
        with disable_foreign_key_checks(self._connection):
            query(self._connection, f"DROP DATABASE {database}")
        query(self._connection, f"RESTORE DATABASE {database} FROM '{name}'")
        warnings = [number for _, number, _ in query(self._connection, "SHOW WARNINGS")]

        child_definition = definition if table == CHILD else dump_table(self._reference, CHILD)[0]
        drop_key = f"ALTER TABLE {CHILD} DROP FOREIGN KEY to_parent"
        get_error_number(self._reference, drop_key)
        load_table(self._reference, table, PARENT_KEY_PATTERN.sub("", definition), rows)
        key = PARENT_KEY_PATTERN.search(child_definition)
        number = key and get_error_number(self._reference, f"ALTER TABLE {CHILD} ADD {key[1]}")
        assert warnings == ([number] if number else [])
        if number:
            query(self._connection, drop_key)

    def assert_equal_rows(self):
        for table in (PARENT, CHILD):
            assert dump_table(self._connection, table)[1] == dump_table(self._reference, table)[1]
        assert list_orphans(self._reference) == []


@pytest.mark.parametrize("seed", [*range(SEED_COUNT), *NO_PAD_SEEDS])
def test_changes_and_restores_have_the_effects_that_they_have_in_mysql(cluster, mysql_port, seed):
    generator = SchemaGenerator(seed, uses_no_pad_keys=seed in NO_PAD_SEEDS)
    choices = random.Random(seed)
    with cluster.connect(seed % 3) as connection, connect_to_mysql(mysql_port) as reference:
        comparison = Comparison(connection, reference)
        for statement in generator.generate_schema():
            comparison.execute(statement)
        restored_table = CHILD
        for step in range(STEP_COUNT):
            for _ in range(WRITES_PER_STEP):
                comparison.execute(generator.generate_write())
            comparison.execute(generator.generate_alteration())
            if step % 15 == 6:
                restored_table = choices.choice([PARENT, CHILD])
                comparison.back_up(restored_table, f"random-{seed}-{step}")
            if step % 15 == 12:
                comparison.restore(restored_table)
            comparison.assert_equal_rows()


def run_writes(cluster, seed, writer_index, stop_event):
    """Returns the number of writes that succeeded."""
    generator = SchemaGenerator(seed)
    generator.reseed(writer_index)
    write_count = 0
    with cluster.connect(1 + writer_index) as connection:
        while not stop_event.is_set():
            write_count += get_error_number(connection, generator.generate_write()) == 0
    return write_count


def alter_during_writes(cluster, connection, seed, killed_node):
    generator = SchemaGenerator(seed)
    for statement in generator.generate_schema():
        query(connection, statement)
    running_jobs = "SHOW SCHEMA JOBS WHERE state NOT IN ('succeeded', 'failed')"
    scan = f"SELECT * FROM {CHILD}"
    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
        stack.callback(stop_event.set)
        writers = [executor.submit(run_writes, cluster, seed, i, stop_event) for i in range(2)]
        for step in range(STEP_COUNT):
            change = executor.submit(get_error_number, connection, generator.generate_alteration())
            if killed_node and step == STEP_COUNT // 2:
                cluster.kill_node(killed_node)
                wait_until(lambda: cluster.find_master() not in (None, killed_node), "a master")
            change.result()
            wait_until(lambda: not query(connection, running_jobs), "the end of the job")
            wait_until(lambda: not get_error_number(connection, scan), "all partitions")
            assert list_orphans(connection) == []
    assert all(writer.result() > 0 for writer in writers)


def test_constraints_hold_with_concurrent_writes_and_failovers(start_cluster, mysql_port):
    cluster = start_cluster(partitions=8)
    with cluster.connect(2) as connection, connect_to_mysql(mysql_port) as reference:
        for seed, killed_node in enumerate([None, None, "aggregator-0", "leaf-1"]):
            alter_during_writes(cluster, connection, seed, killed_node)
            for statement in SchemaGenerator(seed).generate_schema():
                query(reference, statement)
            query(reference, f"ALTER TABLE {CHILD} DROP FOREIGN KEY to_parent")
            for table in (PARENT, CHILD):
                load_table(reference, table, *dump_table(connection, table))
            assert list_orphans(reference) == []
