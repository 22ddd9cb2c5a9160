"""A pair that clients could not use never replaces the one in force.

Trigger: the file's second certificate has the issuer's key, but another name (the authority was renamed and
kept its key), or is no CA.
Got: SIGHUP takes it, and every new client fails its handshake. CONTROL=1 joins the right intermediate.
"""

import signal
import subprocess
import time

from kit import Cluster, isolate, verdict
from kit_tls import CONTROL, certify, install, restart_with_tls, serves_tls

isolate()

with Cluster(nodes=3, racks=3, ranges=1) as c:
    certify(c.scratch, "root", authority=True)
    issuer = certify(c.scratch, "issuer", "root", authority=True)[0]
    certificate, key = certify(c.scratch, "leaf", "issuer")
    install(c, certificate + issuer, key)
    restart_with_tls(c)
    broken = []
    for case in (
        "-subj /CN=renamed -addext keyUsage=keyCertSign",
        "-subj /CN=issuer -addext basicConstraints=CA:FALSE",
    ):
        other = subprocess.check_output(
            f"openssl req -x509 -key issuer.key -days 90 -CA root.crt -CAkey root.key {case}".split(),
            cwd=c.scratch,
            text=True,
        )
        for second in (issuer, issuer if CONTROL else other):
            install(c, certificate + second, key)
            c.send(["router1"], signal.SIGHUP)
            time.sleep(1.5)
        broken += [] if serves_tls(c) else [case]
    verdict(
        not broken, f"new clients failed after {broken}; `health` says {c.cli('health').stdout.split()[:3]}"
    )
