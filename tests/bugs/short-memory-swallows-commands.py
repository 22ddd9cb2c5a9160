"""A router that runs short of memory drops commands in silence, and gives their clients the OK of later ones.

Promise: an acknowledged write is never lost, and replies keep their order. When buffers are short, "a
larger request gets TRYAGAINLATER" (docs/use/clients.md).
Trigger: a value of 1 MiB is on its way to the router. Meanwhile other clients ask for many large values and are slow
to fetch them, so the room for one request falls below 1 MiB. Once the router is idle again, the connection sends a
pipeline of small SETs. There is no fault.
Expected: the large SET gets OK or TRYAGAINLATER. Every command gets its own reply, and each SET that got OK is stored.
Happens: the parser judges the value's size again once all of it has come. It refuses it, and then skips that many
bytes, though it has consumed them already. So the next MiB of commands is dropped with no reply, and their client is
given the replies of the commands after those. A thousand SETs that got OK were never run.
CONTROL=1: there are only four slow connections, so room never runs short.
"""

from kit import Cluster, enc, isolate, until, verdict
from kit_clients_lab import MIB, buffered_mib, crowd_out

isolate()
SMALL = 3000

with Cluster(nodes=3, racks=3, ranges=1) as c:
    admin = c.conn()
    client, large = c.conn(timeout=6), enc("SET", "document", b"d" * MIB)
    readers = crowd_out(c, client, large)
    print("the large SET:", client.read())
    for reader in readers:
        reader.close()
    until(lambda: buffered_mib(admin) < 10, 20, "the router is idle again")

    value = lambda number: b"%05d" % number * 200
    small = b"".join(enc("SET", f"record:{number}", value(number)) for number in range(SMALL))
    client.stream(small)
    replies = []
    try:
        while len(replies) < SMALL:
            replies.append(client.read())
    except OSError as error:
        print(f"after {len(replies)} of {SMALL} replies: {error!r}")
    acknowledged = [number for number, reply in enumerate(replies) if reply == b"OK"]
    lost = [number for number in acknowledged if admin("GET", f"record:{number}") != value(number)]
    verdict(not lost, f"{len(lost)} of {len(acknowledged)} SETs that got OK are not stored")
