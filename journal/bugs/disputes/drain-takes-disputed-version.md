# A drain took the only right version of a disputed row

**Found by** the second independent test of the core, on real processes. A dispute opened between A and B while the third voter was away. A, which had the right
value, was drained. The drain ended, and only the altered value was left to settle on.

**Cause.** The learner of a move waits for a settlement, unless the move is off a voter that has been given up. The code asked whether *any* voter had been given up,
so one absent voter let every move of the range through. The last step, the removal, had no check at all, so a dispute that opened in the middle of a move lost a version too.

**Fix.** The question is now about the voter that the step makes leave, and every voter asks it again before it consents to the removal (`waits_for_settlement`).
A version also [outlasts its copy](disputed-version-lost-in-split.md) now, so the moves that must go on, such as repairs, take none from a node that returns.
The drain still waits, since a drained node is retired next, and then erases its disk.

**Test.** `versions::a_drain_waits_though_another_voter_has_been_given_up` in the node's scenarios, and the script `drain-takes-disputed-version`.

**Cost.** A range has one order at a time. While its drain waits, a third voter that is stalled but not dead is not repaired until operators settle. One that is dead
takes the drained voter's place in the open move, as before.
