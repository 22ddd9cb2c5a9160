# A replay lost acknowledged payments, and said nothing

**Found by** the independent test of disks and upgrades. After the upgrade from `5afc9e75` to `e1d06905`, payments were gone from all three copies in 10 of 10 runs. Nine raised no alert.

**Causes.** The new release [dropped replies in another way](upgrade-skips-a-renumbered-write.md), so its replay took the payments' numbers for forgotten. That was already mended. But two things had let it happen, and would have let the next one:

- Each entry has its leader's claim to the result, and a replay ignored one that did not fit. We had reasoned that the copy must have said so before it restarted. That holds only if it gets the same result both times.
- `kv::MEANING` could not be raised. An entry of any other meaning was passed over, so raising it would have lost every write in the logs.

**Fix.** A replay that dissents raises `answers-differ`, naming the key, and the copy compares itself with the others. [Entries keep their meaning](../../decisions/meanings.md). The cost is that a dissent which was reported before a restart may be reported again.

**What we did not do.** A node could refuse to start at such an entry. But then one false claim by an altered or lying leader would stop both sound copies.

**Tests.** `a_replay_that_gets_another_result_than_the_entrys_leader_says_so_and_compares_the_copies`, the planted bug `silent-replay`, and the script `upgrade-replay-drops-acknowledged-write`. The frozen samples of all releases must now replay without that alert.
