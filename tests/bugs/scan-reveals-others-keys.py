"""A user with a prefix such as `{*}:public:` can spell out the name of every other tagged key, with SCAN alone.

Promise: `--prefix` allows "only keys that begin with this", and a command beyond a user's rights gets NOPERM.
EXISTS and RANGE of the same keys are refused.
Trigger: the user sends `SCAN 0 MATCH GUESS* COUNT 1`. The reply lists no key, but its cursor is 0 only if no key at
all begins with the guess. So it extends the guess a byte at a time. In the manual's ledger the names say who paid
whom, and who was declined.
Expected: the replies do not depend on keys that the user may not read.
Happens: it recovers every name, and the access log has no line of it.
CONTROL=1: the user's prefix names one tag.
"""

import string

from kit import Cluster, Conn, Err, isolate, verdict
from kit_clients_lab import CONTROL, add_user

isolate()
SECRETS = ["{alice}:declined:out:rent", "{bob}:record:in:{alice}:t1", "{clinic}:record:in:{bob}:t7"]
LETTERS = string.ascii_lowercase + string.digits + "{}:"

with Cluster(nodes=3, racks=3, ranges=1) as c:
    prefix = "{alice}:public:" if CONTROL else "{*}:public:"
    guest = Conn(c.routers[0], *add_user(c, "guest", "--read-only", "--prefix", prefix))
    for key in SECRETS:
        assert c.conn()("SET", key, "secret") == b"OK"
        assert guest("EXISTS", key).startswith("NOPERM")
    found, guesses, asked = [], ["{"], 0
    while guesses and asked < 20_000:
        guess = guesses.pop()
        replies = guest.pipe([("SCAN", 0, "MATCH", f"{guess}{letter}*", "COUNT", 1) for letter in LETTERS])
        asked += len(LETTERS)
        longer = [
            guess + it
            for it, reply in zip(LETTERS, replies)
            if not isinstance(reply, Err) and reply[0] != b"0"
        ]
        guesses += longer
        found += [] if longer else [guess]
    refusals = sum('"refused"' in line and '"scan"' in line for line in open(c.processes["router1"]["log"]))
    learnt = sorted(set(found) & set(SECRETS))
    verdict(not learnt, f"{asked} SCANs, with {refusals} refusals in the log, revealed {learnt}")
