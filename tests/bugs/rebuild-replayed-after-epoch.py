"""After an epoch has discarded a rebuild, submitting that proposal again rebuilds the healthy range a second
time, and acknowledged writes are lost.

Promise: `submit` "is safe to repeat"; replayed commands are refused; "An epoch loses and hides no
keys, whatever it discards"; a rebuild is allowed only where a majority can never return.
Trigger: two nodes of a range are lost and retired. a1 is down while the range is rebuilt. The new range has
three copies, and serves. The power fails, the other approvers stay lost, and an epoch goes on from a1's log, which lacks the
rebuild. The operator submits the rebuild again, and a new draft of it, with no --allow, and starts the new approvers. A client
writes throughout.
Expected: the second submit changes nothing or is refused, and every acknowledged write stays. Happens: it
exits 0. The survivor starts yet another range, while the other two copies go on acknowledging writes.
CONTROL=1: the rebuild is not submitted again.
"""

import os
import threading
import time

from kit import Cluster, Err, isolate, until, verdict
from kit_operators import draft, enrol, must, patiently, waits

isolate()
CONTROL = os.environ.get("CONTROL")

with Cluster(nodes=6, racks=6, ranges=1, memory="128MiB", dead_after="3s", balance_moves_per_minute=0) as c:
    assert patiently(c, 20, "SET", "pay", 0) == b"OK"
    must(waits(c, 30))
    _, *lost = c.ask("locate", "pay")["voters"]
    c.stop(lost)
    must(waits(c, 30, "--dead", *lost))
    c.enact("retire", *lost, allow=["majority"])
    time.sleep(2)
    c.stop(["a1"])
    rebuild, _ = draft(c, "rebuild", *lost)
    must(c.cli("submit", rebuild))
    must(waits(c, 60))
    before = c.ask("locate", "pay")
    print("rebuilt:", before["range"], before["voters"])

    gone = ["a2", "a3", "a4"]
    left = [name for name in c.processes if name not in gone + lost]
    c.stop([name for name in c.processes if c.runs(name)])
    for name in left:
        c.start(name)
    time.sleep(4)
    new = {f"a{n}": enrol(c, "approver", f"a{n}", f"control{n}", 7100 + n) for n in (5, 6, 7)}
    proposal, _ = draft(c, "epoch", "--retire", *gone, "--add", *new.values(), allow=["discard"])
    must(c.cli("submit", proposal, "--allow", "discard"))

    saved: list[str] = []
    is_over = threading.Event()

    def write(client: int) -> None:
        conn, number = c.conn(), 0
        while not is_over.is_set():
            number += 1
            if conn("SET", key := f"pay:{client}:{number}", 1) == b"OK":
                saved.append(key)

    writers = [threading.Thread(target=write, args=(n,), daemon=True) for n in range(4)]
    for writer in writers:
        writer.start()
    until(lambda: len(saved) > 200, 20, "writes")
    proposals = [] if CONTROL else [rebuild]
    if not CONTROL:
        try:
            proposals.append(draft(c, "rebuild", *lost)[0])
        except RuntimeError as refusal:
            print("a new draft is refused:", refusal)
    again = [c.spawn([c.bin / "countersign", "submit", it, "--dir", c.dir]) for it in proposals]
    time.sleep(5)
    for name in new:
        c.start(name)
    print("the later submits exit with", [submit.wait(90) for submit in again])
    time.sleep(3)
    waits(c, 30)
    is_over.set()
    for writer in writers:
        writer.join()
    after = c.ask("locate", "pay")
    print("now:", after["range"], after["voters"], sorted({alert["kind"] for alert in c.ask("alerts")}))
    patiently(c, 20, "GET", "pay")
    conn = c.conn()
    batches = [saved[at : at + 200] for at in range(0, len(saved), 200)]
    replies = [reply for batch in batches for reply in conn.pipe([("GET", key) for key in batch])]
    errors = sum(isinstance(reply, Err) for reply in replies)
    verdict(
        all(reply == b"1" for reply in replies),
        f"of {len(saved)} acknowledged writes, {replies.count(None)} are gone, and {errors} give errors",
    )
