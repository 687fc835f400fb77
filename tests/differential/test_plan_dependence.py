"""Statements for which MySQL's answer depends on its plan. Twinleaf always gives the same one."""

from dataclasses import dataclass

import pytest

from tests.cluster.harness import query
from tests.differential.outcome import connect

SETUP = [
    "CREATE TABLE a (id INT PRIMARY KEY, k INT, n INT, copy INT, day DATE, note TEXT, KEY (k))",
    "CREATE TABLE b (id INT PRIMARY KEY, k INT, total INT, KEY (k))",
    "INSERT INTO a VALUES (1, 1, 10, 0, '2024-02-20', '2024-02-20 10:00:00')",
    "INSERT INTO b (id, k) VALUES (1, 1), (7, 7)",
    "CREATE TABLE levels (id INT PRIMARY KEY, e ENUM('low', 'high'))",
    "INSERT INTO levels VALUES (1, 'low'), (7, 'high')",
    "ANALYZE TABLE a, b, levels",
    "SET @count = 0",
]
ADD_ROWS = "INSERT INTO a (id, k) VALUES " + ", ".join(f"({n}, {n})" for n in range(10, 500))
# Its order by `k` is the reverse of that by `id`.
REVERSE_KEYS = "UPDATE b SET k = -id"
UPSERT = "INSERT INTO a (id) SELECT id FROM b ORDER BY id DESC ON DUPLICATE KEY UPDATE copy = "
READ_COPY = "SELECT copy FROM a WHERE id = 1"
READ_TOTAL = "SELECT total FROM b WHERE id = 1"


@dataclass
class Case:
    """An answer is the first value of the last row of the last statement."""

    statements: list[str]
    # The text for "{}" in `statements` that changes only MySQL's plan.
    plan_change: str
    # Without and with that text.
    mysql_answers: list[int]
    twinleaf_answer: int


CASES = {
    "joined_update_of_one_table": Case(
        [
            "{}",
            "ANALYZE TABLE a, b",
            "UPDATE a JOIN b ON a.k = b.k SET n = n + 1, copy = n",
            READ_COPY,
        ],
        ADD_ROWS,
        [11, 10],
        11,
    ),
    "inner_joined_update": Case(
        ["UPDATE {} a JOIN b USING (id) SET n = n + 1, total = n", READ_TOTAL],
        "/*+ JOIN_ORDER(b, a) */",
        [11, 10],
        10,
    ),
    "outer_joined_update_of_a_searched_key": Case(
        ["UPDATE a {} LEFT JOIN b USING (id) SET a.k = 2, total = a.k WHERE a.k = 1", READ_TOTAL],
        "IGNORE INDEX (k)",
        [1, 2],
        1,
    ),
    "joined_read_before_assignment": Case(
        ["UPDATE {} a JOIN b USING (id) SET total = n, n = 0", READ_TOTAL],
        "/*+ JOIN_ORDER(b, a) */",
        [0, 10],
        10,
    ),
    "outer_joined_read_before_assignment": Case(
        [
            "UPDATE a {} LEFT JOIN b USING (id) SET total = a.k, a.k = 2 WHERE a.k = 1",
            READ_TOTAL,
        ],
        "IGNORE INDEX (k)",
        [1, 2],
        1,
    ),
    "upsert": Case(
        [UPSERT + "(SELECT MAX(id) + COUNT(*) FROM a x {})", READ_COPY],
        "IGNORE INDEX (PRIMARY, k)",
        [3, 9],
        9,
    ),
    "date_and_text": Case(
        ["SELECT day = note FROM a {} WHERE id = 1"], "IGNORE INDEX (PRIMARY)", [0, 1], 0
    ),
    "date_and_computed_text": Case(
        ["SELECT day = CONCAT(day, ' 10:00:00') FROM a {} WHERE id = 1"],
        "IGNORE INDEX (PRIMARY)",
        [0, 1],
        0,
    ),
    "date_joined_with_text": Case(
        ["SELECT COUNT(*) FROM a JOIN a other {} ON a.day = other.note WHERE other.id = 1"],
        "IGNORE INDEX (PRIMARY)",
        [0, 1],
        0,
    ),
    "condition_on_assigned_variable": Case(
        ["SELECT @count := @count + 1 FROM b {} WHERE @count < 1 ORDER BY k"],
        "IGNORE INDEX (k)",
        [1, 2],
        2,
    ),
    "row_number_of_groups": Case(
        [REVERSE_KEYS, "SELECT ROW_NUMBER() OVER () FROM b {} GROUP BY k ORDER BY k"],
        "IGNORE INDEX (k)",
        [2, 1],
        2,
    ),
    "row_number_with_distinct": Case(
        [REVERSE_KEYS, "SELECT DISTINCT ROW_NUMBER() OVER (), k FROM b {} ORDER BY k"],
        "IGNORE INDEX (k)",
        [2, 1],
        2,
    ),
    "row_number_of_a_join": Case(
        [
            REVERSE_KEYS,
            "SELECT /*+ NO_BNL() JOIN_PREFIX({} b) */ ROW_NUMBER() OVER (), b.total "
            "FROM b JOIN b c USING (id) ORDER BY c.k",
        ],
        "c,",
        [1, 2],
        2,
    ),
    "window_average_of_a_quotient": Case(
        [
            "SELECT quotient = average FROM (SELECT id / 3 quotient, "
            "AVG(id / 3) OVER (PARTITION BY id) average FROM levels {} WHERE id = 1) d"
        ],
        "IGNORE INDEX (PRIMARY)",
        [0, 1],
        0,
    ),
    "rollup_enum": Case(
        [
            "SELECT COUNT(*) FROM (SELECT /*+ JOIN_PREFIX({} levels) */ e FROM levels "
            "JOIN b USING (id) GROUP BY e WITH ROLLUP HAVING e = 2) d"
        ],
        "b,",
        [1, 0],
        1,
    ),
    "maximum_enum": Case(
        ["SELECT COUNT(*) FROM (SELECT MAX(e) m FROM levels GROUP BY id {} HAVING m = 1) d"],
        "+ 0",
        [0, 1],
        0,
    ),
    "having_alias": Case(
        [
            "SELECT COUNT(*) FROM (SELECT {} SUM(n) + 1 n FROM (SELECT k + 0 n FROM b) d "
            "GROUP BY d.n HAVING n > 1) g"
        ],
        "/*+ NO_MERGE(d) */",
        [2, 1],
        2,
    ),
    "view_with_uuid": Case(
        [
            "CREATE VIEW v AS SELECT id, UUID() AS token FROM a",
            "SELECT COUNT(DISTINCT (SELECT {} token FROM v WHERE v.id = SIGN(b.id))) FROM b",
        ],
        "/*+ NO_MERGE(v) */",
        [2, 1],
        2,
    ),
}


def collect_answers(port: int, case: Case) -> list[int]:
    answers = []
    with connect(port) as connection:
        for text in ("", case.plan_change):
            query(connection, "CREATE DATABASE plan_dependence CHARSET utf8mb4")
            connection.select_db("plan_dependence")
            for sql in filter(None, [*SETUP, *(sql.format(text) for sql in case.statements)]):
                rows = query(connection, sql)
            answers.append(int(rows[-1][0]))
            query(connection, "DROP DATABASE plan_dependence")
    return answers


@pytest.mark.parametrize("case", CASES.values(), ids=CASES)
def test_only_the_answer_of_mysql_depends_on_its_plan(case, mysql_port, cluster):
    assert collect_answers(mysql_port, case) == case.mysql_answers
    assert collect_answers(cluster.mysql_ports[0], case) == [case.twinleaf_answer] * 2
