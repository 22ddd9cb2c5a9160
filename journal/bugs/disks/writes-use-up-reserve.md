# A bulk load left small disks full for good

**Found by** the second independent test of the operator's tools, on real processes. 0.3.0 had it too.

**How it showed.** Three nodes with default memory, each on 300 MiB, were loaded until `DISKFULL`. Every key was then deleted, and writes were still refused, also after a restart.

**Cause.** Only the space that was free at that moment was compared with the margin. The write buffers, the log and the tables were sized by `--memory` alone, and each could be larger than the margin.
The checkpoint that would have freed the log and the deleted rows did not fit. The log also kept up to 512 MiB of released files, and let go of them only as it began another.

**Fix.** Rows that wait for a checkpoint count as written. A buffer asks for a checkpoint at an eighth of the free space and takes no more at a quarter, and the log keeps to a quarter too. Released log files beyond that are deleted at once. A table is at most an eighth of the margin.

The same change settles a lead: each start leaves the rest of a log file unused, and nothing asked for the checkpoint that would release it. Thirty restarts took a log from 107 to 232 MiB. A MiB that is stranded so now asks for one.

**Tests.** `a_disk_that_is_small_beside_the_memory_keeps_its_reserve_and_is_freed_by_deletes` and `restarts_do_not_add_to_the_log_without_end` in `io/disk`, and the script `writes-use-up-reserve`.

**Cost.** More checkpoints once free space is below eight buffers, and one after most restarts.

**What failed.** With only the buffers and the log bounded, the script held, but nodes were left with 1 to 10 MiB free: a merge of 32 MiB tables had stopped half way, and kept all that it had begun on. That is why tables are bounded too.
