"""A dump keeps its distribution in Twinleaf, and also loads into MySQL."""

from pathlib import Path

import pymysql
import pytest

from tests.cluster.harness import HOST, REPOSITORY_DIRECTORY, query, run_program
from tests.special_names import (
    create_named_objects,
    describe_named_objects,
    drop_databases,
    generate_names,
    insert_default_row,
    quote_identifier,
)

LONG_ITEM = " + ".join(["1"] * 20)
LONG_NAME = "n" * 64
DEFINITIONS = {
    "r": "CREATE REFERENCE TABLE r (id INT PRIMARY KEY)",
    "t": "CREATE TABLE t (id INT PRIMARY KEY, a INT NOT NULL, GLOBAL KEY (id, a), SHARD KEY (a))",
}


def test_dump_loads_into_twinleaf_and_mysql(cluster, connection, database, mysql_port):
    def show_tables():
        return "".join(query(connection, f"SHOW CREATE TABLE {name}")[0][1] for name in DEFINITIONS)

    for statement in DEFINITIONS.values():
        query(connection, statement)
    query(connection, "INSERT INTO t VALUES (1, 2)")
    definitions = show_tables()
    assert all(clause in definitions for clause in ("REFERENCE", "GLOBAL", "SHARD KEY (`a`)"))
    options = ["--no-defaults", f"-h{HOST}", "-uroot"]
    dump = run_program("mysqldump", *options, f"-P{cluster.mysql_ports[0]}", "-B", database)
    for port in (cluster.mysql_ports[0], mysql_port):
        run_program("mysql", *options, f"-P{port}", "--skip-comments", input=dump)
        with pymysql.connect(host=HOST, port=port, user="root") as target:
            assert query(target, f"SELECT * FROM {database}.t") == [(1, 2)]
    assert show_tables() == definitions


def test_dump_keeps_a_materialized_view(cluster, connection, database, mysql_port):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY, a INT)")
    query(connection, "INSERT INTO t VALUES (1, 2), (2, 2)")
    # The dump has one of these views before the table, and one after it.
    for name in ("s", "v"):
        query(connection, f"CREATE MATERIALIZED VIEW {name} AS SELECT a, SUM(id) FROM t GROUP BY a")
    options = ["--no-defaults", f"-h{HOST}", "-uroot"]
    dump = run_program("mysqldump", *options, f"-P{cluster.mysql_ports[0]}", "-B", database)
    for port in (cluster.mysql_ports[0], mysql_port):
        run_program("mysql", *options, f"-P{port}", "--skip-comments", input=dump)
        with pymysql.connect(host=HOST, port=port, user="root", database=database) as target:
            kinds = dict(query(target, "SHOW FULL TABLES"))
            assert kinds == {"s": "VIEW", "t": "BASE TABLE", "v": "VIEW"}
            assert "sum(" in query(target, "SHOW CREATE VIEW v")[0][1]
    assert query(connection, "SELECT * FROM s, v") == [(2, 3, 2, 3)]
    views = "SELECT TABLE_NAME FROM information_schema.MATERIALIZED_VIEWS WHERE TABLE_SCHEMA = %s"
    assert query(connection, views, database) == [("s",), ("v",)]


def test_names_stay_names_in_a_dump(cluster, connection, database, mysql_port):
    names = ["a*/;CREATE USER intruder;/*", "a/*b", "a*/b", *generate_names(seed=1, name_count=13)]
    for index, name in enumerate(names):
        key, time = quote_identifier(name), quote_identifier(name + "2")
        query(
            connection,
            f"CREATE TABLE t{index} ({key} INT PRIMARY KEY, {time} DATETIME, KEY {key} ({time}),"
            f" SHARD KEY ({key})) TTL = {time} + INTERVAL 1 DAY",
        )

    def show_tables():
        return [query(connection, f"SHOW CREATE TABLE t{index}") for index in range(len(names))]

    definitions = show_tables()
    options = ["--no-defaults", f"-h{HOST}", "-uroot", "--default-character-set=utf8mb4"]
    dump = run_program("mysqldump", *options, f"-P{cluster.mysql_ports[0]}", "-B", database)
    columns = (
        "SELECT COLUMN_NAME FROM information_schema.COLUMNS"
        " WHERE TABLE_SCHEMA = %s AND ORDINAL_POSITION = 1"
    )
    for port in (cluster.mysql_ports[0], mysql_port):
        run_program("mysql", *options, f"-P{port}", input=dump)
        with pymysql.connect(host=HOST, port=port, user="root") as target:
            assert query(target, "SELECT user FROM mysql.user WHERE user = 'intruder'") == []
            assert sorted(row[0] for row in query(target, columns, database)) == sorted(names)
    assert show_tables() == definitions


def test_dump_keeps_special_characters_in_all_names_and_values(cluster, mysql_port):
    names = generate_names(seed=2, name_count=6)
    options = ["--no-defaults", f"-h{HOST}", "-uroot", "--default-character-set=utf8mb4"]

    def describe_databases(server):
        for name in names:
            insert_default_row(server, name)
        return [describe_named_objects(server, name) for name in names]

    with (
        cluster.connect() as source,
        pymysql.connect(host=HOST, port=mysql_port, user="root", autocommit=True) as mysql,
    ):
        query(mysql, "CREATE USER IF NOT EXISTS root@'%'")  # The views' definer.
        query(mysql, "GRANT ALL ON *.* TO root@'%'")
        try:
            for name in names:
                create_named_objects(source, name)
            dump = run_program("mysqldump", *options, f"-P{source.port}", "-B", "--", *names)
            expected_descriptions = describe_databases(source)
            drop_databases(source, names)
            for target in (source, mysql):
                run_program("mysql", *options, f"-P{target.port}", input=dump)
                assert describe_databases(target) == expected_descriptions
        finally:
            for server in (source, mysql):
                drop_databases(server, names)


def test_dump_of_all_databases_has_all_rows(start_cluster, mysql_port):
    cluster = start_cluster(aggregators=1, leaves=2, partitions=2)
    databases = ("billing", "shop")  # They sort before and after `mysql`.
    with cluster.connect() as connection:
        for name in databases:
            query(connection, f"CREATE DATABASE {name}")
            query(connection, f"CREATE TABLE {name}.t SELECT '{name}' AS name")
        query(connection, "CREATE USER reader")
        query(connection, "GRANT SELECT, LOCK TABLES ON shop.* TO reader")
    program = [REPOSITORY_DIRECTORY / "build/tools/bin/mysqldump", "--no-defaults", f"-h{HOST}"]
    program += [f"-P{cluster.mysql_ports[0]}", "--all-databases"]
    assert "('shop')" in run_program(*program, "-ureader", "--no-tablespaces")
    for options in ([], ["--single-transaction", "--routines", "--events", "--flush-privileges"]):
        dump = run_program(*program, "-uroot", *options)
        for port in (cluster.mysql_ports[0], mysql_port):
            with pymysql.connect(host=HOST, port=port, user="root") as target:
                for name in databases:
                    query(target, f"DROP DATABASE IF EXISTS {name}")
                run_program(
                    "mysql", "--no-defaults", f"-h{HOST}", "-uroot", f"-P{port}", input=dump
                )
                assert query(target, "SELECT * FROM billing.t, shop.t") == [databases]


def test_mysql_accepts_the_expressions_of_a_dump(cluster, connection, database, mysql_port):
    statements = [
        "CREATE TABLE t (code CHAR(9), tags JSON, created TIMESTAMP,"
        " short CHAR(9) AS (TRIM(LEADING '0' FROM code)),"
        " label CHAR(9) DEFAULT (TRIM(TRAILING 'x' FROM 'axx')),"
        " KEY ((TRIM(TRAILING '0' FROM code))), CHECK (code MEMBER OF (tags)),"
        " CHECK (code REGEXP '^[0-9]+$'))",
        "CREATE TABLE u (a INT, CONSTRAINT positive CHECK (a > 0))",
        "CREATE TABLE copy LIKE u",
        """INSERT INTO t (code, tags) VALUES ('010', '["010"]')""",
        f"CREATE VIEW v AS SELECT *, 'a ', '' FROM (SELECT {LONG_ITEM}, short, label,"
        " TRIM(LEADING '0' FROM code) FROM t) d",
        "CREATE VIEW w AS SELECT CAST(created AT TIME ZONE '+00:00' AS DATETIME) AS utc FROM t",
    ]
    for statement in statements:
        query(connection, statement)
    options = ["--no-defaults", f"-h{HOST}", "-uroot"]
    dump = run_program("mysqldump", *options, f"-P{cluster.mysql_ports[0]}", "-B", database)
    definition = query(connection, "SHOW CREATE TABLE t")[0][1]
    with pymysql.connect(host=HOST, port=mysql_port, user="root") as target:
        query(target, "CREATE USER IF NOT EXISTS root@'%'")  # The view's definer.
        query(target, "GRANT ALL ON *.* TO root@'%'")
    for port in (cluster.mysql_ports[0], mysql_port):
        run_program("mysql", *options, f"-P{port}", input=dump)
        with pymysql.connect(host=HOST, port=port, user="root", database=database) as target:
            assert query(target, "SELECT * FROM v") == [(20, "10", "a", "10", "a ", "")]
            # myloader creates tables with this setting.
            query(target, "SET NAMES binary")
            query(target, "DROP TABLE t")
            query(target, definition)


@pytest.mark.parametrize(
    "statements",
    [
        [
            "CREATE TABLE t (`a😀` INT CHECK (`a😀` > 0), b INT AS (`a😀` + 1))",
            "CREATE VIEW v AS SELECT `a😀` FROM t `t😀` FOR SHARE OF `t😀`",
        ],
        ["CREATE VIEW w AS SELECT '😀'", "CREATE VIEW v AS SELECT * FROM w"],
        ["CREATE VIEW v AS SELECT * FROM JSON_TABLE('1', '$' COLUMNS (`a ` INT PATH '$')) j"],
        ["CREATE VIEW v AS SELECT `É ` FROM (SELECT 1 AS `é `) d"],
        [f"CREATE VIEW v AS SELECT * FROM (SELECT {LONG_ITEM}, 2 AS Name_exp_item_1) d"],
        [
            "CREATE TABLE t (a INT PRIMARY KEY, CONSTRAINT positive CHECK (a > 0))",
            f"CREATE TABLE {LONG_NAME} LIKE t",
            f"ALTER TABLE {LONG_NAME} ADD FOREIGN KEY (a) REFERENCES t (a)",
            f"CREATE VIEW v AS SELECT * FROM {LONG_NAME}",
        ],
    ],
    ids=["emoji-column", "emoji-item", "json-table", "letter-case", "collision", "constraints"],
)
def test_dump_with_unusual_names_loads(cluster, connection, database, statements):
    for statement in statements:
        query(connection, statement)
    expected_rows = query(connection, "SELECT * FROM v")
    options = ["--no-defaults", f"-h{HOST}", "-uroot", f"-P{cluster.mysql_ports[0]}"]
    options.append("--default-character-set=utf8mb4")
    dump = run_program("mysqldump", *options, "--add-drop-database", "-B", database)
    run_program("mysql", *options, input=dump)
    assert query(connection, f"SELECT * FROM {database}.v") == expected_rows


@pytest.mark.parametrize(
    ("first_table", "second_table"),
    [
        ("a INT, CONSTRAINT positive CHECK (a > 0)", "a INT CONSTRAINT positive CHECK (a > 0)"),
        (
            "a INT UNIQUE, b INT, CONSTRAINT parent FOREIGN KEY (b) REFERENCES t (a)",
            "b INT, CONSTRAINT parent FOREIGN KEY (b) REFERENCES t (a)",
        ),
        ("a INT, b INT AS (a) VIRTUAL UNIQUE", "b INT, FOREIGN KEY (b) REFERENCES t (b)"),
    ],
    ids=["check-name", "foreign-key-name", "virtual-parent-column"],
)
def test_both_servers_accept_the_constraints_of_a_dump(
    cluster, connection, database, mysql_port, first_table, second_table
):
    query(connection, "SET foreign_key_checks = 0")  # As in the load of a dump of release 0.4.0.
    query(connection, f"CREATE TABLE t ({first_table})")
    query(connection, f"CREATE TABLE u ({second_table})")
    definition = query(connection, "SHOW CREATE TABLE u")
    assert "/*" not in definition[0][1]
    options = ["--no-defaults", f"-h{HOST}", "-uroot"]
    dump = run_program("mysqldump", *options, f"-P{cluster.mysql_ports[0]}", "-B", database)
    for port in (mysql_port, cluster.mysql_ports[0]):
        run_program("mysql", *options, f"-P{port}", input=dump)
    assert query(connection, "SHOW CREATE TABLE u") == definition


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0"])
def test_dump_of_an_earlier_release_loads(cluster, connection, database, release):
    dump = (Path(__file__).parent / "dumps" / f"{release}.sql").read_text()
    options = ["--no-defaults", f"-h{HOST}", "-uroot", f"-P{cluster.mysql_ports[0]}"]
    run_program("mysql", *options, database, input=dump)
    report = query(connection, "SELECT * FROM report ORDER BY number")
    assert report == [("süd", "10", 6.5), ("süd", "7", 0)]
    query(connection, "DELETE FROM customers WHERE id = 2")
    assert query(connection, "SELECT id FROM orders") == [(1,)]
    if release == "0.4.0":
        assert query(connection, "SELECT total FROM totals WHERE order_id = 1") == [(6.5,)]
        search = "SELECT id FROM parts JOIN usages USING (code) WHERE MATCH (body) AGAINST ('oak')"
        assert query(connection, search) == [(1,)]
