"""Replication from MySQL, and the steps of docs/operations/migration.md."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest

from tests.cluster.binary_log.replica import (
    assert_equal_rows,
    follow_cluster,
    follow_server,
    get_position,
    get_status_row,
    run_gtid_server,
    run_with_setting,
    wait_for_replica,
)
from tests.cluster.binary_log.test_mysql_replica import (
    DERIVED_VALUE_CHANGES,
    VALUES_BY_TYPE,
    create_table_of_all_types,
)
from tests.cluster.harness import HOST, query, run_program, wait_until
from tests.conftest import FIRST_PORT

CLIENT_OPTIONS = ["--no-defaults", f"-h{HOST}", "-uroot"]
SHARD_TABLES = [
    "CREATE TABLE shop.customer (id INT PRIMARY KEY, balance INT NOT NULL, code INT UNIQUE)",
    "CREATE TABLE shop.purchase (customer_id INT, id INT, PRIMARY KEY (customer_id, id),"
    " FOREIGN KEY (customer_id) REFERENCES shop.customer (id) ON DELETE CASCADE)",
    "CREATE TABLE shop.audit (customer_id INT, note VARCHAR(9))",
]
UUID = "ffffffff-0000-0000-0000-000000000001"
CASCADING_KEY = "FOREIGN KEY (id) REFERENCES t (id) ON DELETE CASCADE"
INDEXED_EXPRESSIONS = """a + 1; t + 1; t * t; ABS(a); -t; a % 7; YEAR(d); MONTH(d); LENGTH(h);
    b IS NULL; LOWER(h); CONCAT(a, h); UNHEX(MD5(h)); m / 3; ROUND(m); FLOOR(m); ABS(f); DATE(d);
    CAST(h AS CHAR(20)); CAST(a AS UNSIGNED); COALESCE(t, 0); IF(a, 1, NULL); CRC32(h); a DIV 2;
    TO_DAYS(d); IFNULL(h, ''); a & 1; CASE WHEN a THEN b END; b > 1; BIT_LENGTH(h); FIELD(h, 'X');
    TIME_TO_SEC(d); EXTRACT(YEAR_MONTH FROM d); EXTRACT(DAY_SECOND FROM d); INTERVAL(a, 1, 2);
    EXTRACT(MICROSECOND FROM d); IS_IPV4(d); YEAR(d) * 100 + MONTH(d); LENGTH(h) + 1; JSON_VALID(h);
    DATEDIFF(d, d) * 1000; JSON_LENGTH(CAST(a AS JSON))""".split(";")


def get_checksums(connection, *tables):
    return [int(value) for _, value in query(connection, f"CHECKSUM TABLE {', '.join(tables)}")]


def count_status_updates(connection):
    return query(connection, "SELECT update_count FROM twinleaf_replication.channels")[0][0]


def test_all_types_and_schema_changes(source, connection, database):
    create_table_of_all_types(source)
    for statement in (
        "UPDATE t SET id = id + 10",
        "ALTER TABLE t ADD PRIMARY KEY (id)",
        "UPDATE t SET id = id + 1 ORDER BY id DESC",
        "DELETE FROM t WHERE id = 12",
    ):
        query(source, statement)
        wait_for_replica(connection, source)
        assert_equal_rows(source, connection, database)


@pytest.mark.parametrize(
    ("setting", "change"),
    [
        ("timestamp = 1600000000.25", "ADD added DATETIME(6) DEFAULT CURRENT_TIMESTAMP(6)"),
        ("time_zone = '+05:00'", "MODIFY created TIMESTAMP NULL"),
        ("character_set_client = latin1", "ADD added VARCHAR(9) DEFAULT 'é'"),
        ("sql_mode = 'NO_AUTO_VALUE_ON_ZERO'", "MODIFY id INT AUTO_INCREMENT"),
        ("explicit_defaults_for_timestamp = OFF", "ADD added TIMESTAMP NULL"),
    ],
)
def test_schema_change_uses_the_settings_of_its_session(
    source, connection, database, setting, change
):
    query(source, "CREATE TABLE t (id INT PRIMARY KEY, created DATETIME)")
    query(source, "INSERT INTO t VALUES (0, '2020-01-01 10:00:00')")
    run_with_setting(source, setting, f"ALTER TABLE {database}.t {change}")
    query(source, "INSERT INTO t (id, created) VALUES (7, '2021-01-01 10:00:00')")
    wait_for_replica(connection, source)
    assert_equal_rows(source, connection, database)


def test_new_database_has_the_collation_of_the_source(source, connection):
    run_with_setting(source, "collation_server = utf8mb4_bin", "CREATE DATABASE exact")
    query(source, "CREATE TABLE exact.t (name VARCHAR(9))")
    query(source, "INSERT INTO exact.t VALUES ('a'), ('A')")
    wait_for_replica(connection, source)
    assert query(connection, "SELECT name FROM exact.t WHERE name = 'a'") == [("a",)]


@pytest.mark.parametrize(
    ("setting", "change"),
    [
        ("explicit_defaults_for_timestamp = OFF", "ADD added TIMESTAMP"),
        ("sql_mode = 'REAL_AS_FLOAT'", "ADD added REAL"),
        ("sql_mode = 'TIME_TRUNCATE_FRACTIONAL'", "MODIFY created DATETIME"),
    ],
)
def test_schema_change_with_a_missing_setting_stops_the_channel(
    source, connection, database, setting, change
):
    run_with_setting(source, setting, f"CREATE TABLE {database}.t (created DATETIME(3))")
    wait_for_replica(connection, source)
    run_with_setting(source, setting, f"ALTER TABLE {database}.t {change}")
    with pytest.raises(AssertionError, match=setting.split()[0]):
        wait_for_replica(connection, source)


@pytest.mark.parametrize(
    "definition",
    [
        "(parent_id INT REFERENCES t (id) ON DELETE CASCADE)",
        "(id INT, FOREIGN KEY (id) REFERENCES t (id) ON UPDATE SET NULL) ENGINE = MyISAM",
    ],
)
def test_referential_action_that_mysql_ignores_stops_the_channel(source, connection, definition):
    query(source, "CREATE TABLE t (id INT PRIMARY KEY)")
    query(source, f"CREATE TABLE child {definition}")
    with pytest.raises(AssertionError, match="referential action"):
        wait_for_replica(connection, source)


@pytest.mark.parametrize(
    "statements",
    [
        ["SET default_storage_engine = MyISAM", f"CREATE TABLE child (id INT, {CASCADING_KEY})"],
        ["CREATE TABLE child (id INT) ENGINE = MyISAM", f"ALTER TABLE child ADD {CASCADING_KEY}"],
        ["CREATE TABLE child (id INT)", f"ALTER TABLE child ADD {CASCADING_KEY}, ENGINE = MyISAM"],
        [
            f"CREATE TABLE child (id INT, {CASCADING_KEY})",
            "SET foreign_key_checks = 0",
            "ALTER TABLE t RENAME TO former, ALGORITHM = COPY",
        ],
        [f"CREATE TABLE child (id INT, {CASCADING_KEY})", "ALTER TABLE t RENAME TO former, FORCE"],
    ],
)
def test_foreign_key_that_differs_at_the_source_stops_the_channel(
    source, connection, database, statements
):
    query(source, "CREATE TABLE t (id INT PRIMARY KEY)")
    with pymysql.connect(host=HOST, port=source.port, user="root", database=database) as session:
        for statement in statements:
            query(session, statement)
    with pytest.raises(AssertionError, match="referential action"):
        wait_for_replica(connection, source)


def test_channel_runs_only_the_cascades_of_the_source(source, connection, database):
    for statement in (
        "CREATE TABLE t (id INT PRIMARY KEY)",
        f"CREATE TABLE a (n INT REFERENCES t (id) ON DELETE NO ACTION, id INT, {CASCADING_KEY})",
        "ALTER TABLE a DROP FOREIGN KEY a_ibfk_1",
        "CREATE TABLE m (id INT, n INT, FOREIGN KEY (n) REFERENCES t (id)) ENGINE = MyISAM",
        "ALTER TABLE m ADD CONSTRAINT FOREIGN KEY (id) REFERENCES t (id)",
        "ALTER TABLE m ENGINE = InnoDB",
        f"ALTER TABLE m ADD {CASCADING_KEY}",
        "ALTER TABLE m DROP FOREIGN KEY m_ibfk_1",
        "CREATE TABLE b (id INT)",
        f"ALTER TABLE b ADD {CASCADING_KEY}",
        f"CREATE TABLE IF NOT EXISTS b (id INT, {CASCADING_KEY})",
        "INSERT INTO t VALUES (1), (2)",
        "INSERT INTO a VALUES (2, 1)",
        "INSERT INTO m VALUES (1, NULL)",
        "INSERT INTO b VALUES (1), (2)",
        "ALTER TABLE t RENAME TO parent, ALGORITHM = INPLACE",
        "DELETE FROM parent WHERE id = 1",
        "CREATE TABLE t (id INT PRIMARY KEY) ENGINE = MyISAM",
        "CREATE TABLE c (id INT) ENGINE = MyISAM",
    ):
        query(source, statement)
    wait_for_replica(connection, source)
    query(connection, f"ALTER TABLE c ADD {CASCADING_KEY}")
    for statement in ("INSERT INTO t VALUES (1)", "INSERT INTO c VALUES (1)", "DELETE FROM t"):
        query(source, statement)
    wait_for_replica(connection, source)
    assert_equal_rows(source, connection, database)


def test_column_named_engine_does_not_remove_foreign_keys(source, connection, database):
    for statement in (
        "CREATE TABLE t (id INT PRIMARY KEY)",
        f"CREATE TABLE a (id INT, engine TEXT, CHECK (engine = 'memory'), {CASCADING_KEY})",
        "INSERT INTO t VALUES (1), (2)",
        "INSERT INTO a (id) VALUES (1), (2)",
        "DELETE FROM t WHERE id = 1",
    ):
        query(source, statement)
    wait_for_replica(connection, source)
    assert_equal_rows(source, connection, database)


def test_table_from_a_query_gets_its_rows(source, connection, database):
    query(source, "CREATE TABLE t AS SELECT 1 AS id UNION SELECT 2")
    wait_for_replica(connection, source)
    assert_equal_rows(source, connection, database)


@pytest.mark.parametrize("setting", ["binlog_format = STATEMENT", "binlog_row_image = MINIMAL"])
def test_error_names_only_the_failing_transaction(source, connection, database, setting):
    query(connection, "STOP REPLICA")
    query(source, "CREATE TABLE t (id INT PRIMARY KEY, amount INT)")
    query(source, "INSERT INTO t VALUES (1, 0)")
    run_with_setting(source, setting, f"UPDATE {database}.t SET amount = 1")
    [(server_uuid,)] = query(source, "SELECT @@server_uuid")
    failing_gtid = f"{server_uuid}:{get_position(source)[2].rpartition('-')[2]}"
    query(source, "INSERT INTO t VALUES (2, 0)")
    query(connection, "START REPLICA")
    with pytest.raises(AssertionError, match=f"while applying {failing_gtid}$"):
        wait_for_replica(connection, source)
    assert query(connection, "SELECT * FROM t") == [(1, 0)]


def test_equal_json_values_identify_different_rows(source, connection, database):
    query(source, "CREATE TABLE t (id INT, document JSON)")
    query(
        source, "INSERT INTO t VALUES " + ", ".join(f"({i}, '1'), ({i}, '1.0')" for i in range(20))
    )
    query(source, "DELETE FROM t WHERE JSON_TYPE(document) = IF(id % 2, 'DOUBLE', 'INTEGER')")
    wait_for_replica(connection, source)
    assert_equal_rows(source, connection, database)


def test_signs_of_zero_identify_different_rows(source, connection, database):
    query(source, "CREATE TABLE t (id INT, amount DOUBLE)")
    query(source, "INSERT INTO t VALUES " + ", ".join(f"({i}, 0), ({i}, -0e0)" for i in range(20)))
    query(source, "DELETE FROM t WHERE LEFT(amount, 1) = IF(id % 2, '-', '0')")
    wait_for_replica(connection, source)
    assert_equal_rows(source, connection, database)


def test_generated_names_of_foreign_keys_equal_those_of_mysql(source, connection, database):
    for statement in (
        "CREATE TABLE t (id INT PRIMARY KEY)",
        f"CREATE TABLE c (id INT, CONSTRAINT c_ibfk_5 {CASCADING_KEY}, {CASCADING_KEY},"
        " CONSTRAINT c_chk_5 CHECK (id > 0), CHECK (id > 1))",
        f"ALTER TABLE c DROP FOREIGN KEY c_ibfk_5, ADD CONSTRAINT c_ibfk_9 {CASCADING_KEY},"
        f" ADD {CASCADING_KEY}, DROP CHECK c_chk_5, ADD CHECK (id > 2)",
        f"ALTER TABLE c ADD CONSTRAINT c_ibfk_20x {CASCADING_KEY}",
        f"ALTER TABLE c ADD CONSTRAINT c_ibfk_030 {CASCADING_KEY}",
        f"ALTER TABLE c ADD {CASCADING_KEY}, ADD {CASCADING_KEY}",
    ):
        query(source, statement)
    wait_for_replica(connection, source)
    names = "SELECT constraint_name FROM information_schema.table_constraints"
    names += f" WHERE table_schema = '{database}'"
    assert sorted(query(connection, names)) == sorted(query(source, names))


@pytest.mark.parametrize("statement", ["TRUNCATE t", "RENAME TABLE t TO x, u TO t, x TO u"])
def test_concurrent_appliers_run_a_schema_change_once(
    cluster, source, connection, database, statement
):
    for table in ("t", "u"):
        query(source, f"CREATE TABLE {table} AS SELECT '{table}' AS name")
    wait_for_replica(connection, source)
    with cluster.connect(database=database) as blocker:
        query(connection, "STOP REPLICA")
        query(blocker, "LOCK TABLES t READ")
        query(source, statement)
        query(source, "INSERT INTO t VALUES ('v')")
        # Each start leaves one more applier that waits for the lock.
        for _ in range(4):
            query(connection, "STOP REPLICA")
            query(connection, "START REPLICA")
            wait_until(lambda: count_status_updates(connection), "the start of the schema change")
    wait_for_replica(connection, source)
    assert_equal_rows(source, connection, database)
    jobs = query(connection, "SHOW SCHEMA JOBS")
    assert sum(job[2] == database and job[1].split()[0] in statement for job in jobs) == 1


def test_schema_change_without_its_gtid_is_not_repeated_after_many_jobs(
    cluster, source, connection, database
):
    def list_rename_states():
        jobs = query(connection, "SHOW SCHEMA JOBS")
        return [job[4] for job in jobs if job[1:3] == ("RENAME TABLE", database)]

    for table in ("t", "u"):
        query(source, f"CREATE TABLE {table} AS SELECT '{table}' AS name")
    wait_for_replica(connection, source)
    with cluster.connect(database=database) as blocker:
        query(connection, "STOP REPLICA")
        query(blocker, "LOCK TABLES t READ")
        query(source, "RENAME TABLE t TO x, u TO t, x TO u")
        query(connection, "START REPLICA")
        wait_until(lambda: count_status_updates(connection), "the start of the schema change")
        # The applier completes the schema change, but can no longer commit its GTID.
        query(connection, "STOP REPLICA")
    wait_until(lambda: list_rename_states() == ["succeeded"], "the end of the schema change")
    for index in range(210):
        query(connection, f"CREATE OR REPLACE VIEW v AS SELECT {index}")
    query(connection, "DROP VIEW v")
    query(connection, "START REPLICA")
    wait_for_replica(connection, source)
    assert_equal_rows(source, connection, database)


def ignore_schema_changes(connection, source):
    wait_for_replica(connection, source)
    query(connection, "STOP REPLICA")
    query(connection, "CHANGE REPLICATION SOURCE TO IGNORE_SCHEMA_CHANGES = 1")
    query(connection, "START REPLICA")


def test_ignored_truncation_stops_the_channel(source, connection):
    query(source, "CREATE TABLE t (id INT)")
    ignore_schema_changes(connection, source)
    query(source, "TRUNCATE t")
    with pytest.raises(AssertionError, match="TRUNCATE"):
        wait_for_replica(connection, source)


def test_ignored_truncation_of_a_partition_stops_the_channel(source, connection):
    query(source, "CREATE TABLE t (id INT)")
    ignore_schema_changes(connection, source)
    query(source, "ALTER TABLE t PARTITION BY HASH (id)")
    query(source, "ALTER TABLE t TRUNCATE PARTITION p0")
    with pytest.raises(AssertionError, match="TRUNCATE PARTITION"):
        wait_for_replica(connection, source)


def test_ignored_procedure_can_mention_partitions(source, connection):
    ignore_schema_changes(connection, source)
    query(source, "CREATE PROCEDURE purge_rows() ALTER TABLE t DROP PARTITION p0")
    wait_for_replica(connection, source)


def test_xa_transaction_stops_the_channel_before_its_gtid(source, connection):
    query(source, "CREATE TABLE t (id INT)")
    ignore_schema_changes(connection, source)
    gtids = get_status_row(connection, "SHOW REPLICA STATUS")["Executed_Gtid_Set"]
    for statement in ("XA START 'a'", "INSERT INTO t VALUES (1)", "XA END 'a'", "XA PREPARE 'a'"):
        query(source, statement)
    query(source, "XA COMMIT 'a'")
    with pytest.raises(AssertionError, match=r"XA transactions.*while applying"):
        wait_for_replica(connection, source)
    assert get_status_row(connection, "SHOW REPLICA STATUS")["Executed_Gtid_Set"] == gtids


@pytest.fixture
def full_metadata(mysql):
    query(mysql, "SET GLOBAL binlog_row_metadata = FULL")
    yield
    query(mysql, "SET GLOBAL binlog_row_metadata = DEFAULT")


@pytest.mark.usefixtures("full_metadata")
@pytest.mark.parametrize(
    ("columns", "change", "values", "message"),
    [
        ("c DECIMAL(9, 2)", "MODIFY c DECIMAL(9, 4)", "1.2345", "another type"),
        ("c DATETIME", "MODIFY c DATETIME(6)", "'2024-12-31 23:59:59.7'", "another type"),
        ("y YEAR, c INT", "MODIFY c INT UNSIGNED", "2000, 3000000000", "Out of range"),
        ("c ENUM('a', 'b')", "MODIFY c ENUM('new', 'a', 'b')", "'a'", "another type"),
        ("c TEXT", "MODIFY c TEXT CHARACTER SET utf16", "'a'", "another type"),
        ("c DOUBLE", "MODIFY c BIGINT", "9007199254740993", "another type"),
        ("c YEAR", "MODIFY c INT", "24", "another type"),
        ("c BIT(8)", "MODIFY c TINYINT", "-1", "too long|Out of range"),
        ("c BIGINT", "MODIFY c BIT(64)", "0xffffffffffffffff", "Out of range"),
        ("a INT, b INT", "MODIFY b INT FIRST", "1, 2", "another position"),
    ],
)
def test_column_that_would_change_a_value_stops_the_channel(
    source, connection, columns, change, values, message
):
    query(source, f"CREATE TABLE t ({columns})")
    ignore_schema_changes(connection, source)
    query(source, f"ALTER TABLE t {change}")
    query(source, f"INSERT INTO t VALUES ({values})")
    with pytest.raises(AssertionError, match=message):
        wait_for_replica(connection, source)


@pytest.mark.usefixtures("full_metadata")
def test_other_column_types_that_keep_the_values_are_accepted(source, connection, database):
    create_table_of_all_types(source)
    query(
        source, "CREATE TABLE u (a BIGINT, b VARCHAR(9) CHARSET latin1, c TEXT, d ENUM('é', 'f'))"
    )
    ignore_schema_changes(connection, source)
    query(
        source,
        "ALTER TABLE u CHANGE a renamed INT UNSIGNED, MODIFY b CHAR(9) COLLATE utf8mb4_polish_ci,"
        " MODIFY c VARCHAR(9) CHARSET latin1, MODIFY d ENUM('é') CHARSET latin1",
    )
    query(source, "INSERT INTO u VALUES (3000000000, 'Zürich', 'Genève', 'é')")
    wait_for_replica(connection, source)
    assert_equal_rows(source, connection, database)


def test_columns_of_another_kind_that_keep_the_values_are_accepted(source, connection):
    ignore_schema_changes(connection, source)
    query(
        connection,
        "CREATE TABLE t (id VARCHAR(20), a DATETIME, b SMALLINT, c TINYINT, d BIT(1), e DOUBLE,"
        " f LONGTEXT COLLATE utf8mb4_unicode_ci, g VARBINARY(9))",
    )
    # The two ids are equal as floating-point numbers.
    values = "'2020-01-02', 2020, 1, 1, -5, '[1]', 'é'"
    for statement in (
        "CREATE TABLE t (id BIGINT, a DATE, b YEAR, c BIT(1), d BOOL, e INT, f JSON, g VARCHAR(2))",
        f"INSERT INTO t VALUES ({2**53}, {values}), ({2**53 + 1}, {values})",
        f"DELETE FROM t WHERE id = {2**53 + 1}",
    ):
        query(source, statement)
    wait_for_replica(connection, source)
    assert query(connection, "SELECT CONCAT_WS(' ', id, a, b, c, d + 0, e, f, HEX(g)) FROM t")[
        0
    ] == (f"{2**53} 2020-01-02 00:00:00 2020 1 1 -5 [1] C3A9",)


def test_generated_columns_and_fulltext_indexes(source, connection, database):
    for statement in DERIVED_VALUE_CHANGES.strip().splitlines():
        query(source, statement)
        wait_for_replica(connection, source)
        assert_equal_rows(source, connection, database)


def test_checksums_equal_those_of_mysql(source, connection):
    create_table_of_all_types(source)
    names = [f"c{index}" for index in range(len(VALUES_BY_TYPE))]
    query(
        source, "CREATE TABLE d (a INT DEFAULT 5, b CHAR(3) DEFAULT 'x', c DATETIME DEFAULT NOW())"
    )
    query(source, "INSERT INTO d VALUES (NULL, NULL, NULL), (1, '', '2020-01-01')")
    tables = {"t": "all types", "d": "defaults"}
    groups = [names[start : start + 8] for start in range(0, len(names), 8)] + [names[:7]]
    for index, group in enumerate(groups):
        columns = ", ".join(f"{name} {list(VALUES_BY_TYPE)[int(name[1:])]}" for name in group)
        query(source, f"CREATE TABLE g{index} ({columns})")
        query(source, f"INSERT IGNORE INTO g{index} SELECT {', '.join(group)} FROM t")
        tables[f"g{index}"] = columns[:40]
    wait_for_replica(connection, source)
    assert [
        description
        for table, description in tables.items()
        if get_checksums(connection, table) != get_checksums(source, table)
    ] == []


def test_checksums_with_expression_indexes_and_row_formats_equal_those_of_mysql(source, connection):
    columns = (
        "a INT NOT NULL, b INT, h CHAR(3) NOT NULL, t TINYINT, d DATE, m DECIMAL(6, 2), f FLOAT"
    )
    definitions = [f"({columns}, KEY (({value})))" for value in INDEXED_EXPRESSIONS]
    definitions += [f"({columns}) ROW_FORMAT = {name}" for name in ("DYNAMIC", "COMPACT")]
    definitions += [f"({columns}, KEY ((b * 2), (LOWER(h))), KEY ((a > 1)))"] * 2
    # Without strict mode, MySQL derives NOT NULL for more functions.
    query(source, "SET sql_mode = DEFAULT")
    names = [f"t{index}" for index in range(len(definitions))]
    for name, definition in zip(names, definitions, strict=True):
        query(source, f"CREATE TABLE {name} {definition}")
        query(source, f"INSERT INTO {name} VALUES (1, 2, 'X', 3, '2020-01-02', 1.5, 2.5)")
        query(source, f"INSERT INTO {name} (a, h) VALUES (2, '')")
    query(source, f"ALTER TABLE {names[-1]} ADD added INT DEFAULT 5")
    query(source, f"ALTER TABLE {names[-2]} DROP KEY functional_index, ROW_FORMAT = DYNAMIC")
    wait_for_replica(connection, source)
    assert [
        definition.removeprefix(f"({columns}")
        for name, definition in zip(names, definitions, strict=True)
        if get_checksums(connection, name) != get_checksums(source, name)
    ] == []
    assert "ROW_FORMAT=DYNAMIC" in query(connection, f"SHOW CREATE TABLE {names[-2]}")[0][1]


def test_divergence_stops_the_channel_until_the_transaction_is_skipped(source, connection):
    query(source, "CREATE TABLE t (id INT PRIMARY KEY)")
    query(source, "INSERT INTO t VALUES (1)")
    wait_for_replica(connection, source)
    for server in (connection, source):
        query(server, "DELETE FROM t")
    error_number = wait_until(
        lambda: get_status_row(connection, "SHOW REPLICA STATUS")["Last_SQL_Errno"], "the error"
    )
    assert error_number == 1032
    query(connection, "SET GLOBAL gtid_purged = %s", "+" + get_position(source)[2])
    query(connection, "START REPLICA")
    query(source, "INSERT INTO t VALUES (2)")
    wait_for_replica(connection, source)
    assert query(connection, "SELECT * FROM t") == [(2,)]


def test_read_only_waits_for_open_writes_and_refuses_new_ones(cluster, connection, database):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY)")
    query(connection, "CREATE USER writer")
    query(connection, f"GRANT ALL ON {database}.* TO writer")
    with cluster.connect(1, user="writer", database=database) as writer:
        query(writer, "BEGIN")
        query(writer, "INSERT INTO t VALUES (1)")
        query(connection, "SET lock_wait_timeout = 1")
        with pytest.raises(pymysql.MySQLError, match="1205"):
            query(connection, "SET GLOBAL read_only = ON")
        query(writer, "COMMIT")
        query(connection, "SET lock_wait_timeout = DEFAULT")
        query(connection, "SET GLOBAL read_only = ON")
        for statement in ("INSERT INTO t VALUES (2)", "DROP TABLE t"):
            with pytest.raises(pymysql.MySQLError, match="--read-only"):
                query(writer, statement)
        query(connection, "INSERT INTO t VALUES (3)")
        query(connection, "SET GLOBAL super_read_only = ON")
        for statement in ("DELETE FROM t", "DROP USER writer"):
            with pytest.raises(pymysql.MySQLError, match="--super-read-only"):
                query(connection, statement)
        assert query(writer, "SELECT SUM(id) FROM t") == [(4,)]
        query(connection, "SET GLOBAL read_only = OFF")
        query(writer, "DROP TABLE t")


@contextlib.contextmanager
def run_shard_writers(shards):
    is_stopped = threading.Event()

    def write_shard(shard_index):
        port = shards[shard_index].port
        with pymysql.connect(host=HOST, port=port, user="root", database="shop") as client:
            for step in itertools.takewhile(
                lambda _: not is_stopped.wait(0.002), itertools.count()
            ):
                key = {"id": step % 50 * 2 + shard_index, "code": 2 * step + shard_index}
                query(
                    client,
                    "INSERT INTO customer VALUES (%(id)s, 0, %(code)s)"
                    " ON DUPLICATE KEY UPDATE balance = balance + 1, code = %(code)s",
                    key,
                )
                query(client, "INSERT INTO purchase VALUES (%(id)s, %(code)s)", key)
                query(client, "INSERT INTO audit VALUES (%(id)s, 'bought')", key)
                if step % 97 == 0:
                    query(client, "DELETE FROM customer WHERE id = %(id)s", key)
                client.commit()

    with ThreadPoolExecutor() as executor:
        results = executor.map(write_shard, range(len(shards)))
        try:
            yield
        finally:
            is_stopped.set()
        list(results)


def dump_database(port, database, *options):
    options += ("--single-transaction", "--databases", database)
    return run_program("mysqldump", *CLIENT_OPTIONS, f"-P{port}", *options)


def load_dump(port, dump):
    run_program("mysql", *CLIENT_OPTIONS, f"-P{port}", input=dump)


def copy_database(source_port, target_port, *dump_options):
    load_dump(target_port, dump_database(source_port, "shop", *dump_options))


def test_second_dump_is_refused_if_a_channel_would_skip_transactions(start_cluster, mysql):
    query(mysql, "CREATE DATABASE rehearsal")
    query(mysql, "CREATE TABLE rehearsal.t (id INT)")
    first_dump = dump_database(mysql.port, "rehearsal")
    with start_cluster(aggregators=1, leaves=2).connect() as connection:
        load_dump(connection.port, first_dump)
        follow_server(connection, mysql, "")
        query(mysql, "INSERT INTO rehearsal.t VALUES (1)")
        wait_for_replica(connection, mysql)
        query(connection, "STOP REPLICA")
        load_dump(connection.port, dump_database(mysql.port, "rehearsal"))
        query(mysql, "INSERT INTO rehearsal.t VALUES (2)")
        last_dump = dump_database(mysql.port, "rehearsal")
        with pytest.raises(RuntimeError, match=r"3546.*would skip"):
            load_dump(connection.port, last_dump)
        query(connection, "DROP DATABASE rehearsal")
        with pytest.raises(RuntimeError, match=r"3546.*Take a new dump"):
            load_dump(connection.port, first_dump)
        load_dump(connection.port, last_dump)
        query(connection, "START REPLICA")
        query(mysql, "INSERT INTO rehearsal.t VALUES (3)")
        wait_for_replica(connection, mysql)
        assert_equal_rows(mysql, connection, "rehearsal")


def test_dumps_of_split_shards_and_of_the_cluster_itself_are_accepted(start_cluster):
    first, second, third = (f"{digit * 8}-0000-0000-0000-{digit * 12}" for digit in "123")
    with start_cluster(aggregators=1, leaves=2).connect() as connection:
        query(connection, "SET GLOBAL log_bin = ON")
        query(connection, "CREATE DATABASE shop")
        query(connection, "CREATE TABLE shop.t AS SELECT 1 AS id")
        dumps = [dump_database(connection.port, "shop")]
        query(connection, "INSERT INTO shop.t VALUES (2)")
        dumps.append(dump_database(connection.port, "shop"))
        for dump in [*dumps, dumps[0]]:
            load_dump(connection.port, dump)
        assert query(connection, "SELECT COUNT(*) FROM shop.t")[0] == (1,)

        query(connection, "SET sql_log_bin = 0")
        for gtids in (f"{first}:1-9", f"{first}:1-5,{second}:1-2"):
            query(connection, "SET GLOBAL gtid_purged = %s", "+" + gtids)
        for gtids in (f"{first}:1-5,{second}:1-2", f"{first}:1-12,{third}:1"):
            with pytest.raises(pymysql.MySQLError, match="3546"):
                query(connection, "SET GLOBAL gtid_purged = %s", "+" + gtids)


def test_dump_of_the_successor_of_a_followed_source_is_refused(source, connection):
    query(source, "CREATE TABLE t AS SELECT 1 AS id")
    wait_for_replica(connection, source)
    query(connection, "SET sql_log_bin = 0")
    with pytest.raises(pymysql.MySQLError, match=r"3546.*would skip"):
        query(connection, "SET GLOBAL gtid_purged = %s", f"+{get_position(source)[2]},{UUID}:1")


def test_newer_dump_is_refused_while_another_one_is_loading(start_cluster):
    def set_position(connection, last_number):
        query(connection, "SET sql_log_bin = 0")
        query(connection, f"SET GLOBAL gtid_purged = '+{UUID}:1-{last_number}'")

    cluster = start_cluster(aggregators=2, leaves=2, partitions=2)
    with cluster.connect(0) as first, cluster.connect(1) as second:
        set_position(first, 16)
        set_position(second, 16)
        with pytest.raises(pymysql.MySQLError, match=r"3546.*another connection"):
            set_position(second, 17)
        query(first, "DO RELEASE_ALL_LOCKS()")
        set_position(second, 17)


def test_newer_dump_does_not_make_a_channel_skip_rows_of_empty_tables(start_cluster, mysql):
    with start_cluster(aggregators=1, leaves=2, partitions=2).connect() as connection:
        for statement in ("DATABASE unfilled", "DATABASE later", "TABLE unfilled.t (id INT)"):
            query(mysql, f"CREATE {statement}")
        query(mysql, "CREATE TABLE unfilled.unused (id INT)")
        load_dump(connection.port, dump_database(mysql.port, "unfilled"))
        query(mysql, "INSERT INTO unfilled.t VALUES (1)")
        load_dump(connection.port, dump_database(mysql.port, "later"))
        with pytest.raises(pymysql.MySQLError, match=r"3546.*would skip.*`unfilled`"):
            follow_server(connection, mysql, "")
        load_dump(connection.port, dump_database(mysql.port, "unfilled", "--no-create-info"))
        query(connection, "START REPLICA")
        query(mysql, "INSERT INTO unfilled.t VALUES (2)")
        wait_for_replica(connection, mysql)
        assert_equal_rows(mysql, connection, "unfilled")


def test_operator_can_confirm_that_an_older_table_lacks_no_rows(start_cluster, mysql):
    with start_cluster(aggregators=1, leaves=2, partitions=2).connect() as connection:
        for statement in (
            f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '{HOST}', SOURCE_PORT = {mysql.port}",
            "SET sql_log_bin = 0",
            f"SET GLOBAL gtid_purged = '+{UUID}:1-3'",
            "CREATE DATABASE shop",
            "CREATE TABLE shop.t (id INT)",
            f"SET GLOBAL gtid_purged = '+{UUID}:1-5'",
            "SET sql_log_bin = 1",
        ):
            query(connection, statement)
        confirmation = f"SET GLOBAL gtid_purged = '+{UUID}:4-5'"
        with pytest.raises(pymysql.MySQLError) as refusal:
            query(connection, "START REPLICA")
        assert confirmation in refusal.value.args[1]
        query(connection, confirmation)
        query(connection, "START REPLICA")


def test_channel_omits_the_transactions_of_its_own_cluster(start_cluster, mysql):
    cluster = start_cluster(aggregators=1, leaves=2, partitions=2)
    with cluster.connect() as connection:
        query(connection, "SET GLOBAL gtid_purged = %s", get_position(mysql)[2])
        query(connection, "SET GLOBAL log_bin = ON")
        follow_cluster(mysql, cluster, 0)
        query(connection, "CREATE DATABASE returned")
        query(connection, "CREATE TABLE returned.t (id INT)")
        query(connection, "INSERT INTO returned.t VALUES (1)")
        wait_for_replica(mysql, connection)
        query(mysql, "STOP REPLICA")
        query(mysql, "INSERT INTO returned.t VALUES (2)")
        follow_server(connection, mysql, "")
        wait_for_replica(connection, mysql)
        assert_equal_rows(mysql, connection, "returned")


def test_two_shards_move_in_through_failovers_and_back(start_cluster, mysql):
    tables = ["shop.customer", "shop.purchase", "shop.audit"]
    cluster = start_cluster(leaves=2, partitions=8)
    with run_gtid_server(FIRST_PORT + 897) as other_shard, cluster.connect(2) as connection:
        shards = [mysql, other_shard]

        def wait_for_shards():
            for index, shard in enumerate(shards):
                wait_for_replica(connection, shard, f"shard{index}")

        for shard, statement in itertools.product(shards, ["CREATE DATABASE shop", *SHARD_TABLES]):
            query(shard, statement)
        query(connection, "SET GLOBAL log_bin = ON, GLOBAL read_only = ON")
        with run_shard_writers(shards):
            for index, shard in enumerate(shards):
                copy_database(shard.port, connection.port, *["--no-create-info"] * index)
                follow_server(connection, shard, f"shard{index}")
            wait_for_shards()
            cluster.kill_node("aggregator-0")
            cluster.kill_node("leaf-1")
            wait_until(lambda: cluster.find_master() not in (None, "aggregator-0"), "a new master")
            cluster.wait_until_available()
            wait_for_shards()
        wait_for_shards()
        shard_checksums = zip(*(get_checksums(shard, *tables) for shard in shards), strict=True)
        assert get_checksums(connection, *tables) == [sum(pair) % 2**32 for pair in shard_checksums]
        query(connection, "STOP REPLICA")
        query(connection, "SET GLOBAL read_only = OFF")

        query(other_shard, "DROP DATABASE shop")
        query(other_shard, "RESET BINARY LOGS AND GTIDS")
        copy_database(connection.port, other_shard.port)
        query(connection, "DELETE FROM shop.customer WHERE id < 9")
        follow_cluster(other_shard, cluster, 1)
        wait_for_replica(other_shard, connection)
        assert get_checksums(other_shard, *tables) == get_checksums(connection, *tables)
