"""What a connection with the character set latin1 stores."""

import subprocess

import pytest

from tests.cluster.harness import HOST, query


@pytest.mark.parametrize(
    "definition",
    [
        "CREATE TABLE t (id INT, content VARBINARY(4) {})",
        "CREATE TEMPORARY TABLE t (id INT, content VARBINARY(4) {})",
        "ALTER TABLE t ADD content VARBINARY(4) {}",
    ],
)
@pytest.mark.parametrize(
    "clause",
    [
        "DEFAULT 'é'",
        "AS (UNHEX(HEX('é')))",
        "DEFAULT (_latin1'é')",
        "DEFAULT 0xe9 CHECK (LENGTH('é') = 1 AND 'x ' = 'x')",
    ],
)
def test_definition_keeps_latin1_literals(definition, clause, cluster, database):
    with cluster.connect(database=database, charset="latin1") as connection:
        if definition.startswith("ALTER"):
            query(connection, "CREATE TABLE t (id INT)")
        query(connection, definition.format(clause))
        query(connection, "INSERT INTO t (id) VALUES (1)")
        assert query(connection, "SELECT HEX(content) FROM t") == [("E9",)]


def test_parameter_keeps_its_bytes_in_a_temporary_table(cluster, database):
    program = r"""
        $connection = new mysqli($argv[1], 'root', '', $argv[3], (int) $argv[2]);
        $connection->set_charset('latin1');
        $connection->query('CREATE TEMPORARY TABLE t (bytes BLOB, text TEXT)');
        $connection->execute_query('INSERT INTO t VALUES (?, ?)', ["\xe9", "\xe9"]);
        echo implode(',', $connection->query('SELECT HEX(bytes), HEX(text) FROM t')->fetch_row());
    """
    command = ["php", "-r", program, HOST, str(cluster.mysql_ports[0]), database]
    assert subprocess.check_output(command, text=True) == "E9,C3A9"


def test_dump_with_non_ascii_names_loads(cluster, database):
    options = ["--no-defaults", f"--host={HOST}", f"--port={cluster.mysql_ports[0]}", "--user=root"]
    options += ["--default-character-set=latin1", database]
    with (
        cluster.connect(database=database) as connection,
        cluster.connect(database=database, charset="latin1") as latin1_connection,
    ):
        query(latin1_connection, "CREATE TABLE t (größe TEXT, hash TEXT AS (MD5('é')))")
        query(connection, "ALTER TABLE t COMMENT '東京'")
        query(connection, "INSERT INTO t (größe) VALUES ('é')")
        query(connection, "CREATE VIEW v AS SELECT größe, 'ü' AS mark FROM t")
        query(latin1_connection, "CREATE VIEW w AS SELECT größe, 'ü' AS mark FROM t")
        statements = ["SHOW CREATE TABLE t", *(f"SELECT * FROM {name}" for name in "tvw")]
        expected_results = [query(connection, statement) for statement in statements]
        dump = subprocess.check_output(["mysqldump", *options])
        subprocess.run(["mysql", *options], input=dump, check=True)
        assert [query(connection, statement) for statement in statements] == expected_results
