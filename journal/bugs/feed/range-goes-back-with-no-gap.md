# A range went back after two lost disks, and the feed had no gap

**Found by** the independent test of the feed.

**How it showed.** One voter was behind when the other two lost their disks. Five payments were sent again, and the feed had them twice. A young range did so with no vouch.

**Cause.** Feeders knew of a lost history only from a rebuild or a logged doubt, and here every voter answered. New writes soon hide that stamps have gone back.

| Option | Why, or why not |
|---|---|
| Log a doubt for a single source | It misses the range that needs no vouch |
| Notice stamps below the last cut | One write hides that |
| Go by `disk-old` | Witnesses do not notice every old disk |
| Have copies note the stamps that they skip | Under load a cut ends with its beat, and names no stamp that a write had |
| **Each node logs the cuts that it has answered for** | Chosen. An emptied or older disk lacks that record, whatever else happens |

**Fix.** A cut stores its witnesses. If most of a range's voters no longer know the last cut, the next has a gap there. If one does not, the cut waits until that can be ruled out. Such a node is no witness of a beat that was fixed before its loss. A range that was overruled between a cut and its gathering has its gap in that very beat.

**What failed.** At first the cut also waited for a silent voter after a vouch, which already means a gap.

**Test.** `two_emptied_disks_beside_a_laggard_are_a_gap_in_the_first_beat_that_they_could_spoil` and `one_emptied_disk_is_no_gap`. The script `vouch-for-one-source-leaves-no-gap`.

**Cost.** One small record in each node's log for each beat. Two disks of one range that are replaced in turn, while no feeder runs, make a gap although no write was lost.

**And then.** It goes by the range's present voters, so it missed a range that also moved off such a node before any feeder ran. [A logged doubt](restart-forgets-doubt.md) now covers that.
