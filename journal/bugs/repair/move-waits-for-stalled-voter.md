# A move never ended beside a third voter that was stalled or full

**Found by** the second independent test of the core, on real processes. Its relatives are `move-waits-for-full-voter` and `move-out-of-steps`.

**How it showed.** A node lost its links to other nodes but not to the approvers, or its disk filled. A move of one of its fellow voters then stayed joint for good, and the faulty voter was never replaced. A change from five copies to three stuck in the same way.

**Cause.** Removing a healthy source needs three other consents, so the third voter's. Only a voter that the log called dead could leave in the source's place. One that approvers hear never dies, and nodes did not call a voter stalled while a move was open.
A move also has only eight steps. Once deaths by turns had used them up, it could name no further voter.

**Fix.** Nodes call a voter stalled during a move too, and so one whose disk has been full for `dead_after` while a removal waits for it. A voter that the log calls stalled then stands in as a dead one does, if each consenting copy sees the fault for itself. A move with no step left removes its destination, and the repair is ordered afresh.

**Tests.** The node's scenarios in `stand_ins.rs`.

**Cost.** A full voter that holds up a move is reported as `learner-stalled`, and loses that copy. No rule or format changed.

**Wrong guess.** Letting any long-silent voter stand in needs no word from the log, but it would replace a node that is under a maintenance hold, and pass the limit on deaths. Such a move still waits for the hold to end.
