"""With five copies, two that are refilled on full disks erase a neighbouring range, and then outvote its three sound copies.

Promise: a range with five copies keeps its acknowledged writes when two disks are replaced.
Trigger: as `full-empty-copy-erases-neighbour`, on n1 and n2 at once. Later n5 is restarted.
Expected: every key keeps its value. CONTROL=1 does not fill the disks the second time.
"""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from kit import Cluster, isolate, until, verdict
from kit_faults import faulty_disk
from kit_operators import fill, patiently, waits
from kit_store import free, full_nodes, own_disk

isolate()
EMPTIED = ["n1", "n2"]
with Cluster(nodes=5, racks=5, copies=5, ranges=1, dead_after="10m", memory="128MiB") as c:
    flag, r = c.scratch / "slow.read", c.conn()
    folders = {name: Path(c.processes[name]["data_dir"]) for name in EMPTIED}
    for name in EMPTIED:
        own_disk(c, name, 400)

    def split(key: str, ranges: int) -> None:
        c.enact("split", key)
        until(lambda: c.ask("status")["ranges"] == ranges, 20, "a split")

    def fill_disks() -> None:
        for name, folder in folders.items():
            subprocess.run(["fallocate", "-l", f"{free(c, name) - 35}M", folder / "filler"], check=True)

    def free_disks() -> None:
        for folder in folders.values():
            (folder / "filler").unlink(missing_ok=True)

    def images(name: str) -> int:
        return Path(c.processes[name]["log"]).read_text().count("image taken")

    split("b", 2)
    upper = {f"z{n}": b"%d" % n * 1_000_000 for n in range(10)} | {
        f"zz{n}": bytes(1_000_000) for n in range(8)
    }
    fill(r, [(f"c{n:05}", os.urandom(1000)) for n in range(16000)])
    for _ in range(8):  # Enough for the lower half to reach the tables.
        fill(r, [("a", bytes(1_000_000))] * 10)
    fill(r, upper.items())
    for name in ("n3", "n4", "n5"):
        c.stop([name], signal.SIGTERM)
        c.start(
            name,
            env=faulty_disk("pread", int(os.environ.get("SLOW_MS", "30")), during=flag, cold=True),
        )
        assert waits(c, 30).returncode == 0

    c.stop(EMPTIED, signal.SIGTERM)
    for part in [part for folder in folders.values() for part in folder.iterdir()]:
        shutil.rmtree(part) if part.is_dir() else part.unlink()
    fill_disks()
    for name in EMPTIED:
        c.start(name)
    until(lambda: sorted(full_nodes(c)) == EMPTIED, 20, "full disks")
    time.sleep(2)
    split("m", 3)
    time.sleep(2)

    flag.touch()
    free_disks()
    until(lambda: min(map(images, EMPTIED)) >= 2, 30, "the upper half's images")
    if not os.environ.get("CONTROL"):
        fill_disks()
    time.sleep(3)
    flag.unlink()
    time.sleep(3)
    free_disks()
    waits(c, 15)
    for name in EMPTIED:
        lines = Path(c.processes[name]["log"]).read_text().splitlines()
        print(
            name, [line[28:36] + line[68:115] for line in lines if "image begun" in line or "margin" in line]
        )
    wrong = 0
    for turn in range(10):
        if turn == 1:  # An ordinary restart, so that a refilled copy is asked.
            c.stop(["n5"], signal.SIGTERM)
        if turn == 4:
            c.start("n5")
        replies = {key: patiently(c, 1, "GET", key) for key in list(upper)[:3]}
        print([reply and reply[:12] for reply in replies.values()], flush=True)
        wrong += sum(reply != upper[key] and not isinstance(reply, str) for key, reply in replies.items())
        time.sleep(2)
    print([(it["kind"], it["culprit"]) for it in c.ask("alerts")], "DBSIZE", r("DBSIZE"))
    print({name: images(name) for name in c.named(role="node")})
    verdict(not wrong, f"{wrong} reads gave a wrong value")
