"""`roll --resume` goes back to a roll that was given up long before, and so skips processes in silence.

Promise: docs/operate/operating.md: `--resume` "leaves out what has been restarted", and `--skip` names processes to leave.
Trigger: an earlier roll stopped, and operators simply ran it again without --resume. Later a new roll (of a new setting)
stops at n2. They finish the rest with `--resume --skip n2`, mend the command, and run `--resume` for n2.
Expected: n2 is restarted.
Happens: it exits 0 with "restarted 0 processes". The roll with --skip "finished", so approvers name the old roll again.
CONTROL=1: the earlier roll did not stop.
"""

import os
import signal
import threading
import time

from kit import Cluster, isolate, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=2, memory="128MiB") as c:
    (asked := c.scratch / "asked").mkdir()
    restarted: list[str] = []

    def serve() -> None:
        while True:
            for request in asked.glob("*"):
                c.stop([request.name], signal.SIGTERM)
                c.start(request.name)
                restarted.append(request.name)
                request.unlink()
            time.sleep(0.05)

    threading.Thread(target=serve, daemon=True).start()
    restart = f"touch {asked}/$NAME; while [ -e {asked}/$NAME ]; do sleep 0.1; done"
    roll = lambda command, *more: c.cli("roll", "n1", "n2", "n3", "--exec", command, *more)
    if not os.environ.get("CONTROL"):
        assert roll("false").returncode
    assert not roll(restart).returncode
    time.sleep(3)

    restarted.clear()
    assert "the command for n2 failed" in roll(f"[ $NAME != n2 ] || exit 1; {restart}").stderr
    assert not roll(restart, "--resume", "--skip", "n2").returncode
    last = roll(restart, "--resume")
    verdict(
        last.returncode or "n2" in restarted,
        f"it exits {last.returncode} with {last.stdout.strip()!r}; the new roll has restarted {restarted}",
    )
