"""With --log-writes each key that may change is logged before it is sent, and a sound log gives no NOLOG.

Trigger: a pipeline of DELs that each have over 256 keys across tags.
Got: only the first 256 keys of one were logged. Alone it then waited 3.75 s and got NOLOG. With another command of over
256 keys behind it, it ran, and the rest of its keys were deleted with no line in the log.
CONTROL=1 sends the same commands, but waits for each one's reply.
"""

import json
import os
import signal
from pathlib import Path

from kit import Cluster, Err, isolate, now, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=2) as c:
    argv = c.processes["router1"]["argv"]
    log = Path(argv[argv.index("--log-file") + 1])
    c.stop(["router1"], signal.SIGTERM)
    c.start("router1", "--log-writes")

    def serves() -> bool:
        try:
            return bool(c.conn()("SET", "probe", 1) == b"OK")
        except OSError:
            return False

    until(serves, 20, "the router serves")
    faults = []
    for case, sizes in {"two": [1000, 300], "many": [512] * 8}.items():
        conn = c.conn()
        deletes = [("DEL", *(f"{case}:{n}:{k}" for k in range(size))) for n, size in enumerate(sizes)]
        for delete in deletes:
            assert set(conn.pipe([("SET", key, 1) for key in delete[1:]])) == {b"OK"}
        began = now()
        replies = [conn(*it) for it in deletes] if os.environ.get("CONTROL") else conn.pipe(deletes)
        took = now() - began
        gone = {
            key
            for it in deletes
            for key, value in zip(it[1:], conn("MGET", *it[1:]), strict=True)
            if value is None
        }
        lines = map(json.loads, log.read_text().splitlines())
        unlogged = gone - {line["key"] for line in lines if line["message"] == "deletes"}
        if unlogged or any(isinstance(reply, Err) for reply in replies):
            words = [str(reply).split()[0] for reply in replies]
            faults.append(f"{case}: {words} after {took:.2f} s, {len(unlogged)} keys deleted and not logged")
    verdict(not faults, "; ".join(faults) or "every delete ran, and is in the log")
