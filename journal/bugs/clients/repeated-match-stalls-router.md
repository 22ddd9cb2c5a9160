# A `SCAN` that repeated `MATCH` stalled a router's thread

**Found by** the independent test of clients.

**How it showed.** Sixteen `SCAN`s with 42,000 patterns each kept another user's `SET` waiting for 14 s.

**Cause.** Every pattern was compiled, though only the last counts.

**Fix.** Only the last is compiled.

**Tests.** `scan_compiles_only_its_last_pattern`. The script is `repeated-match-stalls-router`.

**Cost.** None.
