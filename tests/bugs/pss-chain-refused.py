"""A chain that clients accept, and that the previous release served, still loads.

Trigger: the intermediate signs with RSA-PSS as OpenSSL 3.0 does by default (its salt is not as long as the
hash), or has an RSA-PSS key.
Expected: the router serves it. Got: it exits with "its certificate 1 was issued by none of the others", which
is untrue.
CONTROL=1 signs with PKCS#1.
"""

import subprocess

from kit import Cluster, isolate, until, verdict
from kit_tls import CONTROL, KINDS, certify, install, serves_tls, tls_flags

isolate()

KINDS.update(
    pss_key=["-newkey", "rsa-pss", "-pkeyopt", "rsa_keygen_bits:2048"],
    pss_signed=KINDS["ec"] + ["-sigopt", "rsa_padding_mode:pss"],
)

with Cluster(nodes=3, racks=3, ranges=1) as c:
    certify(c.scratch, "root", authority=True)
    refused = []
    for kinds in [("rsa2048", "ec")] if CONTROL else [("rsa2048", "pss_signed"), ("pss_key", "ec")]:
        issuer = certify(c.scratch, "issuer", "root", kinds[0], authority=True)[0]
        certificate, key = certify(c.scratch, "leaf", "issuer", kinds[1])
        subprocess.run(
            ["openssl", "verify", "-CAfile", "root.crt", "-untrusted", "issuer.crt", "leaf.crt"],
            cwd=c.scratch,
            check=True,
        )
        install(c, certificate + issuer, key)
        c.stop(["router1"] * c.runs("router1"))
        router = c.start("router1", *tls_flags(c))
        until(lambda: router.poll() is not None or serves_tls(c), 20, "the router serves or ends")
        refused += (
            [(c.scratch / "router1.stderr").read_text().splitlines()[-1]] if router.poll() is not None else []
        )
    verdict(not refused, f"refused: {refused}")
