# A node filled its own small disk for good

**Found by** the independent test of [the fix for full disks](full-node-stays-full.md), which did not cause it. **It is open.**

**How it shows.** On disks of 80 MiB, with overwrites, deletes, a snapshot every 12 s and a kill every 7 s, one node's tables took all its space and both reserves. It was still full 30 s after every key was deleted. The others went on serving.
It showed in 4 of 6 runs. It held with 400 MiB (one run), and without the kills or the snapshots (two each).

**Cause.** The node waits in `Reserve::persist_until`. In one stuck folder, it had been nearly full for 5 s and had saved only deletes. Then three checkpoints in 0.4 s wrote 5 MB of new values, and took what was left of both ballasts.
By reading, a full follower sits out only while a quorum has room (`sits_out` in `replica/copy.rs`). Once a second voter is full it takes every entry, since the leader then logs only deletes. But that includes the writes that it has sat out.

A scenario confirms that: the follower takes 4 MB onto a disk of 100 KB.

**What failed.** A follower with no free byte refused writes that were already committed, unless a voter was silent. That kept the backlog out. But a follower that was one write behind when all disks filled at once was left out too, and its range stopped when another voter failed. Today its ballast carries it through, so the change was dropped.
[The bound on a full node's log](many-deletes-outrun-merges.md) only slows the backlog. With it the script showed the bug in 1 run of 5.

**Test.** The script `churn-wedges-small-disk` is expected to fail, as is `known_issue_a_full_voter_takes_all_that_it_has_missed_when_a_second_disk_fills`.
