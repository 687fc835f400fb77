"""A client of the ledger: counters of stock, and entries that record each change.

In every snapshot, an item's stock and the amounts of its entries sum to 0, and so do the amounts of
a posting. Entries without a write id of a client were there from the start.
"""

from __future__ import annotations

import contextlib
import time
from collections.abc import Iterator, Sequence

import pymysql

from tests.faults.client import Client
from tests.faults.history import DUPLICATE_KEY_ERROR, Kind, Operation, Outcome, Total

NO_ITEM = -1
POSTING_SIZE = 4
POSTING_AMOUNTS = (1, 10, 100, -111)
PAYLOAD_BYTES = 200
TABLES = (
    "stock (id INT PRIMARY KEY, quantity BIGINT NOT NULL)",
    "entries (account INT, position INT, id CHAR(8), item INT NOT NULL, amount INT NOT NULL,"
    " payload TEXT, PRIMARY KEY (account, position, id), SHARD KEY (account))",
)
# The keys are expressions, so that the other statements keep reading the tables.
VIEWS = (
    "lowest_stock AS SELECT id + 0 item, MIN(quantity) quantity FROM {}.stock GROUP BY 1",
    "entry_totals AS SELECT account + 0 owner, SUM(amount) total FROM {}.entries GROUP BY 1",
)


def format_entry(account: int, position: int, write_id: str, item: int, amount: int) -> str:
    return f"({account}, {position}, '{write_id}', {item}, {amount}, '{'x' * PAYLOAD_BYTES}')"


def format_posting(accounts: Sequence[int], position: int, write_id: str) -> str:
    return ",".join(
        format_entry(account, position, write_id, NO_ITEM, amount)
        for account, amount in zip(accounts, POSTING_AMOUNTS, strict=True)
    )


def format_order(item: int, amount: int, suffix: str) -> str:
    change = f"- {amount}" if amount > 0 else f"+ {-amount}"
    condition = f" AND quantity >= {amount}" if amount > 0 else ""
    return f"UPDATE stock SET quantity = quantity {change} WHERE id = {item}{condition}{suffix}"


class LedgerClient(Client):
    def order(
        self,
        item: int,
        account: int,
        amount: int,
        commit: bool = True,
        reads_stock: bool = False,
        suffix: str = "",
    ) -> None:
        """Subtracts `amount`, which is negative for a delivery, unless the stock is smaller.

        `suffix` is a further condition that always holds, and makes the UPDATE another statement.
        """
        with self._record(Kind.ORDER, (item, account), is_write=True) as operation:
            operation.amount = amount
            self._execute("BEGIN")
            sql = format_order(item, amount, suffix)
            operation.is_sold_out = not self._execute(sql).rowcount
            if not operation.is_sold_out:
                if reads_stock:
                    self._read_stock(operation, item, account)
                entry = format_entry(account, 0, operation.write_id, item, amount)
                self._write(f"INSERT INTO entries VALUES {entry}", 1, is_commit=False)
                # Keeps the transaction open while others change the same counter.
                time.sleep(0.003)
            commit = commit and not operation.is_sold_out
            self._execute("COMMIT" if commit else "ROLLBACK", is_commit=commit)
            if not commit:
                operation.outcome = Outcome.NOT_APPLIED

    @contextlib.contextmanager
    def reserve_stock(self, item: int) -> Iterator[None]:
        """Keeps a subtraction open while the body runs. Raises an error if it waits for 2 s."""
        for sql in ("SET innodb_lock_wait_timeout = 2", "BEGIN", format_order(item, 2, "")):
            self._execute(sql)
        yield
        self._execute("ROLLBACK")

    def audit(self, item: int, account: int) -> None:
        """All entries of `item` must be in `account`."""
        with self._record(Kind.AUDIT, (item, account)) as operation:
            self._read_stock(operation, item, account)

    def audit_views(self, item: int, account: int) -> None:
        """Like audit(), through VIEWS."""
        with self._record(Kind.AUDIT, (item, account)) as operation:
            quantity, amount = self._execute(
                f"SELECT quantity, (SELECT total FROM entry_totals WHERE owner = {account})"
                f" FROM lowest_stock WHERE item = {item}"
            ).fetchone()
            operation.stock = (quantity, int(amount or 0))

    def post(self, accounts: Sequence[int], position: int, duplicate: str = "") -> None:
        """With `duplicate`, an entry that exists, the whole statement must fail."""
        with self._record(Kind.POSTING, accounts, is_write=True) as operation:
            rows = format_posting(accounts, position, operation.write_id)
            sql = f"INSERT INTO entries VALUES {rows}{duplicate and ','}{duplicate}"
            try:
                self._write(sql, POSTING_SIZE, is_commit=True)
            except pymysql.IntegrityError as error:
                if not duplicate or error.args[0] != DUPLICATE_KEY_ERROR:
                    raise
                operation.outcome = Outcome.NOT_APPLIED

    def lock_entry(self, account: int) -> None:
        """Locks the entry of `account` that postings use as their duplicate."""
        with self._record(Kind.POSTING, (account,), is_write=True) as operation:
            operation.outcome = Outcome.NOT_APPLIED
            self._execute("BEGIN")
            self._execute(
                f"SELECT amount FROM entries WHERE account = {account} AND position = 0"
                " AND id = '' FOR UPDATE"
            )
            time.sleep(0.005)
            self._execute("ROLLBACK")

    def scan(self, accounts: Sequence[int] = ()) -> None:
        """Aggregates the entries of `accounts`, or all entries."""
        with self._record(Kind.SCAN, accounts) as operation:
            condition = f" WHERE account IN {tuple(accounts)}" if accounts else ""
            sql = f"SELECT SUM(id = ''), SUM(amount), SUM(id <> '') FROM entries{condition}"
            operation.total = Total(*(int(value or 0) for value in self._execute(sql).fetchone()))

    def _read_stock(self, operation: Operation, item: int, account: int) -> None:
        quantity, amount = self._execute(
            f"SELECT quantity, (SELECT SUM(amount) FROM entries WHERE account = {account})"
            f" FROM stock WHERE id = {item}"
        ).fetchone()
        operation.stock = (quantity, int(amount or 0))
