"""After one crash loop in a node's life, a witness's word no longer fences its old disk, and a vouch loses a
write.

Promise: "a witness that names an unknown start fences the copies concerned and is reported, and
no vouch covers it".
Trigger: n1 is restarted 1,030 times, as systemd does in 86 minutes. It then serves as usual. After that, the
steps of `old-disk-vouched`.
Expected: `disk-old`, and the vouch does not cover it, as with CONTROL=1, which leaves out the loop. Happens:
no alert, the vouch covers the disk, and GET returns the value from before an acknowledged SET.
"""

import os
import shutil
import signal
import time

from kit import Cluster, Err, isolate, now, until, verdict

isolate()
with Cluster(nodes=3, racks=3, ranges=1, dead_after="1h", memory="128MiB") as c:
    r, approvers = c.conn(), c.named(role="approver")
    data, backup = c.processes["n1"]["data_dir"], c.scratch / "backup"
    whole = lambda: c.ask("status")["under_replicated"] == 0
    assert r("SET", "balance", "old") == b"OK"
    page = lambda: b"".join(path.read_bytes() for path in (c.dir / "run" / "n1").rglob("*") if path.is_file())
    for _ in range(0 if os.environ.get("CONTROL") else 1030):
        c.send(["n1"], signal.SIGTERM)
        while c.runs("n1"):
            time.sleep(0.002)
        seen, child = page(), c.start("n1")
        while page() == seen:
            child = child if child.poll() is None else c.start("n1")
            time.sleep(0.002)
        time.sleep(0.02)
    until(whole, 60, "whole")
    time.sleep(3)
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
