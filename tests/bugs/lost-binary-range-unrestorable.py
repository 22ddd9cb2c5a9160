"""A lost range whose bounds are binary keys cannot be restored, and the bounds as the tools print them restore other keys.

Promise: a range that has lost every copy begins again empty "so that you can restore" its keys (docs/operate/operating.md).
Binary keys and split keys are supported.
Trigger: keys are `id:` and a big-endian number, so the range's bounds hold a zero byte. `--start` and `--end` take only raw
bytes, and an argument cannot hold a zero. The `\\xNN` spelling of `review --json` and `status` is taken literally.
CONTROL=1: the numbers are written in digits.
"""

import json
import os
import struct
import tempfile

from kit import Cluster, isolate, verdict
from kit_operators import draft, fill, must, patiently, waits

isolate()
key = lambda i: b"id:%04d" % i if os.environ.get("CONTROL") else b"id:" + struct.pack(">I", i)
with tempfile.NamedTemporaryFile("w") as splits:
    print(
        "countersign split keys in hexadecimal",
        *[key(i).hex() for i in range(100, 800, 100)],
        sep="\n",
        file=splits,
    )
    splits.flush()
    with Cluster(nodes=7, racks=7, split_keys=splits.name, memory="128MiB", balance_moves_per_minute=0) as c:
        fill(c.conn(), [(key(i), i) for i in range(800)])
        digest = c.ask("backup", "create", "--to", c.scratch / "backup")["digest"]
        lost = c.ask("locate", "id:~")["voters"]
        c.stop(lost)
        c.enact("waiver", *lost)
        must(waits(c, 40, "--dead", *lost))
        proposal, _ = draft(c, "rebuild", *lost, allow=["empty"])
        review = json.loads(c.cli("review", proposal, "--charter", c.dir / "charter", "--json").stdout)
        must(c.cli("submit", proposal, "--allow", "empty"))
        must(waits(c, 60))
        missing = lambda: sum(patiently(c, 10, "GET", key(i)) is None for i in range(800))
        print("missing:", missing())
        for span in (it["span"] for it in review["rebuilt"]):
            bounds = ["--escaped", "--start", span["start"], *(["--end", span["end"]] if span["end"] else [])]
            done = c.cli("restore", "--from", c.scratch / "backup", "--digest", digest, *bounds)
            print(*bounds, "->", done.returncode, (done.stdout.splitlines() or [done.stderr.strip()])[0])
        verdict(not (left := missing()), f"{left} keys are still missing")
