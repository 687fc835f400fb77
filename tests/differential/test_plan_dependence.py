"""Statements for which MySQL's answer depends on its plan. Twinleaf always gives the same one."""

import pytest

from tests.cluster.harness import query
from tests.differential.outcome import connect

SETUP = [
    "CREATE TABLE a (id INT PRIMARY KEY, k INT, n INT, copy INT, day DATE, note TEXT, KEY (k))",
    "CREATE TABLE b (id INT PRIMARY KEY, k INT, KEY (k))",
    "INSERT INTO a VALUES (1, 1, 10, 0, '2024-02-20', '2024-02-20 10:00:00')",
    "INSERT INTO b VALUES (1, 1), (7, 7)",
    "CREATE TABLE levels (id INT PRIMARY KEY, e ENUM('low', 'high'))",
    "INSERT INTO levels VALUES (1, 'low'), (7, 'high')",
]
ADD_ROWS = "INSERT INTO a (id, k) VALUES " + ", ".join(f"({n}, {n})" for n in range(10, 500))
UPSERT = "INSERT INTO a (id) SELECT id FROM b ORDER BY id DESC ON DUPLICATE KEY UPDATE copy = "
READ_COPY = "SELECT copy FROM a WHERE id = 1"
# The statements, a text for "{}" that changes only MySQL's plan, and MySQL's answers without and
# with that text.
CASES = {
    "joined_update": (
        [
            "{}",
            "ANALYZE TABLE a, b",
            "UPDATE a JOIN b ON a.k = b.k SET n = n + 1, copy = n",
            READ_COPY,
        ],
        ADD_ROWS,
        [11, 10],
    ),
    "upsert": (
        [UPSERT + "(SELECT MAX(id) + COUNT(*) FROM a x {})", READ_COPY],
        "IGNORE INDEX (PRIMARY, k)",
        [3, 9],
    ),
    "date_and_text": (
        ["SELECT day = note FROM a {} WHERE id = 1"],
        "IGNORE INDEX (PRIMARY)",
        [0, 1],
    ),
    "rollup_enum": (
        [
            "SELECT COUNT(*) FROM (SELECT /*+ JOIN_PREFIX({} levels) */ e FROM levels "
            "JOIN b USING (id) GROUP BY e WITH ROLLUP HAVING e = 2) d"
        ],
        "b,",
        [1, 0],
    ),
    "maximum_enum": (
        ["SELECT COUNT(*) FROM (SELECT MAX(e) m FROM levels GROUP BY id {} HAVING m = 1) d"],
        "+ 0",
        [0, 1],
    ),
    "having_alias": (
        [
            "SELECT COUNT(*) FROM (SELECT {} SUM(n) + 1 n FROM (SELECT k + 0 n FROM b) d "
            "GROUP BY d.n HAVING n > 1) g"
        ],
        "/*+ NO_MERGE(d) */",
        [2, 1],
    ),
}
TWINLEAF_ANSWERS = {
    "joined_update": 11,
    "upsert": 9,
    "date_and_text": 0,
    "rollup_enum": 1,
    "maximum_enum": 0,
    "having_alias": 2,
}


def collect_answers(port: int, case: str) -> list[int]:
    statements, plan_change, _ = CASES[case]
    answers = []
    with connect(port) as connection:
        for text in ("", plan_change):
            query(connection, "CREATE DATABASE plan_dependence CHARSET utf8mb4")
            connection.select_db("plan_dependence")
            for sql in filter(None, [*SETUP, *(sql.format(text) for sql in statements)]):
                rows = query(connection, sql)
            answers.append(int(rows[0][0]))
            query(connection, "DROP DATABASE plan_dependence")
    return answers


@pytest.mark.parametrize("case", CASES)
def test_only_the_answer_of_mysql_depends_on_its_plan(case, mysql_port, cluster):
    expected = CASES[case][2]
    assert collect_answers(mysql_port, case) == expected
    assert collect_answers(cluster.mysql_ports[0], case) == [TWINLEAF_ANSWERS[case]] * 2
