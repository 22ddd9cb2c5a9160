"""After a rebuild in the middle of a restore, `--resume` exits 0 with ONCE ids that the backup never held.
Resent payments are lost.

Promise: a restore that exits 0 is exact, for keys and ids, however it was
interrupted.
Trigger: two accounts are put back to a backup in a running cluster. A node stops while the restore is erasing
the second account's later ids. The restore's first share ends. That range's other two nodes are lost, the
range is rebuilt from the first, and the restore is resumed.
    STAGE=checking: the node stops a moment earlier, when the keys have just been closed.
Expected: the restore exits 0 and each later payment applies when it is sent again; or it says truly why it
cannot. Happens: it exits 0. Resent payments get their old replies and change nothing.
    STAGE=checking: `--resume` says, each time, that another process has finished the restore or given it up.
The keys stay closed.
CONTROL=1: the node stays up until the rebuild.
"""

import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from kit import BIN, Cluster, Err, isolate, verdict
from kit_operators import must, waits

isolate()

COUNT, control, early = 60000, os.environ.get("CONTROL"), os.environ.get("STAGE") == "checking"
splits = Path(tempfile.mkstemp()[1])
splits.write_text("".join(f"{{{letter}}}\n" for letter in "bcdefghi"))
with Cluster(
    nodes=6, racks=6, split_keys=splits, dead_after="3s", balance_moves_per_minute=0, memory="128MiB"
) as c:
    splits.unlink()
    client, place = c.conn(), c.scratch / "backup"
    voters = {letter: c.ask("locate", f"{{{letter}}}")["voters"] for letter in "abcdefghi"}
    head, tag, survivor = next(
        (head, tag, node)
        for head in voters
        for tag in voters
        if head < tag
        for node in voters[tag]
        if len(set(voters[head]) & set(voters[tag]) - {node}) < 2
    )
    lost, key = [node for node in voters[tag] if node != survivor], f"{{{tag}}}balance"
    assert client("SET", f"{{{head}}}balance", 0) == client("SET", key, 0) == b"OK"
    restore = (
        "restore",
        "--from",
        place,
        "--digest",
        c.ask("backup", "create", "--to", place)["digest"],
        "--start",
        f"{{{head}}}",
        "--end",
        f"{{{tag}}}~",
    )
    payments = [("ONCE", f"payment-{number:030}", "INCR", key) for number in range(COUNT)]
    pay = lambda: [reply for at in range(0, COUNT, 1000) for reply in c.conn().pipe(payments[at : at + 1000])]
    assert pay()[-1] == COUNT and client("DEL", f"{{{head}}}balance") == client("DEL", key) == 1
    c.enact("hold", survivor, "--for", "10m")
    time.sleep(2)

    written = lambda: int(Path(f"/proc/{c.processes[survivor]['pid']}/io").read_text().split()[3])
    before, first = (
        written(),
        c.spawn([BIN / "countersign", *restore, "--dir", c.dir, "--share", "1/2"], stdout=subprocess.DEVNULL),
    )
    while first.poll() is None and not (
        isinstance(client("GET", key), Err) if early else written() - before > 400_000
    ):
        pass
    first.send_signal(signal.SIGSTOP)
    time.sleep(1)
    if not control:
        c.stop([survivor], signal.SIGTERM)
    first.send_signal(signal.SIGCONT)
    assert first.wait() == 0
    time.sleep(1)
    c.stop(lost)
    if not control:
        c.start(survivor)
    must(waits(c, 60, "--dead", *lost))
    c.enact("rebuild", *lost)
    must(waits(c, 90))
    resumed = c.cli(*restore, "--resume")
    if resumed.returncode:
        again = c.cli(*restore, "--resume")
        verdict(
            "another process" not in again.stderr,
            f"--resume: {again.stderr.strip()}; GET: {c.conn()('GET', key)}",
        )
    print(resumed.stdout.splitlines()[0])
    assert all(isinstance(reply, int) for reply in pay())
    balance = int(c.conn()("GET", key))
    verdict(
        balance == COUNT,
        f"--resume exits 0; {COUNT} later payments were sent again and acknowledged, and the balance is {balance}",
    )
