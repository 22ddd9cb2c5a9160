"""No log line holds a secret.

Trigger: a client sends its password where the user's name belongs. redis-py does so for
`redis://PASSWORD@host`, the URL that `valkey-cli -u` reads as a password. So does `AUTH PASSWORD USER`.
Expected: a refusal is logged, without the password.
What happens: the log's `user` field holds the password in clear, and it works.
CONTROL=1 sends a wrong password for the user `default`.
"""

import os
import time
from pathlib import Path

from kit import Cluster, Conn, isolate, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=2) as c:
    login = ("default", c.password[::-1]) if os.environ.get("CONTROL") else (c.password, "")
    assert Conn(c.routers[0])("HELLO", 3, "AUTH", *login).startswith("WRONGPASS")
    time.sleep(0.5)
    lines = [
        line for line in Path(c.processes["router1"]["log"]).read_text().splitlines() if c.password in line
    ]
    verdict(not lines, f"{len(lines)} lines of the router's log hold the password")
