# Two fixed seeds that failed, and then took another course

> **Testing.** At `0681493a` two of the simulator's fixed seeds failed. An unrelated change then shifted both, so their passing proves nothing.

**`disks` 34: a range stayed stopped, and no vouch was offered.** Two of its three voters lost their disks during a move. The second had just acknowledged an entry, which the leader had asked about and not yet passed. The learner took that question as word of a majority, and committed the entry.
The emptied voters then asked for an image at the highest commit that they had heard of, the learner's. The leader could never reach that, and answered for ever that it was waiting. So the learner never counted as the only source.

A leader that has been asked for such an index for 5 s now says that it is behind, and operators are asked to sign for the learner's image. With that change alone on `0681493a`, the seed loses both disks and passes. No test on a later commit stages the case.

**`sites` 9: the ranges did not spread.** The check waits 120 s for a moment with no move open or due, while clients go on writing. Ranges of 4 KB split 41 times in that wait, and each child moved to its own window. Some order was open at every block from second 48 on, though moves kept ending. The released program fails this check too, with seeds 95000042 and 131000001.
We think the check wrong to need a quiet moment in a cluster that keeps growing, but **have changed neither it nor the product.** It should time each range by itself.
