# A few refused requests filled the access log's disk

**Found by** the independent test of clients (`refusal-floods-log`).

**How it showed.** A read-only user sent a hundred `RANGE`s from a key of 1 MiB that was not its own. They filled a disk of 256 MiB, and everyone's writes got `NOLOG`.

**Cause.** `RANGE`, `WATCH` and `DELRANGE` check rights before lengths, and a refusal logged the whole key. The limit on floods counts lines.

**Fix.** Every refusal's key is cut to the 4 KiB that a key may have.

**Test.** `a_refusal_logs_no_more_than_a_key_can_hold`. It was seen to fail without the fix.

**Cost.** None.

**Left.** The limit still counts lines. With keys of 4 KiB that need escapes, a line has 20 kB, and a thread logs 200 a second after a burst of 65,536. [That was fixed later](many-refusals-fill-log.md).
