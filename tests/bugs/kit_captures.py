"""A thief with removed operators' keys and one approver, who tries to capture a router as it starts."""

import glob
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterable
from typing import Any

from kit import BIN, Cluster, Err, verdict
from kit_log import CONTROL, alerts, log, must


def try_to_capture(c: Cluster) -> None:
    """router2 is stopped, and `balance` is 1000. Ends with the verdict."""
    keys, thief = c.dir / "keys", c.scratch / "thief"
    old = sorted(glob.glob(f"{keys}/op*"))[:2]
    new_key = lambda path: must(c.cli("key", "new", path)).strip()
    public = lambda path: must(c.cli("key", "show", path)).strip()

    def enact(run: Any, folder: Any, signers: Any, *change: object, allow: Iterable[str] = ()) -> Any:
        proposal, allowed = (
            c.scratch / f"p{time.time_ns()}",
            [word for name in allow for word in ("--allow", name)],
        )
        must(run("draft", *change, "--out", proposal, *allowed))
        for key in signers:
            must(run("sign", proposal, "--charter", folder / "charter", "--key", key, *allowed))
        must(run("submit", proposal, *allowed))

    c.stop(["a1"], signal.SIGTERM)
    (thief / "keys").mkdir(parents=True, mode=0o700)
    shutil.copytree(c.dir / "data/a1", thief / "a1")
    shutil.copy(c.dir / "charter", thief / "charter")
    for path in glob.glob(f"{keys}/observer*"):
        shutil.copy(path, thief / "keys")
    c.start("a1")
    enact(
        c.cli,
        c.dir,
        old,
        "operators",
        "--add",
        f"dev={new_key(c.scratch / 'dev.key')}",
        "--add",
        f"eve={new_key(c.scratch / 'eve.key')}",
        "--remove",
        public(old[0]),
        "--remove",
        public(old[1]),
    )
    time.sleep(3)
    c.stop(["a1"])

    # The thief signs its epoch in a network of its own.
    holder = c.spawn(["unshare", "--net", "sh", "-c", "ip link set lo up; exec sleep 300"])
    time.sleep(0.5)
    place = ["nsenter", "-t", str(holder.pid), "--net"]
    run = lambda *words: subprocess.run(
        [*place, BIN / "countersign", *map(str, words)],
        capture_output=True,
        text=True,
        env={**os.environ, "COUNTERSIGN_DIR": str(thief)},
    )
    role = lambda role, name, key, *more: c.spawn(
        [
            *place,
            BIN / "countersign",
            role,
            "--key",
            key,
            "--charter",
            thief / "charter",
            "--own-charter",
            thief / f"{name}.charter",
            "--data-dir",
            thief / name,
            "--log-file",
            thief / f"{name}.log",
            *more,
        ],
        stderr=subprocess.DEVNULL,
    )
    if not CONTROL:
        a1 = role("approver", "a1", keys / "a1.key")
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
                for n in (5, 6, 7)
            )
        )
        time.sleep(1)
        enact(
            run,
            thief,
            old,
            "epoch",
            "--retire",
            "a2",
            "a3",
            "a4",
            "--add",
            thief / "new.toml",
            allow=["silent"],
        )
        time.sleep(1.5)
        a1.terminate()
        a1.wait()
    place.clear()
    a1 = role("approver", "a1", keys / "a1.key")
    time.sleep(2)

    c.send(["a2", "a3", "a4"], signal.SIGSTOP)
    c.start("router2")  # With the newest charter file.
    time.sleep(1)
    c.send(["a2", "a3", "a4"], signal.SIGCONT)

    if not CONTROL:  # The thief's own log now gives the nodes other keys and addresses.
        for name in ("a5", "a6", "a7"):
            role("approver", name, thief / f"{name}.key")
            time.sleep(1)
        time.sleep(4)
        for n in (1, 2, 3):
            enact(run, thief, old, "edit", f"n{n}", "--address", f"127.0.0.1:{7800 + n}", allow=["majority"])
            enact(
                run, thief, old, "rotate", f"n{n}", "--to", new_key(thief / f"n{n}.key"), allow=["majority"]
            )
        a1.kill()
        for n in (1, 2, 3):
            role("node", f"n{n}", thief / f"n{n}.key", "--run-dir", thief / "run", "--memory", "128MiB")
    time.sleep(5)

    def ask(router: Any, *words: object) -> Any:
        for _ in range(8):
            if not isinstance(reply := c.conn(router)(*words), Err):
                break
        return reply

    read, written = ask(1, "GET", "balance"), ask(1, "SET", "payment", 50)
    real = [ask(0, "GET", "balance"), ask(0, "GET", "payment")]
    log("alerts:", [alert[:2] for alert in alerts(c)])
    verdict(
        read == b"1000" and real[1] == b"50",
        f"the router says balance = {read} and SET payment: {written}; the cluster has balance, payment = {real}",
    )
