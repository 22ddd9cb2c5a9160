# Large deletes came faster than a full disk could drop them

**Found by** the test of [the fix for deletes that free nothing](idle-deletes-use-up-reserve.md), with more clients, and by the independent test of that fix.

**How it showed.** With 35 MiB free on disks of 400 MiB, 32 clients sent `DELIFEQ` with values of 500 KB. A disk ran out, and the range served neither reads nor deletes. On a busy machine 8 clients were enough, and so were pipelines of plain `DEL`s with keys of 4 KB (`plain-deletes-use-up-reserve`).

**Cause.** Only memory bounded the entries under way, and each checkpoint saves those anew. The log was kept to a part of the margin, and not of what was left of it.

**Fix.** A nearly full node has an allowance of a sixteenth of its free space, and at least 256 KiB. Once it has logged that much, a checkpoint is due, and it takes no more until that begins, whether it leads or follows. A range that it leads has no more than that under way.
The allowance shrinks with the free space, so writers slow down when merges fall behind. Each range may still have 16 KiB under way, and a checkpoint is awaited for only 2 s, so the bound cannot block the deletes that would make room.

**Test.** `a_full_node_logs_large_deletes_no_faster_than_checkpoints_release_its_log`, and the script. It held in 3 runs of 3 with 27 MiB left, and had failed in 2 of 2. `a_checkpoint_that_does_not_end_keeps_no_delete_from_a_full_node` guards the two exceptions.

**Cost.** With 35 MiB free, a range took about 20 MB of deletes a second. With 32 clients and values of 1 MB, 7% of them waited so long that they got `TRYAGAIN`, as did 23% at 500 KB with only 12 MiB free. Small pipelined `DEL`s were as fast as before. A follower with far less room than the others may fall behind them.
