"""One bit of a key flips in a node's write buffer. Its copy is rebuilt again and again, and stays wrong.

Promise: an outvoted copy is rebuilt unaided. A range that `status` calls whole serves after losing any one copy.
Trigger: a listing has sorted the leader's write buffer. One bit of one key then flips there. A checkpoint follows,
and a write to another key.
Expected: the copy is reported, takes one image, and is sound.
Got: the checkpoint writes the row out of order, in a table with valid checksums. Scans then give later keys twice,
once with their old values, and no image can change that. So the copy differs again at once, also after a restart, while `status` calls the range
whole. Once another voter is lost, the range's listings fail.
CONTROL=1 flips a bit of that row's value.
"""

import os
import re
import signal
import time
from pathlib import Path

from kit import Cluster, Err, isolate, now, verdict
from kit_operators import fill, patiently, waits

isolate()
ROWS = {b"acct:%04d" % n: b"%04d" % n * 50 for n in range(400)}


def flip(pid: int) -> int:
    """In the write buffer, rows lie end to end with 16 bytes between them."""
    pattern = re.compile(b"acct:0100" + ROWS[b"acct:0100"] + b".{16}acct:0101", re.DOTALL)
    count, offset = 0, 20 if os.environ.get("CONTROL") else 6
    with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            span, mode, *_ = line.split()
            start, end = (int(word, 16) for word in span.split("-"))
            if mode == "rw-p":
                memory.seek(start)
                data = memory.read(min(end - start, 256 << 20))
                for found in pattern.finditer(data):
                    memory.seek(start + found.start() + offset)
                    count += memory.write(bytes([data[found.start() + offset] ^ 8]))
    return count


def attempt() -> None:
    with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m", memory="128MiB") as c:
        r, listing = c.conn(), [word for row in ROWS.items() for word in row]
        # A range of 100 MiB is compared without a cause only every four minutes.
        fill(r, [(f"other:{n}", os.urandom(1 << 20)) for n in range(100)])
        time.sleep(4)
        for row in ROWS.items():
            fill(r, [row])
        assert r("RANGE", "acct:", "acct;") == listing
        victim = c.ask("locate", "acct:0100")["leader"]
        log = Path(c.processes[victim]["log"])
        print("bits flipped:", count := flip(c.processes[victim]["pid"]))
        assert count
        fill(r, [("pad", os.urandom(1 << 20))] * 80)  # Enough for a checkpoint.
        fill(r, [("pad", ""), ("acct:0200", "new")])
        listing[listing.index(b"acct:0200") + 1] = b"new"

        def list_for(seconds: float) -> int:
            start = now()
            while now() - start < seconds:
                reply = r("RANGE", "acct:", "acct;")
                assert isinstance(reply, Err) or reply == listing
                time.sleep(0.1)
            return log.read_text().count("image taken")

        print("images after 10 s:", list_for(10), "and after 20 s:", list_for(10))
        if c.runs(victim):
            c.stop([victim], signal.SIGTERM)
        else:
            assert "out of order" in log.read_text()
        c.start(victim)
        print("10 s after a restart:", images := list_for(10))
        time.sleep(3)
        print("wait:", waits(c, 30).returncode, "short of copies:", c.ask("status")["under_replicated"])
        c.stop([next(name for name in c.named(role="node") if name != victim)])
        last = patiently(c, 10, "RANGE", "acct:", "acct;")
        said = last if isinstance(last, Err) else f"{len(last) // 2} rows"
        if last != listing or images > 2:
            verdict(False, f"{images} images; without another voter, RANGE gives: {said}")


for _ in range(3):  # One attempt shows it about half of the time.
    attempt()
verdict(True, "one image mended the copy, three times")
