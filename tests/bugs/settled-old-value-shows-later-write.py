"""After a settlement that the program itself suggests, a snapshot shows a write that was sent after it was made.

Promise: a snapshot holds no write sent after its reply, and gives NOSNAPSHOT but never other data.
Trigger: a snapshot is open. One voter is down, and a balance is altered in another's table. A client overwrites the
balance, so the snapshot's old value is disputed. `draft settle --set` says "use --keep or --delete". Operators delete it.
Expected: that is refused, or the snapshot gives nil or an error for the key.
Happens: it gives the later value. A missing old value means that the key has not changed since the snapshot.
CONTROL=1: operators keep the sound copy's version.
"""

import os
import time

from kit import isolate, until, verdict
from kit_ranges_lab import alter_row, divided

isolate()

for _ in range(4):
    with divided("{m}", dead_after="5s") as c:
        r = c.conn()
        assert r("SET", "{z}n", 6461827345) == b"OK"
        # The bulk takes the balance into a table.
        assert all(r("SET", f"{{y}}{number}", os.urandom(256 << 10)) == b"OK" for number in range(100))
        assert isinstance(token := r("SNAPSHOT", "CREATE"), bytes)
        c.stop(["n3"])
        time.sleep(7)
        alter_row(c, "n2", b"6461827345", b"1461827345")
        until(lambda: r("SET", "{y}", 1) == b"OK", 20, "a write")
        # The leader may have compared the copies by itself, and disputed the balance.
        if r("SET", "{z}n", "later") != b"OK":
            continue
        until(
            lambda: (r("AT", token, "GET", "{z}n"), "old value" in c.cli("disputes").stdout)[1],
            20,
            "the dispute",
        )
        print(c.cli("draft", "settle", "--range", 1, "--set", 6461827345).stderr)
        try:
            c.enact(
                "settle", "--range", 1, *(["--keep", "n1"] if os.environ.get("CONTROL") else ["--delete"])
            )
        except RuntimeError as refusal:
            print(refusal)
            c.enact("settle", "--range", 1, "--keep", "n1")
        time.sleep(3)
        reply = r("AT", token, "GET", "{z}n")
        verdict(reply != b"later", f"the snapshot gives {reply!r}")
raise RuntimeError("set-up: the balance was always disputed before the write")
