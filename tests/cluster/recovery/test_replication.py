"""A leaf returns with an old or damaged disk, and its partner repairs it."""

import contextlib
import os
import shutil

import pymysql
import pytest

from tests.cluster.harness import RETRYABLE_ERROR, query, wait_until

PARTITION_COUNT = 4
ROWS_PER_STATEMENT = 100


@pytest.fixture
def pair(start_cluster):
    # A small memory limit makes the row store write files early.
    cluster = start_cluster(
        aggregators=1, leaves=2, threads=1, partitions=PARTITION_COUNT, memory_limit="32MiB"
    )
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE d")
        query(connection, "CREATE TABLE d.t (id INT PRIMARY KEY, payload VARBINARY(2000))")
    return cluster


def query_with_retries(cluster, sql, arguments=None):
    def attempt_query():
        try:
            with cluster.connect() as connection:
                return [query(connection, sql, arguments)]
        except pymysql.OperationalError as error:
            assert error.args[0] == RETRYABLE_ERROR, error
            return None

    return wait_until(attempt_query, f"{sql[:40]} to succeed")[0]


def insert_rows(cluster, first_id, row_count):
    sql = "INSERT INTO d.t VALUES " + ",".join(["(%s, UNHEX(%s))"] * ROWS_PER_STATEMENT)
    for start in range(first_id, first_id + row_count, ROWS_PER_STATEMENT):
        ids = range(start, start + ROWS_PER_STATEMENT)
        query_with_retries(cluster, sql, [v for i in ids for v in (i, os.urandom(1000).hex())])


def check_replicas(cluster):
    return [row[1] for row in query_with_retries(cluster, "CHECK REPLICAS")]


def wait_for_all_voters(cluster):
    """A leaf that has been down for seconds must vote again before its partner may fail."""
    wait_until(
        lambda: all(node.get("is_voter") for node in cluster.get_status()["nodes"]), "voters"
    )


def assert_repaired(cluster, row_count):
    """Checks that the copies become equal, and that leaf-0 alone then holds every row."""
    wait_until(lambda: check_replicas(cluster) == ["equal"] * PARTITION_COUNT, "equal copies")
    cluster.wait_until_redundant()
    wait_for_all_voters(cluster)
    cluster.kill_node("leaf-1")
    rows = query_with_retries(cluster, "SELECT COUNT(*), SUM(LENGTH(payload)) FROM d.t")
    assert rows == [(row_count, 1000 * row_count)]


def invert_byte(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        inverted = bytes([file.read(1)[0] ^ 0xFF])
        file.seek(offset)
        file.write(inverted)


def test_old_disk_catches_up(pair):
    insert_rows(pair, 0, 500)
    pair.kill_node("leaf-0")
    shutil.copytree(pair.directory / "leaf-0", pair.directory / "old")
    pair.start_node("leaf-0")
    pair.wait_until_redundant()
    insert_rows(pair, 500, 500)
    pair.kill_node("leaf-0")
    pair.erase_node("leaf-0")
    (pair.directory / "old").rename(pair.directory / "leaf-0")
    pair.start_node("leaf-0")
    assert query_with_retries(pair, "SELECT COUNT(*) FROM d.t") == [(1000,)]
    assert_repaired(pair, 1000)


def test_damaged_log_is_repaired(pair):
    insert_rows(pair, 0, 1000)
    pair.kill_node("leaf-0")
    invert_byte(min((pair.directory / "leaf-0").glob("**/log/*.log")), 40)
    pair.start_node("leaf-0")
    assert_repaired(pair, 1000)
    assert "is damaged" in (pair.directory / "leaf-0.log").read_text()


def test_damaged_rows_are_found_and_repaired(pair):
    insert_rows(pair, 0, 3000)
    path = wait_until(
        lambda: max((pair.directory / "leaf-0").glob("**/*.sst"), default=None), "SST"
    )
    pair.kill_node("leaf-0")
    invert_byte(path, path.stat().st_size // 2)
    # The leaf exits if it cannot compact the damaged file, and relies on its supervisor. That can
    # happen before the start has returned.
    with contextlib.suppress(RuntimeError):
        pair.start_node("leaf-0")

    def has_exited():
        return not pair.get_node("leaf-0")["running"]

    wait_until(
        lambda: has_exited() or check_replicas(pair) == ["equal"] * PARTITION_COUNT,
        "the repair or the exit",
    )
    # Only one exit is allowed, and only after the shard was set aside.
    if has_exited():
        assert (pair.directory / "leaf-0/shard-0.damaged").is_dir()
        pair.start_node("leaf-0")
    assert "damaged" in (pair.directory / "leaf-0.log").read_text()
    assert_repaired(pair, 3000)
    insert_rows(pair, 3000, 12000)
    assert query_with_retries(pair, "SELECT COUNT(*) FROM d.t") == [(15000,)]


@pytest.mark.parametrize(("row_count", "expects_snapshot"), [(1000, False), (40_000, True)])
def test_large_backlog_is_replaced_by_a_snapshot(pair, row_count, expects_snapshot):
    pair.kill_node("leaf-0")
    insert_rows(pair, 0, row_count)
    pair.start_node("leaf-0")
    assert_repaired(pair, row_count)
    assert ("sending a snapshot" in (pair.directory / "leaf-1.log").read_text()) == expects_snapshot


def find_stored_value(cluster, value):
    """Returns the offset of a part of `value` in each table file of leaf-0 that has it."""
    offsets = {}
    for path in cluster.directory.glob("leaf-0/shard-0/rows/*.sst"):
        with contextlib.suppress(FileNotFoundError):
            if (offset := path.read_bytes().find(value[500:532])) >= 0:
                offsets[path] = offset
    return offsets


def test_check_replicas_finds_damage_of_cached_rows(pair):
    insert_rows(pair, 0, 2500)
    sql = "SELECT payload FROM d.t WHERE id IN (50, 1350) ORDER BY id"
    [(value,), (later_value,)] = query_with_retries(pair, sql)
    wait_until(lambda: find_stored_value(pair, later_value), "the flush after that of `value`")

    def has_found_damage():
        wait_until(lambda: set(check_replicas(pair)) == {"equal"}, "equal copies")
        offsets = find_stored_value(pair, value)
        for path, offset in offsets.items():
            with contextlib.suppress(FileNotFoundError):
                invert_byte(path, offset)
        if set(check_replicas(pair)) != {"equal"}:
            return True
        # That result is right only if a compaction had already copied the block.
        wait_until(lambda: not any(path.exists() for path in offsets), "no damaged file")
        return False

    wait_until(has_found_damage, "damage of a file that no compaction replaces")
    assert "damaged" in (pair.directory / "leaf-0.log").read_text()


def test_rebuild_changes_the_storage_engine_and_a_restart_does_not(pair, monkeypatch):
    def get_engine(leaf):
        return "lsm" if (pair.directory / leaf / "shard-0/rows/tables").exists() else "rocksdb"

    insert_rows(pair, 0, 100)
    old_engine = get_engine("leaf-0")
    new_engine = "rocksdb" if old_engine == "lsm" else "lsm"
    for leaf, engine, erases in [
        ("leaf-1", new_engine, True),
        ("leaf-0", new_engine, False),
        ("leaf-1", old_engine, False),
    ]:
        monkeypatch.setenv("TWINLEAF_STORAGE_ENGINE", engine)
        pair.kill_node(leaf)
        if erases:
            pair.erase_node(leaf)
        pair.start_node(leaf)
        wait_until(lambda: check_replicas(pair) == ["equal"] * PARTITION_COUNT, "equal copies")
        pair.wait_until_redundant()
        assert (get_engine("leaf-0"), get_engine("leaf-1")) == (old_engine, new_engine)
    assert_repaired(pair, 100)


def quarantine_shard(cluster):
    cluster.kill_node("leaf-0")
    for path in (cluster.directory / "leaf-0/shard-0/rows").iterdir():
        # Without this file, the one storage engine or the other cannot find its tables.
        if path.name in ("CURRENT", "tables"):
            path.write_text("damaged")
    with pytest.raises(RuntimeError):
        cluster.start_node("leaf-0")
    cluster.start_node("leaf-0")


def test_quarantine_of_the_only_shard_keeps_the_storage_engine(start_cluster, monkeypatch):
    monkeypatch.setenv("TWINLEAF_STORAGE_ENGINE", "rocksdb")
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=PARTITION_COUNT)
    monkeypatch.delenv("TWINLEAF_STORAGE_ENGINE")
    quarantine_shard(cluster)
    assert (cluster.directory / "leaf-0/shard-0/rows/CURRENT").exists()


def test_quarantine_keeps_the_files_of_an_earlier_one(pair):
    insert_rows(pair, 0, 100)
    leaf_directory = pair.directory / "leaf-0"
    for _ in range(2):
        quarantine_shard(pair)
        wait_until(lambda: check_replicas(pair) == ["equal"] * PARTITION_COUNT, "equal copies")
    assert len(list(leaf_directory.glob("shard-0.damaged*/log"))) == 2
    assert_repaired(pair, 100)


def test_leaf_without_its_identity_keeps_its_copies(pair):
    pair.kill_node("leaf-1")
    insert_rows(pair, 0, 100)
    pair.kill_node("leaf-0")
    path = pair.directory / "leaf-0/control/identity"
    saved_path = path.rename(pair.directory / "identity")
    with pytest.raises(RuntimeError):
        pair.start_node("leaf-0")
    assert "identity is missing" in (pair.directory / "leaf-0.log").read_text()
    saved_path.rename(path)
    pair.start_node("leaf-0")
    pair.start_node("leaf-1")
    assert_repaired(pair, 100)
