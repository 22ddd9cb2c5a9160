"""Connections without a login cannot keep users out. A router takes 65,536 connections.

Trigger: 3,000 clients with the right password connect over TLS at once, as pools do when a router has
restarted. Like redis-py, each gives up after 5 s, and tries again. The router has one thread, which is the
default on the four cores that docs/operate/operating.md plans for, and an RSA key of 4,096 bits (KIND=rsa2048
CLIENTS=6000 does as well). Expected: some log in each second, and all within 90 s.
What happens: next to none ever logs in, nor does a lone newcomer, and `health` shows only `router-full`,
after a while. A client's second message waits behind every other client's first, and the router goes on
signing handshakes for clients that have hung up.
CONTROL=1 has the same clients connect, but only 90 at a time.
"""

import itertools
import multiprocessing
import os
import resource
import selectors
import socket
import ssl
import time
from typing import Any, cast

from kit import Cluster, enc, isolate, now, verdict
from kit_tls import CONTROL, certify, install, restart_with_tls, serves_tls, tls_conn

isolate()

CLIENTS, HOSTS, SECONDS = int(os.environ.get("CLIENTS", 3_000)), 3, int(os.environ.get("WATCH", 90))
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def pool(c: Cluster, number: int, logged_in: Any, closed: Any, barrier: Any) -> None:
    context, selector = ssl.create_default_context(cafile=c.scratch / "root.crt"), selectors.DefaultSelector()
    host, port = c.routers[0].split(":")

    def prepare() -> Any:
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        tls = context.wrap_bio(incoming, outgoing, server_hostname=host)
        try:
            tls.do_handshake()
        except ssl.SSLWantReadError:
            return tls, incoming, outgoing

    def connect(state: Any) -> None:
        sock = socket.create_connection((host, int(port)))
        sock.sendall(state[2].read())
        selector.register(sock, selectors.EVENT_READ, state)
        began[sock] = now()

    def retry(sock: Any) -> None:
        selector.unregister(sock)
        sock.close()
        began.pop(sock)
        closed[number] += 1
        connect(prepare())

    waiting, kept, began = [prepare() for _ in range(CLIENTS // HOSTS)], [], {}
    barrier.wait()
    for _ in range(90 // HOSTS if CONTROL else len(waiting)):
        connect(waiting.pop())
    while True:
        for key, _ in selector.select(0.05):
            sock, (tls, incoming, outgoing) = cast(socket.socket, key.fileobj), key.data
            try:
                if not (data := sock.recv(65536)):
                    raise ConnectionError
                incoming.write(data)
                if tls.version() is None:
                    tls.do_handshake()
                    tls.write(enc("AUTH", c.password))
                    sock.sendall(outgoing.read())
                if tls.read() == b"+OK\r\n":
                    selector.unregister(sock)
                    kept.append(sock)
                    began.pop(sock)
                    logged_in[number] += 1
                    waiting and connect(waiting.pop())
            except ssl.SSLWantReadError:
                pass
            except OSError:
                retry(sock)
        for sock in [sock for sock, since in itertools.islice(began.items(), 100) if now() - since > 5]:
            retry(sock)


with Cluster(nodes=3, racks=3, ranges=2) as c:
    kind = os.environ.get("KIND", "rsa4096")
    certify(c.scratch, "root", kind=kind, authority=True)
    issuer = certify(c.scratch, "issuer", "root", kind, authority=True)[0]
    certificate, key = certify(c.scratch, "router", "issuer", kind)
    install(c, certificate + issuer, key)
    argv = c.processes["router1"]["argv"]
    if "--threads" in argv:
        del argv[argv.index("--threads") : argv.index("--threads") + 2]
    restart_with_tls(c, "--threads", os.environ.get("THREADS", 1))
    watcher = tls_conn(c)
    forks = multiprocessing.get_context("fork")
    logged_in, closed, barrier = (
        forks.RawArray("q", HOSTS),
        forks.RawArray("q", HOSTS),
        forks.Barrier(HOSTS + 1),
    )
    pools = [
        forks.Process(target=pool, args=(c, number, logged_in, closed, barrier), daemon=True)
        for number in range(HOSTS)
    ]
    try:
        [it.start() for it in pools]
        barrier.wait(60)
        start = now()
        while sum(logged_in) < CLIENTS // HOSTS * HOSTS and now() - start < SECONDS:
            time.sleep(10)
            assert all(it.is_alive() for it in pools)
            info = dict(line.split(":", 1) for line in watcher("INFO").decode().splitlines() if ":" in line)
            print(
                f"{now() - start:3.0f} s: {sum(logged_in)} logged in, {sum(closed)} attempts failed;",
                {
                    name: info.get(name)
                    for name in ("clients_without_login", "evicted_clients", "login_timeouts")
                },
                flush=True,
            )
        health, newcomer = c.cli("health").stdout.split()[:3], serves_tls(c)
    finally:
        [it.kill() for it in pools if it.pid]
    verdict(
        sum(logged_in) == CLIENTS // HOSTS * HOSTS,
        f"{sum(logged_in)} of {CLIENTS} logged in, in {now() - start:.0f} s; {sum(closed)} attempts failed; a newcomer is served: {newcomer}; health: {health}",
    )
