"""A plain reader's key makes the feed wrong in silence, so that its replay gives other data than the cluster has.

Promise: docs/trust/threat-model.md: only a feeder's key can forge the feed or give it gaps. docs/operate/feed.md:
"Each write appears once, in an order in which the writes could have run one by one."
Trigger: a reader, which is no feeder, seals a request with the open beat and the highest count. One client then writes,
one command at a time, before that beat ends. A thief can do that in every beat.
Expected: the feed has those writes in their order.
Happens: the count saturates, so all those writes get one stamp. The signed archive keeps only the first for each tag.
`feed verify` passes, and there is no alert.
CONTROL=1: the same steps, and the stamp is left as it is.
"""

import signal
import time

from kit import Cluster, Conn, Err, isolate, until, verdict
from kit_control_lab import back_up_with_stamp
from kit_feed import feed_address

isolate()

with Cluster(nodes=3, racks=3, ranges=2, feeders=1, memory="256MiB") as c:
    conn = c.conn()
    back_up_with_stamp(c, conn, lambda beat, count: (beat, 2**64 - 1))
    sent = [
        ("SET", "b:zoe", 100),
        ("MSET", "b:ann", 100, "b:zoe", 0),
        ("SET", "b:eve", 9),
        ("SET", "b:eve", 1),
    ]
    assert [conn(*words) for words in sent] == [b"OK"] * len(sent)
    c.send(["feeder1"], signal.SIGCONT)
    feed = Conn(feed_address(c), c.password)

    def has_later_writes() -> bool:
        """It repeats them, since the first can be lost too."""
        conn("INCR", "later")
        time.sleep(0.5)
        later = feed("XRANGE", "feed:later", "-", "+")
        return isinstance(later, Err) or sum(b"op1" in fields for _, fields in later) >= 3

    until(has_later_writes, 40, "the archive")
    entries, replayed = feed("XRANGE", "feed:b:", "-", "+"), {}
    if isinstance(entries, Err):
        verdict(False, f"the feed says {entries}")
    for fields in (dict(zip(fields[::2], fields[1::2])) for _, fields in entries):
        changes = {fields[name]: fields[b"value" + name[3:]] for name in fields if name.startswith(b"key")}
        replayed.update(changes)
        changes and print("record:", changes)
    stored = {key: conn("GET", key) for key in (b"b:ann", b"b:eve", b"b:zoe")}
    verified, alerts = (
        c.cli("feed", "verify", c.dir / "feed").returncode,
        [it["kind"] for it in c.ask("alerts")],
    )
    verdict(
        replayed == stored,
        f"stored {stored}, replayed {replayed}; `feed verify` exits {verified}; alerts {alerts}",
    )
