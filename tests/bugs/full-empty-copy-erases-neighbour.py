"""A copy that is being refilled on a full disk erases the rows of a neighbouring range on its node.

Promise: an emptied disk is refilled unaided, and a range that `status` calls whole serves after losing
any one copy.
Trigger: n3 gets an empty disk, which another file fills. A range splits meanwhile. The file is deleted, and n3 refills
the upper half. The disk fills again while the other voters still hash the lower half, which a slow disk at n2 draws out.
Expected: n3 ends with a sound copy of both halves.
Got: the empty copy of the lower half still has the span from before the split, and erases all of it "to make room".
n3's copy of the upper half has no rows, and counts as whole. Once n2 is lost, its keys are DISPUTED.
CONTROL=1 does not fill the disk the second time.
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
with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m", memory="128MiB") as c:
    flag, r = c.scratch / "slow.read", c.conn()
    folder, log = Path(c.processes["n3"]["data_dir"]), Path(c.processes["n3"]["log"])
    own_disk(c, "n3", 400)

    def ranges() -> int:
        return int(c.ask("status")["ranges"])

    def fill_disk() -> None:
        subprocess.run(["fallocate", "-l", f"{free(c, 'n3') - 35}M", folder / "filler"], check=True)

    c.enact("split", "b")
    until(lambda: ranges() == 2, 20, "the first split")
    upper = {f"z{n}": b"%d" % n * 1_000_000 for n in range(10)} | {"zz": bytes(1_000_000)}
    fill(r, [(f"c{n:05}", os.urandom(1000)) for n in range(9000)])
    for _ in range(8):  # Enough for the lower half to reach the tables.
        fill(r, upper.items())
    c.stop(["n2"], signal.SIGTERM)
    c.start("n2", env=faulty_disk("pread", 60, during=flag, cold=True))
    assert waits(c, 30).returncode == 0

    c.stop(["n3"], signal.SIGTERM)
    for part in folder.iterdir():
        shutil.rmtree(part) if part.is_dir() else part.unlink()
    fill_disk()
    c.start("n3")
    until(lambda: full_nodes(c) == ["n3"], 20, "a full disk")
    time.sleep(2)
    c.enact("split", "m")
    until(lambda: ranges() == 3, 30, "the second split")
    time.sleep(2)

    flag.touch()
    (folder / "filler").unlink()
    until(lambda: log.read_text().count("image taken") >= 2, 30, "the upper half's image")
    if not os.environ.get("CONTROL"):
        fill_disk()
    time.sleep(3)
    flag.unlink()
    time.sleep(4)
    (folder / "filler").unlink(missing_ok=True)
    assert waits(c, 60).returncode == 0
    print(
        *[line[25:140] for line in log.read_text().splitlines() if "image" in line or "full" in line],
        sep="\n",
    )
    print("health:", c.cli("health").stdout)

    c.stop(["n2"])
    replies = {key: patiently(c, 3, "GET", key) for key in list(upper)[:3]}
    print(
        {key: reply and reply[:70] for key, reply in replies.items()}, [it["kind"] for it in c.ask("alerts")]
    )
    time.sleep(5)
    print(c.cli("disputes").stdout[:600])
    verdict(all(upper[key] == reply for key, reply in replies.items()), "the upper half's keys, without n2")
