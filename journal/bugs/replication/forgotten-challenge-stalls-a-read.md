# A read that was retried too often shunned its only follower

**How it showed.** Seed 22 of the simulator's mode `outages` failed after a change that only shifted its timing. A node restarted beside a dead one. Its range served again after 1.1 s, but one `GET` had no answer after 2 s.

**Cause.** The leader had logged the read, and refused its retries while the range had no quorum. The router tried about a hundred times a second, each time with a new challenge, and kept only the last 32.
So the follower's honest confirmation of the first attempt fitted none. The router took it for spoiled, and asked again without that follower, which was the only one alive. No answer was wrong.

**Fix.** A router that may have forgotten a challenge blames no one, and asks again. It also drops half of its list, so a follower that really spoils its confirmations is left out at the next try.
Keeping every challenge would let a lying leader's one false reply cost the router hundreds of MACs.

**Test.** `a_follower_is_not_left_out_for_confirming_an_attempt_that_the_router_has_forgotten`.

**Seen in the same trace, and not mended.** The restarted copy said `Busy`, and later acknowledged as not ready. Its leader sent it nothing until its own timer ran out, 670 ms later.
