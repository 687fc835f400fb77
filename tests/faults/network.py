"""Drops packets between nodes, inside a network namespace that this process creates.

All nodes share the namespace's loopback address. A node runs with its port as its group id, so a
connection is known by the group of the process that opened it and by the port that it leads to.
"""

from __future__ import annotations

from collections.abc import Collection, Iterable

from tests.cluster.harness import run_program
from tests.faults.namespaces import enter_new_namespaces

# Packets are dropped on input, so that the sender sees a loss instead of an error.
RULES = """
flush ruleset
table inet faults {{
  set requests {{ typeof ct mark . tcp dport; }}
  set replies {{ typeof ct mark . tcp sport; }}
  set resets {{ typeof ct mark . tcp dport; }}
  chain output {{
    type filter hook output priority 0;
    ct state new ct mark set meta skgid map {{ {marks} }}
  }}
  chain input {{
    type filter hook input priority 0;
    tcp flags & rst == 0 ct mark . tcp dport @resets reject with tcp reset
    tcp flags & rst == 0 ct mark . tcp sport @resets reject with tcp reset
    ct direction original ct mark . tcp dport @requests drop
    ct direction reply ct mark . tcp sport @replies drop
  }}
}}
"""


class Network:
    """Enters new namespaces first, so that its rules affect nothing else."""

    def __init__(self) -> None:
        enter_new_namespaces()

    def track_nodes(self, ports: Iterable[int]) -> None:
        self._run_nft(RULES.format(marks=", ".join(f"{port} : {port}" for port in ports)))

    def drop(self, links: Collection[tuple[int, int]]) -> None:
        """Drops all packets from the first to the second node of each link, named by port."""
        requests = ", ".join(f"{sender} . {receiver}" for sender, receiver in links)
        replies = ", ".join(f"{receiver} . {sender}" for sender, receiver in links)
        self._run_nft(
            f"add element inet faults requests {{ {requests} }}\n"
            f"add element inet faults replies {{ {replies} }}\n"
        )

    def reset(self, links: Collection[tuple[int, int]]) -> None:
        """Resets all connections from the first to the second node of each link."""
        elements = ", ".join(f"{opener} . {acceptor}" for opener, acceptor in links)
        self._run_nft(f"add element inet faults resets {{ {elements} }}")

    def heal(self) -> None:
        sets = ("requests", "replies", "resets")
        self._run_nft("".join(f"flush set inet faults {name}\n" for name in sets))

    @staticmethod
    def _run_nft(script: str) -> None:
        run_program("nft", "-f", "-", input=script)
