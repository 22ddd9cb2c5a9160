# Five seeds that failed before one history

**Found by** 10,000 new seeds of the simulator on `5afc9e75`. They were traced on that commit, since a seed takes another course after any change.

| Seed | What the trace shows | Now |
|---|---|---|
| `liar` 93000917 | After the liar's retirement, the last follower refuses an uncommitted write and at once asks for an image, which the leader cannot commit without it. The only path to that was a write which the follower had *renounced* to a router | [Renouncements are gone](../../decisions/true-refusals.md), and with them that path |
| `liar` 93000472 | The same loop. Its entry was not read | The same, by inference |
| `promises` 93000723 | The two holders differ, 256 rows are in dispute, which is the most, and their images still differ. The third voter needs an image. The simulated operator settles nothing until that voter has shown its version | Not changed. A real operator can settle, and the repair waits for that |
| `promises` 93000084 | The first of the succession recovers late, after operators sign for its single source, and is rightly handed the range. The check allows for that only for a fixed time after a change of members | Not changed. It is the check's fault |
| `promises` 93002118 | It passed in an optimized build, so it was not traced. An earlier look showed a second image after a replaced key | That is a known issue |

Our first guess for the two `liar` seeds was an entry signed by the retired key. But that would have asked operators, and no such alert is in the trace.
