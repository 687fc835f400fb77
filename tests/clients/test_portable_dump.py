"""A dump keeps its distribution in Twinleaf, and also loads into MySQL."""

import pymysql

from tests.cluster.harness import HOST, query, run_program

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
