"""An altered row on a range's only source is not served.

Trigger: one voter is stopped and falls behind all the entries that are kept for it. A second copy's disk is
emptied. On the third, a value changes under a valid checksum. Expected: the true value or an error, for as long
as no one signs, and `status` and `health` say what to sign. CONTROL=1 alters nothing and signs, and the range
must then serve. The bug: the other two took the third's image as their single source, and GET gave its value.
"""

import os
import shutil
import signal
import time

from kit import Cluster, Err, isolate, now, until, verdict
from kit_tables import alter

isolate()


with Cluster(nodes=3, racks=3, ranges=1, dead_after="5s", range_bytes="1MiB", memory="128MiB") as c:
    r, padding, is_control = c.conn(), os.urandom(8000), bool(os.environ.get("CONTROL"))
    assert r("SET", "balance", b"=1000=" + padding) == b"OK"
    altered, emptied, behind = c.named(role="node")
    c.stop([behind], signal.SIGTERM)
    for _ in range(400):
        until(lambda: r("SET", "bulk", os.urandom(256 << 10)) == b"OK", 10, "a write")
    c.stop([emptied, altered], signal.SIGTERM)
    shutil.rmtree(c.processes[emptied]["data_dir"])
    if not is_control:
        alter(c.processes[altered]["data_dir"] + "/store", b"=1000=" + padding[:16], b"=9000=")
    for name in altered, emptied, behind:
        c.start(name)

    start = now()
    while now() - start < 25:
        reply = r("GET", "balance")
        if not isinstance(reply, Err) and reply != b"=1000=" + padding:
            verdict(False, f"GET -> {reply!r:.40}; alerts {sorted({a['kind'] for a in c.ask('alerts')})}")
        time.sleep(0.5)
    says = "draft vouch" in c.cli("status").stdout and "one-source-left" in c.cli("health").stdout
    if is_control and says:
        c.enact("vouch")
        until(lambda: r("GET", "balance") == b"=1000=" + padding, 60, "service")
        until(lambda: c.ask("status")["under_replicated"] == 0, 60, "whole")
    verdict(says, f"GET -> {reply!r:.40}; status and health say what to sign: {says}")
