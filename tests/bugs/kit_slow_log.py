"""An access log that falls behind."""

import os
import signal
import subprocess
import threading
import time

from kit import Cluster, now


def restart_on_slow_log(c: Cluster) -> None:
    """Has router1 log writes to a pipe that is read at 1 MB a second."""
    argv = c.processes["router1"]["argv"]
    del argv[argv.index("--log-file") : argv.index("--log-file") + 2]
    c.stop(["router1"], signal.SIGTERM)
    router = c.start("router1", "--log-writes", stderr=subprocess.PIPE)

    def read() -> None:
        assert router.stderr
        due = now()
        while piece := os.read(router.stderr.fileno(), 1 << 16):
            due = max(due, now() - 0.01) + len(piece) / 1e6
            time.sleep(max(0, due - now()))

    threading.Thread(target=read, daemon=True).start()
    time.sleep(2)
