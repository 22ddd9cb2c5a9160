# One full follower failed a router's writes

**Found by** the independent tests of the nodes' fixes and of the routers', in the fix of [a write that could run twice](renumbered-write.md).

**How it showed.** A range had dropped replies, and one follower's disk was full. In bursts of large `GETSET`s, 31 of 352 got `UNKNOWN`. If some router had once run with its date ahead,
every write of a restarted router to that range did, for as long as the disk was full (`full-follower-blocks-renumbering`, `forgotten-waits-for-full-voter`).

**Cause.** A forgotten write takes a new number only on the word of every follower that runs, and a follower could give that only by taking an entry. One that is full, empty or far behind runs, and takes none.
The leader waited for it, and then gave up without naming the number that the router had to pass.

**Fix.** The leader answers once a quorum has had its say. The router asks each other follower's node itself to *renounce* the write (`forgotten.rs` in both crates). The node answers from what it has:
the write is not in its copy's log, and has not run there. It also promises never to take an entry for it, until its copy has forgotten the number too. Otherwise a liar could run the write there afterwards, in a log of that copy's own.

A copy that has restarted, or taken an image, knows nothing of older numbers. It says for how long its memory is whole, and the router compares that with the write's age.
A follower that is behind knows nothing of what the others ran. So a write with an unanswered attempt still needs a quorum's disclaimers, and no clock decides whether an honest range runs it twice.

| We had thought of | Why not |
|---|---|
| Excusing a follower that is full or behind | A liar can keep a follower behind, and may have run the write with that one |
| Only naming the number when the leader gives up | It ends the lasting stall, and leaves the bursts' `UNKNOWN`s |
| The leader passes the question on | It could then have a node renounce writes of its choice |
| A copy refuses a renumbered write whose first number it may have run | After a wrong date, a follower that had restarted would need an image at each start of a router |
| Dropping the oldest promises for room | A liar could wait for that |

**Tests.** `a_forgotten_write_takes_a_new_number_beside_a_follower_that_takes_no_entries` has the three kinds of follower. `a_node_that_has_renounced_a_write_takes_no_entry_for_it` and
`a_node_renounces_no_write_that_it_has_logged_or_run` have the lies, and `a_follower_that_has_not_disclaimed_a_write_may_renounce_it` the router's part. The planted bug is `run-renounced-write`. Both scripts held in three runs of three.

**Cost.** Two messages, and mostly one more round trip for a forgotten write. A node keeps up to 8 MiB of promises, about 70,000 for short keys, and then such writes get `UNKNOWN` again until its copies catch up.
So does one that is under way just as a follower restarts, merges or begins an image.

**What is left** takes two failures, as before: a lying leader, and a follower that the router cannot reach or that restarts and so forgets its promise.
