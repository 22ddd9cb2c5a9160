"""The router keeps the old pair if clients could not use the new one, and `health` says why (docs/use/clients.md).

Trigger: a pair that an authority issued is renewed by a self-signed one, or is followed by an intermediate that may not sign
certificates, is only for clients, or is constrained to other addresses.
Happens: SIGHUP takes each, every new client fails its handshake, and `health` says ok. CONTROL=1 has a sound intermediate.
"""

import signal
import subprocess
import time

from kit import Cluster, isolate, verdict
from kit_tls import CONTROL, certify, install, restart_with_tls, serves_tls

isolate()
ISSUER = "-key issuer.key -CA root.crt -CAkey root.key -subj /CN=issuer -addext "
CASES = {
    "self-signed": "-key leaf.key -subj /CN=leaf -addext subjectAltName=IP:127.0.0.1",
    "key usage": ISSUER + "keyUsage=digitalSignature",
    "purpose": ISSUER + "extendedKeyUsage=clientAuth",
    "constraint": ISSUER + "nameConstraints=critical,permitted;IP:10.0.0.0/255.0.0.0",
}

with Cluster(nodes=3, racks=3, ranges=1) as c:
    certify(c.scratch, "root", authority=True)
    issuer = certify(c.scratch, "issuer", "root", authority=True)[0]
    leaf, key = certify(c.scratch, "leaf", "issuer")
    install(c, leaf + issuer, key)
    restart_with_tls(c)
    broken = []
    for case, options in ({"sound": ISSUER + "keyUsage=keyCertSign"} if CONTROL else CASES).items():
        made = subprocess.check_output(
            f"openssl req -x509 -days 90 {options}".split(), cwd=c.scratch, text=True
        )
        for chain in (leaf + issuer, made if case == "self-signed" else leaf + made):
            install(c, chain, key)
            c.send(["router1"], signal.SIGHUP)
            time.sleep(1.5)
        broken += [] if serves_tls(c) else [case]
    verdict(
        not broken, f"new clients failed after {broken}; `health` says {c.cli('health').stdout.split()[:3]}"
    )
