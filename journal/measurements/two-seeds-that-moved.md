# Two fixed seeds that failed, and then took another course

> **Testing.** At `0681493a` two of the simulator's fixed seeds failed. An unrelated change then shifted both, so their passing proves nothing.

**`disks` 34: a range stayed stopped, and no vouch was offered.** Two of its three voters lost their disks during a move. The second had just acknowledged an entry, which the leader had asked about and not yet passed. The learner took that question as word of a majority, and committed the entry.
The emptied voters then asked for an image at the highest commit that they had heard of, the learner's. The leader could never reach that, and answered for ever that it was waiting. So the learner never counted as the only source.

A leader that has been asked for such an index for 5 s now says that it is behind, and operators are asked to sign for the learner's image. With that change alone on `0681493a`, the seed loses both disks and passes. No test on a later commit stages the case.

**`sites` 9: the ranges did not spread.** The check waits 120 s for a moment with no move open or due, while clients go on writing. Ranges of 4 KB split 41 times in that wait, and each child moved to its own window. Some order was open at every block from second 48 on, though moves kept ending. The released program fails this check too, with seeds 95000042 and 131000001.
The check was wrong to need a quiet moment in a cluster that keeps growing. It still takes the first one that comes. But it now fails once any one range has not rested for 120 s, or once moves go on for 120 s after the last split. If ranges keep growing for 240 s and all are spread, the site is lost in the middle of their moves.
A child's move may then be open at the loss, so the check of R5 excuses stray moves as it did balance moves: those ordered before the loss can be known, which leave the site a copy. We found no fault in the product, but did not run the new check on that commit's seed.
