"""Locking reads and writes see every matching row, and keep new ones out until they end."""

import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor, wait

import pymysql
import pytest

from tests.cluster.harness import RETRYABLE_ERROR, query
from tests.known_bugs import assert_known_bug_fixed, known_bug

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


@pytest.mark.parametrize(
    "lock",
    [
        "SELECT * FROM category WHERE id = 1 FOR UPDATE",
        "INSERT INTO category VALUES (1) ON DUPLICATE KEY UPDATE id = id",
    ],
)
def test_locked_row_of_reference_table_blocks_new_children(sessions, executor, lock):
    holder, *writers = sessions
    run_statements(
        holder,
        "CREATE REFERENCE TABLE category (id INT PRIMARY KEY)",
        "CREATE TABLE item (id INT PRIMARY KEY, category_id INT, "
        "FOREIGN KEY (category_id) REFERENCES category (id))",
        "INSERT INTO category VALUES (1), (2)",
        "BEGIN",
        lock,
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


@pytest.mark.parametrize(
    "selection",
    [
        "payload p LEFT JOIN job ON job.id > p.id WHERE p.id = 4 ORDER BY job.id",
        "job JOIN (SELECT DISTINCT size FROM owner WHERE size > 4) d ON size = id ORDER BY size",
    ],
)
def test_skip_locked_locks_no_match_beyond_its_limit(sessions, selection):
    worker, observer, *_ = sessions
    create_jobs(observer, 12)
    claim = f"SELECT job.id FROM {selection} LIMIT 2 FOR UPDATE OF job SKIP LOCKED"
    assert run_statements(worker, "BEGIN", claim) == [(5,), (6,)]
    assert list_locked_jobs(observer) == [5, 6]


@pytest.mark.parametrize("tables", ["", "OF next"])
def test_skip_locked_claims_the_rows_of_a_joined_derived_table(sessions, tables):
    create_jobs(sessions[0], 4)
    claim = (
        "SELECT next.id FROM (SELECT id FROM job ORDER BY id LIMIT 1) next JOIN payload USING (id) "
        f"FOR UPDATE {tables} SKIP LOCKED"
    )
    assert [run_statements(worker, "BEGIN", claim) for worker in sessions[:2]] == [[(1,)], [(2,)]]


def test_select_limit_locks_only_returned_rows(sessions):
    worker, observer, *_ = sessions
    create_jobs(observer, 4)
    claim = "SELECT @last := id FROM job ORDER BY id FOR UPDATE SKIP LOCKED"
    for limit in (1, 2):
        keys = list(range(1, limit + 1))
        rows = run_statements(worker, f"SET sql_select_limit = {limit}", "BEGIN", claim)
        assert [key for (key,) in rows] == list_locked_jobs(observer) == keys
        assert query(worker, "SELECT @last") == [(limit,)]


def test_order_of_a_subquery_does_not_replace_that_of_a_locking_read(connection):
    create_jobs(connection, 20)
    sql = (
        "SELECT id FROM job WHERE id IN (SELECT id FROM (SELECT id FROM payload ORDER BY id "
        "LIMIT 9) oldest) ORDER BY owner_id LIMIT 2 FOR UPDATE"
    )
    assert query(connection, sql) == [(9,), (8,)]


@pytest.mark.parametrize(
    "selection",
    [
        "(SELECT DISTINCT size % 2 AS parity FROM owner) sizes "
        "STRAIGHT_JOIN job ON parity = job.id % 2",
        "job LEFT JOIN owner ON owner.size % 2 = job.state "
        "LEFT JOIN payload ON payload.size % 3 = owner.size % 3",
    ],
)
def test_skip_locked_returns_every_unlocked_row_of_a_hash_join(connection, selection):
    create_jobs(connection, 6)
    sql = f"SELECT * FROM {selection}"
    actual = query(connection, f"{sql} FOR UPDATE OF job SKIP LOCKED")
    assert sorted(actual) == sorted(query(connection, sql))


@pytest.mark.parametrize(
    ("selection", "expected_keys"),
    [
        ("JOIN (SELECT MIN(id) AS id FROM job GROUP BY id > 3) oldest USING (id)", [4]),
        ("JOIN (SELECT id FROM job ORDER BY id LIMIT 2) oldest USING (id)", [2]),
        (
            "LEFT JOIN (SELECT id FROM job) earlier ON earlier.id = job.id - 3 "
            "WHERE earlier.id IS NULL",
            [2, 3],
        ),
    ],
)
def test_skip_locked_does_not_change_the_values_of_a_derived_table(
    sessions, selection, expected_keys
):
    holder, worker, observer, *_ = sessions
    create_jobs(observer, 6)
    run_statements(holder, "BEGIN", "SELECT id FROM job WHERE id = 1 FOR UPDATE")
    claim = f"SELECT job.id FROM job {selection} ORDER BY job.id FOR UPDATE SKIP LOCKED"
    assert run_statements(worker, "BEGIN", claim) == [(key,) for key in expected_keys]
    assert list_locked_jobs(observer) == [1, *expected_keys]


@pytest.mark.parametrize("kind", ["TABLE", "REFERENCE TABLE"])
def test_unlocked_tables_of_a_locking_read_use_the_snapshot(sessions, kind):
    reader, writer, *_ = sessions
    create_jobs(writer, 2)
    query(writer, f"CREATE {kind} price (id INT PRIMARY KEY, amount INT)")
    query(writer, "INSERT INTO price VALUES (1, 100)")
    query(reader, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
    query(reader, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
    query(writer, "UPDATE price SET amount = 200")
    for sql in (
        "SELECT amount FROM job JOIN price USING (id) FOR UPDATE OF job",
        "SELECT (SELECT amount FROM price WHERE price.id = job.id) FROM job WHERE id = 1 "
        "FOR UPDATE SKIP LOCKED",
        "SELECT amount FROM price WHERE id IN (SELECT id FROM job WHERE id = 1 FOR UPDATE)",
    ):
        assert query(reader, sql) == [(100,)], sql


@pytest.fixture(
    params=[
        "TABLE invoice ({})",
        "TABLE invoice ({}, SHARD KEY (customer))",
        "TABLE invoice ({}, SHARD KEY (code))",
        "REFERENCE TABLE invoice ({})",
    ]
)
def invoice_tables(request, sessions):
    """One invoice, whose payments reference its primary key or its unique key."""
    columns = "id INT PRIMARY KEY, code INT NOT NULL UNIQUE, customer INT, total INT"
    run_statements(
        sessions[0],
        "CREATE " + request.param.format(columns),
        "CREATE TABLE payment (id INT PRIMARY KEY, invoice_id INT, code INT, "
        "FOREIGN KEY (invoice_id) REFERENCES invoice (id) ON DELETE CASCADE, "
        "FOREIGN KEY (code) REFERENCES invoice (code) ON DELETE CASCADE)",
        "CREATE TABLE audit (note INT)",
        "INSERT INTO invoice VALUES (1, 2, 7, 0)",
    )


INVOICE_CONDITIONS = ["id = 1", "code = 2", "id = 1 AND customer = 7"]
# A transaction with an earlier write gets the error of a deadlock instead of running again.
BEGIN_WITH_WRITE = ["BEGIN", "INSERT INTO audit VALUES (0)"]


@pytest.mark.usefixtures("invoice_tables")
def test_locked_parent_blocks_new_children_whichever_key_finds_it(sessions, executor):
    holder, writer, *_ = sessions
    cases = itertools.product(INVOICE_CONDITIONS, ["", "SKIP LOCKED"], ["1, NULL", "NULL, 2"])
    for key, (condition, clause, parent) in enumerate(cases):
        lock = f"SELECT id FROM invoice WHERE {condition} FOR UPDATE {clause}"
        assert run_statements(holder, "BEGIN", lock) == [(1,)]
        insertion = executor.submit(query, writer, f"INSERT INTO payment VALUES ({key}, {parent})")
        is_finished = bool(wait([insertion], 3 * BLOCKING_SECONDS).done)
        holder.commit()
        insertion.result()
        assert not is_finished, (lock, parent)


@pytest.mark.usefixtures("invoice_tables")
def test_uncommitted_child_locks_its_parent_whichever_key_finds_it(sessions):
    observer, writer, *_ = sessions
    cases = itertools.product(INVOICE_CONDITIONS, ["1, NULL", "NULL, 2"])
    for key, (condition, parent) in enumerate(cases):
        run_statements(writer, "BEGIN", f"INSERT INTO payment VALUES ({key}, {parent})")
        lock = f"SELECT id FROM invoice WHERE {condition} FOR UPDATE"
        assert get_error_number(observer, f"{lock} NOWAIT") == LOCK_NOT_AVAILABLE, (lock, parent)
        assert query(observer, f"{lock} SKIP LOCKED") == [], (lock, parent)
        writer.rollback()


@pytest.mark.usefixtures("invoice_tables")
def test_waiter_for_a_row_never_blocks_its_holder(sessions, executor):
    holder, waiter, *_ = sessions
    statements = [f"UPDATE invoice SET total = 1 WHERE {match}" for match in INVOICE_CONDITIONS]
    statements += [
        "INSERT INTO payment VALUES (1, 1, NULL), (2, NULL, 2)",
        "INSERT INTO invoice VALUES (1, 3, 8, 0) ON DUPLICATE KEY UPDATE total = 1",
        "INSERT IGNORE INTO invoice VALUES (1, 3, 8, 0), (4, 4, 8, 0)",
    ]
    for condition, sql in itertools.product(INVOICE_CONDITIONS, statements):
        run_statements(holder, "BEGIN", f"SELECT id FROM invoice WHERE {condition} FOR UPDATE")
        result = executor.submit(get_error_number, waiter, *BEGIN_WITH_WRITE, sql, "ROLLBACK")
        wait([result], BLOCKING_SECONDS)
        # A cascade would need the waiter's uncommitted children.
        changes = [
            "SET foreign_key_checks = 1",
            "INSERT INTO payment VALUES (3, 1, 2)",
            "SET foreign_key_checks = 0",
            "DELETE FROM invoice WHERE id = 1",
        ]
        errors = get_error_number(holder, *changes, "ROLLBACK"), result.result()
        assert errors == (0, 0), (condition, sql)


@pytest.mark.usefixtures("invoice_tables")
def test_insertion_of_a_locked_key_waits_for_its_deletion(sessions, executor):
    holder, writer, *_ = sessions
    for condition, row in itertools.product(INVOICE_CONDITIONS, ["1, 3, 8, 0", "4, 2, 8, 0"]):
        for begin in ([], BEGIN_WITH_WRITE):
            run_statements(holder, "DELETE FROM invoice", "INSERT INTO invoice VALUES (1, 2, 7, 0)")
            run_statements(holder, "BEGIN", f"SELECT id FROM invoice WHERE {condition} FOR UPDATE")
            insert = f"INSERT INTO invoice VALUES ({row})"
            result = executor.submit(get_error_number, writer, *begin, insert, "COMMIT")
            wait([result], BLOCKING_SECONDS)
            errors = (
                get_error_number(holder, "DELETE FROM invoice WHERE id = 1", "COMMIT"),
                result.result(),
            )
            assert errors == (0, 0), (condition, insert, begin)


@pytest.mark.usefixtures("invoice_tables")
def test_waiting_update_of_a_parent_does_not_block_further_children(sessions, executor):
    writer, updater, *_ = sessions
    for first_key in range(0, 40, 10):
        run_statements(writer, "BEGIN", f"INSERT INTO payment VALUES ({first_key}, 1, 2)")
        update = "UPDATE invoice SET total = total + 1 WHERE id = 1"
        result = executor.submit(get_error_number, updater, *BEGIN_WITH_WRITE, update, "COMMIT")
        wait([result], 3 * BLOCKING_SECONDS)
        statements = [f"INSERT INTO payment VALUES ({first_key + i}, 1, 2)" for i in range(1, 6)]
        statements += ["SELECT * FROM invoice WHERE id = 1 FOR SHARE", "COMMIT"]
        assert (get_error_number(writer, *statements), result.result()) == (0, 0)


@pytest.mark.usefixtures("invoice_tables")
def test_updates_of_a_moving_row_only_queue(sessions, executor):
    def move_row(connection, sql):
        for _ in range(20):
            run_statements(connection, *BEGIN_WITH_WRITE, sql, "COMMIT")

    assignments = "total = total + 1, customer = total % 5"
    statements = [f"UPDATE invoice SET {assignments} WHERE {key}" for key in ("id = 1", "code = 2")]
    list(executor.map(move_row, sessions, itertools.cycle(statements)))
    assert query(sessions[0], "SELECT total FROM invoice") == [(20 * len(sessions),)]


@pytest.mark.parametrize("source", ["open_job AS v", "(SELECT id FROM job) AS v"])
def test_locking_clause_names_a_view_or_derived_table(sessions, source):
    holder, other, *_ = sessions
    create_jobs(holder, 2)
    query(holder, "CREATE VIEW open_job AS SELECT id FROM job")
    join = f"SELECT 1 FROM {source}, job WHERE v.id = 1 AND job.id = 2 FOR UPDATE OF v"
    assert run_statements(holder, "BEGIN", join) == [(1,)]
    probe = "SELECT 1 FROM job WHERE id = {} FOR UPDATE NOWAIT"
    assert [get_error_number(other, probe.format(key)) for key in (1, 2)] == [LOCK_NOT_AVAILABLE, 0]


def test_locking_read_counts_the_latest_rows(sessions):
    reader, writer, *_ = sessions
    create_jobs(writer, 3)
    query(reader, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
    query(writer, "DELETE FROM job WHERE id = 2")
    query(reader, "SELECT SQL_CALC_FOUND_ROWS id FROM job ORDER BY id LIMIT 1 FOR UPDATE OF job")
    assert query(reader, "SELECT FOUND_ROWS()") == [(2,)]


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("UPDATE owner SET size = 0 WHERE id = -1", "UPDATE rate SET factor = factor + 1"),
        ("SELECT * FROM rate FOR SHARE", "UPDATE rate SET factor = factor + 1 WHERE id = 0"),
        ("SELECT * FROM rate WHERE id = 0 FOR SHARE", "REPLACE INTO rate VALUES (0, 2)"),
        ("UPDATE owner SET size = 0 WHERE id = -1", "SELECT * FROM rate WHERE id = 0 FOR UPDATE"),
    ],
)
def test_waiting_update_of_a_reference_row_does_not_block_a_join_of_its_holder(
    sessions, executor, first, second
):
    reader, updater, *_ = sessions
    create_jobs(reader, 20)
    query(reader, "CREATE REFERENCE TABLE rate (id INT PRIMARY KEY, factor INT)")
    query(reader, "INSERT INTO rate VALUES (0, 1)")
    join = "UPDATE job STRAIGHT_JOIN rate ON rate.id = state SET owner_id = factor WHERE job.id"
    for key in range(1, 4):
        run_statements(reader, "BEGIN", f"{join} = {key}")
        run_statements(updater, "BEGIN", first)
        result = executor.submit(get_error_number, updater, second, "COMMIT")
        assert not wait([result], 2 * BLOCKING_SECONDS).done
        joins = [f"{join} = {other_key}" for other_key in range(1, 21)] + [f"{join} > 0"]
        assert (get_error_number(reader, *joins, "COMMIT"), result.result()) == (0, 0)


def test_lock_of_a_reference_row_that_assigns_a_variable_only_waits(sessions, executor):
    reader, updater, *_ = sessions
    create_jobs(reader, 20)
    query(reader, "CREATE REFERENCE TABLE rate (id INT PRIMARY KEY, factor INT)")
    query(reader, "INSERT INTO rate VALUES (0, 1)")
    join = "UPDATE job STRAIGHT_JOIN rate ON rate.id = state SET owner_id = factor WHERE job.id"
    for key in range(1, 4):
        run_statements(reader, "BEGIN", f"{join} = {key}")
        result = executor.submit(
            get_error_number, updater, "SELECT @f := factor FROM rate FOR UPDATE"
        )
        wait([result], 10 * BLOCKING_SECONDS)
        errors = get_error_number(reader, f"{join} > 0", "COMMIT"), result.result()
        assert errors == (0, 0)


@known_bug("journal/bugs/open/reference-row-deadlock.md", is_deterministic=False)
def test_update_of_a_reference_row_only_waits_for_overlapping_joins(cluster, sessions):
    updater = sessions[0]
    create_jobs(updater, 60)
    query(updater, "CREATE REFERENCE TABLE rate (id INT PRIMARY KEY, factor INT)")
    query(updater, "INSERT INTO rate VALUES (0, 1)")
    database = query(updater, "SELECT DATABASE()")[0][0]
    join = "UPDATE job STRAIGHT_JOIN rate ON rate.id = state SET owner_id = factor WHERE job.id"
    errors = []

    def run_joins(first_key):
        statements = ["BEGIN"]
        for key in range(first_key, first_key + 6):
            statements += [f"{join} = {key}", "DO SLEEP(0.03 * RAND())"]
        with cluster.connect(database=database) as reader:
            errors.extend(get_error_number(reader, *statements, "COMMIT") for _ in range(20))

    with ThreadPoolExecutor(8) as readers:
        results = [readers.submit(run_joins, first_key) for first_key in range(1, 49, 6)]
        while not all(result.done() for result in results):
            errors.append(
                get_error_number(
                    updater,
                    "BEGIN",
                    "UPDATE owner SET size = 0 WHERE id = -1",
                    "UPDATE rate SET factor = factor + 1 WHERE id = 0",
                    "COMMIT",
                )
            )
        for result in results:
            result.result()
    assert set(errors) <= {0, 1213}
    assert_known_bug_fixed(not any(errors), "transactions of one row got error 1213")


def test_update_by_a_prefix_key_locks_only_its_row(sessions):
    run_statements(
        sessions[0],
        "CREATE TABLE users (id INT PRIMARY KEY, email TEXT, n INT, UNIQUE (email(191)))",
        "INSERT INTO users VALUES (1, 'a', 0), (2, 'b', 0)",
        "BEGIN",
        "UPDATE users SET n = 1 WHERE email = 'a'",
    )
    number = get_error_number(sessions[1], "SELECT n FROM users WHERE id = 2 FOR UPDATE NOWAIT")
    assert number == 0


def test_search_of_a_unique_prefix_blocks_only_equal_texts(sessions):
    run_statements(
        sessions[0],
        "CREATE TABLE handles (tenant INT, id INT, name TEXT, PRIMARY KEY (tenant, id), "
        "UNIQUE name (tenant, name(5)), SHARD KEY (tenant))",
        "INSERT INTO handles VALUES (1, 1, 'anna'), (1, 2, 'ann'), (1, 3, 'anton')",
    )
    search = "SELECT id FROM handles FORCE INDEX (name) WHERE tenant = 1 AND name = '{}' FOR UPDATE"
    assert run_statements(sessions[0], "BEGIN", search.format("anna")) == [(1,)]
    for name in ("ann", "anton", "bob"):
        assert get_error_number(sessions[1], search.format(name) + " NOWAIT") == 0
    equal_text = "\u200b" * 5 + "anna"
    insertion = f"INSERT INTO handles VALUES (1, 4, '{equal_text}')"
    assert get_error_number(sessions[1], "SET innodb_lock_wait_timeout = 1", insertion) == 1205


def test_found_rows_omit_the_skipped_rows(sessions):
    holder, reader = sessions[:2]
    query(holder, "CREATE TABLE job (id INT PRIMARY KEY)")
    query(holder, "INSERT INTO job VALUES (1), (2), (3), (4), (5)")
    query(holder, "BEGIN")
    query(holder, "SELECT id FROM job WHERE id IN (1, 4) FOR UPDATE")
    search = "SELECT SQL_CALC_FOUND_ROWS id FROM job ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
    assert query(reader, search) == [(2,)]
    assert query(reader, "SELECT FOUND_ROWS()") == [(3,)]


@pytest.mark.parametrize(
    "assignments",
    [
        ["@@transaction_isolation = DEFAULT"],
        [
            "GLOBAL transaction_isolation = 'READ-COMMITTED'",
            "GLOBAL transaction_isolation = DEFAULT",
            "SESSION transaction_isolation = DEFAULT",
        ],
    ],
    ids=["next", "global"],
)
def test_summary_locks_its_source_with_the_default_isolation_level(sessions, assignments):
    writer, reader = sessions[:2]
    query(writer, "CREATE TABLE t (id INT PRIMARY KEY, seller INT)")
    query(writer, "CREATE TABLE report (seller INT PRIMARY KEY, total INT)")
    query(writer, "INSERT INTO t VALUES (1, 7)")
    for assignment in assignments:
        query(writer, f"SET {assignment}")
    query(writer, "BEGIN")
    query(writer, "INSERT INTO report SELECT seller, COUNT(*) FROM t GROUP BY seller")
    assert get_error_number(reader, "SELECT id FROM t FOR UPDATE NOWAIT") == LOCK_NOT_AVAILABLE
