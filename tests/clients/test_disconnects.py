"""Clients that vanish at arbitrary moments leave nothing behind."""

import random
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from pymysql.constants import CLIENT

from tests.cluster.harness import query, wait_until

ROW_COUNT = 200
STATEMENTS = [
    "UPDATE items SET stock = stock + 1",
    "SELECT * FROM items ORDER BY id DESC FOR UPDATE",
    "SELECT a.id, REPEAT('x', 1000) FROM items a, items b",
    "DELETE FROM items WHERE id = 7; DO SLEEP(60)",
    "SHOW PROCESSLIST",
    "LOAD DATA LOCAL INFILE 'file' REPLACE INTO TABLE items",
]


def frame_message(sequence, message):
    return struct.pack("<I", len(message) | sequence << 24) + message


def abandon_transactions(cluster, database, seed):
    generator = random.Random(seed)
    multi_statements_flag = 1 << 16
    for _ in range(25):
        client = cluster.connect(
            seed % 3, database=database, local_infile=True, client_flag=multi_statements_flag
        )
        client.begin()
        statement = generator.choice(STATEMENTS)
        request = frame_message(0, b"\x03" + statement.encode())
        if statement.startswith("LOAD"):
            request += frame_message(2, b"1\t5\n" * 1000)
        client._sock.sendall(request[: generator.choice([len(request)] * 3 + [10])])
        time.sleep(generator.random() / 100)
        client._sock.shutdown(socket.SHUT_RDWR)
        client._force_close()


def test_abandoned_transactions_roll_back(cluster, database, connection):
    query(connection, "CREATE TABLE items (id INT PRIMARY KEY, stock INT)")
    connection.cursor().executemany("INSERT INTO items VALUES (%s, 0)", range(ROW_COUNT))
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda seed: abandon_transactions(cluster, database, seed), range(6)))
    count_sessions = f"SELECT COUNT(*) FROM information_schema.processlist WHERE db = '{database}'"
    wait_until(lambda: query(connection, count_sessions) == [(1,)], "the sessions to end", 20)
    rows = query(connection, "SELECT id, stock FROM items ORDER BY id FOR UPDATE")
    assert rows == [(index, 0) for index in range(ROW_COUNT)]


def test_interactive_client_gets_its_own_idle_timeout(cluster, connection):
    query(connection, "SET GLOBAL interactive_timeout = 7200")
    try:
        for flag, expected in ((CLIENT.INTERACTIVE, 7200), (0, 28800)):
            with cluster.connect(client_flag=flag) as client:
                assert query(client, "SELECT @@wait_timeout") == [(expected,)]
    finally:
        query(connection, "SET GLOBAL interactive_timeout = DEFAULT")
