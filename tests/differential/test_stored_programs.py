"""Stored programs give MySQL's result sets, errors, warning counts and affected rows.

In the files of programs/, an indented line continues a statement, and `name>` chooses its account.
"""

import contextlib
import re
from pathlib import Path

import pymysql
import pytest

from tests.cluster.harness import HOST, query
from tests.differential.program_generator import SCHEMA, ProgramGenerator

SCRIPTS = sorted((Path(__file__).parent / "programs").glob("*.sql"))
ACCOUNTS = ("owner", "author", "clerk", "staff")
# The messages of other errors differ.
SIGNALED_ERRORS = (1642, 1643, 1644, 5001, 5002)


def run_statement(connection, statement):
    """Returns each result of `statement`."""
    results = []
    with connection.cursor() as cursor:
        try:
            cursor.execute(statement)
            while True:
                names = [column[0] for column in cursor.description or ()]
                warning_count = 0 if names else connection._result.warning_count  # noqa: SLF001
                results.append((names, cursor.fetchall(), cursor.rowcount, warning_count))
                if not cursor.nextset():
                    break
        except pymysql.MySQLError as error:
            results.append(error.args if error.args[0] in SIGNALED_ERRORS else error.args[0])
    return results


def run_script(port, statements):
    """Runs `statements` in a new database, and returns the results of each."""

    def connect(user, **options):
        connection = pymysql.connect(host=HOST, port=port, user=user, autocommit=True, **options)
        query(connection, "SET NAMES utf8mb4")
        return connection

    with connect("root") as root:
        query(root, "CREATE DATABASE programs COLLATE utf8mb4_0900_ai_ci")
        query(root, f"CREATE USER {', '.join(ACCOUNTS)}")
        query(root, "GRANT ALL ON *.* TO owner WITH GRANT OPTION")
        results = []
        with contextlib.ExitStack() as stack:
            connections = {}
            for statement in statements:
                user, text = re.fullmatch(r"(?s)(?:(\w+)> )?(.*)", statement).groups("owner")
                if user not in connections:
                    connections[user] = stack.enter_context(connect(user, database="programs"))
                results.append(run_statement(connections[user], text))
        query(root, "DROP DATABASE programs")
        query(root, f"DROP USER {', '.join(ACCOUNTS)}")
    return results


def assert_same_results(cluster, mysql_port, statements, stops_at_first=False):
    expected = run_script(mysql_port, statements)
    actual = run_script(cluster.base_port, statements)
    differences = [
        f"{statement}\n  MySQL:    {left}\n  Twinleaf: {right}"
        for statement, left, right in zip(statements, expected, actual, strict=True)
        if left != right
    ]
    assert not differences, "\n".join(differences[: 1 if stops_at_first else None])


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda path: path.stem)
def test_script(cluster, mysql_port, script):
    assert_same_results(cluster, mysql_port, re.split(r"\n(?! )", script.read_text().strip()))


@pytest.mark.parametrize("seed", range(3))
def test_generated_procedures(cluster, mysql_port, seed):
    generator = ProgramGenerator(seed)
    statements = list(SCHEMA)
    for number in range(40):
        # Chains of at most three procedures keep the calls short.
        callees = (f"p{number - 1}",) if number % 3 else ()
        definition = generator.generate_procedure(f"p{number}", callees)
        statements.append(definition)
        for argument in ("0", "2", "NULL"):
            statements += [
                "SET @trace = '', @b = 1",
                f"CALL p{number}({argument}, @b) /* {definition} */",
                "COMMIT",
                f"SELECT @trace, @b, GROUP_CONCAT(id, n ORDER BY id) FROM t /* {definition} */",
            ]
    assert_same_results(cluster, mysql_port, statements, stops_at_first=True)
