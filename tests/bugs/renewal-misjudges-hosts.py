"""A pair that clients could not use never replaces the one in force.

Trigger: the renewal has the router's address as a DNS name, or replaces a name with a wildcard that clients do not
match with it, or the certificate in force has its name only in its subject and the renewal is for another.
Got: SIGHUP takes it, and every new client fails its handshake. CONTROL=1 has renewals that clients can use.
"""

import signal
import socket
import ssl
import subprocess
import time

from kit import Cluster, isolate, until, verdict
from kit_tls import CONTROL, certify, install, tls_flags

isolate()
# The host that clients ask for, and the subjectAltName in force, of a bad renewal, and of a good one.
CASES = {
    "address as a name": ("127.0.0.1", "IP:127.0.0.1", "DNS:127.0.0.1", "DNS:a.test,IP:127.0.0.1"),
    "short wildcard": ("router.internal", "DNS:router.internal", "DNS:*.internal", "DNS:Router.Internal"),
    "underscore": ("router_1.a.test", "DNS:router_1.a.test", "DNS:*.a.test", "DNS:router_1.a.test"),
    "subject only": ("router.a.test", "", "DNS:other.a.test", "DNS:*.a.test"),
}

with Cluster(nodes=3, racks=3, ranges=1) as c:
    certify(c.scratch, "root", authority=True)
    key, broken = certify(c.scratch, "leaf", "root")[1], []
    address, port = c.routers[0].rsplit(":", 1)

    def issue(subject: str, hosts: str) -> bytes:
        words = f"openssl req -x509 -key leaf.key -CA root.crt -CAkey root.key -subj /CN={subject}"
        words += " -addext basicConstraints=CA:FALSE" + (hosts and f" -addext subjectAltName={hosts}")
        text = subprocess.check_output(words.split(), cwd=c.scratch, text=True, stderr=subprocess.DEVNULL)
        install(c, text, key)
        return ssl.PEM_cert_to_DER_cert(text)

    def served(host: str) -> bytes | None:
        context = ssl.create_default_context(cafile=c.scratch / "root.crt")
        try:
            with context.wrap_socket(
                socket.create_connection((address, int(port)), 5), server_hostname=host
            ) as tls:
                return tls.getpeercert(True)
        except OSError:
            return None

    for case, (host, in_force, bad, good) in CASES.items():
        first = issue(host, in_force)
        c.stop(["router1"], signal.SIGTERM)
        c.start("router1", *tls_flags(c))
        until(lambda: served(host) == first, 20, "the router with TLS")
        renewed = issue("renewed", good if CONTROL else bad)
        c.send(["router1"], signal.SIGHUP)
        time.sleep(1.5)
        broken += [] if served(host) == (renewed if CONTROL else first) else [case]
    verdict(not broken, f"the renewal went wrong in {broken}")
