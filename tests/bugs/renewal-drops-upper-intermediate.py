"""A variant of `renewal-drops-intermediate`: the chain has two intermediates, and the renewal keeps only the lower.

Promise: the router keeps the old pair if clients could not use the new one, and `health` says why (docs/use/clients.md).
Trigger: root, policy CA, issuing CA. The renewal is the new certificate followed by its issuer alone.
Expected: clients can still connect. Happens: every new client fails its handshake, and `health` says ok.
CONTROL=1 renews with the whole chain.
"""

import signal
import time

from kit import Cluster, isolate, verdict
from kit_tls import CONTROL, certify, install, restart_with_tls, serves_tls

isolate()

with Cluster(nodes=3, racks=3, ranges=1) as c:
    certify(c.scratch, "root", authority=True)
    policy = certify(c.scratch, "policy", "root", authority=True)[0]
    issuer = certify(c.scratch, "issuer", "policy", authority=True)[0]
    certificate, key = certify(c.scratch, "leaf", "issuer")
    install(c, certificate + issuer + policy, key)
    restart_with_tls(c)
    certificate, key = certify(c.scratch, "leaf", "issuer")
    install(c, certificate + issuer + (policy if CONTROL else ""), key)
    c.send(["router1"], signal.SIGHUP)
    time.sleep(4)
    served, health = sum(serves_tls(c) for _ in range(10)), c.cli("health").stdout.split()[:3]
    verdict(served == 10, f"{served} of 10 new clients were served, and `health` says {health}")
