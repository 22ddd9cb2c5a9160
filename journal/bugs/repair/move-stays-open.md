# A move stayed open for good

**Found by** two of 3,100 seeds with payments. Neither cause has to do with payments. We traced both on the programs that had failed.

| Seed | Cause | Fix |
|---|---|---|
| `promises` 62 | One voter was lost. A second passed an entry, and found its own data altered before it had acknowledged that. From then on it only said `Busy`. The learner applied the entry on its word, and the leader could not. So the only two holders stood one entry apart, and could agree on no image | A busy copy still acknowledges what it has promised |
| `disks` 1037 | Two voters needed an image. The learner withheld its manifest, because it owed entries that only a leader would have sent. The move that the check named was another range's, waiting behind these for its turn | Already mended by `24a0d952`: only a copy whose log contradicts a debt withholds its manifest |

**Test.** The script `image-needs-an-entry-that-only-its-taker-can-commit`.

**And then.** A voter that also restarted in between had forgotten its promise. It now takes the commit that a holder names in its offer, passes those entries again, and so tells the leader. A scenario failed before. Since [a learner follows two voters](../../decisions/a-learner-follows-two-voters.md), it cannot get ahead in a range of three.

That test loses the comparisons, since one that the leader happens to begin ends the wait too. Our first fix had the leader resign, which was more than is needed.
