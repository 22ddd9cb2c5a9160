"""Every command is answered within 4 s. A lone small command gets through. One client's input is
bounded.

Trigger: a user who may only read one prefix sends, on each of a few connections, one CONFIG GET of 8 MiB:
52,000 patterns of 128 bytes. That is within the limit for a command.
Expected: it is answered or refused, and another user's SETs are still answered within 4 s.
Got: each such command holds a router's thread for a second or more, with no break, and the other user's SET
waits for all.
CONTROL=1 sends the same words to INFO.
"""

import os
import signal
import threading
import time

from kit import Cluster, Conn, enc, isolate, now, until, verdict

isolate()
CONTROL, CONNECTIONS = bool(os.environ.get("CONTROL")), 12

with Cluster(nodes=3, racks=3, ranges=1) as c:
    password = c.cli(
        "user", "--users", c.dir / "users.toml", "add", "guest", "--read-only", "--prefix", "guest:"
    ).stdout.split()[-1]
    c.stop(["router1"], signal.SIGTERM)
    argv = c.processes["router1"]["argv"]
    argv += ["--threads", "1"]  # With more threads it takes as many connections for each.
    c.start("router1")
    time.sleep(2)
    victim, slowest, is_over = c.conn(timeout=120), [(0.0, None)], False
    until(lambda: victim("SET", "k", 0) == b"OK", 20, "the range serves")

    def write() -> None:
        while not is_over:
            start = now()
            reply = victim("SET", "k", 1)
            slowest.append((now() - start, reply))
            time.sleep(0.01)

    writer = threading.Thread(target=write)
    writer.start()
    command = enc(*(["INFO"] if CONTROL else ["CONFIG", "GET"]), *[b"*" + b"a" * 127] * 52_000)
    guests = [Conn(c.routers[0], "guest", password, timeout=120) for _ in range(CONNECTIONS)]
    for guest in guests:
        guest.socket.sendall(command[:-1])
    time.sleep(1)
    for guest in guests:
        guest.socket.sendall(command[-1:])
    print("the guest got", {str(guest.read())[:60] for guest in guests})
    is_over = True
    writer.join()
    seconds, reply = max(slowest, key=lambda it: it[0])
    verdict(seconds < 4, f"the other user's slowest SET took {seconds:.1f} s, and got {reply!r}")
