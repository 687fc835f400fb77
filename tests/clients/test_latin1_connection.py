"""What a connection with the character set latin1 stores."""

import pytest

from tests.cluster.harness import query
from tests.known_bugs import assert_known_bug_fixed, known_bug


@known_bug("journal/bugs/open/latin1-literals-in-definitions.md")
@pytest.mark.parametrize("clause", ["DEFAULT 'é'", "AS (UNHEX(HEX('é')))"])
def test_definition_keeps_latin1_literals(clause, cluster, database):
    with cluster.connect(database=database, charset="latin1") as connection:
        query(connection, f"CREATE TABLE t (id INT, content VARBINARY(4) {clause})")
        query(connection, "INSERT INTO t (id) VALUES (1)")
        rows = query(connection, "SELECT HEX(content) FROM t")
    assert_known_bug_fixed(rows == [("E9",)], f"stored {rows}, expected E9")
