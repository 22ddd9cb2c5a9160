"""A pair that clients could not use never replaces the one in force.

Trigger: the renewed certificate names another host than clients ask for, or is signed with RSA-PSS over SHA-1.
Got: SIGHUP takes it, and every new client fails its handshake. CONTROL=1 adds a host, and signs with RSA-PSS over
SHA-256. Those must be taken.
"""

import signal
import ssl
import subprocess
import time

from kit import Cluster, isolate, verdict
from kit_tls import CONTROL, certify, install, restart_with_tls, serves_tls

isolate()
PSS = "-sigopt rsa_padding_mode:pss"
CASES = {
    "other host": ("IP:127.0.0.1,DNS:other.test" if CONTROL else "DNS:other.test", "-sha256"),
    "RSA-PSS": ("IP:127.0.0.1,DNS:other.test", f"{PSS} -sha256" if CONTROL else f"{PSS} -sha1"),
}

with Cluster(nodes=3, racks=3, ranges=1) as c:
    certify(c.scratch, "root", kind="rsa2048", authority=True)
    good, key = certify(c.scratch, "leaf", "root")
    subprocess.check_call(
        ["openssl", "req", "-new", "-key", "leaf.key", "-subj", "/CN=router", "-out", "csr"], cwd=c.scratch
    )
    (host, port), broken = c.routers[0].rsplit(":", 1), []
    for case, (hosts, digest) in CASES.items():
        install(c, good, key)
        restart_with_tls(c)
        (c.scratch / "extensions").write_text(f"subjectAltName={hosts}\n")
        issue = (
            f"openssl x509 -req -in csr -CA root.crt -CAkey root.key -days 90 -extfile extensions {digest}"
        )
        renewed = subprocess.check_output(issue.split(), cwd=c.scratch, text=True, stderr=subprocess.DEVNULL)
        install(c, renewed, key)
        c.send(["router1"], signal.SIGHUP)
        time.sleep(1.5)
        is_taken = ssl.get_server_certificate((host, int(port))).split() == renewed.split()
        broken += [] if serves_tls(c) and is_taken == CONTROL else [case]
    verdict(not broken, f"the renewal went wrong in {broken}")
