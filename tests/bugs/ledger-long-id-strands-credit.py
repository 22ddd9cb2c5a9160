"""The example ledgers conserve money and post once, through shared ids. Run it from the repository's root,
or set SRC.

Trigger: two payers send money to one payee under the same transfer id, which is 250 bytes long (ONCE allows
256).
Expected: the second transfer is made, or is refused before any money moves; and recover() finishes other
transfers.
Got: the debit is made. The credit's fallback id, "from:{payer}:ID", is too long, so it fails with ERR for
good. From then on every recover() and reconcile() raises at that note, so the unfinished transfers of later
accounts are never delivered.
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
    ledger.begin_transfer("rent", "dave", "carol", 5)  # As if its program had crashed between the legs.
    for step in [
        lambda: ledger.transfer(ID, "alice", "carol", 10),
        lambda: ledger.transfer(ID, "bob", "carol", 20),
        ledger.recover,
    ]:
        try:
            step()
        except Exception as error:
            print("raised:", repr(error))
    balances = {account: ledger.balance(account) for account in accounts}
    verdict(sum(balances.values()) == 400, f"after recover() the accounts hold {balances}, of 400 in all")
