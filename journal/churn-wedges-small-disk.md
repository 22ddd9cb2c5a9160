# A node filled its own small disk for good

**Found by** the independent test of [the fix for full disks](full-node-stays-full.md), which did not cause it. **It is open.**

**How it shows.** On disks of 80 MiB, with overwrites, deletes, a snapshot every 12 s and a kill every 7 s, one node's tables took all its space and both reserves. It was still full 30 s after every key was deleted. The others went on serving.
It showed in 4 of 6 runs. It held with 400 MiB (one run), and without the kills or the snapshots (two each).

**Cause.** Not traced. The node waits in `Reserve::persist_until`.

**Test.** The script `churn-wedges-small-disk` is expected to fail.
