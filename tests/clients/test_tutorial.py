"""Runs the SQL of docs/tutorial.md."""

import re

from tests.cluster.harness import REPOSITORY_DIRECTORY, query


def test_statements_give_the_documented_output(start_cluster):
    text = (REPOSITORY_DIRECTORY / "docs/tutorial.md").read_text()
    script = "".join(re.findall(r"```sql\n(.*?)```", text, re.DOTALL))
    statements = re.findall(r"([^;]+);\n((?:-- .*\n)*)", script)
    assert any(comments for _, comments in statements)
    with start_cluster().connect() as connection:
        for statement, comments in statements:
            lines = [" ".join(map(str, row)).strip() for row in query(connection, statement)]
            for comment in comments.splitlines():
                assert comment.removeprefix("-- ") in lines, statement
