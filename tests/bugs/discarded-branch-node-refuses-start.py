"""Nodes on the discarded side of a fork refuse to start, even after the epoch, if the kept side replaced
operators. They advise emptying their disks.

Promise (docs/trust/command-log.md): in a fork "reads and writes go on", and after an epoch "processes on another
branch take a checkpoint".
Trigger: a2 and a3 certify two branches. On one, which a4, n2 and n3 follow, a limit is changed. On the other,
two operators are replaced. Operators settle it with an epoch on the second. n2, n3 and a4 then start with the
newest charter file.
Expected: they follow the epoch, and the key is served.
What happens: each exits with "the log in the data folder does not fit the charter file ... move the folder
aside and start on an empty one". No key is served, and the advice would empty two of three copies.
CONTROL=1: the kept branch changes a limit too, and no operator.
"""

import signal
import time

from kit import Cluster, isolate, verdict
from kit_forks import fork, replace_operator, settle
from kit_log import CONTROL, alerts, holds_within, log, status
from kit_operators import patiently

isolate()


with Cluster(nodes=3, racks=3, ranges=4, memory="128MiB", dead_after="5m") as c:
    assert c.conn()("SET", "k", "v") == b"OK"
    limit = lambda value: lambda: c.enact("limits", "--repair-bytes-per-s", value)
    replace = lambda: [replace_operator(c, number) for number in (1, 2)]
    discarded = fork(c, limit("50MiB"), limit("60MiB") if CONTROL else replace, ["n2", "n3"])
    side = ["a4", "n2", "n3"]
    for name in side:  # With the file that their hosts had, they run, and the fork is proven.
        argv = c.processes[name]["argv"]
        argv[argv.index("--charter") + 1] = discarded
        c.start(name)
    log(
        "fork reported:",
        holds_within(lambda: any(alert[0] == "fork" for alert in alerts(c)), 15),
        "GET",
        patiently(c, 15, "GET", "k"),
    )
    settle(c)
    time.sleep(8)
    log(
        "after the epoch:",
        [(node["name"], node["log_height"]) for node in status(c)["nodes"]],
        "of",
        status(c)["log_height"],
        "GET",
        patiently(c, 15, "GET", "k"),
    )
    for name in side:  # "Copy it to every host."
        c.stop([name], signal.SIGTERM)
        argv = c.processes[name]["argv"]
        argv[argv.index("--charter") + 1] = c.dir / "charter"
        c.start(name)
    time.sleep(3)
    reply, ended = patiently(c, 15, "GET", "k"), [name for name in side if not c.runs(name)]
    log((c.scratch / "n3.stderr").read_text())
    verdict(reply == b"v" and not ended, f"these refuse to start: {ended}; GET gives {reply!r}")
