"""A SCAN that repeats MATCH holds a router's thread for over a second, so any login can stall other users.

Promise: every command is answered within 4 s, and a lone small command gets through.
Trigger: a user who may only read one prefix sends, on each of a few connections, one SCAN with 42,000 MATCH options.
That is within the limit for a command. tests/bugs/config-get-stalls-router.py did the same with CONFIG GET.
Expected: it is answered or refused, and another user's SETs are still answered within 4 s.
Happens: every pattern is compiled, though only the last counts. The other user's SET waits for many seconds.
CONTROL=1: the same words go to INFO.
"""

import signal
import threading
import time

from kit import Cluster, Conn, enc, isolate, now, until, verdict
from kit_clients_lab import CONTROL, add_user

isolate()
CONNECTIONS, VICTIMS, ROUNDS = 16, 8, 3

with Cluster(nodes=3, racks=3, ranges=1) as c:
    login, router = add_user(c, "guest", "--read-only", "--prefix", "guest:"), c.processes["router1"]
    c.stop(["router1"], signal.SIGTERM)
    # With more threads it takes as many connections for each.
    router["argv"] += ["--threads", "1"]
    c.start("router1")
    until(lambda: open(router["log"]).read().count("serving clients") == 2, 20, "the router")
    times, is_over = [(0.0, None)], threading.Event()
    until(lambda: c.conn()("SET", "k", 0) == b"OK", 20, "the range serves")

    def write(victim: Conn) -> None:
        while not is_over.wait(0.01):
            start = now()
            reply = victim("SET", "k", 1)
            times.append((now() - start, reply))

    writers = [threading.Thread(target=write, args=[c.conn(timeout=100)]) for _ in range(VICTIMS)]
    for writer in writers:
        writer.start()
    command = enc("INFO" if CONTROL else "SCAN", 0, *["MATCH", "*" + "a" * 127] * 42_000)
    for _ in range(ROUNDS):
        guests = [Conn(c.routers[0], *login, timeout=100) for _ in range(CONNECTIONS)]
        for guest in guests:
            # In a transaction, a command is parsed even if it is to be refused for overload.
            guest.socket.sendall(enc("MULTI") + command[:-1])
        time.sleep(2)
        for guest in guests:
            guest.socket.sendall(command[-1:])
        print("the guest got", {str((guest.read(), guest.read()))[:70] for guest in guests})
        if max(seconds for seconds, _ in times) > 5:
            break
    is_over.set()
    for writer in writers:
        writer.join()
    seconds, reply = max(times, key=lambda it: it[0])
    verdict(seconds < 4, f"the other user's slowest SET took {seconds:.1f} s, and got {reply!r}")
