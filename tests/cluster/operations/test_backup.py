"""BACKUP DATABASE and RESTORE DATABASE on real processes."""

import contextlib
import fcntl
import json
import random
import shutil
import signal
import subprocess
import tarfile
import threading
from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest

from tests.cluster.harness import Marketplace, create_large_table, query, wait_until
from tests.cluster.operations.test_stored_formats import ARCHIVE_DIRECTORY
from tests.cluster.schema.test_schema_changes import LAST_JOB, LOAD_OPTIONS, ROW_COUNT


def get_backup_path(cluster, aggregator_index, name):
    return cluster.directory / f"aggregator-{aggregator_index}" / "backups" / name


def share_backup_directory(cluster):
    """Gives all aggregators the same storage, as a network file system would."""
    (cluster.directory / "backups").mkdir()
    for index in range(len(cluster.mysql_ports)):
        (cluster.directory / f"aggregator-{index}" / "backups").symlink_to("../backups")


def get_error(connection, statement):
    with pytest.raises(pymysql.MySQLError) as error:
        query(connection, statement)
    return error.value.args


def test_backup_under_load_is_consistent_in_a_cluster_of_another_size(start_cluster):
    source = start_cluster(threads=2, partitions=16)
    share_backup_directory(source)
    marketplace = Marketplace(source, ports=source.mysql_ports[1:])
    marketplace.load()
    with (
        source.connect(1, database="marketplace") as connection,
        source.connect(2, database="marketplace") as observer,
        ThreadPoolExecutor() as executor,
    ):
        create_large_table(connection, ROW_COUNT)
        run = marketplace.start_run(*LOAD_OPTIONS)
        # The backup cannot finish before the partitions of the leaf have failed over.
        source.kill_node("leaf-2")
        backup = executor.submit(query, connection, "BACKUP DATABASE marketplace TO 'peak'")
        wait_until(lambda: backup.done() or query(observer, LAST_JOB)[0][2], "the backup to start")
        source.kill_node("aggregator-0")
        backup.result()
        marketplace.finish_run(run, interrupt=True)

    target = start_cluster(threads=1, leaves=6, partitions=9)
    share_backup_directory(target)
    shutil.copytree(get_backup_path(source, 1, "peak"), get_backup_path(target, 1, "peak"))
    with (
        target.connect(1) as connection,
        target.connect(2) as observer,
        ThreadPoolExecutor() as executor,
    ):
        restore = executor.submit(query, connection, "RESTORE DATABASE marketplace FROM 'peak'")
        wait_until(lambda: query(observer, "SHOW SCHEMA JOBS"), "the restore to start")
        target.kill_node("leaf-3")
        restore.result()
        assert query(observer, "SELECT COUNT(*) FROM marketplace.t") == [(ROW_COUNT,)]
    # With an empty ledger, this checks the invariants that span tables and partitions.
    (target.directory / "ledger").mkdir()
    Marketplace(target).verify()


def test_backup_is_one_state_of_concurrent_transactions(cluster, database, connection):
    query(connection, "CREATE TABLE a (id INT PRIMARY KEY, code INT UNIQUE, amount INT)")
    query(connection, "CREATE REFERENCE TABLE totals (writer INT PRIMARY KEY, amount INT)")
    query(connection, "INSERT INTO totals VALUES (0, 0), (1, 0), (2, 0)")
    query(connection, "INSERT INTO a VALUES " + ",".join(f"({i}, {i}, 0)" for i in range(300)))
    is_finished = threading.Event()

    # Each transaction moves a unique code to a new row, which is usually in another partition.
    def move_rows(writer_id):
        with cluster.connect(writer_id, database=database) as writer:
            row_id = writer_id
            while not is_finished.is_set():
                query(writer, "BEGIN")
                query(
                    writer, f"UPDATE a SET id = id + 300, amount = amount + 1 WHERE id = {row_id}"
                )
                query(writer, f"UPDATE totals SET amount = amount + 1 WHERE writer = {writer_id}")
                query(writer, "COMMIT")
                row_id += 3

    read_total = "SELECT SUM(amount) FROM totals"
    lower_bounds = []
    with ThreadPoolExecutor(3) as executor:
        writes = executor.map(move_rows, range(3))
        try:
            for index in range(8):
                lower_bounds.append(query(connection, read_total)[0][0])
                query(connection, f"BACKUP DATABASE {database} TO '{database}-{index}'")
        finally:
            is_finished.set()
        list(writes)
    assert lower_bounds[-1] > lower_bounds[0]
    for index, lower_bound in enumerate(lower_bounds):
        query(connection, f"RESTORE DATABASE {database}_{index} FROM '{database}-{index}'")
        query(connection, f"USE {database}_{index}")
        total = query(connection, read_total)[0][0]
        assert total >= lower_bound
        summary = "SELECT COUNT(*), COUNT(DISTINCT code), SUM(amount) FROM a"
        assert query(connection, summary) == [(300, 300, total)]


def test_backup_disturbs_no_open_transaction(cluster, database, connection):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY)")
    with cluster.connect(1, database=database) as client:
        query(client, "SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        query(client, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
        query(client, "INSERT INTO t VALUES (1)")
        query(connection, "INSERT INTO t VALUES (2)")
        query(connection, f"BACKUP DATABASE {database} TO '{database}'")
        assert query(client, "SELECT * FROM t") == [(1,)]
        query(client, "COMMIT")
    query(connection, f"RESTORE DATABASE {database}_copy FROM '{database}'")
    assert query(connection, f"SELECT * FROM {database}_copy.t") == [(2,)]
    # The other aggregators have directories of their own, and leave nothing in them.
    assert not get_backup_path(cluster, 1, database).exists()


@pytest.mark.parametrize("name", sorted(p.name for p in ARCHIVE_DIRECTORY.glob("*.tar.xz")))
def test_backup_of_release_is_restored(cluster, database, connection, name):
    with tarfile.open(ARCHIVE_DIRECTORY / "backups" / name) as archive:
        archive.extractall(get_backup_path(cluster, 0, database))
    query(connection, f"RESTORE DATABASE {database}_copy FROM '{database}'")
    with tarfile.open(ARCHIVE_DIRECTORY / name) as archive:
        answers_file = archive.extractfile("answers.json")
        assert answers_file is not None
        expected_answers = json.load(answers_file)
    query(connection, f"USE {database}_copy")
    for sql, expected in expected_answers.items():
        assert [list(map(str, row)) for row in query(connection, sql)] == expected
    # The upgrade of its collations must not run beside later tests.
    query(connection, f"DROP DATABASE {database}_copy")


def test_restore_keeps_definitions_indexes_and_sequences(cluster, database, connection):
    for statement in (
        "CREATE REFERENCE TABLE regions (id INT PRIMARY KEY, name VARCHAR(9), KEY (name))",
        "CREATE TABLE people (id INT AUTO_INCREMENT PRIMARY KEY, email VARCHAR(20) UNIQUE,"
        " region_id INT, data JSON, FOREIGN KEY (region_id) REFERENCES regions (id))",
        "CREATE TABLE keyless (amount DECIMAL(40, 2), at TIMESTAMP(3), bytes BLOB)",
        "CREATE VIEW emails AS SELECT email FROM people",
        "INSERT INTO regions VALUES (1, 'north')",
        "INSERT INTO people VALUES (1, 'a', 1, '[1]'), (900, 'b', NULL, NULL)",
        "INSERT INTO keyless VALUES (1.5, '2020-01-01 00:00:00.125', X'00ff'), (1.5, NULL, NULL)",
        "ALTER TABLE people DROP COLUMN data, ADD COLUMN score INT DEFAULT 3",
        f"BACKUP DATABASE {database} TO '{database}'",
        f"RESTORE DATABASE restored FROM '{database}'",
    ):
        query(connection, statement)
    with cluster.connect(1, database="restored") as restored:
        for table in ("regions", "people", "keyless", "emails"):
            for statement in (f"SHOW CREATE TABLE {table}", f"SELECT * FROM {table}"):
                assert set(query(restored, statement)) == set(query(connection, statement))
        assert get_error(restored, "INSERT INTO people (email) VALUES ('A')")[0] == 1062
        assert get_error(restored, "DELETE FROM regions")[0] == 1451
        query(restored, "INSERT INTO keyless (amount) VALUES (1), (2), (3)")
        query(restored, "INSERT INTO people (email) VALUES ('c')")
        assert query(restored, "SELECT id > 900 FROM people WHERE email = 'c'") == [(1,)]
        assert len(query(restored, "SELECT * FROM emails")) == 3
    assert get_error(connection, f"RESTORE DATABASE restored FROM '{database}'")[0] == 1007
    assert get_error(connection, f"BACKUP DATABASE restored TO '{database}'")[0] == 1086


def flip_last_byte(path):
    contents = path.read_bytes()
    path.write_bytes(contents[:-1] + bytes([contents[-1] ^ 1]))


DAMAGES = {
    "changed rows": lambda manifest, chunks: flip_last_byte(chunks[0]),
    "changed manifest": lambda manifest, chunks: flip_last_byte(manifest),
    "truncated rows": lambda manifest, chunks: chunks[0].write_bytes(b""),
    "missing rows": lambda manifest, chunks: chunks[1].unlink(),
    "missing manifest": lambda manifest, chunks: manifest.unlink(),
    "rows of another partition": lambda manifest, chunks: shutil.copy(*chunks),
}


@pytest.mark.parametrize("damage", DAMAGES)
def test_damaged_backup_is_refused_before_anything_changes(cluster, database, connection, damage):
    for table, value in (("a", 1), ("b", 2)):
        query(connection, f"CREATE TABLE {table} (id INT PRIMARY KEY)")
        query(connection, f"INSERT INTO {table} VALUES ({value})")
    query(connection, f"BACKUP DATABASE {database} TO '{database}'")
    path = get_backup_path(cluster, 0, database)
    DAMAGES[damage](path / "manifest", sorted(path.glob("rows-*")))
    last_job = query(connection, "SHOW SCHEMA JOBS")[-1]
    number, message = get_error(connection, f"RESTORE DATABASE damaged FROM '{database}'")
    assert (number, "damaged or incomplete" in message) == (1877, True)
    assert query(connection, "SHOW SCHEMA JOBS")[-1] == last_job


def test_concurrent_backups_to_one_name_do_not_both_succeed(cluster, database, connection):
    sources = [f"{database}_{index}" for index in range(4)]
    for source in sources:
        query(connection, f"CREATE DATABASE {source}")
        query(connection, f"CREATE TABLE {source}.t (id INT PRIMARY KEY)")

    def back_up(source, name):
        with cluster.connect(0) as session:
            try:
                query(session, f"BACKUP DATABASE {source} TO '{name}'")
            except pymysql.MySQLError as error:
                return error.args[0]
        return 0

    with ThreadPoolExecutor(len(sources)) as pool:
        for attempt in range(20):
            errors = list(pool.map(back_up, sources, [f"{database}-{attempt}"] * len(sources)))
            assert errors.count(1086) >= len(sources) - 1, errors
            assert set(errors) <= {0, 1086}


@pytest.mark.parametrize("name", ["../outside", "/outside", "a/b", "..", ""])
def test_backup_name_is_not_a_path(database, connection, name):
    assert get_error(connection, f"BACKUP DATABASE {database} TO '{name}'")[0] == 1210
    assert get_error(connection, f"RESTORE DATABASE other FROM '{name}'")[0] == 1210


def test_backup_and_restore_survive_failures_in_their_middle(start_cluster):
    cluster = start_cluster(threads=1, partitions=8)
    share_backup_directory(cluster)
    summary = "SELECT COUNT(*), SUM(a) FROM {}.t"
    with (
        cluster.connect(1) as connection,
        cluster.connect(2) as observer,
        ThreadPoolExecutor() as executor,
    ):
        query(connection, "CREATE DATABASE original")
        query(connection, "USE original")
        create_large_table(connection, 4 * ROW_COUNT)
        backup = executor.submit(query, connection, "BACKUP DATABASE original TO 'full'")
        path = get_backup_path(cluster, 1, "full")
        wait_until(lambda: list(path.glob("rows-*")), "the first file of the backup")
        cluster.kill_node("leaf-0")
        early_files = set(path.glob("rows-*"))
        backup.result()
        assert early_files <= set(path.glob("rows-*")), "the backup started again"

        restore = executor.submit(query, connection, "RESTORE DATABASE copy FROM 'full'")
        restore_jobs = "SHOW SCHEMA JOBS WHERE table_schema = 'copy'"
        wait_until(lambda: query(observer, restore_jobs), "the restore to start")
        cluster.kill_node("aggregator-0")
        restore.result()
        expected = query(observer, summary.format("original"))
        assert query(observer, summary.format("copy")) == expected


def test_backup_is_rolled_back_if_its_aggregator_dies(start_cluster):
    cluster = start_cluster(aggregators=5, threads=1, partitions=8)
    with cluster.connect(1) as connection, cluster.connect(2) as observer:
        query(connection, "CREATE DATABASE original")
        for session in (connection, observer):
            query(session, "USE original")
        query(connection, "CREATE TABLE t (id INT PRIMARY KEY)")
        query(connection, "INSERT INTO t VALUES (1), (2), (3), (4)")

        # Without this pair a backup cannot finish.
        for name in ("leaf-0", cluster.get_node("leaf-0")["partner"]):
            cluster.kill_node(name)
        with ThreadPoolExecutor() as executor:
            executor.submit(query, connection, "BACKUP DATABASE original TO 'lost'")
            wait_until(lambda: query(observer, LAST_JOB)[0][1] == "running", "the backup to start")
            cluster.kill_node("aggregator-1")
        wait_until(lambda: query(observer, LAST_JOB)[0][1] == "rolling_back", "the rollback")
        for node in cluster.get_status()["nodes"]:
            if not node["running"]:
                cluster.start_node(node["name"])
        wait_until(lambda: query(observer, LAST_JOB)[0][1] == "failed", "the job to end")
        assert not (get_backup_path(cluster, 1, "lost") / "manifest").exists()
        query(observer, "ALTER TABLE t ADD a INT")


def test_restore_is_rolled_back_if_its_aggregator_dies(start_cluster):
    cluster = start_cluster(threads=1, partitions=8)
    with (
        cluster.connect(1) as connection,
        cluster.connect(2) as observer,
        ThreadPoolExecutor() as executor,
    ):
        query(connection, "CREATE DATABASE original")
        query(connection, "USE original")
        create_large_table(connection, 4 * ROW_COUNT)
        query(connection, "BACKUP DATABASE original TO 'full'")
        executor.submit(query, connection, "RESTORE DATABASE copy FROM 'full'")
        restore_jobs = "SHOW SCHEMA JOBS WHERE table_schema = 'copy' AND state = %s"
        wait_until(lambda: query(observer, restore_jobs, "running"), "the restore to start")
        cluster.kill_node("aggregator-1")
        wait_until(lambda: query(observer, restore_jobs, "failed"), "the rollback")
        assert query(observer, "SHOW DATABASES LIKE 'copy%'") == []
        query(observer, "CREATE DATABASE copy")


def test_restore_and_dump_do_not_reuse_the_ids_of_deleted_rows(start_cluster):
    with start_cluster(threads=1, partitions=8).connect(0) as connection:
        query(connection, "CREATE DATABASE source")
        query(connection, "CREATE TABLE source.orders (id INT PRIMARY KEY AUTO_INCREMENT)")
        query(connection, "INSERT INTO source.orders VALUES (), (), (), (), ()")
        query(connection, "DELETE FROM source.orders WHERE id > 2")
        assert " AUTO_INCREMENT=6 " in query(connection, "SHOW CREATE TABLE source.orders")[0][1]
        query(connection, "BACKUP DATABASE source TO 'ids'")
        query(connection, "RESTORE DATABASE restored FROM 'ids'")
        query(connection, "INSERT INTO restored.orders VALUES ()")
        assert query(connection, "SELECT LAST_INSERT_ID()")[0][0] == 6


def test_restored_view_reads_the_restored_tables(start_cluster):
    with start_cluster(threads=1, partitions=8).connect(0) as connection:
        query(connection, "CREATE DATABASE source")
        query(connection, "CREATE TABLE source.source (id INT PRIMARY KEY)")
        query(connection, "INSERT INTO source.source VALUES (1)")
        query(
            connection,
            "CREATE VIEW source.ids AS SELECT source.id a, source.source.id FROM source.source",
        )
        query(connection, "BACKUP DATABASE source TO 'views'")
        query(connection, "RESTORE DATABASE restored FROM 'views'")
        query(connection, "DELETE FROM source.source")
        assert list(query(connection, "SELECT * FROM restored.ids")) == [(1, 1)]


def create_large_definitions(connection, key_definition):
    """Creates the database d with 9 MB of table definitions."""
    columns = ", ".join(f"c{index} INT COMMENT '{'x' * 1000}'" for index in range(240))
    query(connection, "CREATE DATABASE d")
    query(connection, "CREATE TABLE d.p (id INT PRIMARY KEY)")
    for index in range(36):
        query(connection, f"CREATE TABLE d.t{index} ({key_definition}, {columns})")


def test_restore_of_definitions_that_take_over_half_of_the_catalog(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2, memory_limit="2GiB")
    with cluster.connect() as connection:
        create_large_definitions(connection, "id INT PRIMARY KEY")
        query(connection, "INSERT INTO d.t9 (id) VALUES (1)")
        query(connection, "BACKUP DATABASE d TO 'd'")
        assert "would exceed its limit" in get_error(connection, "RESTORE DATABASE e FROM 'd'")[1]
        query(connection, "DROP DATABASE d")
        query(connection, "RESTORE DATABASE d FROM 'd'")
        assert query(connection, "SELECT id FROM d.t9") == [(1,)]


def test_restore_of_child_tables_that_take_over_half_of_the_catalog(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2, memory_limit="2GiB")
    with cluster.connect() as connection:
        create_large_definitions(
            connection, "id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES d.p (id)"
        )
        query(connection, "BACKUP DATABASE d TO 'd'")
        query(connection, "DROP DATABASE d")
        query(connection, "RESTORE DATABASE e FROM 'd'")
        with pytest.raises(pymysql.MySQLError, match="1452"):
            query(connection, "INSERT INTO e.t9 (id) VALUES (7)")
        query(connection, "INSERT INTO e.p VALUES (7)")
        query(connection, "INSERT INTO e.t9 (id) VALUES (7)")


def test_restore_fits_the_minimum_memory_limit(start_cluster, tmp_path):
    cluster = start_cluster(leaves=2, threads=1, partitions=8, memory_limit="128MiB")
    share_backup_directory(cluster)
    row_count, path, generator = 300_000, tmp_path / "rows.tsv", random.Random(1)
    with path.open("w") as file:
        for index in range(row_count):
            print(*(generator.randbytes(18).hex() for _ in range(2)), index, sep="\t", file=file)
    with cluster.connect(local_infile=True) as connection:
        query(connection, "CREATE DATABASE d")
        query(
            connection,
            "CREATE TABLE d.t (id CHAR(36) PRIMARY KEY, a CHAR(36), b INT,"
            " KEY (a, b), KEY (b, a), KEY (b))",
        )
        query(connection, f"LOAD DATA LOCAL INFILE '{path}' INTO TABLE d.t")
        query(connection, "BACKUP DATABASE d TO 'd'")
        query(connection, "RESTORE DATABASE e FROM 'd'")
        assert query(connection, "SELECT COUNT(*) FROM e.t") == [(row_count,)]


@contextlib.contextmanager
def stall_manifest(cluster, name):
    """A lease blocks each open() of the manifest until the file is closed, or for 45 s."""
    with (get_backup_path(cluster, 0, name) / "manifest").open() as manifest:
        fcntl.fcntl(manifest, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(manifest, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        yield


def test_kill_ends_a_restore_from_a_stalled_directory(cluster, database, connection):
    query(connection, f"BACKUP DATABASE {database} TO '{database}'")
    with (
        cluster.connect() as restorer,
        ThreadPoolExecutor() as pool,
        stall_manifest(cluster, database),
    ):
        [(restorer_id,)] = query(restorer, "SELECT CONNECTION_ID()")
        restore = pool.submit(
            query, restorer, f"RESTORE DATABASE {database}_copy FROM '{database}'"
        )
        wait_until(lambda: "RESTORE" in str(query(connection, "SHOW PROCESSLIST")), "the restore")
        query(connection, f"KILL QUERY {restorer_id}")
        with pytest.raises(pymysql.OperationalError, match="interrupted.*backup directory"):
            restore.result()


def test_stalled_backup_directory_delays_no_failover(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2)
    # The failover then needs the aggregator's vote.
    wait_until(lambda: all(node["is_voter"] for node in cluster.get_status()["nodes"]), "3 voters")
    restore_count = 20  # More than a node has workers.
    with cluster.connect(read_timeout=30) as connection, ThreadPoolExecutor(restore_count) as pool:
        query(connection, "CREATE DATABASE d")
        query(connection, "CREATE REFERENCE TABLE d.t (id INT PRIMARY KEY)")
        query(connection, "BACKUP DATABASE d TO 'd'")

        def restore(index):
            with cluster.connect() as restorer:
                query(restorer, f"RESTORE DATABASE d{index} FROM 'd'")

        def count_restores():
            return sum("RESTORE" in str(row) for row in query(connection, "SHOW PROCESSLIST"))

        with stall_manifest(cluster, "d"):
            restores = [pool.submit(restore, index) for index in range(restore_count)]
            wait_until(lambda: count_restores() == restore_count, "the restores to start")
            cluster.kill_node("leaf-0")
            wait_until(lambda: cluster.get_node("leaf-1")["primary_count"] == 2, "the failover", 30)
            assert not any(future.done() for future in restores)
        for future in restores:
            future.result()


def test_immutable_backup_is_restored(cluster, database, connection):
    query(connection, "CREATE TABLE t AS SELECT 7 AS id")
    query(connection, f"BACKUP DATABASE {database} TO '{database}'")
    paths = list(cluster.directory.glob(f"*/backups/{database}/*"))
    assert paths
    if not shutil.which("chattr") or subprocess.call(["chattr", "+i", *paths]) != 0:
        pytest.skip("chattr +i needs CAP_LINUX_IMMUTABLE and a file system with that flag")
    try:
        query(connection, f"RESTORE DATABASE {database}_copy FROM '{database}'")
    finally:
        subprocess.run(["chattr", "-i", *paths], check=True)
    assert query(connection, f"SELECT id FROM {database}_copy.t") == [(7,)]


def test_backup_omits_a_table_that_is_still_being_created(cluster, database, connection):
    query(connection, "CREATE TABLE `#create_orders` (id INT PRIMARY KEY)")
    query(connection, "INSERT INTO `#create_orders` VALUES (1)")
    with (
        cluster.connect(database=database) as creator,
        ThreadPoolExecutor() as executor,
        cluster.connect(database=database, autocommit=False) as blocker,
    ):
        query(blocker, "DELETE FROM `#create_orders`")
        creation = executor.submit(query, creator, "CREATE TABLE t SELECT * FROM `#create_orders`")
        wait_until(lambda: "running" in query(connection, LAST_JOB)[0], "the unfinished table")
        assert query(connection, "SHOW TABLES") == [("#create_orders",)]
        query(connection, f"BACKUP DATABASE {database} TO '{database}'")
        blocker.rollback()
        creation.result()
    query(connection, f"RESTORE DATABASE {database}_copy FROM '{database}'")
    assert query(connection, f"SHOW TABLES FROM {database}_copy") == [("#create_orders",)]


def test_table_with_the_name_of_an_unfinished_one_is_listed(connection):
    query(connection, "CREATE TABLE `#create_0123456789abcdef` (id INT PRIMARY KEY)")
    wait_until(lambda: query(connection, "SHOW TABLES"), "the table")
