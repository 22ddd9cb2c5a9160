# Getting out of a full disk

> **Storage.** Room that is kept for deleting.

**Problem.** In a log-structured store a delete takes space before it frees any: in the log, in a checkpoint,
and in the merge that drops the row. The test fills a small tmpfs until the store refuses, lets another file
take every remaining byte, restarts, and deletes everything.

**What failed.**

1. One ballast file, given up by whoever first ran out of space. This passed with injected errors, and hung
   on a real 24 MiB file system: compaction took the freed space before any delete was saved.
2. The same, with compaction leaving half of it alone. Six of seven sizes hung. Compaction had given up the
   ballast while the disk was only nearly full, and it was never taken back.
3. A ballast each for writes and for compaction. Two of 21 runs hung. A merge with nothing to free ate the
   margin, so the last ordinary checkpoint had to spend the ballast.

**Now** a merge without deletes leaves half the margin alone, ballasts grow back in part whenever there is
room, and a merge that does not fit is dropped and planned again with the newer deletes. That passed 70 of
70 runs, on seven sizes from 12 to 160 MiB.

The fault tests then showed that even an overwrite of the log can be refused for space, as on file systems
that copy on write. Every write now waits for space instead of ending the process.
