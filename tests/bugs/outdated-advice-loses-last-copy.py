"""The slip `outdated` advises giving up a node that has another range's only copy, and following it loses that range.

Promise: docs/operate/operating.md: a rebuild "makes a new range from the best surviving copy of each range".
Trigger: nodes X and P die. One range of X is repaired without it, and another, which has both, cannot be. The other
nodes are lost, and X is started again, so that the first range's repair to X is open.
Expected: the advice keeps X's good copy, or says that X has one.
Happens: the slip stops the whole rebuild with "stop it ... and name it as lost too". The good range then begins empty.
CONTROL=1: operators give `--allow outdated` instead.
"""

import itertools
import time

from kit import Cluster, isolate, until, verdict
from kit_log import CONTROL
from kit_operators import draft, enrol, fill, must, patiently, waits

isolate()
with Cluster(nodes=5, racks=5, ranges=2, dead_after="5s", memory="128MiB", balance_moves_per_minute=0) as c:
    voters = lambda key: set(c.ask("locate", key)["voters"])

    def await_deaths(*names: str) -> None:
        if waits(c, 7, "--dead", *names).returncode:
            c.enact("waiver", *names)
        must(waits(c, 30, "--dead", *names))

    fill(c.conn(), [("a", 70), ("z", 70)])
    good, stale = next(pair for pair in itertools.permutations("az") if voters(pair[0]) - voters(pair[1]))
    x, p = min(voters(good) & voters(stale)), min(voters(good) - voters(stale))
    time.sleep(1)
    c.stop([x, p])
    await_deaths(x, p)
    until(lambda: x not in voters(stale), 30, "the repair")
    first, *rest = sorted(voters(stale))
    c.stop([first])
    await_deaths(first)
    c.stop(rest)
    c.start(x)
    until(lambda: c.ask("locate", stale)["moving_to"] == x, 20, "a repair to X")
    lost = [p, first, *rest]
    await_deaths(*lost)
    new = ["m0", "m1", "m2"]
    c.enact("add", *(enrol(c, "node", name, f"new{i}", 7100 + i) for i, name in enumerate(new)))
    for name in new:
        c.start(name)
    time.sleep(3)

    advice = c.cli("draft", "rebuild", *lost, "--allow", "empty")
    print(f"X is {x}.", advice.stdout[advice.stdout.index("LIKELY SLIP") :], advice.stderr)
    allow = ["empty", "outdated"]
    if "name it as lost too" in advice.stderr and not CONTROL:
        c.stop([x])
        await_deaths(x)
        lost, allow = [*lost, x], ["empty"]
    proposal, said = draft(c, "rebuild", *lost, allow=allow)
    print(said[said.index("LIKELY SLIP") :])
    must(c.cli("submit", proposal, *(word for name in allow for word in ("--allow", name))))
    reply = patiently(c, 30, "GET", good)
    verdict(reply == b"70", f"the key of which X had a good copy gives {reply!r}")
