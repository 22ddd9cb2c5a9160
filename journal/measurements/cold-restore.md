# A restore of cold data

`scripts/cold-restore --megabytes 900 --limit-mib 320`: three nodes on eight quiet cores and one disk, each with 320 MiB including its page cache. There are eight ranges, and rows of 288 bytes. The command has four cores of its own, and reads the backup from disk. Three alternating runs; keys were sampled afterwards, and all were right.

| | One thread | A thread for each part |
|---|---|---|
| Restore with its verifying pass, MB/s | 37; 40; 41 | 42; 42; 44 |
| The command's CPU, ms for each MB | 26; 25; 23 | 29; 27; 27 |
| The three nodes', likewise | 99; 91; 91 | 91; 95; 90 |

One thread's 25 ms for each MB is 40 MB/s, so the command looked like the limit. Threads lift that, but gain only 5% here, for a tenth more of its CPU. A larger cluster should gain more, which is not measured. Three more pairs on a crowded machine showed no difference (26, 39, 39 against 39, 42, 31).

**The nodes are the larger cost, and are unchanged.** Each takes 16 ms of its event loop for each MB, 9 of merges and 4 of checkpoints. So its loop allows about 64 MB/s. Rows go through the log and the write buffer one by one, though they come sorted. Storing them as an image's pieces are stored has not been tried.

A backup of the same data ran at 114 to 148 MB/s, with 7 ms of the command's CPU for each MB.

**40 TB, by calculation.** Each of 450 nodes takes in 267 GB, which is 1.8 hours at 42 MB/s. The commands then read 6.3 GB/s, and need 170 cores.
