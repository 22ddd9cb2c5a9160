"""Promise: a slow disk beside a lost rack makes requests slow, but stops no range or repair, and is called no liar.

One node's syncs take 600 ms, and then another rack dies. The ranges that had copies on both still have two voters that answer and
sync. An election there takes longer than a request may wait, so those of the first seconds do not count.
"""

import os
import signal

from kit import isolate, verdict
from kit_faults import faulty_disk
from kit_load import SERVERS, Lab, Load

isolate()
RATE, LOSS, END = 800, 15, 75
POSTINGS = (
    f"--workload postings --reads 50 --distribution uniform --connections 4000 --rate {RATE} --one-by-one"
)

with Lab(nodes=6, racks=6, dead_after="20s") as c:
    slow = c.scratch / "slow"
    c.stop(["n2"], signal.SIGTERM)
    disk = faulty_disk("fsync fdatasync", 600, during=slow)
    c.start("n2", env=disk, preexec_fn=lambda: os.sched_setaffinity(0, SERVERS))
    load = Load(c, POSTINGS, END)
    load.wait_until(1)
    slow.touch()
    load.wait_until(LOSS)
    c.stop(["n1"])
    said: set[str] = set()
    for second in range(LOSS + 5, END, 3):
        load.wait_until(second)
        lines = c.cli("health").stdout.splitlines()
        said |= {line.split()[1] for line in lines if line.startswith("critical ")}
    left = c.ask("status")["nodes"][0]["copies"]
    load.end()
    print("slow disk alone:", load.figures(0, LOSS))
    print("the loss:       ", load.figures(LOSS, LOSS + 5))
    print("afterwards:     ", late := load.figures(LOSS + 5))
    print("`health` was critical with", sorted(said))
    share = late.errors / (RATE * (END - LOSS - 5))
    verdict(
        share < 0.001 and not left and "writes-missing" not in said,
        f"{share:.2%} of requests failed, and {left} copies are not replaced",
    )
