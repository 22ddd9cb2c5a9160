"""`restore --give-up` exits 0 while the restore is starting, and the restore then closes the keys and leaves
them so.

Promise: `--give-up` "serves the keys again".
Trigger: the operator gives up a restore that is still closing its ranges (here it is paused for that moment,
as on a busy or slow host).
Expected: once both commands have ended, the keys are served.
What happens: `--give-up` says "given up before it had changed anything", the restore ends with "another
process has finished this restore, or given it up", and the keys give TRYAGAIN until someone gives up a second
time.
CONTROL=1: the restore is killed before `--give-up`.
"""

import signal
import subprocess
import time

from kit import BIN, Cluster, Conn, isolate, now, verdict
from kit_log import CONTROL, log, must

isolate()

with Cluster(nodes=3, racks=3, ranges=1500, memory="256MiB") as c:
    conn = c.conn(timeout=10)
    assert conn("SET", "key:f0", 1) == b"OK"
    digest = c.ask("backup", "create", "--to", c.scratch / "b", "--parallel", 64)["digest"]
    assert conn("DEL", "key:f0") == 1
    restore = c.spawn(
        [BIN / "countersign", "restore", "--dir", c.dir, "--from", c.scratch / "b", "--digest", digest],
        stderr=subprocess.PIPE,
        text=True,
    )

    def is_served(probe: Conn) -> bool:
        try:
            return probe("GET", "key:01") is None
        except TimeoutError:
            return False

    # Until the first ranges are closed. A late reply may only be the machine's doing, so the pause tells which it was.
    while restore.poll() is None:
        probe, patient = c.conn(), c.conn()
        probe.socket.settimeout(0.05)
        patient.socket.settimeout(1)
        while is_served(probe) and restore.poll() is None:
            pass
        restore.send_signal(signal.SIGSTOP)
        paused = now()
        if not is_served(patient):
            time.sleep(max(0, paused + 1 - now()))
            break
        restore.send_signal(signal.SIGCONT)
    if CONTROL:
        restore.kill()
    given = must(c.cli("restore", "--give-up")).strip()
    restore.send_signal(signal.SIGCONT)
    log("give-up:", given, "| restore:", restore.communicate(timeout=120)[1].strip()[-200:])
    time.sleep(3)
    reply = conn("SET", "key:ff", 2)
    verdict(reply == b"OK", f"both commands have ended, and SET gives {reply}")
