# A sector that could be read again still counted as bad

**Found by** the independent test of [the fix to `can-stop`](../operators/can-stop-counts-bad-sector.md), which caused it.

**How it showed.** On two of three nodes a sector failed across one restart, and then healed. No range became whole, `wait` never ended, and `can-stop` refused the very restart that would have cleared the flag.

**Cause.** The store read its marked tables again only as it opened.

**Fix.** While it has such tables, a thread reads them again, after 1 s at first and every 5 minutes at last (`io/disk/src/store/unreadable.rs`).

**Test.** `a_bad_sector_that_can_be_read_again_stops_counting_without_a_restart` failed before the fix. The script `healed-sector-blocks-restarts` then held in three runs of three.

**Cost.** A disk with a bad sector is asked for it again at that pace, and a stop waits for such a read.
