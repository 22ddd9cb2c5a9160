# Telling a torn log from a damaged one

> **Storage.** Telling a crash from a flipped bit in the log.

**Problem.** After a crash the log's last write may be incomplete, and dropping it is right. After a flipped
bit, dropping the rest silently loses acknowledged writes, and the node would vote as if it had never had
them. With a checksum for each record the two look alike. `raft-engine` shows both failures: by default one
flipped bit cost it 501 of 1,000 synced entries, and its strict mode refuses an ordinary torn tail.

**Options.**

- A header on each batch with the position that was durable before it. A valid later header proves damage.
  But the last batch has no later one, and on an idle node the last batch is the newest acknowledged write.
- A second sync for a commit mark. That doubles the latency of every write.
- A checksum on each 512-byte sector. Disks write a sector whole, so tearing leaves only valid sectors, old
  or new. An invalid one is damage wherever it is. It costs 3% of the log's space.

We took the third, with the durable position from the first in each sector, so that a zeroed sector in the
middle shows too. Fixed places for headers also mean that no client's value can pose as one.

A test caught one gap: a replay from the wrong position read a huge length, waited for the rest, and called
it a torn tail. Lengths now have a checksum of their own.

**Direct or buffered writes.** A loop in C over a zero-filled file favoured direct writes: 30 µs of CPU
against 38 for 4 KiB, and 36 against 66 to 80 for 256 KiB. In the real log that mostly did not hold.
Commit `0aebcb7` has both (`COUNTERSIGN_BUFFERED_LOG=1` with `log_speed`). CPU µs for each sync, three
alternating runs on a loaded machine:

| Records in a sync | Direct | Buffered |
|---|---|---|
| 1 | 65, 51, 43 | 58, 56, 63 |
| 64 | 81, 78, 74 | 89, 82, 60 |
| 1,024 | 367, 452, 330 | 342, 247, 248 |

Small batches are level within the noise, and large ones cost more when direct; we did not find out why.
Direct writes stay for another reason. After a failed sync, Linux can keep pages that never reached the disk
and mark them clean, and a restarted process would replay them as durable.
