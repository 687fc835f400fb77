"""Functions whose result or work can be far larger than their arguments."""

import json
from pathlib import Path

import pymysql

from tests.cluster.harness import query

MEMORY_LIMIT = 512 << 20
OUT_OF_MEMORY = 1041
RESULT_TOO_LARGE = 1301
TOO_MANY_STEPS = 3699
PATTERN_TOO_LARGE = 3700
DOCUMENT = json.dumps({"k" * 60000: ["a"] * 10000})


def get_peak_memory(cluster, name):
    status = Path(f"/proc/{cluster.get_pid(name)}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) << 10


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
            assert get_peak_memory(cluster, "aggregator-0") < MEMORY_LIMIT, call[:30]


def test_json_aggregate_stays_within_the_memory_limit(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2)
    element = json.dumps([{"a": {}}] * 3000)
    sql = (
        "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000) "
        f"SELECT LENGTH(JSON_ARRAYAGG(CAST('{element}' AS JSON))) FROM n"
    )
    with cluster.connect() as connection:
        assert run_for_error(connection, sql) in (1000 * (len(element) + 2), OUT_OF_MEMORY)
    assert get_peak_memory(cluster, "aggregator-0") < MEMORY_LIMIT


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
