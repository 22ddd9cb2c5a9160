# Two reads made two payments wait for each other

**Found by** the independent test of the fixes to the queue for locks, on real processes. No release had it.

**How it showed.** Two payments shared no key. Beside two `MGET`s of one tag each, all four got `TRYAGAINLATER` after 3 s, with no fault.

**Cause.** Each payment's second lock waited behind a read, which waited for the other payment on another row. A transaction had only the holders of its own rows resolved, so nothing broke the circle. It used to break by chance, when a read lost its turn, until [reads kept theirs](payments-starve-reads.md).

**Fix.** A transaction also counts the rows of the plain commands that it waits behind. So the older payment has the younger one start again.

**Cost.** A younger payment can be restarted for a row that the older one does not name.

**Test.** The script of this name, which CI runs. It showed the bug in 8 runs of 8.
