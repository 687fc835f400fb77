"""Scenarios with faults of a node's environment: DNS, the kernel, descriptors and clients."""

from __future__ import annotations

import contextlib
import ctypes
import resource
import socket
import struct
import time
from functools import partial

import pymysql

from tests.cluster.harness import HOST, query
from tests.faults.experiment import Experiment
from tests.faults.injection import hold_fault, make_master
from tests.faults.kernel_features import deny_kernel_feature, limit_descriptors
from tests.faults.mock_resolver import use_mock_resolver

SO_ATTACH_FILTER = 26
BPF_RETURN = 6
# The server's 30 s, and the period of its check.
VANISHED_CLIENT_TIMEOUT_SECONDS = 40


def time_out_name_lookups(run: Experiment) -> None:
    """A leaf listens on the second address of its name. The name disappears when it dies."""
    cluster, (leaf, partner) = run.cluster, run.choose_pair()
    with use_mock_resolver(cluster) as hosts_path:
        hosts_path.write_text(f"::1 leaf.test\n{HOST} leaf.test\n")
        address = cluster.get_node(leaf)["address"].replace(HOST, "leaf.test")
        cluster.relaunch_node(leaf, [f"--advertise={address}"])
        # The leaf has dialed the running aggregators itself, so only a new one needs its name.
        cluster.relaunch_node(cluster.aggregators[0])
        cluster.wait_until_healthy()
        key = min(run.find_keys([leaf]))
        with run.record([leaf, partner]):
            client = run.create_client(run.healthy_aggregators[0])
            client.read([key])
            if client.operations[-1].error_code or key not in run.find_keys([leaf]):
                run.report("second address not used", str(client.operations[-1]))
            hosts_path.write_text("")
            cluster.kill_nodes([leaf])
            hold_fault(run, 4)
            run.run_sql(f"CREATE TABLE {run.database}.later (id INT)")
            cluster.start_node(leaf)


def run_without_io_uring(run: Experiment) -> None:
    """The leaf serves its pair alone."""
    cluster, (leaf, partner) = run.cluster, run.choose_pair()
    cluster.relaunch_node(leaf, prepare=partial(deny_kernel_feature, "io_uring"))
    cluster.wait_until_healthy()
    with run.record([leaf, partner]):
        cluster.kill_nodes([partner])
        hold_fault(run, 1)
        cluster.start_node(partner)


def exhaust_descriptors(run: Experiment) -> None:
    """The master must commit a failover while idle connections fill all of its ports."""
    cluster, (leaf, partner) = run.cluster, run.choose_pair()
    master = cluster.wait_for_master()
    node = cluster.get_node(master)
    ports = [node["mysql_port"], int(node["address"].rpartition(":")[2]), node["http_port"]]
    descriptor_limit = 256 + 4 * len(cluster.nodes)
    cluster.relaunch_node(master, prepare=partial(limit_descriptors, descriptor_limit))
    cluster.wait_until_healthy()
    make_master(cluster, master)
    limit_descriptors(resource.getrlimit(resource.RLIMIT_NOFILE)[1])
    with run.record([leaf, partner], [master]), contextlib.ExitStack() as stack:
        for port in ports * descriptor_limit:
            stack.enter_context(socket.create_connection((HOST, port)))
        cluster.kill_nodes([leaf])
        hold_fault(run, 1)
        cluster.start_node(leaf)
    cluster.relaunch_node(master)
    cluster.wait_until_healthy()


def drop_incoming_packets(connection: pymysql.Connection) -> None:
    instruction = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN, 0, 0, 0))
    program = struct.pack("HP", 1, ctypes.addressof(instruction))
    connection._sock.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)


def lose_clients(run: Experiment) -> None:
    """Two clients vanish with row locks: one while idle, one before it has received an answer."""
    table = f"{run.database}.locked_rows"
    with run.record(), contextlib.ExitStack() as stack:
        waiter, *clients = (stack.enter_context(run.cluster.connect()) for _ in range(3))
        query(waiter, f"CREATE TABLE {table} (id INT PRIMARY KEY)")
        for row_id, client in enumerate(clients):
            query(client, "BEGIN")
            query(client, f"INSERT INTO {table} VALUES ({row_id})")
        clients[1]._execute_command(pymysql.constants.COMMAND.COM_QUERY, "SELECT SLEEP(1)")
        time.sleep(0.5)
        for client in clients:
            drop_incoming_packets(client)
        start_time = time.monotonic()
        query(waiter, f"SET innodb_lock_wait_timeout = {VANISHED_CLIENT_TIMEOUT_SECONDS}")
        query(waiter, f"INSERT INTO {table} VALUES (0), (1)")
        run.result.figures["lock_wait_s"] = time.monotonic() - start_time
