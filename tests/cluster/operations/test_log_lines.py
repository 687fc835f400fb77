"""Users' text stays within its line of a node's log."""

import socket
import struct

from tests.cluster.harness import HOST, query, wait_until
from tests.cluster.operations.test_outgoing_tls import MOCK_PORT, SMALL_CLUSTER, exchange_packets

UNREADABLE_LOG_ERROR = b"\xff" + struct.pack("<H", 1236) + b"#HY000purged"


def test_name_starts_no_line_of_the_log(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    with cluster.connect() as connection, socket.create_server((HOST, MOCK_PORT)) as listener:
        query(
            connection,
            "CHANGE REPLICATION SOURCE TO SOURCE_HOST = %s, SOURCE_PORT = %s FOR CHANNEL %s",
            (HOST, MOCK_PORT, "name\n[error] forged"),
        )
        query(connection, "START REPLICA")
        listener.settimeout(60)
        with listener.accept()[0] as source:
            exchange_packets(source, 0, UNREADABLE_LOG_ERROR)
    log_path = cluster.directory / "aggregator-0.log"
    wait_until(lambda: "forged" in log_path.read_text(), "the channel to log its error")
    assert "\n[error] forged" not in log_path.read_text()
