"""Pipelines keep their speed.

Trigger: no fault. One pipeline of `DEL a{n} b{n}`, `SET a{n}`, `SET b{n}` for 1,400 values of n: no two n
share a key or a tag.
Expected: a few round trips, as with a DEL for each key. Got: one round trip with a sync
for each n, since a gate holds back all later entries of every lane. It is a bug here if it takes 10 times as
long as with single deletes.
CONTROL=1 deletes each key on its own both times.
"""

import os
from typing import Any

from kit import Cluster, Err, isolate, now, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=4) as c:
    conn = c.conn(timeout=100)
    until(lambda: conn("SET", "k", 1) == b"OK", 20, "the range serves")

    def run(together: Any) -> Any:
        deletes = lambda n: [("DEL", f"a{n}", f"b{n}")] if together else [("DEL", f"a{n}"), ("DEL", f"b{n}")]
        start, replies = (
            now(),
            conn.pipe(
                [it for n in range(1400) for it in [*deletes(n), ("SET", f"a{n}", n), ("SET", f"b{n}", n)]]
            ),
        )
        return now() - start, sum(isinstance(it, Err) for it in replies)

    (single, _), (joint, errors) = run(False), run(not os.environ.get("CONTROL"))
    verdict(
        joint < 10 * single and not errors,
        f"{joint:.2f} s with {errors} errors, against {single:.2f} s with single deletes",
    )
