# Commands that outlast their time

> **Routers and commands.** An error that says where to go on, and no estimate in place of a count.

**Problem.** `RANGE … LIMIT 1` across 20,000 empty ranges always ended in "no reachable leader", though every leader had answered, and a repeat
could do no better. `DBSIZE` fell back on the nodes' estimate in silence, and gave 89,003 for an empty cluster.

| Option for `RANGE` | Why not, or why |
|---|---|
| Let it run while it makes progress | redis-py gives up after 5 s and starts it again, so the answer would never be read |
| Reply with the keys found so far | A reply shorter than `LIMIT` means that nothing is left. A reconciliation would miss records in silence |
| Ask many ranges at once | It moves the limit and does not remove it. Sessions run on threads that have no map. Not built |
| **An error that says where to go on** | Chosen, in the form that `DELRANGE` already had |

An error cannot carry the keys that were found. My first idea was to name only the place reached, which would skip them. It now names the first key found
and a `LIMIT` that ends at the last, and passes a stretch only if that held no key. Each repeat thus gets further or asks for less.

**Which cause?** A command that is late either is too long or has met a range that does not answer. If any of its parts was answered in the second half of
its time, no single range can have used up that time, so it is too long. Otherwise it gets `TRYAGAIN` as before, which clients already retry. The same
rule serves `SCAN`, which returns its cursor, and `DBSIZE`, `MGET`, `EXISTS` and `DEL`. A command that never left says that it waited behind others.

**`DELRANGE` stops itself at 3 s.** It used to run into its deadline with a range in flight, so every long one ended in `UNKNOWN`. It is no faster:
ranges are still deleted in turn, at a sync each, because deleting several at once would leave holes behind the place that the error names.

**`DBSIZE` never estimates.** The store counts rows, and deleted keys are rows until they are merged away, so no bound on the error exists. An exact
count kept by each range would make every `SET` read first. The estimate has its own name in `INFO`, and `db0` is exact or absent.

**Measured** once on three nodes with 20,000 ranges and two keys, in a development build, on a 32-core machine with a load average near 45. One `RANGE` passed 13,000 to
16,000 ranges before it named its place, and the example ledger listed both keys in 13 s by following the errors. One `DELRANGE` passed 1,071.
