"""What the tables hold after REMOVE LEAF ... FORCE."""

import contextlib
import re

import pytest

from tests.cluster.harness import query, wait_until
from tests.known_bugs import expect_promise, known_bug

ROW_COUNT = 100


@pytest.fixture
def pairs(start_cluster):
    return start_cluster(leaves=4, partitions=8)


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
    """The pair of partition 0 loses the writes that commit in the block."""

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


def test_older_rows_outlast_an_update_of_a_column_that_joins_the_shard_key(pairs, shop):
    create_table(shop, "PRIMARY KEY (id)")
    with lose_writes(pairs):
        query(shop, "UPDATE t SET amount = amount + 1")
        query(shop, "ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (id, amount)")
        query(shop, "UPDATE t SET amount = amount + 1")
    assert read_tags(shop) == list(range(ROW_COUNT))


@known_bug("a statement that runs before the first leaf's failure stores no move records")
def test_older_rows_outlast_a_move_that_is_uncommitted_when_the_first_leaf_fails(pairs, shop):
    create_table(shop, "PRIMARY KEY (id)")
    stale_leaf, lost_leaf = query(shop, "SHOW PARTITIONS")[0][2:4]
    primaries = [row[2] for row in query(shop, "SHOW PARTITIONS")]
    leaves = [primaries[find_partition(shop, key)] for key in range(2 * ROW_COUNT)]
    old_id = next(key for key, leaf in enumerate(leaves) if leaf not in (stale_leaf, lost_leaf))
    query(shop, "BEGIN")
    query(shop, f"UPDATE t SET id = {leaves.index(lost_leaf, ROW_COUNT)} WHERE id = {old_id}")
    with lose_writes(pairs):
        query(shop, "COMMIT")
    expect_promise(old_id in read_tags(shop), f"the row with tag {old_id} is lost")


@known_bug("an update of the primary key that stays within its partition stores no move record")
def test_older_rows_outlast_updates_of_the_primary_key_and_then_the_shard_key(pairs, shop):
    create_table(shop, "PRIMARY KEY (amount, id), SHARD KEY (amount)")
    with lose_writes(pairs):
        query(shop, "UPDATE t SET id = id + 1000")
        query(shop, "UPDATE t SET amount = amount + 1000")
    tags = read_tags(shop)
    expect_promise(tags == list(range(ROW_COUNT)), f"each tag must exist once, but they are {tags}")
