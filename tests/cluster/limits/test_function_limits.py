"""Functions whose result or work can be far larger than their arguments."""

import contextlib
import json
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pymysql
import pytest
from pymysql.constants import COMMAND

from tests.cluster.harness import query, wait_until

MEMORY_LIMIT = 512 << 20
OUT_OF_MEMORY = 1041
RESULT_TOO_LARGE = 1301
TOO_MANY_STEPS = 3699
PATTERN_TOO_LARGE = 3700
# It runs for many minutes. The value of `n` is 1.
LONG_CALL = (
    """JSON_SEARCH(CONCAT('[', REPEAT('"a",', 200000), n, ']'), 'one',"""
    " CONCAT(REPEAT('%', 1000000), 'b'))"
)
DOCUMENT = json.dumps({"k" * 60000: ["a"] * 10000})


def run_for_error(connection, sql):
    """Returns the error number, or else the only value."""
    try:
        return query(connection, sql)[0][0]
    except pymysql.MySQLError as error:
        return error.args[0]


def test_large_results_are_refused_within_the_memory_limit(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2)
    calls = [
        f"JSON_SEARCH('{DOCUMENT}', 'all', 'a')",
        "JSON_EXTRACT(JSON_ARRAY(REPEAT('a', 1000000))" + ", '$'" * 600 + ")",
        "JSON_PRETTY(CONCAT(REPEAT('[', 99), REPEAT('1,', 2500000), 1, REPEAT(']', 99)))",
        "REGEXP_REPLACE(REPEAT('a', 40000), 'a+', REPEAT('$0', 8000))",
        "CONCAT(" + ", ".join(["REPEAT('a', 32000)"] * 20000) + ")",
    ]
    with cluster.connect() as connection:
        for call in calls:
            result = run_for_error(connection, f"SELECT LENGTH({call})")
            assert result in (None, OUT_OF_MEMORY, RESULT_TOO_LARGE, TOO_MANY_STEPS), call[:30]
            assert cluster.get_peak_memory("aggregator-0") < MEMORY_LIMIT, call[:30]


def test_json_aggregate_stays_within_the_memory_limit(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2)
    element = json.dumps([{"a": {}}] * 3000)
    sql = (
        "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000) "
        f"SELECT LENGTH(JSON_ARRAYAGG(CAST('{element}' AS JSON))) FROM n"
    )
    with cluster.connect() as connection:
        assert run_for_error(connection, sql) in (1000 * (len(element) + 2), OUT_OF_MEMORY)
    assert cluster.get_peak_memory("aggregator-0") < MEMORY_LIMIT


def test_search_for_one_path_ignores_later_matches(connection):
    assert query(connection, f"SELECT LENGTH(JSON_SEARCH('{DOCUMENT}', 'one', 'a'))") == [(60007,)]


def test_containment_has_a_step_limit(connection):
    def make_query(count):
        return f"SELECT JSON_CONTAINS('{[[1]] * count + [[2]]}', '{[[2]] * count}')"

    assert run_for_error(connection, make_query(500)) == 1
    assert run_for_error(connection, make_query(5000)) == TOO_MANY_STEPS


def test_pattern_has_a_limit_of_character_sets(connection):
    assert run_for_error(connection, "SELECT 'a' REGEXP REPEAT('[ab]', 1000)") == 0
    assert run_for_error(connection, "SELECT 'a' REGEXP REPEAT('[ab]', 10001)") == PATTERN_TOO_LARGE


def test_working_memory_of_functions_stays_within_the_limit(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2)
    with cluster.connect() as connection:
        for call, expected in [
            ("JSON_VALID(REPEAT('[', 3000000))", 0),
            ("JSON_VALID(REPEAT('[', 15000000))", OUT_OF_MEMORY),
            ("JSON_EXTRACT('1', CONCAT('$', REPEAT('.a', 8000000)))", 3143),
            ("SUBSTRING_INDEX(REPEAT(',', 60000000), ',', 2)", ","),
        ]:
            assert run_for_error(connection, f"SELECT {call}") == expected
            assert cluster.get_peak_memory("aggregator-0") < MEMORY_LIMIT, call


@pytest.mark.parametrize(
    "call",
    [
        LONG_CALL,
        "REPEAT(n, 250000) REGEXP '(?=[1c]*)1b'",
        "FIND_IN_SET(REPEAT(CHAR(n USING utf8mb4), 1000000), REPEAT('a,', 999999))",
    ],
)
def test_timeout_ends_a_running_call(connection, call):
    sql = f"SELECT /*+ MAX_EXECUTION_TIME(500) */ {call} FROM (SELECT 1 AS n UNION SELECT 2) AS t"
    assert run_for_error(connection, sql) == 3024


@pytest.mark.parametrize(
    "template",
    [
        "SELECT {} FROM (SELECT 1 AS n UNION SELECT 2) AS t",
        "SELECT id FROM shop.t WHERE {} IS NULL",
        "SELECT id FROM shop.t WHERE {} IS NULL FOR SHARE",
    ],
    ids=["aggregator", "scan", "locking"],
)
def test_running_calls_block_nobody_and_can_be_killed(start_cluster, template):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2, memory_limit="2GiB")
    with cluster.connect() as connection, contextlib.ExitStack() as stack:
        query(connection, "CREATE DATABASE shop")
        query(connection, "CREATE TABLE shop.t (id INT PRIMARY KEY, n INT)")
        query(connection, "INSERT INTO shop.t VALUES (1, 1)")
        start_ticks = count_cpu_ticks(cluster)
        # One more than there are compute threads.
        clients = [stack.enter_context(cluster.connect()) for _ in range(9)]
        for client in clients:
            client._execute_command(COMMAND.COM_QUERY, template.format(LONG_CALL))
        wait_until(lambda: count_cpu_ticks(cluster) > start_ticks + 150, "the calls to run")
        assert query(connection, template.format("JSON_KEYS(CONCAT(n, SPACE(100000)))"))
        for client in clients:
            query(connection, f"KILL QUERY {client.thread_id()}")
            with pytest.raises(pymysql.MySQLError, match="1317"):
                client._read_query_result()
        wait_until(lambda: not has_running_thread(cluster, ("compute", "scan")), "the calls to end")


def read_thread_states(cluster):
    """Yields the name of each thread, and the later fields of its file in /proc."""
    for name in ("aggregator-0", "leaf-0", "leaf-1"):
        for path in Path(f"/proc/{cluster.get_pid(name)}/task").glob("*/stat"):
            with contextlib.suppress(OSError):
                thread_name, _, fields = path.read_text().partition("(")[2].rpartition(")")
                yield thread_name, fields.split()


def count_cpu_ticks(cluster):
    return sum(int(fields[11]) for _, fields in read_thread_states(cluster))


def has_running_thread(cluster, prefixes):
    threads = read_thread_states(cluster)
    return any(name.startswith(prefixes) and fields[0] == "R" for name, fields in threads)


@pytest.mark.parametrize(
    "element",
    [f"CHECK ({LONG_CALL} IS NULL)", f"x INT DEFAULT ({LONG_CALL.replace(' n,', ' 1,')} IS NULL)"],
    ids=["check", "default"],
)
def test_call_in_a_schema_job_blocks_nobody_and_can_be_cancelled(start_cluster, element):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2)
    with cluster.connect() as connection, cluster.connect() as client:
        query(connection, "CREATE DATABASE shop")
        query(connection, "CREATE TABLE shop.t (id INT PRIMARY KEY, n INT)")
        query(connection, "INSERT INTO shop.t VALUES (1, 1)")
        start_ticks = count_cpu_ticks(cluster)
        sql = f"ALTER TABLE shop.t ADD {element}"
        client._execute_command(COMMAND.COM_QUERY, sql)
        wait_until(lambda: count_cpu_ticks(cluster) > start_ticks + 100, "the call to run")
        job_id = max(row[0] for row in query(connection, "SHOW SCHEMA JOBS"))
        query(connection, f"CANCEL SCHEMA JOB {job_id}")
        with pytest.raises(pymysql.MySQLError, match="1317"):
            client._read_query_result()


@pytest.mark.parametrize(
    ("column", "clause"),
    [("x INT", f"SET x = {LONG_CALL} IS NULL"), (f"CHECK ({LONG_CALL} IS NULL)", "")],
    ids=["assigned", "checked"],
)
def test_call_in_a_large_load_can_be_killed(start_cluster, tmp_path, column, clause):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2)
    path = tmp_path / "rows.txt"
    path.write_text(f"1\t{'x' * 1000}\n" * 40_000)
    with cluster.connect(read_timeout=30) as connection, ThreadPoolExecutor() as executor:
        query(connection, "CREATE DATABASE shop")
        query(connection, f"CREATE TABLE shop.t (n INT, note TEXT, {column})")
        client = cluster.connect(local_infile=True, read_timeout=30, write_timeout=30)
        start_ticks = count_cpu_ticks(cluster)
        sql = f"LOAD DATA LOCAL INFILE '{path}' INTO TABLE shop.t (n, note) {clause}"
        result = executor.submit(run_for_error, client, sql)
        wait_until(lambda: count_cpu_ticks(cluster) > start_ticks + 100, "the call to run")
        query(connection, f"KILL QUERY {client.thread_id()}")
        assert result.result() == 1317


def test_planning_evaluates_no_long_call(connection):
    call = "FIND_IN_SET(REPEAT(CHAR(1 USING utf8mb4), 1000000), REPEAT('a,', 999999))"
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY)")
    query(connection, f'PREPARE named FROM "SELECT REPEAT(id, {call}) FROM t"')
    assert query(connection, f"EXPLAIN SELECT id FROM t WHERE id = {call}")


def test_long_statement_is_searched_for_hints_outside_the_event_loop(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2, memory_limit="2GiB")
    rows = "(1)," * 500_000

    def count_loop_ticks():
        threads = read_thread_states(cluster)
        return sum(int(fields[11]) for name, fields in threads if name.startswith("sql"))

    with cluster.connect() as connection:
        start_ticks = count_loop_ticks()
        assert run_for_error(connection, f"INSERT INTO , VALUES {rows} ('a/*+json')") == 1064
        loop_ticks = count_loop_ticks() - start_ticks
    # CPU time, unlike latency, does not depend on the machine's load.
    assert loop_ticks < count_cpu_ticks(cluster) / 4


def test_timeout_ends_a_repeated_lookahead(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2)
    sql = "SELECT /*+ MAX_EXECUTION_TIME(1000) */ REPEAT('a', 9000000) REGEXP '^(?:(?=[ac]*)a)*b'"
    start_ticks = count_cpu_ticks(cluster)
    assert run_for_error(cluster.connect(), sql) == 3024
    assert count_cpu_ticks(cluster) - start_ticks < 500


def test_timeout_ends_a_repeated_lookahead_before_a_word_boundary(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2)
    call = r"REPEAT('a', 1000000) REGEXP '^(?:(?=[ac]*)a)*\\bb'"
    with cluster.connect() as connection:
        start_ticks = count_cpu_ticks(cluster)
        assert run_for_error(connection, f"SELECT /*+ MAX_EXECUTION_TIME(100) */ {call}") == 3024
    assert count_cpu_ticks(cluster) - start_ticks < 50


@pytest.mark.parametrize(
    ("suffix", "pattern", "expected"),
    [("a\n", "$*?a(?=b)", 0), ("a\r\n", r"\r(?<=\R)", 1)],
)
def test_pattern_has_the_same_result_in_a_long_text(connection, suffix, pattern, expected):
    sql = "SELECT CONCAT(REPEAT('c', %s), %s) REGEXP %s"
    for prefix_length in (1, 140_000):
        assert query(connection, sql, (prefix_length, suffix, pattern)) == [(expected,)]


def test_pattern_matches_across_the_chunks_of_a_long_text(connection):
    text = "".join(f"{index}😀é " for index in range(40_000))
    for pattern, replacement in [
        (r"(\d++)(.)", "$2$1"),
        ("(?<=7😀)é", "e"),
        ("^(.*) (.++)$", "$2$1"),
    ]:
        expected = re.sub(pattern, replacement.replace("$", "\\"), text)
        sql = "SELECT REGEXP_REPLACE(%s, %s, %s)"
        assert query(connection, sql, (text, pattern, replacement)) == [(expected,)], pattern
    position = text.index("39999") + 1
    assert query(connection, "SELECT REGEXP_INSTR(%s, '3(?=9{4})', 9)", (text,)) == [(position,)]
    # This takes most of the permitted steps.
    assert query(connection, "SELECT REPEAT('b', 300000) REGEXP '[bc]c(?=e)'") == [(0,)]


def test_lookaround_in_a_long_text_keeps_the_step_limit_of_earlier_releases(connection):
    sql = "SELECT REPEAT('b', {}) REGEXP '(?:ab)?(?<=a)'"
    assert query(connection, sql.format(200_000)) == [(0,)]
    assert run_for_error(connection, sql.format(1_000_000)) == TOO_MANY_STEPS
