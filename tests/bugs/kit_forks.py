"""A true fork of the command log, and changes of operators."""

import re
import shutil
import signal
import time
from typing import Any

from kit import Cluster, until
from kit_log import enrol_approver, must, prepare, status


def replace_operator(c: Cluster, number: int) -> Any:
    """Replaces an operator. The successor's key takes the old one's file."""
    key = c.scratch / f"new{number}.key"
    public = re.findall(r'key = "(.*?)"', must(c.cli("enrol", "operator", f"new{number}", "--key", key)))[0]
    c.enact("operators", "--add", f"new{number}={public}", "--remove", f"operator{number}")
    shutil.copy(key, c.dir / f"keys/operator{number}.key")


def fork(c: Cluster, on_discarded: Any, on_kept: Any, nodes: Any) -> Any:
    """a2 and a3 certify two branches: one with a4 and `nodes`, and then one with a1 and all the rest. Returns the first one's charter file."""
    until(lambda: status(c).get("log_height"), 20, "a first block")
    time.sleep(2)
    first = shutil.copy(c.dir / "charter", c.scratch / "first")
    c.stop(list(c.processes), signal.SIGTERM)
    for name in ("a2", "a3"):
        shutil.copytree(c.dir / "data" / name, c.scratch / f"twin-{name}")

    def run(names: Any, change: Any) -> Any:
        for name in names:
            c.start(name)
        until(lambda: status(c).get("fresh"), 30, "a quorum")
        change()
        time.sleep(3)

    run(["a2", "a3", "a4", *nodes], on_discarded)
    discarded = shutil.copy(c.dir / "charter", c.scratch / "discarded")
    c.stop(["a2", "a3", "a4", *nodes], signal.SIGTERM)
    shutil.copy(first, c.dir / "charter")
    for own in (c.dir / "keys").glob("a[23].key.charter"):
        own.unlink()
    for name in ("a2", "a3"):
        shutil.rmtree(c.dir / "data" / name)
        shutil.copytree(c.scratch / f"twin-{name}", c.dir / "data" / name)
    run([name for name in c.processes if name not in ("a4", *nodes)], on_kept)
    return discarded


def settle(c: Cluster) -> Any:
    new, allow = ["a5", "a6"], ["undo", "discard", "silent"]
    proposal = prepare(
        c,
        "epoch",
        "--retire",
        "a2",
        "a3",
        "--add",
        *[enrol_approver(c, name) for name in new],
        "--branch",
        "a1",
        allow=allow,
    )
    options = [f"--allow={slip}" for slip in allow] if "--allow" in c.cli("submit", "--help").stdout else []
    must(c.cli("submit", proposal, *options))
    for name in new:
        c.start(name)
    until(lambda: status(c).get("fresh") and not status(c).get("forked"), 30, "the epoch's block")
