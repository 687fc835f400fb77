"""A channel stores the numbers of its source, whatever the M and D of their columns are."""

import pytest

from tests.cluster.binary_log.replica import wait_for_channel_error
from tests.cluster.harness import query


@pytest.mark.parametrize("key", ["", ", PRIMARY KEY (id)", ", PRIMARY KEY (price, id)"])
@pytest.mark.parametrize("kind", ["FLOAT", "DOUBLE"])
def test_channel_stores_all_digits_of_a_floating_point_value(source, connection, kind, key):
    query(source, f"CREATE TABLE t (id INT, plain {kind}, price {kind}(8, 2), n INT{key})")
    for statement in (
        "INSERT INTO t VALUES (1, -1.125, 999999.99, 0), (2, 1e9, 1.1, 0)",
        "INSERT INTO t SELECT id + 2, plain, plain, 0 FROM t",
        "UPDATE t SET n = 1",
        "UPDATE t SET price = plain WHERE id = 1",
        "DELETE FROM t WHERE id = 3",
    ):
        query(source, statement)
        assert not wait_for_channel_error(connection, source), statement
        select = "SELECT id, n, price + 0e0 FROM t ORDER BY id"
        assert query(connection, select) == query(source, select), statement
    assert query(connection, select)[0] == (1, 1, -1.125)


@pytest.mark.parametrize(
    ("source_type", "target_type"),
    [("FLOAT", "FLOAT(7, 2)"), ("DOUBLE", "DOUBLE(7, 2)"), ("FLOAT", "DOUBLE(7, 2)")],
)
def test_column_with_fewer_digits_than_its_source_stores_all(
    source, connection, source_type, target_type
):
    query(source, f"CREATE TABLE t (price {source_type})")
    assert not wait_for_channel_error(connection, source)
    query(connection, f"ALTER TABLE t MODIFY price {target_type}")
    query(source, "INSERT INTO t VALUES (1.1), (1.125)")
    assert not wait_for_channel_error(connection, source)
    select = "SELECT price + 0e0 FROM t ORDER BY 1"
    assert query(connection, select) == query(source, select)
