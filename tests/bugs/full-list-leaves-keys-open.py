"""A restore goes on although a range has not closed its keys, and then blames another process.

Promise: clients see a restore whole or not at all.
Trigger: every other share of a restore under a long prefix is run, until the range's list of closed keys is
full. A second restore then needs that range and the one before it.
Expected: both say why they stop, and the second changes nothing. The first can still be finished, exactly.
What happens: both say that "another process has finished this restore, or given it up". The second leaves
some of its keys closed, and the others served.
CONTROL=1: only three shares are run before the second restore.
"""

import os
import tempfile

from kit import Cluster, Err, isolate, until, verdict
from kit_operators import fill

isolate()

SHARES, UNDER = 256, "z" + "y" * 1950
pairs = [(f"key:{number:02x}", number) for number in range(256)] + [("za", 1)]

with tempfile.TemporaryDirectory() as folder:
    with Cluster(nodes=3, racks=3, ranges=SHARES) as c:
        fill(c.conn(), pairs)
        digest = c.ask("backup", "create", "--to", f"{folder}/b")["digest"]
    with Cluster(nodes=3, racks=3, ranges=1) as c:
        c.enact("split", "z")
        until(lambda: c.ask("locate", "a")["range"] != c.ask("locate", "z")["range"], 30, "the split")
        restore = lambda *more: c.cli("restore", "--from", f"{folder}/b", "--digest", digest, *more)
        left, said = list(range(1, SHARES + 1)), ""
        for share in range(1, 6 if os.environ.get("CONTROL") else SHARES, 2):
            if (done := restore("--under", UNDER, f"--share={share}/{SHARES}")).returncode:
                said = done.stderr
                print(f"share {share}: {said[:150]} ... {said[-200:]}")
                break
            left.remove(share)
        second = restore("--start", "a" * 4090, "--end", "z" + "x" * 4090)
        print(f"the second exits with {second.returncode}: ...{second.stderr[-200:]}")
        conn = c.conn()
        seen = [conn("GET", key) for key in ("key:00", "za")]
        is_whole = seen == ([None, None] if second.returncode else [b"0", b"1"])
        if not is_whole or "another process" in said + second.stderr:
            verdict(False, f"its keys give {[it[:8] if isinstance(it, Err) else it for it in seen]}")
        ends = [restore("--under", UNDER, f"--share={share}/{SHARES}").returncode for share in left]
        wrong = [key for key, value in pairs if conn("GET", UNDER + key) != b"%d" % value]
        verdict(
            not any(ends) and not wrong, f"its keys give {seen}; the first restore lacks {len(wrong)} keys"
        )
