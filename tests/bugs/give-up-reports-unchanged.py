"""`restore --give-up` says that a restore "was given up before it had changed anything", when it has just
been finished whole.

Promise: After --give-up the keys are served empty and without ids, or else the command says that the restore
was finished instead.
Trigger: --give-up has found the restore, and the restore's last share finishes before --give-up takes its
first step. To widen that moment, the script keeps a range elsewhere from answering for a second, which
--give-up's search waits for.
Expected: the outcome that --give-up prints is the one that clients see. Happens: it exits 0 with the outcome
"unchanged", and the backup's keys and ids are being served.
CONTROL=1: the last share is not run.
"""

import json
import os
import signal
import subprocess
import time

from kit import BIN, Cluster, Err, isolate, until, verdict

isolate()

with Cluster(nodes=6, racks=6, ranges=16, memory="128MiB", dead_after="60s") as c:
    client, keys = c.conn(), ["key:01000000", "key:11000000"]
    assert client.pipe([("SET", key, "old") for key in keys]) == [b"OK"] * 2
    restore = (
        "restore",
        "--from",
        c.scratch / "monday",
        "--digest",
        c.ask("backup", "create", "--to", c.scratch / "monday")["digest"],
        "--start",
        "key:0",
        "--end",
        "key:12",
    )
    assert client.pipe([("DEL", key) for key in keys]) == [1, 1]
    assert c.ask(*restore, "--share", "1/2")["finished"] is False

    # Two nodes that are a majority of some other range, and of neither of the restore's.
    own, others = (
        [set(c.ask("locate", key)["voters"]) for key in keys],
        [c.ask("locate", f"key:{digit}1")["voters"] for digit in "23456789abcdef"],
    )
    paused = next(
        {a, b}
        for voters in others
        for a in voters
        for b in voters
        if a != b and not any({a, b} <= it for it in own)
    )
    c.send(paused, signal.SIGSTOP)
    time.sleep(2)
    give_up = c.spawn(
        [BIN / "countersign", "restore", "--dir", c.dir, "--give-up", "--json"],
        stdout=subprocess.PIPE,
        text=True,
    )
    time.sleep(3)
    if not os.environ.get("CONTROL"):
        print("share 2/2:", c.cli(*restore, "--share", "2/2", timeout=60).stdout.split("\n")[0])
    c.send(paused, signal.SIGCONT)
    printed = give_up.communicate(timeout=60)[0]
    outcome = json.loads(printed)["restores"][0]["outcome"] if give_up.returncode == 0 else None
    until(lambda: not isinstance(client("MGET", *keys), Err), 20, "the keys are served")
    values = client("MGET", *keys)
    verdict(
        outcome not in ("unchanged", "erased") or values == [None, None],
        f"--give-up exited {give_up.returncode} with {outcome!r}; the keys hold {values}",
    )
