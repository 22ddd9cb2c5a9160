# The example ledger and its manual were wrong in places

**Found by** the independent tests of a clearing day, of stock clients and of the operator's tools. The money was right throughout.

| How it showed | Cause | Fix |
|---|---|---|
| A paused router held up each thread for a minute, beside a sound one | redis-py's own retries came first, all to that router | The example turns them off, and the manual says to |
| The example worked only on loopback, as the default user | It passed on no options | It takes a user and redis-py's options |
| `trial_balance` and `reconcile` differed beside a settlement account | The first summed every tag's `balance` | It sums the listed accounts, in the same snapshot |
| `IDREUSED`, `NOPERM` and `NOAUTH` were said to mean that the write did not happen | That holds only for this attempt. A repeat of an `MSET` in another order gets `IDREUSED` | The table of errors says so. Sorting the pairs in the router would change the fingerprints of ids that are kept already |
| The steps to replace the feed's archive failed | They left out the feeder's data folder, and its error asked for an empty place, which is wrong for a mirror | Both are mended |

The manual also lacked these: a late posting inside a payment needs a new id, a purge needs `--delete-spans`, listings wait for locked keys, arguments are checked while queueing, and go-redis sends no `UNWATCH` after a failed `WATCH`.

`purge_book` still marks a book before it deletes. The other order would tell a repeat that it was never posted, while this one only sends it to the archive.

**Tests.** `tests/clients/test_ledger_deployed.py`.

**Cost.** A trial balance lists the accounts first. It no longer reads their records.
