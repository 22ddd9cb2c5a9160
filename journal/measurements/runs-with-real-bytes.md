# A rack's loss with real bytes

> **Speed and scale.** Not run yet.

## The questions

One machine cannot answer these, since its nodes share one disk and have no network.

1. How long does a cell of 15 take to replace a node whose ranges have 222 MB, under payments, and what limits it?
2. What do clients' waits do meanwhile?
3. What would a rack of 4 TB take?
