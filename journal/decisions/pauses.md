# Stalls under ordinary traffic

> **Speed and scale.** Huge pages, elections after splits, and the row cache.

**Problem.** With requests sent one by one, and keys that start in one range, p99 passed 10 ms long before the cores were full.

| Cause | How it showed | Change |
|---|---|---|
| The first use of a huge page | The loop stood for 5 to 8 ms, several times a second, on virtual machines | Another thread touches memory before the loop needs it (`09c0c35`) |
| An election after each split | The upper half waited up to 150 ms, and routers chased two leaders with one guess: 56,000 redirects in a run | The leader goes on leading both halves, and 2,600 remained (`75c849e`) |
| Looking up a cached row | Misses in the processor's caches led the profile | A CLOCK cache that takes two visits to memory, and a filter on the write buffers (`eeef724`) |

**Wrong guess.** We took the allocator for the cause, but jemalloc gained nothing.

These changes removed stalls, but did not raise the rate within 10 ms above 0.2.0's: [the second copy](two-copies.md#the-cost-against-020) takes more
than they gave.
