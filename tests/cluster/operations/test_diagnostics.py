"""An operator finds blockers and slow statements, and guards against unrestricted writes."""

from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest

from tests.cluster.harness import query, wait_until


@pytest.mark.parametrize("condition", ["id = 7", "id BETWEEN 5 AND 9"])
def test_blocker_is_found_and_killed_through_a_third_aggregator(cluster, database, condition):
    holder, waiter, operator = (cluster.connect(index, database=database) for index in range(3))
    query(operator, "CREATE TABLE t (id INT PRIMARY KEY, name TEXT)")
    query(operator, "INSERT INTO t VALUES (7, 'initial')")
    query(holder, "BEGIN")
    query(holder, f"UPDATE t SET name = 'holder' WHERE {condition}")
    with ThreadPoolExecutor(1) as executor, holder:
        update = executor.submit(query, waiter, "UPDATE t SET name = 'waiter' WHERE id = 7")
        wait_query = (
            "SELECT waiting_pid, blocking_pid, sql_kill_blocking_connection"
            f" FROM sys.innodb_lock_waits WHERE locked_table = '`{database}`.`t`'"
        )
        [wait] = wait_until(lambda: query(operator, wait_query), "the lock wait", 30)
        assert wait[:2] == (waiter.thread_id(), holder.thread_id())
        assert query(
            operator,
            "SELECT trx_mysql_thread_id, trx_state, lock_status, index_name,"
            " trx_started BETWEEN NOW() - INTERVAL 2 MINUTE AND NOW() + INTERVAL 1 MINUTE"
            " FROM performance_schema.data_lock_waits JOIN performance_schema.data_locks"
            " ON engine_lock_id IN (requesting_engine_lock_id, blocking_engine_lock_id)"
            " JOIN information_schema.innodb_trx ON trx_id = engine_transaction_id"
            " WHERE object_schema = DATABASE() ORDER BY lock_status",
        ) == [
            (holder.thread_id(), "RUNNING", "GRANTED", "PRIMARY", 1),
            (waiter.thread_id(), "LOCK WAIT", "WAITING", "PRIMARY", 1),
        ]
        assert query(
            operator,
            "SELECT lock_data FROM performance_schema.data_locks"
            " WHERE lock_status = 'WAITING' AND object_schema = DATABASE()",
        ) == [("7",)]
        query(operator, wait[2])
        update.result()
    assert query(operator, "SELECT name FROM t") == [("waiter",)]
    assert query(operator, wait_query) == []


def test_lock_tables_need_the_process_privilege(cluster):
    with cluster.connect() as root:
        query(root, "CREATE USER lock_observer")
        with cluster.connect(user="lock_observer") as connection:
            for table in ("information_schema.innodb_trx", "performance_schema.data_locks"):
                with pytest.raises(pymysql.MySQLError, match="PROCESS"):
                    query(connection, f"SELECT * FROM {table}")
        query(root, "DROP USER lock_observer")


def test_slow_query_log_has_no_literals(cluster):
    log_path = cluster.directory / "aggregator-0.log"
    with cluster.connect() as connection:
        query(connection, "SET long_query_time = 0.01")
        query(connection, "SELECT SLEEP(0.02) AS unlogged_statement")
        query(connection, "SET GLOBAL slow_query_log = ON")
        query(connection, "SELECT SLEEP(0.02) AS slow_statement WHERE 'private text' <> USER()")
        query(connection, "SET GLOBAL slow_query_log = OFF")
    wait_until(lambda: "slow_statement" in log_path.read_text(), "the log line")
    assert "unlogged_statement" not in log_path.read_text()
    assert "private text" not in log_path.read_text()


def test_safe_updates_need_a_key_or_a_limit(cluster, database):
    with cluster.connect(database=database) as connection:
        query(connection, "CREATE TABLE t (id INT PRIMARY KEY, n INT)")
        query(connection, "INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)")
        query(connection, "SET sql_safe_updates = 1")
        with pytest.raises(pymysql.MySQLError, match="1175"):
            query(connection, "DELETE FROM t WHERE n = 0")
        query(connection, "DELETE FROM t WHERE id = 1")
        query(connection, "DELETE FROM t WHERE n = 0 LIMIT 1")
        assert query(connection, "SELECT COUNT(*) FROM t") == [(1,)]
