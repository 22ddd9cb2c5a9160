"""A restore from a machine with a slow link fills that link with resends, and never ends.

Promise: only "a range that cannot be read for two minutes" stops a backup, and a restore goes on "from any
machine" (docs/operate/backup.md).
Trigger: the link carries 10 Mbit/s, so the 8 batches of 512 KiB that are in flight take over 3 s.
Expected: 24 MB are restored in about 20 s.
What happens: each batch times out in the link's queue, and is queued again behind its own copies. After two
minutes the restore exits 1, blames the cluster, and leaves its keys closed.
`DO=backup MBIT=5` shows the same for a backup. CONTROL=1: `--parallel 1`, over the same link.
"""

import os
import subprocess

from kit import Cluster, isolate, now, verdict
from kit_log import CONTROL, must
from kit_operators import fill

MBIT, DO, GROUP, RANGES, MB = int(os.environ.get("MBIT", 10)), os.environ.get("DO", "restore"), 6000, 8, 24


def run(command: str, rules: str = "") -> str:
    return subprocess.run(command, shell=True, check=True, text=True, input=rules, capture_output=True).stdout


isolate()
with Cluster(nodes=3, racks=3, ranges=RANGES, memory="256MiB") as c:
    keys = [f"key:{part << 29:08x}:{n}" for part in range(RANGES) for n in range(MB * 1000 // RANGES)]
    fill(c.conn(), [(key, os.urandom(1000)) for key in keys])
    digest = c.ask("backup", "create", "--to", c.scratch / "first")["digest"]
    run("ip link set lo mtu 1500 gso_max_size 3000")
    run(
        "nft -f -",
        "table inet slow { chain out { type filter hook output priority 0\n"
        f"meta skgid {GROUP} ct state new ct mark set 1\n"
        "ct mark 1 ct direction reply meta priority set 1:2\n"
        "ct mark 1 ct direction original meta priority set 1:3\n}\n}\n",
    )
    run("tc qdisc add dev lo root handle 1: htb default 1")
    run("tc class add dev lo parent 1: classid 1:1 htb rate 40gbit quantum 60000")
    for way in (2, 3):
        run(f"tc class add dev lo parent 1: classid 1:{way} htb rate {MBIT}mbit quantum 60000")
        run(f"tc qdisc add dev lo parent 1:{way} bfifo limit {MBIT * 12500}")

    words: list[object] = ["backup", "create", "--to", c.scratch / "second"]
    if DO == "restore":
        conn = c.conn()
        for at in range(0, len(keys), 1000):
            assert conn("DEL", *keys[at : at + 1000]) == 1000
        words = ["restore", "--from", c.scratch / "first", "--digest", digest]
    start = now()
    try:
        done = c.cli(*words, *(["--parallel", 1] if CONTROL else []), group=GROUP, timeout=170)
        has_ended, said = done.returncode == 0, (done.stdout.splitlines() or done.stderr.splitlines()[-1:])[0]
    except subprocess.TimeoutExpired:
        has_ended, said = False, "it had not ended"
    took = now() - start
    sent = sum(
        int(run(f"tc -s class show dev lo classid 1:{way}").split("Sent")[1].split()[0]) for way in (2, 3)
    )
    must(c.cli("status"))
    verdict(has_ended, f"after {took:.0f} s, and {sent // 10**6} MB on the link for {MB} MB of data: {said}")
