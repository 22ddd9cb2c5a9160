# More memory unpacked the tables, and filled every disk

**Found by** the independent test of disks and upgrades, in 5 of 5 runs. Disks were half full of values that compress well. The upgrade from `5afc9e75` raised the default memory and rewrote each table to encrypt it. Stores grew from 142 to 299 MiB on disks of 400, every write got `DISKFULL`, and plain files stayed.

**Cause.** A store that is smaller than its memory is not compressed, which saves time. That choice did not look at the disk, and a rewrite asks only for the room that its table takes now.

**Fix.** A store is also compressed once its rows come to an eighth of the free space beyond the margin. So unpacking all of it can never bring `DISKFULL`. Small stores on tight disks now pay for compression.

**What we did not do.** Asking for the unpacked size before each rewrite would have stopped the conversion sooner, with the disks nearly as full.

**Tests.** `rows_that_fit_a_disk_only_compressed_are_compressed_however_much_memory_there_is`, and the script `upgrade-unpacks-tables-and-fills-disks`.
