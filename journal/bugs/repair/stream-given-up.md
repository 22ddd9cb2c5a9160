# A copy gives up a stream that could go on

**Found by** the simulator, whose check allows one image for each repair. **It is still open.** It costs time, and no data.

Four of the seven [seeds](../../measurements/the-last-seeds.md) were read, at `22c00c73`. The traces show the messages, and the causes follow from those and the code.

| Seed | What the trace shows | Cause |
|---|---|---|
| `outages` 130019348 | The copy turned to other holders. Piece and hash came within 1 ms, and it gave up 20 ms later | The third overdue piece breaks the stream before its repeat can be answered. Delays count over the whole stream, those of the first piece too |
| `outages --no-payments` 130022766 | At piece 260 it was cut from one holder, and gave up after three repeats in 1.1 s | The wait for a holder that is not heard is only 200 ms, and counts as a delay |
| `outages` 130018666 | It waited out a cut, and gave up 3 s after that had ended, without having reached the holder again | Its wait had doubled to 4 s. Its patience falls from 30 s to 5 once the holder is heard, and the time of the cut counts |
| `disks --no-payments` 130025153 | It asked two voters for missed entries, came no further, and turned to an image | **No overdue piece.** Why it took no entries is not traced |

`outages` 140000006 fails with the same message at that commit, and was not read.

**Options.** None is built.

| Option | Catch |
|---|---|
| Count only delays in a row | A holder that lies could then delay every piece twice, and the copy would never turn to an image that one holder can send |
| Count no wait in which a holder was unheard, and ask again as soon as it is heard | A liar can be silent at will, so this needs a bound for the whole stream |
| Have the holders hash the rest of the same view, and go on from the cursor | It loses nothing and gives a liar nothing, but needs a new message |

**Test.** `streams::known_issue_a_copy_keeps_its_image_though_three_pieces_are_each_overdue_once` among the node's scenarios. The last two rows have none.
