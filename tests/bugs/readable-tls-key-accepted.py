"""docs/operate/cli.md: the program "refuses a key file that others can read".

Trigger: the router's and the console's --tls-key has mode 644, as a copy under the usual umask does.
Expected: each refuses to start. What happens: both serve, and neither says anything.
CONTROL=1 gives the router's own --key that mode instead, and an observer's to the console.
"""

import signal
import subprocess
import time

from kit import Cluster, isolate, verdict
from kit_tls import CONTROL, certify, install, tls_flags

isolate()

with Cluster(nodes=3, racks=3, ranges=2) as c:
    certify(c.scratch, "root", authority=True)
    install(c, *certify(c.scratch, "first", "root"))
    c.stop(["router1"], signal.SIGTERM)
    for path in (
        [c.dir / "keys/router1.key", c.dir / "keys/observer.key"] if CONTROL else [c.scratch / "tls.key"]
    ):
        path.chmod(0o644)
    started = {
        "the router": c.start("router1", *tls_flags(c)),
        "the console": c.spawn(
            [c.bin / "countersign", "console", "--dir", c.dir, *tls_flags(c)],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        ),
    }
    time.sleep(4)
    running = [name for name, child in started.items() if child.poll() is None]
    verdict(not running, f"running with a key file that anyone can read: {running}")
