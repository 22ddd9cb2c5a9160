"""The console and /metrics "cannot be crowded out by connections without the password".

Trigger: 300 connections that send nothing, each from its own address, and each made again when the console
closes it. An operator with the password is 50 ms away. Expected: each of the operator's requests is answered.
What happens: each connection that is made again pushes out the oldest without a login, so the 256 places turn
over within milliseconds, and the operator's connection is closed during its TLS handshake.
CONTROL=1 has 200 such connections.
"""

import base64
import multiprocessing
import selectors
import socket
import ssl
import subprocess
import time
from typing import cast

from kit import Cluster, isolate, until, verdict
from kit_tls import CONTROL, certify, install, tls_flags

isolate()

ADDRESS, ROUND_TRIP = ("127.0.0.1", 6390), 0.05


def idle() -> None:
    selector = selectors.DefaultSelector()
    connect = lambda host: selector.register(
        socket.create_connection(ADDRESS, source_address=(host, 0)), selectors.EVENT_READ, host
    )
    for number in range(200 if CONTROL else 300):
        connect(f"127.1.{number // 250}.{1 + number % 250}")
    while True:
        for key, _ in selector.select():
            selector.unregister(key.fileobj)
            cast(socket.socket, key.fileobj).close()
            connect(key.data)


def is_answered(c: Cluster, context: ssl.SSLContext) -> bool:
    login = base64.b64encode(b"console:" + (c.dir / "console-password").read_bytes())
    try:
        with context.wrap_socket(socket.create_connection(ADDRESS, 5), server_hostname=ADDRESS[0]) as sock:
            time.sleep(ROUND_TRIP)
            sock.sendall(
                b"GET /metrics HTTP/1.1\r\nHost: console\r\nAuthorization: Basic " + login + b"\r\n\r\n"
            )
            return sock.recv(12) == b"HTTP/1.1 200"
    except OSError:
        return False


with Cluster(nodes=3, racks=3, ranges=2) as c:
    certify(c.scratch, "root", authority=True)
    install(c, *certify(c.scratch, "console", "root"))
    context = ssl.create_default_context(cafile=c.scratch / "root.crt")
    c.spawn([c.bin / "countersign", "console", "--dir", c.dir, *tls_flags(c)], stdout=subprocess.DEVNULL)
    until(lambda: (c.dir / "console-password").exists() and is_answered(c, context), 20, "the console")
    crowd = multiprocessing.get_context("fork").Process(target=idle, daemon=True)
    crowd.start()
    time.sleep(1)
    answered = sum(is_answered(c, context) for _ in range(40))
    assert crowd.is_alive()
    crowd.kill()
    verdict(answered == 40, f"{answered} of 40 requests with the password were answered")
