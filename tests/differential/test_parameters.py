"""Parameters whose wire type or value does not suit their context."""

import pytest
from pymysql.constants import ER

from tests.differential.binary_protocol import Parameter, PreparedStatement
from tests.differential.outcome import Statement, connect, execute, find_difference

SETUP = [
    "DROP DATABASE IF EXISTS differential_parameters",
    "CREATE DATABASE differential_parameters",
    "USE differential_parameters",
    "CREATE TABLE t (id INT PRIMARY KEY, bits BIT(9), quantity INT UNSIGNED, day DATE, "
    "created DATETIME(3), duration TIME, code VARCHAR(9) COLLATE utf8mb4_bin, "
    "model YEAR DEFAULT 2024, name VARCHAR(9) DEFAULT 'é', "
    "legacy CHAR(9) CHARSET latin1 DEFAULT 'é')",
    "INSERT INTO t (id, bits, quantity, day, created, duration, code) VALUES "
    "(1, 3, 3, '2024-01-01', '2024-01-01 12:00:00.7', '01:02:03', 'a'), "
    "(2, 4, 4, '2024-02-29', '2024-02-29 00:00:00', '23:00:00', 'a')",
]
TIME = Parameter("TIME", "100:00:01")
BLOB = Parameter("BLOB", "É")
DOUBLE = Parameter("DOUBLE", "9")
DATETIME = Parameter("DATETIME", "2024-01-02 10:00:00")


def run_statement(port, sql, values):
    """Returns the outcome and the table's rows. A string in `values` is sent as text."""
    parameters = [Parameter("STRING", item) if isinstance(item, str) else item for item in values]
    with connect(port) as connection:
        execute(connection, "USE differential_parameters")
        execute(connection, "SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci")
        execute(connection, "BEGIN")
        outcomes = execute(connection, sql, parameters), execute(connection, "SELECT * FROM t")
        execute(connection, "ROLLBACK")
    return outcomes


@pytest.fixture(scope="module")
def ports(mysql_port, cluster):
    server_ports = [mysql_port, cluster.mysql_ports[0]]
    for port in server_ports:
        with connect(port) as connection:
            for sql in SETUP:
                assert not execute(connection, sql).error
    return server_ports


@pytest.mark.parametrize(
    ("sql", "values"),
    [
        ("UPDATE t SET quantity = ?", ["-0.4"]),
        ("UPDATE IGNORE t SET quantity = ?", ["-0.4"]),
        ("UPDATE t SET bits = ?", ["-1"]),
        ("UPDATE IGNORE t SET bits = ?", ["-1"]),
        ("INSERT INTO t (id, bits) VALUES (3, ?)", ["1e40"]),
        ("SELECT id FROM t LIMIT ?", [Parameter("DOUBLE", "0.6")]),
        ("SELECT id FROM t LIMIT 1 OFFSET ?", [Parameter("NEWDECIMAL", "1")]),
        ("SELECT IFNULL(?, NULL), CHAR_LENGTH(IF(1, ?, NULL)), IF(1, ?, NULL) = 'A'", "aéa"),
        ("SELECT MAX(IF(id = 1, ?, ?)) FROM t GROUP BY code", ["10", "9"]),
        ("SELECT NULLIF(?, code) = 'B' FROM t", ["b"]),
        ("SELECT CASE code WHEN id THEN 1 WHEN ? THEN 2 END FROM t", ["z"]),
        ("SELECT CONCAT(ADDTIME(?, '01:00:00'), id) FROM t", [DATETIME]),
        ("SELECT CAST(? AS DATE), CAST(? AS TIME)", [Parameter("TINY", "0"), "2024-02-29"]),
        ("SELECT created - ? FROM t", [Parameter("DOUBLE", "0.5")]),
        ("SELECT UNIX_TIMESTAMP(?), UNIX_TIMESTAMP(created) | 0 FROM t", ["ab"]),
        ("SELECT ? + INTERVAL 1 HOUR", [TIME]),
        ("UPDATE t SET model = ?", [" 12 "]),
        ("UPDATE IGNORE t SET bits = ?", ["-0.4"]),
        ("SELECT id FROM t WHERE bits >= ?", ["-2.5"]),
        ("SELECT ? % model FROM t", [Parameter("TINY", "-7")]),
        ("SELECT ? / 7.0, JSON_ARRAY(COALESCE(?, 1.5))", ["2x", ""]),
        ("SELECT NULLIF(?, 0)", ["-100"]),
        ("SELECT id FROM t WHERE day = ? OR model = ? OR id = ?", ["2", "100000", "2"]),
        ("SELECT COALESCE(?, created, '1970-01-01') > '2024-01-02' FROM t", [DATETIME]),
        ("SELECT LOWER(?), TRIM(?), INSTR(BINARY 'aÉ', ?)", [BLOB] * 3),
        ("UPDATE t SET quantity = ? / ?", ["12", "2"]),
        ("SELECT ? | ?", [DOUBLE, DOUBLE]),
        ("SELECT CONV(?, 16, 10), CONV(?, 36, 10)", ["1a2b", "Z"]),
        ("WITH unused AS (SELECT id FROM t WHERE id > ?) SELECT COUNT(*) FROM t", ["1"]),
        ("WITH a AS (SELECT 1 + ? n), unused AS (SELECT ?) SELECT n FROM a", ["1", "2"]),
        ("SELECT duration = CONCAT(?, ':03') FROM t", ["1:02"]),
        ("SELECT EXTRACT(HOUR FROM ?), CAST(? AS DATE)", ["00:00:00", "10:00:00"]),
        ("SELECT model = ?, model + ?, LEAST(model, ?) FROM t", ["2024.4", "70000", "1.5"]),
        ("SELECT MAX(IF(id = 1, ?, ?)) FROM t GROUP BY code", ["3.9", "-1"]),
        ("SELECT MAX(IF(id = ?, ?, ?)) FROM t GROUP BY code", [DOUBLE, "1", "3.9"]),
        ("SELECT CHAR_LENGTH(CASE WHEN id THEN ? ELSE NULL END) FROM t", ["é"]),
        ("SELECT CHAR_LENGTH(CASE WHEN id THEN ? END) FROM t", ["é"]),
        ("SELECT CHAR_LENGTH(?), JSON_ARRAY(?), name = ?, legacy = ? FROM t", "ÉÉÉÉ"),
        ("SELECT CHAR_LENGTH(?), JSON_ARRAY(?), name = ?, legacy = ? FROM t", [BLOB] * 4),
        ("SELECT ?, LOWER(?), ? = 'é', name = ? FROM t WHERE id < ?", [BLOB] * 4 + [DOUBLE]),
        ("SELECT DATE(?)", [TIME]),
        ("SELECT id FROM t WHERE bits IN (?, 4)", ["3.14"]),
        ("SELECT id FROM t WHERE bits > ?", [str(2**63)]),
        ("SELECT id FROM t WHERE bits BETWEEN 3 AND ?", ["-01:30:00"]),
        ("SELECT id FROM t WHERE created <= ?", ["2024-02-31"]),
        ("SELECT id FROM t WHERE duration = ?", [Parameter("DATE", "2024-01-02")]),
        ("SELECT WEEKDAY(IF(id = 1, id, ?)) FROM t", ["2024-02-29"]),
        ("SELECT id FROM t WHERE day > ?", [TIME]),
        ("SELECT NULLIF(?, model) FROM t", ["1.5"]),
        ("SELECT MAX(CASE WHEN id THEN ? END) FROM t", ["99999999999999999999"]),
        ("SELECT LEFT(?, 1)", [BLOB]),
        ("SELECT CHAR_LENGTH(COALESCE(?, name)) FROM t", [BLOB]),
        ("SELECT JSON_ARRAY(COALESCE(?, name)) FROM t", [BLOB]),
        ("SELECT ? / model, model / ? FROM t", ["4048", "2.5"]),
        ("SELECT name IN (?, day) FROM t", ["2024-01-01"]),
        ("SELECT id FROM t WHERE ? > day", ["2024-02-30"]),
        ("SELECT id FROM t WHERE day BETWEEN ? AND ?", ["2024-02-01", "2024-02-31"]),
        ("SELECT day > ?, id = ?, NULLIF(?, day) FROM t", ["abc", "1.5", "x"]),
        ("SELECT id FROM t WHERE id = ? OR name = ?", ["é", "é"]),
        ("SELECT id FROM t WHERE id = ?", ["1e1000"]),
        ("SELECT REPLACE(name, ?, 'x'), name IN (SELECT ?), ? IS NULL FROM t", [BLOB] * 3),
        ("SELECT CAST(BIT_OR(?) AS CHAR) FROM t", [str(2**64 - 1)]),
        ("SELECT id FROM t WHERE legacy = ?", ["😀"]),
        ("SELECT id FROM t WHERE day <= ?", ["24-02-31"]),
        ("SELECT ? IN (CAST(id AS JSON), CAST(quantity AS JSON)) FROM t", ["1"]),
        ("SELECT EXTRACT(MINUTE FROM CASE WHEN id THEN ? END) FROM t", ["23:59:58"]),
        ("UPDATE t SET quantity = COALESCE(?, 1.5)", [""]),
        ("DELETE FROM t WHERE created <= ?", ["2024-02-29 24:00:00"]),
        (
            "SELECT FIELD(TIMESTAMP'2024-02-29 10:00:00', ?, ?), FIELD(TIME'10:00:00', ?)",
            [
                Parameter("STRING", "2024-02-29 10:00:00"),
                Parameter("DATETIME", "2024-02-29 10:00:00"),
                Parameter("TIME", "10:00:00"),
            ],
        ),
        ("SELECT JSON_VALID(?)", [Parameter("BLOB", "1")]),
        ("SELECT IFNULL(JSON_EXTRACT('1', '$.a'), ?)", ["abc"]),
        ("SELECT id FROM t WHERE created >= COALESCE(?, created)", ["2024-02-01T00:00:00Z"]),
        ("SELECT id FROM t WHERE created >= COALESCE(?, created)", [""]),
        ("UPDATE t SET name = ?, legacy = ?, code = CONCAT(code, ?)", [BLOB] * 3),
    ],
)
def test_answer_equals_that_of_mysql(sql, values, ports):
    for expected, actual in zip(*(run_statement(port, sql, values) for port in ports), strict=True):
        assert find_difference(Statement(sql), expected, actual) is None


@pytest.mark.parametrize(
    ("sql", "value"),
    [
        ("SELECT CAST(? AS DATETIME)", TIME),
        ("SELECT WEEKDAY(?)", TIME),
        ("SELECT EXTRACT(DAY FROM ?)", TIME),
        ("SELECT COALESCE(?, duration) FROM t", DATETIME),
        ("SELECT DATEDIFF(day, ?) FROM t", "0000-00-00"),
        ("SELECT LEAST(created, ?) FROM t", "ab"),
        ("SELECT day / ? FROM t", "3.14"),
        ("SELECT duration | ? FROM t", Parameter("TINY", "-1")),
    ],
)
def test_mistyped_parameter_is_refused(sql, value, ports):
    outcome, _ = run_statement(ports[1], sql, [value])
    assert outcome.error == ER.NOT_SUPPORTED_YET


@pytest.mark.parametrize(
    ("condition", "value", "expected_ids"),
    [
        ("duration IN (?, '01:02:03')", "23:00:00", [1, 2]),
        ("duration IN (TIME'01:02:03', 230000, ?)", "00:00:01", [1, 2]),
        ("day IN (1, 20240229, ?)", "2020-01-01", [2]),
        ("day BETWEEN 1 AND ?", "2024-01-31", [1]),
        ("created BETWEEN 20240201 AND 20240301 AND id > ?", "0", [2]),
        ("CHAR_LENGTH((SELECT ?)) = id", BLOB, [1]),
        ("LEAST(model, ?) = -id", Parameter("TINY", "-1"), [1]),
        ("id > ?", Parameter("TIME", "-01:02:03"), [1, 2]),
    ],
)
def test_answer_is_accurate_where_mysql_is_no_reference(condition, value, expected_ids, ports):
    outcome, _ = run_statement(ports[1], f"SELECT id FROM t WHERE {condition} ORDER BY id", [value])
    assert [int(row[0]) for row in outcome.rows] == expected_ids


@pytest.mark.parametrize("value", [str(2**63), Parameter("LONGLONG", str(2**64 - 1), True)])
def test_time_column_refuses_a_number_outside_63_bits(value, ports):
    outcome, _ = run_statement(ports[1], "UPDATE IGNORE t SET duration = ?", [value])
    assert outcome.error == ER.NOT_SUPPORTED_YET


@pytest.mark.parametrize("collation", ["utf8mb4_general_ci", "utf8mb4_unicode_ci", "utf8mb4_bin"])
@pytest.mark.parametrize(
    "expression",
    ["? = ''", "? IN ('A', 'b')", "? LIKE 'A%'", "NULLIF(?, '')", "CASE ? WHEN 'A' THEN 1 END"],
)
def test_text_parameter_has_the_collation_of_the_connection(expression, collation, ports):
    statement = Statement(f"SELECT {expression}")
    outcomes = []
    for port in ports:
        with connect(port) as connection:
            execute(connection, f"SET NAMES utf8mb4 COLLATE {collation}")
            outcomes.append(execute(connection, statement.sql, [Parameter("STRING", "a")]))
    assert not outcomes[0].error
    assert find_difference(statement, *outcomes) is None


def test_only_mysql_depends_on_earlier_executions(ports):
    def execute_around_a_type_change(port):
        sql = "SELECT HOUR(?), 9007199254740993 + ?"
        values = [Parameter("STRING", "10:11:12"), Parameter("LONG", "0")]
        with connect(port) as connection, PreparedStatement(connection, sql) as statement:
            first_rows = statement.execute(values).rows
            statement.execute([Parameter("STRING", "10:30:00"), DOUBLE])
            return first_rows + statement.execute(values).rows

    mysql_rows, twinleaf_rows = map(execute_around_a_type_change, ports)
    assert mysql_rows == [(b"0", b"9007199254740993"), (b"10", b"9007199254740992.0")]
    assert twinleaf_rows == [(b"10", b"9007199254740993")] * 2


def test_variable_keeps_the_bytes_of_a_string(ports):
    for port in ports:
        with connect(port) as connection:
            execute(connection, "SET NAMES utf8mb4 COLLATE utf8mb4_general_ci")
            connection.query(b"SET @token = 'a\xff\x80b'")
            assert execute(connection, "SELECT HEX(@token)").rows[0][0] == b"61FF8062"
