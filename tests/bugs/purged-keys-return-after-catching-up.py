"""An acknowledged DELRANGE stays done. An old disk makes no majority with a lagging copy.

Trigger: a prefix is being restored into a cluster in use. n2's disk is backed up, and n3 stops for maintenance. The range
splits just below the prefix, and the restore ends. Later a client purges a span that reaches into both halves, and gets
OK. Then n2 is put back from its backup, and n3 returns.
Expected: the purged keys stay absent, as with CONTROL=1, where the restore has ended before the backup.
Happens: each copy that catches up gets the split and the purge together. It judges the purge by the closed keys that the
split gave away, and skips it. n2 and n3 then outvote n1, which gives up its data. The purged keys are back for good.

OLD_DISK=0 leaves n2 alone. Then only n3 skips the purge, and it is accused and rebuilt.
"""

import os
import shutil
import signal
import time

from kit import Cluster, Conn, Err, isolate, until, verdict

isolate()
CONTROL, OLD_DISK = os.environ.get("CONTROL"), os.environ.get("OLD_DISK") != "0"
PURGED, RESTORED = ([f"{letter}:{number}" for number in range(5)] for letter in "bm")
with Cluster(nodes=3, racks=3, ranges=1, dead_after="600s", memory="128MiB") as c:
    password, place, disk = "p" * 20, c.scratch / "backup", c.scratch / "disk"
    add = ("user", "--users", c.dir / "users.toml", "add", "purger", "--delete-spans", "--password-stdin")
    c.cli(*add, input=password, check=True)
    c.send(c.named(role="router"), signal.SIGHUP)
    time.sleep(0.5)
    r, data = Conn(c.routers[0], "purger", password), c.processes["n2"]["data_dir"]
    read = lambda keys: r.pipe([("GET", key) for key in keys])

    def settle() -> None:
        time.sleep(4)
        until(lambda: c.ask("status")["under_replicated"] == 0, 30, "whole ranges")

    def split(key: str, ranges: int) -> None:
        c.enact("split", key)
        until(lambda: c.ask("status")["ranges"] == ranges, 20, "the split")

    split("m:3", 2)  # So that the backup has a part for each share.
    assert set(r.pipe([("SET", key, "old") for key in PURGED + RESTORED])) == {b"OK"}
    digest = c.ask("backup", "create", "--to", place)["digest"]
    assert r("DEL", *RESTORED) == len(RESTORED)
    # Two machines share the restore, so its keys stay closed until the second has done its part.
    restore = lambda share: c.cli(
        "restore",
        "--from",
        place,
        "--digest",
        digest,
        "--prefix",
        "m:",
        "--allow",
        "torn",
        "--share",
        share,
        check=True,
    )
    restore("1/2")
    assert isinstance(r("GET", RESTORED[0]), Err), "the keys should be closed"
    if CONTROL:
        restore("2/2")
    time.sleep(3)

    c.stop(["n2"], signal.SIGTERM)
    shutil.copytree(data, disk, ignore=shutil.ignore_patterns("reserve*"))
    c.start("n2")
    settle()
    c.stop(["n3"], signal.SIGTERM)

    split("m", 3)
    if not CONTROL:
        restore("2/2")
    until(lambda: read(RESTORED) == [b"old"] * 5, 10, "the restored keys")
    assert r("DELRANGE", "b", "n") == b"OK" and read(PURGED + RESTORED) == [None] * 10

    if OLD_DISK:
        c.stop(["n2"])
        shutil.rmtree(data)
        shutil.rmtree(c.dir / "run" / "n2")
        shutil.copytree(disk, data)
        c.start("n2")
    c.start("n3")
    settle()
    settle()
    until(
        lambda: not any(isinstance(reply, Err) and "TRYAGAIN" in reply for reply in read(PURGED)),
        20,
        "answers",
    )
    values = read(PURGED)
    kinds = ("answers-differ", "copy-diverged", "copies-disputed")
    alerts = [(a["kind"], a["culprit"]) for a in c.ask("alerts") if a["kind"] in kinds]
    verdict(
        values == [None] * 5 and not alerts, f"DELRANGE gave OK; its keys now read {values}; alerts {alerts}"
    )
