"""What the tables hold after REMOVE LEAF ... FORCE."""

from tests.cluster.harness import query, wait_until
from tests.known_bugs import expect_promise, known_bug

ROW_COUNT = 100


@known_bug("the repair routes an older row by the former value of a new shard key column")
def test_older_rows_outlast_an_update_of_a_column_that_joins_the_shard_key(start_cluster):
    cluster = start_cluster(leaves=4, partitions=8)

    def wait_for_event(kind, leaf):
        events = "SELECT * FROM information_schema.cluster_events"
        wait_until(lambda: (kind, leaf) in {row[2:4] for row in query(connection, events)}, kind)

    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, "CREATE TABLE shop.t (id INT PRIMARY KEY, amount INT NOT NULL)")
        rows = ", ".join(f"({key}, {key})" for key in range(ROW_COUNT))
        query(connection, f"INSERT INTO shop.t VALUES {rows}")
        stale_leaf, lost_leaf = query(connection, "SHOW PARTITIONS")[0][2:4]
        cluster.kill_node(stale_leaf)
        wait_for_event("failover_completed", stale_leaf)
        cluster.wait_until_available()
        query(connection, "UPDATE shop.t SET amount = amount + 1")
        query(connection, "ALTER TABLE shop.t DROP PRIMARY KEY, ADD PRIMARY KEY (id, amount)")
        cluster.kill_node(lost_leaf)
        cluster.start_node(stale_leaf)
        wait_for_event("leaf_failed", lost_leaf)
        wait_for_event("node_recovered", stale_leaf)
        query(connection, f"REMOVE LEAF '{lost_leaf}' FORCE")
        keys = [key for (key,) in query(connection, "SELECT id FROM shop.t ORDER BY id")]
    expect_promise(keys == list(range(ROW_COUNT)), f"each id must exist once, but they are {keys}")
