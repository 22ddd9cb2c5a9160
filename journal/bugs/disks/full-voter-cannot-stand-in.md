# A full voter cannot stand in for one that fails

**Found by** reading [the fix for full nodes](full-node-never-purges.md). Open.

**How it shows.** One voter's disk is full, and it has missed more than its margin holds. Another voter fails. The range takes no reads and no deletes.

**Cause.** Only one disk that runs can hold the range, and no answer is given on one node's word. Unlike the other stalls, no bound of ours is in the way: the full copy spends its whole margin.

| Weighed on paper | Why not |
|---|---|
| The full copy keeps only the log, so that deletes commit | It could confirm no result. It would then have to take the range from a single source, having erased the only other version |
| A copy on a fourth node | That too has a single source, and its move needs the consent of a second voter that has caught up |
| The leader refuses writes before a full voter is further behind than its margin | One full disk would stop writes at once, where now it takes a second fault |

**Tests.** `known_issue_a_range_stops_when_a_voter_fails_and_another_has_no_room_for_what_it_has_missed`, among the node's scenarios. The two before it show that the range goes on unaided once there is room, or the voter is back,
and that deletes then free a disk that has used up its margin.
