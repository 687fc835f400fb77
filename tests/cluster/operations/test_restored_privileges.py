"""A restore gives no session or view a privilege that it has lost."""

import pymysql
import pytest

from tests.cluster.harness import query


@pytest.fixture
def sessions(start_cluster):
    """The connections of root and of `tenant`, after a backup of `shop` with its accounts."""
    cluster = start_cluster(aggregators=1, leaves=2, partitions=2)
    with cluster.connect() as root:
        for statement in (
            *("CREATE DATABASE shop", "CREATE DATABASE own", "CREATE USER tenant"),
            *("GRANT ALL ON shop.* TO tenant", "GRANT ALL ON own.* TO tenant"),
            "CREATE TABLE shop.orders SELECT 1 AS id",
            "CREATE DEFINER = tenant VIEW shop.report AS SELECT id FROM shop.orders",
            "BACKUP DATABASE shop TO 'nightly' WITH ACCOUNTS",
            "DROP DATABASE shop",
        ):
            query(root, statement)
        with cluster.connect(user="tenant") as tenant:
            yield root, tenant


def test_sessions_of_a_dropped_account_stay_without_privileges(sessions):
    root, tenant = sessions
    query(root, "DROP USER tenant")
    query(root, "RESTORE DATABASE shop FROM 'nightly' WITH ACCOUNTS")
    with pytest.raises(pymysql.MySQLError, match="1142"):
        query(tenant, "SELECT id FROM shop.orders")
    with pymysql.connect(host=root.host, port=root.port, user="tenant") as restored:
        assert query(restored, "SELECT id FROM shop.orders") == [(1,)]


def test_restored_view_needs_its_definer_in_another_database(sessions):
    root, tenant = sessions
    query(root, "RESTORE DATABASE shop FROM 'nightly'")
    query(tenant, "RENAME TABLE shop.report TO own.report")
    assert query(tenant, "SELECT id FROM own.report") == [(1,)]
    query(root, "REVOKE ALL ON shop.* FROM tenant")
    with pytest.raises(pymysql.MySQLError, match="1356"):
        query(tenant, "SELECT id FROM own.report")


def test_restored_account_gets_no_other_account_with_the_name_of_its_role(sessions):
    root, _ = sessions
    for statement in (
        *("CREATE ROLE staff, kept", "CREATE USER clerk DEFAULT ROLE staff, kept"),
        "BACKUP DATABASE own TO 'roles' WITH ACCOUNTS",
        *("DROP USER clerk, staff", "CREATE USER staff", "GRANT ALL ON *.* TO staff"),
        "GRANT SELECT ON own.* TO kept",
        "RESTORE DATABASE copy FROM 'roles' WITH ACCOUNTS",
    ):
        query(root, statement)
    assert "`staff`@`%` is not granted" in query(root, "SHOW WARNINGS")[0][2]
    with pymysql.connect(host=root.host, port=root.port, user="clerk") as clerk:
        assert query(clerk, "SELECT CURRENT_ROLE()") == [("`kept`@`%`",)]


def restore_materialized_view(root, tenant):
    query(tenant, "CREATE TABLE own.t (id INT PRIMARY KEY, n INT)")
    query(tenant, "CREATE MATERIALIZED VIEW own.counts AS SELECT n, COUNT(*) FROM own.t GROUP BY n")
    query(root, "BACKUP DATABASE own TO 'views'")
    query(root, "RESTORE DATABASE shop FROM 'views'")


def test_restored_materialized_view_needs_a_definer_in_another_database(sessions):
    root, tenant = sessions
    restore_materialized_view(root, tenant)
    query(root, "DROP TABLE own.t")
    query(tenant, "RENAME TABLE shop.t TO own.t")
    query(root, "DROP USER tenant")
    with pytest.raises(pymysql.MySQLError, match="1449"):
        query(root, "SELECT * FROM own.counts")


def test_restored_materialized_view_keeps_its_definer(sessions):
    root, tenant = sessions
    restore_materialized_view(root, tenant)
    sql = "SELECT definer FROM information_schema.views WHERE table_schema = 'shop'"
    assert query(root, sql) == [("tenant@%",)]
    query(root, "DROP USER tenant")
    assert query(root, "SELECT * FROM shop.counts") == []
