"""A node that is a voter by a move which is still open erases its disk when its key is replaced, if it is
being drained.

Promise: a copy's data is deleted only after a majority of its range says that it is out, and `delete_after`
has passed.
Trigger: a range is on A, B and C, and B is down under a hold. C is drained, so D becomes a voter, and the
move waits for B. Operators change their minds and drain D instead. D's key is then rotated, and D is started
again with the new one.
Expected: D keeps its copy, and the range, which needs it, serves again in seconds.
Got: D takes itself for drained and retired, and erases its log and its store. The range is down until B
returns.
CONTROL=1 does not drain D.
"""

import json
import os
import signal
import time
from pathlib import Path

from kit import Cluster, isolate, now, until, verdict

isolate()
CONTROL = os.environ.get("CONTROL") == "1"
with Cluster(nodes=4, racks=4, ranges=1, dead_after="60s", balance_moves_per_minute=0) as c:
    r = c.conn()
    until(lambda: r("SET", "k", 1) == b"OK", 20, "a write")
    b, a, leaving = c.ask("locate", "k")["voters"]
    d = next(n for n in c.named(role="node") if n not in (a, b, leaving))
    log = lambda: Path(c.processes[d]["log"]).read_text()
    time.sleep(3)
    c.enact("hold", b, "--for", "10m")
    c.stop([b], signal.SIGTERM)
    c.enact("drain", leaving)
    until(
        lambda: any(
            "membership committed" in line
            and f"{d}:" in json.loads(line).get("fields", json.loads(line))["voters"]
            for line in log().splitlines()
        ),
        30,
        "the new voter",
    )
    until(lambda: r("SET", "k", "acknowledged-by-D") == b"OK", 20, "a write")
    c.enact("undrain", leaving)
    if not CONTROL:
        c.enact("drain", d)
    time.sleep(2)
    data, argv = Path(c.processes[d]["data_dir"]), c.processes[d]["argv"]
    holds = lambda: any(file.is_file() for part in ("wal", "store") for file in (data / part).rglob("*"))
    until(holds, 5, "files on D")
    key, next_key = argv[argv.index("--key") + 1], c.scratch / "next.key"
    c.enact("rotate", d, "--to", c.cli("key", "new", next_key).stdout.strip())
    time.sleep(5)
    c.stop([d], signal.SIGTERM)
    is_kept = holds()
    print([line for line in log().splitlines() if "erased" in line])
    os.replace(next_key, key)
    c.cli("charter", "--fetch").check_returncode()
    c.start(d)
    start = now()
    while (got := r("GET", "k")) != b"acknowledged-by-D" and now() - start < 30:
        time.sleep(0.1)
    verdict(
        is_kept and got == b"acknowledged-by-D",
        f"D {'kept' if is_kept else 'erased'} its copy; {now() - start:.1f} s after its start, GET gives {got}",
    )
