"""The same id with the same keys in another order gets IDREUSED (docs/use/commands.md).

Trigger: each payment is sent through two routers at once, with its steps in two orders, and then in a third.
Got: each order was applied, since the id was sought only in the tag of the first key.
"""

from kit import Cluster, Err, enc, isolate, verdict
from kit_operators import patiently

isolate()
PAYMENTS = 100
STEPS = [("ADD", "0north", -2), ("ADD", "8fees", 1), ("ADD", "fsouth", 1)]


def payment(number: int, first: int) -> list[object]:
    return ["ONCE", number, "ATOMIC", *(word for at in range(3) for word in STEPS[(first + at) % 3])]


with Cluster(nodes=3, racks=3, ranges=4, routers=2) as c:
    for router in range(2):
        assert patiently(c, 20, "MSET", "0north", 0, "fsouth", 0, router=router) == b"OK"
    conns, replies = [c.conn(0), c.conn(1)], []
    for number in range(PAYMENTS):
        for at, conn in enumerate(conns):
            conn.socket.sendall(enc(*payment(number, number + at)))
        replies += [conn.read() for conn in conns] + [conns[0](*payment(number, number + 2))]
    refused = sum(isinstance(it, Err) and it.startswith("IDREUSED") for it in replies)
    paid = int(patiently(c, 20, "GET", "fsouth"))
    verdict(
        (paid, refused) == (PAYMENTS, 2 * PAYMENTS),
        f"{PAYMENTS} payments were made {paid} times, and {refused} repeats got IDREUSED",
    )
