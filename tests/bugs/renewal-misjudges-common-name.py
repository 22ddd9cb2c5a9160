"""A renewal that is for every name of the one in force is taken, and a pair that clients could not use is not.

Trigger: the certificate in force has its host only as its common name. The renewal has the same name and gains an address,
or has a wildcard for it; or it keeps the address, and `localhost` gives way to another name.
Got: the first two are refused, so the old one stays until it expires. The third is taken, and new clients are shut out.
CONTROL=1 has the hosts as DNS names too.
"""

import signal
import socket
import ssl
import subprocess

from kit import Cluster, isolate, now, until, verdict
from kit_tls import CONTROL, certify, install, tls_flags

isolate()
# The host that clients ask for, the addresses in force, the renewal's name and addresses, and whether it is good.
CASES = {
    "gains an address": ("router", [], "router", ["IP:127.0.0.1"], True),
    "becomes a wildcard": ("router.a.test", [], "*.a.test", [], True),
    "loses localhost": ("localhost", ["IP:127.0.0.1"], "renewed", ["IP:127.0.0.1"], False),
}

with Cluster(nodes=3, racks=3, ranges=1) as c:
    certify(c.scratch, "root", authority=True)
    key, broken = certify(c.scratch, "leaf", "root")[1], []
    address, port = c.routers[0].rsplit(":", 1)

    def issue(name: str, addresses: list[str]) -> bytes:
        hosts = ",".join(addresses + ([f"DNS:{name}"] if CONTROL else []))
        words = f"openssl req -x509 -key leaf.key -CA root.crt -CAkey root.key -subj /CN={name}"
        words += " -addext basicConstraints=CA:FALSE" + (hosts and f" -addext subjectAltName={hosts}")
        text = subprocess.check_output(words.split(), cwd=c.scratch, text=True, stderr=subprocess.DEVNULL)
        install(c, text, key)
        return ssl.PEM_cert_to_DER_cert(text)

    def served(host: str) -> bytes | None:
        context = ssl.create_default_context(cafile=c.scratch / "root.crt")
        try:
            plain = socket.create_connection((address, int(port)), 5)
            with context.wrap_socket(plain, server_hostname=host) as tls:
                return tls.getpeercert(True)
        except OSError:
            return None

    for case, (host, in_force, name, addresses, is_good) in CASES.items():
        first = issue(host, in_force)
        c.stop(["router1"], signal.SIGTERM)
        c.start("router1", *tls_flags(c))
        until(lambda: served(host) == first, 20, "the router with TLS")
        renewed, end = issue(name, addresses), now() + 3
        c.send(["router1"], signal.SIGHUP)
        until(lambda: served(host) != first or now() > end, 20, "the renewal")
        broken += [] if served(host) == (renewed if is_good else first) else [case]
    verdict(not broken, f"the renewal went wrong in {broken}")
