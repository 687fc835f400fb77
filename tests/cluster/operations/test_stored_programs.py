"""Stored programs through real clients, at their limits, and in dumps, backups and a standby."""

import time
from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest
from pymysql.constants import CLIENT, SERVER_STATUS

from tests.cluster.harness import HOST, query, run_program, wait_until
from tests.cluster.s3_server import BUCKET
from tests.cluster.standby import wait_until_applied
from tests.differential.binary_protocol import (
    Parameter,
    PreparedStatement,
    read_definitions,
    read_row,
)

ROUTINES = (
    "SET sql_mode = 'ANSI_QUOTES'",
    "CREATE FUNCTION greet(name TEXT) RETURNS TEXT DETERMINISTIC RETURN CONCAT('¡', \"name\", ';')",
    "SET sql_mode = DEFAULT",
    "CREATE PROCEDURE welcome(name TEXT) COMMENT 'it''s' BEGIN SELECT greet(name); DO 1; END",
)
OUTPUT_PARAMETERS_FLAG = 0x1000


def create_routines(connection):
    for statement in ROUTINES:
        query(connection, statement)


def assert_routines_run(connection, database):
    assert query(connection, f"CALL {database}.welcome('Zoë')") == [("¡Zoë;",)]


def get_error_number(connection, statement):
    with pytest.raises(pymysql.MySQLError) as error:
        query(connection, statement)
    return error.value.args[0]


def test_dumps_carry_routines_in_both_directions(cluster, connection, database, mysql_port):
    def copy_database(source_port, target_port):
        options = ["--no-defaults", f"-h{HOST}", "-uroot"]
        dump = run_program("mysqldump", *options, f"-P{source_port}", "-R", "-B", database)
        run_program("mysql", *options, f"-P{target_port}", input=dump)

    create_routines(connection)
    query(connection, "CREATE SQL SECURITY INVOKER VIEW greeting AS SELECT greet('x') AS text")
    definition = query(connection, "SHOW CREATE PROCEDURE welcome")
    with pymysql.connect(host=HOST, port=mysql_port, user="root", autocommit=True) as mysql:
        query(mysql, "CREATE USER root")
        query(mysql, "GRANT ALL ON *.* TO root")
        copy_database(cluster.base_port, mysql_port)
        assert_routines_run(mysql, database)
    query(connection, f"DROP DATABASE {database}")
    copy_database(mysql_port, cluster.base_port)
    assert_routines_run(connection, database)
    assert query(connection, f"SHOW CREATE PROCEDURE {database}.welcome") == definition
    assert query(connection, f"SELECT * FROM {database}.greeting") == [("¡x;",)]


@pytest.mark.parametrize("character_set", ["utf8mb4", "latin1"])
def test_a_definition_can_be_one_of_several_statements(cluster, database, character_set):
    options = {"charset": character_set, "client_flag": CLIENT.MULTI_STATEMENTS}
    with cluster.connect(database=database, **options) as client, client.cursor() as cursor:
        cursor.execute("CREATE PROCEDURE p() BEGIN SELECT 'é'; SELECT 2; END; CALL p(); SELECT 3")
        results = []
        while cursor.nextset():
            results.append(cursor.fetchall())
    assert results == [(("é",),), ((2,),), (), ((3,),)]


def test_a_prepared_call_sends_its_output_parameters(cluster, database):
    connection = cluster.connect(database=database, client_flag=CLIENT.PS_MULTI_RESULTS)
    query(
        connection,
        "CREATE PROCEDURE p(a INT, INOUT b TEXT) BEGIN SELECT a; SET b = CONCAT(a, b); END",
    )
    with connection, PreparedStatement(connection, "CALL p(? + 1, ?)") as statement:
        first = statement.execute([Parameter("LONG", "4"), Parameter("VAR_STRING", "x")])
        column_count = connection._read_packet().read_length_encoded_integer()
        columns = read_definitions(connection, column_count)
        row = read_row(connection._read_packet(), columns)
        _, _, flags = connection._read_packet().read_struct("<BHH")
        assert connection._read_packet().is_ok_packet()
    assert (len(first.rows), columns[0].name, list(row)) == (1, "b", [b"5x"])
    assert flags & OUTPUT_PARAMETERS_FLAG
    assert flags & SERVER_STATUS.SERVER_MORE_RESULTS_EXISTS


def test_a_handler_ends_the_rows_of_a_failed_query(connection):
    query(
        connection,
        "CREATE PROCEDURE p() BEGIN DECLARE CONTINUE HANDLER FOR SQLEXCEPTION SELECT 'caught';"
        " WITH RECURSIVE c (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c WHERE n < 2000)"
        " SELECT n, SLEEP(0) + POW(10, IF(n = 1500, 999, 0)) FROM c; END",
    )
    query(connection, "SET cte_max_recursion_depth = 2000")
    with connection.cursor() as cursor:
        cursor.execute("CALL p()")
        assert cursor.rowcount == 1499
        assert cursor.nextset()
        assert cursor.fetchall() == (("caught",),)


def test_endless_loops_share_their_thread_and_can_be_killed(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2, memory_limit="256MiB")
    with cluster.connect() as operator, ThreadPoolExecutor() as executor:
        query(operator, "CREATE DATABASE d")
        query(operator, "CREATE PROCEDURE d.spin() l: LOOP ITERATE l; END LOOP")
        query(
            operator,
            "CREATE FUNCTION d.spin() RETURNS INT BEGIN"
            " DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END;"
            " LOOP DO 1; END LOOP; RETURN 1; END",
        )
        for statement in ("CALL d.spin()", "SELECT d.spin()"):
            with cluster.connect() as client:
                result = executor.submit(get_error_number, client, statement)
                time.sleep(0.2)
                query(operator, f"KILL QUERY {client.thread_id()}")
                assert result.result() == 1317
        assert get_error_number(operator, "SELECT /*+ MAX_EXECUTION_TIME(50) */ d.spin()") == 3024

        query(
            operator,
            "CREATE PROCEDURE d.grow(text LONGTEXT) CALL d.grow(CONCAT(text, REPEAT('x', 100000)))",
        )
        query(operator, "SET max_sp_recursion_depth = 255")
        assert get_error_number(operator, "CALL d.grow('')") == 1041
        assert query(operator, "SELECT 1") == [(1,)]


def test_a_cursor_spills_its_rows(connection):
    query(
        connection,
        "CREATE FUNCTION measure() RETURNS BIGINT BEGIN DECLARE total, number BIGINT DEFAULT 0;"
        " DECLARE text TEXT; DECLARE rows_ CURSOR FOR WITH RECURSIVE c (n) AS (SELECT 1 UNION ALL"
        " SELECT n + 1 FROM c WHERE n < 1000) SELECT n, REPEAT('x', 3 * n) FROM c;"
        " DECLARE EXIT HANDLER FOR NOT FOUND RETURN total; OPEN rows_;"
        " LOOP FETCH rows_ INTO number, text;"
        " SET total = total + LENGTH(text) - number; END LOOP; END",
    )
    assert query(connection, "SELECT measure()") == [(1001000,)]


def test_backups_and_a_standby_carry_routines(s3_server, start_cluster):
    source, standby = (start_cluster(aggregators=1, leaves=2, partitions=2) for _ in range(2))
    archive, backup = f"s3://{BUCKET}/log", f"s3://{BUCKET}/backup"
    with source.connect() as connection, standby.connect() as standby_connection:
        query(connection, f"SET GLOBAL log_archive = '{archive}'")
        wait_until(lambda: query(connection, "SHOW LOG ARCHIVE"), "the archive")
        query(standby_connection, f"START STANDBY FROM '{archive}'")
        query(connection, "CREATE DATABASE shop")
        connection.select_db("shop")
        query(connection, "CREATE TABLE t (id INT PRIMARY KEY)")
        query(connection, "CREATE PROCEDURE purge_rows() DELETE FROM shop.t")
        query(connection, f"BACKUP DATABASE shop TO '{backup}'")
        query(connection, "DROP PROCEDURE purge_rows")
        create_routines(connection)

        query(connection, f"RESTORE DATABASE earlier FROM '{backup}'")
        assert "may still refer to the database 'shop'" in query(connection, "SHOW WARNINGS")[0][2]
        query(connection, "CALL earlier.purge_rows()")
        wait_until_applied(standby_connection)
        query(connection, f"RESTORE DATABASE later FROM '{backup}' UNTIL LATEST")
        assert_routines_run(connection, "later")
        assert get_error_number(connection, "CALL later.purge_rows()") == 1305

        query(standby_connection, "PROMOTE STANDBY")
        assert_routines_run(standby_connection, "shop")
