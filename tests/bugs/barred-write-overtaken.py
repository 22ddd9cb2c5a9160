"""A write that reaches the router before an earlier one's failure has left it fails too, so a resend changes no order.

Trigger: a tag is full, and another range has no majority. One pipeline has MSETs of 60,000 keys of the full tag,
a GET for the range that is down, and SET {bank}:hold. Once the MSETs have their replies, but not yet the SET,
the client sends DEL {bank}:hold. Once there is room it sends again, in order, whichever of those two failed.
Expected: the key ends deleted.
Got: the DEL runs, the SET gets TRYAGAIN 3 s later, and sending it again brings the key back.
CONTROL=1 has MSETs of 20,000 keys.
"""

import os
import signal
import time

from kit import Cluster, Err, enc, isolate, now, until, verdict

isolate()
MSETS = 4 if os.environ.get("CONTROL") else 12
key = lambda n: f"{{bank}}:record:{n:07}"

with Cluster(nodes=6, racks=3, ranges=16, dead_after="10m", range_bytes="4MiB") as c:
    conn, count, end = c.conn(), 0, now() + 120
    while not str(
        conn("MSET", *[word for n in range(count, count + 200) for word in (key(n), b"x" * 1000)])
    ).startswith("TAGFULL"):
        count += 200
        time.sleep(0.02)
        assert now() < end, "the tag never filled"
    bank = set(c.ask("locate", key(0))["voters"])
    others = ((it, set(c.ask("locate", it)["voters"])) for it in (f"key:{n:x}8" for n in range(15)))
    down, voters = next((it, voters) for it, voters in others if len(voters & bank) < 2)
    c.stop(sorted(voters - bank)[:2])
    until(lambda: str(conn("SET", key(0) + "x", 1)).startswith("TAGFULL"), 30, "the tag is full")
    msets = [enc("MSET", *[w for n in range(5000) for w in (f"{{bank}}:{m}:{n}", 1)]) for m in range(MSETS)]
    commands = [("SET", "{bank}:hold", 1), ("DEL", "{bank}:hold")]
    # The nodes are slow for a moment, so that all of the pipeline is read before its first result.
    c.send(bank, signal.SIGSTOP)
    conn.socket.sendall(b"".join(msets) + enc("GET", down) + enc(*commands[0]))
    time.sleep(0.2)
    c.send(bank, signal.SIGCONT)
    print([str(conn.read())[:8] for _ in msets])
    time.sleep(0.2)
    conn.socket.sendall(enc(*commands[1]))
    assert isinstance(conn.read(), Err)
    replies = [conn.read(), conn.read()]
    for start in range(0, count, 2000):
        assert not isinstance(conn("DEL", *map(key, range(start, start + 2000))), Err)
    until(lambda: conn("SET", "{bank}:probe", 1) == b"OK", 60, "room in the tag")
    for command, reply in zip(commands, replies, strict=True):
        if isinstance(reply, Err):
            assert not isinstance(conn(*command), Err)
    left = conn("GET", "{bank}:hold")
    verdict(left is None, f"SET and DEL got {[str(it)[:8] for it in replies]}, and the key ends as {left!r}")
