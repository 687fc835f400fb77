"""The record of what the clients sent and got back.

Each account is a row with a balance and a list of write ids. Every write appends its unique id, so
an account's final list is the order in which its writes took effect, and a read is a prefix of it.
"""

from __future__ import annotations

import enum
import zlib
from dataclasses import dataclass, field

WRITE_ID_LENGTH = 8
DUPLICATE_KEY_ERROR = 1062
SHUTDOWN_ERROR = 1053
OUTCOME_UNKNOWN_ERROR = 1180
TABLE_CHANGED_ERROR = 1412
CONNECTION_ERROR = 2013
WRONG_ROW_COUNT_ERROR = -1


class Kind(enum.StrEnum):
    APPEND = "append"  # One autocommit UPDATE of one account.
    TRANSFER = "transfer"  # Updates two accounts, in a transaction or in one statement.
    INSERT = "insert"  # One autocommit INSERT of a payment, in the partition of an account.
    READ = "read"  # Reads one or more accounts, which must be one snapshot.
    TOTAL = "total"  # Aggregates all accounts.
    ORDER = "order"  # Subtracts from an item's stock and inserts an entry, in one transaction.
    POSTING = "posting"  # One autocommit INSERT of entries in several partitions.
    AUDIT = "audit"  # Reads an item's stock together with its entries.
    SCAN = "scan"  # Aggregates the entries of some or all accounts.
    RELATIONAL = "relational"  # Reads or changes tables with indexes and foreign keys.
    INVOICE = "invoice"  # Inserts an invoice with the next number of its series.


class Outcome(enum.StrEnum):
    OK = "ok"
    NOT_APPLIED = "not applied"
    UNKNOWN = "unknown"


@dataclass(frozen=True, slots=True)
class Observation:
    """An account's list as a read returned it. `tail` is its last ids, for diagnosis."""

    key: int
    write_count: int
    checksum: int
    tail: str

    @staticmethod
    def from_list(key: int, write_ids: str) -> Observation:
        return Observation(
            key,
            len(write_ids) // WRITE_ID_LENGTH,
            zlib.crc32(write_ids.encode()),
            write_ids[-3 * WRITE_ID_LENGTH :],
        )


@dataclass(frozen=True, slots=True)
class Total:
    row_count: int
    balance: int
    write_count: int


@dataclass(slots=True)
class Operation:
    """One request, or one transaction. The times are those of the machine's monotonic clock."""

    kind: Kind
    keys: tuple[int, ...]
    aggregator: str
    start: float
    end: float = 0
    outcome: Outcome = Outcome.OK
    write_id: str = ""
    error_code: int = 0
    error_message: str = ""
    observations: tuple[Observation, ...] = ()
    total: Total | None = None
    is_repeatable_read: bool = False
    # It takes or upgrades locks in no fixed order, over several statements. In a deadlock of the
    # other operations, a single statement is the victim and runs again without an error.
    may_deadlock: bool = False
    # Of an order: what it subtracts, and whether the stock sufficed.
    amount: int = 0
    is_sold_out: bool = False
    # Of an audit, or of an order that reads its own change: the stock, and the sum of its entries.
    stock: tuple[int, int] | None = None


@dataclass
class FinalState:
    """The tables after all faults have ended and all clients have stopped."""

    lists: dict[int, str]
    payment_ids: list[str] = field(default_factory=list)
    payment_serials: list[int] = field(default_factory=list)


@dataclass(frozen=True)
class Violation:
    """`is_safety` is false if a machine that is too slow can cause the violation by itself."""

    check: str
    detail: str
    is_safety: bool = True


def split_write_ids(write_ids: str) -> list[str]:
    return [
        write_ids[offset : offset + WRITE_ID_LENGTH]
        for offset in range(0, len(write_ids), WRITE_ID_LENGTH)
    ]
