"""A pair that clients could not use never replaces the one in force.

Trigger: the renewed certificate is of version 3 but names no host (no subjectAltName), or has a key usage
without digitalSignature, or is signed with SHA-1.
Got: SIGHUP takes it, every new client fails its handshake, and `health` says ok. CONTROL=1 renews properly.
"""

import signal
import subprocess
import time

from kit import Cluster, isolate, verdict
from kit_tls import CONTROL, certify, install, restart_with_tls, serves_tls

isolate()
NAMED = "subjectAltName=IP:127.0.0.1"
CASES = {
    "no name": ("basicConstraints=CA:FALSE", "-sha256"),
    "key usage": (NAMED + "\nkeyUsage=critical,keyCertSign", "-sha256"),
    "SHA-1": (NAMED, "-sha1"),
}

with Cluster(nodes=3, racks=3, ranges=1) as c:
    certify(c.scratch, "root", authority=True)
    good, key = certify(c.scratch, "leaf", "root")
    install(c, good, key)
    restart_with_tls(c)
    subprocess.check_call(
        ["openssl", "req", "-new", "-key", "leaf.key", "-subj", "/CN=router", "-out", "csr"], cwd=c.scratch
    )
    broken = []
    for case, flaw in CASES.items():
        extensions, digest = (NAMED, "-sha256") if CONTROL else flaw
        (c.scratch / "extensions").write_text(extensions + "\n")
        issue = (
            f"openssl x509 -req -in csr -CA root.crt -CAkey root.key -days 90 -extfile extensions {digest}"
        )
        renewed = subprocess.check_output(issue.split(), cwd=c.scratch, text=True, stderr=subprocess.DEVNULL)
        for certificate in (good, renewed):
            install(c, certificate, key)
            c.send(["router1"], signal.SIGHUP)
            time.sleep(1.5)
        broken += [] if serves_tls(c) else [case]
    verdict(
        not broken, f"new clients failed after {broken}; `health` says {c.cli('health').stdout.split()[:3]}"
    )
