"""Removed operators' keys and ONE approver give a new router a false charter and map. Its clients get wrong
answers and lose writes.

Promise: a replaced key "makes no process take a map or a block. That holds for any number of old keys,
together with a present coordinator and one approver", provided that the process has the current charter file.
This router has it.

Trigger: op1 and op2 are replaced. A thief with those two *removed* keys holds the approver a1, and a copy of
its folder from before. It has that copy take an epoch, signed with the removed keys, whose number is that of
today's charter. A router then starts on an empty folder, and a1 is the first approver to answer it (here the
others are paused for a second). Only the unchanged programs are used.

Expected: the router refuses a1's checkpoint, whose charter is not the one in its file, and serves the real
data.
What happens: it takes the thief's charter in place of its file's, follows the thief's approvers to the
thief's nodes, answers nil for a saved key, and acknowledges a write that the cluster never gets.

CONTROL=1: a1 runs from the same old copy, but with no epoch.
"""

import shutil
import signal

from kit import Cluster, isolate
from kit_captures import try_to_capture
from kit_log import grow_log

isolate()

with Cluster(nodes=3, racks=3, ranges=2, routers=2, memory="128MiB", dead_after="60s") as c:
    assert c.conn()("SET", "balance", 1000) == b"OK"
    c.stop(["router2"], signal.SIGTERM)
    shutil.rmtree(c.processes["router2"]["data_dir"])
    grow_log(c, 20)
    try_to_capture(c)
