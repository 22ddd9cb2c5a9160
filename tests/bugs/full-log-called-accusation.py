"""The shipped Prometheus rules page "router1 is accused of log-failing" when its log's disk is full.

Promise: CountersignAccusation is for a process that misbehaves, and sends the reader to `countersign alerts`, which has nothing on this.
This applies that rule's selector, from deploy/prometheus/rules.yml under the project's root, to the console's /metrics.
"""

import base64
import http.client
import re
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from kit import Cluster, Err, isolate, until, verdict

isolate()
selector = re.findall(
    r"alert: CountersignAccusation\s+expr: countersign_problem\{(.*)\}",
    Path("deploy/prometheus/rules.yml").read_text(),
)[0]
tests = {
    "=": str.__eq__,
    "!=": str.__ne__,
    "=~": lambda have, want: re.fullmatch(want, have),
    "!~": lambda have, want: not re.fullmatch(want, have),
}
with Cluster(nodes=3, racks=3, ranges=2, memory="128MiB") as c:
    c.spawn([c.bin / "countersign", "console", "--dir", c.dir], stdout=subprocess.DEVNULL)
    (disk := c.scratch / "disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64k", "tmpfs", disk], check=True)
    c.stop(["router1"], signal.SIGTERM)
    argv = c.processes["router1"]["argv"]
    argv[argv.index("--log-file") + 1] = str(disk / "router.log")
    c.start("router1", "--log-writes")
    time.sleep(3)
    conn = c.conn()
    until(
        lambda: any(isinstance(reply, Err) for reply in conn.pipe([("SET", "k", 1)] * 200)), 30, "a full log"
    )
    login = base64.b64encode(b"console:" + (c.dir / "console-password").read_bytes().strip()).decode()

    def labels() -> Any:
        scrape = http.client.HTTPConnection("127.0.0.1", 6390, timeout=10)
        scrape.request("GET", "/metrics", headers={"Authorization": f"Basic {login}"})
        line = re.search(
            r'^countersign_problem\{.*"log-failing".*', scrape.getresponse().read().decode(), re.M
        )
        return line and dict(re.findall(r'(\w+)="(.*?)"', line[0]))

    until(labels, 30, "the problem")
    found = labels()
    subprocess.run(["umount", "--lazy", disk], check=True)
    fires = all(
        tests[how](found.get(name, ""), want)
        for name, how, want in re.findall(r'(\w+)(=~|!~|!=|=)"(.*?)"', selector)
    )
    verdict(not fires, f"CountersignAccusation {'fires' if fires else 'does not fire'} for {found}")
