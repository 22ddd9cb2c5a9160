"""Promises a lost node is repaired with no operator, with one transfer for each range.

Trigger: the link into the only node that can take copies carries 40 Mbit/s. Another node dies, and about four
ranges of 12 MB must go there, which takes 10 s at that speed.
Expected: the repair ends, and sends little more than the data.
The bug: three or four times the data was sent, and the repair took several times as long, or the node was called
stalled and the repair was blocked.
CONTROL=1 gives the link 400 Mbit/s.
"""

import os
import signal
import subprocess
import time

from kit import Cluster, isolate, now, verdict

isolate()

run = lambda line: subprocess.run(line, shell=True, check=True, capture_output=True, text=True).stdout
run("ip link set lo mtu 9000")
with Cluster(nodes=4, racks=4, ranges=16, dead_after="10s") as c:
    r = c.conn()
    for n in range(24 * 16):
        assert r("SET", f"key:{n % 16 * 16 + 3:02x}:{n}", os.urandom(500_000)) == b"OK"
    copies = {node["name"]: node["copies"] for node in c.ask("status")["nodes"]}
    slow = min(copies, key=copies.__getitem__)
    needed_mb = (16 - copies[slow]) * 12
    c.prepare_cuts([slow])
    group, port = c.processes[slow]["gid"], c.processes[slow]["address"].rsplit(":", 1)[1]
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input="table inet slow { chain out { type filter hook output priority 0\n"
        f"meta skgid {group} ct state new ct mark set 1\nct mark 1 ct direction reply meta priority set 1:2\n"
        f"tcp dport {port} meta priority set 1:2\n}}\n}}\n",
    )
    run(
        "tc qdisc add dev lo root handle 1: htb default 1 && tc class add dev lo parent 1: classid 1:1 htb rate 40gbit quantum 60000"
    )
    run(
        f"tc class add dev lo parent 1: classid 1:2 htb rate {400 if os.environ.get('CONTROL') else 40}mbit quantum 60000"
    )
    run("tc qdisc add dev lo parent 1:2 bfifo limit 500000")
    c.stop([slow], signal.SIGTERM)
    c.start(slow, group=group)
    time.sleep(3)
    c.stop([next(name for name in copies if name != slow)])
    time.sleep(11)
    start = now()
    has_ended = c.cli("wait", "--within", "60s").returncode == 0
    sent_mb = int(run("tc -s class show dev lo classid 1:2").split("Sent")[1].split()[0]) // 10**6
    verdict(
        has_ended and sent_mb < 2 * needed_mb,
        f"the repair {'ended' if has_ended else 'had not ended'} after {now() - start:.0f} s; {sent_mb} MB were sent for at most {needed_mb} MB of data",
    )
