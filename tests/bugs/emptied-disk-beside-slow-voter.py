"""An emptied node never recovers beside a voter with a slow link, if it has left that voter out before the two have met.

Promise (D3): an empty disk is refilled unaided. Here all three nodes run and hear each other.
Trigger: n2 gets every message 150 ms late. n1 starts on an empty disk while n2 is paused for PAUSE seconds.
Happens: no copy of n1 recovers while the link stays slow, so the later loss of n2 stops every range. 2f6aecbd served.
CONTROL=1: the link is not slow.
"""

import mmap
import os
import shutil
import signal
import struct
import time

from kit import isolate, now, until, verdict
from kit_cuts_lab import CutCluster, failing
from kit_faults import preloaded

isolate()

with CutCluster() as c:
    path = c.scratch / "board"
    path.touch()
    os.truncate(path, 64 * 512 + 4 * 65536 * 129)
    board, slot = mmap.mmap(os.open(path, os.O_RDWR), 0), {"n1": 0, "n2": 512, "n3": 1024}

    def start(name: str) -> None:
        child = c.start(name, env={**preloaded(), "COUNTERSIGN_FAULT_BOARD": str(path)})
        struct.pack_into("q", board, slot[name], child.pid)

    def unready() -> int:
        stats = next(it["stats"] for it in c.ask("status")["nodes"] if it["name"] == "n1")
        return len(stats["unready"]) if stats else -1

    for name in slot:
        c.stop([name], signal.SIGTERM)
        start(name)
        time.sleep(1)
    if not os.environ.get("CONTROL"):
        struct.pack_into("qq", board, slot["n2"] + 40, 0b101, 1000 * int(os.environ.get("DELAY_MS", 150)))
    time.sleep(5)
    until(lambda: not failing(c, "SET", 1), 20, "serving")
    c.stop(["n1"])
    shutil.rmtree(c.processes["n1"]["data_dir"])
    time.sleep(1)
    c.send(["n2"], signal.SIGSTOP)
    start("n1")
    time.sleep(float(os.environ.get("PAUSE", 3)))
    c.send(["n2"], signal.SIGCONT)
    time.sleep(3)
    began = now()
    while (waiting := unready()) and now() - began < float(os.environ.get("PATIENCE", 15)):
        failing(c, "SET", 2)
    c.stop(["n2"])
    began = now()
    while (writes := failing(c, "SET", 3)) and now() - began < 12:
        pass
    verdict(
        not waiting and not writes,
        f"{waiting} copies did not recover; without n2, writes fail in {writes} ranges",
    )
