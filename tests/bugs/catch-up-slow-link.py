"""A returning voter catches up over a slow link.

Promise: a returning voter runs the entries that it missed, and needs an image only past the stated sizes.
With another voter down, a node that stopped cleanly serves again with no operator.
Trigger: n3 is stopped cleanly, and misses 32 values of 1 MB. The link into it carries 20 Mbit/s, so they take 13 s.
n2 is lost, and n3 returns.
Expected: every range serves within 50 s, and little more than 32 MB is sent.
The bug: several times the data was sent, and ranges still did not serve.
CONTROL=1 gives the link 10 Gbit/s. ALL_UP=1 leaves n2 alone: n3 then took images. MBIT and SIZE change the figures.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from kit import Cluster, isolate, now, verdict
from kit_operators import fill, patiently

isolate()
RANGES, TOTAL = int(os.environ.get("RANGES", 16)), int(os.environ.get("MB", 32)) * 10**6
SIZE = int(os.environ.get("SIZE", 1_000_000))
MBIT = 10_000 if os.environ.get("CONTROL") else int(os.environ.get("MBIT", 20))


def run(line: str, **options: str) -> str:
    done = subprocess.run(
        line, shell=True, check=True, capture_output=True, text=True, input=options.get("input")
    )
    return done.stdout


def key(n: int, name: str) -> str:
    return f"key:{n % RANGES * 2**32 // RANGES + 99:08x}:{name}{n}"


run("ip link set lo mtu 9000")
with Cluster(nodes=3, racks=3, ranges=RANGES, dead_after="10m") as c:
    r = c.conn()
    fill(r, [(key(n, "a"), 1) for n in range(RANGES)])
    c.prepare_cuts(["n3"])
    group, port = c.processes["n3"]["gid"], c.processes["n3"]["address"].rsplit(":", 1)[1]
    run(
        "nft -f -",
        input="table inet slow { chain out { type filter hook output priority 0\n"
        f"meta skgid {group} ct state new ct mark set 1\nct mark 1 ct direction reply meta priority set 1:2\n"
        f"tcp dport {port} meta priority set 1:2\n}}\n}}\n",
    )
    time.sleep(2)
    c.stop(["n3"], signal.SIGTERM)
    time.sleep(1)
    fill(r, [(key(n, "b"), os.urandom(SIZE)) for n in range(TOTAL // SIZE)])
    time.sleep(3)
    run("tc qdisc add dev lo root handle 1: htb default 1")
    run("tc class add dev lo parent 1: classid 1:1 htb rate 40gbit quantum 60000")
    run(f"tc class add dev lo parent 1: classid 1:2 htb rate {MBIT}mbit quantum 60000")
    run("tc qdisc add dev lo parent 1:2 bfifo limit 500000")
    if not os.environ.get("ALL_UP"):
        c.stop(["n2"])
        time.sleep(1)
    c.start("n3", group=group)
    start, limit = now(), float(os.environ.get("WITHIN", 50))
    if os.environ.get("ALL_UP"):
        time.sleep(3)
        has_ended = c.cli("wait", "--within", f"{limit:.0f}s").returncode == 0
    else:
        has_ended = all(
            patiently(c, start + limit - now(), "SET", key(n, "c"), 1) == b"OK" for n in range(RANGES)
        )
    sent = int(run("tc -s class show dev lo classid 1:2").split("Sent")[1].split()[0])
    images = Path(c.processes["n3"]["log"]).read_text().count("image begun")
    print("alerts:", sorted({alert["kind"] for alert in c.ask("alerts")}))
    verdict(
        has_ended and not images and sent < 2 * TOTAL,
        f"it {'ended' if has_ended else 'had not ended'} after {now() - start:.0f} s, with {images} images and "
        f"{c.ask('status')['without_majority']} ranges down; {sent // 10**6} MB were sent for {TOTAL // 10**6} MB",
    )
