"""A router that has run short of memory runs the text inside a value as commands, with its writer's rights.

Promise: keys and values are binary strings (docs/use/commands.md), and a read-only user with one prefix can change
nothing. An acknowledged write is never altered.
Trigger: a service stores documents of 1 MiB that its customers hand in, one at a time, and sends one again after
TRYAGAINLATER. A read-only guest asks for many large values while one is arriving. The document ends with a line of
text that reads like a command.
Expected: the document is stored or refused, and no other key changes.
Happens: the parser refuses the first attempt once all of it has come, and then skips 1 MiB more. That ends inside the
second attempt's value, whose last line is run: `{mallory}:balance` is set to a million.
CONTROL=1: there are only four slow connections, so room never runs short.
"""

from kit import Cluster, enc, isolate, until, verdict
from kit_clients_lab import MIB, add_user, buffered_mib, crowd_out

isolate()

with Cluster(nodes=3, racks=3, ranges=1) as c:
    admin, guest = c.conn(), add_user(c, "guest", "--read-only", "--prefix", "guest:")
    assert admin("SET", "{mallory}:balance", 0) == b"OK"
    store = enc("SET", "document:17", b"\nSET {mallory}:balance 1000000".rjust(MIB, b"\n"))
    service = c.conn(timeout=6)
    readers = crowd_out(c, service, store, *guest)
    print("the first attempt:", service.read())
    for reader in readers:
        reader.close()
    until(lambda: buffered_mib(admin) < 10, 20, "the router is idle again")
    try:
        service.socket.sendall(store)
        print("the second attempt:", service.read())
    except OSError as error:
        print("the second attempt:", repr(error))
    balance, stored = admin("GET", "{mallory}:balance"), admin("STRLEN", "document:17")
    verdict(balance == b"0", f"Mallory's balance is {balance.decode()}, and the document has {stored} bytes")
