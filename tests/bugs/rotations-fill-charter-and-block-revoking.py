"""After about 60 rotations of every key in a cluster of 500 processes, a stolen key can never be revoked.

Promise: `draft revoke` voids a stolen key, and the guide rotates every key (docs/operate/operating.md). The only limit
that the manual gives a charter is 4,096 members.
Trigger: some 25,000 to 31,000 keys have been replaced in the cluster's life. To be quick, this has 3,900 members.
Expected: a revocation still passes. An earlier rotation may be refused to leave room for it.
Happens: the charter lists every former key for good, and must fit in a block of 1 MiB. Nothing warns as it fills.
Approvers then refuse every revocation, rotation and new member, and no decision can shorten it.
CONTROL=1: one rotation.
"""

import os
import re

from kit import Cluster, isolate, verdict
from kit_stress_lab import add_idle_nodes, enact, new_keys

isolate()

KEY_BYTES = 32

with Cluster(nodes=4, racks=4, ranges=4, dead_after="1h", balance_moves_per_minute=0) as c:
    names = add_idle_nodes(c, 3_900)
    count = len(names)
    for _ in range(1 if os.environ.get("CONTROL") else 16):
        try:
            enact(c, "rotate", "--keys", new_keys(c, names[:count]))
            print(f"replaced {count} keys", flush=True)
            enact(
                c, "acknowledge"
            )  # It empties the list of recent changes, which is all that can ever be freed.
        except RuntimeError as error:
            sizes = re.search(r"may take (\d+) bytes, and this one takes (\d+)", str(error))
            count -= (int(sizes[2]) - int(sizes[1])) // (KEY_BYTES + 3) + 1 if sizes else count
            if count <= 0:
                break
    try:
        enact(c, "revoke", "n4", "c2")
    except RuntimeError as error:
        verdict(False, f"the revocation fails: {str(error)[:110]}")
    verdict(True, "the keys are revoked")
