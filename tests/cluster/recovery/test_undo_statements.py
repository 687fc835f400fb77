"""The undo statements and row images of FORCE keep names and values with special characters."""

from tests.cluster.harness import query, wait_until
from tests.cluster.recovery.test_forced_recovery import lose_writes
from tests.special_names import generate_names, quote_identifier

ROW_COUNT = 48


def test_reported_rows_keep_special_characters(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=4, partitions=8, witness_log_limit=0)
    name = generate_names(seed=4, name_count=1)[0]
    values = generate_names(seed=5, name_count=ROW_COUNT)
    identifier, column = quote_identifier(name), quote_identifier(name + "2")
    table = f"{identifier}.{identifier}"

    def read_rows():
        return set(query(connection, f"SELECT * FROM {table}"))

    def insert_rows(prefix):
        for value in values:
            statement = f"INSERT INTO {table} VALUES (%s, %s, %s, JSON_OBJECT(%s, %s), %s)"
            query(connection, statement, (prefix + value, value, value, value, value, name))

    with cluster.connect() as connection:
        query(connection, "SET GLOBAL log_bin = ON")
        query(connection, "CREATE DATABASE shop")
        query(connection, f"CREATE DATABASE {identifier}")
        query(
            connection,
            f"CREATE TABLE {table} ({identifier} VARCHAR(64) COLLATE utf8mb4_bin PRIMARY KEY,"
            f" {column} TEXT, bytes BLOB, document JSON, member_name ENUM('a', %s))",
            name,
        )
        insert_rows("update")
        insert_rows("delete")
        original_rows = read_rows()
        with lose_writes(cluster):
            connection.begin()
            insert_rows("insert")
            query(connection, f"DELETE FROM {table} WHERE LEFT({identifier}, 6) = 'delete'")
            query(
                connection,
                f"UPDATE {table} SET {column} = REVERSE({column}), bytes = REVERSE(bytes),"
                " document = JSON_ARRAY(document), member_name = 'a'"
                f" WHERE LEFT({identifier}, 6) = 'update'",
            )
            connection.commit()
        cluster.wait_until_available()
        report = "SELECT 1 FROM information_schema.data_loss WHERE kind = 'cut_transactions'"
        wait_until(lambda: query(connection, report), "the report of the cut transaction")
        changes = query(
            connection,
            "SELECT row_image, undo_statement FROM twinleaf_recovery.force_1"
            " WHERE table_schema = %s AND table_name = %s",
            (name, name),
        )
        surviving_rows = read_rows() - original_rows
        assert {statement.split()[0] for _, statement in changes} == {"INSERT", "UPDATE", "DELETE"}
        for _, statement in changes:
            query(connection, statement)
        assert read_rows() == original_rows
        for row_image, _ in changes:
            if row_image is not None:
                query(connection, f"REPLACE INTO {table} SET {row_image}")
        assert read_rows() - original_rows == surviving_rows
