"""A user who may write under `{*}:public:` still spells out the tags of other users' keys, with SCAN alone.

Promise: with `--prefix '{*}...'`, SCAN "shows none of their names", and only roughly how many there are.
Trigger: the user keeps 10,000 keys of its own in the last tag. One SCAN reads 10,000 keys, others' included, so its reply is
short by exactly the number of forbidden keys after its cursor. A key of its own in a guessed tag puts the cursor anywhere.
Expected: the replies do not tell which tags exist.
Happens: a binary search gives each tag, which in a ledger is the customer's name. Nothing is refused or logged.
CONTROL=1: the user keeps 9,000 keys, so that no SCAN reaches its bound.
"""

import bisect
import string

from kit import Cluster, Conn, isolate, verdict
from kit_clients_lab import CONTROL, add_user

isolate()
TAGS, OWN = ["alice", "bob7", "clinic"], 9_000 if CONTROL else 10_000
LETTERS = sorted(string.ascii_lowercase + string.digits + "|")


def hidden_after(guest: Conn, guess: str) -> int:
    marker = f"{{{guess} }}:public:"
    assert guest("SET", marker, 1) == b"OK"
    cursor, _ = guest("SCAN", 0, "COUNT", 1)
    _, keys = guest("SCAN", cursor, "COUNT", 10_000)
    assert guest("DEL", marker) == 1
    return OWN - len(keys)


def spell(guest: Conn, rank: int, known: str = "") -> str:
    """The tag of the forbidden key that is so many from the last."""
    place = bisect.bisect(LETTERS, False, key=lambda letter: hidden_after(guest, known + letter) < rank)
    return known if place in (0, len(LETTERS)) else spell(guest, rank, known + LETTERS[place - 1])


with Cluster(nodes=3, racks=3, ranges=1) as c:
    guest = Conn(c.routers[0], *add_user(c, "guest", "--prefix", "{*}:public:"))
    for tag in TAGS:
        assert c.conn()("SET", f"{{{tag}}}:balance", 1) == b"OK"
        assert guest("EXISTS", f"{{{tag}}}:balance").startswith("NOPERM")
    assert set(guest.pipe([("SET", f"{{~}}:public:{n}", 1) for n in range(OWN)])) == {b"OK"}
    first = hidden_after(guest, "")
    learnt = [spell(guest, rank) for rank in range(first, first - len(TAGS), -1)]
    verdict(not set(learnt) & set(TAGS), f"SCAN revealed the tags {learnt}")
