"""Behind `TAGFULL`, the tag's later writes fail too, so all can be sent again in order.

Trigger: one pipeline has a watched transaction that sets `hold` on a full tag; then a watched one that deletes `hold` if
`settled` exists, and so adds no data; then `DEL settled`.
Got: the second gets nil, which bars nothing, so the `DEL` overtakes it. When the client has sent the failed ones again,
`hold` is there. CONTROL=1 leaves out the first `WATCH`.
"""

import os
import time

from kit import Cluster, Err, isolate, until, verdict

isolate()
Commands = list[tuple[object, ...]]
VALUE = "x" * 20_000
WATCH: Commands = [] if os.environ.get("CONTROL") else [("WATCH", "{a}hold")]
RELEASE = ("ATOMIC", "EXISTS", "{a}settled", "DEL", "{a}hold")
STEPS: list[Commands] = [
    [*WATCH, ("MULTI",), ("SET", "{a}hold", VALUE), ("EXEC",)],
    [("WATCH", "{a}settled"), ("MULTI",), RELEASE, ("EXEC",)],
    [("DEL", "{a}settled")],
]

with Cluster(nodes=3, racks=3, ranges=1, range_bytes="64KiB") as c:
    conn, filler, keys = c.conn(), c.conn(), list[str]()
    until(lambda: conn("SET", "{a}settled", 1) == b"OK", 20, "the range serves")
    assert not isinstance(tried := conn(*RELEASE), Err), tried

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
