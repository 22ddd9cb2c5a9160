"""A bulk load is slowed and not refused (another shape).

Trigger: in an idle cluster, one pipeline of GET k, SET k, GET k for 1,360 keys of one tag. It shows if a
round trip takes 1.4 ms or more, as on a busy machine.
Expected: all succeed, as GET k, SET k does. Got: the tail gets TRYAGAIN, and one write may get UNKNOWN.
`needs_own_trip` counts no trip for any of the three pairs of neighbours, though each key takes two, so the
connection is never paced.
CONTROL=1 leaves out the second GET, which takes as many round trips.
"""

import os

from kit import Cluster, Err, isolate, now, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=1) as c:
    conn = c.conn(timeout=100)
    until(lambda: conn("SET", "k", 1) == b"OK", 20, "the range serves")
    steps = lambda key: [("GET", key), ("SET", key, 1), ("GET", key)][: 2 if os.environ.get("CONTROL") else 3]
    start, replies = now(), conn.pipe([it for n in range(1360) for it in steps(f"{{a}}{n}")])
    errors = [it for it in replies if isinstance(it, Err)]
    verdict(
        not errors,
        f"{len(errors)} of {len(replies)} commands failed, in {now() - start:.1f} s: { {it.split()[0] for it in errors} }",
    )
