# Running the planted bugs of the store and of repair

> **Checking.** The store's tests caught all 14 of their bugs. Those of repair missed four of eight, and mending them found two faults of the product.

Six of the store's bugs were new, one for each test that had never been seen to fail.

| Missed | Why | Mend |
|---|---|---|
| `sender-vouches-for-piece` | Its forged hash named the wrong copy, so another check refused it. It also looked at the disk too soon | The hash now comes in the sender's own note |
| `never-ration-writers`, `free-writers-in-second-image`, `ration-of-nothing` | A second image ended each test as the ration began | [The tests were rebuilt](../bugs/repair/writers-outrun-repair.md) |

Mend 8 of [the last check](checking-the-tests-of-transactions-and-scale.md) is applied, and its script holds in both modes. Mend 2 failed on the product in both of its parts. No write succeeded for 10 s, which is fixed. A rationed write can end `UNKNOWN`, which is now an expected failure.
