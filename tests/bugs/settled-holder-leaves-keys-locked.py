"""A settlement that the program itself suggests leaves undisputed keys locked for good, with no alert.

Promise: `draft settle` ends a dispute with the chosen version, value or deletion. An open transaction raises
`keys-locked`, and ends once its ranges serve undisputed.
Trigger: one voter is down, and a customer's balance is altered in another's table. A payment across tags locks the
balance and the customer's status, so the balance and the payment's list of locks are disputed. Operators `--set` the
balance. For the rest `draft settle` says "use --keep or --delete". The payment was never made, so they delete it.
Expected: that is refused, or the customer's keys are served again.
Happens: the locks on the status and on the payment's id stay, and nothing names their holder. GET and SET of the status,
the resent payment, and every listing or purge that reaches the tag get TRYAGAINLATER from then on, also with all three
voters up. `status` says that no lock is old.
CONTROL=1: operators keep the sound copy's version of the rest.
"""

import json
import os
import time

from kit import Err, isolate, until, verdict
from kit_ranges_lab import alter_row, divided, purger, whole

isolate()
PAY = (
    "ONCE",
    "p1",
    "ATOMIC",
    "ADD",
    "{z}n",
    -5000000000,
    "MIN",
    0,
    "ADD",
    "{bank}n",
    5000000000,
    "SET",
    "{z}status",
    "paid",
)

# The leader may compare the copies by itself before the payment comes. Then only the balance is disputed.
for _ in range(4):
    with divided("{m}", dead_after="5s") as c:
        r = purger(c)
        assert r("MSET", "{z}n", 6461827345, "{z}status", "open") == b"OK"
        # The bank becomes the busiest tag, so payments lock the customer. The bulk takes the balance into a table.
        assert all(
            r("ATOMIC", "ADD", "{bank}n", 0, "ADD", f"{{other{number}}}", 1) == [] for number in range(60)
        )
        assert all(r("SET", f"{{y}}{number}", os.urandom(256 << 10)) == b"OK" for number in range(100))
        disputes = lambda: {
            it["row"]: it["id"] for it in json.loads(c.cli("disputes", "--json").stdout)["disputes"]
        }

        c.stop(["n3"])
        time.sleep(7)
        alter_row(c, "n2", b"6461827345", b"1461827345")
        until(lambda: r("SET", "{y}", 1) == b"OK", 20, "a write")
        print("payment ->", r(*PAY))
        time.sleep(3)
        print("in dispute:", list(rows := disputes()))
        if len(rows) < 2:
            continue
        c.enact("settle", rows['the key "{z}n"'], "--set", 6461827345)
        try:
            c.enact(
                "settle", "--range", 1, *(["--keep", "n1"] if os.environ.get("CONTROL") else ["--delete"])
            )
        except RuntimeError as refusal:
            print(refusal)
            c.enact("settle", "--range", 1, "--keep", "n1")
        c.start("n3")
        whole(c)
        time.sleep(10)
        assert not disputes()

        replies = [
            r(*words)
            for words in [("GET", "{z}status"), PAY, ("RANGE", "{z}", ""), ("DELRANGE", "{z}", "{z}~")]
        ]
        print(
            *replies,
            *(line for line in c.cli("status").stdout.splitlines() if line.startswith("locks")),
            sep="\n",
        )
        failed = sum(isinstance(reply, Err) for reply in replies)
        verdict(
            not failed,
            f"{failed} of 4 commands fail after the settlement; `health` says keys-locked: {'keys-locked' in c.cli('health').stdout}",
        )
verdict(True, "no transaction's row came to be disputed")
