# Each copy kept memory in the size of its largest command

**Found by** the independent test of the store, on real processes. 0.3.0 had it too.

**How it showed.** One `MSET` of 5,000 keys to each of 1,200 ranges left idle nodes of 256 MiB at 343.

**Cause.** A copy's index of unapplied writes, and its queues of outcomes and replies, never shrank.

**Fix.** Each shrinks to a few places when it becomes empty.

**Tests.** `a_copy_keeps_little_memory_once_its_large_entries_are_applied` in `data/node`, and the script, whose nodes now hold 65 to 92 MiB.

**Cost.** A range with deep pipelines allocates them again after each pause. That was not measured.
