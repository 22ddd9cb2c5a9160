"""Promises a router's own retry never applies a write twice and each key is linearizable.

Trigger: no fault. One connection pipelines, on one tag: a debit, eight GETDELs whose old values come to just
under 8 MiB, a SET, and 900 GETs of the key that was set. Each command is within every limit.
Expected: the debit applies once, and each GETDEL returns its value.
Got: the router sends them as one batch, which the range applies. The router then adds the GETs' replies to
the batch's, finds the sum above 8 MiB, takes the batch for refused, and sends it again in parts. The debit
applies twice, and each GETDEL returns nil: the values are gone, and no one has received them.
CONTROL=1 leaves out the GETs.
"""

import os

from kit import Cluster, Err, isolate, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=1) as c:
    wrong = []
    for n, short in enumerate([400, 500, 600, 700, 800]):
        r, tag = c.conn(), f"{{acct:{n}}}"
        values = [b"x" * ((1 << 20) - (short if i == 0 else 0)) for i in range(8)]
        assert r("SET", tag + "balance", 1000) == b"OK" and all(
            r("SET", f"{tag}file{i}", v) == b"OK" for i, v in enumerate(values)
        )
        reads = [] if os.environ.get("CONTROL") else [("GET", tag + "state")] * 900
        replies = c.conn().pipe(
            [
                ("DECRBY", tag + "balance", 100),
                *[("GETDEL", f"{tag}file{i}") for i in range(8)],
                ("SET", tag + "state", 1),
                *reads,
            ]
        )
        assert not any(isinstance(reply, Err) for reply in replies), "set-up: an error"
        balance, lost = (
            r("GET", tag + "balance"),
            sum(got != value for got, value in zip(replies[1:9], values)),
        )
        if (replies[0], balance, lost) != (900, b"900", 0):
            wrong.append(
                f"one debit of 100 from 1000 replied {replies[0]} and left {int(balance)}, and {lost} of 8 GETDELs lacked their value"
            )
    verdict(
        not wrong, f"{len(wrong)} of 5 pipelines went wrong" + "".join(": " + words for words in wrong[:1])
    )
