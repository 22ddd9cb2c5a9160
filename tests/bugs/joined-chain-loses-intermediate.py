"""docs/use/clients.md: "A pair that clients could not use never replaces the one in force, and `health`
says why."

Trigger: the renewed certificate's file has no line break at its end, and is joined with its intermediate by
`cat`. The router gets SIGHUP.
Expected: clients can still connect. What happens: the router takes the file but drops the intermediate, every
new connection fails its handshake, and `health` says `ok`.
CONTROL=1 keeps the line break.
"""

import signal
import time

from kit import Cluster, isolate, verdict
from kit_tls import CONTROL, certify, install, restart_with_tls, serves_tls

isolate()

with Cluster(nodes=3, racks=3, ranges=2) as c:
    certify(c.scratch, "root", authority=True)
    issuer = certify(c.scratch, "issuer", "root", authority=True)[0]
    certificate, key = certify(c.scratch, "first", "issuer")
    install(c, certificate + issuer, key)
    restart_with_tls(c)
    certificate, key = certify(c.scratch, "second", "issuer")
    install(c, (certificate if CONTROL else certificate.rstrip()) + issuer, key)
    c.send(["router1"], signal.SIGHUP)
    time.sleep(5)
    served = sum(serves_tls(c) for _ in range(10))
    verdict(
        served == 10,
        f"{served} of 10 new clients were served, and `health` says {c.cli('health').stdout.split()[:3]}",
    )
