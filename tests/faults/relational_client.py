"""A client of tables with local, global and unique indexes and foreign keys.

Its transactions run at every isolation level. No snapshot may have an orphan, a duplicate or an
index that differs from its table, and the invoices of a series are numbered without gaps.
"""

from __future__ import annotations

import random
import re
import time
from collections.abc import Sequence
from typing import Any

import pymysql

from tests.faults.client import Client
from tests.faults.history import DUPLICATE_KEY_ERROR, Kind, Operation, Violation

ISOLATION_LEVELS = ("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE")
ROW_IS_REFERENCED_ERROR = 1451
NO_REFERENCED_ROW_ERROR = 1452
CONSTRAINT_ERRORS = (DUPLICATE_KEY_ERROR, ROW_IS_REFERENCED_ERROR, NO_REFERENCED_ROW_ERROR)
TABLES = (
    "sellers (id INT PRIMARY KEY, sale_count INT NOT NULL DEFAULT 0)",
    "items (id INT PRIMARY KEY, seller INT NOT NULL, code INT, category INT, vendor INT,"
    " UNIQUE KEY code (code), KEY category (seller, category), GLOBAL KEY vendor (vendor),"
    " SHARD KEY (seller),"
    " FOREIGN KEY (seller) REFERENCES sellers (id) ON DELETE CASCADE ON UPDATE CASCADE)",
    "reviews (id INT PRIMARY KEY, item INT, GLOBAL KEY (item),"
    " FOREIGN KEY (item) REFERENCES items (id) ON DELETE SET NULL ON UPDATE CASCADE)",
    "payouts (id INT PRIMARY KEY, seller INT, GLOBAL KEY (seller),"
    " FOREIGN KEY (seller) REFERENCES sellers (id))",
    "invoices (account INT, id CHAR(8), series INT NOT NULL, number INT NOT NULL,"
    " PRIMARY KEY (account, id), SHARD KEY (account), GLOBAL KEY (series))",
)
# In these, "?" stands for one of the client's keys and "#" for all of them. So few partitions are
# involved, also on a large cluster.
WRITES = (
    "INSERT IGNORE INTO sellers (id) VALUES (?), (?), (?)",
    "UPDATE sellers SET id = ? WHERE id = ?",
    "UPDATE sellers SET sale_count = sale_count + 1 WHERE id = ?",
    "DELETE FROM sellers WHERE id = ?",
    "INSERT IGNORE INTO items VALUES (?, ?, ?, ?, ?), (?, ?, NULL, ?, ?)",
    "INSERT INTO items VALUES (?, ?, ?, ?, ?) ON DUPLICATE KEY UPDATE vendor = ?",
    "REPLACE INTO items VALUES (?, ?, ?, ?, ?)",
    "UPDATE items SET seller = ? WHERE id = ?",
    "UPDATE items SET id = ?, category = ? WHERE code = ?",
    "UPDATE items SET category = ? WHERE vendor = ?",
    "UPDATE items SET code = ?, vendor = ? WHERE seller = ? AND category >= ?",
    "REPLACE INTO reviews VALUES (?, ?)",
    "INSERT INTO payouts VALUES (?, ?)",
    "DELETE FROM payouts WHERE seller IN (?, ?)",
)
INDEX_DIFFERENCE = (
    "SELECT id, {0} FROM (SELECT id, {0}, 1 AS weight FROM items FORCE INDEX ({0})"
    " WHERE seller IN (#) AND {0} IN (#) UNION ALL SELECT id, {0}, -1 FROM items"
    " IGNORE INDEX (code, category, vendor) WHERE seller IN (#) AND {0} IN (#)) AS entries"
    " GROUP BY id, {0} HAVING SUM(weight) <> 0"
)
ORPHANS = (
    "SELECT * FROM {} WHERE {} IN (#) AND {column} IS NOT NULL"
    " AND {column} NOT IN (SELECT id FROM {column}s WHERE id IN (#))"
)
# Queries that must return no row.
INDEX_CHECKS = {
    f"index {name} differs from its table": INDEX_DIFFERENCE.format(name)
    for name in ("code", "category", "vendor")
}
# These do not hold for a REPEATABLE READ snapshot that is combined with the reader's own writes.
CONSTRAINT_CHECKS = {
    "orphaned item": ORPHANS.format("items", "seller", column="seller"),
    "orphaned review": ORPHANS.format("reviews", "id", column="item"),
    "orphaned payout": ORPHANS.format("payouts", "id", column="seller"),
    **{
        f"duplicate {name}": f"SELECT {name} + 0 AS value FROM items WHERE seller IN (#)"
        f" GROUP BY value HAVING COUNT({name}) > 1"
        for name in ("id", "code")
    },
    "invoice numbers repeat or have a gap": "SELECT series FROM invoices WHERE series = ?"
    " GROUP BY series HAVING COUNT(DISTINCT number) <> COUNT(*) OR MAX(number) <> COUNT(*)",
}
ALL_CHECKS = INDEX_CHECKS | CONSTRAINT_CHECKS
REPEATED_READ = (
    "SELECT items.*, sale_count FROM items JOIN sellers ON sellers.id = seller"
    " WHERE vendor IN (?, ?, ?) ORDER BY items.id"
)


def draw_statement(template: str, generator: random.Random, keys: Sequence[int]) -> str:
    template = template.replace("#", ",".join(map(str, keys)))
    return re.sub(r"\?", lambda _: str(generator.choice(keys)), template)


class RelationalClient(Client):
    def __init__(self, *arguments: Any):
        super().__init__(*arguments)
        self.violations: list[Violation] = []

    def change_rows(self, generator: random.Random, keys: Sequence[int]) -> None:
        """Runs one autocommit write, or a transaction of several that checks its own view."""
        with self._record(Kind.RELATIONAL, ()) as operation:
            operation.may_deadlock = True
            if generator.random() < 0.4:
                self._write_rows(generator, keys)
                return
            level = self._begin_transaction(generator)
            checks = INDEX_CHECKS if level == "REPEATABLE READ" else ALL_CHECKS
            for _ in range(generator.randint(1, 3)):
                self._write_rows(generator, keys)
                if generator.random() < 0.3:
                    self._run_check(operation, generator.choice(list(checks)), generator, keys)
            self._execute(generator.choice(("COMMIT", "COMMIT", "ROLLBACK")))

    def check_snapshot(self, generator: random.Random, keys: Sequence[int]) -> None:
        with self._record(Kind.RELATIONAL, ()) as operation:
            level = self._begin_transaction(generator)
            operation.may_deadlock = level == "SERIALIZABLE"
            sql = draw_statement(REPEATED_READ, generator, keys)
            expected_rows = self._execute(sql).fetchall()
            self._run_check(operation, generator.choice(list(ALL_CHECKS)), generator, keys)
            rows = self._execute(sql).fetchall()
            # Under SERIALIZABLE, only the commit confirms that the locks were kept.
            if level == "SERIALIZABLE":
                self._execute("COMMIT")
            if level != "READ COMMITTED" and rows != expected_rows:
                detail = f"{level}: {rows}, expected {expected_rows}; {operation}"
                self.violations.append(Violation("non-repeatable read", detail))
            self._execute("COMMIT")

    def issue_invoice(self, generator: random.Random, keys: Sequence[int]) -> None:
        """Only the lock of the series' range keeps two invoices from getting one number."""
        with self._record(Kind.INVOICE, (), is_write=True) as operation:
            operation.may_deadlock = True
            lock = "" if self._begin_transaction(generator) == "SERIALIZABLE" else " FOR UPDATE"
            account, series = generator.choice(keys), generator.choice(keys)
            sql = f"SELECT COUNT(*) + 1 FROM invoices WHERE series = {series}{lock}"
            row = (account, operation.write_id, series, self._execute(sql).fetchone()[0])
            # Some keep their locks across a failover.
            time.sleep(generator.choices((0, 0.7), (50, 1))[0])
            self._write(f"INSERT INTO invoices VALUES {row}", 1, is_commit=False)
            self._execute("COMMIT", is_commit=True)

    def _begin_transaction(self, generator: random.Random) -> str:
        """Returns the isolation level."""
        level = generator.choice(ISOLATION_LEVELS)
        self._execute(f"SET TRANSACTION ISOLATION LEVEL {level}")
        self._execute("BEGIN")
        return level

    def _write_rows(self, generator: random.Random, keys: Sequence[int]) -> None:
        try:
            self._execute(draw_statement(generator.choice(WRITES), generator, keys))
        except pymysql.IntegrityError as error:
            if error.args[0] not in CONSTRAINT_ERRORS:
                raise

    def _run_check(
        self, operation: Operation, check: str, generator: random.Random, keys: Sequence[int]
    ) -> None:
        if rows := self._execute(draw_statement(ALL_CHECKS[check], generator, keys)).fetchall():
            self.violations.append(Violation(check, f"{rows}; {operation}"))
