"""With every coordinator dark, `draft upgrade` advises retiring them, which the rules refuse.

Promise: CHANGELOG.md's steps, and the advice of a command can be followed.
Trigger: the coordinators do not return after the stop for an upgrade.
Expected: the advice names a way that works.
Happens: "start each with this release, or retire it", and `draft retire` is refused by R10.
"""

from kit import BIN, OLD, Cluster, isolate, verdict
from kit_operators import enrol

isolate()
with Cluster(bin_dir=OLD, nodes=3, racks=3, ranges=1, memory="128MiB") as c:
    dark = c.named(role="coordinator")
    c.stop(list(c.processes))
    c.bin = BIN
    for name in set(c.processes) - set(dark):
        c.start(name, *(["--run-dir", c.dir / "run" / name] if name in c.named(role="node") else []))
    said = c.cli("draft", "upgrade").stderr.strip()
    assert c.cli("draft", "retire", *dark).returncode, "set-up: the last coordinator can be retired"
    c.enact("add", enrol(c, "coordinator", "c9", "control", 7109))
    c.start("c9")
    c.enact("retire", *dark)
    c.enact("upgrade")
    verdict("draft add" in said, said)
