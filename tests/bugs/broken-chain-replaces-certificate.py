"""docs/use/clients.md: "A pair that clients could not use never replaces the one in force, and `health`
says why."

Trigger: the authority has moved to a new intermediate. The renewed certificate is joined with last time's
intermediate, so that the second certificate of the file did not issue the first, and the router gets SIGHUP.
Expected: clients can still connect. What happens: the router takes the file, every new connection fails its
handshake, and `health` says `ok`.
CONTROL=1 joins it with the right intermediate.
"""

import signal
import time

from kit import Cluster, isolate, verdict
from kit_tls import CONTROL, certify, install, restart_with_tls, serves_tls

isolate()

with Cluster(nodes=3, racks=3, ranges=2) as c:
    certify(c.scratch, "root", authority=True)
    old, new = (
        certify(c.scratch, name, "root", authority=True)[0] for name in ("issuer-2026", "issuer-2027")
    )
    certificate, key = certify(c.scratch, "first", "issuer-2026")
    install(c, certificate + old, key)
    restart_with_tls(c)
    certificate, key = certify(c.scratch, "second", "issuer-2027")
    install(c, certificate + (new if CONTROL else old), key)
    c.send(["router1"], signal.SIGHUP)
    time.sleep(5)
    served = sum(serves_tls(c) for _ in range(10))
    verdict(
        served == 10,
        f"{served} of 10 new clients were served, and `health` says {c.cli('health').stdout.split()[:3]}",
    )
