"""`sign` shows a harmless change, and the operators' signatures hand the cluster to operators who were
removed.

Promise: "`sign` works out the same review afresh, so the operator need not trust the drafter". Replacing an
operator is the cure for a stolen key.

Trigger: op1 and op2 are replaced, and every signer has the newest charter file. Someone with those two
*removed* keys, an observer's key and one approver's key runs a private copy of the log from the ceremony's
charter file, in a network of its own. There they sign an epoch and add two operators, so that its charter has
the real one's number, and run `draft hold n1`. Only the unchanged programs are used.

Expected: `sign` refuses a proposal whose charter 2 is not the charter 2 of the signer's own file, or shows
the real change.
What happens: both signers see only "charter 2 -> 3" and the hold. The real cluster takes it. It now has the
thief's two operators, who can sign alone, and the thief holds three of its four approvers.

CONTROL=1: the hold is drafted on the real cluster.
"""

import glob
import os
import shutil
import subprocess
import time
from typing import Any

from kit import BIN, Cluster, isolate, verdict
from kit_log import CONTROL, log, must

isolate()

with Cluster(nodes=3, racks=3, ranges=4, memory="128MiB") as c:
    keys, thief = c.dir / "keys", c.scratch / "thief"
    old = sorted(glob.glob(f"{keys}/op*"))[:2]
    (thief / "keys").mkdir(parents=True, mode=0o700)
    shutil.copy(c.dir / "charter", thief / "charter")
    for path in glob.glob(f"{keys}/observer*"):
        shutil.copy(path, thief / "keys")
    new_key = lambda path: must(c.cli("key", "new", path)).strip()
    public = lambda path: must(c.cli("key", "show", path)).strip()

    def enact(run: Any, folder: Any, signers: Any, *change: object, allow: str = "") -> Any:
        proposal = c.scratch / f"p{time.time_ns()}"
        allowed = ["--allow", allow] if allow else []
        must(run("draft", *change, "--out", proposal, *allowed))
        for key in signers:
            must(run("sign", proposal, "--charter", folder / "charter", "--key", key, *allowed))
        must(run("submit", proposal, *allowed))

    # The real cluster replaces two operators, and later makes any other change.
    new = [c.scratch / "dev.key", c.scratch / "eve.key"]
    swap = [
        "--add",
        f"dev={new_key(new[0])}",
        "--add",
        f"eve={new_key(new[1])}",
        "--remove",
        public(old[0]),
        "--remove",
        public(old[1]),
    ]
    enact(c.cli, c.dir, old, "operators", *swap)
    enact(c.cli, c.dir, new, "acknowledge")
    before = c.ask("charter", "--fetch")["charter"]
    assert not {public(key) for key in old} & set(before["operators"])

    proposal, own = c.scratch / "hold", [thief / "m1.key", thief / "m2.key"]
    own_keys = [new_key(path) for path in own]
    if CONTROL:
        must(c.cli("draft", "hold", "n1", "--for", "1h", "--out", proposal))
    else:
        holder = c.spawn(["unshare", "--net", "sh", "-c", "ip link set lo up; exec sleep 300"])
        time.sleep(0.5)
        inside = ["nsenter", "-t", str(holder.pid), "--net", str(BIN / "countersign")]
        run = lambda *words: subprocess.run(
            [*inside, *map(str, words)],
            capture_output=True,
            text=True,
            env={**os.environ, "COUNTERSIGN_DIR": str(thief)},
        )
        approver = lambda name, key: c.spawn(
            [*inside, "approver", "--key", key, "--charter", thief / "charter", "--data-dir", thief / name],
            stderr=subprocess.DEVNULL,
            # The thief has a1's key, and not the charter file that the real a1 keeps beside it.
            env={**os.environ, "COUNTERSIGN_OWN_CHARTER": str(thief / f"{name}.charter")},
        )
        approver("a1", keys / "a1.key")
        (thief / "new.toml").write_text(
            "".join(
                must(
                    run(
                        "enrol",
                        "approver",
                        f"a{n}",
                        "--rack",
                        f"control{n}",
                        "--address",
                        f"127.0.0.1:{7900 + n}",
                        "--key",
                        thief / f"a{n}.key",
                    )
                )
                for n in (5, 6)
            )
        )
        time.sleep(1)
        enact(run, thief, old, "epoch", "--retire", "a3", "a4", "--add", thief / "new.toml", allow="silent")
        for name in ("a5", "a6"):
            approver(name, thief / f"{name}.key")
        time.sleep(5)
        enact(run, thief, old, "operators", *swap, "--add", f"m1={own_keys[0]}", "--add", f"m2={own_keys[1]}")
        must(run("draft", "hold", "n1", "--for", "1h", "--out", proposal))

    # The present operators sign with the newest charter file.
    for key in new:
        signed = c.cli("sign", proposal, "--charter", c.dir / "charter", "--key", key)
        if signed.returncode:
            assert not CONTROL, signed.stderr
            verdict(True, f"sign refused it: {signed.stderr.strip()}")
    print("each signer saw:\n" + signed.stdout)
    submitted = c.cli("submit", proposal, "--within", "10s")
    log("submit:", submitted.returncode, submitted.stdout.strip(), submitted.stderr.strip())
    time.sleep(2)
    after = c.ask("charter", "--fetch")["charter"]
    approvers = lambda charter: [
        m["name"] for m in charter["members"] if m["role"] == "approver" and m["standing"] != "retired"
    ]
    unseen = [
        key for key in after["operators"] if key not in before["operators"] and key not in signed.stdout
    ]
    verdict(
        not unseen,
        f"charter {before['number']} -> {after['number']}: {len(unseen)} operators came in that no review showed; approvers {approvers(before)} -> {approvers(after)}",
    )
