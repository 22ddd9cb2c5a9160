"""Transactions that only read and delete use up nearly full disks, and stop their ranges.

Promise: After DISKFULL, reads and plain deletes still work.
Trigger: three disks of 256 MiB are filled until DISKFULL. Four connections then move the records out, each with MULTI,
1,000 GETDELs and EXEC, as redis-py's pipeline() sends them. There is no fault.
Expected: those run or are refused, and plain deletes go on working.
Happens: such a transaction counts as adding nothing, but its `Decide` logs all the values that it has read, and its
locks and outcome are stored. That takes the reserve. Then even a DEL of one key fails, though the load has ended.
CONTROL=1: the same GETDELs go without MULTI.
READS=1: a variant that deletes nothing. A read-only user sends WATCH, MULTI, MGET and EXEC. Its control has no WATCH.
"""

import os
import signal
import threading
import time

from kit import Cluster, Conn, Err, isolate, now, verdict
from kit_store import free, own_disk

isolate()

DISK_MIB, CONNECTIONS = int(os.environ.get("DISK_MIB", 256)), int(os.environ.get("CONNECTIONS", 4))

with Cluster(nodes=3, racks=3, ranges=3, memory="256MiB", dead_after="10m") as c:
    nodes = c.named(role="node")
    password = c.cli("user", "--users", c.dir / "users.toml", "add", "reader", "--read-only").stdout.split()[
        -1
    ]
    c.send(["router1"], signal.SIGHUP)
    for name in nodes:
        own_disk(c, name, DISK_MIB)
    conn, keys, refusals, deadline = c.conn(), list[str](), 0, now() + 90
    while refusals < 10:
        assert now() < deadline, "the disks do not fill"
        more = [f"key:{os.urandom(10).hex()}" for _ in range(30)]
        replies = conn.pipe([("SET", key, os.urandom(7000)) for key in more])
        keys += [
            key for key, reply in zip(more, replies, strict=True) if not str(reply).startswith("DISKFULL")
        ]
        if str(replies[-1]).startswith("DISKFULL"):
            refusals += 1
            time.sleep(0.3)
    print(f"{len(keys)} keys; MiB free: {[free(c, name) for name in nodes]}")
    batches, deadline = [keys[at : at + 1000] for at in range(0, len(keys), 1000)], now() + 20

    def move_out() -> None:
        own = Conn(c.routers[0], "reader", password) if os.environ.get("READS") else c.conn()
        while batches and now() < deadline:
            batch = batches.pop(0)
            commands = [("GETDEL", key) for key in batch]
            if os.environ.get("READS"):
                watch = ("PING",) if os.environ.get("CONTROL") else ("WATCH", batch[0])
                own.pipe([watch, ("MULTI",), ("MGET", *batch), ("EXEC",)])
                is_gone = False
            elif os.environ.get("CONTROL"):
                is_gone = not any(isinstance(reply, Err) for reply in own.pipe(commands))
            else:
                is_gone = not isinstance(own.pipe([("MULTI",), *commands, ("EXEC",)])[-1], Err)
            if not is_gone:
                batches.append(batch)
                time.sleep(0.2)

    threads = [threading.Thread(target=move_out) for _ in range(CONNECTIONS)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()

    # Keys of all ranges, with no other load.
    deadline, errors = now() + 30, {"untried"}
    while errors and now() < deadline:
        replies = conn.pipe([(verb, key) for key in keys[-30:] for verb in ("STRLEN", "DEL")])
        errors = {str(reply) for reply in replies if isinstance(reply, Err)}
        time.sleep(0.2)
    print(f"{len(batches)} batches left; MiB free: {[free(c, name) for name in nodes]}")
    verdict(not errors, f"for 30 s, reads and plain deletes got {errors}" if errors else "plain deletes work")
