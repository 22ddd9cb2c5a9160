# Large deletes that freed nothing used up a full disk's reserve

**Found by** the independent test of the clients (`idle-deletes-use-up-reserve`).

**How it showed.** With 35 MiB free on disks of 400 MiB, eight clients sent `DELIFEQ` with values of 500 KB for rows that were gone. After some 570 every disk had nothing free, and the range served neither reads nor deletes.

**Cause.** Each checkpoint saves a busy copy anew, with its unapplied entries. The stuck folder had 21 MiB of such tables, all but the last of them dead. A merge may use the margin only if it is known to drop rows, and that was known only from samples of the oldest run. Here that run had 293 bytes, which is too small to be sampled, so every merge was refused room.

**Fix.** A merge of the copies' saved states counts as dropping rows once its older runs are worth a merge.

**Test.** `a_nearly_full_disk_drops_what_earlier_checkpoints_saved_of_the_copies`, and the script.

**Cost.** Such a merge can now take the ballast of compaction, as any other that drops rows.

**Left.** That was not enough with 32 clients, or on a busy machine with 8. [A bound on the log](many-deletes-outrun-merges.md) was needed too.
