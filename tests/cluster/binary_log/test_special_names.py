"""Names and values with special characters pass unchanged through the binary log."""

import pytest

from tests.cluster.binary_log.replica import follow_cluster, wait_for_replica
from tests.cluster.harness import query
from tests.special_names import (
    create_named_objects,
    describe_named_objects,
    drop_databases,
    generate_names,
    insert_default_row,
    quote_identifier,
)


def alter_named_objects(connection, name):
    identifier, text = quote_identifier(name), connection.escape(name)
    child, view, check, foreign_key, new_name = (quote_identifier(name + end) for end in "cvkfn")
    for statement in (
        f"ALTER TABLE {child} DROP FOREIGN KEY {foreign_key}",
        f"ALTER TABLE {child} ADD {new_name} ENUM('a', {text}) DEFAULT {text} COMMENT {text}",
        f"ALTER TABLE {child} RENAME COLUMN {identifier} TO {view}, ADD KEY {check} ({new_name})",
        f"ALTER TABLE {identifier} DROP CHECK {check}, RENAME INDEX {identifier} TO {new_name}",
        f"RENAME TABLE {child} TO {new_name}",
        f"CREATE TABLE {child} LIKE {new_name}",
        f"INSERT INTO {child} SELECT * FROM {new_name}",
        f"TRUNCATE TABLE {new_name}",
        f"DROP TABLE {new_name}",
    ):
        query(connection, statement)


@pytest.mark.parametrize("name", generate_names(seed=3, name_count=4), ids=range(4))
def test_mysql_replica_has_the_same_names_and_values(cluster, mysql, name):
    follow_cluster(mysql, cluster, 1)
    query(mysql, "CREATE USER IF NOT EXISTS root@'%'")  # The view's definer.
    query(mysql, "GRANT ALL ON *.* TO root@'%'")
    with cluster.connect() as source:
        try:
            for change in (create_named_objects, insert_default_row, alter_named_objects):
                change(source, name)
                wait_for_replica(mysql, source)
                assert describe_named_objects(mysql, name) == describe_named_objects(source, name)
        finally:
            drop_databases(source, [name])
        wait_for_replica(mysql, source)
    assert (name,) not in query(mysql, "SHOW DATABASES")
