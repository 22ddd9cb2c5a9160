# A lying node could stop a range for good

**Found by** going through all that a leader can log and a voter can say, after the fix for terms.

| What the liar left | How it showed after it was revoked | Fix |
|---|---|---|
| An entry that has the range forget all numbers to come | No router would skip so far, so every write failed | Followers refuse floors more than 50 years ahead. An honest leader, to which a lying follower may list any, logs none over 25 |
| 256 made-up sessions with numbers years ahead | The range dropped every true session at once, and most writes failed. The independent test of these fixes saw that by reading | A leader that calls a number forgotten has the router skip past those too |
| A made-up log or list of voters, told to a copy that was starting | The copy waited for them until its next restart | A copy that has not recovered asks again when a member's key is revoked |
| A write with a good tag for one follower and none for the other | The first was elected, and the second never took the entry. If the entry named a charter yet to come, it did not even ask for an image | The second [takes it from two holders](unchecked-entries.md), does without the first, or asks operators |
| A clock at its greatest value, in an upgraded range before its first tick | Nothing expired again | No stated time is taken on one voter's word |

A frozen merge thaws once a voter is silent, which we now test. Snapshots that a liar opens lapse by the next leader's ticks, a stopped clock goes on, and operators settle its disputes. An image's index needs two sources.

**Tests.** `data/node/tests/scenarios/revoked.rs`, and `a_leader_cannot_have_a_range_forget_all_numbers_to_come`.

**Cost.** Where the liar has left one honest copy with an entry that the other cannot check, operators must sign `draft vouch` as well. Until it is revoked, a liar can still stop its ranges, their clocks and their repairs.
