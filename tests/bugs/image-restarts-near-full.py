"""A node that comes near its margin while it takes an image erases what it has, and begins again, without end.

Promise: an emptied disk is refilled unaided. The journal rejected "dropping a full copy's rows without knowing
the image's size: it would fill again, and repeat the transfer for ever".
Trigger: a node's disk is replaced by one on which its range fits, with 1 MiB (SPARE) to spare above the margin.
SPARE=-12, with which it does not fit, repeats the transfer for ever too.
Expected: it takes one image.
Got: rows that wait for a checkpoint count as written, so it is "full" for a moment near the end. That ends the image.
A moment later it is not full, so the next image is not weighed, but the copy counts as sidelined and is erased first.
CONTROL=1 leaves 60 MiB to spare.
"""

import os
import random
import shutil
import signal
import time
from pathlib import Path

from kit import Cluster, isolate, now, until, verdict
from kit_store import free, full_nodes, own_disk, retry

isolate()
DISK, MARGIN = 400, 50
with Cluster(
    nodes=3,
    racks=3,
    ranges=1,
    memory="1GiB",
    range_bytes="1GiB",
    range_ops_per_s=10**7,
    repair_bytes_per_s="20MiB",
) as c:
    own_disk(c, "n1", DISK)
    r, folder, log = c.conn(), Path(c.processes["n1"]["data_dir"]), Path(c.processes["n1"]["log"])
    prefix = "p" * int(os.environ.get("PREFIX", 600))
    for n in range(100):
        words = [word for at in range(1000) for word in (f"{{{n:05}}}{prefix}{at}", random.randbytes(300))]
        assert retry(r, "MSET", *words) == b"OK"

    def refill(filler_mib: int) -> None:
        c.stop(["n1"], signal.SIGTERM)
        for path in folder.iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        c.start("n1")
        until((folder / "store").exists, 20, "the start")
        with (folder / "filler").open("wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, max(1, filler_mib << 20))

    def count(words: str) -> int:
        return log.read_text().count(words)

    taken = count("image taken")
    refill(0)
    until(lambda: count("image taken") > taken, 60, "an image with room")
    time.sleep(3)
    c.stop(["n1"], signal.SIGTERM)  # It saves its buffer.
    needed = DISK - free(c, "n1")
    c.start("n1")
    time.sleep(2)
    spare = 60 if os.environ.get("CONTROL") else int(os.environ.get("SPARE", 1))
    begun, taken, start = count("image begun"), count("image taken"), now()
    refill(DISK - MARGIN - needed - spare)
    while count("image taken") == taken and now() - start < 60:
        time.sleep(0.5)
    verdict(
        count("image taken") > taken,
        f"the range needs {needed} MiB, with {spare} to spare; in {now() - start:.0f} s {count('image begun') - begun} "
        f"images began; {free(c, 'n1')} MiB free, full: {full_nodes(c)}, short: {c.ask('status')['under_replicated']}",
    )
