# A voter behind a slow link never caught up

**Found by** the independent test of the core (`catch-up-slow-link`).

**How it showed.** A node missed 32 MB, and returned over a link of 20 Mbit/s while another was down. After 52 s, 129 MB had been sent and five ranges were still down. With all nodes up it took images that it did not need.

**Causes.** Both repeated a question whose answer was still on its way.

- A copy forgot its question for missed entries after 1 s, and threw the late answer away. After three such questions it wanted an image, which cannot come beside a down voter.
- A copy that recovers in a range with no leader asks for the log every 200 ms, in all its ranges at once. Each answer had up to 512 KiB, or one entry of any size.

**Fix.** A repeat keeps its nonce, and doubles the wait up to 16 s. An answer sets the next wait to twice its own time. A copy that hears only one source waits 31 s for it.
Raft answers a copy that lacks over 32 KiB of committed entries as if the log were trimmed, so those come by the paced way, four ranges at a time.

We first mended only the former, which the find had named. That cured the case with all nodes up, and left the other at the same 129 MB.

**Tests.** `refills::a_voter_catches_up_over_a_slow_link_while_another_is_down` among the node's scenarios, Raft's script `recovery-fetches-no-bulk`, and the script of this name. It now ends in 14 to 18 s, with 34 to 41 MB sent.

**Cost.** A source that is heard and does not answer is still left after 3 s, but the next one gets 12 s. A recovering copy that is far behind takes a round trip more.

**What is left.** Entries that are not known to be committed still come unpaced, and so does up to 32 KiB for each range.
