"""Another user's keys under a very long tag make SCAN fail for good for a user with a `{*}` prefix.

Promise: SCAN returns each key that exists throughout, and keys of up to 4 KiB are served (docs/use/commands.md).
Trigger: a tag of 4,093 bytes has 999 keys. The user's prefix is `{*}:record:`.
Happens: the scan skips to that tag plus `:record:`, which is longer than any key, and gets `ERR key is too large`.
CONTROL=1: the tag has 4,003 bytes.
"""

from kit import Cluster, Conn, Err, isolate, verdict
from kit_clients_lab import CONTROL, add_user

isolate()

with Cluster(nodes=3, racks=3) as c:
    tag = "{" + "n" * (4001 if CONTROL else 4091) + "}"
    keys = [f"{tag}{number:03}" for number in range(999)] + ["{zoe}:record:1"]
    assert set(c.conn().pipe([("SET", key, 1) for key in keys])) == {b"OK"}
    user = Conn(c.routers[0], *add_user(c, "auditor", "--prefix", "{*}:record:"))
    cursor, found = b"", list[bytes]()
    while cursor != b"0":
        if isinstance(reply := user("SCAN", cursor or 0), Err):
            verdict(False, reply)
        cursor, found = reply[0], found + reply[1]
    verdict(found == [b"{zoe}:record:1"], f"SCAN found {found}")
