# A copy dropped entries that only it had committed

**Found by** the simulator's `promises` seed 93.

**How it showed.** One link between two voters was cut, and their range answered nothing until it was mended.

**Cause.** The leader was one end, and lost the claim. The third voter had committed a few entries that the other end lacked, and dropped them, since its node had no room for missed entries. It counted the leader as a second holder. But that one had withdrawn and committed none, so it could give neither entries nor an image.

**Fix.** A copy keeps missed entries beyond their bound until another voter is known to have committed one of them.

**A wrong turn.** We first changed only the next leader. The seed then passed, but only because it no longer came to the cut. Held to its old course, it failed as before.

**Left.** If the other end was already behind what the withdrawn voter had committed, the bound still applies, and the range can wait for the link. No test stages that.

**Test.** `a_range_serves_when_the_leader_at_one_end_of_a_cut_withdraws_with_entries_on_their_way`.

**Cost.** Missed entries can outgrow their bound on disk until a second voter commits one. Not measured.
