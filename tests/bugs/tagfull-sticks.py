"""A tag gets TAGFULL only "above four times range_bytes", and the remedy is to free space.

Trigger: a tag outgrows four times range_bytes (16 MiB here) and gets TAGFULL. Operators raise range_bytes to
256MiB, and the client then deletes every key of the tag.
Expected: writes to the tag succeed again, after the first step already.
Got: TAGFULL goes on, for a tag that is empty, until the range happens to get another leader. Only a survey
clears the leader's mark, and a survey runs only while the range is thought to be larger than range_bytes.
CONTROL=1 leaves range_bytes alone, and only deletes the keys.
"""

import os
import time

from kit import Cluster, isolate, now, verdict
from kit_store import retry

isolate()

with Cluster(nodes=3, racks=3, ranges=1, range_bytes="16MiB") as c:
    r, value, count = c.conn(), os.urandom(200_000), 0
    while (reply := retry(r, "SET", "{t}%05d" % count, value)) == b"OK":
        count += 1
        time.sleep(0.01)
        assert count < 2000
    assert reply.startswith("TAGFULL"), reply
    print(f"{count * len(value) >> 20} MiB written, and then: {reply}")
    time.sleep(6)
    if not os.environ.get("CONTROL"):
        c.enact("limits", "--range-bytes", "256MiB")
        time.sleep(15)
        print("15 s after range_bytes was raised to 256MiB:", r("SET", "{t}new", "1"))
    for number in range(count):
        assert retry(r, "DEL", "{t}%05d" % number) == 1
    r("DEL", "{t}new")
    assert r("RANGE", "{t}", "{t~") == []
    start = now()
    while (reply := r("SET", "{t}new", "1")) != b"OK" and now() - start < 45:
        time.sleep(0.5)
    verdict(reply == b"OK", f"{now() - start:.0f} s after the tag was emptied, a SET got {reply}")
