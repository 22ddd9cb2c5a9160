"""One lying node serves an old value and loses an acknowledged write, while an honest node's key is being rotated.

Promise: docs/trust/second-opinions.md: "a liar and any one crash, pause or slow node lose nothing".
Trigger: the drill `forked-range` plays a leader that keeps a write from follower C. Follower B has it, and has told C.
Operators rotate B's key as the guide says: `can-stop`, SIGTERM, `submit`, and a start with the new key.
    VOUCH=1: B is only paused. Operators submit a vouch that they drafted earlier, for a power cut that is over.
Expected: C answers nothing without that write, and the drill passes.
Happens: C takes the amendment for operators giving B up, and forgets what B told it. It confirms the old value, and
then a second increment with the count that the first one had.
CONTROL=1: B is away for as long, and the amendment changes nothing.
"""

import json
import os
import shutil
import signal
import subprocess
import time

from kit import BIN, Cluster, Err, isolate, until, verdict
from kit_operators import draft, fill, must, waits
from kit_operators_lab import submit

isolate()

control, vouches = os.environ.get("CONTROL"), os.environ.get("VOUCH")


def attempt(base_port: int) -> int:
    with Cluster(nodes=3, racks=3, ranges=3, dead_after="10s", memory="128MiB", base_port=base_port) as c:
        nodes, described = c.named(role="node"), c.dir / "cluster.json"
        fill(c.conn(), [("a", 1)])
        # The drill plays the last node, in the range that it leads, and tells the first.
        honest, liar = nodes[0], nodes[-1]
        new_key = c.scratch / "next-key"
        change: tuple[str, ...] = ("rotate", honest, "--to", must(c.cli("key", "new", new_key)).strip())
        if vouches:
            time.sleep(2)
            c.stop(nodes)
            shutil.rmtree(c.dir / "run")
            for node in nodes[1:]:
                c.start(node)
            until(lambda: not c.cli("draft", "vouch").returncode, 30, "the wait for a vouch")
            change = ("vouch",)
        proposal, _ = draft(c, *(("acknowledge",) if control else change))
        if vouches:
            c.start(honest)
            today = {**json.loads(described.read_text()), "processes": [*c.processes.values()]}
            described.write_text(json.dumps(today))
        must(waits(c, 30))
        time.sleep(6)
        must(c.cli("can-stop", honest, "--within", "30s"))
        if vouches and not control:
            # It first waits for a time that it names.
            submitting = c.spawn(
                [BIN / "countersign", "submit", proposal, "--dir", c.dir], stderr=subprocess.PIPE
            )
            assert submitting.stderr
            if (words := submitting.stderr.readline().split())[0] == b"waiting":
                time.sleep(max(0, int(words[1]) - 3.5))

        drill = c.spawn(
            [BIN / "countersign-drill", "forked-range", "--dir", c.dir, "--no-load", "--patience", "20s"],
            stdout=(c.scratch / "drill").open("w"),
            stderr=subprocess.STDOUT,
        )

        def has_begun() -> bool:
            try:
                rows = c.conn(timeout=0.5)("RANGE", "", "")
            except OSError:
                return False
            return not isinstance(rows, Err) and any(b"\0drill-" in key for key in rows[::2])

        try:
            until(has_begun, 20, "the drill's counter")
            time.sleep(0.3)
            assert not c.runs(liar), "the drill plays another node"
            if vouches:
                c.send([honest], signal.SIGSTOP)
                time.sleep(6)
                c.send([honest], signal.SIGCONT)
            else:
                c.stop([honest], signal.SIGTERM)
                is_in_force = not submit(c, proposal).returncode
                time.sleep(2)
                if is_in_force and not control:
                    os.replace(new_key, c.dir / f"keys/{honest}.key")
                c.start(honest)
            drill.wait(90)
        finally:
            # The drill has started that node again.
            for process in json.loads(described.read_text())["processes"]:
                if process["name"] == liar:
                    c.processes[liar] = process
        print(report := (c.scratch / "drill").read_text())
        assert "TOOK EFFECT" in report or "no effect" in report
        return report.count("TOOK EFFECT")


# The lie lasts only seconds, so the amendment can miss it.
# The node that the drill has started may still hold its port after the first attempt.
count = attempt(7000) or attempt(7200)
verdict(not count, f"{count} of the liar's attempts took effect")
