"""An `XREAD` of two streams says `FEEDGONE` while one still has sound records before the gap, and its id skips them.

Promise: `FEEDGONE` means that the next records were pruned or lie in a gap, and its last word is the id from which to
go on without them. Ids are the same in every stream (docs/operate/feed.md).
Trigger: 1,000 writes to {bank} are archived, and later the feed has a gap. A consumer that is behind reads
`XREAD COUNT 100 STREAMS feed:{bank} feed:{alice} ID ID`, and at `FEEDGONE` goes on from the id that it names.
Expected: it gets the 1,000 records, which are all in the archive. Or the error names its stream.
Happens: the quiet stream reaches the gap first, and its error replaces the other stream's entries. The error names no
stream, and a repeat gets it again. So the consumer skips some 900 records that were never lost.
CONTROL=1: it reads only feed:{bank}.
"""

import os
import signal
import time

from kit import Cluster, Conn, Err, isolate, until, verdict
from kit_feed import archive_all, feed_address

isolate()

WRITES = 1000

with Cluster(nodes=3, racks=3, ranges=2, feeders=1) as c:
    c.enact("feeders", "--keep", "5s")
    archive_all(c)
    client, feed = c.conn(), Conn(feed_address(c), c.password)
    assert set(client.pipe([("SET", f"{{bank}}:{number}", 30) for number in range(WRITES)])) == {b"OK"}
    archive_all(c)
    c.send(["feeder1"], signal.SIGSTOP)
    for _ in range(40):
        client("INCR", "other")
        time.sleep(0.5)
    written = time.strftime("%FT%T", time.gmtime(time.time() + 1)).encode()
    c.send(["feeder1"], signal.SIGCONT)

    def has_moved_on() -> bool:
        newest = feed("XREAD", "STREAMS", "feed:none", "+")
        return not isinstance(newest, Err) and newest[0][1][-1][1][3] > written

    until(has_moved_on, 60, "a mark after the gap")
    last = dict.fromkeys(
        [b"feed:{bank}"] if os.environ.get("CONTROL") else [b"feed:{bank}", b"feed:{alice}"], "0"
    )
    records, gaps = 0, 0
    while reply := feed("XREAD", "COUNT", 100, "STREAMS", *last, *last.values()):
        if isinstance(reply, Err):
            print(f"at {last}: {reply}")
            gaps += 1
            assert reply.startswith("FEEDGONE") and gaps < 10
            named = [stream for stream in last if stream.decode() in reply]
            last.update(dict.fromkeys(named or last, reply.split()[-1]))
            continue
        for stream, entries in reply:
            last[stream] = entries[-1][0].decode()
            records += sum(b"op1" in fields for _, fields in entries)
    assert gaps, "there is no gap"
    verdict(
        records == WRITES,
        f"the consumer got {records} of the {WRITES} records that the archive has before the gap",
    )
