"""Each kind of statement needs the privileges that it needs in MySQL."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest

from tests.cluster.harness import HOST, query

COM_RESET_CONNECTION = 31
DATA_PRIVILEGES = ("SELECT", "INSERT", "UPDATE", "DELETE", "LOCK TABLES")
SCHEMA_PRIVILEGES = ("CREATE", "DROP", "ALTER", "INDEX", "REFERENCES", "CREATE VIEW")
PRIVILEGES = (*DATA_PRIVILEGES, *SCHEMA_PRIVILEGES, "SHOW VIEW")
# The account has all privileges on `own`, and lacks one on `other`.
SCHEMA = (
    "CREATE TABLE own.t (id INT PRIMARY KEY, n INT)",
    "CREATE TABLE other.t (id INT PRIMARY KEY, n INT)",
    "CREATE VIEW other.v AS SELECT id, n FROM other.t",
    "CREATE VIEW other.constant AS SELECT 1 AS code",
    "GRANT SELECT ON other.* TO clerk",
    "CREATE DEFINER = clerk VIEW own.v AS SELECT id, n FROM other.t",
    "CREATE VIEW own.nested AS SELECT id, n FROM own.v",
    "REVOKE SELECT ON other.* FROM clerk",
)
DATA_STATEMENTS = """
    SELECT COUNT(*) FROM other.t
    SELECT * FROM other.v
    SELECT * FROM own.v
    SELECT * FROM own.nested
    SELECT 1 FROM own.t WHERE FALSE AND EXISTS (SELECT 1 FROM other.t)
    SELECT 1 FROM own.t, LATERAL (SELECT n FROM other.t o WHERE o.id = t.id) d
    SELECT 1 UNION SELECT id FROM other.t
    WITH c AS (SELECT id FROM other.t) SELECT * FROM c
    SELECT * FROM other.t FOR SHARE
    SELECT * FROM other.t FOR UPDATE
    DO (SELECT COUNT(*) FROM other.t FOR UPDATE)
    SET @n = (SELECT COUNT(*) FROM other.t)
    SET @n = (SELECT COUNT(*) FROM other.t FOR UPDATE)
    INSERT IGNORE INTO other.t VALUES (1, 1)
    INSERT IGNORE INTO own.t SELECT * FROM other.t
    INSERT IGNORE INTO own.t SELECT * FROM other.t FOR UPDATE
    INSERT IGNORE INTO own.t SELECT * FROM own.v
    INSERT IGNORE INTO own.t VALUES (1, (SELECT MAX(n) FROM other.t))
    INSERT INTO other.t VALUES (1, 1) ON DUPLICATE KEY UPDATE n = 2
    INSERT INTO other.t VALUES (1, 1) ON DUPLICATE KEY UPDATE n = n + 1
    INSERT INTO own.t VALUES (1, 1) ON DUPLICATE KEY UPDATE n = (SELECT MAX(n) FROM other.t)
    REPLACE INTO other.t VALUES (1, 1)
    UPDATE other.t SET n = 1
    UPDATE other.t SET n = n + 1
    UPDATE other.t SET n = 1 WHERE id = 1
    UPDATE other.t SET n = 1 ORDER BY id LIMIT 1
    UPDATE own.t SET n = (SELECT MAX(n) FROM other.t)
    UPDATE other.t SET n = (SELECT MAX(n) FROM own.t)
    UPDATE other.t b SET n = (SELECT MAX(n) FROM own.t a WHERE a.id = b.id)
    UPDATE other.t b, own.t a SET b.n = a.n WHERE a.id = 1
    UPDATE other.t b JOIN own.t a USING (id) SET b.n = 1
    UPDATE other.t b LEFT JOIN own.t a ON a.id = b.id SET b.n = a.n
    UPDATE other.t b, LATERAL (SELECT b.n + 1 AS m) d SET b.n = d.m
    UPDATE other.t b, other.t c SET b.n = c.n
    DELETE FROM other.t WHERE EXISTS (SELECT 1 FROM own.t)
    DELETE FROM other.t WHERE EXISTS (SELECT 1 FROM own.t a WHERE a.id = other.t.id)
    UPDATE own.t a, other.t b SET a.n = 1
    UPDATE own.t a JOIN other.t b ON a.id = b.id SET b.n = 1
    UPDATE own.t, other.constant SET n = code
    UPDATE (SELECT 1) d LEFT JOIN (own.t a JOIN other.t b ON a.n = b.n) ON TRUE SET a.n = 1
    UPDATE (SELECT 1) d LEFT JOIN (own.t a JOIN own.v b ON a.n = b.n) ON TRUE SET a.n = 1
    UPDATE (SELECT 1) d LEFT JOIN other.t b ON b.n = 5 SET b.n = 1
    DELETE FROM other.t WHERE id = 2
    DELETE FROM own.t WHERE id IN (SELECT id FROM other.t)
    DELETE a FROM (SELECT 1) d LEFT JOIN (own.t a JOIN other.t b ON a.n = b.n) ON TRUE
    DELETE b FROM own.t a JOIN other.t b ON a.id = b.id
    DELETE b FROM own.t a, other.t b WHERE a.id = 1
    DELETE FROM other.t
    EXPLAIN SELECT * FROM other.t
    EXPLAIN SELECT * FROM own.nested
    EXPLAIN UPDATE other.t SET n = n + 1
    CHECKSUM TABLE other.t
    LOCK TABLES other.t READ
    UNLOCK TABLES
"""
# Each has the statement with which root undoes it.
SCHEMA_STATEMENTS = {
    "CREATE TABLE other.u (id INT)": "DROP TABLE other.u",
    "CREATE TABLE other.u SELECT 1 AS id": "DROP TABLE other.u",
    "CREATE TABLE own.u SELECT * FROM other.t": "DROP TABLE own.u",
    "CREATE TABLE own.u LIKE other.t": "DROP TABLE own.u",
    "CREATE TABLE own.u (id INT, FOREIGN KEY (id) REFERENCES other.t (id))": "DROP TABLE own.u",
    "CREATE VIEW own.w AS SELECT * FROM other.t": "DROP VIEW own.w",
    "CREATE VIEW other.w AS SELECT 1": "DROP VIEW other.w",
    "CREATE OR REPLACE VIEW other.constant AS SELECT 1 AS code": "DO 0",
    "CREATE INDEX i ON other.t (n)": "DROP INDEX i ON other.t",
    "ALTER TABLE other.t COMMENT 'text'": "DO 0",
    "RENAME TABLE other.t TO own.u": "RENAME TABLE own.u TO other.t",
    "RENAME TABLE own.t TO other.u": "RENAME TABLE other.u TO own.t",
    "TRUNCATE TABLE other.t": "DO 0",
    "DROP TABLE IF EXISTS other.missing": "DO 0",
}
DENIALS = (1044, 1142, 1143, 1345, 1356)


@contextlib.contextmanager
def create_schema(port):
    """Yields a connection of root."""
    with pymysql.connect(host=HOST, port=port, user="root", autocommit=True) as root:
        for statement in (
            *("CREATE DATABASE own", "CREATE DATABASE other", "CREATE ROLE staff"),
            *("CREATE USER clerk DEFAULT ROLE staff", "GRANT ALL ON own.* TO clerk", *SCHEMA),
        ):
            query(root, statement)
        try:
            yield root
        finally:
            for name in ("DATABASE own", "DATABASE other", "USER clerk", "ROLE staff"):
                query(root, f"DROP {name}")


def is_denied(connection, statement):
    try:
        query(connection, statement)
    except pymysql.MySQLError as error:
        assert error.args[0] in DENIALS, f"{statement}: {error}"
        return True
    return False


def list_denials(port, grantee, statements, missing_sets):
    denials = set()
    with create_schema(port) as root:
        for missing in missing_sets:
            granted = ", ".join(name for name in PRIVILEGES if name not in missing)
            query(root, f"GRANT {granted} ON other.* TO {grantee}")
            with pymysql.connect(
                host=HOST, port=port, user="clerk", database="own", autocommit=True
            ) as clerk:
                for statement, undo_statement in statements.items():
                    if is_denied(clerk, statement):
                        denials.add((statement, *sorted(missing)))
                    else:
                        query(root, undo_statement)
            query(root, f"REVOKE {granted} ON other.* FROM {grantee}")
    return denials


def find_differences(ports, *arguments):
    """Returns the denials of only the first of two `ports`, and those of only the second."""
    with ThreadPoolExecutor() as executor:
        first, second = executor.map(lambda port: list_denials(port, *arguments), ports)
    return first - second, second - first


@pytest.mark.parametrize("grantee", ["clerk", "staff"])
def test_data_statements_need_the_privileges_of_mysql(cluster, mysql_port, grantee):
    statements = dict.fromkeys(map(str.strip, DATA_STATEMENTS.strip().splitlines()), "DO 0")
    missing_sets = [{name} for name in DATA_PRIVILEGES] + [{"UPDATE", "DELETE", "LOCK TABLES"}]
    only_twinleaf, only_mysql = find_differences(
        (cluster.mysql_ports[0], mysql_port), grantee, statements, missing_sets
    )
    assert only_mysql == set()
    # These reveal whether the table has rows, and which keys it has.
    assert only_twinleaf == {
        ("UPDATE own.t a, other.t b SET a.n = 1", "SELECT"),
        ("UPDATE other.t b JOIN own.t a USING (id) SET b.n = 1", "SELECT"),
    }


def test_schema_changes_need_the_privileges_of_mysql(cluster, mysql_port):
    missing_sets = [{name} for name in ("SELECT", "INSERT", *SCHEMA_PRIVILEGES)]
    only_twinleaf, only_mysql = find_differences(
        (cluster.mysql_ports[0], mysql_port), "clerk", SCHEMA_STATEMENTS, missing_sets
    )
    # ALTER suffices, as it does for the same index in MySQL's ALTER TABLE.
    assert only_mysql == {("CREATE INDEX i ON other.t (n)", "INDEX")}
    # MySQL creates this view, and refuses to read it.
    assert only_twinleaf == {("CREATE VIEW own.w AS SELECT * FROM other.t", "SELECT")}


def test_result_columns_name_the_view(cluster, mysql_port):
    def list_origins(port):
        with create_schema(port) as root, root.cursor() as cursor:
            query(root, "GRANT SELECT ON other.* TO clerk")
            query(root, "CREATE VIEW own.renamed AS SELECT id AS code FROM own.nested")
            cursor.execute("SELECT code AS number FROM own.renamed r")
            return [(field.db, field.org_table, field.org_name) for field in cursor._result.fields]

    assert list_origins(cluster.mysql_ports[0]) == list_origins(mysql_port)


def test_revoke_all_on_all_objects_removes_every_grant(cluster, mysql_port):
    def list_grants(port):
        with create_schema(port) as root:
            query(root, "GRANT PROCESS ON *.* TO clerk WITH GRANT OPTION")
            query(root, "GRANT SELECT ON other.t TO clerk WITH GRANT OPTION")
            query(root, "REVOKE ALL PRIVILEGES ON *.* FROM clerk")
            return [text.replace("`*`", "*") for (text,) in query(root, "SHOW GRANTS FOR clerk")]

    assert list_grants(cluster.mysql_ports[0]) == list_grants(mysql_port)


@pytest.mark.parametrize("clause", ["IF EXISTS SELECT ON other.*", "SELECT ON *.*"])
def test_revoke_skips_an_account_without_the_grant(cluster, mysql_port, clause):
    for port in (mysql_port, cluster.mysql_ports[0]):
        with create_schema(port) as root:
            query(root, f"GRANT {clause.removeprefix('IF EXISTS')} TO clerk")
            query(root, f"REVOKE {clause} FROM clerk, staff")
            assert "SELECT" not in str(query(root, "SHOW GRANTS FOR clerk"))


def test_grant_on_a_current_database_named_like_the_wildcard_is_not_global(cluster):
    with create_schema(cluster.mysql_ports[0]) as root:
        query(root, "CREATE DATABASE `*`")
        query(root, "USE `*`")
        with pytest.raises(pymysql.NotSupportedError):
            query(root, "GRANT SELECT ON * TO clerk")
        query(root, "DROP DATABASE `*`")


def test_repeated_grant_of_a_role_replaces_its_admin_option(cluster, mysql_port):
    for port in (mysql_port, cluster.mysql_ports[0]):
        with create_schema(port) as root:
            query(root, "GRANT staff TO clerk WITH ADMIN OPTION")
            query(root, "GRANT staff TO clerk")
            assert "ADMIN OPTION" not in str(query(root, "SHOW GRANTS FOR clerk"))


def test_read_only_refuses_a_write_lock(cluster, mysql_port):
    for port in (mysql_port, cluster.mysql_ports[0]):
        with (
            create_schema(port) as root,
            pymysql.connect(host=HOST, port=port, user="clerk") as clerk,
        ):
            query(root, "SET GLOBAL read_only = ON")
            try:
                with pytest.raises(pymysql.MySQLError, match="1290"):
                    query(clerk, "LOCK TABLES own.t WRITE")
                query(clerk, "LOCK TABLES own.t READ")
            finally:
                query(clerk, "UNLOCK TABLES")
                query(root, "SET GLOBAL read_only = OFF")


def test_host_pattern_comes_before_any_host(cluster, mysql_port):
    for port in (mysql_port, cluster.mysql_ports[0]):
        with create_schema(port) as root:
            query(root, "CREATE USER clerk@'%.0.0.1' ACCOUNT LOCK")
            with pytest.raises(pymysql.MySQLError, match="3118"):
                pymysql.connect(host=HOST, port=port, user="clerk")
            query(root, "DROP USER clerk@'%.0.0.1'")


def test_change_of_an_administrator_needs_more_than_create_user(cluster, mysql_port):
    statements = (
        "ALTER USER owner IDENTIFIED BY 'taken'",
        "SET PASSWORD FOR owner = 'taken'",
        "ALTER USER owner ACCOUNT LOCK",
        "REVOKE ALL, GRANT OPTION FROM owner",
        "SET DEFAULT ROLE NONE TO owner",
        "DROP USER owner",
    )
    for port in (mysql_port, cluster.mysql_ports[0]):
        with create_schema(port) as root:
            query(root, "CREATE USER owner")
            query(root, "GRANT ALL ON *.* TO owner")
            query(root, "GRANT CREATE USER ON *.* TO clerk")
            with pymysql.connect(host=HOST, port=port, user="clerk") as clerk:
                for statement in statements:
                    with pytest.raises(pymysql.MySQLError, match="1227|1044"):
                        query(clerk, statement)
                query(clerk, "ALTER USER staff IDENTIFIED BY 'allowed'")
            query(root, "DROP USER owner")


def test_change_of_the_plugin_does_not_succeed_with_the_old_password(cluster):
    statement = "ALTER USER clerk IDENTIFIED WITH caching_sha2_password"
    with create_schema(cluster.mysql_ports[0]) as root:
        query(root, statement)
        query(root, f"{statement} BY 'old'")
        with pytest.raises(pymysql.NotSupportedError, match="expired passwords"):
            query(root, statement)


def test_reset_of_a_connection_keeps_the_active_roles(cluster, mysql_port):
    for port in (mysql_port, cluster.mysql_ports[0]):
        with create_schema(port), pymysql.connect(host=HOST, port=port, user="clerk") as clerk:
            query(clerk, "SET ROLE NONE")
            clerk._execute_command(COM_RESET_CONNECTION, b"")
            clerk._read_ok_packet()
            assert query(clerk, "SELECT CURRENT_ROLE()") == [("NONE",)]


def test_latin1_client_logs_in_with_its_own_name_and_password(cluster):
    with cluster.connect(charset="latin1") as root:
        query(root, "CREATE USER jörg IDENTIFIED BY 'grüße'")
        with cluster.connect(user="jörg", password="grüße", charset="latin1") as session:
            assert query(session, "SELECT CURRENT_USER()") == [("jörg@%",)]
        query(root, "DROP USER jörg")


def test_new_account_does_not_hide_the_last_administrator(cluster):
    with cluster.connect() as root:
        try:
            query(root, "CREATE USER root@localhost")
            with cluster.connect() as session:
                assert "ALL PRIVILEGES" in query(session, "SHOW GRANTS")[0][0]
            query(root, "ALTER USER root@localhost IDENTIFIED BY 'local'")
            with cluster.connect(password="local") as session:
                assert query(session, "SELECT CURRENT_USER()") == [("root@localhost",)]
            query(root, "GRANT ALL ON *.* TO root@localhost WITH GRANT OPTION")
            with pytest.raises(pymysql.OperationalError, match="1045"):
                cluster.connect()
        finally:
            query(root, "DROP USER root@localhost")
