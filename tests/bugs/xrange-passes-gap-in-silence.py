"""XRANGE passes a gap in silence if it starts with the beat that has the gap.

Promise: missing records give FEEDGONE, and every write that was acknowledged before a mark's time comes before that
mark (docs/operate/feed.md).
Trigger: the feed is off during 20 payments, which makes a gap. A consumer reads beat after beat with
`XRANGE feed: BEAT BEAT`, as the `resolved` numbers invite.
Expected: it gets the payments, or FEEDGONE.
Happens: it gets no error and no payment, and then marks with later times. A start of `BEAT` or `BEAT-1` is taken for
`BEAT-0`, the id by which a consumer says that it knows of the gap.
CONTROL=1: it starts each XRANGE after its last id, with `(`.
"""

import os

import kit_feed_lab as lab
from kit import Cluster, Conn, Err, isolate, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=2) as c:
    lab.enrol(c, "f1")
    lab.run(c, "f1", *lab.listen(c, 7100))
    client, follower = c.conn(), lab.Follower(c, 7100)
    last = follower.last

    c.enact("feeders", "--remove", "f1")
    until(
        lambda: all(it["stats"]["feed_lag_ms"] is None for it in c.ask("status")["nodes"]),
        30,
        "the feed is off",
    )
    for number in range(20):
        assert client("SET", f"payment:{number}", 1) == b"OK"
    c.enact("feeders", "--add", "f1")
    until(lambda: client("SET", "after", 1) and follower.has("after"), 60, "the feed goes on")

    reader, found, errors, marks = Conn(follower.address, c.password), 0, [], 0
    for beat in range(int(last.split("-")[0]) + 1, int(follower.last.split("-")[0]) + 1):
        reply = reader("XRANGE", "feed:payment", f"({last}" if os.environ.get("CONTROL") else beat, beat)
        if isinstance(reply, Err):
            errors.append(reply)
            break
        last = reply[-1][0].decode() if reply else last
        found += sum(b"op1" in fields for _, fields in reply)
        marks += sum(b"resolved" in fields for _, fields in reply)
    verdict(
        found == 20 or errors,
        f"the consumer got {found} of 20 payments, {marks} marks, and the errors {errors}",
    )
