"""Behind `TAGFULL` the tag's writes fail too, and so do its deletes, so all can be sent again in order.

Trigger: one pipeline has two watched transactions on a full tag, and then a `DEL` of the key that the second sets.
Got: the second gets nil, which bars nothing, so the `DEL` overtakes it. When the client has sent the failed ones again, the
key is there. CONTROL=1 leaves out the first `WATCH`.
"""

import os
import time

from kit import Cluster, Err, isolate, until, verdict

isolate()
Commands = list[tuple[object, ...]]
VALUE = "x" * 20_000
WATCH: Commands = [] if os.environ.get("CONTROL") else [("WATCH", "{a}balance")]
STEPS: list[Commands] = [
    [*WATCH, ("MULTI",), ("SET", "{a}balance", VALUE), ("EXEC",)],
    [("WATCH", "{a}hold"), ("MULTI",), ("SET", "{a}hold", VALUE), ("EXEC",)],
    [("DEL", "{a}hold")],
]

with Cluster(nodes=3, racks=3, ranges=1, range_bytes="64KiB") as c:
    conn, filler, keys = c.conn(), c.conn(), list[str]()
    until(lambda: conn("SET", "{a}balance", 1) == b"OK", 20, "the range serves")

    def is_full() -> bool:
        keys.append(f"{{a}}fill{len(keys)}")
        return str(filler("SET", keys[-1], VALUE)).startswith("TAGFULL")

    until(is_full, 60, "the tag is full")
    replies = iter(conn.pipe([words for step in STEPS for words in step]))
    firsts = [[next(replies) for _ in step][-1] for step in STEPS]
    assert "TAGFULL" in str(firsts[0]), firsts
    assert isinstance(filler("DEL", *keys), int)
    until(lambda: filler("SET", "{a}probe", VALUE) == b"OK", 60, "there is room")
    time.sleep(1)
    assert conn("UNWATCH") == b"OK"
    for step, first in zip(STEPS, firsts):
        if first is None or isinstance(first, Err):
            assert isinstance(conn.pipe(step)[-1], list | int)
    is_there = conn("EXISTS", "{a}hold")
    verdict(
        not is_there, f"the steps got {[str(it)[:7] for it in firsts]}; in the end EXISTS gives {is_there}"
    )
