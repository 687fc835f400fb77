"""What the tables hold after FORCE, and what the jobs that span it report."""

import contextlib
import json
import os
import re
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pymysql
import pytest

from tests.cluster.harness import query, wait_until
from tests.cluster.operations.test_backup import get_backup_path
from tests.cluster.operations.test_bulk_load import (
    CREATE_TABLE,
    format_lines,
    load_file,
)
from tests.cluster.operations.test_bulk_load import (
    ROW_COUNT as LOADED_ROW_COUNT,
)

ROW_COUNT = 100


@pytest.fixture(params=[{"witness_log_limit": 0}, {}], ids=["no-witness-log", "default"])
def pairs(start_cluster, request):
    return start_cluster(leaves=4, partitions=8, **request.param)


@pytest.fixture
def shop(pairs):
    with pairs.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, "USE shop")
        yield connection


def create_table(connection, keys):
    query(connection, f"CREATE TABLE t (tag INT, id INT, amount INT NOT NULL, {keys})")
    rows = ", ".join(f"({tag}, {tag}, {tag})" for tag in range(ROW_COUNT))
    query(connection, f"INSERT INTO t VALUES {rows}")


def find_partition(connection, key):
    plan = query(connection, f"EXPLAIN SELECT id FROM t WHERE id = {key}")
    return int(re.findall(r"partitions=(\d+)", str(plan))[0])


def read_tags(connection):
    return [tag for (tag,) in query(connection, "SELECT tag FROM t ORDER BY tag")]


@contextlib.contextmanager
def lose_writes(cluster):
    """The pair of partition 0 loses the writes of the block, unless witness logs have them."""

    def wait_for_event(kind, leaf):
        events = "SELECT * FROM information_schema.cluster_events"
        wait_until(lambda: (kind, leaf) in {row[2:4] for row in query(connection, events)}, kind)

    with cluster.connect() as connection:
        stale_leaf, lost_leaf = query(connection, "SHOW PARTITIONS")[0][2:4]
        cluster.kill_node(stale_leaf)
        wait_for_event("failover_completed", stale_leaf)
        cluster.wait_until_available()
        wait_until(lambda: cluster.get_status()["single_copy_partition_count"] == 4, "the drops")
        # A write to every partition ends only once the map shows that the copies are stale.
        query(connection, "CREATE REFERENCE TABLE shop.barrier SELECT 1 AS n")
        yield
        cluster.kill_node(lost_leaf)
        cluster.start_node(stale_leaf)
        wait_for_event("leaf_failed", lost_leaf)
        wait_for_event("node_recovered", stale_leaf)
        query(connection, f"REMOVE LEAF '{lost_leaf}' FORCE")
    # With witness logs, an automatic takeover can still be in progress.
    if json.loads((cluster.directory / "cluster.json").read_text()).get("witness_log_limit") != 0:
        cluster.wait_until_available()


def test_older_rows_survive_an_update_of_a_column_that_joins_the_shard_key(pairs, shop):
    create_table(shop, "PRIMARY KEY (id)")
    with lose_writes(pairs):
        query(shop, "UPDATE t SET amount = amount + 1")
        query(shop, "ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (id, amount)")
        query(shop, "UPDATE t SET amount = amount + 1")
    assert read_tags(shop) == list(range(ROW_COUNT))


def test_update_of_a_column_that_joins_the_shard_key_survives_with_witness_logs(start_cluster):
    cluster = start_cluster(leaves=4, partitions=8)
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, "USE shop")
        create_table(connection, "PRIMARY KEY (id)")
        # FORCE and the automatic takeover compete, and neither may lose a write.
        with lose_writes(cluster):
            query(connection, "UPDATE t SET amount = amount + 1")
            query(connection, "ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (id, amount)")
            query(connection, "UPDATE t SET amount = amount + 1")
        rows = query(connection, "SELECT tag, amount FROM t ORDER BY tag")
        assert rows == [(tag, tag + 2) for tag in range(ROW_COUNT)]


def test_older_rows_survive_a_move_that_is_uncommitted_when_the_first_leaf_fails(pairs, shop):
    create_table(shop, "PRIMARY KEY (id)")
    stale_leaf, lost_leaf = query(shop, "SHOW PARTITIONS")[0][2:4]
    primaries = [row[2] for row in query(shop, "SHOW PARTITIONS")]
    leaves = [primaries[find_partition(shop, key)] for key in range(2 * ROW_COUNT)]
    old_id = next(key for key, leaf in enumerate(leaves) if leaf not in (stale_leaf, lost_leaf))
    query(shop, "BEGIN")
    query(shop, f"UPDATE t SET id = {leaves.index(lost_leaf, ROW_COUNT)} WHERE id = {old_id}")
    with lose_writes(pairs):
        query(shop, "COMMIT")
    assert read_tags(shop) == list(range(ROW_COUNT))


def test_older_rows_survive_updates_of_the_primary_key_and_then_the_shard_key(pairs, shop):
    create_table(shop, "PRIMARY KEY (amount, id), SHARD KEY (amount)")
    with lose_writes(pairs):
        query(shop, "UPDATE t SET id = id + 1000")
        query(shop, "UPDATE t SET amount = amount + 1000")
    assert read_tags(shop) == list(range(ROW_COUNT))


def test_moved_rows_return_with_committed_values(pairs, shop):
    create_table(shop, "PRIMARY KEY (id)")
    with lose_writes(pairs):
        query(shop, "BEGIN")
        query(shop, "UPDATE t SET id = id + 1000, tag = -1 - tag")
        query(shop, "UPDATE t SET tag = -1 - tag")
        query(shop, "COMMIT")
    tags = read_tags(shop)
    assert len(tags) == ROW_COUNT
    assert tags[0] >= 0, f"the tag {tags[0]} was never committed"


def list_tables_with_uncertain_moves(connection):
    sql = "SELECT table_name FROM information_schema.data_loss WHERE kind = 'moved_rows'"
    return [name for (name,) in query(connection, sql)]


def list_pairs(connection):
    return sorted({tuple(sorted(row[2:4])) for row in query(connection, "SHOW PARTITIONS")})


def wait_for_events(connection, kind, count):
    sql = "SELECT * FROM information_schema.cluster_events"
    wait_until(lambda: [row[2] for row in query(connection, sql)].count(kind) >= count, kind)


def force_two_pairs(start_cluster, statements):
    """`statements` run while each of three pairs has a leaf down.

    Returns the tags afterwards, and the tables that FORCE has reported for their moved rows.
    """
    cluster = start_cluster(aggregators=5, leaves=6, partitions=12, witness_log_limit=0)
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, "USE shop")
        create_table(connection, "PRIMARY KEY (id)")
        stale_leaves, current_leaves = zip(*list_pairs(connection), strict=True)
        for leaf in stale_leaves:
            cluster.kill_node(leaf)
        wait_until(lambda: cluster.get_status()["single_copy_partition_count"] == 12, "the drops")
        cluster.wait_until_available()
        for statement in statements:
            query(connection, statement)
        for stale_leaf, lost_leaf in zip(stale_leaves, current_leaves[:2], strict=False):
            cluster.kill_node(lost_leaf)
            cluster.start_node(stale_leaf)
        wait_for_events(connection, "leaf_failed", 5)
        wait_for_events(connection, "node_recovered", 2)
        query(connection, "REMOVE LEAF %s, %s FORCE", current_leaves[:2])
        return read_tags(connection), list_tables_with_uncertain_moves(connection)


def test_moved_rows_survive_the_loss_of_two_pairs(start_cluster):
    tags, reported_tables = force_two_pairs(start_cluster, ["UPDATE t SET id = id + 1000"] * 3)
    assert tags == list(range(ROW_COUNT))
    assert reported_tables == []


def test_rewrite_of_keys_that_two_forced_pairs_have_lost_is_reported(start_cluster):
    statements = [
        "UPDATE t SET amount = amount + 1",
        "ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (id, amount)",
    ]
    assert force_two_pairs(start_cluster, statements)[1] == ["t"]


def force_old_disk(cluster, connection, leaf, partner):
    """The pair continues from the copy of the disk of `leaf` in the directory `old`."""
    for name in (leaf, partner):
        cluster.signal_node(name, signal.SIGSTOP)
    for name in (leaf, partner):
        cluster.kill_node(name)
    cluster.erase_node(leaf)
    (cluster.directory / "old").rename(cluster.directory / leaf)
    cluster.start_node(leaf)
    wait_for_events(connection, "service_refused", 1)
    query(connection, f"ATTACH LEAF '{leaf}' FORCE")


def read_tags_after_forced_old_disk(cluster, connection, statement, keys="PRIMARY KEY (id)"):
    create_table(connection, keys)
    leaf, partner = list_pairs(connection)[0]
    cluster.kill_node(leaf)
    shutil.copytree(cluster.directory / leaf, cluster.directory / "old")
    cluster.start_node(leaf)
    cluster.wait_until_redundant()
    query(connection, statement)
    force_old_disk(cluster, connection, leaf, partner)
    return read_tags(connection)


def test_moved_rows_survive_a_forced_old_disk(pairs, shop):
    tags = read_tags_after_forced_old_disk(pairs, shop, "UPDATE t SET id = id + 1000")
    assert tags == list(range(ROW_COUNT))


def test_replaced_rows_that_a_forced_old_disk_lacks_are_reported(pairs, shop):
    statement = "REPLACE INTO t SELECT tag, id + 1000, amount FROM t"
    read_tags_after_forced_old_disk(pairs, shop, statement, "PRIMARY KEY (id), UNIQUE (tag)")
    assert list_tables_with_uncertain_moves(shop) == ["t"]


def test_forced_disk_from_before_a_change_of_the_shard_key_is_reported(pairs, shop):
    change = "ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (id, amount)"
    read_tags_after_forced_old_disk(pairs, shop, change)
    events = query(shop, "SELECT detail FROM information_schema.cluster_events")
    assert "'shop.t' lacks the rows that ALTER TABLE has moved" in str(events)
    assert list_tables_with_uncertain_moves(shop) == ["t"]


def test_forced_old_disk_keeps_a_commit_from_before_its_copy(pairs, shop):
    create_table(shop, "PRIMARY KEY (id)")
    leaf, partner = list_pairs(shop)[0]
    process_id = pairs.get_pid(leaf)
    query(shop, "UPDATE t SET tag = tag + 1000")
    os.kill(process_id, signal.SIGSTOP)
    wait_until(lambda: ") T " in Path(f"/proc/{process_id}/stat").read_text(), "the pause")
    shutil.copytree(pairs.directory / leaf, pairs.directory / "old")
    os.kill(process_id, signal.SIGCONT)
    # The participants forget the outcome, and these writes make the copy old.
    for _ in range(3):
        time.sleep(1)
        pairs.wait_until_redundant()
        query(shop, "UPDATE t SET amount = amount + 1")
    force_old_disk(pairs, shop, leaf, partner)
    tags = read_tags(shop)
    assert len(tags) == ROW_COUNT
    assert tags[0] >= 1000, f"the row with tag {tags[0]} lacks the earlier commit"


@pytest.fixture
def solo_cluster(start_cluster):
    """A cluster with the table d.t, in which leaf-0 is stopped and leaf-1 has the only copies."""
    cluster = start_cluster(aggregators=5, leaves=2, threads=1, partitions=2, witness_log_limit=0)
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE d")
        connection.select_db("d")
        query(connection, CREATE_TABLE)

    def count_voting_aggregators():
        nodes = cluster.get_status()["nodes"]
        return sum(node["role"] == "aggregator" and node["is_voter"] for node in nodes)

    wait_until(lambda: count_voting_aggregators() == 5, "voters without a leaf")
    cluster.kill_node("leaf-0", signal.SIGTERM)
    cluster.wait_until_available()
    return cluster


def leave_only_stale_leaf(cluster):
    cluster.kill_node("leaf-1")
    cluster.start_node("leaf-0")
    with cluster.connect() as connection:

        def get_states():
            return query(connection, "SELECT state FROM information_schema.leaves ORDER BY name")

        wait_until(
            lambda: [state == "offline" for (state,) in get_states()] == [False, True], "leaf-0"
        )


def test_load_whose_rows_were_discarded_has_an_unknown_outcome(solo_cluster, tmp_path):
    cluster, path = solo_cluster, tmp_path / "rows.tsv"
    path.write_text(format_lines(0, LOADED_ROW_COUNT))
    with (
        cluster.connect(1, database="d", local_infile=True) as loader,
        cluster.connect(database="d") as fence_blocker,
        cluster.connect(database="d") as lock_blocker,
        cluster.connect() as observer,
        ThreadPoolExecutor(1) as pool,
    ):

        def wait_for_remaining_steps(count):
            def has_reached_step():
                jobs = query(observer, "SHOW SCHEMA JOBS")
                return any(job[1] == "LOAD DATA" and job[6] == count for job in jobs)

            wait_until(has_reached_step, f"{count} remaining steps")

        query(fence_blocker, "BEGIN")
        query(fence_blocker, "INSERT INTO t (line) VALUES (-1)")
        load = pool.submit(load_file, loader, path)
        wait_for_remaining_steps(4)
        query(lock_blocker, "BEGIN")
        query(lock_blocker, "INSERT INTO t (line) VALUES (-2)")
        query(fence_blocker, "ROLLBACK")
        wait_for_remaining_steps(3)  # The job can no longer be cancelled.
        leave_only_stale_leaf(cluster)
        query(observer, "REMOVE LEAF 'leaf-1' FORCE")
        with pytest.raises(pymysql.MySQLError, match="FORCE"):
            load.result()


def test_backup_that_spans_force_fails(solo_cluster):
    cluster, directory = solo_cluster, get_backup_path(solo_cluster, 1, "b")
    with cluster.connect(1, database="d") as connection, ThreadPoolExecutor(1) as pool:
        query(connection, "CREATE TABLE u (id INT PRIMARY KEY, body MEDIUMBLOB)")
        for index in range(300):
            query(connection, f"INSERT INTO u VALUES ({index}, REPEAT('x', 400000))")
        backup = pool.submit(query, connection, "BACKUP DATABASE d TO 'b'")
        wait_until(lambda: list(directory.glob("rows-*")), "the first rows")
        leave_only_stale_leaf(cluster)
        was_complete = (directory / "manifest").exists()
        with cluster.connect() as operator:
            query(operator, "REMOVE LEAF 'leaf-1' FORCE")
        assert backup.exception() or was_complete
        assert (directory / "manifest").exists() == (not backup.exception())
