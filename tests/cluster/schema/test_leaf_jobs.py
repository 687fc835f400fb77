"""Sorted index builds, shard key changes and TTL on real processes and row stores."""

from tests.cluster.harness import create_large_table, query, wait_until


def test_sorted_index_and_new_shard_key_outlast_a_restart(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2)
    lookup = "SELECT id FROM d.t FORCE INDEX (by_a) WHERE a = 30000"
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE d")
        query(connection, "USE d")
        create_large_table(connection, 1 << 15)
        query(connection, "CREATE UNIQUE INDEX by_a ON t (a)")
    cluster.stop()
    cluster.start()
    with cluster.connect(database="d") as connection:
        assert query(connection, lookup) == [(30000,)]
        query(connection, "ALTER TABLE t ADD SHARD KEY (a)")
        assert query(connection, lookup) == [(30000,)]
        assert query(connection, "SELECT COUNT(*), SUM(id = a) FROM t") == [(1 << 15, 1 << 15)]


def test_ttl_outlasts_a_dump_and_a_restore(database, connection):
    query(connection, "CREATE TABLE t (id INT KEY, time DATE) TTL = time + INTERVAL 1 DAY")
    query(connection, "ALTER TABLE t ADD SHARD KEY (time)")
    ((_, definition),) = query(connection, "SHOW CREATE TABLE t")
    query(connection, "DROP TABLE t")
    query(connection, definition)
    query(connection, "INSERT INTO t VALUES (1, '2999-01-01'), (2, '2999-01-02')")
    query(connection, f"BACKUP DATABASE {database} TO '{database}'")
    query(connection, f"RESTORE DATABASE {database}_copy FROM '{database}'")
    query(connection, f"USE {database}_copy")
    assert query(connection, "SHOW CREATE TABLE t") == [("t", definition)]
    query(connection, "UPDATE t SET time = '1999-01-01' WHERE id = 1")
    wait_until(lambda: query(connection, "SELECT id FROM t") == [(2,)], "the row has expired")
