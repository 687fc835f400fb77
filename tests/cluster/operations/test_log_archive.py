"""The log archive and point-in-time recovery, with a real S3 server and with a directory."""

import random
import re
import shutil
import signal
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from tests.cluster.harness import (
    HOST,
    Marketplace,
    create_large_table,
    query,
    wait_until,
    write_with_retries,
)
from tests.cluster.operations.test_backup import get_error, share_backup_directory
from tests.cluster.s3_server import ACCESS_KEY, BUCKET, SECRET_KEY
from tests.cluster.schema.test_schema_changes import LOAD_OPTIONS
from tests.faults.heavy_clients import measure_peak_memory

ARCHIVE = f"s3://{BUCKET}/cluster/log"
BACKUP = f"s3://{BUCKET}/cluster/base"


def read_time(connection):
    return query(connection, "SELECT NOW(6)")[0][0]


def wait_until_archived(connection):
    now = read_time(connection)
    wait_until(lambda: query(connection, "SHOW LOG ARCHIVE")[-1][2] >= str(now), "the archive")
    return now


def sum_metric(cluster, name):
    """Adds the values of the two leaves of a cluster that has one aggregator."""
    total = 0
    for port in (cluster.base_port + 5, cluster.base_port + 6):
        with urllib.request.urlopen(f"http://{HOST}:{port}/metrics") as response:
            total += float(re.search(rf"(?m)^twinleaf_{name} (.*)$", response.read().decode())[1])
    return total


def kill_statement(cluster, statement):
    """Returns the error of `statement`, which must not end by itself."""
    with cluster.connect() as killer, cluster.connect() as victim, ThreadPoolExecutor() as pool:
        error = pool.submit(get_error, victim, statement)
        sql = f"SELECT info FROM information_schema.processlist WHERE id = {victim.thread_id()}"
        wait_until(lambda: query(killer, sql)[0][0], "the statement to start")
        query(killer, f"KILL QUERY {victim.thread_id()}")
        return error.result()


def test_new_cluster_restores_moments_of_a_loaded_and_failing_one(s3_server, start_cluster):
    source = start_cluster(threads=2, partitions=8)
    marketplace = Marketplace(source, ports=source.mysql_ports[1:])
    with source.connect(1) as connection:
        query(connection, f"SET GLOBAL log_archive = '{ARCHIVE}'")
        marketplace.load()
        run = marketplace.start_run(*LOAD_OPTIONS)
        query(connection, f"BACKUP DATABASE marketplace TO '{BACKUP}'")
        wait_until_archived(connection)
        source.kill_node("leaf-2")
        failure_time = read_time(connection)
        source.kill_node("aggregator-0")
        wait_until_archived(connection)
        marketplace.finish_run(run, interrupt=True)
        wait_until_archived(connection)
        wait_until_archived(connection)
        assert len(query(connection, "SHOW LOG ARCHIVE")) == 1
    source.stop()

    target = start_cluster(aggregators=1, threads=2, leaves=2, partitions=3)
    with target.connect() as connection:
        query(connection, f"RESTORE DATABASE marketplace FROM '{BACKUP}' UNTIL '{failure_time}'")
        # With an empty ledger, this checks the invariants that span tables and partitions.
        (target.directory / "ledger").mkdir()
        Marketplace(target).verify()
        query(connection, "DROP DATABASE marketplace")
        query(connection, f"RESTORE DATABASE marketplace FROM '{BACKUP}' UNTIL LATEST")
    # The source's ledger has every acknowledged write.
    Marketplace(source, ports=target.mysql_ports).verify()


def test_stalled_s3_server_delays_no_write_and_loses_nothing(s3_server, start_cluster):
    cluster = start_cluster(aggregators=1, threads=1, leaves=2, partitions=1)
    checksum = "SELECT COUNT(*), SUM(CRC32(data)) FROM {}.t"
    with cluster.connect() as connection:
        assert "NoSuchBucket" in get_error(connection, "SET GLOBAL log_archive = 's3://none/a'")[1]
        query(connection, f"SET GLOBAL log_archive = '{ARCHIVE}'")
        query(connection, "CREATE DATABASE d")
        query(connection, "CREATE TABLE d.t (id INT PRIMARY KEY, data LONGBLOB)")
        # The backup's file needs a multipart upload.
        for index in range(4):
            data = random.Random(index).randbytes(3 << 20)
            query(connection, "INSERT INTO d.t VALUES (%s, UNHEX(%s))", (index, data.hex()))
        query(connection, f"BACKUP DATABASE d TO '{BACKUP}'")
        assert "already exists" in get_error(connection, f"BACKUP DATABASE d TO '{BACKUP}'")[1]

        s3_server.process.send_signal(signal.SIGSTOP)
        wait_until(lambda: sum_metric(cluster, "log_archive_lag_seconds") > 3, "the lag to grow")
        query(connection, "UPDATE d.t SET data = CONCAT(data, id)")
        for statement in ("SHOW LOG ARCHIVE", "SET GLOBAL log_archive = ''"):
            assert kill_statement(cluster, statement)[0] == 1317
        s3_server.stop()
        wait_until(lambda: sum_metric(cluster, "log_archive_failures_total"), "a failed upload")
        query(connection, "DELETE FROM d.t WHERE id = 1")
        s3_server.start()
        query(connection, f"RESTORE DATABASE copy FROM '{BACKUP}' UNTIL LATEST")
        assert query(connection, checksum.format("copy")) == query(connection, checksum.format("d"))

    s3_server.credentials_file.write_text(f"{ACCESS_KEY}:wrong-{SECRET_KEY}")
    cluster.relaunch_node("aggregator-0")
    with cluster.connect() as connection:
        message = get_error(connection, "SHOW LOG ARCHIVE")[1]
        assert "SignatureDoesNotMatch" in message
        texts = [message, str(query(connection, "SHOW GLOBAL VARIABLES"))]
    for text in texts + [path.read_text() for path in cluster.directory.glob("*.log")]:
        assert ACCESS_KEY not in text
        assert SECRET_KEY not in text


def test_directory_archive_undoes_a_wrong_delete(start_cluster):
    cluster = start_cluster(aggregators=1, threads=1, leaves=2, partitions=4)
    with cluster.connect() as connection:
        query(connection, "SET GLOBAL log_archive = 'log'")
        query(connection, "SET time_zone = '+05:30'")
        query(connection, "CREATE DATABASE d")
        query(connection, "BACKUP DATABASE d TO 'base'")
        query(connection, "USE d")
        create_large_table(connection, 1 << 12)
        time = wait_until_archived(connection)
        query(connection, "DELETE FROM t")
        query(connection, f"RESTORE TABLE t AS earlier FROM 'base' UNTIL '{time}'")
        assert query(connection, "SELECT COUNT(*) FROM earlier") == [(1 << 12,)]


def test_archive_ends_when_all_nodes_return_to_older_disks(start_cluster):
    def insert_rows(connection, ids):
        for row_id in ids:
            query(connection, f"INSERT INTO d.t VALUES ({row_id})")

    def restart_nodes(change_disk):
        names = ("aggregator-0", "leaf-0", "leaf-1")
        for name in names:
            cluster.kill_node(name)
        for name in names:
            change_disk(cluster.directory / name, cluster.directory / f"{name}.image")
        cluster.start()
        cluster.wait_until_redundant()

    def restore_disk(directory, image):
        shutil.rmtree(directory)
        image.rename(directory)

    def has_ended():
        query(connection, "SHOW LOG ARCHIVE")
        return "Set log_archive to a new location" in str(query(connection, "SHOW WARNINGS"))

    cluster = start_cluster(aggregators=1, threads=1, leaves=2, partitions=1)
    share_backup_directory(cluster)
    with cluster.connect() as connection:
        query(connection, "SET GLOBAL log_archive = 'log'")
        query(connection, "CREATE DATABASE d")
        query(connection, "CREATE TABLE d.t (id INT PRIMARY KEY)")
        query(connection, "BACKUP DATABASE d TO 'base'")
    restart_nodes(lambda directory, image: shutil.copytree(directory, image, symlinks=True))
    with cluster.connect() as connection:
        insert_rows(connection, range(20))
        last_time = wait_until_archived(connection)
    restart_nodes(restore_disk)
    with cluster.connect() as connection:
        insert_rows(connection, range(100, 200))
        wait_until(has_ended, "the end of the archive")
        query(connection, f"RESTORE DATABASE former FROM 'base' UNTIL '{last_time}'")
        assert query(connection, "SELECT COUNT(*), MAX(id) FROM former.t") == [(20, 19)]


def test_deleted_object_is_listed_as_a_gap(start_cluster):
    def list_objects():
        return sorted(cluster.directory.glob("**/log/log-*/*/*[0-9]"))

    cluster = start_cluster(aggregators=1, threads=1, leaves=2, partitions=1)
    with cluster.connect() as connection:
        query(connection, "SET GLOBAL log_archive = 'log'")
        wait_until(lambda: len(list_objects()) >= 5, "five objects")
        list_objects()[2].unlink()
        ranges = query(connection, "SHOW LOG ARCHIVE")
    assert len(ranges) == 2


def test_lost_pair_is_restored_from_the_archive(s3_server, start_cluster):
    cluster = start_cluster(threads=2, partitions=8)
    marketplace = Marketplace(cluster)
    marketplace.load()
    with cluster.connect() as connection:
        query(connection, f"SET GLOBAL log_archive = '{ARCHIVE}'")
        run = marketplace.start_run(*LOAD_OPTIONS)
        wait_until(lambda: s3_server.count_objects("cluster/log/copy-*") == 8, "the base copies")
        wait_until_archived(connection)
        marketplace.finish_run(run, interrupt=True)
        wait_until_archived(connection)
        pair = ("leaf-0", "leaf-1")
        for name in pair:
            cluster.kill_node(name)
            cluster.erase_node(name)
        for name in pair:
            cluster.start_node(name)
        wait_until(lambda: len(query(connection, "SHOW LEAVES")) == 6, "the new leaves to join")
        query(connection, "REMOVE LEAF %s, %s FORCE", pair)
    cluster.wait_until_redundant()
    marketplace.verify()


def test_restore_across_many_schema_changes_stays_within_the_memory_limit(start_cluster):
    cluster = start_cluster(aggregators=1, threads=1, leaves=2, partitions=2, memory_limit="128MiB")
    columns = ", ".join(f"c{index} INT COMMENT '{'x' * 1000}'" for index in range(240))
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, f"CREATE TABLE shop.t (id INT PRIMARY KEY, {columns})")
        query(connection, "SET GLOBAL log_archive = 'log'")
        query(connection, "BACKUP DATABASE shop TO 'base'")
        for _ in range(30):
            query(connection, "TRUNCATE shop.t")
        query(connection, "INSERT INTO shop.t (id) VALUES (7)")
        with measure_peak_memory(cluster) as peaks:
            query(connection, "RESTORE DATABASE copy FROM 'base' UNTIL LATEST")
        assert query(connection, "SELECT id FROM copy.t") == [(7,)]
    assert peaks["aggregator-0"] <= 1, peaks


def test_listing_an_archive_with_large_rows_needs_little_memory(
    start_cluster, monkeypatch, tmp_path
):
    monkeypatch.setenv("TWINLEAF_BACKUP_DIR", str(tmp_path))
    cluster = start_cluster(aggregators=2, threads=2, leaves=2, partitions=4, memory_limit="512MiB")
    with cluster.connect(0) as writer, cluster.connect(1) as connection:
        query(writer, "CREATE DATABASE shop")
        query(writer, "CREATE TABLE shop.t (id INT PRIMARY KEY, body LONGBLOB)")
        query(writer, "SET GLOBAL log_archive = 'log'")
        for row_id in range(8):
            write_with_retries(
                writer, f"INSERT INTO shop.t VALUES ({row_id}, REPEAT('x', 12000000))"
            )
        [(time,)] = query(writer, "SELECT CAST(NOW(6) AS CHAR)")
        wait_until(lambda: query(writer, "SHOW LOG ARCHIVE")[-1][2] > time, "the archived rows")
        with measure_peak_memory(cluster) as idle_peaks:
            query(connection, "SELECT 1")
        with measure_peak_memory(cluster) as peaks:
            query(connection, "SHOW LOG ARCHIVE")
    assert peaks["aggregator-1"] - idle_peaks["aggregator-1"] < 6 / 512, (peaks, idle_peaks)
