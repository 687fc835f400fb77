"""Seeded writes and schema changes pass from MySQL through Twinleaf to a second MySQL server.

TWINLEAF_TEST_SEEDS, such as "100-200", selects other seeds.
"""

import contextlib
import itertools
import os
import random

import pymysql
import pytest

from tests.cluster.binary_log.replica import (
    assert_equal_rows,
    follow_cluster,
    follow_server,
    get_position,
    get_status_row,
    run_gtid_server,
    wait_for_channel_error,
    wait_for_replica,
)
from tests.cluster.harness import HOST, query
from tests.conftest import FIRST_PORT

FIRST_SEED, LAST_SEED = map(int, os.environ.get("TWINLEAF_TEST_SEEDS", "1-3").split("-"))
SCHEMA_CHANGE_COUNT = 15
NUMBERS = ["0", "1", "-1", "7", "127", "2.5", "-0.125", "40000"]
TIMES = ["'2024-02-29 23:59:59.7'", "'1999-12-31 10:00:00'", "'2030-06-01'", "'0000-00-00'"]
TEXTS = ["''", "'a'", "'A '", "'Zürich'", "'12'", "'it''s'", "'a\\\\b'"]
DOCUMENTS = ["'[1, 2.5, null]'", "JSON_OBJECT('a', CAST(7 AS UNSIGNED), 'b', 1.50)", "'\"é\"'"]
# A column changes its type within one family. The values are those of its rows and defaults.
FAMILIES = [
    (["TINYINT", "INT", "BIGINT UNSIGNED", "DECIMAL(9, 2)", "DOUBLE", "FLOAT(9, 1)"], NUMBERS),
    (["DATE", "DATETIME", "DATETIME(3)", "TIMESTAMP NULL", "TIMESTAMP(6) NULL"], TIMES),
    (["CHAR(9)", "VARCHAR(9)", "VARCHAR(20) CHARSET latin1", "TEXT", "VARBINARY(30)"], TEXTS),
    (["TIME", "TIME(2)"], ["'-01:02:03.456'", "'100:00:00'"]),
    (["ENUM('a', 'b')", "ENUM('b', 'a', 'c')", "SET('a', 'b', 'c')"], ["'a'", "'b'", "'z'"]),
    (["JSON", "LONGTEXT"], DOCUMENTS),
]
APPLIED_SETTINGS = {
    "time_zone": ["'+00:00'", "'-08:00'", "SYSTEM"],
    "sql_mode": ["DEFAULT", "DEFAULT", "''", "NO_AUTO_VALUE_ON_ZERO", "'NO_BACKSLASH_ESCAPES'"],
    "character_set_client": ["utf8mb4", "utf8mb4", "latin1"],
    "foreign_key_checks": ["1", "0"],
    "auto_increment_increment": ["1", "5"],
    "timestamp": ["DEFAULT", "1600000000.75"],
}
# The channel may stop at a schema change under one of these, if it names the setting.
MISSING_MODES = ["PAD_CHAR_TO_FULL_LENGTH", "TIME_TRUNCATE_FRACTIONAL", "HIGH_NOT_PRECEDENCE"]
# Twinleaf converts strictly, so it also stops where MySQL loses values with such a warning.
LOSS_CODES = {1263, 1264, 1265, 1292, 1366}


class ChangeGenerator:
    """Changes the table `t` of the source. A statement that MySQL refuses has no effect."""

    def __init__(self, seed, session):
        self.random = random.Random(seed)
        self.session = session
        self.column_names = (f"c{index}" for index in itertools.count())
        self.families = {}  # By the name of a column other than `id`.
        self.statements = []

    def try_statement(self, statement):
        with contextlib.suppress(pymysql.DatabaseError):
            query(self.session, statement)
            self.statements.append(statement)
            return True
        return False

    def change_settings(self):
        """Returns the sql_mode."""
        settings = {name: self.random.choice(values) for name, values in APPLIED_SETTINGS.items()}
        if self.random.random() < 0.15:
            settings["sql_mode"] = self.random.choice(MISSING_MODES)
        assert self.try_statement("SET " + ", ".join(map(" = ".join, settings.items())))
        return settings["sql_mode"]

    def define_column(self, family):
        types, values = family
        type_name = self.random.choice(types)
        defaults = ["", f"DEFAULT {self.random.choice(values)}"]
        if values is TIMES:
            defaults.append(f"DEFAULT NOW({type_name.partition('(')[2][:1]})")
        if values is NUMBERS:
            defaults += ["NOT NULL", "DEFAULT (3 * 7)"]
        return f"{type_name} {self.random.choice(defaults)}"

    def create_table(self):
        self.families = {}
        key = self.random.choice(["AUTO_INCREMENT PRIMARY KEY", "PRIMARY KEY", "UNIQUE", ""])
        assert self.try_statement(f"CREATE TABLE t (id INT {key})")
        while len(self.families) < 3:
            self.add_column()

    def add_column(self):
        name, family = next(self.column_names), self.random.choice(FAMILIES)
        position = self.random.choice(["", "FIRST", "AFTER id"])
        if self.try_statement(f"ALTER TABLE t ADD {name} {self.define_column(family)} {position}"):
            self.families[name] = family

    def change_schema(self):
        name, new_name = self.random.choice(list(self.families)), next(self.column_names)
        definition = self.define_column(self.families[name])
        kind = self.random.choice(["add"] * 3 + ["change"] * 5 + ["drop", "other", "other"])
        if kind == "add" or len(self.families) == 1:
            self.add_column()
        elif kind == "change":
            if self.try_statement(f"ALTER TABLE t CHANGE {name} {new_name} {definition}"):
                self.families[new_name] = self.families.pop(name)
        elif kind == "drop":
            if self.try_statement(f"ALTER TABLE t DROP {name}"):
                del self.families[name]
        else:
            statements = [
                f"ALTER TABLE t ADD KEY ({name})",
                f"ALTER TABLE t ADD UNIQUE ({name}, id)",
                f"ALTER TABLE t ADD {new_name} INT AS (id % 7) STORED",
                "ALTER TABLE t ADD PRIMARY KEY (id)",
                "ALTER TABLE t DROP PRIMARY KEY",
                "ALTER TABLE t CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_bin",
                "RENAME TABLE t TO other, other TO t",
                "TRUNCATE t",
            ]
            self.try_statement(self.random.choice(statements))

    def choose_value(self, name):
        return self.random.choice([*self.families[name][1], "NULL", "DEFAULT"])

    def write_rows(self):
        self.try_statement("BEGIN")
        for _ in range(self.random.randint(2, 8)):
            name, row_id = self.random.choice(list(self.families)), self.random.randrange(20)
            columns = ", ".join(self.families)
            row = f"({row_id}, {', '.join(map(self.choose_value, self.families))})"
            statements = [
                *[f"INSERT INTO t (id, {columns}) VALUES {row}"] * 2,
                *[f"INSERT IGNORE INTO t (id, {columns}) VALUES {row}"] * 2,
                f"REPLACE INTO t (id, {columns}) VALUES {row}",
                f"UPDATE t SET {name} = {self.choose_value(name)} WHERE id % 3 = {row_id % 3}",
                f"UPDATE t SET id = id + 1 WHERE id > {row_id} ORDER BY id DESC",
                f"DELETE FROM t WHERE id = {row_id}",
            ]
            self.try_statement(self.random.choice(statements))
        self.try_statement("ROLLBACK" if self.random.random() < 0.1 else "COMMIT")


@pytest.fixture(scope="module")
def servers(cluster, mysql):
    """The source, whose zone SYSTEM is not UTC, the cluster, and the cluster's replica."""
    with pytest.MonkeyPatch.context() as patch, contextlib.ExitStack() as stack:
        patch.setenv("TZ", "IST-5:30")
        source = stack.enter_context(run_gtid_server(FIRST_PORT + 897))
        patch.undo()
        connection = stack.enter_context(cluster.connect())
        follow_server(connection, source, "")
        follow_cluster(mysql, cluster, 1)
        yield source, connection, mysql


def skip_to_present(follower, leader):
    query(follower, "STOP REPLICA")
    gtids = (
        get_position(leader)[2],
        get_status_row(follower, "SHOW REPLICA STATUS")["Executed_Gtid_Set"],
    )
    [(missing_gtids,)] = query(leader, "SELECT GTID_SUBTRACT(%s, %s)", gtids)
    query(follower, "SET GLOBAL gtid_purged = %s", "+" + missing_gtids)
    query(follower, "START REPLICA")


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_three_servers_have_equal_rows(servers, seed):
    source, connection, replica = servers
    database = f"seed_{seed}"
    for follower, leader in ((connection, source), (replica, connection)):
        skip_to_present(follower, leader)
    query(source, f"CREATE DATABASE {database}")
    session = pymysql.connect(
        host=HOST, port=source.port, user="root", database=database, autocommit=True
    )
    generator = ChangeGenerator(seed, session)

    def compare_servers():
        wait_for_replica(connection, source)
        assert_equal_rows(source, connection, database)
        wait_for_replica(replica, connection)
        assert_equal_rows(source, replica, database)

    def replace_table():
        skip_to_present(connection, source)
        generator.try_statement("SET sql_mode = DEFAULT")
        generator.try_statement("DROP TABLE t")
        generator.create_table()

    try:
        generator.create_table()
        for _ in range(SCHEMA_CHANGE_COUNT):
            for _ in range(2):
                generator.change_settings()
                generator.write_rows()
            sql_mode = generator.change_settings()
            generator.change_schema()
            warning_codes = {row[1] for row in query(session, "SHOW WARNINGS")}
            if message := wait_for_channel_error(connection, source):
                assert f"sql_mode {sql_mode}" in message or warning_codes & LOSS_CODES, message
                replace_table()
            compare_servers()
    finally:
        session.close()
        print(*generator.statements, sep=";\n")
