"""Promise: a node that is out costs a write one sync and one round trip, at any size.

Six nodes run, and observers that never start make the charter as long as that of 450 nodes. 700 writes a second then ask each
survivor for about 140 deposits a second, as 300,000 would there. Each node once sent only 49 messages of them.
"""

import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from kit import isolate, verdict
from kit_load import Lab, Load

isolate()
WRITES = "--workload postings --reads 0 --distribution uniform --connections 256 --rate 700 --one-by-one"
ENTRY = '[[member]]\nname = "idle{}"\nrole = "observer"\nkey = "{}"\n\n'

p99_ms = {}
for members in (30, 490):
    with Lab(nodes=6, racks=6) as c:
        keys = (Ed25519PrivateKey.generate().public_key() for _ in range(members - len(c.processes)))
        entries = (ENTRY.format(number, key.public_bytes_raw().hex()) for number, key in enumerate(keys))
        (c.scratch / "idle.toml").write_text("".join(entries))
        c.enact("add", c.scratch / "idle.toml")
        time.sleep(2)
        for state, stopped in (("all well", []), ("n1 is out", ["n1"]), ("a1 is down too", ["a1"])):
            c.stop(stopped)
            print(f"{members} members, {state}:", figures := Load(c, WRITES, 6).end().figures())
            p99_ms[members, state] = figures.p99_ms
    time.sleep(1.5)
long, short = (p99_ms[members, "n1 is out"] for members in (490, 30))
verdict(long < max(10, 2 * short), f"write p99 is {long:.0f} ms with 490 members and {short:.0f} ms with 30")
