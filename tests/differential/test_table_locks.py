"""Table locks permit, refuse and block the same statements as MySQL's."""

from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest

from tests.differential.outcome import connect

DATABASE = "table_locks"
SCHEMA = f"""
    DROP DATABASE IF EXISTS {DATABASE}; CREATE DATABASE {DATABASE}; USE {DATABASE};
    CREATE TABLE t (id INT PRIMARY KEY, n INT); CREATE TABLE u (id INT PRIMARY KEY, n INT);
    CREATE TABLE parent (id INT PRIMARY KEY); CREATE VIEW v AS SELECT * FROM t;
    CREATE TABLE child (id INT PRIMARY KEY, parent_id INT,
                        FOREIGN KEY (parent_id) REFERENCES parent (id) ON DELETE CASCADE);
    INSERT INTO t VALUES (1, 0); INSERT INTO parent VALUES (1), (2); INSERT INTO child VALUES (1, 1)
"""
ROW_STATEMENTS = """
    SELECT * FROM t; SELECT * FROM v; SELECT * FROM t FOR SHARE; SELECT * FROM t FOR UPDATE;
    UPDATE t SET n = 1; REPLACE INTO u SELECT * FROM t; SELECT * FROM u; SELECT 1
"""
FOREIGN_KEY_STATEMENTS = """
    SELECT * FROM parent; SELECT * FROM child; INSERT INTO parent VALUES (3);
    DELETE FROM parent WHERE id = 1; INSERT INTO child VALUES (2, 2)
"""
GLOBAL_LOCK = "FLUSH TABLES WITH READ LOCK"
BACKUP_LOCK = "LOCK INSTANCE FOR BACKUP"

# The statements of the holder, and those that other sessions then run, one each and concurrently.
SCENARIOS = {
    "read": (f"LOCK TABLES t READ, v READ; {ROW_STATEMENTS}", ROW_STATEMENTS),
    "write": (f"LOCK TABLES t WRITE; {ROW_STATEMENTS}", ROW_STATEMENTS),
    "view": (f"LOCK TABLES v READ; {ROW_STATEMENTS}", ROW_STATEMENTS),
    "aliases": (
        "LOCK TABLES t AS a READ, t AS b WRITE, u WRITE; SELECT * FROM t; SELECT * FROM t a, t b;"
        "SELECT * FROM u a; UPDATE t a SET n = 1; UPDATE t b SET n = 1; INSERT INTO t SET id = 2;"
        "SELECT * FROM t a FOR UPDATE; DELETE b FROM t b JOIN u USING (id); TRUNCATE t;"
        "INSERT INTO u SELECT * FROM t a ON DUPLICATE KEY UPDATE n = 1; SELECT * FROM t b;"
        "ALTER TABLE u RENAME TO w; SELECT * FROM w; SELECT * FROM w u; LOCK TABLES v READ;"
        "SELECT * FROM v a",
        "SELECT * FROM t",
    ),
    "flushed-table": (f"FLUSH TABLES t WITH READ LOCK; {ROW_STATEMENTS}", ROW_STATEMENTS),
    "global": (f"{GLOBAL_LOCK}; {ROW_STATEMENTS}", f"{ROW_STATEMENTS}; {GLOBAL_LOCK}"),
    "backup": (
        f"{BACKUP_LOCK}; {BACKUP_LOCK}; {ROW_STATEMENTS}; CREATE TABLE own (id INT); UNLOCK TABLES",
        f"{ROW_STATEMENTS}; {BACKUP_LOCK}; CREATE TABLE w (id INT); DROP USER IF EXISTS nobody",
    ),
    "parent-read": ("LOCK TABLES parent READ", FOREIGN_KEY_STATEMENTS),
    "child-read": ("LOCK TABLES child READ", FOREIGN_KEY_STATEMENTS),
    "parent-write": (
        "LOCK TABLES parent WRITE; DELETE FROM parent WHERE id = 1; SELECT * FROM child",
        FOREIGN_KEY_STATEMENTS,
    ),
    "child-write": (
        "LOCK TABLES child WRITE; INSERT INTO child VALUES (3, 1); SELECT * FROM parent",
        FOREIGN_KEY_STATEMENTS,
    ),
    "own-changes-under-write": (
        """LOCK TABLES t WRITE, u READ; ALTER TABLE t ADD m INT; ALTER TABLE u ADD m INT;
           ALTER TABLE parent ADD m INT; TRUNCATE t; TRUNCATE u; CREATE TABLE w (id INT);
           CREATE VIEW x AS SELECT 1; DROP VIEW v; CREATE DATABASE IF NOT EXISTS table_locks;
           DROP DATABASE table_locks; ANALYZE TABLE t; SHOW TABLES;
           DROP TABLE IF EXISTS missing;
           RENAME TABLE t TO w; SELECT * FROM w; DROP TABLE u; DROP TABLE w;
           SELECT * FROM parent""",
        "SELECT * FROM u",
    ),
    "last-table-dropped": ("LOCK TABLES t WRITE; DROP TABLE t; SELECT * FROM u", "SELECT 1"),
    "own-changes-under-global": (
        f"""{GLOBAL_LOCK}; CREATE TABLE w (id INT); DROP TABLE u; DROP USER IF EXISTS nobody;
            LOCK TABLES t WRITE; LOCK TABLES t READ; SELECT * FROM u; UPDATE t SET n = 1; BEGIN;
            SELECT * FROM u; COMMIT""",
        "UPDATE u SET n = 1; LOCK TABLES t READ; LOCK TABLES parent WRITE; CREATE TABLE w (id INT)",
    ),
    "other-changes": (
        "LOCK TABLES t READ, u READ, v READ, child READ",
        "ALTER TABLE t ADD m INT; TRUNCATE u; DROP VIEW v; RENAME TABLE child TO w;"
        "CREATE TABLE x (id INT)",
    ),
    "other-locks": (
        "LOCK TABLES t READ, u READ",
        f"LOCK TABLES t READ; LOCK TABLES u WRITE; {BACKUP_LOCK}",
    ),
    "dropped-database": ("LOCK TABLES u READ", f"DROP DATABASE {DATABASE}"),
    "refused-requests": (
        f"""LOCK TABLES t READ, t WRITE; LOCK TABLES t a READ, u a READ;
            LOCK TABLES t READ, t a WRITE;
            {GLOBAL_LOCK}; FLUSH TABLES u WITH READ LOCK; {BACKUP_LOCK}; UNLOCK INSTANCE;
            LOCK TABLES t READ; FLUSH TABLES; FLUSH TABLES t; FLUSH TABLES u;
            LOCK TABLES missing READ;
            SELECT * FROM u; FLUSH TABLES v WITH READ LOCK; FLUSH TABLES missing WITH READ LOCK;
            SET SESSION TRANSACTION READ ONLY; LOCK TABLES t WRITE; UNLOCK INSTANCE""",
        "UPDATE t SET n = 1",
    ),
    "commit-keeps-lock": ("LOCK TABLES t READ; COMMIT; ROLLBACK", "UPDATE t SET n = 1"),
    "begin-releases-lock": ("LOCK TABLES t READ; BEGIN; SELECT * FROM u", "UPDATE t SET n = 1"),
    "open-transaction": (
        "BEGIN; UPDATE t SET n = 1; SELECT * FROM u; SELECT * FROM child",
        "LOCK TABLES t READ; LOCK TABLES u WRITE; LOCK TABLES child READ",
    ),
}


def run_statements(connection: pymysql.Connection, text: str) -> list[tuple[str, int]]:
    """Returns each statement of `text` with its error number, which is 0 for a success."""
    outcomes = []
    for statement in map(str.strip, text.split(";")):
        try:
            connection.query(statement)
            outcomes.append((statement, 0))
        except pymysql.MySQLError as error:
            outcomes.append((statement, error.args[0]))
    return outcomes


def run_scenario(ports: list[int], name: str) -> list[tuple[str, int]]:
    def run_in_other_session(statement: str) -> tuple[str, int]:
        with connect(ports[-1]) as connection:
            run_statements(connection, f"USE {DATABASE}; SET lock_wait_timeout = 1")
            return run_statements(connection, statement)[0]

    holder_text, other_text = SCENARIOS[name]
    statements = other_text.split(";")
    with connect(ports[0]) as holder, ThreadPoolExecutor(len(statements)) as pool:
        assert not any(number for _, number in run_statements(holder, SCHEMA))
        return run_statements(holder, holder_text) + list(
            pool.map(run_in_other_session, statements)
        )


@pytest.mark.parametrize("name", SCENARIOS)
def test_locks_have_the_effect_of_mysql(mysql_port, cluster, name):
    with ThreadPoolExecutor() as pool:
        expected = pool.submit(run_scenario, [mysql_port], name)
        assert run_scenario(cluster.mysql_ports, name) == expected.result()
