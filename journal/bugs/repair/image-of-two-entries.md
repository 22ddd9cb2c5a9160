# A streamed image was joined from two entries

**Found by** the simulator, in `outages` seed 142011551 at `31baf0c3`. **It is fixed,** and no release had it. A new copy missed two acknowledged writes and counted as checked, with no liar. The other copies were right.

## The cause

A streamed piece was proved by a second holder's hash of its contents, and only the round's nonce said which image it was of. We had assumed that a nonce means one index. It does not:

1. A learner got two manifests just before the leader's choice of index, and ignored that choice once it pulled. So its requests went on leaving the index open.
2. After piece 6, three of its four holders restarted. The new leader chose entry 4413 for the round, where the first had chosen 4355.
3. Two holders then agreed on pieces 7 to 253 of the newer view.

The copy had early rows of one entry and ids of the other. In its replay two writes found their ids, and did nothing. An image that is not streamed was never at risk, since its pieces form a chain from the manifest.

## Options

| Option | Verdict |
|---|---|
| Name the index in every request once the copy pulls | Done, as it spares the stream. It is no cure: a late request or a lying leader can still name another |
| Drop a holder that offers another manifest | Offers can be lost |
| Have the second holder's hash cover the entry | A lying witness could hash an honest sender's newer piece under the older entry |
| **Tie both the piece and its hash to the manifest, and to where the piece begins** | Chosen. It fills a field that streams left unused, for two small hashes a piece at each party. A piece of another view ends the stream, and the copy begins again |

## The test

`an_image_is_never_joined_from_the_pieces_of_two_entries` restarts both holders and repeats an old request. So three copies suffice, and the first option alone could not pass it. Without the fix, the image has a row that was written after its entry.

**Its first version passed without the fix.** The restarted holders heard the copy's request before they had replayed their logs, and froze the same entry again.

## An independent check

A model that wrote none of this read `6a757378` and ran it. **It found no loss and no wrong answer.**

**Reading found no way to mix views or skip rows.** Of a piece's sender and its witness, one is honest, and either ties it to the manifest and the cursor. Retries, a third holder and the last piece get the same place from any sound holder. The eight tests of streams pass. Catch-up does not take an index from a nonce, and a comparison's verdict counts only manifests of its own index. Listings name no index, but a row is disputed only if two searches find it.

Two cases still cost time, by reading. A holder that offers another manifest stays a source, so it can end a stream that two others could finish. And a copy that had heard another index than its manifest's goes on naming that one.

**The edited planted bug is as strict as before.** It, the new one and `sender-vouches-for-piece` were caught. In a scratch copy we also had holders label newer pieces with the older manifest. The new test passed with a lying sender or a lying witness, and failed with both, as it should.

**Two parts of the fix have no test among those eight.** All passed with the cursor left out of the place, and the place left out of the witness's hash. Without the latter, the lying sender alone joined two entries. A run of all the scenarios with those two edits was cut off after 100 s, with no result. `a_sender_cannot_pass_off_a_later_piece_as_the_manifests` now fails without the latter. The cursor still has no test.

| Run of the `counted` build, on a crowded machine | Commands | Faults | Moves | Slowest answer |
|---|---|---|---|---|
| `tests.promises --seed 77101`, with three drills | 299,752 | 9 | 205 | 2.76 s |
| `soak --duration 5m --seed 77102` | 9,643,116 | 46 | 1,248 | 3.53 s |

The first eight [listed promises](../../measurements/checking-the-last-fix.md#verdicts) held in the first run, whose drills were reported within 550 ms. The soak passed its checks and ended whole. For the ninth, about an altered copy, only the streams' own test was repeated. A further run, `--long --rounds 1 --seed 77103`, was stopped among its drills for lack of time, and was not judged.

`scripts/cold-repair --ranges 4` replaced one copy of 222 MB, or some 200 pieces. Its image was begun once and taken once, in 1.6 s, and the clients got no wrong answer. It began 20 ms after the learner was added, which is too soon for anything but a stream. We did not compare its rows separately. No run on real processes is known to have reached the bug itself.
