# Checking one order for all tags

> **Checking.** The simulator looks for a cycle, and the judge of real processes for an order.

## The problem

Both checks sought an order for each tag or account. That misses a cycle through several, such as two readers who see two payments in opposite orders.

## The checks

| Where | How | Why so |
|---|---|---|
| The simulator | A balance shows exactly which payments it includes. Each answer then demands some orderings, and those with real time's must have no cycle | It is exact, and takes linear time. But no floor ever refuses a payment |
| `tests/promises` | Four tags in four ranges are renamed into one, and the existing search runs on that | It covers floors, conditions, `WATCH`, pipelines and `UNKNOWN` with the same model |

## A snapshot is not a read

At first snapshots shared the order with reads, and one seed in 2,300 failed. A write to `c` was logged, and took 200 ms to commit. A snapshot held it, and lacked a later payment between `a` and `b`. Reads meanwhile showed that payment, and not the write.

The snapshot kept all three of the manual's promises. Its moment is one of the ranges' logs, and reads go by what has committed.

| Option | Why, or why not |
|---|---|
| Nodes confirm a hold only once all that they have logged has committed | One slow disk in 450 would fail the attempt |
| After a hold, a leader's reads wait for those entries | Reads would pause, and a lying leader would not wait |
| Judge payments with reads, and payments with snapshots | Chosen at first, wrongly: it hid a bug. [The product is now mended](reads-and-snapshots-in-one-order.md), and there is one order again |

## Results

About 3,100 seeds ran with `--payments`, in all seven modes, on four commits. The liar now also gives false hints and outcomes, and alterations strike locks. No payment was torn, lost or repeated.

| Failure | Seeds | State |
|---|---|---|
| The snapshot above | 1 | We took the check for too strict. Since fixed |
| [A tick starved a sweep](../bugs/backups/tick-starves-sweep.md) | 1 | Fixed |
| [An honest leader was reported](../bugs/clients/repeated-refusal-blames-leader.md) | 1 | Fixed |
| The wait for calm compared a new field | 2 | The check was mended |
| A move never ends | 2 | [Since fixed](../bugs/repair/move-stays-open.md) |

Every seed now has payments.

Two runs of `tests/promises`, of 157,000 and 161,000 commands in all, held. Its first three failures were the new check's own: it expected a pipeline to keep its order between tags, dropped a `GET` that was queued in a transaction, and read back one generation too few.
