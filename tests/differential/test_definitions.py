"""Compares the outcomes of definitions, alterations and loads with MySQL's."""

import pymysql
import pytest

from tests.cluster.harness import HOST, query
from tests.differential.outcome import execute


@pytest.fixture
def connections(mysql_port, cluster, database):
    """Connections to MySQL and Twinleaf, in an empty database with a binary collation."""
    options = {"host": HOST, "user": "root", "autocommit": True, "local_infile": True}
    with (
        pymysql.connect(port=mysql_port, **options) as reference,
        pymysql.connect(port=cluster.mysql_ports[0], **options) as connection,
    ):
        query(reference, "SET GLOBAL local_infile = ON")
        for server in (reference, connection):
            query(server, f"CREATE DATABASE {database}_bin COLLATE utf8mb4_bin")
            server.select_db(f"{database}_bin")
        yield reference, connection


def test_variable_of_a_load_has_the_collation_of_the_database(connections, tmp_path):
    path = tmp_path / "names.txt"
    path.write_text("Oak\n")
    for server in connections:
        query(server, "CREATE TABLE t (is_equal BOOL)")
        query(
            server, f"LOAD DATA LOCAL INFILE '{path}' INTO TABLE t (@v) SET is_equal = @v = 'oak'"
        )
    expected, actual = (query(server, "SELECT is_equal FROM t") for server in connections)
    assert expected == [(0,)]
    assert actual == expected


def test_function_in_a_generated_column_has_the_collation_of_mysql(connections):
    for server in connections:
        query(
            server,
            "CREATE TABLE t (id INT, is_equal BOOL AS (HEX(id) = CONCAT(HEX(id), SPACE(1))))",
        )
        query(server, "INSERT INTO t (id) VALUES (10)")
    expected, actual = (query(server, "SELECT is_equal FROM t") for server in connections)
    assert expected == [(1,)]
    assert actual == expected


@pytest.mark.parametrize(
    ("statement", "expected_error"),
    [("ALTER TABLE t ADD b INT", 1100), ("CREATE INDEX a ON t (a)", 1100), ("TRUNCATE t", 0)],
)
def test_lock_of_an_alias_permits_what_it_does_in_mysql(connections, statement, expected_error):
    for server in connections:
        query(server, "CREATE TABLE t (id INT PRIMARY KEY, a INT)")
        query(server, "LOCK TABLES t AS other WRITE")
        assert execute(server, statement).error == expected_error


def test_table_with_a_read_lock_can_be_altered_if_its_alias_has_a_write_lock(connections):
    for server in connections:
        query(server, "CREATE TABLE t (id INT PRIMARY KEY)")
        query(server, "LOCK TABLES t READ")
        assert execute(server, "ALTER TABLE t ADD a INT").error == 1099
        query(server, "LOCK TABLES t READ, t AS other WRITE")
        assert execute(server, "ALTER TABLE t ADD a INT").error == 0


def run_statements(connections, statements):
    """Asserts that each statement has the same error and rows on both servers."""
    for statement in statements:
        expected, actual = (execute(server, statement) for server in connections)
        assert (actual.error, actual.rows) == (expected.error, expected.rows), statement


@pytest.mark.parametrize("kind", ["", "TEMPORARY"])
def test_bits_are_converted_as_in_mysql(connections, kind):
    statements = [
        f"CREATE {kind} TABLE t (a BIT(8), b BIT(20), c BIT(16), d BIT(8), e BIT(8))",
        "INSERT INTO t VALUES (49, 49, 0xc3a9, 49, 200)",
        "ALTER TABLE t MODIFY a BLOB, MODIFY b TEXT, MODIFY c TEXT CHARSET latin1",
        "ALTER TABLE t MODIFY d CHAR(5)",
        "ALTER TABLE t MODIFY e TEXT",
        "SELECT HEX(a), HEX(b), HEX(c), HEX(d), HEX(e) FROM t",
    ]
    run_statements(connections, statements)


@pytest.mark.parametrize(
    "collation", ["utf8mb4_0900_ai_ci", "utf8mb4_bin", "utf8mb4_general_ci", "utf8mb3_general_ci"]
)
def test_definition_compares_created_texts_in_the_collation_of_its_table(connections, collation):
    conditions = [
        "HEX(id) = CONCAT(HEX(id), SPACE(1))",
        "HEX(id) = LOWER(HEX(id))",
        "DATE_FORMAT(day, '😀') = DATE_FORMAT(day, '😁')",
        "DATE_FORMAT(day, pattern) = DATE_FORMAT(day, '😁')",
    ]
    columns = ", ".join(f"c{index} BOOL AS ({text})" for index, text in enumerate(conditions))
    for server in connections:
        query(
            server,
            f"CREATE TABLE t (id INT, day DATE, pattern TEXT CHARSET utf8mb4, {columns})"
            f" COLLATE {collation}",
        )
        query(server, "INSERT INTO t (id, day, pattern) VALUES (10, '2020-01-01', '😀')")
    run_statements(connections, ["SELECT * FROM t"])


@pytest.mark.parametrize(
    "copy",
    [
        "INSERT INTO t (id, price) SELECT 2, price FROM t",
        "INSERT INTO t (id, price) SELECT 2, plain FROM (SELECT plain FROM t LIMIT 1) d",
        "INSERT INTO t (id, price) SELECT 2, price + 0 FROM t WHERE id = 1",
        "INSERT INTO t (id, price) SELECT 2, MAX(price) FROM t",
        "INSERT INTO t (id, plain, price) VALUES (2, 3.4567, plain)",
        "INSERT INTO t (id, plain) VALUES (1, 3.456) ON DUPLICATE KEY UPDATE price = VALUES(plain)",
        "INSERT INTO t (id, plain) VALUES (1, 3.456) AS n ON DUPLICATE KEY UPDATE price = n.plain",
        "UPDATE t SET price = price",
        "UPDATE t SET price = plain WHERE id = 1",
        "UPDATE t SET price = maximum",
        "UPDATE t SET positive = price",
        "UPDATE t a JOIN t b USING (id) SET a.price = b.plain",
        "UPDATE t SET finer = maximum",
        "UPDATE t SET finer = maximum + 0",
        "INSERT INTO t (id, finer) SELECT 2, maximum FROM t",
    ],
)
def test_copy_of_a_floating_point_column_ignores_the_digits_of_its_target(connections, copy):
    statements = [
        "CREATE TABLE t (id INT PRIMARY KEY, price DOUBLE(10, 4), plain DOUBLE, maximum"
        " FLOAT(8, 2), finer FLOAT(9, 3), positive DOUBLE(10, 2) UNSIGNED, UNIQUE (price, id))",
        "CREATE TABLE child (price DOUBLE(10, 2), id INT)",
        "INSERT INTO t (id, price, plain, maximum) VALUES (1, 1.2345, 2.3456, 999999.99)",
        "ALTER TABLE t MODIFY price DOUBLE(10, 2)",
        "INSERT INTO child SELECT price, id FROM t",
        "ALTER TABLE child ADD FOREIGN KEY (price, id) REFERENCES t (price, id) ON UPDATE CASCADE",
        copy,
        "SELECT ROUND(price * 1e4), finer, ROUND(positive * 1e4) FROM t ORDER BY id",
        "SELECT ROUND(price * 1e4) FROM child",
    ]
    run_statements(connections, statements)


def test_column_of_a_view_has_the_comment_of_its_source(connections):
    statements = [
        "CREATE TABLE t (id INT COMMENT 'the key', name TEXT COMMENT 'the name')",
        "CREATE VIEW v AS SELECT name AS label, id, id + 1 AS next_id FROM t",
        "CREATE VIEW w AS SELECT DISTINCT label FROM v",
        "SELECT column_comment FROM information_schema.columns WHERE table_schema = DATABASE()"
        " ORDER BY table_name, ordinal_position",
    ]
    run_statements(connections, statements)


@pytest.mark.parametrize(
    "value",
    ["IS_IPV4(address)", "IS_IPV6(address)", "DEGREES(n)", "RADIANS(n)", "PERIOD_ADD(n, 1)"],
)
def test_checksum_includes_an_indexed_expression_that_is_never_null(connections, value):
    statements = [
        f"CREATE TABLE t (address CHAR(15) NOT NULL, n INT NOT NULL, KEY (({value})))",
        "INSERT INTO t VALUES ('1.2.3.4', 202001)",
        "CHECKSUM TABLE t",
    ]
    run_statements(connections, statements)
