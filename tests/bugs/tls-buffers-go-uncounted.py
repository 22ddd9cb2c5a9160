"""With TLS, replies that clients have not fetched lie outside a router's bound on buffers, and hung clients are never closed.

Promise: all connections' buffers take 512 MiB at most, a router takes 65,536 connections, and when memory is short a
client that hangs for 10 s is closed (docs/use/clients.md).
Trigger: a read-only user opens 9,000 connections. Each asks for one value of 130 kB and does not read it. The sockets'
own buffers are kept small, to spare the kernel's memory. With the usual ones it takes twice as many connections.
Expected: the router grows by under 600 MiB, or else notices, and closes clients that hang.
Happens: it grows by about 800 MiB, closes none, and counts 0 bytes. Each connection keeps up to 128 KiB of encrypted
output that nothing counts, which is 8 GiB for 65,536.
CONTROL=1: the router has no TLS.
"""

import re
import resource
import socket
import ssl
import time
from pathlib import Path

from kit import Cluster, enc, isolate, verdict
from kit_clients_lab import CONTROL, add_user, buffered_mib
from kit_tls import certify, install, restart_with_tls, tls_conn

isolate()
CONNECTIONS = 9000
resource.setrlimit(resource.RLIMIT_NOFILE, (2 * CONNECTIONS, 2 * CONNECTIONS))

with Cluster(nodes=3, racks=3, ranges=1) as c:
    login = add_user(c, "guest", "--read-only", "--prefix", "guest:")
    certify(c.scratch, "root", authority=True)
    if not CONTROL:
        install(c, *certify(c.scratch, "leaf", "root"))
        restart_with_tls(c)
    admin = c.conn() if CONTROL else tls_conn(c)
    assert admin("SET", "guest:statement", b"s" * 130_000) == b"OK"
    # This script's own network only.
    Path("/proc/sys/net/ipv4/tcp_wmem").write_text("4096 16384 16384")
    context, clients = ssl.create_default_context(cafile=c.scratch / "root.crt"), []
    for _ in range(CONNECTIONS):
        client = socket.socket()
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        client.connect(("127.0.0.1", int(c.routers[0].rpartition(":")[2])))
        clients.append(client if CONTROL else context.wrap_socket(client, server_hostname="127.0.0.1"))
        clients[-1].sendall(enc("AUTH", *login))
        assert clients[-1].recv(5) == b"+OK\r\n"
    status = Path(f"/proc/{c.processes['router1']['pid']}/status")
    resident_mib = lambda: int(re.findall(r"VmRSS:\s+(\d+)", status.read_text())[0]) >> 10
    before = resident_mib()
    for client in clients:
        client.sendall(enc("GET", "guest:statement"))
        time.sleep(0.002)
    time.sleep(13)
    grown = resident_mib() - before
    evicted = re.findall(r"evicted_clients:(\d+)", admin("INFO").decode())[0]
    words = f"it grew by {grown} MiB, counts {buffered_mib(admin)} MiB, and closed {evicted} clients"
    verdict(grown < 600 or evicted != "0", words)
