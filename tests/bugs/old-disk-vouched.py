"""A disk put back from a backup is found old (`disk-old`), and `draft vouch` never covers it.

Trigger: a node is stopped and backed up, and started again while the approvers are down, which is allowed. Its
fellow voters record that start. It acknowledges writes, and is later put back from the backup, with one voter
down.
Expected (docs/outages.md): a witness names a start that the disk does not know, so the node reports
`disk-old` and waits for every voter, whatever operators sign. CONTROL=1 keeps the approvers up, and that is
what happens. Happens: the witness's answer only withholds the proof. `status` shows WAITING, `health` advises
a vouch, no alert says that the disk is old, the vouch covers it, and GET returns the value from before an
acknowledged SET.
"""

import os
import shutil
import signal
import time

from kit import Cluster, Err, isolate, now, until, verdict

isolate()
with Cluster(nodes=3, racks=3, ranges=1, dead_after="60s") as c:
    r, approvers = c.conn(), [] if os.environ.get("CONTROL") else c.named(role="approver")
    data, backup = c.processes["n1"]["data_dir"], c.scratch / "backup"
    whole = lambda: c.ask("status")["under_replicated"] == 0
    assert r("SET", "balance", "old") == b"OK"
    time.sleep(1)
    c.stop(approvers, signal.SIGTERM)
    c.stop(["n1"], signal.SIGTERM)
    shutil.copytree(data, backup, ignore=shutil.ignore_patterns("reserve*"))
    c.start("n1")
    time.sleep(3)
    c.stop(["n2"], signal.SIGTERM)
    until(lambda: r("SET", "balance", "new") == b"OK", 20, "a write on n1 and n3")
    time.sleep(2)
    c.stop(["n1", "n3"])  # n1's machine is lost and is restored from its backup. n3 stays dark.
    shutil.rmtree(data)
    shutil.rmtree(c.dir / "run" / "n1", ignore_errors=True)
    shutil.copytree(backup, data)
    for name in [*approvers, "n2", "n1"]:
        c.start(name)
    time.sleep(6)
    kinds = lambda: sorted({alert["kind"] for alert in c.ask("alerts")})
    is_reported = "disk-old" in kinds()
    print("alerts:", kinds(), "\n" + c.cli("health").stdout)
    print("before a vouch: GET ->", r("GET", "balance"))
    until(
        lambda: "just started" not in c.cli("draft", "vouch", "--out", c.scratch / f"trial{now()}").stderr,
        60,
        "the approvers",
    )
    try:
        c.enact("vouch")
    except RuntimeError as error:
        print("vouch:", error)
    start, reply = now(), Err()
    while isinstance(reply, Err) and now() - start < 10:
        reply = r("GET", "balance")
    c.start("n3")
    until(lambda: not isinstance(r("GET", "balance"), Err) and whole(), 60, "whole again")
    final = r("GET", "balance")
    verdict(
        is_reported and reply != b"old" and final == b"new",
        f"disk-old reported: {is_reported}; acknowledged 'new'; after the vouch read {reply!r}, and with n3 back {final!r}; alerts {kinds()}",
    )
