"""After a fork, a charter file that saw the discarded amendment keeps it for good. Once operators change,
`audit --verify` calls a true export a violation.

Promise: `audit` reports violations of the log, and exports go on verifying.
Trigger: each side of a fork has a charter 1. The operators' file has the one that the epoch then discards.
Later two operators are replaced.
Expected: an export of the kept branch, from before the epoch, verifies with the newest file, as it did until
then.
What happens: "VIOLATION: this is not the log of the charter file", exit 1, also after `charter --fetch`.
CONTROL=1: the operators' file has the kept charter 1.
"""

import shutil

from kit import Cluster, isolate, until, verdict
from kit_forks import fork, replace_operator, settle
from kit_log import CONTROL, alerts, must

isolate()


with Cluster(nodes=3, racks=3, ranges=4, memory="128MiB", dead_after="5m") as c:
    limit = lambda value: lambda: c.enact("limits", "--repair-bytes-per-s", value)
    discarded = fork(c, limit("50MiB"), limit("60MiB"), ["n3"])
    must(c.cli("audit", "--export", c.scratch / "export"))
    c.start("a4")
    c.start("n3")
    until(lambda: any(alert[0] == "fork" for alert in alerts(c)), 20, "the fork")
    if not CONTROL:
        shutil.copy(discarded, c.dir / "charter")
    settle(c)
    must(c.cli("audit", "--verify", c.scratch / "export"))
    for number in (1, 2):
        replace_operator(c, number)
    must(c.cli("charter", "--fetch"))
    done = c.cli("audit", "--verify", c.scratch / "export")
    verdict(done.returncode == 0, done.stdout + done.stderr)
