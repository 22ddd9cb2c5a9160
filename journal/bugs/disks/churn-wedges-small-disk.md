# A node filled its own small disk for good

**Found by** the independent test of [the fix for full disks](full-node-stays-full.md), which did not cause it.

**How it showed.** On disks of 80 MiB, with overwrites, deletes, a snapshot every 12 s and a kill every 7 s, one node's tables took all its space and both reserves. It was still full 30 s after every key was deleted. The others went on serving.
It showed in 4 of 6 runs. It held with 400 MiB (one run), and without the kills or the snapshots (two each).

**Our first explanation.** The node waits in `Reserve::persist_until`. In one stuck folder, it had been nearly full for 5 s and had saved only deletes. Then three checkpoints in 0.4 s wrote 5 MB of new values, and took what was left of both ballasts.
By reading, a full follower sits out only while a quorum has room (`sits_out` in `replica/copy.rs`). Once a second voter is full it takes every entry, since the leader then logs only deletes. But that includes the writes that it has sat out.

A scenario confirms that: the follower takes 4 MB onto a disk of 100 KB.

**What failed.** A follower with no free byte refused writes that were already committed, unless a voter was silent. That kept the backlog out. But a follower that was one write behind when all disks filled at once was left out too, and its range stopped when another voter failed. Today its ballast carries it through, so the change was dropped.
[The bound on a full node's log](many-deletes-outrun-merges.md) only slows the backlog. With it the script showed the bug in 1 run of 5.

**A partial fix.** A follower with no free byte takes about 256 KiB of a backlog, and then sits it out unless a voter is silent. `a_full_voter_does_not_take_all_that_it_has_missed_when_a_second_disk_fills` failed before, and passes. But the script still showed the bug in 2 runs of 5, so that is not the whole cause. The stuck stores held 75 and 76 MiB, with both ballasts gone.

**Cause.** We logged the tables' sizes at each checkpoint. In a run that stuck, they fell from 48 to 25 MiB while the folder grew to 76.

- A view, as an image holds, kept the tables that merges had replaced. The merges counted as freeing space, so they were given all of it.
- Only the checkpoint thread and a commit deleted such tables once the view had gone. The checkpoint was waiting for that very space, and no merge had room to commit.

**Fix.** A write that finds the disk full deletes the tables that are no longer read, before each try. While more than a table's worth is kept, a merge counts as freeing nothing, and leaves half the margin and the ballasts alone.

**Tests.** `a_checkpoint_that_waits_for_space_gets_that_of_the_tables_which_a_view_lets_go` and `merges_leave_the_last_room_alone_while_a_view_keeps_the_tables_that_they_replace`, which both fail without it. The script held in 10 runs of 10, on a busy machine. Just before the fix it had failed in 1 of 9 there, so those runs alone prove little.

**Cost.** A nearly full node frees less while it holds an image.
