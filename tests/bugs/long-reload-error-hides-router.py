"""A faulty certificate never replaces the one in force, and `health` says why. `health` lists
what holds.

Trigger: a certificate chain (RSA: the certificate, an intermediate and the root) is saved on one line, and
the router gets SIGHUP.
Expected: `health` shows `reload-failed`, and nothing else. What happens: the error quotes the whole line as
byte values, which takes the router's report past the 16 KiB that its kind may have. The router then sends no
report at all. `health` says `ok`: it shows neither this nor any other problem of that router's port, such as
a certificate that is about to expire.
CONTROL=1 saves only the first certificate in that way.
"""

import signal
import time

from kit import Cluster, isolate, verdict
from kit_tls import CONTROL, certify, install, restart_with_tls, serves_tls

isolate()

with Cluster(nodes=3, racks=3, ranges=2) as c:
    root = certify(c.scratch, "root", kind="rsa4096", authority=True)[0]
    issuer = certify(c.scratch, "issuer", "root", "rsa4096", authority=True)[0]
    certificate, key = certify(c.scratch, "first", "issuer", "rsa2048")
    install(c, certificate + issuer + root, key)
    restart_with_tls(c)
    install(c, " ".join((certificate if CONTROL else certificate + issuer + root).split()), key)
    c.send(["router1"], signal.SIGHUP)
    time.sleep(15)
    codes = [problem["code"] for problem in c.ask("health")["problems"]]
    verdict(codes == ["reload-failed"], f"`health` lists {codes}; the router serves: {serves_tls(c)}")
