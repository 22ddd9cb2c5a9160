# `can-stop` counted on a node with a bad sector

**Found by** the independent test of [the fix for bad sectors](../disks/bad-sector-blocks-repair.md).

**How it showed.** Of three nodes, one had reported a bad sector, and `can-stop` called another safe to stop. The first then exited at each read of that key, and over half of the commands got `TRYAGAIN`. No data was lost.

**Cause.** A node tells its peers of the sector, but its heartbeat has no such flag.

**Fix.** The node lists all its copies as behind, which needs no new field. All of them, because its exit stops each.

**Tests.** `a_node_with_a_bad_sector_lists_its_copies_as_behind_whether_or_not_they_lead`, and the script `can-stop-counts-bad-sector`.

**Cost.** With no node to spare, its ranges are not whole until that disk is replaced, so `wait` and a rolling restart stop there.
