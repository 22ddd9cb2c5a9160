"""What the scripts about a range's state machine share."""

import contextlib
import signal
import tempfile
import time
from collections.abc import Iterator
from typing import Any

from kit import Cluster, Conn, until
from kit_tables import alter

DIFFER = ("answers-differ", "copy-diverged", "copies-disputed")


@contextlib.contextmanager
def divided(*bounds: str, **flags: Any) -> Iterator[Cluster]:
    """A cluster with a range starting at each of these keys, in which nothing moves for balance."""
    with tempfile.NamedTemporaryFile("w") as keys:
        keys.write("".join(f"{bound}\n" for bound in bounds))
        keys.flush()
        usual: dict[str, Any] = {
            "nodes": 3,
            "racks": 3,
            "dead_after": "10m",
            "memory": "128MiB",
            "balance_moves_per_minute": 0,
        }
        with Cluster(split_keys=keys.name, **(usual | flags)) as cluster:
            yield cluster


def purger(c: Cluster) -> Conn:
    """Adds a user who may send DELRANGE, and logs in."""
    add = ("add", "purger", "--delete-spans", "--password-stdin")
    c.cli("user", "--users", c.dir / "users.toml", *add, input="p" * 24, check=True)
    c.send(c.named(role="router"), signal.SIGHUP)
    time.sleep(0.7)
    return Conn(c.routers[0], "purger", "p" * 24)


def whole(c: Cluster, seconds: float = 30) -> None:
    time.sleep(3.5)
    until(lambda: c.ask("status")["under_replicated"] == 0, seconds, "whole ranges")


def alter_row(c: Cluster, node: str, old: bytes, new: bytes) -> None:
    """Stops the node cleanly, changes these bytes in one of its tables under a valid checksum, and starts it."""
    c.stop([node], signal.SIGTERM)
    alter(c.processes[node]["data_dir"] + "/store", old, new)
    c.start(node)


def differences(c: Cluster) -> list[tuple[str, str]]:
    return sorted(
        {(alert["kind"], alert["culprit"] or "") for alert in c.ask("alerts") if alert["kind"] in DIFFER}
    )
