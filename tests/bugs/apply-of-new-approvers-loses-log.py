"""One `draft apply` that replaces the approvers leaves the cluster without its command log's history.

Promise: the command log is append-only, and `audit --extends` shows that its history is unchanged.
docs/operate/operating.md: `draft apply` makes the cluster what an inventory describes, in steps that wait until each
is safe. A new approver must have fetched the earlier log before the next is replaced.
Trigger: the inventory names four new approvers, as for new hardware. Each is started as soon as its step is in force.
The log is over 10 MB, which a new approver takes 5 s to fetch. A year's takes an hour. Here large amendments make it so.
Expected: the steps wait for the history, or the proposal is refused.
Happens: each step waits only until the new approver votes. `submit` exits 0 within seconds, and the last approver with
the history has a void key. `audit` fails from then on, and `health` says nothing of it.
CONTROL=1: operators submit step by step, and wait as the guide says for one approver.
"""

import os
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from kit import BIN, Cluster, isolate, until, verdict
from kit_operators import draft, enrol, must
from kit_operators_lab import SMALL, said, submit

isolate()

with Cluster(nodes=3, racks=3, ranges=2, **SMALL) as c:
    for _ in range(60):  # A new approver replays a log of up to 64 blocks before it votes.
        c.enact("acknowledge")
    with (entries := c.scratch / "readers.toml").open("w") as file:
        for number in range(3500):
            key = Ed25519PrivateKey.generate().public_key().public_bytes_raw().hex()
            file.write(
                f'[[member]]\nname = "r{number:063}"\nrole = "reader"\nrack = "{"x" * 64}"\nkey = "{key}"\n\n'
            )
    c.enact("add", entries)
    for _ in range(26):
        c.enact("acknowledge")
    head = c.ask("audit", "--export", c.scratch / "log")["head"]
    print("the log has", (c.scratch / "log").stat().st_size, "bytes")

    old, new = c.named(role="approver"), ["a5", "a6", "a7", "a8"]
    blocks = [
        it for it in must(c.cli("charter", "--fetch", "--inventory")).split("\n\n") if '"approver"' not in it
    ]
    blocks += [
        enrol(c, "approver", name, f"control{name[1]}", 7100 + int(name[1])).read_text() for name in new
    ]
    (inventory := c.scratch / "inventory.toml").write_text("\n\n".join(blocks))
    if (drafted := c.cli("draft", "apply", inventory)).returncode:
        assert "approver" in drafted.stderr, drafted.stderr
        verdict(True, f"the draft stops: {drafted.stderr}")
    proposal = draft(c, "apply", inventory)[0]

    if os.environ.get("CONTROL"):
        for step, name in enumerate(new, 1):
            must(submit(c, proposal, "--step", step))
            c.start(name)
            must(c.cli("can-stop", (old + new)[step], "--within", "1m"))
            until(lambda: "holds only" not in said(c.cli("audit")), 60, "the earlier log")
    else:
        submitting = c.spawn([BIN / "countersign", "submit", proposal, "--dir", c.dir, "--within", "90s"])
        is_admitted = lambda name: name in c.cli("charter", "--names", "approver").stdout
        for name in new:
            until(lambda: submitting.poll() is not None or is_admitted(name), 100, f"the step of {name}")
            if is_admitted(name):
                c.start(name)
        print("submit exits", submitting.wait())
    # The old approvers still run.
    for _ in range(5):
        time.sleep(4)
        if not (audit := c.cli("audit", "--extends", head)).returncode:
            break
    print("health:", {line.split()[1] for line in c.cli("health").stdout.splitlines()[1:] if line[0] != " "})
    verdict(not audit.returncode, f"audit: {said(audit)}")
