"""Generated ALTER TABLE statements give a STORED column the values that it has in MySQL.

MySQL computes the column again, in the time zone of the statement, only if it copies the table.
"""

import random

import pymysql

from tests.cluster.binary_log.replica import wait_for_replica
from tests.cluster.harness import query

TABLE_COUNT = 80
ORDINARY_COLUMNS = ["n INT", "m INT NOT NULL", "code VARCHAR(10)", "kind ENUM('a')", "note TEXT"]
OPTIONAL_COLUMNS = [
    "a INT AS (id + 1)",
    "b INT AS (id + 2)",
    "s INT AS (id + 3) STORED",
    "day DATE AS (DATE(at))",
    "created TIMESTAMP DEFAULT '2020-01-01'",
    "changed DATETIME DEFAULT NOW()",
]
OPTIONAL_ELEMENTS = [
    "KEY by_n (n)",
    "UNIQUE by_m (m)",
    "UNIQUE by_id (id)",
    "KEY by_code (code)",
    "KEY by_sum ((id + 4))",
    "CONSTRAINT {table}_positive CHECK (id > 0)",
]
CLAUSES = [
    "ADD x INT{position}",
    "ADD y TIMESTAMP DEFAULT '2021-01-01'{position}",
    "ADD v INT AS (id + 5){position}",
    "ADD w INT AS (id + 6){position}",
    "ADD z INT AS (id + 7), ADD KEY (z)",
    "DROP {name}",
    "DROP a",
    "DROP b",
    "MODIFY {column}{position}",
    "MODIFY {column}{position}",
    "MODIFY {column} COMMENT 'c'",
    "MODIFY a INT AS (id + 1) NOT NULL",
    "MODIFY s INT AS (id + 3) STORED NOT NULL",
    "MODIFY n INT NOT NULL",
    "MODIFY m INT NULL",
    "MODIFY code VARCHAR(20)",
    "MODIFY code VARCHAR(10) COLLATE utf8mb4_bin",
    "MODIFY kind ENUM('a', 'b')",
    "RENAME COLUMN {name} TO renamed",
    "ALTER n SET DEFAULT 5",
    "ADD KEY ({name})",
    "ADD UNIQUE ({name})",
    "ADD KEY ((id + 8))",
    "ADD UNIQUE ((id + 9))",
    "ADD FULLTEXT (note)",
    "ADD PRIMARY KEY (id)",
    "DROP PRIMARY KEY, ADD PRIMARY KEY (id, m)",
    "DROP PRIMARY KEY",
    "DROP KEY {index}",
    "DROP KEY {index}",
    "DROP KEY by_sum, ADD KEY by_sum ((id + 4))",
    "DROP KEY by_n, ADD KEY by_n (n)",
    "RENAME KEY {index} TO renamed",
    "ALTER INDEX {index} INVISIBLE",
    "DROP CHECK {table}_positive",
    "ADD CHECK (id > 1) NOT ENFORCED",
    "COMMENT 'c'",
    "COLLATE utf8mb4_bin",
    "ROW_FORMAT = DYNAMIC",
    "ENGINE = InnoDB",
    "STATS_PERSISTENT = 1",
    "FORCE",
]


def generate_case(seed):
    """Returns the elements of the table t`seed`, the clauses of its change and their sql_mode."""
    generator = random.Random(seed)
    columns = ORDINARY_COLUMNS + [text for text in OPTIONAL_COLUMNS if generator.random() < 0.4]
    generator.shuffle(columns)
    elements = [text for text in OPTIONAL_ELEMENTS if generator.random() < 0.3]
    elements += ["PRIMARY KEY (id)"] * (generator.random() < 0.7)
    elements += ["FULLTEXT (code)"] * (generator.random() < 0.1)
    names = [column.split()[0] for column in columns]
    clauses = [
        clause.format(
            table=f"t{seed}",
            name=generator.choice(names),
            column=generator.choice(columns),
            index=generator.choice(["by_n", "by_m", "by_sum"]),
            position=generator.choice(["", " FIRST", f" AFTER {generator.choice(names)}"]),
        )
        for clause in generator.sample(CLAUSES, generator.choice([1, 2, 2, 3]))
    ]
    fixed_columns = ["id INT NOT NULL", "at TIMESTAMP", "local_time DATETIME AS (at) STORED"]
    definition = ", ".join(fixed_columns + columns + elements).format(table=f"t{seed}")
    return definition, ", ".join(clauses), generator.choice(["DEFAULT", "DEFAULT", "''"])


def run_case(server, seed):
    """Returns whether `server` has accepted the change."""
    definition, clauses, sql_mode = generate_case(seed)
    query(server, f"CREATE TABLE t{seed} ({definition})")
    query(server, "SET time_zone = '+09:00'")
    query(server, f"INSERT INTO t{seed} (id, at, n, m, code) VALUES (1, '2020-01-01', 1, 1, 'a')")
    query(server, f"SET time_zone = '+01:00', sql_mode = {sql_mode}")
    try:
        query(server, f"ALTER TABLE t{seed} {clauses}")
    except pymysql.MySQLError:
        return False
    finally:
        query(server, "SET time_zone = DEFAULT, sql_mode = DEFAULT")
    return True


def read_stored_value(server, seed):
    return query(server, f"SELECT local_time FROM t{seed}")[0][0]


def compare_stored_values(source, target):
    seeds = [seed for seed in range(TABLE_COUNT) if run_case(source, seed)]
    wait_for_replica(target, source)
    expected = {seed: read_stored_value(source, seed) for seed in seeds}
    assert len(set(expected.values())) == 2, "only some changes must copy their table"
    differing_seeds = [seed for seed in seeds if read_stored_value(target, seed) != expected[seed]]
    assert [generate_case(seed) for seed in differing_seeds] == []


def test_channel_has_the_stored_values_of_its_source(source, connection):
    compare_stored_values(source, connection)


def test_replica_has_the_stored_values_of_the_cluster(connection, replica):
    compare_stored_values(connection, replica)
