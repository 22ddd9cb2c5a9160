# A file system that reports no size took no write

**Found by** the independent test of the fixes for space, on real processes. No release had it.

**How it showed.** On tmpfs with `size=0`, no write was acknowledged.

**Cause.** Buffers had just been [bounded by the free space](writes-use-up-reserve.md), which such a file system gives as none. An empty buffer was then full.

**Fix.** A file system of no blocks is taken to have a TiB free, until a write fails. Merges, which had found no room on one, now run there too.

**Test.** The script, since it takes a mount.

**Cost.** Such a node reports that figure as its free space.
