"""Once both nodes that held a disputed row's versions have been replaced, the dispute cannot be listed or
settled: the key is DISPUTED for good.

Promise: `draft settle` ends any dispute. docs/trust/second-opinions.md, Limits: "A disputed version is lost if its
node dies ... `--set` can still put the row right."
Trigger: a dispute opens. Before operators settle it, its two holders are lost, one after the other, and each
is repaired around.
Expected: `disputes` lists it, and `draft settle --range 0 --set VALUE` ends it.
What happens: `disputes` says "no row is in dispute", and the draft fails with "that range has no open
dispute". GET, SET and DEL get DISPUTED, and `health` goes on asking for a settlement.
CONTROL=1: only the altered holder is lost.
"""

import os

from kit import Cluster, isolate, verdict
from kit_operators import draft, enrol, must, open_dispute, patiently, waits

isolate()

with Cluster(nodes=3, racks=3, ranges=1, dead_after="3s", balance_moves_per_minute=0, memory="128MiB") as c:
    reader = ["--key", c.dir / "keys/backup.key"]
    open_dispute(c, "balance", "n2", "n3")
    for new, lost in enumerate(["n3", "n2"] + ["n1"] * (not os.environ.get("CONTROL")), 4):
        c.enact("add", enrol(c, "node", f"n{new}", f"r{new}", 7100 + new))
        c.start(f"n{new}")
        if c.runs(lost):
            c.stop([lost])
        must(waits(c, 30, "--dead", lost))
        must(waits(c, 40))
        c.enact("retire", lost)
    print("disputes:", c.cli("disputes", *reader).stdout.strip())
    try:
        must(
            c.cli(
                "submit",
                draft(c, "settle", "--range", 0, "--set", "EUR-0001000", *reader)[0],
                "--within",
                "20s",
                *reader,
            )
        )
    except RuntimeError as error:
        print(error)
    reply = patiently(c, 5, "GET", "balance")
    print(
        "SET:",
        patiently(c, 0, "SET", "balance", "EUR-0001000"),
        "\nhealth:",
        c.cli("health").stdout.split("\n")[:2],
    )
    verdict(reply == b"EUR-0001000", f"GET gives {reply}")
