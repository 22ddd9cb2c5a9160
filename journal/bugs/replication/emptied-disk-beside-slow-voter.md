# An emptied node never recovered beside a slow voter

**Found by** the independent test of restarts, in [the fix for a liar beside a lost disk](liar-lost-disk-and-restart.md), which caused it. It was never released.

**How it showed.** One voter gets its messages 150 ms late, and so sits out. Another starts on an empty disk while the slow one is paused for 3 s. None of its 13 copies recovered, and the loss of the slow node then stopped every range. That was so in 6 runs of 6, and in none of 5 before that fix.

**Cause.** A copy that has lost its disk no longer excuses a voter that is out, since only that one can tell it what it has promised. But it still asked no voter that is out, unless all were. So it waited for a meeting that it would not begin.

**Fix.** Such a copy asks each voter that it hears, has not met and has not excused (`meetings.rs`).

**Test.** `an_emptied_node_recovers_beside_a_voter_that_sits_out`, among the node's scenarios. No copy of six recovered without the fix. The script is `emptied-disk-beside-slow-voter`.

**Cost.** The slow node gets one question for each range that it shares with the emptied one, and the recovery waits for its answers. That was not measured.
