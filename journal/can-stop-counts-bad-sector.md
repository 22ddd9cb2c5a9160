# `can-stop` counts on a node with a bad sector

**Found by** the independent test of [the fix for bad sectors](bad-sector-blocks-repair.md). **It is open.**

**How it shows.** Of three nodes, one has reported a bad sector, and `can-stop` calls another safe to stop. The first then exits at each read of that key, and over half of the commands get `TRYAGAIN`. No data is lost.

**Cause.** A node tells its peers of the sector, but its heartbeat has no such flag.

**Not yet tried.** The node could list all its copies as behind, which needs no new field.

**Test.** The script `can-stop-counts-bad-sector` is expected to fail.
