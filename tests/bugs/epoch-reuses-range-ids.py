"""An epoch that leaves splits behind makes the log give out their range ids again, and saved keys vanish.

Promise: an epoch "loses no write"; a range that the map does not catch up with "keeps its data and gives no
wrong answer" (docs/trust/command-log.md).

Trigger, with honest members only. Two approvers go down, and operators draft and sign an epoch as the guide
says. Before it is submitted the two come back, so the log goes on, and ranges split (here by `draft split`;
splits by size do the same). Operators submit the epoch, which is taken without a word. Later another range
splits. With STALE=1 nothing comes back: a1 is down while the ranges split, a power cut then takes the other
three approvers for good, and operators sign the epoch on a1's log, the only one left.

Expected: every key still has its value.
What happens: the new split gets the id of a range from the void branch. Every node drops that range and,
after `delete_after` (here 1 s), erases its rows. Its keys read as nil, RANGE and DBSIZE leave them out, and
`status` calls every range whole.

CONTROL=1 drafts the epoch after the splits (with STALE=1: lets a1 catch up before the power cut). Operators
confirm with `--allow discard` that the epoch discards orders, so that it takes effect as it was signed.
"""

import os
import tempfile
import time
from pathlib import Path
from typing import Any

from kit import Cluster, isolate, until, verdict
from kit_log import CONTROL, enrol_approver, holds_within, log, must, prepare, status

isolate()

STALE = bool(os.environ.get("STALE"))
with tempfile.NamedTemporaryFile("w") as splits:
    print("m", file=splits, flush=True)
    with Cluster(nodes=3, racks=3, split_keys=splits.name, memory="256MiB", delete_after="1s") as c:
        want = {f"{letter}{i}": f"value-{letter}{i}".encode() for letter in "abdfhnqz" for i in range(3)}
        client = c.conn()
        assert all(client("SET", key, value) == b"OK" for key, value in want.items())

        def split(key: str) -> None:
            c.enact("split", key)
            until(
                lambda: c.ask("locate", key)["range"] != c.ask("locate", chr(ord(key) - 1) + "9")["range"],
                20,
                f"the split at {key}",
            )
            time.sleep(1)

        def epoch(lost: list[str]) -> tuple[list[str], Path]:
            new = [f"a{5 + i}" for i in range(len(lost))]
            return new, prepare(
                c,
                "epoch",
                "--retire",
                *lost,
                "--add",
                *[enrol_approver(c, name) for name in new],
                allow=["discard"],
            )

        def unread() -> Any:
            got = dict(zip(want, c.conn().pipe([("GET", key) for key in want])))
            return {key: value for key, value in got.items() if value != want[key]}

        until(lambda: status(c).get("log_height"), 20, "a first block")
        if STALE:
            c.stop(["a1"])
            for key in "dbf":
                split(key)
            if CONTROL:
                c.start("a1")
                time.sleep(4)
            left = [*c.named(role="node"), "c1", "c2", "router1"]
            c.stop([*left, "a2", "a3", "a4"])
            for name in left + ([] if CONTROL else ["a1"]):
                c.start(name)
            time.sleep(6)
            new, proposal = epoch(["a2", "a3", "a4"])
        else:
            c.stop(["a3", "a4"])
            if not CONTROL:
                new, proposal = epoch(["a3", "a4"])
            c.start("a3")
            c.start("a4")
            time.sleep(2)
            for key in "dbf":
                split(key)
            if CONTROL:
                c.stop(["a3", "a4"])
                time.sleep(1)
                new, proposal = epoch(["a3", "a4"])
        assert not unread()
        submitted = c.cli("submit", proposal, "--allow", "discard")
        log("submit:", submitted.returncode, (submitted.stdout + submitted.stderr).splitlines()[0])
        must(submitted)
        c.stop([name for name in ("a3", "a4") if c.runs(name)])
        for name in new:
            c.start(name)
        until(lambda: status(c).get("charter") == 1 and status(c).get("fresh"), 30, "the epoch's block")
        time.sleep(8)
        log("keys without their value after the epoch:", unread())
        split("q")
        time.sleep(5)
        holds_within(lambda: not unread(), 15)
        time.sleep(5)
        bad, state = unread(), status(c)
        log("after one more split, of another range:", bad)
        log(
            "DBSIZE",
            c.conn()("DBSIZE"),
            "of",
            len(want),
            {
                name: state[name]
                for name in ("ranges", "under_replicated", "without_majority", "ranges_failing")
            },
        )
        verdict(not bad, f"{len(bad)} of {len(want)} saved keys have lost their value")
