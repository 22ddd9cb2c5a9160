"""One proposal with new keys for revoked routers or nodes is never submitted, because those very processes are down.

Promise: docs/operate/operating.md: after `draft revoke`, "give it a new key", and one proposal holds many new keys.
Trigger: both routers' keys are stolen and revoked. Operators sign one `draft rotate --keys` for both.
    KIND=node: two nodes of a range instead.
Expected: step 1 takes effect, since it cuts off no process that still has a key. It did at e1d06905.
Happens: it waits until the cluster can spare a process that is cut off already, and says to start the processes with keys
that only this proposal can put in force. The outage goes on. The message does not name `--allow outage`, which gets past.
CONTROL=1: each key has a proposal of its own.
"""

import os

from kit import Cluster, isolate, verdict
from kit_operators import draft, must, patiently
from kit_operators_lab import said, submit

isolate()

role = os.environ.get("KIND", "router")
with Cluster(nodes=3, racks=3, ranges=2, routers=2, memory="128MiB") as c:
    names = c.named(role=role)[:2]
    c.enact("revoke", *names, allow=["majority"])
    c.stop([name for name in names if c.runs(name)])
    keys = {name: must(c.cli("key", "new", c.scratch / name)).strip() for name in names}
    (listed := c.scratch / "keys.txt").write_text("".join(f"{name} {key}\n" for name, key in keys.items()))
    proposal, _ = draft(c, "rotate", "--keys", listed, allow=["majority"])
    for step, name in enumerate(names, 1):
        if os.environ.get("CONTROL"):
            c.enact("rotate", name, "--to", keys[name], allow=["majority"])
        elif (
            done := submit(
                c, proposal, "--step", step, "--within", "15s", allow=os.environ.get("ALLOW", "").split()
            )
        ).returncode:
            verdict(False, said(done))
        (c.scratch / name).replace(c.dir / f"keys/{name}.key")
        c.start(name)
    reply = patiently(c, 15, "SET", "key", 1)
    verdict(reply == b"OK", f"SET gives {reply}")
