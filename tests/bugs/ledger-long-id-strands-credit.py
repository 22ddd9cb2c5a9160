"""The example ledgers conserve money and post once, through shared ids. Run it from the repository's root,
or set SRC.

Trigger: two payers send money to one payee under the same transfer id, which is 250 bytes long (ONCE allows
256).
Expected: the second transfer is made, or is refused before any money moves.
Got: the debit is made. The credit's id, which names its payer, is too long, so it fails with ERR for good.
CONTROL=1 uses an id of 20 bytes.
"""

import os
import sys

from kit import Cluster, isolate, verdict

isolate()
sys.path.insert(0, os.path.join(os.environ.get("SRC", "."), "examples", "ledger"))
from ledger import Ledger  # noqa: E402

ID = "i" * (20 if os.environ.get("CONTROL") else 250)

with Cluster(nodes=3, racks=3, ranges=1) as c:
    ledger, accounts = Ledger(c.routers, c.password), ["alice", "bob", "carol", "dave"]
    for account in accounts:
        ledger.open_account(account, 100)
    for payer, cents in [("alice", 10), ("bob", 20)]:
        try:
            ledger.transfer(ID, payer, "carol", cents)
        except Exception as error:
            print("raised:", repr(error))
    balances = {account: ledger.balance(account) for account in accounts}
    verdict(sum(balances.values()) == 400, f"the accounts hold {balances}, of 400 in all")
