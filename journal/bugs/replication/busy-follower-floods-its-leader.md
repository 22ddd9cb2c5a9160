# A busy follower and its leader flooded each other

**Found by** the simulator, in which a run of `partings` (seed 1000) never ended.

**How it showed.** A liar led as two processes, and the messages between it and one honest follower grew without bound.

**Cause.** A follower that waits for an image answered every `Append` with an acknowledgment and with `Busy`. A leader takes that acknowledgment for a return, and sends again. Two leaders doubled the traffic in each round.

**Fix.** Such a follower repeats an acknowledgment only after 10 ms.

**Test.** `a_copy_that_can_take_no_entries_does_not_acknowledge_at_every_offer`.

**Cost.** If such an acknowledgment is lost, its repeat can be 10 ms later. Not measured.
