# A copy gives up a stream that could go on

**Found by** the simulator, whose check allows one image for each repair. It cost time, and no data. It also failed CI whenever a change shifted one of its seeds onto the case. **It is fixed:** images are no longer streamed.

Four of the seven [seeds](../../measurements/the-last-seeds.md) were read, at `22c00c73`. The traces show the messages, and the causes follow from those and the code.

| Seed | What the trace shows | Cause |
|---|---|---|
| `outages` 130019348 | The copy turned to other holders. Piece and hash came within 1 ms, and it gave up 20 ms later | The third overdue piece breaks the stream before its repeat can be answered. Delays count over the whole stream, those of the first piece too |
| `outages --no-payments` 130022766 | At piece 260 it was cut from one holder, and gave up after three repeats in 1.1 s | The wait for a holder that is not heard is only 200 ms, and counts as a delay |
| `outages` 130018666 | It waited out a cut, and gave up 3 s after that had ended, without having reached the holder again | Its wait had doubled to 4 s. Its patience falls from 30 s to 5 once the holder is heard, and the time of the cut counts |
| `disks --no-payments` 130025153 | It asked two voters for missed entries, came no further, and turned to an image | **No overdue piece.** Why it took no entries is not traced |

`outages` 140000006 fails with the same message at that commit, and was not read.

**Options.**

| Option | Catch |
|---|---|
| Count only delays in a row | A holder that lies could then delay every piece twice, and the copy would never turn to an image that one holder can send |
| Count no wait in which a holder was unheard, and ask again as soon as it is heard | A liar can be silent at will, so this needs a bound for the whole stream |
| Have the holders hash the rest of the same view, and go on from the cursor | It loses nothing and gives a liar nothing, but needs a new message |
| **Delete streaming** | Chosen. The holders hash all of an image first, and then either can send all of it |

Three more seeds of `outages` were read before that choice, and each had given up a stream. A stream needed two holders from its first piece to its last, and had already [joined two entries](image-of-two-entries.md) once.

**Cost.** A new copy's first piece waits until two voters have read the whole range, and the sender reads it twice. [Streaming's own gain](../../decisions/streamed-images.md) had been 0.15 MB of reads for each MB, with no time that could be told from noise.

**Tests.** `a_copy_keeps_its_image_though_three_pieces_are_each_overdue_once` was expected to fail, and now passes. The tests of a paused or cut holder used to demand that the image waits for it, and now let the other finish. Tests and planted bugs of a stream's hashes went with them. The planted bug `any-piece` guards the one check that is left.

**What is left.** The table's last row had another cause, which is not traced. A copy that is cut off from all its holders for 5 s begins again, and a stream used to be held for 30 s if approvers heard it.

**The check was wrong in one case.** It excuses a second image after a holder's restart, but noted each holder's life only when the first piece was sent. In `outages --no-payments` 9, a holder crashed 2 ms after its manifest, and the other sent that piece. It now notes a holder's life at its manifest.
