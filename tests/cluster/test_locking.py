"""Locking reads and writes see every matching row, and keep new ones out until they end."""

import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor, wait

import pymysql
import pytest

from tests.cluster.harness import RETRYABLE_ERROR, query

LOCK_NOT_AVAILABLE = 3572
# Long enough for a statement that is not blocked to finish. A slow machine cannot fail a test.
BLOCKING_SECONDS = 0.015

# The ways in which a statement can find the rows of one seller.
TABLE_DEFINITIONS = {
    "no index": "TABLE offer ({}, PRIMARY KEY (id))",
    "primary key": "TABLE offer ({}, PRIMARY KEY (seller, id), SHARD KEY (seller))",
    "movable rows": "TABLE offer ({}, PRIMARY KEY (id), KEY (seller), SHARD KEY (price))",
    "local index": "TABLE offer ({}, PRIMARY KEY (id), KEY (seller, price))",
    "global index": "TABLE offer ({}, PRIMARY KEY (id), KEY (seller) GLOBAL)",
    "local unique key": "TABLE offer ({}, PRIMARY KEY (id), UNIQUE (seller), SHARD KEY (seller))",
    "global unique key": "TABLE offer ({}, PRIMARY KEY (id), UNIQUE (seller))",
    "reference table": "REFERENCE TABLE offer ({}, PRIMARY KEY (id), KEY (seller))",
}
OFFER_COLUMNS = "id INT, seller INT NOT NULL, price INT NOT NULL, is_open INT, mark INT DEFAULT 0"
MATCH = "seller = 7 AND is_open = 1"
SEARCHES = [
    f"SELECT id, price FROM offer WHERE {MATCH} FOR UPDATE",
    f"SELECT id, price FROM offer WHERE {MATCH} LIMIT 2 FOR SHARE",
    "SELECT id, price FROM offer WHERE seller BETWEEN 7 AND 7 AND is_open = 1 FOR UPDATE",
    f"UPDATE offer SET mark = price WHERE {MATCH}",
    f"INSERT INTO report SELECT 8, SUM(id + price) FROM offer WHERE {MATCH}",
    f"UPDATE report SET total = (SELECT SUM(id + price) FROM offer WHERE {MATCH})",
    "UPDATE report JOIN offer ON seller = number AND is_open = 1 SET total = id + price",
]
# The row before a change, if any, and the statements of the change.
CHANGES = [
    (None, ["INSERT INTO offer VALUES (1, 7, 10, 1, 0)"]),
    ((1, 3, 10, 1), ["UPDATE offer SET seller = 7 WHERE id = 1"]),
    ((1, 7, 10, 0), ["UPDATE offer SET is_open = 1 WHERE id = 1"]),
    ((5, 7, 10, 1), ["UPDATE offer SET id = 2, price = 4 WHERE id = 5"]),
    ((5, 7, 10, 1), ["DELETE FROM offer WHERE id = 5", "INSERT INTO offer VALUES (2, 7, 4, 1, 0)"]),
]


@pytest.fixture
def sessions(cluster, database):
    """Six connections, on alternating aggregators."""
    with contextlib.ExitStack() as stack:
        indexes = itertools.islice(itertools.cycle(range(len(cluster.mysql_ports))), 6)
        connections = [stack.enter_context(cluster.connect(i, database=database)) for i in indexes]
        for connection in connections:
            query(connection, "SET innodb_lock_wait_timeout = 10")
        yield connections


@pytest.fixture
def executor(sessions):
    with ThreadPoolExecutor(len(sessions)) as pool:
        yield pool


def run_statements(connection, *statements):
    """Returns the rows of the last statement."""
    return [query(connection, sql) for sql in statements][-1]


def get_error_number(connection, *statements):
    try:
        run_statements(connection, *statements)
    except pymysql.MySQLError as error:
        return error.args[0]
    return 0


def reset_offers(connection, row):
    run_statements(connection, "BEGIN", "DELETE FROM offer", "DELETE FROM report")
    if row:
        query(connection, "INSERT INTO offer VALUES (%s, %s, %s, %s, 0)", row)
    run_statements(connection, "INSERT INTO report VALUES (7, 0)", "COMMIT")


def read_tables(connection):
    return [sorted(query(connection, f"SELECT * FROM {table}")) for table in ("offer", "report")]


@pytest.fixture(params=TABLE_DEFINITIONS)
def offer_tables(request, sessions):
    query(sessions[0], "CREATE " + TABLE_DEFINITIONS[request.param].format(OFFER_COLUMNS))
    query(sessions[0], "CREATE TABLE report (number INT PRIMARY KEY, total INT)")


@pytest.mark.usefixtures("offer_tables")
def test_search_waits_for_uncommitted_change_and_sees_it(sessions, executor):
    writer, reader, *_ = sessions
    query(reader, "SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ")
    for search, (row, change) in itertools.product(SEARCHES, CHANGES):
        reset_offers(writer, row)
        expected = run_statements(writer, "BEGIN", *change, search), read_tables(writer)
        run_statements(writer, "ROLLBACK", "BEGIN", *change)
        run_statements(reader, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
        result = executor.submit(query, reader, search)
        wait([result], BLOCKING_SECONDS)
        writer.commit()
        rows = result.result()
        reader.commit()
        assert (rows, read_tables(writer)) == expected, (search, change)


@pytest.mark.usefixtures("offer_tables")
def test_search_blocks_change_until_its_transaction_ends(sessions, executor):
    writer, reader, *_ = sessions
    for search, (row, change) in itertools.product(SEARCHES, CHANGES):
        reset_offers(writer, row)
        run_statements(reader, "BEGIN", search)
        result = executor.submit(run_statements, writer, *change)
        is_blocked = not wait([result], BLOCKING_SECONDS).done
        reader.rollback()
        result.result()
        assert is_blocked, (search, change)


@pytest.mark.parametrize("index", ["UNIQUE (list_id, position)", "KEY (list_id, position)"])
def test_cascade_finds_children_whose_index_entries_move(sessions, executor, index):
    writer, deleter, *_ = sessions
    run_statements(
        writer,
        "CREATE TABLE list (id INT PRIMARY KEY)",
        f"CREATE TABLE item (id INT PRIMARY KEY, list_id INT, position INT, {index}, "
        "FOREIGN KEY (list_id) REFERENCES list (id) ON DELETE CASCADE)",
        "INSERT INTO list VALUES (1)",
        "INSERT INTO item VALUES " + ", ".join(f"({i}, 1, {i})" for i in range(1, 500)),
        "BEGIN",
        "UPDATE item SET position = -position",
    )
    deletion = executor.submit(query, deleter, "DELETE FROM list WHERE id = 1")
    wait([deletion], 10 * BLOCKING_SECONDS)
    writer.commit()
    deletion.result()
    assert query(writer, "SELECT COUNT(*) FROM item") == [(0,)]


def test_locked_row_of_reference_table_blocks_new_children(sessions, executor):
    holder, *writers = sessions
    run_statements(
        holder,
        "CREATE REFERENCE TABLE category (id INT PRIMARY KEY)",
        "CREATE TABLE item (id INT PRIMARY KEY, category_id INT, "
        "FOREIGN KEY (category_id) REFERENCES category (id))",
        "INSERT INTO category VALUES (1), (2)",
        "BEGIN",
        "SELECT * FROM category WHERE id = 1 FOR UPDATE",
    )
    query(writers[0], "INSERT INTO item VALUES (-1, 2)")
    insertions = [
        executor.submit(query, writer, f"INSERT INTO item VALUES ({key}, 1)")
        for key, writer in enumerate(writers)
    ]
    finished_count = len(wait(insertions, 5 * BLOCKING_SECONDS).done)
    holder.commit()
    assert [insertion.result() for insertion in insertions] == [[]] * len(writers)
    assert finished_count == 0


def create_jobs(connection, job_count):
    """Each job has a payload in its own partition, and an owner in another."""
    keys = range(1, job_count + 1)
    run_statements(
        connection,
        "CREATE TABLE job (id INT PRIMARY KEY, state INT, owner_id INT, KEY (state))",
        "CREATE TABLE payload (id INT PRIMARY KEY, size INT)",
        "CREATE TABLE owner (id INT PRIMARY KEY, size INT)",
        "INSERT INTO job VALUES " + ", ".join(f"({i}, 0, {-i})" for i in keys),
        "INSERT INTO payload SELECT id, id FROM job",
        "INSERT INTO owner SELECT owner_id, id FROM job",
    )


def list_locked_jobs(connection):
    lock = "SELECT 1 FROM job WHERE id = {} FOR UPDATE NOWAIT"
    keys = [key for (key,) in query(connection, "SELECT id FROM job ORDER BY id")]
    return [i for i in keys if get_error_number(connection, lock.format(i)) == LOCK_NOT_AVAILABLE]


@pytest.mark.parametrize(
    "selection",
    [
        "WHERE state = 0 AND id % 2 = 0 ORDER BY id",
        "WHERE id % 2 = 0 ORDER BY owner_id DESC",
        "JOIN payload USING (id) WHERE state = 0 AND size % 2 = 0 ORDER BY id",
        "JOIN owner ON owner.id = owner_id WHERE state = 0 AND size % 2 = 0 ORDER BY job.id",
        "JOIN owner ON size = job.id WHERE size % 2 = 0 ORDER BY size",
        "LEFT JOIN owner ON owner.id = owner_id AND size % 2 WHERE size IS NULL ORDER BY job.id",
        "WHERE owner_id IN (SELECT id FROM owner WHERE size % 2 = 0) ORDER BY id",
        "WHERE (SELECT size % 2 FROM owner WHERE owner.id = owner_id) = 0 ORDER BY id",
    ],
)
def test_skip_locked_locks_only_returned_rows(sessions, selection):
    first, second, observer, *_ = sessions
    create_jobs(observer, 40)
    claim = f"SELECT job.id FROM job {selection} LIMIT 5 FOR UPDATE SKIP LOCKED"
    assert run_statements(first, "BEGIN", claim) == [(i,) for i in range(2, 11, 2)]
    assert run_statements(second, "BEGIN", claim) == [(i,) for i in range(12, 21, 2)]
    query(observer, "INSERT INTO job VALUES (0, 0, 0)")
    assert list_locked_jobs(observer) == list(range(2, 21, 2))


def list_locked_rows(connection, table):
    free_rows = query(connection, f"SELECT id FROM {table} FOR UPDATE SKIP LOCKED")
    return sorted(set(query(connection, f"SELECT id FROM {table}")) - set(free_rows))


@pytest.mark.parametrize("limit", ["", "ORDER BY job.id LIMIT 5"])
@pytest.mark.parametrize(("partner", "key"), [("payload", "job.id"), ("owner", "owner_id")])
def test_skip_locked_releases_a_candidate_that_fails_its_recheck(sessions, partner, key, limit):
    worker, observer, *_ = sessions
    create_jobs(observer, 40)
    # A volatile condition is evaluated only under the locks, where it stands for a lost race.
    claim = (
        f"SELECT job.id, p.id FROM job JOIN {partner} p ON p.id = {key} "
        f"WHERE size % 2 + RAND() < 1 {limit} FOR UPDATE SKIP LOCKED"
    )
    rows = run_statements(worker, "BEGIN", claim)
    assert len(rows) == (5 if limit else 20)
    for index, table in enumerate(["job", partner]):
        assert list_locked_rows(observer, table) == sorted((row[index],) for row in rows)


@pytest.mark.parametrize(
    "selection",
    [
        "payload p LEFT JOIN job ON job.id > p.id WHERE p.id = 4 ORDER BY job.id",
        "job JOIN (SELECT DISTINCT size FROM owner WHERE size > 4) d ON size = id ORDER BY size",
    ],
)
def test_skip_locked_locks_no_match_beyond_its_limit(sessions, selection):
    worker, observer, *_ = sessions
    create_jobs(observer, 40)
    claim = f"SELECT job.id FROM {selection} LIMIT 2 FOR UPDATE OF job SKIP LOCKED"
    assert run_statements(worker, "BEGIN", claim) == [(5,), (6,)]
    assert list_locked_jobs(observer) == [5, 6]


def test_order_of_a_subquery_does_not_replace_that_of_a_locking_read(connection):
    create_jobs(connection, 40)
    subquery = "SELECT id FROM (SELECT id FROM payload ORDER BY id LIMIT 9) d"
    claim = f"SELECT id FROM job WHERE id IN ({subquery}) ORDER BY owner_id LIMIT 2 FOR UPDATE"
    assert query(connection, claim) == [(9,), (8,)]


def test_large_locking_reads_come_in_pieces(start_cluster):
    row_count = 20_000
    cluster = start_cluster(aggregators=1, leaves=2, partitions=2, threads=1)
    with cluster.connect() as connection, cluster.connect() as observer:
        run_statements(
            connection,
            "CREATE DATABASE d",
            "USE d",
            "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, KEY (a))",
            "CREATE TABLE copy (id INT AUTO_INCREMENT PRIMARY KEY, a DOUBLE)",
            "INSERT INTO t VALUES " + ", ".join(f"({i}, {-i}, 1)" for i in range(row_count)),
        )
        # 80 MB from each partition, which only the aggregator reduces.
        wide_rows = "SELECT REPEAT('x', 8000 * b) text FROM t UNION ALL SELECT ''"
        query(connection, f"INSERT INTO copy SELECT 1, SUM(LENGTH(text)) FROM ({wide_rows}) d")
        assert query(connection, "SELECT a FROM copy") == [(8000 * row_count,)]
        totals = query(connection, "EXPLAIN ANALYZE SELECT REPEAT('x', 300 * b) FROM t FOR SHARE")
        assert "calls=3 " in totals[-1][0]
        for order, is_descending in [("id", False), ("id DESC", True), ("a", True)]:
            select = f"SELECT id, RAND(), REPEAT('x', 300 * b) FROM t WHERE a <= 0 ORDER BY {order}"
            rows = run_statements(connection, "BEGIN", f"{select} FOR SHARE")
            assert [row[0] for row in rows] == sorted(range(row_count), reverse=is_descending)
            assert len({row[1] for row in rows}) == row_count
            assert len(list_locked_rows(observer, "d.t")) == row_count


@pytest.mark.parametrize(
    ("selection", "expected_keys", "free_key"),
    [
        ("ORDER BY id", [1, 2, 3], 41),
        ("WHERE state = 0", [1, 2, 3], 41),
        ("WHERE state = 0 ORDER BY id DESC", [40, 39, 38], 0),
        ("JOIN owner ON owner.id = owner_id WHERE state = 0 ORDER BY job.id", [1, 2, 3], 41),
    ],
)
def test_limit_locks_only_up_to_its_last_row(sessions, selection, expected_keys, free_key):
    reader, observer, *_ = sessions
    create_jobs(observer, 40)
    rows = run_statements(reader, "BEGIN", f"SELECT job.id FROM job {selection} LIMIT 3 FOR UPDATE")
    assert rows == [(key,) for key in expected_keys]
    query(observer, f"INSERT INTO job VALUES ({free_key}, 0, 0)")
    assert list_locked_jobs(observer) == sorted(expected_keys)


@pytest.mark.parametrize("clause", ["FOR UPDATE", "FOR UPDATE SKIP LOCKED"])
def test_queue_workers_and_producers_never_deadlock(sessions, executor, clause):
    job_count = 300
    create_jobs(sessions[0], 100)

    def produce_jobs(connection, first_key):
        for key in range(first_key, job_count + 1, 2):
            query(connection, f"INSERT INTO job VALUES ({key}, 0, 0)")

    def consume_jobs(connection):
        claim = f"SELECT id FROM job WHERE state = 0 ORDER BY id LIMIT 2 {clause}"
        claimed_keys = []
        while True:
            is_last_round = all(producer.done() for producer in producers)
            keys = [key for (key,) in run_statements(connection, "BEGIN", claim)]
            updates = [f"UPDATE job SET state = 1 WHERE id = {key}" for key in keys]
            run_statements(connection, *updates, "COMMIT")
            claimed_keys += keys
            if is_last_round and not keys:
                return claimed_keys

    producers = [executor.submit(produce_jobs, sessions[i], 101 + i) for i in range(2)]
    claimed_keys = itertools.chain(*executor.map(consume_jobs, sessions[2:]))
    for producer in producers:
        producer.result()
    assert sorted(claimed_keys) == list(range(1, job_count + 1))


def test_scan_restarts_instead_of_deadlocking_with_writer_in_key_order(sessions, executor):
    writer, scanner, *_ = sessions
    create_jobs(writer, 20)
    run_statements(writer, "BEGIN", "UPDATE payload SET size = 100 WHERE id = 1")
    double_sizes = ["BEGIN", "UPDATE payload SET size = 2 * size", "COMMIT"]
    scan = executor.submit(run_statements, scanner, *double_sizes)
    for key in range(2, 6):
        wait([scan], BLOCKING_SECONDS)
        query(writer, f"UPDATE payload SET size = 100 WHERE id = {key}")
    writer.commit()
    scan.result()
    expected = [(200 if key < 6 else 2 * key,) for key in range(1, 21)]
    assert query(writer, "SELECT size FROM payload ORDER BY id") == expected


def test_serializable_prevents_write_skew(sessions, executor):
    first, second, observer, *_ = sessions
    query(observer, "CREATE TABLE refund (id INT PRIMARY KEY, order_id INT, KEY (order_id))")
    count = "SELECT COUNT(*) FROM refund WHERE order_id = 7"
    # The plan that this caches takes no locks.
    assert query(first, count) == [(0,)]
    run_statements(first, "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "BEGIN", count)
    run_statements(second, "SET transaction_isolation = 'SERIALIZABLE', autocommit = 0", count)
    outcomes = [
        executor.submit(get_error_number, session, f"INSERT INTO refund VALUES ({i}, 7)", "COMMIT")
        for i, session in enumerate((first, second))
    ]
    assert sorted(outcome.result() for outcome in outcomes) == [0, RETRYABLE_ERROR]
    # A read that is a transaction of its own needs no locks.
    run_statements(first, "BEGIN", "DELETE FROM refund")
    assert run_statements(observer, "SET transaction_isolation = 'SERIALIZABLE'", count) == [(1,)]
