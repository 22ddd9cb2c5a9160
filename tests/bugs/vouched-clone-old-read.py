"""Two processes with one key lose nothing and give no old value, also after `draft vouch` for a disk that lost nothing.

Trigger: the leader, a follower and a router are cut off from the rest. The follower's disk is cloned, with all
that it has written, and started at a new address beside the third voter. `status` asks for `draft vouch`, and
operators sign. A client writes a new value through the other router.
Expected: the cut-off router gives an error.
There are five nodes, since two that are most of the cluster serve on, as the threat model says.
CONTROL=1 signs nothing, and then only the cut-off side serves.
"""

import os
import shutil
import signal
import time

from kit import Cluster, Err, isolate, now, until, verdict

isolate()

with Cluster(nodes=5, racks=5, ranges=1, routers=2, dead_after="10m", memory="128MiB") as c:
    c.prepare_cuts(c.named(role="node") + c.named(role="router") + c.named(role="approver"))
    near, far = c.conn(0), c.conn(1)
    until(lambda: near("SET", "balance", "old") == b"OK" and far("GET", "balance") == b"old", 20, "service")
    time.sleep(3)
    [leader] = [node["name"] for node in c.ask("status")["nodes"] if node["leaders"]]
    cloned, third = [name for name in c.ask("locate", "balance")["voters"] if name != leader]
    argv = [
        word.replace(f"/data/{cloned}", "/data/clone")
        .replace(f"/run/{cloned}", "/run/clone")
        .replace(f"/{cloned}.log", "/clone.log")
        for word in c.processes[cloned]["argv"]
    ]
    argv[argv.index("--listen") + 1] = "127.0.0.1:7100"
    c.processes["clone"] = dict(
        c.processes[cloned], name="clone", argv=argv, address="127.0.0.1:7100", gid=5999
    )
    cut_off = [leader, cloned, c.named(role="router")[1]]
    c.cut(*[(a, b) for a in cut_off for b in c.processes if b not in cut_off])
    time.sleep(3)
    c.send([cloned], signal.SIGSTOP)
    shutil.copytree(c.processes[cloned]["data_dir"], c.dir / "data" / "clone")
    c.send([cloned], signal.SIGCONT)
    c.enact("edit", cloned, "--address", "127.0.0.1:7100")
    c.start("clone", group=5999)
    until(lambda: "WAITING" in c.cli("status").stdout, 30, "the wait")
    print(*[line for line in c.cli("status").stdout.splitlines() if "WAITING" in line], sep="\n")
    if not os.environ.get("CONTROL"):
        c.enact("vouch")
    start = now()
    while isinstance(written := near("SET", "balance", "new"), Err) and now() - start < 15:
        pass
    read, paid = far("GET", "balance"), far("SET", "payment", "saved")
    c.stop([cloned])
    c.cut()
    until(lambda: not isinstance(near("GET", "payment"), Err), 60, "service after the cut")
    kept = near("GET", "payment")
    verdict(
        not (written == b"OK" and read == b"old") and (paid != b"OK" or kept == b"saved"),
        f"SET new -> {written!r:.20}; then GET -> {read!r:.20}; SET payment -> {paid!r:.20}, and later {kept!r}",
    )
