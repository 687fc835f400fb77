import signal
from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest

from tests.cluster.harness import query


def test_lock_excludes_sessions_of_all_aggregators(cluster, database, connection):
    query(connection, "CREATE TABLE counter AS SELECT 0 AS total")

    def increment(index):
        with cluster.connect(index % 3, database=database) as session:
            for _ in range(20):
                assert query(session, "SELECT GET_LOCK('counter', -1)") == [(1,)]
                [(total,)] = query(session, "SELECT total FROM counter")
                query(session, "UPDATE counter SET total = %s", total + 1)
                assert query(session, "SELECT RELEASE_LOCK('counter')") == [(1,)]

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(increment, range(6)))
    assert query(connection, "SELECT total FROM counter") == [(120,)]


def test_one_of_concurrent_attempts_without_timeout_succeeds(cluster):
    sessions = [cluster.connect(index % 3) for index in range(6)]
    with ThreadPoolExecutor(6) as pool:
        for number in range(20):
            statements = [f"SELECT GET_LOCK('race{number}', 0)"] * 6
            assert sorted(pool.map(query, sessions, statements)) == [[(0,)]] * 5 + [[(1,)]]
    for session in sessions:
        session.close()


def test_lock_ends_with_its_connection(cluster, connection):
    with cluster.connect(1) as owner:
        [(_, owner_id)] = query(owner, "SELECT GET_LOCK('job', 0), CONNECTION_ID()")
        attempts = "SELECT GET_LOCK('job', 0.05), RELEASE_LOCK('job'), IS_USED_LOCK('job')"
        assert query(connection, attempts) == [(0, 0, owner_id)]
        with pytest.raises(pymysql.Error, match="3024"):
            query(connection, "SELECT /*+ MAX_EXECUTION_TIME(50) */ GET_LOCK('job', -1)")
    assert query(connection, "SELECT GET_LOCK('job', 60)") == [(1,)]


def test_lock_outlasts_a_leaf_but_not_its_aggregator(start_cluster):
    cluster = start_cluster()
    with cluster.connect(1) as owner, cluster.connect(2) as waiter:
        assert query(owner, "SELECT GET_LOCK('job', 0)") == [(1,)]
        cluster.kill_node("leaf-0")
        cluster.wait_until_available()
        assert query(waiter, "SELECT GET_LOCK('job', 0)") == [(0,)]
        cluster.kill_node("aggregator-1")
        assert query(waiter, "SELECT GET_LOCK('job', 60)") == [(1,)]


def test_holders_on_a_paused_aggregator_get_errors_and_change_nothing(start_cluster):
    cluster = start_cluster(leaves=2)
    successor = cluster.connect(0)
    for statement in ("CREATE DATABASE d", "USE d", "CREATE TABLE payouts (id INT PRIMARY KEY)"):
        query(successor, statement)
    scripts = [
        ["INSERT INTO payouts VALUES (1)"],
        ["BEGIN", "INSERT INTO payouts VALUES (2), (3)", "COMMIT"],
        ["SELECT RELEASE_LOCK('job2')"],
        ["SELECT IS_USED_LOCK('job3')"],
        ["SELECT GET_LOCK('job4', 0)"],
        ["DROP TABLE payouts"],
    ]
    holders = [cluster.connect(1, database="d") for _ in scripts]
    session_without_lock = cluster.connect(1, database="d")
    for index, (holder, script) in enumerate(zip(holders, scripts, strict=True)):
        for statement in [f"DO GET_LOCK('job{index}', 60)", *script[:-1]]:
            query(holder, statement)

    with ThreadPoolExecutor(len(holders)) as pool:
        cluster.signal_node("aggregator-1", signal.SIGSTOP)
        try:
            results = []
            for index, holder in enumerate(holders):
                assert query(successor, f"SELECT GET_LOCK('job{index}', 60)") == [(1,)]
                results.append(pool.submit(query, holder, scripts[index][-1]))
        finally:
            cluster.signal_node("aggregator-1", signal.SIGCONT)
        for script, result in zip(scripts, results, strict=True):
            assert isinstance(result.exception(), pymysql.Error), script
    assert query(successor, "SELECT * FROM payouts") == []
    assert query(session_without_lock, "SELECT 1") == [(1,)]
