"""Two payers may choose one id (docs/use/commands.md).

Trigger: Alice's payment 1 goes to Bob, and Bob's payment 1 to Alice. Bob's payment 2 stays within his tag, and Alice's goes to him.
Got: the second of each pair got IDREUSED, for as long as the first's id was kept.
"""

from kit import Cluster, isolate, verdict
from kit_operators import patiently

isolate()
PAYMENTS = [
    "ONCE 1 ATOMIC ADJUST {alice}b -30 MIN 0 ADD {bob}b 30",
    "ONCE 1 ATOMIC ADJUST {bob}b -7 MIN 0 ADD {alice}b 7",
    "ONCE 2 ATOMIC ADJUST {bob}b -5 MIN 0 ADD {bob}savings 5",
    "ONCE 2 ATOMIC ABSENT {alice}record:2 ADJUST {alice}b -1 MIN 0 SET {alice}record:2 x ADD {bob}b 1",
]

with Cluster(nodes=3, racks=3, ranges=2) as c:
    assert patiently(c, 30, "MSET", "{alice}b", 100, "{bob}b", 100) == b"OK"
    replies = [patiently(c, 30, *payment.split()) for payment in PAYMENTS * 2]
    verdict(replies == [[70], [123], [118], [76]] * 2, f"the payments and their repeats got {replies}")
