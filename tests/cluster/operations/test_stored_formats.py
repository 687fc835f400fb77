"""Data directories that releases have written must open, whole, in every later release.

`python3 -m tests.cluster.operations.test_stored_formats VERSION` adds the archives of a new
release: its data directories and a backup. Archives of earlier releases never change. Commit
fbb7d93 wrote pre-0.3.0, commit 7ac74d8 wrote 0.3.0, commit b9f2862d wrote 0.4.0, and commit
9cac3534 wrote 0.4.1.
"""

import contextlib
import itertools
import json
import re
import shutil
import signal
import sys
import tarfile
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pymysql
import pytest

from tests.cluster.harness import BUILD_DIRECTORY, HOST, Cluster, query, wait_until
from tests.conftest import FIRST_PORT
from tests.known_bugs import assert_known_bug_fixed, known_bug

ARCHIVE_DIRECTORY = Path(__file__).parents[1] / "releases"
SCHEMA = """
CREATE DATABASE shop; USE shop;
CREATE REFERENCE TABLE regions (id INT PRIMARY KEY, name VARCHAR(20));
CREATE TABLE users (id BIGINT AUTO_INCREMENT PRIMARY KEY, email VARCHAR(40) UNIQUE, region INT,
  balance DECIMAL(30,4) CHECK (balance >= 0), score DOUBLE, born DATE, seen TIMESTAMP(3) NULL,
  kind ENUM('a','b'), details JSON, picture BLOB, KEY (born),
  FOREIGN KEY (region) REFERENCES regions (id));
CREATE TABLE words (word VARCHAR(20) PRIMARY KEY, weight INT);
CREATE TABLE notes (text TEXT);
CREATE TABLE filler (text TEXT);
CREATE VIEW totals AS SELECT region, SUM(balance) AS balance FROM users GROUP BY region;
CREATE USER reader IDENTIFIED BY 'password'; GRANT SELECT ON shop.* TO reader;
INSERT INTO regions VALUES (1, 'north'), (2, 'süd');
INSERT INTO words VALUES ('Äpfel', 1), ('zebra', 2), ('東京', 3);
INSERT INTO notes VALUES ('first'), (NULL);
CREATE TABLE towns (name VARCHAR(20) CHARACTER SET latin1 PRIMARY KEY, code INT AUTO_INCREMENT,
  KEY (code));
INSERT INTO towns VALUES ('Åre', 7), ('Ystad', 900), ('Arboga', 8);
CREATE TABLE stock (id INT PRIMARY KEY, amount INT);
INSERT INTO stock VALUES (1, 10), (2, 20), (3, 30);
ALTER TABLE stock MODIFY id BIGINT;
CREATE TABLE tags (name VARCHAR(20) COLLATE utf8mb4_unicode_ci PRIMARY KEY,
  alias VARCHAR(20) COLLATE utf8mb4_general_ci UNIQUE, label VARCHAR(20), KEY (label));
INSERT INTO tags VALUES ('søl', 'Ȁb', '₿'), ('🍕', 'ƀ', 'pizza'), ('寿司', 'é', 'sushi');
CREATE TABLE loaded (id INT PRIMARY KEY, a INT, b INT, c INT, d INT, e INT, f INT, g INT, h INT)
"""
ADD_USER = (
    "INSERT INTO users (email, region, balance, score, born, seen, kind, details, picture) VALUES "
    "(CONCAT('user', %(n)s), 1 + %(n)s %% 2, %(n)s / 8, %(n)s * 0.5e0, DATE '2000-01-01' + "
    "INTERVAL %(n)s DAY, '2020-02-03 04:05:06.789', 'b', JSON_OBJECT('n', %(n)s), X'00ff')"
)
# Scans, and lookups that depend on the stored shard hash, sort keys and indexes.
QUERIES = [
    "SELECT * FROM users ORDER BY id",
    "SELECT * FROM notes ORDER BY text",
    "SELECT SUM(LENGTH(text)) FROM filler",
    "SELECT name, balance FROM totals JOIN regions ON regions.id = region ORDER BY name",
    "SELECT id FROM users WHERE email = 'USER7'",
    "SELECT email FROM users WHERE id IN (3, 20, 41) ORDER BY id",
    "SELECT id FROM users WHERE born BETWEEN '2000-01-05' AND '2000-01-09' ORDER BY id",
    "SELECT weight FROM words WHERE word IN ('apfel', 'ZEBRA', '東京') ORDER BY weight",
    "SELECT * FROM towns ORDER BY name",
    "SELECT code FROM towns WHERE name = 'åre'",
    "SELECT amount FROM stock WHERE id = 2",
    "SELECT label FROM tags WHERE name = 'SØL '",
    "SELECT label FROM tags WHERE alias IN ('ab', 'E') ORDER BY alias",
    "SELECT alias FROM tags WHERE label LIKE 'piz%'",
    "SELECT COUNT(*), SUM(a), MAX(id) FROM loaded",
    # The remaining rows, and all entries of the secondary indexes.
    "SELECT SUM(CRC32(CONCAT_WS(',', id, a, b, c, d, e, f, g, h))) FROM loaded",
    "SELECT COUNT(*), SUM(CRC32(text)) FROM filler",
    *(f"SELECT * FROM {table} ORDER BY 1" for table in ("regions", "words", "stock", "tags")),
    *(
        f"SELECT {column} FROM {table} FORCE INDEX ({column}) WHERE {column} >= {low} ORDER BY 1"
        for table, column, low in [
            ("users", "email", "''"),
            ("users", "born", "'1000-01-01'"),
            ("users", "region", "0"),
            ("towns", "code", "0"),
            ("tags", "alias", "''"),
            ("tags", "label", "''"),
        ]
    ),
]
# Enough for LOAD DATA to ingest sorted runs.
LOADED_ROW_COUNT = 80_000
PAYMENT_COUNT = 50
ACCOUNT_COUNT = 16
# Rows of 60,000 bytes, enough for a transaction to be committed in stages.
STAGED_ROW_COUNT = 700
UNVERIFIED_DISK_CONDITION = "kind = 'disk_not_verified' AND node = 'leaf-0'"
ARCHIVE_PORT = FIRST_PORT + 100


def read_answers(cluster, queries):
    with cluster.connect(user="reader", password="password", database="shop") as connection:
        return {sql: [list(map(str, row)) for row in query(connection, sql)] for sql in queries}


def add_users(cluster, numbers):
    with cluster.connect(database="shop") as connection:
        for number in numbers:
            query(connection, ADD_USER, {"n": number})


@contextlib.contextmanager
def open_archive(archive_path):
    """Yields a running cluster with the data of the archive, and its directory."""
    with tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory_name:
        directory = Path(directory_name)
        with tarfile.open(archive_path) as archive:
            archive.extractall(directory)
        layout = json.loads((directory / "cluster.json").read_text())
        (directory / "cluster.json").write_text(json.dumps({**layout, "base_port": ARCHIVE_PORT}))
        with Cluster(directory, ARCHIVE_PORT, aggregators=1) as cluster:
            yield cluster, directory


@pytest.mark.parametrize(
    "archive_path", sorted(ARCHIVE_DIRECTORY.glob("*.tar.xz")), ids=lambda p: p.name
)
def test_release_data_opens(archive_path):
    with open_archive(archive_path) as (cluster, directory):
        expected_answers = json.loads((directory / "answers.json").read_text())
        assert read_answers(cluster, expected_answers) == expected_answers
        add_users(cluster, [1000])
        # The version follows the checksum. Release 0.1.0 refuses any but 1, so it cannot misread
        # what a later release has stored.
        versions = {path.read_bytes()[8:12] for path in directory.glob("*/control/identity")}
        assert versions == {(5).to_bytes(4, "little")}


@pytest.mark.parametrize(("release", "cluster_version"), [("0.4.0", 5), ("0.4.1", 6)])
def test_one_finalization_activates_the_newest_version(release, cluster_version):
    list_versions = (
        "SELECT DISTINCT cluster_version, max_cluster_version FROM information_schema.leaves"
    )
    with (
        open_archive(ARCHIVE_DIRECTORY / f"{release}.tar.xz") as (cluster, directory),
        cluster.connect() as connection,
    ):
        [(active_version, newest_version)] = query(connection, list_versions)
        assert active_version == cluster_version < newest_version
        query(connection, "FINALIZE UPGRADE")
        assert query(connection, list_versions) == [(newest_version, newest_version)]
        wait_until(
            lambda: not query(connection, "SHOW SCHEMA JOBS WHERE state = 'running'"),
            "the jobs of the finalization",
        )
        expected_answers = json.loads((directory / "answers.json").read_text())
        assert read_answers(cluster, expected_answers) == expected_answers
        add_users(cluster, [1000])


def list_legacy_columns(connection):
    sql = "SELECT table_name, column_name FROM information_schema.LEGACY_COLLATION_COLUMNS"
    return query(connection, sql)


def wait_for_collation_upgrade(connection, directory):
    """The primary key of tags has two emoji, which are equal in MySQL."""
    log_path = directory / "aggregator-0.log"
    wait_until(lambda: "keeps a legacy collation" in log_path.read_text(), "the check of that key")
    wait_until(
        lambda: (
            list_legacy_columns(connection) == [("tags", "name")]
            and not query(connection, "SHOW SCHEMA JOBS WHERE state = 'running'")
        ),
        "the upgrade of the collations",
    )


def test_legacy_collations_are_converted_unless_keys_would_collide():
    convert = "ALTER TABLE tags CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_unicode_ci"
    with (
        open_archive(ARCHIVE_DIRECTORY / "0.2.0.tar.xz") as (cluster, directory),
        cluster.connect(database="shop") as connection,
    ):
        wait_for_collation_upgrade(connection, directory)
        expected_answers = json.loads((directory / "answers.json").read_text())
        assert read_answers(cluster, expected_answers) == expected_answers
        assert query(connection, "SELECT name FROM tags WHERE name = 'sol'") == [("søl",)]
        for statement in ("REPLACE", "INSERT IGNORE"):
            with pytest.raises(pymysql.NotSupportedError, match="CONVERT TO"):
                query(connection, f"{statement} INTO tags (name) VALUES ('sol')")
        query(connection, "INSERT IGNORE INTO tags (name) VALUES ('SØL')")
        query(connection, "CREATE TABLE dishes (label VARCHAR(20) PRIMARY KEY)")
        query(connection, "INSERT INTO dishes VALUES ('Pizza'), ('Sushi'), ('Soup')")
        assert query(connection, "SELECT COUNT(*) FROM dishes JOIN tags USING (label)") == [(2,)]

        with pytest.raises(pymysql.IntegrityError, match="Duplicate entry"):
            query(connection, convert)
        assert query(connection, "SELECT COUNT(*) FROM tags") == [(3,)]
        query(connection, "DELETE FROM tags WHERE name = '🍣'")
        query(connection, convert)
        assert list_legacy_columns(connection) == []
        query(connection, "INSERT INTO tags (name) VALUES ('sol')")
        assert query(connection, "SELECT label FROM tags WHERE name = 'SØL'") == [("₿",)]
        assert query(connection, "SELECT label FROM tags WHERE name = '🍣'") == [("pizza",)]
        assert query(connection, "SELECT name FROM tags WHERE alias = 'ab'") == [("søl",)]


def test_only_a_column_that_cannot_be_converted_has_legacy_weights_and_warns():
    with (
        open_archive(ARCHIVE_DIRECTORY / "0.2.0.tar.xz") as (cluster, _),
        cluster.connect(database="shop") as connection,
    ):
        query(connection, "CREATE TABLE copied_tags LIKE tags")
        query(connection, "INSERT INTO copied_tags (name) VALUES ('søl')")
        assert query(connection, "SELECT name FROM copied_tags WHERE name = 'sol'") == []
        assert query(connection, "SHOW WARNINGS") == []
        for _ in range(3):  # The later executions use a cached plan.
            assert query(connection, "SELECT name FROM tags WHERE name = 'sol'") == [("søl",)]
            [(_, code, message)] = query(connection, "SHOW WARNINGS")
            assert code == 1235
            assert "'shop.tags.name' has the collation weights of release 0.2.0" in message


@known_bug("journal/bugs/open/legacy-column-keeps-its-weights.md")
def test_column_that_cannot_be_converted_compares_as_in_mysql():
    with (
        open_archive(ARCHIVE_DIRECTORY / "0.2.0.tar.xz") as (cluster, _),
        cluster.connect(database="shop") as connection,
    ):
        rows = query(connection, "SELECT name FROM tags WHERE name = 'sol'")
    assert_known_bug_fixed(rows == [], f"'sol' equals {rows}")


def test_like_range_of_a_legacy_collation_includes_the_highest_weights():
    with (
        open_archive(ARCHIVE_DIRECTORY / "0.2.0.tar.xz") as (cluster, _),
        cluster.connect(database="shop") as connection,
    ):
        texts = [("x" + "\uffff" * count,) for count in range(10)]
        for (text,) in texts:
            query(connection, f"INSERT INTO tags (name, label) VALUES ('{text}', '{text}')")
        for column in ("name", "label"):
            rows = query(connection, f"SELECT {column} FROM tags WHERE {column} LIKE 'x%'")
            assert sorted(rows) == texts


@pytest.mark.parametrize(
    "archive_path", sorted(ARCHIVE_DIRECTORY.glob("killed-cluster/*")), ids=lambda p: p.name
)
def test_log_tail_of_a_killed_cluster_is_recovered(archive_path):
    with (
        open_archive(archive_path) as (cluster, directory),
        cluster.connect(database="bank") as connection,
    ):
        transfers = query(connection, "SELECT id, source, target FROM transfers")
        stored_ids = {row[0] for row in transfers}
        assert stored_ids >= set(json.loads((directory / "acknowledged.json").read_text()))
        index_scan = "SELECT receipt FROM transfers FORCE INDEX (receipt) WHERE receipt <= 0"
        assert {-receipt for (receipt,) in query(connection, index_scan)} == stored_ids
        expected_balances = dict.fromkeys(range(ACCOUNT_COUNT), 0)
        for _, source, target in transfers:
            expected_balances[source] -= 1
            expected_balances[target] += 1
        assert dict(query(connection, "SELECT id, balance FROM accounts")) == expected_balances
        count_documents = "SELECT COUNT(*) FROM documents WHERE text = REPEAT('x', 60000)"
        assert query(connection, count_documents) == [(STAGED_ROW_COUNT,)]
        # No prepared transaction of the tail still holds a lock.
        query(connection, "UPDATE accounts SET balance = 0")
        assert {row[1] for row in query(connection, "CHECK REPLICAS")} == {"equal"}


def find_reported_partitions(connection, condition):
    """Returns the ids of the partitions that the events with the SQL `condition` name."""
    sql = f"SELECT detail FROM information_schema.cluster_events WHERE {condition}"
    return {
        int(partition_id)
        for (detail,) in query(connection, sql)
        for partition_id in re.findall(r"\d+", detail.partition(":")[0])
    }


@pytest.mark.parametrize(
    "name",
    [
        *(f"single-copy/{version}" for version in ("0.2.0", "0.3.0", "0.4.0", "0.4.1")),
        *(f"killed-partner/{version}" for version in ("0.3.0", "0.4.0", "0.4.1")),
    ],
)
def test_leaf_that_had_the_only_copy_serves(name):
    with (
        open_archive(ARCHIVE_DIRECTORY / f"{name}.tar.xz") as (cluster, _),
        cluster.connect() as connection,
    ):
        assert query(connection, "SELECT COUNT(*) FROM shop.payments") == [(PAYMENT_COUNT,)]
        if not name.endswith("0.2.0"):
            assert not find_reported_partitions(connection, UNVERIFIED_DISK_CONDITION)
        assert {row[1] for row in query(connection, "CHECK REPLICAS")} == {"equal"}


def test_only_copy_from_before_witnesses_existed_is_reported_as_not_verified():
    """No file of 0.2.0 shows that this disk image lacks the payments."""
    with (
        open_archive(ARCHIVE_DIRECTORY / "old-disk/0.2.0.tar.xz") as (cluster, _),
        cluster.connect() as connection,
    ):
        assert find_reported_partitions(connection, UNVERIFIED_DISK_CONDITION) == set(range(4))


@known_bug("journal/bugs/open/only-copy-of-old-release-is-unverified.md")
def test_only_copy_from_before_witnesses_existed_loses_no_row():
    with (
        open_archive(ARCHIVE_DIRECTORY / "old-disk/0.2.0.tar.xz") as (cluster, _),
        cluster.connect() as connection,
    ):
        [(count,)] = query(connection, "SELECT COUNT(*) FROM shop.payments")
    assert_known_bug_fixed(count == PAYMENT_COUNT, f"{count} rows, expected {PAYMENT_COUNT}")


def confirm_refused_disk(cause, partition_ids):
    """Returns whether the leaf refused service for `cause`, and its disk is now confirmed."""
    with (
        contextlib.suppress(pymysql.OperationalError),
        pymysql.connect(host=HOST, port=ARCHIVE_PORT, user="root") as connection,
    ):
        # FORCE uses the partner's log only once the master knows that the partner runs.
        if any("offline" in leaf for leaf in query(connection, "SHOW LEAVES")):
            return False
        if find_reported_partitions(connection, f"detail LIKE '%{cause}%'") == set(partition_ids):
            query(connection, "ATTACH LEAF 'leaf-0' FORCE")
            return True
    return False


def count_payments_after_refusal(archive_name, cause, partition_ids=range(4)):
    with ThreadPoolExecutor() as executor:
        confirmation = executor.submit(
            wait_until, lambda: confirm_refused_disk(cause, partition_ids), "a refusal"
        )
        with (
            open_archive(ARCHIVE_DIRECTORY / f"{archive_name}.tar.xz") as (cluster, _),
            cluster.connect() as connection,
        ):
            assert confirmation.result()
            assert {row[1] for row in query(connection, "CHECK REPLICAS")} == {"equal"}
            return query(connection, "SELECT COUNT(*) FROM shop.payments")[0][0]


def test_leaf_whose_partner_failed_before_witnesses_existed_serves_once_it_is_confirmed():
    assert count_payments_after_refusal("killed-partner/0.2.0", "0.2.0") == PAYMENT_COUNT


def test_unwitnessed_disk_from_before_a_failover_serves_only_with_force():
    assert count_payments_after_refusal("disk-before-failover/0.2.0", "disk is old") == 0


@pytest.mark.parametrize("name", ["old-disk/0.3.0", "disk-before-failover/0.3.0"])
def test_witness_files_of_an_earlier_release_detect_a_stale_disk_image(name):
    assert count_payments_after_refusal(name, "disk") == 0


@pytest.mark.parametrize("version", ["0.4.0", "0.4.1"])
def test_force_fetches_the_witness_logs_of_an_earlier_release(version):
    name = f"disk-before-failover/{version}"
    assert count_payments_after_refusal(name, "disk is old", [1, 3]) == PAYMENT_COUNT


@pytest.mark.parametrize("version", ["0.4.0", "0.4.1"])
def test_witness_logs_of_an_earlier_release_complete_a_stale_disk_image(version):
    with (
        open_archive(ARCHIVE_DIRECTORY / f"old-disk/{version}.tar.xz") as (cluster, _),
        cluster.connect() as connection,
    ):
        assert query(connection, "SELECT COUNT(*) FROM shop.payments") == [(PAYMENT_COUNT,)]


def archive_cluster(directory, archive_path):
    with tarfile.open(archive_path, "w:xz") as archive:
        for path in sorted(directory.iterdir()):
            if path.suffix not in (".log", ".pid"):
                is_kept = lambda entry: None if "/LOG" in entry.name else entry  # noqa: E731
                archive.add(path, path.name, filter=is_kept)


def write_archive(version):
    with tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory_name:
        directory = Path(directory_name)
        options = {"aggregators": 1, "leaves": 2, "partitions": 4, "memory_limit": "16MiB"}
        with Cluster(directory, FIRST_PORT, **options) as cluster:
            with cluster.connect(local_infile=True) as connection:
                for statement in SCHEMA.split(";"):
                    query(connection, statement)
                with tempfile.NamedTemporaryFile("w") as file:
                    file.writelines(str(i) + "\t1" * 8 + "\n" for i in range(LOADED_ROW_COUNT))
                    file.flush()
                    query(connection, "LOAD DATA LOCAL INFILE %s INTO TABLE loaded", [file.name])
                add_users(cluster, range(30))
                query(connection, "ALTER TABLE users ADD COLUMN level INT NOT NULL DEFAULT 5")
                # Overflows the write buffers, so that the earlier rows are in SST files.
                for _ in range(80):
                    query(connection, "INSERT INTO filler VALUES (REPEAT('x', 60000))")
            add_users(cluster, range(30, 50))
            (directory / "answers.json").write_text(json.dumps(read_answers(cluster, QUERIES)))
            with cluster.connect() as connection:
                query(connection, "BACKUP DATABASE shop TO 'release'")
        backup_directory = directory / "aggregator-0/backups/release"
        with tarfile.open(ARCHIVE_DIRECTORY / f"backups/{version}.tar.xz", "w:xz") as archive:
            archive.add(backup_directory, ".")
        shutil.rmtree(backup_directory)
        archive_cluster(directory, ARCHIVE_DIRECTORY / f"{version}.tar.xz")


def write_single_copy_archive(version, name, signal_number, image_time=None):
    """With an `image_time`, leaf-0 gets its disk from "before" or "after" the failover."""

    def save_image():
        cluster.signal_node("leaf-0", signal.SIGSTOP)
        shutil.copytree(directory / "leaf-0", directory / "image")
        cluster.signal_node("leaf-0", signal.SIGCONT)

    with tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory_name:
        directory = Path(directory_name)
        with (
            Cluster(directory, FIRST_PORT, aggregators=1, leaves=2, partitions=4) as cluster,
            cluster.connect() as connection,
        ):
            query(connection, "CREATE DATABASE shop")
            query(connection, "CREATE TABLE shop.payments (id INT PRIMARY KEY)")
            if image_time == "before":
                save_image()
            cluster.kill_node("leaf-1", signal_number)
            wait_until(
                lambda: cluster.get_status()["single_copy_partition_count"] == 4, "the failover"
            )
            query(connection, "TRUNCATE shop.payments")
            if image_time == "after":
                save_image()
            for number in range(PAYMENT_COUNT):
                query(connection, "INSERT INTO shop.payments VALUES (%s)", [number])
        if image_time:
            shutil.rmtree(directory / "leaf-0")
            (directory / "image").rename(directory / "leaf-0")
        archive_cluster(directory, ARCHIVE_DIRECTORY / f"{name}/{version}.tar.xz")


def run_transfers(cluster, transfer_ids, acknowledged_ids):
    """Commits transactions on several partitions until the connection fails."""
    with contextlib.suppress(pymysql.Error), cluster.connect(database="bank") as connection:
        for transfer_id in transfer_ids:
            source, target = transfer_id % 7, 7 + transfer_id % (ACCOUNT_COUNT - 7)
            query(connection, "BEGIN")
            query(connection, "UPDATE accounts SET balance = balance - 1 WHERE id = %s", [source])
            query(connection, "UPDATE accounts SET balance = balance + 1 WHERE id = %s", [target])
            row = (transfer_id, -transfer_id, source, target)
            query(connection, "INSERT INTO transfers VALUES %s", [row])
            query(connection, "COMMIT")
            acknowledged_ids.append(transfer_id)


def write_killed_cluster_archive(version):
    """Kills all nodes under load, so the logs end with unapplied and unresolved transactions."""
    schema = """
    CREATE DATABASE bank; USE bank;
    CREATE TABLE accounts (id INT PRIMARY KEY, balance BIGINT NOT NULL DEFAULT 0);
    CREATE TABLE transfers (id INT PRIMARY KEY, receipt INT UNIQUE, source INT, target INT);
    CREATE TABLE documents (id INT PRIMARY KEY, text TEXT);
    BEGIN
    """
    with tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory_name:
        directory = Path(directory_name)
        transfer_ids, acknowledged_ids = itertools.count(), []
        with (
            ThreadPoolExecutor(8) as executor,
            Cluster(directory, FIRST_PORT, aggregators=1, leaves=2, partitions=4) as cluster,
        ):
            with cluster.connect() as connection:
                for statement in schema.split(";"):
                    query(connection, statement)
                for number in range(ACCOUNT_COUNT):
                    query(connection, "INSERT INTO accounts (id) VALUES (%s)", [number])
                add_document = "INSERT INTO documents VALUES (%s, REPEAT('x', 60000))"
                for number in range(STAGED_ROW_COUNT):
                    query(connection, add_document, [number])
                query(connection, "COMMIT")
            for _ in range(8):
                executor.submit(run_transfers, cluster, transfer_ids, acknowledged_ids)
            wait_until(lambda: len(acknowledged_ids) >= 300, "300 transfers")
            names = ("leaf-0", "leaf-1", "aggregator-0")
            for name in names:
                cluster.signal_node(name, signal.SIGSTOP)
            for name in names:
                cluster.kill_node(name)
        (directory / "acknowledged.json").write_text(json.dumps(acknowledged_ids))
        archive_cluster(directory, ARCHIVE_DIRECTORY / f"killed-cluster/{version}.tar.xz")


if __name__ == "__main__":
    write_killed_cluster_archive(sys.argv[1])
    write_archive(sys.argv[1])
    write_single_copy_archive(sys.argv[1], "single-copy", signal.SIGTERM)
    write_single_copy_archive(sys.argv[1], "killed-partner", signal.SIGKILL)
    write_single_copy_archive(sys.argv[1], "old-disk", signal.SIGTERM, "after")
    write_single_copy_archive(sys.argv[1], "disk-before-failover", signal.SIGTERM, "before")
