"""The example settlement account accepts a posting that is dated with time.time(), and never counts it.

Promise: the example ledgers conserve money. The class says "Dates are in Unix seconds".
Trigger: the date is a float. Its book is then {bank@29000000.0}, which no balance reads and no closing
reaches.
CONTROL=1: the date is an int. SRC names the repository's root.
"""

import os
import sys
import time

from kit import Cluster, isolate, verdict

isolate()
sys.path.insert(0, os.environ.get("SRC", ".") + "/examples/ledger")
from ledger import Record, Routers  # noqa: E402
from settlement import SettlementAccount  # noqa: E402

with Cluster(nodes=3, racks=3, ranges=1, memory="128MiB") as c:
    date = int(time.time()) if os.environ.get("CONTROL") else time.time()
    account = SettlementAccount(Routers(c.routers, c.password), "bank", int(date))
    try:
        account.post("p-1", date, Record(3000, "alice"))
    except (TypeError, ValueError) as refusal:
        verdict(True, f"refused: {refusal}")
    account.close_books(int(date) + 600)
    balance = account.balance(int(date) + 600)
    verdict(balance == 3000, f"3000 cents were posted, and the balance is {balance}")
