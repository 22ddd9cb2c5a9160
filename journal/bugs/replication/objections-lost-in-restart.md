# A restart forgot that a witness had called the disk old

**Found by** a reader of the fix for [old disks that were vouched for](old-disk-vouched.md), and then shown in a scenario.

**How it showed.** An old disk restarted after each approver's answer. No start heard two of them, so the disk was never called old, operators could vouch for it, and a write was lost.

**Cause.** A witness gives up the id that shows the disk old as soon as it records the new start. One approver's word has no effect until a second agrees, and a peer's has its full effect only with a fresh map.
Until then both were kept in memory alone.

**Fix.** They are logged as `Objections` before the witness is asked to forget, and go into each checkpoint. An approver's word from an earlier start is dropped once every copy has recovered. Otherwise two harmless ones,
years apart, would add up.

**Test.** `proofs::witnesses::two_approvers_show_a_disk_old_although_it_restarts_…`, with and without checkpoints. It covers approvers' word. A peer's is in the same record, and has no test of its own.
The planted bug is `forget-objections`.

**Cost.** A new kind of record, and a row in the checkpoint. Older folders have neither, and open as before.
