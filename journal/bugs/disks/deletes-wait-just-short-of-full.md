# Deletes waited a minute on a disk that was just short of full

**Found by** `full-node-stays-full` [on a crowded machine](../../measurements/checking-forwarders-and-the-dial.md#full-nodes-on-a-crowded-machine). Four copies of the script on one shared core show it too.

**How it showed.** Nodes had 12 to 15 MiB free after deletes that were worth 40. One had not written a table for 40 s, and another freed the rest a minute after its deletes.

**Cause.** Checkpoints and merges hurried only while the node refused writes, which it does below a margin of 12 MiB there. On a crowded machine the deletes come slowly, so the first of them had lifted the node just over the margin before the rest came. Those then got the waits of a roomy disk: 60 s in the buffer, or 60 s after the last whole merge. A few writes would have made the node full again.

**A wrong guess.** We had blamed the checkpoint that begins over several turns. A node with three copies never takes that path. We do not know why the script failed more often on the later build.

**Fix.** Dead rows may take no more than the space that is left for live ones, so a merge is due whenever they do. On a full disk that is the old rule. Deletes get their checkpoint within a second until twice the margin is free.
A node that nears the margin now also frees what it can before it refuses a write.

**Cost.** More merging once the free space is less than the dead rows, which are at most a sixth of the store otherwise. We did not measure that.

| Four copies on one core of a crowded machine | Until each node had 20 MiB free |
|---|---|
| Before, optimised | Over 30 s in all four, so the script failed |
| Before, a test build | 29 s in all four |
| After, a test build, at the same time | 0 s in all four |

**Test.** `deletes_free_space_at_once_on_a_disk_that_is_just_short_of_full`. The script runs beside the others again.
