# Two lost disks let a laggard serve its old values, with no vouch

**Found by** the independent test of the feed, and twice more by tests of other fixes, on real processes.

**How it showed.** One voter was stopped during a write. The other two disks were emptied, and all three nodes started. The range answered with the old value, and raised only `disk-old`. The script showed it in 3 of 3 runs.

**Cause.** Recovery asks every voter and takes the best log, which finds any promise that one disk has forgotten. No copy asked whether the others had forgotten too. Older ranges were saved by accident: an emptied copy needed an image, and an image needs two sources. A young range replays its log instead.

The new tests showed that youth was only one way past that accident. These served in silence too:

- five copies with three emptied, where the two laggards agree on an image;
- a first range with all its disks emptied, which began again with no data.

**Fix.** A copy's status says whether its disk is known to be lost, or has yet to be tested. Copies whose lost disks could be a quorum wait, and operators see that as a wait for a single source. The one signature also covers the image that follows, and a split's child. The range then logs a doubt, as after any vouch.

Three details came from trying to break it:

- An emptied node takes itself for new until a witness objects. So "untested" counts like "lost" for as long as it lasts.
- A node answers for a seat whose copy it has yet to make. Our first version called that answer sound, and two existing scenarios caught it.
- A restored disk remembers its peers' old starts, and objects to all that were emptied since. That would have stopped a range whose disks failed one at a time. So a peer's word does not make a copy "lost" that has recovered in the running process.

| Option | Why not |
|---|---|
| Go on if the third copy leads, or has been running all along | The other two may have elected a leader without it, and forgotten that too |
| Make replaying a log need two sources | It misses old disks and five copies, and stops a laggard beside a down voter |
| Use the vouch for a start | Its signers declare that a disk lost nothing, and a second signature would follow for the image |

**Tests.** `data/node/tests/scenarios/lost_disks.rs`, six of whose seven tests failed before, and the script of this name. Two scenarios had expected such a range to go on by itself, and now sign for it.

**Cost.** A range that loses two disks needs operators even if its third copy was current. Two copies that start together with under three approvers wait 1.5 s for the test of their disks. A status has two more fields.
