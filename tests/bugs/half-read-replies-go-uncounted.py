"""A reply that its client has read most of stays in the router's memory whole, but only its unread end is counted.

Promise: all connections' buffers take 512 MiB at most, and beyond that a client that hangs for 10 s is closed
(docs/use/clients.md).
Trigger: a user who may only read one prefix opens 250 connections. Each sends one MGET with a reply of 7 MiB, reads
all but the last 600 kB, and then stops. The sockets' own buffers are fixed at 256 KiB, so that the script knows where
to stop. Loopback's grow to megabytes.
Expected: the router's memory stays near its bounds, by refusing replies, closing clients or freeing what has been
sent. The script allows 1.5 GiB, as tests/bugs/router-memory-unbounded.py does.
Happens: it grows by 7 MiB for each connection, past 1.7 GiB, and closes none. `client_buffered_bytes` shows a
small part of that. More connections take more, until the kernel ends the router.
CONTROL=1: the clients read nothing.
"""

import re
import socket
import time
from pathlib import Path

from kit import Cluster, enc, isolate, verdict
from kit_clients_lab import CONTROL, MIB, add_user, buffered_mib

isolate()
CONNECTIONS, UNREAD_BYTES = 250, 600_000

with Cluster(nodes=3, racks=3, ranges=1) as c:
    admin, login = c.conn(), add_user(c, "guest", "--read-only", "--prefix", "guest:")
    assert admin("SET", "guest:statement", b"s" * MIB) == b"OK"
    # This script's own network only.
    Path("/proc/sys/net/ipv4/tcp_wmem").write_text("4096 16384 262144")
    clients = []
    for _ in range(CONNECTIONS):
        client = socket.socket()
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
        client.settimeout(20)
        client.connect(("127.0.0.1", int(c.routers[0].rpartition(":")[2])))
        clients.append(client)
        client.sendall(enc("AUTH", *login))
        assert client.recv(5) == b"+OK\r\n"
        client.sendall(enc("MGET", *["guest:statement"] * 7))
        left = 7 * MIB - UNREAD_BYTES if client.recv(1) == b"*" and not CONTROL else 0
        while left and (data := client.recv(min(left, MIB))):
            left -= len(data)
    time.sleep(12)
    status = Path(f"/proc/{c.processes['router1']['pid']}/status").read_text()
    peak_mib = int(re.findall(r"VmHWM:\s+(\d+)", status)[0]) >> 10
    evicted = re.findall(r"evicted_clients:(\d+)", admin("INFO").decode())[0]
    verdict(
        peak_mib < 1536, f"it took {peak_mib} MiB, counts {buffered_mib(admin)}, and closed {evicted} clients"
    )
